package io.shardgate.storage.repair;

import static io.shardgate.storage.runtime.NodeContext.SECOND;

import io.shardgate.core.disk.Disk;
import io.shardgate.core.disk.Quarantine;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.runtime.Metrics;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.core.topology.StoreHealth.QuarantinedFiles;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.ShardState;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lists the node's quarantines, and deletes those of damaged stores while this member has the same store intact. The
 * operator deletes all others.
 */
final class Quarantines {
    private static final Logger LOGGER = LoggerFactory.getLogger(Quarantines.class);
    private static final long LIST_INTERVAL_NANOS = 5 * SECOND;

    private final NodeContext context;
    private final MemberData data;
    private List<Quarantine> quarantines;
    private long nextListNanos;
    private boolean isListing;

    /** Reads the first list on the calling thread. */
    Quarantines(NodeContext context, MemberData data) {
        this.context = context;
        this.data = data;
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
                        quarantine.storeId() == null ? -1 : quarantine.storeId().shardId(),
                        quarantine.reason(),
                        quarantine.hasDifferentContent() || data.state().getRecoveryTerm() > 0))
                .toList();
    }

    /** Polls while there are quarantines, because an operator may delete one at any time. */
    void handleTick() {
        if (!quarantines.isEmpty() && !isListing && context.getNanoTime() - nextListNanos >= 0) {
            updateList();
        }
    }

    void updateList() {
        isListing = true;
        context.environment().runBlocking(WorkerLane.MAINTENANCE, context.disk()::listQuarantines, listed -> {
            isListing = false;
            nextListNanos = context.getNanoTime() + LIST_INTERVAL_NANOS;
            quarantines = listed.stream()
                    .filter(quarantine -> !isReplaced(quarantine))
                    .toList();
            listed.stream().filter(this::isReplaced).forEach(this::deleteQuarantine);
        });
    }

    private boolean isReplaced(Quarantine quarantine) {
        StoreId storeId = quarantine.storeId();
        ShardState shard = storeId == null ? null : data.state().findShardOf(storeId);
        return shard != null && !shard.isDamaged() && !quarantine.hasDifferentContent();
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
