package io.shardgate.simulator.recovery;

import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static io.shardgate.simulator.runtime.Durations.SECOND;
import static java.util.Objects.requireNonNull;

import io.shardgate.core.admin.AdminCommand.PreviewRecovery;
import io.shardgate.core.admin.AdminCommand.RecoverGroup;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.ClusterStatus;
import io.shardgate.core.admin.ClusterStatus.GroupStatus;
import io.shardgate.core.admin.ClusterStatus.ShardStatus;
import io.shardgate.core.admin.RecoveryPreview;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.MoveMessage.ActivationNotice;
import io.shardgate.core.message.MoveMessage.ChangeBatch;
import io.shardgate.core.message.MoveMessage.CopyReply;
import io.shardgate.core.message.MoveMessage.HandoffNotice;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.protocol.ShardIds;
import io.shardgate.simulator.check.ConvergenceChecker;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.fault.FaultInjector;
import io.shardgate.simulator.fault.RandomMoves;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.runtime.SeededRandom;
import io.shardgate.simulator.runtime.SimulationContext;
import io.shardgate.simulator.workload.FeatureLoad;
import io.shardgate.storage.log.ControlEntry;
import io.shardgate.storage.log.ControlEntry.Activate;
import io.shardgate.storage.log.ControlEntry.Handoff;
import io.shardgate.storage.log.ControlEntry.MoveInBegin;
import io.shardgate.storage.log.ControlEntry.MoveInPrepare;
import io.shardgate.storage.log.ControlEntry.MoveOutAbort;
import io.shardgate.storage.log.ControlEntry.MoveOutBegin;
import io.shardgate.storage.log.ControlEntry.MoveOutEnd;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** A run in which groups lose two or three disks at random times and move steps, and an operator recovers them. */
public final class RecoverySimulation {
    private static final List<Class<?>> MOVE_STEPS = List.of(
            MoveOutBegin.class,
            MoveInPrepare.class,
            CopyReply.class,
            MoveInBegin.class,
            ChangeBatch.class,
            Handoff.class,
            HandoffNotice.class,
            Activate.class,
            ActivationNotice.class,
            MoveOutEnd.class,
            MoveOutAbort.class,
            ControlEntry.Split.class);

    private final SimulationContext context;
    private final SeededRandom random;
    private final SimulatedCluster cluster;
    private final LedgerWorkload workload;
    private final List<FeatureLoad> featureLoads;
    /** A group loses only one disk, and single stores on the other two. */
    private final boolean losesStores;

    private final SurvivingData survivingData;
    private final RecoveryOutcomes outcomes = new RecoveryOutcomes();
    private final Map<StorageHost, DiskImage> oldImagesByHost = new HashMap<>();

    public RecoverySimulation(SimulatedCluster cluster, List<FeatureLoad> featureLoads) {
        this.featureLoads = featureLoads;
        this.context = cluster.getContext();
        this.random = context.random();
        this.cluster = cluster;
        this.losesStores = random.nextBoolean(0.3);
        this.survivingData = new SurvivingData(context.scheduler());
        this.workload = new LedgerWorkload(cluster);
        cluster.getNetwork().addObserver(survivingData);
        cluster.getNetwork().addObserver(outcomes);
        cluster.addDiskObserver(outcomes);
    }

    /** The cluster must be healthy. */
    public void runPhases() {
        workload.startLoad();
        for (int roundCount = random.nextInt(1, 4); roundCount > 0; roundCount--) {
            runRound();
        }
        workload.stopLoad();
        workload.writeEveryLedger();
        if (random.nextBoolean()) {
            cluster.listStorageHosts().forEach(Host::cutPower);
            cluster.listStorageHosts().forEach(Host::startProcess);
        }
        workload.checkHistory();
        ConvergenceChecker.waitUntilConverged(cluster);
    }

    /** The cluster then has other groups than its settings, so no other phase may follow. */
    public void runGroupReplacement() {
        new GroupReplacementSimulation(cluster).runPhases(workload, featureLoads);
    }

