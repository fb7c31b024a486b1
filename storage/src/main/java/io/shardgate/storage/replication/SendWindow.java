package io.shardgate.storage.replication;

import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.storage.log.ReplicatedLog;
import java.util.ArrayDeque;
import java.util.List;

/** The batches that one follower has been sent and has not acknowledged, and the lag that results from them. */
final class SendWindow {
    private static final long MAX_RISE_NANOS = 100_000;

    private record SentBatch(long lastIndex, long byteCount, long submittedNanos) {}

    private final ArrayDeque<SentBatch> batches = new ArrayDeque<>();
    private long byteCount;
    private long behindSinceNanos;
    private long lastLagNanos;
    private long typicalLagNanos;

    SendWindow(long nowNanos) {
        this.behindSinceNanos = nowNanos;
    }

    long getByteCount() {
        return byteCount;
    }

    /** Returns when the oldest entry that the follower lacks was submitted, if it lacks one. */
    long getBehindSinceNanos() {
        return behindSinceNanos;
    }

    /** Returns the lag of the last acknowledged batch. */
    long getLastLagNanos() {
        return lastLagNanos;
    }

    /** Falls quickly and rises slowly, so neither a stall nor a catch-up changes it much. */
    long getTypicalLagNanos() {
        return typicalLagNanos;
    }

    void recordBatch(List<LogEntry> entries, long lastIndex, long submittedNanos) {
        long batchBytes = 0;
        for (LogEntry entry : entries) {
            batchBytes += ReplicatedLog.getSizeBytes(entry);
        }
        if (batches.isEmpty()) {
            behindSinceNanos = submittedNanos;
        }
        batches.add(new SentBatch(lastIndex, batchBytes, submittedNanos));
        byteCount += batchBytes;
    }

    void recordAck(long durableIndex, long nowNanos) {
        while (!batches.isEmpty() && batches.element().lastIndex() <= durableIndex) {
            SentBatch batch = batches.remove();
            byteCount -= batch.byteCount();
            lastLagNanos = nowNanos - batch.submittedNanos();
            long changeNanos = lastLagNanos - typicalLagNanos;
            typicalLagNanos += changeNanos < 0 ? changeNanos / 2 : Math.min(changeNanos / 8, MAX_RISE_NANOS);
            behindSinceNanos = (batches.isEmpty() ? batch : batches.element()).submittedNanos();
        }
    }

    void clearBatches() {
        batches.clear();
        byteCount = 0;
    }
}
