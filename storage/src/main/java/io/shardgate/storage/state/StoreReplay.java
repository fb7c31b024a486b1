package io.shardgate.storage.state;

import io.shardgate.storage.log.ShardWrite;
import io.shardgate.storage.shard.ShardReplica;

/**
 * Brings a store that was opened or copied up to its shard's committed state, from the log. A store that the log does not
 * continue lacks data, and is reported as damaged. Only a clone that has never reached its split is merely outdated,
 * because no log is retained for it once its preparation has ended. It takes no further write.
 */
public record StoreReplay(ShardState shard, ShardReplica replica) {
    /** Commits a write of the shard that has already taken effect in the group state. */
    public void replayWrite(byte[] payload, long index) {
        long sequence = ShardWrite.readSequence(payload);
        if (shard.isSequenceSkipped(sequence) || replica.isOutdatedClone()) {
            return;
        }
        skipLostRanges(index);
        if (!replica.isContinuedBy(payload)) {
            reportMissingWrites(ShardWrite.readPreviousSequence(payload));
        }
        if (!replica.isOutdatedClone()) {
            replica.commitWrite(payload, index);
        }
    }

    /** Ends the replay after the last entry that has taken effect, which precedes {@code nextIndex}. */
    public void finishReplay(long nextIndex) {
        skipLostRanges(nextIndex);
        if (replica.getCommittedSequence() < shard.getSequence()) {
            reportMissingWrites(shard.getSequence());
        }
        if (replica.isDamaged()) {
            replica.skipWrites(shard.getSequence());
        }
    }

    private void reportMissingWrites(long expectedSequence) {
        long sequence = replica.getCommittedSequence();
        if (!replica.isDamaged() && replica.getStoreId().isClone() && shard.isSequenceInherited(sequence)) {
            replica.markOutdatedClone();
        } else {
            replica.getHandle()
                    .reportDamage("the store ends at sequence=" + sequence + ", expected " + expectedSequence);
        }
    }

    private void skipLostRanges(long index) {
        shard.getLostRanges().forEach(range -> replica.skipLostRange(range, index));
    }
}
