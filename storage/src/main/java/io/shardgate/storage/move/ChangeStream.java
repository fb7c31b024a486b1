package io.shardgate.storage.move;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;
import static io.shardgate.storage.runtime.NodeContext.SECOND;

import io.shardgate.core.message.MoveMessage.ChangeBatch;
import io.shardgate.core.message.MoveMessage.ImportStatus;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.topology.MovePlan;
import io.shardgate.storage.log.ReplicatedLog;
import io.shardgate.storage.log.ShardWrite;
import io.shardgate.storage.state.ShardState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends a moving shard's committed writes to the target in sequence order, reading them from the group's log. */
final class ChangeStream {
    private static final int MAX_BATCH_BYTES = 64 << 10;
    private static final int READ_BYTES = 256 << 10;
    private static final int MAX_BATCH_WRITES = 64;
    // The window also bounds the work that one commit causes on the target's members, and so the delay of other shards.
    private static final long MIN_WINDOW_WRITES = 96;
    private static final long MAX_WINDOW_WRITES = 2048;
    private static final long WINDOW_BYTES = 512 << 10;
    private static final long MAX_FINAL_BYTES = 512 << 10;

    /** {@code shardSequence} is the shard's committed sequence when the batch was sent. */
    private record SentBatch(long lastSequence, List<byte[]> writes, long byteCount, long shardSequence) {}

    private final MoveContext context;
    private final ShardState shard;
    private final MovePlan plan;
    private final RemoteGroup target;
    private final long streamId;
    private final CoalescedTask sendTask;
    /** Writes that have been read from the log and not sent. */
    private final ArrayDeque<byte[]> readyWrites = new ArrayDeque<>();

    private final ArrayDeque<SentBatch> unacknowledgedBatches = new ArrayDeque<>();
    private long nextIndex;
    private long readSequence;
    private long sentSequence;
    private long unacknowledgedBytes;
    private long unacknowledgedWriteCount;
    private long windowWrites = MIN_WINDOW_WRITES;
    private long nextSendNanos;
    private double meanWriteBytes;
    private boolean isReadingDisk;
    private boolean isLogMissing;
    private boolean isClosed;

    ChangeStream(MoveContext context, ShardState shard, MovePlan plan, RemoteGroup target, ImportStatus status) {
        this.context = context;
        this.shard = shard;
        this.plan = plan;
        this.target = target;
        this.streamId = status.streamId();
        this.sendTask = new CoalescedTask(context.node().environment(), this::sendWrites);
        this.nextIndex = Math.max(shard.getPinIndex(), context.data().log().getFirstIndex());
        this.readSequence = status.appendedSequence();
        this.sentSequence = readSequence;
        this.nextSendNanos = context.getNanoTime();
    }

    long getStreamId() {
        return streamId;
    }

    double getMeanWriteBytes() {
        return meanWriteBytes;
    }

    /** Returns whether the target or the rate limit holds back writes that have committed. */
    boolean isSaturated() {
        return sentSequence < shard.getSequence();
    }

    /** Returns whether this member lacks part of the change log, because it installed a snapshot during the move. */
    boolean isLogMissing() {
        return isLogMissing;
    }

    void acknowledgeSequence(long committedSequence) {
        while (!unacknowledgedBatches.isEmpty()
                && unacknowledgedBatches.element().lastSequence() <= committedSequence) {
            SentBatch batch = unacknowledgedBatches.remove();
            unacknowledgedBytes -= batch.byteCount();
            unacknowledgedWriteCount -= batch.writes().size();
            // The stream drains twice as fast as writes arrive if its window is twice the writes of one round trip.
            long requiredWrites = 2 * (shard.getSequence() - batch.shardSequence());
            windowWrites = Math.clamp(
                    Math.max(requiredWrites, windowWrites - batch.writes().size() / 8),
                    MIN_WINDOW_WRITES,
                    MAX_WINDOW_WRITES);
        }
        sendWrites();
    }

