package io.shardgate.storage.repair;

import static io.shardgate.storage.NodeContext.MILLISECOND;
import static java.util.Objects.requireNonNull;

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
import io.shardgate.storage.NodeContext;
import io.shardgate.storage.disk.StoreId;
import io.shardgate.storage.shard.ReplicaSet;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.ShardState;
import java.util.List;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repairs this member's damaged shards, and serves its intact stores to its peers. It works in every role. */
public final class RepairService implements ReplicaSet.DamageListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(RepairService.class);
    private static final long POLL_INTERVAL_NANOS = 10 * MILLISECOND;

    private final NodeContext context;
    private final MemberData data;
    private final PeerReports peerReports;
    private final StoreExports exports;
    private final Quarantines quarantines;
    private final TreeMap<StoreId, ShardRepair> repairs = new TreeMap<>();
    private final CoalescedTask stepTask;
    private final CoalescedTask pollTask;
    private final CoalescedTask announceTask;
    private final LongConsumer repairCounter;

    /** {@code changeListener} runs after a shard became damaged or was repaired. */
    public RepairService(NodeContext context, MemberData data, Runnable changeListener) {
        this.context = context;
        this.data = data;
        this.peerReports = new PeerReports(context, data);
        this.exports = new StoreExports(context, data);
        this.quarantines = new Quarantines(context, data);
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
        data.replicas().setDamageListener(this);
    }

    public PeerReports getPeerReports() {
        return peerReports;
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
                data.state().listShards().stream()
                        .filter(shard -> shard.getScrubResult().isMismatched())
                        .map(ShardState::getShardId)
                        .toList());
        return health.equals(StoreHealth.INTACT) ? null : health;
    }

    public void handleMessage(Peer sender, RepairMessage message) {
        switch (message) {
            case StoreReport report -> peerReports.handleReport(report);
            case StoreRequest request -> exports.handleRequest(sender, request);
            case StoreReply reply -> repairs.values().forEach(repair -> repair.handleReply(reply));
            case StoreRelease release -> exports.endExport(release.requestId());
        }
    }

    public void handleTick() {
        data.replicas().pollDamage();
        peerReports.handleTick();
        exports.endAbandonedExports();
        quarantines.handleTick();
        advanceRepairs();
    }

    @Override
    public void handleDamage() {
        announceTask.deferRun();
    }

    @Override
    public void handleQuarantine() {
        quarantines.updateList();
        stepTask.scheduleRun(0);
        data.state().resumeCommit();
    }

    private void advanceRepairs() {
        repairs.entrySet().removeIf(entry -> endRepair(entry.getKey(), entry.getValue()));
        List<ShardState> damagedShards = data.state().listDamagedShards();
        // Compaction is suspended during a snapshot, which brings every store itself.
        if (data.compactor().isSuspended()
                || data.state().isChangingStores()
                || data.member().getMembership() == null) {
            repairs.values().forEach(ShardRepair::cancelCopy);
            return;
        }
        for (ShardState shard : damagedShards) {
            repairs.computeIfAbsent(
                            shard.getStoreId(),
                            _ -> new ShardRepair(context, data, shard, () -> stepTask.scheduleRun(0)))
                    .advanceRepair(StoreFetcher.COPY_BYTES_PER_SECOND / damagedShards.size());
            pollTask.scheduleRun(POLL_INTERVAL_NANOS);
        }
    }

    /** Returns whether {@code repair} has ended. */
    private boolean endRepair(StoreId storeId, ShardRepair repair) {
        if (repair.isComplete()) {
            LOGGER.info("Repaired {}", storeId);
            repairCounter.accept(1);
        } else if (repair.isCurrent()) {
            return false;
        }
        repair.cancelCopy();
        quarantines.updateList();
        announceTask.deferRun();
        return true;
    }
}
