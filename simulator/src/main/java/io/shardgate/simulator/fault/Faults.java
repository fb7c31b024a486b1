package io.shardgate.simulator.fault;

import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static io.shardgate.simulator.runtime.Durations.SECOND;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.message.DataMessage;
import io.shardgate.core.message.MoveMessage;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.simulator.cluster.AdminHost;
import io.shardgate.simulator.cluster.CoordinatorHost;
import io.shardgate.simulator.cluster.RouterHost;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.MessageFaults;
import io.shardgate.simulator.runtime.Network;
import io.shardgate.simulator.runtime.SeededRandom;
import io.shardgate.simulator.runtime.SimulatedProcess;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;

/** Starts a fault of each kind, with random parameters, and schedules its end. */
final class Faults {
    private final SimulatedCluster cluster;
    private final Network network;
    private final SeededRandom random;
    private final ActiveFaults activeFaults;
    private final DiskLosses diskLosses;
    private final StoreFaults storeFaults;
    private final IdentityFaults identityFaults;
    private final WrongClocks wrongClocks;

    Faults(SimulatedCluster cluster, ActiveFaults activeFaults, DiskLosses diskLosses) {
        this.cluster = cluster;
        this.network = cluster.getNetwork();
        this.random = cluster.getContext().random();
        this.activeFaults = activeFaults;
        this.wrongClocks = new WrongClocks(cluster, activeFaults);
        this.diskLosses = diskLosses;
        this.storeFaults = new StoreFaults(cluster);
        this.identityFaults = new IdentityFaults(cluster, activeFaults, diskLosses);
    }

    /** Does nothing if {@code kind} does not apply to {@code faulty host}, or would exceed the design's limits. */
    void injectFault(FaultKind kind, Host faultyHost, Class<?> messageType) {
        if (startFault(kind, faultyHost, messageType)) {
            cluster.getContext().recordEvent("fault." + kind, faultyHost);
        }
    }

    private void fillVolume(StorageHost host) {
        long foreignBytes = 200_000;
        host.setVolumeBytes(host.getVolumeUsedBytes() + foreignBytes + random.nextLogUniform(1, 50_000));
        host.setForeignBytes(foreignBytes);
        host.setReserveBytes(random.nextLogUniform(1_000, 50_000));
        activeFaults.scheduleEnd(() -> {
            host.setVolumeBytes(0);
            host.setForeignBytes(0);
            host.setReserveBytes(0);
        });
    }

    private boolean startFault(FaultKind kind, Host faultyHost, Class<?> messageType) {
        switch (kind) {
            case KILL -> faultyHost.killProcess();
            case CUT_POWER -> faultyHost.cutPower();
            case CRASH_EVERYTHING -> cluster.getHosts().forEach(Host::cutPower);
            case PAUSE -> {
                faultyHost.setPaused(true);
                activeFaults.scheduleEnd(() -> faultyHost.setPaused(false));
            }
            case ISOLATE -> scheduleHeal(network.isolateHosts(faultyHost.listProcessMembers()));
            case ISOLATE_WITH_ROUTER ->
                scheduleHeal(network.isolateHosts(List.of(faultyHost, random.chooseElement(cluster.getRouters()))));
            case ISOLATE_ONE_WAY -> scheduleHeal(network.cutLinks(chooseDirection(faultyHost)));
            case ISOLATE_FROM_CONTROL ->
                cutBothWays((first, second) -> first.equals(faultyHost) && !(second instanceof RouterHost));
            case CUT_SOME_LINKS -> {
                Set<Host> receivers = chooseHosts();
                Set<Host> senders = random.nextBoolean() ? receivers : chooseHosts();
                scheduleHeal(network.cutLinks(
                        (sender, receiver) -> (sender.equals(faultyHost) && receivers.contains(receiver))
                                || (receiver.equals(faultyHost) && senders.contains(sender))));
            }
            case SPLIT_NETWORK -> scheduleHeal(network.isolateHosts(chooseHosts()));
            case DELAY_LINKS ->
                scheduleHeal(
                        network.delayLinks(chooseDirection(faultyHost), random.nextLogUniform(MILLISECOND, SECOND)));
            case HOLD_MESSAGES -> {
                Set<Host> hosts = random.nextBoolean() ? Set.of(faultyHost) : Set.copyOf(cluster.getHosts());
                scheduleHeal(network.holdMessages(envelope -> envelope.hasContent(messageType)
                        && (hosts.contains(envelope.sender()) || hosts.contains(envelope.receiver()))));
            }
            case REPLAY_MESSAGES ->
                scheduleHeal(network.replayMessages(envelope -> !(envelope.message() instanceof DataMessage)
                        && envelope.receiver().equals(faultyHost)
                        && random.nextBoolean(envelope.message() instanceof MoveMessage ? 0.8 : 0.2)));
            case RESET_CONNECTIONS -> network.resetConnections(faultyHost, chooseHosts()::contains);
            case UNRELIABLE_NETWORK -> {
                network.setMessageFaults(new MessageFaults(chooseRate(), chooseRate(), chooseRate()));
                activeFaults.scheduleEnd(() -> network.setMessageFaults(MessageFaults.NONE));
            }
            case STALE_ROUTER -> {
                RouterHost router = random.chooseElement(cluster.getRouters());
                cutBothWays((first, second) -> first.equals(router) && second instanceof CoordinatorHost);
            }
            case CLOCK_JUMP -> {
                return wrongClocks.shiftClock(faultyHost);
            }
            case DEPOSE_COORDINATOR -> cluster.getMetadata().deposeLeader(random.nextLogUniform(1000, 3 * SECOND));
            case LOSE_METADATA_QUORUM -> {
                cluster.getMetadata().setAvailable(false);
                activeFaults.scheduleEnd(() -> cluster.getMetadata().setAvailable(true));
            }
            case ROLL_BACK_METADATA -> {
                return diskLosses.rollBackMetadata();
            }
            case ENABLE_BALANCER -> sendCommand(new AdminCommand.SetBalancer(true));
            default -> {
                return faultyHost instanceof StorageHost host && startStorageFault(kind, host);
            }
        }
        return true;
    }