    /** If it follows {@link #runPhases}, the copied directories have the traces of forced recoveries. */
    public void runRestore() {
        new RestoreSimulation(cluster).runPhases(workload, featureLoads);
    }

    private void runRound() {
        List<StorageHost> survivors = chooseSurvivors();
        List<StorageHost> absentHosts = runUntilDisksAreLost(survivors);

        workload.acceptLossAfter(survivingData.awaitRequiredSequences(cluster.listStorageHosts().stream()
                .filter(host -> !absentHosts.contains(host))
                .toList()));
        Map<Integer, Long> absentSequences = survivingData.findHeldSequences(absentHosts);
        // The member also deletes, as in any move, a shard that its group has handed off.
        // The empty stores of a proposed pool belong to no shard yet.
        List<ShardStatus> shards = cluster.fetchStatus().shards();
        absentSequences
                .keySet()
                .removeIf(shardId -> !shards.stream()
                        .filter(shard -> ShardIds.containsShard(shardId, shard.shardId()))
                        .map(ShardStatus::groupId)
                        .collect(Collectors.toSet())
                        .equals(Set.of(absentHosts.getFirst().getGroupId())));
        Map<Integer, BooleanSupplier> lossDetectorsByShardId = new HashMap<>();
        absentSequences.forEach((shardId, sequence) ->
                lossDetectorsByShardId.put(shardId, workload.createLossDetector(Map.of(shardId, sequence))));
        recoverGroups(survivors.stream().map(StorageHost::getGroupId).toList(), absentHosts);
        workload.checkHistory();
        featureLoads.forEach(FeatureLoad::stopLoad);
        absentHosts.forEach(host -> restartAbsentHost(host, lossDetectorsByShardId));
        cluster.waitUntilHealthy();
        featureLoads.forEach(FeatureLoad::checkFinalState);
    }

    /** Chooses one member each of one or two groups. */
    private List<StorageHost> chooseSurvivors() {
        StorageHost first = random.chooseElement(cluster.listStorageHosts());
        StorageHost second = random.chooseElement(cluster.listStorageHosts());
        return first.getGroupId() != second.getGroupId() && random.nextBoolean(0.4)
                ? List.of(first, second)
                : List.of(first);
    }

    /** Returns the member, if any, that is stopped with its disk intact. */
    private List<StorageHost> runUntilDisksAreLost(List<StorageHost> survivors) {
        workload.setRemainingWriteCount(150);
        featureLoads.forEach(load -> load.startLoad(random.nextLogUniform(2 * SECOND, 10 * SECOND)));
        RandomMoves moves = new RandomMoves(cluster, workload::startBurst);
        moves.startMoves();
        FaultInjector faults = startFaults(List.of());
        context.scheduler().runFor(random.nextLogUniform(100 * MILLISECOND, 2 * SECOND));
        for (StorageHost host : cluster.listStorageHosts()) {
            if (!oldImagesByHost.containsKey(host) || random.nextBoolean()) {
                oldImagesByHost.put(host, host.getImage().createCopy());
            }
        }
        workload.setRemainingWriteCount(150);
        List<Fault> partitions = survivors.stream().map(this::partitionSurvivor).toList();
        context.scheduler().runFor(random.nextBoolean() ? 0 : random.nextLong(3 * SECOND));
        workload.watchLedgers();
        featureLoads.forEach(FeatureLoad::startBurst);
        runUntilMoveStep(cluster);

        List<StorageHost> absentHosts = new ArrayList<>();
        if (losesStores) {
            survivors.forEach(this::loseDiskAndStores);
        } else {
            survivors.forEach(survivor -> loseDisks(survivor, absentHosts));
        }
        moves.stopMoves();
        partitions.forEach(Fault::endFault);
        stopFaults(faults, absentHosts);
        workload.setRemainingWriteCount(random.nextBoolean() ? 0 : 150);
        return absentHosts;
    }

