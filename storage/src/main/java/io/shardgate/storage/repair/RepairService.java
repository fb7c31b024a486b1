package io.shardgate.storage.repair;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;
import static java.util.Objects.requireNonNull;

import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.ControlMessage.DeletionGrant;
import io.shardgate.core.message.ControlMessage.DeletionRequest;
import io.shardgate.core.message.RepairMessage;
import io.shardgate.core.message.RepairMessage.StoreRelease;
import io.shardgate.core.message.RepairMessage.StoreReply;
import io.shardgate.core.message.RepairMessage.StoreReport;
import io.shardgate.core.message.RepairMessage.StoreRequest;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Metrics;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.StoreHealth;
import io.shardgate.core.topology.StoreHealth.DamagedStore;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.shard.ReplicaSet;
import io.shardgate.storage.shard.ShardReplica;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.ShardState;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies this member's damaged and missing stores, and serves its intact stores to its peers. It works in every role. */
public final class RepairService implements ReplicaSet.DamageListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(RepairService.class);
    private static final long POLL_INTERVAL_NANOS = 10 * MILLISECOND;

    /** The follower refuses a sequence that it has not reached, so a large copy gives it this time to reach it. */
    private static final long SOURCE_DELAY_NANOS = 100 * MILLISECOND;

    private final NodeContext context;
    private final MemberData data;
    private final PeerReports peerReports;
    private final StoreExports exports;
    private final Quarantines quarantines;
    private final MovedStores movedStores;
    private final DisputedStores disputedStores;
    private final TreeMap<StoreId, ShardRepair> repairs = new TreeMap<>();
    private final Set<StoreId> deferredStoreIds = new HashSet<>();
    private final CoalescedTask stepTask;
    private final CoalescedTask pollTask;
    private final CoalescedTask announceTask;
    private final LongConsumer repairCounter;

    /** Present while the member lacks a store. */
    private @Nullable RebuildTracker rebuild;

    /** {@code changeListener} runs after a shard became damaged or was repaired. */
    public RepairService(
            NodeContext context, MemberData data, Runnable changeListener, Consumer<DeletionRequest> requestSender) {
        this.context = context;
        this.data = data;
        this.peerReports = new PeerReports(context, data);
        this.exports = new StoreExports(context, data);
        this.quarantines = new Quarantines(context, data, requestSender);
        this.movedStores = new MovedStores(context, data, peerReports, requestSender);
        this.disputedStores = new DisputedStores(data);
        this.stepTask = new CoalescedTask(context.environment(), this::advanceRepairs);
        this.pollTask = new CoalescedTask(context.environment(), this::advanceRepairs);
        this.announceTask = new CoalescedTask(context.environment(), () -> {
            peerReports.sendReports();
            changeListener.run();
        });
        Metrics metrics = context.getMetrics();
        this.repairCounter =
                metrics.createCounter("shardgate_shard_repairs_total", "Damaged shards that were copied from a peer");
        metrics.registerGauge(
                "shardgate_damaged_shards",
                "Shards that this member refuses until they are repaired",
                () -> data.state().listDamagedShards().size());
        metrics.registerGauge(
                "shardgate_rebuild_remaining_bytes",
                "What this member has yet to copy from its peers",
                () -> rebuild == null
                        ? 0
                        : rebuild.getProgress().totalBytes()
                                - rebuild.getProgress().copiedBytes());
        data.replicas().setDamageListener(this);
    }

    public PeerReports getPeerReports() {
        return peerReports;
    }

    /** Records how far a snapshot that copies its stores itself has come, and returns the rate limit of its copies. */
    public long recordSnapshotProgress(Set<Integer> remainingShardIds, long runningCopyBytes) {
        RebuildTracker tracker = startRebuild();
        tracker.setRemainingShards(remainingShardIds);
        tracker.recordCopiedBytes(runningCopyBytes);
        return tracker.getRateLimit();
    }

    /** Notes that a snapshot was installed without {@code storeId}, so that its copy is not counted as a repair of damage. */
    public void recordDeferredStore(StoreId storeId) {
        deferredStoreIds.add(storeId);
    }

    /** Returns whether copies of the peers' stores fit on this member's volume once its own stores and log are deleted. */
    public boolean canReplaceStores() {
        long freedBytes = data.log().getBytesFrom(0)
                + data.replicas().listReplicas().stream()
                        .mapToLong(ShardReplica::getSizeBytes)
                        .sum();
        List<StoreReport> reports = peerReports.listRecentReports();
        return reports.size() >= 2
                && reports.stream()
                        .allMatch(report -> context.space().hasSpaceForCopies(report.storeBytes() - freedBytes));
    }

    /** Returns whether this member lacks a store that a peer can supply. */
    public boolean isRebuilding() {
        return rebuild != null
                && data.state().listDamagedShards().stream()
                        .anyMatch(shard -> peerReports.listRecentReports().stream()
                                .anyMatch(report -> !report.isBlank()
                                        && !report.damagedShardIds().contains(shard.getShardId())));
    }

    /**
     * Returns the first log index that must stay because a store is damaged or missing. The log may hold the only second copy
     * of writes that an intact, lagging peer lacks. A repair that has yet to begin needs no entry.
     */
    public long getRetainedIndex() {
        long recoveryTerm = data.state().getRecoveryTerm();
        long index = Long.MAX_VALUE;
        for (ShardState shard : data.state().listDamagedShards()) {
            index = Math.min(index, peerReports.findRedundantIndex(shard.getShardId(), recoveryTerm) + 1);
            ShardRepair repair = repairs.get(shard.getStoreId());
            if (repair != null) {
                index = Math.min(index, repair.getRetainedIndex());
            }
        }
        return index;
    }

    /** A node that has not joined knows only its saved state, which can be older than a dispute. */
    private List<Integer> listMismatchedShardIds() {
        return data.member().hasJoined()
                ? data.state().listShards().stream()
                        .filter(ShardState::isDisputed)
                        .map(ShardState::getShardId)
                        .toList()
                : data.replicas().getLineage().listDisputedShardIds();
    }

    /** Returns null if nothing needs attention. */
    public @Nullable StoreHealth describeHealth() {
        StoreHealth health = new StoreHealth(
                data.state().listDamagedShards().stream()
                        .map(shard -> new DamagedStore(
                                shard.getShardId(),
                                requireNonNull(shard.getReplica().getHandle().getDamage())))
                        .toList(),
                quarantines.describeQuarantines(),
                listMismatchedShardIds(),
                rebuild == null ? null : rebuild.getProgress(),
                data.state().hasDamagedShard() ? data.log().getFirstIndex() : 0,
                data.member().hasJoined() ? disputedStores.describeDisputes() : List.of());
        return health.equals(StoreHealth.INTACT) ? null : health;
    }

    public void handleMessage(Peer sender, RepairMessage message) {
        switch (message) {
            case StoreReport report -> {
                peerReports.handleReport(report);
                if (rebuild != null) {
                    rebuild.recordSizes(report.storeSizes());
                }
            }
            case StoreRequest request -> exports.handleRequest(sender, request);
            case StoreReply reply -> repairs.values().forEach(repair -> repair.handleReply(reply));
            case StoreRelease release -> exports.endExport(release.requestId());
        }
    }

    public void handleGrant(DeletionGrant grant) {
        quarantines.handleGrant(grant);
        movedStores.handleGrant(grant);
    }

    public void handleTick() {
        data.replicas().pollDamage();
        peerReports.handleTick();
        disputedStores.quarantineRejectedStores(peerReports.listRecentReports());
        exports.endAbandonedExports();
        quarantines.handleTick();
        movedStores.handleTick();
        advanceRepairs();
        if (rebuild != null) {
            // A snapshot that copies its stores first receives no log meanwhile.
            long lastLogIndex =
                    data.compactor().isSuspended() ? Long.MAX_VALUE : data.log().getLastIndex();
            rebuild.updateRates(context.getNanoTime(), peerReports.findPrimaryReport(), lastLogIndex);
        }
    }

    @Override
    public void handleDamage() {
        announceTask.deferRun();
    }

    @Override
    public void handleQuarantine() {
        // A salvage replays the log up to the sequence in the saved state.
        data.compactor().requestSave();
        quarantines.updateList();
        stepTask.scheduleRun(0);
        data.state().resumeCommit();
    }

    private void advanceRepairs() {
        repairs.entrySet().removeIf(entry -> endRepair(entry.getKey(), entry.getValue()));
        List<ShardState> damagedShards = data.state().listDamagedShards();
        // Compaction is suspended during a snapshot, which replaces the stores itself.
        if (data.compactor().isSuspended()
                || data.state().isChangingStores()
                || data.member().getMembership() == null) {
            repairs.values().forEach(ShardRepair::cancelCopy);
        } else if (!damagedShards.isEmpty()) {
            advanceShards(damagedShards, startRebuild());
            pollTask.scheduleRun(POLL_INTERVAL_NANOS);
        } else if (rebuild != null) {
            rebuild = null;
            peerReports.setNeedsStoreSizes(false);
        }
    }

    /** Copies the stores that {@link CopySlots} admits. A shard that no peer supplies lets the next one begin. */
    private void advanceShards(List<ShardState> damagedShards, RebuildTracker tracker) {
        CopySlots slots = new CopySlots(tracker);
        List<ShardRepair> copyingRepairs = repairs.values().stream()
                .filter(repair -> repair.getFetcher().isCopying())
                .toList();
        copyingRepairs.forEach(slots::addRepair);
        tracker.recordCopiedBytes(sumCopiedBytes());
        long bytesPerSecond = tracker.getRateLimit() / Math.max(1, copyingRepairs.size());
        Set<Integer> remainingShardIds = new HashSet<>();
        for (ShardState shard : damagedShards) {
            StoreId storeId = shard.getStoreId();
            ShardRepair repair = repairs.get(storeId);
            boolean wasCopying = repair != null && copyingRepairs.contains(repair);
            if (wasCopying || data.replicas().findUsableReplica(storeId) != null || slots.hasFreeSlot()) {
                repair = repairs.computeIfAbsent(
                        storeId,
                        _ -> new ShardRepair(
                                context,
                                data,
                                shard,
                                peerReports,
                                slots.isPrimaryNextSource(),
                                () -> stepTask.scheduleRun(0)));
                if (!tracker.isLargeStore(shard.getShardId())
                        || context.getNanoTime() - repair.getStartNanos() >= SOURCE_DELAY_NANOS) {
                    repair.advanceRepair(bytesPerSecond);
                }
                if (!wasCopying && repair.needsCopy() && !repair.getFetcher().isFailing()) {
                    slots.addRepair(repair);
                }
            } else if (repair != null) {
                repair.cancelCopy();
            }
            if (repair == null || repair.needsCopy()) {
                remainingShardIds.add(shard.getShardId());
            }
        }
        tracker.setRemainingShards(remainingShardIds);
        tracker.recordCopiedBytes(sumCopiedBytes());
    }

    private long sumCopiedBytes() {
        return repairs.values().stream()
                .mapToLong(repair -> repair.getFetcher().getCopiedBytes())
                .sum();
    }

    private RebuildTracker startRebuild() {
        if (rebuild == null) {
            rebuild = new RebuildTracker(context.getNanoTime());
            peerReports.setNeedsStoreSizes(true);
        }
        return rebuild;
    }

    /** Returns whether {@code repair} has ended. */
    private boolean endRepair(StoreId storeId, ShardRepair repair) {
        if (repair.isComplete()) {
            boolean isRebuilt =
                    deferredStoreIds.remove(storeId) || data.member().isBlank();
            LOGGER.info("{} {}", isRebuilt ? "Rebuilt" : "Repaired", storeId);
            repairCounter.accept(isRebuilt ? 0 : 1);
        } else if (repair.isCurrent()) {
            return false;
        }
        repair.cancelCopy();
        quarantines.updateList();
        announceTask.deferRun();
        return true;
    }
}