    private boolean startStorageFault(FaultKind kind, StorageHost faultyHost) {
        switch (kind) {
            case CRASH_GROUP -> cluster.getGroupHosts(faultyHost.getGroupId()).forEach(Host::cutPower);
            case KILL_GROUP -> cluster.getGroupHosts(faultyHost.getGroupId()).forEach(Host::killProcess);
            case ISOLATE_GROUP -> {
                List<StorageHost> members = List.copyOf(cluster.getGroupHosts(faultyHost.getGroupId()));
                boolean reachesCoordinators = random.nextBoolean();
                cutBothWays((first, second) -> members.contains(first)
                        && !members.contains(second)
                        && (second instanceof StorageHost
                                || (second instanceof CoordinatorHost && !reachesCoordinators)));
            }
            case ISOLATE_FROM_ROUTERS -> {
                Set<Host> connectedHosts = random.nextBoolean() ? Set.of() : chooseHosts();
                cutBothWays((first, second) ->
                        first.equals(faultyHost) && second instanceof RouterHost && !connectedHosts.contains(second));
            }
            case SLOW_DISK -> {
                faultyHost.setTaskDelayNanos(random.nextLogUniform(5 * MILLISECOND, SECOND));
                activeFaults.scheduleEnd(() -> faultyHost.setTaskDelayNanos(0));
            }
            case STALL_LANE -> {
                SimulatedProcess process = faultyHost.getProcess();
                if (process != null) {
                    scheduleHeal(process.stallLane(
                            random.chooseElement(List.copyOf(EnumSet.complementOf(EnumSet.of(WorkerLane.ARCHIVE))))));
                }
            }
            case FAIL_FSYNC, FILL_DISK -> {
                faultyHost.setWriteFailureProbability(kind == FaultKind.FILL_DISK ? 1 : 0.05);
                activeFaults.scheduleEnd(() -> faultyHost.setWriteFailureProbability(0));
            }
            case SHRINK_VOLUME -> {
                faultyHost.setVolumeBytes(faultyHost.getVolumeUsedBytes() + random.nextLogUniform(1_000, 100_000));
                activeFaults.scheduleEnd(() -> faultyHost.setVolumeBytes(0));
            }
            case FILL_GROUP_VOLUMES ->
                cluster.getGroupHosts(faultyHost.getGroupId()).forEach(this::fillVolume);
            case FAIL_COPIES -> {
                faultyHost.setCopyFailureProbability(0.5);
                activeFaults.scheduleEnd(() -> faultyHost.setCopyFailureProbability(0));
            }
            case EMPTY_DISK -> {
                return diskLosses.restoreEmptyDisk(faultyHost);
            }
            case OLD_DISK -> {
                return diskLosses.restoreOldDisk(faultyHost);
            }
            case SEVERAL_OLD_DISKS -> {
                return diskLosses.restoreSeveralOldDisks(faultyHost);
            }
            case UNMOUNT_DISK -> {
                return diskLosses.unmountDisk(faultyHost);
            }
            case DUPLICATE_ON_EMPTY_DISK -> {
                return identityFaults.duplicateProcess(faultyHost, new DiskImage());
            }
            case DUPLICATE_ON_OLD_DISK -> {
                DiskImage image = diskLosses.chooseOldImage(faultyHost);
                return image != null && identityFaults.duplicateProcess(faultyHost, image);
            }
            case DUPLICATE_ON_CLONED_DISK -> {
                return identityFaults.duplicateProcess(
                        faultyHost, faultyHost.getImage().createCopy());
            }
            case REUSE_ADDRESS -> identityFaults.reuseAddress(faultyHost);
            case STALE_NAME -> identityFaults.misdirectName(faultyHost);
            case CORRUPT_DISK -> {
                return diskLosses.corruptDisk(faultyHost);
            }
            case DAMAGE_STORE -> {
                return diskLosses.canDamageStore(faultyHost) && storeFaults.damageStore(faultyHost);
            }
            case ALTER_STORE -> {
                return storeFaults.alterStore(faultyHost);
            }
            case FAIL_CHECKPOINTS -> {
                faultyHost.setCheckpointFailureProbability(0.8);
                activeFaults.scheduleEnd(() -> faultyHost.setCheckpointFailureProbability(0));
            }
            case REPLACE_MEMBER -> {
                return diskLosses.replaceMember(faultyHost);
            }
            case LAG -> {
                faultyHost.injectLag(chooseLagNanos(), chooseLagNanos(), chooseLagNanos());
                activeFaults.scheduleEnd(() -> faultyHost.injectLag(0, 0, 0));
            }
            case OVERLOAD -> {
                SimulatedProcess process = faultyHost.getProcess();
                if (process != null) {
                    process.setUtilization(1);
                    activeFaults.scheduleEnd(() -> process.setUtilization(0));
                }
            }
            case SWITCH_PRIMARY ->
                sendCommand(new AdminCommand.SwitchPrimary(
                        faultyHost.getGroupId(), random.nextBoolean() ? faultyHost.getNodeId() : ""));
            case SHUT_DOWN -> {
                faultyHost.beginShutdown();
                activeFaults.scheduleEnd(faultyHost::killProcess);
            }
            case DRAIN_GROUP -> {
                sendCommand(new AdminCommand.DrainGroup(faultyHost.getGroupId()));
                activeFaults.scheduleEnd(() -> sendCommand(new AdminCommand.CancelDrain(faultyHost.getGroupId())));
            }
            default -> throw new IllegalArgumentException("kind=" + kind + " is not a fault of a storage node");
        }
        return true;
    }

