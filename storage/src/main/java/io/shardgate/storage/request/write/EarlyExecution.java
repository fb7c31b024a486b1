package io.shardgate.storage.request.write;

import io.shardgate.commands.CommandEngine;
import io.shardgate.commands.WriteResult;
import io.shardgate.commands.idempotency.TimeBounds;
import io.shardgate.storage.log.ShardWrite;
import io.shardgate.storage.shard.CacheMissException;
import io.shardgate.storage.shard.ShardReplica;
import io.shardgate.storage.shard.SharedReader;
import org.jspecify.annotations.Nullable;

/** The execution of a write before its turn, in parallel with those of other hash tags. Its outcome lasts only for that event. */
final class EarlyExecution {
    private final WriteCall call;
    private final SharedReader reader;
    private final TimeBounds time;

    private @Nullable WriteResult result;
    private byte @Nullable [] payload;
    private @Nullable CacheMissException miss;

    EarlyExecution(WriteCall call, SharedReader reader, TimeBounds time) {
        this.call = call;
        this.reader = reader;
        this.time = time;
    }

    /** Runs on any thread. */
    void executeWrite(CommandEngine engine) {
        try {
            result = engine.executeWrite(reader, call.getWriteRequest(), time);
            payload = new ShardWrite(call.getShardId(), reader.getSequence() + 1, result.changes())
                    .encodePayload(ShardWrite.PENDING_TIME);
        } catch (CacheMissException e) {
            miss = e;
        }
    }

    /** Returns the result if an execution on the appended rows of {@code replica} would have the same. */
    @Nullable
    WriteResult findValidResult(ShardReplica replica) {
        return result != null
                        && reader.isUnchangedIn(replica)
                        && result.isRebasableTo(replica.getAppendedSequence() + 1)
                ? result
                : null;
    }

    byte @Nullable [] getPayload() {
        return payload;
    }

    @Nullable
    CacheMissException getMiss() {
        return miss;
    }
}
