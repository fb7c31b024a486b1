package io.shardgate.storage.repair;

import static io.shardgate.storage.runtime.NodeContext.SECOND;

import io.shardgate.core.disk.Disk;
import io.shardgate.core.disk.Quarantine;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.ControlMessage.DeletionGrant;
import io.shardgate.core.message.ControlMessage.DeletionRequest;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.runtime.Metrics;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.core.topology.StoreHealth.QuarantinedFiles;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.shard.LostRanges;
import io.shardgate.storage.state.DeletionGrants;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lists the node's quarantines, and deletes those of damaged stores that this member has intact again, as {@link
 * DeletionGrants} allows. The operator deletes all others.
 */
final class Quarantines {
    private static final Logger LOGGER = LoggerFactory.getLogger(Quarantines.class);
    private static final long LIST_INTERVAL_NANOS = 5 * SECOND;

    private final NodeContext context;
    private final MemberData data;
    private final DeletionGrants grants;
    private List<Quarantine> quarantines;
    private long nextListNanos;
    private boolean isListing;

    /** Reads the first list on the calling thread. */
    Quarantines(NodeContext context, MemberData data, Consumer<DeletionRequest> requestSender) {
        this.context = context;
        this.data = data;
        this.grants = new DeletionGrants(context, data, requestSender);
        this.quarantines = context.disk().listQuarantines();
        this.nextListNanos = context.getNanoTime();
        Metrics metrics = context.getMetrics();
        metrics.registerGauge(
                "shardgate_quarantines", "Directories of files that are out of use", () -> quarantines.size());
        metrics.registerGauge(
                "shardgate_divergent_quarantines",
                "Quarantined stores whose content differed from that of the peers",
                () -> quarantines.stream()
                        .filter(Quarantine::hasDifferentContent)
                        .count());
    }

    /** After a forced recovery, any quarantine may hold writes that the recovery lost. */
    List<QuarantinedFiles> describeQuarantines() {
        return quarantines.stream()
                .map(quarantine -> new QuarantinedFiles(
                        quarantine.name(),
                        getShardId(quarantine),
                        quarantine.reason(),
                        quarantine.hasDifferentContent() || data.state().getRecoveryTerm() > 0))
                .toList();
    }

    /** Polls while there are quarantines, because an operator may delete one at any time. */
    void handleTick() {
        if (!quarantines.isEmpty() && !isListing && context.getNanoTime() - nextListNanos >= 0) {
            updateList();
        }
        if (grants.isRequestDue() && quarantines.stream().anyMatch(this::isReplaced)) {
            grants.requestGrant(quarantines.stream()
                    .filter(this::isReplaced)
                    .map(Quarantines::getShardId)
                    .toList());
        }
    }

    void handleGrant(DeletionGrant grant) {
        List<Quarantine> keptQuarantines = new ArrayList<>();
        for (Quarantine quarantine : quarantines) {
            List<SequenceRange> lostRanges = grants.findLostRanges(grant, getShardId(quarantine));
            if (lostRanges != null && isReplaced(quarantine) && !mayHoldLostWrites(quarantine, lostRanges)) {
                deleteQuarantine(quarantine);
            } else {
                keptQuarantines.add(quarantine);
            }
        }
        quarantines = keptQuarantines;
    }

    void updateList() {
        isListing = true;
        context.environment().runBlocking(WorkerLane.MAINTENANCE, context.disk()::listQuarantines, listed -> {
            isListing = false;
            nextListNanos = context.getNanoTime() + LIST_INTERVAL_NANOS;
            quarantines = listed;
        });
    }

    private boolean isReplaced(Quarantine quarantine) {
        StoreId storeId = quarantine.storeId();
        ShardState shard = storeId == null ? null : data.state().findShardOf(storeId);
        return shard != null
                && !shard.isDamaged()
                && !quarantine.hasDifferentContent()
                && !mayHoldLostWrites(quarantine, shard.getLostRanges());
    }

    private static boolean mayHoldLostWrites(Quarantine quarantine, List<SequenceRange> lostRanges) {
        return new LostRanges(lostRanges).hasLossAfter(quarantine.findSequence().orElse(0));
    }

    private static int getShardId(Quarantine quarantine) {
        return quarantine.storeId() == null ? -1 : quarantine.storeId().shardId();
    }

    private void deleteQuarantine(Quarantine quarantine) {
        LOGGER.info("Deleting {}, because {} is intact again", quarantine.name(), quarantine.storeId());
        Disk disk = context.disk();
        context.runBlocking(
                WorkerLane.MAINTENANCE,
                () -> {
                    // The name may have passed to another quarantine since it was listed.
                    if (disk.listQuarantines().contains(quarantine)) {
                        disk.deleteQuarantine(quarantine.name());
                    }
                },
                () -> {});
    }
}
