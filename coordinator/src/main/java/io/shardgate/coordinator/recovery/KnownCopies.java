package io.shardgate.coordinator.recovery;

import io.shardgate.coordinator.metadata.LostRangesRecord.KnownCopy;
import io.shardgate.coordinator.recovery.RecoveryPlan.KeptShard;
import io.shardgate.coordinator.state.RecoveryRecords;
import io.shardgate.core.admin.RecoveryPreview.ShardOutcome;
import java.util.ArrayList;
import java.util.List;

/** Keeps a forced recovery from continuing with a worse copy than one that the operator or any coordinator has seen. */
record KnownCopies(RecoveryRecords records) {
    /** Gives up every copy of the {@code current} shards that is better than both that one and the {@code shown} one. */
    void resetCopies(List<ShardOutcome> current, List<ShardOutcome> shown) {
        current.forEach(shard -> records.recordBestCopy(shard.shardId(), null));
        recordCopies(current);
        recordCopies(shown);
    }

    void recordCopies(List<ShardOutcome> shards) {
        for (ShardOutcome shard : shards) {
            KnownCopy known = records.findBestCopy(shard.shardId());
            if (!shard.holderId().isEmpty() && (known == null || known.sequence() < shard.sequence())) {
                records.recordBestCopy(shard.shardId(), new KnownCopy(shard.holderId(), shard.sequence()));
            }
        }
    }

    /** Remembers the copies for which {@code plan} waits, so that the wait continues if their holders stop answering. */
    void recordAwaitedCopies(RecoveryPlan plan) {
        plan.awaitedCopiesByShardId.forEach((shardId, awaited) -> {
            KnownCopy known = records.findBestCopy(shardId);
            if (known == null || known.sequence() < awaited.sequence()) {
                records.recordBestCopy(shardId, awaited);
            }
        });
    }

    /** Describes the copies that are better than those of {@code plan}, and whose holders have stopped answering. */
    List<String> describeUnreachableCopies(RecoveryPlan plan) {
        List<String> descriptions = new ArrayList<>();
        for (KeptShard kept : plan.keptShards) {
            KnownCopy known = records.findBestCopy(kept.route().shardId());
            ShardCopy copy = kept.copy();
            if (known != null
                    && (copy == null || known.sequence() > copy.sequence())
                    && !plan.hasAnswer(known.holderId())) {
                descriptions.add(known.holderId() + " had more of shard "
                        + kept.route().shardId() + " and must answer again; repeat the command to go on without it");
            }
        }
        return descriptions;
    }
}
