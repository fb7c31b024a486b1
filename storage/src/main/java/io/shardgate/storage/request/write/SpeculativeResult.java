package io.shardgate.storage.request.write;

import io.shardgate.commands.WriteResult;
import io.shardgate.storage.shard.ShardReplica;
import io.shardgate.storage.shard.StoreView;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a write on a worker thread.
 *
 * @param view is open, and has the records that the write loaded
 * @param result null if a long value must be logged first
 * @param payload the log entry of {@code result} at the sequence after that of {@code view}
 */
record SpeculativeResult(StoreView view, @Nullable WriteResult result, byte[] payload) {
    boolean dependsOnSequence() {
        return result != null && result.dependsOnSequence();
    }

    /** Returns whether executing the write on the appended rows of {@code replica} would have the same outcome. */
    boolean isValidIn(ShardReplica replica) {
        return result != null
                && view.isUnchangedIn(replica)
                && (view.getSequence() == replica.getAppendedSequence()
                        || result.isRebasableTo(replica.getAppendedSequence() + 1));
    }
}
