package io.shardgate.simulator.fault;

import static io.shardgate.simulator.runtime.Durations.MICROSECOND;
import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static io.shardgate.simulator.runtime.Durations.SECOND;

import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskObserver;
import io.shardgate.simulator.disk.DiskOperation;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.NetworkObserver;
import io.shardgate.simulator.runtime.SeededRandom;
import io.shardgate.simulator.runtime.SimulationContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Decides when faults happen. Each seed enables a random subset of the kinds. A fault starts at a random time, directly
 * after a message of a chosen type, or inside a chosen disk call.
 */
public final class FaultInjector implements NetworkObserver, DiskObserver {
    private static final int MAX_ARMED_TRIGGERS = 6;

    private final SimulatedCluster cluster;
    private final SimulationContext context;
    private final SeededRandom random;
    private final Runnable faultListener;
    private final ActiveFaults activeFaults;
    private final DiskLosses diskLosses;
    private final BlockedGroups blockedGroups;
    private final DisputedShards disputedShards;
    private final Faults faults;
    private final FaultProfile profile;
    private final List<Class<?>> armedMessageTypes = new ArrayList<>();
    private final List<DiskOperation> armedDiskOperations = new ArrayList<>();
    private final long meanIntervalNanos;
    private final double followUpProbability;
    private int focusGroupId;
    private boolean isStopped;

    /** {@code faultListener} runs after the start of each fault. */
    public FaultInjector(SimulatedCluster cluster, Runnable faultListener) {
        this(
                cluster,
                faultListener,
                random -> FaultProfile.createRandom(random, cluster.getSettings(), cluster.getRecordLifetime()));
    }

    private FaultInjector(
            SimulatedCluster cluster, Runnable faultListener, Function<SeededRandom, FaultProfile> profileFactory) {
        this.cluster = cluster;
        this.context = cluster.getContext();
        this.random = context.random();
        this.faultListener = faultListener;
        activeFaults = new ActiveFaults(context, random.nextLogUniform(400 * MILLISECOND, 6 * SECOND));
        blockedGroups = new BlockedGroups(cluster);
        disputedShards = new DisputedShards(cluster);
        diskLosses = new DiskLosses(cluster, activeFaults, blockedGroups, disputedShards);
        faults = new Faults(cluster, activeFaults, diskLosses);
        meanIntervalNanos = random.nextLogUniform(60 * MILLISECOND, 600 * MILLISECOND);
        followUpProbability = random.nextDouble(0.6);
        profile = profileFactory.apply(random);
        cluster.getHosts().forEach(activeFaults::superviseHost);
        cluster.getNetwork().addObserver(diskLosses);
        cluster.getNetwork().addObserver(blockedGroups);
    }

    public static FaultInjector createWithoutDataLoss(SimulatedCluster cluster) {
        return new FaultInjector(cluster, () -> {}, FaultProfile::createWithoutDataLoss);
    }

    public void startInjection() {
        context.writeTrace(() -> "fault kinds " + profile.kinds());
        cluster.getNetwork().addObserver(this);
        cluster.addDiskObserver(this);
        saveOldState();
        scheduleFault();
    }

    /** Ends all faults, and restarts all processes. */
    public void stopInjection() {
        isStopped = true;
        armedMessageTypes.clear();
        armedDiskOperations.clear();
        activeFaults.endAllFaults();
    }

    /** Call it after {@link #stopInjection}. */
    public void recoverBlockedGroups() {
        blockedGroups.scheduleRecoveries();
        disputedShards.scheduleResolutions();
    }

    @Override
    public void handleSend(Envelope envelope) {
        for (Class<?> type : armedMessageTypes) {
            if (envelope.hasContent(type) && random.nextBoolean()) {
                armedMessageTypes.remove(type);
                fireTrigger(type, random.nextBoolean() ? envelope.sender() : envelope.receiver());
                return;
            }
        }
    }

    @Override
    public void handleWrite(Host host, DiskOperation operation) {
        if (armedDiskOperations.contains(operation) && random.nextBoolean(0.2)) {
            armedDiskOperations.remove(operation);
            context.recordEvent("trigger." + operation, host);
            if (random.nextBoolean()) {
                host.killProcess();
            } else {
                context.scheduler().scheduleAction(0, () -> injectFault(host));
            }
        }
    }

    private void fireTrigger(Class<?> type, Host host) {
        long delayNanos = random.nextBoolean(0.3) ? 0 : random.nextLogUniform(10 * MICROSECOND, 10 * MILLISECOND);
        context.scheduler().scheduleAction(delayNanos, () -> {
            context.coverage().countEvent("trigger." + type.getSimpleName());
            injectFault(random.nextBoolean(0.8) ? host : chooseFaultyHost());
        });
    }

    private void scheduleFault() {
        context.scheduler().scheduleAction(random.nextLong(2 * meanIntervalNanos), () -> {
            if (!isStopped) {
                planFault();
                scheduleFault();
            }
        });
    }

    private void planFault() {
        switch (random.nextInt(5)) {
            case 0 -> injectFault(chooseFaultyHost());
            case 1, 2, 3 -> armTrigger(armedMessageTypes, profile.messageTypes());
            default -> armTrigger(armedDiskOperations, List.of(DiskOperation.values()));
        }
    }

    private <T> void armTrigger(List<T> armedTriggers, List<T> candidates) {
        if (armedTriggers.size() == MAX_ARMED_TRIGGERS) {
            armedTriggers.removeFirst();
        }
        armedTriggers.add(random.chooseElement(candidates));
    }

    /** A follow-up fault usually hits the same group, often before it has recovered. */
    private void injectFault(Host faultyHost) {
        if (isStopped || !cluster.getHosts().contains(faultyHost)) {
            return;
        }
        if (faultyHost instanceof StorageHost host) {
            focusGroupId = host.getGroupId();
        }
        faults.injectFault(
                random.chooseElement(profile.kinds()), faultyHost, random.chooseElement(profile.messageTypes()));
        faultListener.run();
        if (random.nextBoolean(followUpProbability)) {
            context.scheduler()
                    .scheduleAction(random.nextLogUniform(MILLISECOND, SECOND), () -> injectFault(chooseFaultyHost()));
        }
    }

    private Host chooseFaultyHost() {
        if (random.nextBoolean(0.2)) {
            return random.chooseElement(cluster.getHosts());
        }
        int groupId = random.nextBoolean(0.7)
                ? focusGroupId
                : random.nextInt(cluster.getSettings().groupCount());
        StorageHost primary = random.nextBoolean(0.3) ? cluster.findPrimary(groupId) : null;
        return primary != null ? primary : random.chooseElement(cluster.getGroupHosts(groupId));
    }

    private void saveOldState() {
        if (isStopped) {
            return;
        }
        if (Stream.of(FaultKind.OLD_DISK, FaultKind.SEVERAL_OLD_DISKS, FaultKind.DUPLICATE_ON_OLD_DISK)
                .anyMatch(profile.kinds()::contains)) {
            diskLosses.saveDiskImage(random.chooseElement(cluster.listStorageHosts()));
        }
        if (profile.kinds().contains(FaultKind.ROLL_BACK_METADATA)) {
            diskLosses.saveMetadata();
        }
        context.scheduler().scheduleAction(random.nextLong(300 * MILLISECOND), this::saveOldState);
    }
}
