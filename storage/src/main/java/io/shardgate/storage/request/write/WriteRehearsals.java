package io.shardgate.storage.request.write;

import io.shardgate.commands.WriteRequest;
import io.shardgate.commands.WriteResult;
import io.shardgate.commands.idempotency.TimeBounds;
import io.shardgate.core.row.RecordReader;
import io.shardgate.protocol.RespWriter;
import io.shardgate.storage.log.ShardWrite;
import io.shardgate.storage.shard.CacheMissException;
import io.shardgate.storage.shard.ShardReplica;
import org.jspecify.annotations.Nullable;

/**
 * Executes the writes that warm the target of a move up, so that their code is compiled and their rows are cached. It has
 * no access to the log, and takes no lock for which another write could wait.
 */
final class WriteRehearsals {
    /** A shard whose rows are all cached would otherwise link the code of a worker at its first miss; see journal/fleet.md. */
    private static final int WRITES_PER_FORCED_WORKER = 16;

    private static final byte[] NO_RESULT = RespWriter.encodeError("ERR the write was not rehearsed");

    private final WriteContext context;
    private int writeCount;

    WriteRehearsals(WriteContext context) {
        this.context = context;
    }

    /** Answers {@code call}, or starts its one execution on a worker thread. */
    void rehearseWrite(WriteCall call, ShardReplica replica, TimeBounds time, RecordReader reader) {
        WriteRequest request = call.getWriteRequest();
        SpeculativeResult speculative = call.operation == null ? null : call.operation.getResult();
        if (speculative != null) {
            boolean _ = speculative.isValidIn(replica);
            discardResult(call, speculative.result());
        } else if (context.isLarge(call) || request.findIncompleteValue() != null || request.findCommitType() != null) {
            discardResult(call, null);
        } else if (writeCount++ % WRITES_PER_FORCED_WORKER == 0) {
            executeOnWorker(call, replica, time, null);
        } else {
            try {
                discardResult(call, context.engine().executeWrite(reader, request, time));
            } catch (CacheMissException miss) {
                executeOnWorker(call, replica, time, miss);
            }
        }
    }

    private void executeOnWorker(
            WriteCall call, ShardReplica replica, TimeBounds time, @Nullable CacheMissException miss) {
        call.operation = new WriteOperation(context.withLocks(new WriteLocks(context.responder())), call);
        call.operation.executeOnWorker(replica, time, miss);
    }

    private void discardResult(WriteCall call, @Nullable WriteResult result) {
        if (result == null || result.blockingLock() != null) {
            context.responder().sendReply(call, NO_RESULT, 0, false);
            return;
        }

        byte[] _ = new ShardWrite(call.getShardId(), result.sequence(), result.changes())
                .encodePayload(ShardWrite.NO_TIME);
        context.responder().sendReply(call, result.reply(), result.sequence(), false);
    }
}
