package io.shardgate.storage.replication;

import io.shardgate.core.runtime.Metrics;
import java.util.function.LongConsumer;

/** The metrics that outlive one term of a primary. */
record PrimaryMetrics(
        LongConsumer commitTimer,
        LongConsumer swapCounter,
        LongConsumer snapshotCounter,
        LongConsumer pipelinedBatchCounter,
        LongConsumer lateAckCounter) {
    PrimaryMetrics(Metrics metrics) {
        this(
                metrics.createTimer("shardgate_commit_seconds", "Time from submitting a batch to its commit"),
                metrics.createCounter("shardgate_follower_swaps_total", "Swaps of the followers' roles"),
                metrics.createCounter("shardgate_snapshots_sent_total", "Snapshots offered to followers"),
                metrics.createCounter(
                        "shardgate_pipelined_batches_total", "Batches submitted before the previous one had committed"),
                metrics.createCounter(
                        "shardgate_late_acks_total",
                        "Late acknowledgements that suspended the batching of the third copy"));
    }
}