    /**
     * Returns every write of the shard after {@code importedSequence}, uncommitted ones included; or null if they are too
     * large for a handoff or not all in memory.
     */
    @Nullable
    List<byte[]> listFinalWrites(long importedSequence) {
        ReplicatedLog log = context.data().log();
        if (isReadingDisk || isLogMissing || !log.isCached(nextIndex)) {
            return null;
        }
        List<byte[]> writes = new ArrayList<>();
        for (SentBatch batch : unacknowledgedBatches) {
            writes.addAll(batch.writes());
        }
        writes.addAll(readyWrites);
        for (LogEntry entry : log.listEntries(nextIndex, log.getLastIndex(), Long.MAX_VALUE)) {
            if (ShardWrite.isWriteOf(plan.shardId(), entry.payload())
                    && ShardWrite.readSequence(entry.payload()) > readSequence) {
                writes.add(entry.payload());
            }
        }
        long missingCount = shard.getReplica().getAppendedSequence() - importedSequence;
        // A negative count means that this primary is deposed, and the target has received writes from its successor.
        if (missingCount < 0 || missingCount > writes.size()) {
            return null;
        }
        List<byte[]> finalWrites = writes.subList(writes.size() - (int) missingCount, writes.size());
        long byteCount = 0;
        for (byte[] write : finalWrites) {
            byteCount += write.length;
        }
        return byteCount <= MAX_FINAL_BYTES ? finalWrites : null;
    }

    /** Lets the target notice lost batches. */
    void sendHeartbeat() {
        target.sendMessage(new ChangeBatch(plan.getIdentity(), streamId, sentSequence, List.of()));
    }

    void closeStream() {
        isClosed = true;
    }

    void sendWrites() {
        while (!isClosed
                && unacknowledgedBytes < WINDOW_BYTES
                && unacknowledgedWriteCount < windowWrites
                && (!readyWrites.isEmpty() || readLog())) {
            long waitNanos = nextSendNanos - context.getNanoTime();
            if (waitNanos > 0) {
                sendTask.scheduleRun(waitNanos);
                return;
            }
            sendBatch();
        }
    }

    private void sendBatch() {
        long rate = plan.catchUpBytesPerSecond();
        long maxBytes = rate == 0 ? MAX_BATCH_BYTES : Math.clamp(rate / 500, 1, MAX_BATCH_BYTES);
        List<byte[]> writes = new ArrayList<>();
        long byteCount = 0;
        while (!readyWrites.isEmpty() && byteCount < maxBytes && writes.size() < MAX_BATCH_WRITES) {
            writes.add(readyWrites.remove());
            byteCount += writes.getLast().length;
        }
        target.sendMessage(new ChangeBatch(plan.getIdentity(), streamId, sentSequence, writes));
        sentSequence += writes.size();
        unacknowledgedBatches.add(new SentBatch(sentSequence, writes, byteCount, shard.getSequence()));
        unacknowledgedBytes += byteCount;
        unacknowledgedWriteCount += writes.size();
        double writeBytes = (double) byteCount / writes.size();
        meanWriteBytes = meanWriteBytes == 0 ? writeBytes : meanWriteBytes + (writeBytes - meanWriteBytes) / 16;
        if (rate > 0) {
            nextSendNanos =
                    Math.max(nextSendNanos, context.getNanoTime() - 2 * MILLISECOND) + byteCount * SECOND / rate;
        }
    }

    /** Reads committed entries until some belong to the shard, and returns whether any are ready now. */
    private boolean readLog() {
        ReplicatedLog log = context.data().log();
        long commitIndex = context.data().state().getCommitIndex();
        while (readyWrites.isEmpty() && !isReadingDisk && !isLogMissing) {
            if (readSequence >= shard.getSequence()) {
                nextIndex = commitIndex + 1;
                break;
            } else if (nextIndex > commitIndex) {
                isLogMissing = true;
            } else if (log.isCached(nextIndex)) {
                selectWrites(log.listEntries(nextIndex, commitIndex, READ_BYTES));
            } else {
                isReadingDisk = true;
                log.readFromDisk(nextIndex, READ_BYTES, entries -> {
                    isReadingDisk = false;
                    isLogMissing = entries.isEmpty();
                    selectWrites(entries);
                    sendWrites();
                });
            }
        }
        return !readyWrites.isEmpty();
    }

    private void selectWrites(List<LogEntry> entries) {
        nextIndex += entries.size();
        for (LogEntry entry : entries) {
            byte[] payload = entry.payload();
            if (ShardWrite.isWriteOf(plan.shardId(), payload)) {
                long sequence = ShardWrite.readSequence(payload);
                isLogMissing |= sequence > readSequence + 1;
                if (sequence == readSequence + 1) {
                    readyWrites.add(payload);
                    readSequence = sequence;
                }
            }
        }
    }
}
