package io.shardgate.simulator.fault;

import io.shardgate.simulator.cluster.CoordinatorHost;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.Network;
import io.shardgate.simulator.runtime.SeededRandom;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The faults after which a node ID or an address no longer identifies one process. */
final class IdentityFaults {
    private final SimulatedCluster cluster;
    private final Network network;
    private final SeededRandom random;
    private final ActiveFaults activeFaults;
    private final DiskLosses diskLosses;

    IdentityFaults(SimulatedCluster cluster, ActiveFaults activeFaults, DiskLosses diskLosses) {
        this.cluster = cluster;
        this.network = cluster.getNetwork();
        this.random = cluster.getContext().random();
        this.activeFaults = activeFaults;
        this.diskLosses = diskLosses;
    }

    /** Starts a second process with the node ID of {@code formerHost}, whose process runs until the fault ends. */
    boolean duplicateProcess(StorageHost formerHost, DiskImage image) {
        if (!formerHost.isRunning() || !diskLosses.reserveLoss(formerHost)) {
            return false;
        }
        activeFaults.retireHost(formerHost);
        if (!formerHost.isVerified()) {
            // Its join may be granted after that of the duplicate, whose disk is then the old one.
            formerHost.setExitListener(diskLosses.suspendRecovery(formerHost)::endFault);
        }
        StorageHost duplicate = cluster.addDuplicateHost(formerHost, image, random.nextBoolean(0.7));
        activeFaults.superviseHost(duplicate);
        activeFaults.scheduleEnd(() -> activeFaults.scheduleEnd(formerHost::cutPower));
        hideDuplicate(formerHost);
        if (random.nextBoolean(0.3)) {
            misdirectAddress(formerHost.getAddress(), formerHost);
        }
        duplicate.startProcess();
        return true;
    }

    /** Usually delays the time at which {@code formerHost} learns of its successor. */
    private void hideDuplicate(StorageHost formerHost) {
        switch (random.nextInt(5)) {
            case 0 -> {
                formerHost.setPaused(true);
                activeFaults.scheduleEnd(() -> formerHost.setPaused(false));
            }
            case 1 -> cutBothWays(formerHost::equals, CoordinatorHost.class::isInstance);
            case 2, 3 -> {
                // With a second member and a router, the former process has all that a commit needs.
                Host member = random.chooseElement(cluster.getGroupHosts(formerHost.getGroupId()));
                Host router = random.chooseElement(cluster.getRouters());
                Predicate<Host> side = host -> host.equals(formerHost) || host.equals(member) || host.equals(router);
                cutBothWays(side, random.nextBoolean() ? side.negate() : CoordinatorHost.class::isInstance);
            }
            default -> {}
        }
    }

    /** Restarts {@code host} at another address, and a second storage node at the former address of {@code host}. */
    void reuseAddress(StorageHost host) {
        StorageHost otherHost = random.chooseElement(cluster.listStorageHosts());
        String formerAddress = host.getAddress();
        host.cutPower();
        host.changeAddress(random.nextBoolean() ? otherHost.getAddress() : network.allocateAddress());
        if (!otherHost.equals(host)) {
            otherHost.changeAddress(formerAddress);
        }
    }

    /** Lets the name of {@code host} resolve to another storage node on some hosts. */
    void misdirectName(StorageHost host) {
        misdirectAddress(host.getAddress(), random.chooseElement(cluster.listStorageHosts()));
        network.resetConnections(host, _ -> true);
    }

    private void misdirectAddress(String address, Host staleHost) {
        Set<Host> clients =
                cluster.getHosts().stream().filter(_ -> random.nextBoolean()).collect(Collectors.toSet());
        activeFaults.scheduleEnd(network.misdirectAddress(address, clients::contains, staleHost)::endFault);
    }

    private void cutBothWays(Predicate<Host> firstSide, Predicate<Host> secondSide) {
        activeFaults.scheduleEnd(
                network.cutLinks((sender, receiver) -> (firstSide.test(sender) && secondSide.test(receiver))
                        || (firstSide.test(receiver) && secondSide.test(sender)))::endFault);
    }
}