    private Fault partitionSurvivor(StorageHost survivor) {
        runUntilMoveStep(cluster);
        return switch (random.nextInt(4)) {
            case 0 -> () -> {};
            case 1 -> cluster.getNetwork().isolateHosts(List.of(survivor, random.chooseElement(cluster.getRouters())));
            default ->
                cluster.getNetwork()
                        .dropMessages(envelope ->
                                envelope.receiver().equals(survivor) && envelope.message() instanceof Append);
        };
    }

    static void runUntilMoveStep(SimulatedCluster cluster) {
        SimulationContext context = cluster.getContext();
        SeededRandom random = context.random();
        Class<?> step = random.chooseElement(MOVE_STEPS);
        boolean[] isReached = {false};
        cluster.getNetwork().addObserver(envelope -> isReached[0] = isReached[0] || envelope.hasContent(step));
        context.scheduler().runUntil(() -> isReached[0], random.nextLong(SECOND));
        isReached[0] = true;
        context.scheduler().runFor(random.nextBoolean() ? 0 : random.nextLong(5 * MILLISECOND));
    }

    private void loseDisks(StorageHost survivor, List<StorageHost> absentHosts) {
        context.recordEvent("recovery.disksLost", survivor);
        for (StorageHost host : cluster.getGroupHosts(survivor.getGroupId())) {
            if (host.equals(survivor)) {
                switch (random.nextInt(10)) {
                    case 0 -> host.replaceImage(new DiskImage());
                    case 1, 2, 3 -> host.cutPower();
                    default -> {}
                }
            } else if (absentHosts.isEmpty() && random.nextBoolean(0.1)) {
                host.cutPower();
                absentHosts.add(host);
            } else {
                host.replaceImage(new DiskImage());
            }
        }
        if (random.nextBoolean(0.15)) {
            survivor.replaceImage(requireNonNull(oldImagesByHost.get(survivor)).createCopy());
        }
    }

    private void loseDiskAndStores(StorageHost survivor) {
        context.recordEvent("recovery.storesLost", survivor);
        List<StorageHost> members = cluster.getGroupHosts(survivor.getGroupId());
        random.chooseElement(
                        members.stream().filter(host -> !host.equals(survivor)).toList())
                .replaceImage(new DiskImage());
        for (StorageHost host : members) {
            for (StoreId storeId : host.getImage().listStores()) {
                if (random.nextBoolean(0.4)) {
                    host.cutPower();
                    host.getImage().deleteStore(storeId);
                }
            }
        }
    }

    private void recoverGroups(List<Integer> groupIds, List<StorageHost> absentHosts) {
        FaultInjector faults = startFaults(absentHosts);
        groupIds.forEach(groupId ->
                cluster.getAdmin().sendCommand(createCommand(groupId, absentHosts, List.of()), 2 * SECOND, _ -> {}));
        context.scheduler().runFor(random.nextLong(2 * SECOND));
        stopFaults(faults, absentHosts);
        // The status must not describe a process that has since lost power.
        context.scheduler().runFor(SECOND);
        cluster.waitUntilResolved(() -> {
            ClusterStatus status = cluster.fetchStatus();
            if (status.nodes().stream().filter(node -> !node.isRunning()).count() > absentHosts.size()) {
                return Optional.of("a node is not running");
            }
            List<String> problems = new ArrayList<>();
            status.groups().stream()
                    .filter(group -> groupIds.contains(group.groupId()) && !canCommit(status, group))
                    .forEach(group -> problems.add(repeatCommand(group.groupId(), absentHosts)));
            return problems.stream().findFirst();
        });
        context.scheduler()
                .runUntil(() -> !cluster.getAdmin().hasRunningCommand(), SimulatedCluster.LIVENESS_TIMEOUT_NANOS);
    }

    private static boolean canCommit(ClusterStatus status, GroupStatus group) {
        return group.isServing()
                && !group.problem().contains("is repairing shard")
                && status.nodes().stream()
                                .filter(node ->
                                        node.groupId() == group.groupId() && node.isRunning() && node.isVerified())
                                .count()
                        >= 2;
    }