    private void sendCommand(AdminCommand command) {
        AdminHost admin = cluster.getAdmin();
        admin.sendCommand(command, 2 * SECOND, result -> admin.recordResult(command, result));
    }

    private void cutBothWays(BiPredicate<Host, Host> links) {
        scheduleHeal(
                network.cutLinks((sender, receiver) -> links.test(sender, receiver) || links.test(receiver, sender)));
    }

    private void scheduleHeal(Fault fault) {
        activeFaults.scheduleEnd(fault::endFault);
    }

    private BiPredicate<Host, Host> chooseDirection(Host faultyHost) {
        return random.nextBoolean()
                ? (sender, _) -> sender.equals(faultyHost)
                : (_, receiver) -> receiver.equals(faultyHost);
    }

    private Set<Host> chooseHosts() {
        Set<Host> hosts = new HashSet<>();
        for (Host host : cluster.getHosts()) {
            if (random.nextBoolean()) {
                hosts.add(host);
            }
        }
        return hosts;
    }

    private double chooseRate() {
        return random.nextBoolean() ? random.nextLogUniform(5, 300) / 1000.0 : 0;
    }

    private long chooseLagNanos() {
        return random.nextBoolean(0.7) ? random.nextLogUniform(5 * MILLISECOND, 5 * SECOND) : 0;
    }
}
