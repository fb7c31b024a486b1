package io.shardgate.storage.request;

import io.shardgate.commands.WriteResult;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.row.RowReader;
import io.shardgate.storage.log.ShardWrite;
import io.shardgate.storage.shard.AppendedReader;
import io.shardgate.storage.shard.PrefetchedRows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Executes large writes on worker threads, one at a time in each shard. The write then repeats every check, and its result
 * is logged only if the shard has not changed since. The shard's other writes wait meanwhile, so that this succeeds; safety
 * does not depend on that.
 */
final class LargeWrites {
    private static final int MAX_WAITING_COUNT = 16_384;

    /** The result of a write on the rows of {@code reader}, and its log entry. */
    record PreparedWrite(AppendedReader reader, WriteResult result, ShardWrite write, byte[] payload) {}

    private record WaitingWrite(Call call, @Nullable PrefetchedRows rows) {}

    private final Responder responder;
    private final long minBytes;

    /** Has an entry for each shard in which a write is executing. */
    private final Map<Integer, List<WaitingWrite>> waitingWritesByShardId = new HashMap<>();

    LargeWrites(Responder responder, long minBytes) {
        this.responder = responder;
        this.minBytes = minBytes;
    }

    boolean isLarge(Call call, @Nullable PrefetchedRows rows) {
        return call.requestBytes + (rows == null ? 0 : rows.getFetchedBytes()) >= minBytes;
    }

    /** Returns false if no write is executing in the call's shard. Otherwise the call is queued or refused. */
    boolean queueIfShardIsBusy(Call call, @Nullable PrefetchedRows rows) {
        List<WaitingWrite> waitingWrites =
                waitingWritesByShardId.isEmpty() ? null : waitingWritesByShardId.get(call.request.shardId());
        if (waitingWrites == null) {
            return false;
        } else if (waitingWrites.size() >= MAX_WAITING_COUNT) {
            responder.sendRefusal(call, RefusalReason.OVERLOADED);
            return true;
        }
        if (rows != null) {
            rows.retainRows();
        }
        waitingWrites.add(new WaitingWrite(call, rows));
        return true;
    }

    /** Passes {@code call} to {@code retry} with its {@link Call#preparedWrite}, and then the writes that waited. */
    void startWrite(
            Call call,
            PrefetchedRows rows,
            Function<RowReader, WriteResult> execution,
            BiConsumer<Call, PrefetchedRows> retry) {
        int shardId = call.request.shardId();
        List<WaitingWrite> waitingWrites = new ArrayList<>();
        waitingWritesByShardId.put(shardId, waitingWrites);
        rows.executeOnWorker(
                reader -> {
                    WriteResult result = execution.apply(reader);
                    ShardWrite write = new ShardWrite(shardId, reader.getSequence() + 1, result.changes());
                    return new PreparedWrite(reader, result, write, write.encodePayload());
                },
                prepared -> {
                    waitingWritesByShardId.remove(shardId);
                    call.preparedWrite = prepared.orElse(null);
                    retry.accept(call, rows);
                    call.preparedWrite = null;
                    resumeWrites(waitingWrites, retry);
                });
    }

    /** The small writes go first, so each waits for one large write only. */
    @SuppressWarnings("NullAway") // The retry accepts null rows.
    private void resumeWrites(List<WaitingWrite> waitingWrites, BiConsumer<Call, PrefetchedRows> retry) {
        waitingWrites.sort(Comparator.comparing(waiting -> isLarge(waiting.call, waiting.rows)));
        for (WaitingWrite waiting : waitingWrites) {
            retry.accept(waiting.call, waiting.rows);
            if (waiting.rows != null) {
                waiting.rows.releaseRows();
            }
        }
    }
}