    /** Abandons the shards that two previews, between which every node has had time to join, show without a copy. */
    private String repeatCommand(int groupId, List<StorageHost> absentHosts) {
        RecoveryPreview preview = fetchPreview(groupId);
        if (!preview.listShardIdsWithoutCopy().isEmpty()) {
            context.scheduler().runFor(2 * SECOND);
            preview = fetchPreview(groupId);
            context.recordEvent("recovery.shardAbandoned", preview);
        }
        List<AdminResult> results = new ArrayList<>();
        cluster.getAdmin()
                .sendCommand(
                        createCommand(groupId, absentHosts, preview.listShardIdsWithoutCopy()), SECOND, results::add);
        context.scheduler().runUntil(() -> !results.isEmpty(), SimulatedCluster.LIVENESS_TIMEOUT_NANOS);
        return preview + " led to " + results;
    }

    private RecoveryPreview fetchPreview(int groupId) {
        return cluster.runCommand(new PreviewRecovery(groupId), AdminResult.Recovery.class)
                .preview();
    }

    private static RecoverGroup createCommand(int groupId, List<StorageHost> absentHosts, List<Integer> shardIds) {
        return new RecoverGroup(
                groupId,
                absentHosts.stream()
                        .filter(host -> host.getGroupId() == groupId)
                        .map(Host::getNodeId)
                        .toList(),
                shardIds);
    }

    private static boolean hasQuarantinedWrites(StorageHost host, int shardId) {
        return host.getImage().listQuarantines().stream()
                .anyMatch(quarantine -> quarantine.hasDifferentContent()
                        && quarantine.storeId() != null
                        && ShardIds.haveCommonSlots(quarantine.storeId().shardId(), shardId));
    }

    /** A member that holds lost writes must stop, or else take them out of use before it is verified, and quarantine them. */
    private void restartAbsentHost(StorageHost host, Map<Integer, BooleanSupplier> lossDetectorsByShardId) {
        int imageVersion = host.getImageVersion();
        host.startProcess();
        if (!context.scheduler()
                .runUntil(
                        () -> !host.isRunning() || host.isVerified() || host.isReady(),
                        SimulatedCluster.LIVENESS_TIMEOUT_NANOS)) {
            throw new InvariantViolation("Liveness", host + " neither rejoins nor stops");
        }
        boolean holdsLostWrite = lossDetectorsByShardId.values().stream().anyMatch(BooleanSupplier::getAsBoolean);
        if (holdsLostWrite && host.isRunning() && !outcomes.hasAppliedRecovery(host)) {
            throw new InvariantViolation(
                    "ReturningMemberServesNoLostWrite", host + " is verified with lost writes in use");
        }
        cluster.waitUntilResolved(() -> host.isRunning() && !host.isVerified()
                ? Optional.of(host + " neither rejoins nor stops")
                : Optional.empty());
        BooleanSupplier keepsLostWrites = () -> !host.isRunning()
                || lossDetectorsByShardId.entrySet().stream()
                        .allMatch(entry ->
                                !entry.getValue().getAsBoolean() || hasQuarantinedWrites(host, entry.getKey()));
        context.scheduler().runUntil(keepsLostWrites, 5 * SECOND);
        if (host.getImageVersion() != imageVersion || !keepsLostWrites.getAsBoolean()) {
            throw new InvariantViolation("ReturningMemberKeepsFiles", host + " has discarded its files");
        }
        if (!host.isRunning()) {
            context.recordEvent("recovery.returningMemberStopped", host);
            host.replaceImage(new DiskImage());
            host.startProcess();
        }
    }

    private FaultInjector startFaults(List<StorageHost> absentHosts) {
        FaultInjector faults = FaultInjector.createWithoutDataLoss(cluster);
        absentHosts.forEach(host -> host.setExitListener(() -> {}));
        if (random.nextBoolean(0.6)) {
            faults.startInjection();
        }
        return faults;
    }

    private void stopFaults(FaultInjector faults, List<StorageHost> absentHosts) {
        faults.stopInjection();
        cluster.getHosts().forEach(Host::removeExitListener);
        absentHosts.forEach(Host::killProcess);
    }
}
