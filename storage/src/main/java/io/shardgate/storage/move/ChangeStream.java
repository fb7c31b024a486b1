package io.shardgate.storage.move;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;
import static io.shardgate.storage.runtime.NodeContext.SECOND;

import io.shardgate.core.message.MoveMessage;
import io.shardgate.core.message.MoveMessage.ChangeBatch;
import io.shardgate.core.message.MoveMessage.ImportStatus;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.MovePlan;
import io.shardgate.storage.log.ShardWriteCursor;
import io.shardgate.storage.state.ShardState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends a moving shard's committed writes to the target in sequence order. Its window only bounds the target's memory;
 * {@link CatchUpRateController} and {@link ChangeImporter} set the pace.
 */
final class ChangeStream {
    private static final int MAX_BATCH_BYTES = 64 << 10;

    private static final long MIN_LOCAL_FINAL_BYTES = 512 << 10;
    private static final long MAX_LOCAL_FINAL_BYTES = 2 << 20;
    /** A handoff may also carry the writes that are in flight for one round trip at this rate. */
    private static final long IN_FLIGHT_BYTES_PER_SECOND = 16 << 20;

    private static final long MAX_ROUND_TRIP_NANOS = 400 * MILLISECOND;
    private static final int WINDOW_TO_FINAL_BYTES_RATIO = 4;

    private record SentBatch(long lastSequence, long nextIndex, List<byte[]> writes, long byteCount) {}

    private final MoveContext context;
    private final ShardState shard;
    private final MovePlan plan;
    private final CatchUpRateController rate;
    private final long streamId;
    private final long startNanos;
    private final ShardWriteCursor cursor;
    private final CoalescedTask sendTask;
    private final ArrayDeque<SentBatch> unacknowledgedBatches = new ArrayDeque<>();

    private Peer target;
    private long lastReplyNanos;
    private long minRoundTripNanos = Long.MAX_VALUE;
    private long unacknowledgedBytes;
    private long localFinalBytes = MIN_LOCAL_FINAL_BYTES;
    private long nextSendNanos;
    /** The writes after {@code resumeSequence} are in the log from {@code resumeIndex}. */
    private long resumeSequence;

    private long resumeIndex;
    private double meanWriteBytes;
    private boolean isClosed;

    ChangeStream(
            MoveContext context,
            ShardState shard,
            MovePlan plan,
            CatchUpRateController rate,
            Peer target,
            ImportStatus status,
            long fromIndex) {
        this.context = context;
        this.shard = shard;
        this.plan = plan;
        this.rate = rate;
        this.target = target;
        this.streamId = status.streamId();
        this.startNanos = context.getNanoTime();
        this.cursor = new ShardWriteCursor(
                context.data().log(), plan.shardId(), fromIndex, status.receivedSequence(), this::sendWrites);
        this.sendTask = new CoalescedTask(context.node().environment(), this::sendWrites);
        this.resumeSequence = status.receivedSequence();
        this.resumeIndex = fromIndex;
        this.lastReplyNanos = startNanos;
        this.nextSendNanos = startNanos;
    }

    long getStreamId() {
        return streamId;
    }

    long getAgeNanos() {
        return context.getNanoTime() - startNanos;
    }

    long getSentSequence() {
        return cursor.getSequence();
    }

    /** Returns the log index from which a later stream finds the writes after {@code sequence}, without reading the imported ones again. */
    long findResumeIndex(long sequence) {
        return sequence >= resumeSequence ? resumeIndex : shard.getPinIndex();
    }

    double getMeanWriteBytes() {
        return meanWriteBytes;
    }

    /** Returns the shortest round trip to the target's primary, or 0 before the first measurement. */
    long getRoundTripNanos() {
        return minRoundTripNanos == Long.MAX_VALUE ? 0 : minRoundTripNanos;
    }

    /** Returns whether the plan's rate limit holds back committed writes, or the backlog is too large for a handoff. */
    boolean isSaturated() {
        long unsentCount = shard.getSequence() - cursor.getSequence();
        return (unsentCount > 0 && plan.catchUpBytesPerSecond() > 0)
                || unsentCount * meanWriteBytes + unacknowledgedBytes > getMaxFinalBytes();
    }

    /** Returns whether this member lacks part of the change log, because it installed a snapshot during the move. */
    boolean isLogMissing() {
        return cursor.getState() == ShardWriteCursor.State.LOG_MISSING;
    }

    /** Returns the size of the writes that {@code status} acknowledges. */
    long handleStatus(Peer sender, ImportStatus status) {
        long nowNanos = context.getNanoTime();
        long roundTripNanos = nowNanos - status.probeNanos();
        // A value outside this range is the echo of another process's clock.
        if (status.probeNanos() != 0 && roundTripNanos >= 0 && roundTripNanos <= nowNanos - startNanos) {
            minRoundTripNanos = Math.min(minRoundTripNanos, roundTripNanos);
        }
        // Two primaries can have a connection in each direction, and alternating between those would reorder the
        // batches. The
        // target answers on the connection of the last batch, so one that stays without answers has failed.
        long replyTimeoutNanos =
                Math.min(minRoundTripNanos, MAX_ROUND_TRIP_NANOS) + 2 * MoveContext.TICK_INTERVAL_NANOS;
        if (sender.equals(target) || nowNanos - lastReplyNanos > replyTimeoutNanos) {
            target = sender;
            lastReplyNanos = nowNanos;
        }
        long acknowledgedBytes = 0;
        while (!unacknowledgedBatches.isEmpty()
                && unacknowledgedBatches.element().lastSequence() <= status.committedSequence()) {
            SentBatch batch = unacknowledgedBatches.remove();
            acknowledgedBytes += batch.byteCount();
            resumeSequence = batch.lastSequence();
            resumeIndex = batch.nextIndex();
        }
        unacknowledgedBytes -= acknowledgedBytes;
        sendWrites();
        return acknowledgedBytes;
    }

    /** Lets a handoff carry the backlog that the shard's write rate causes by itself. */
    void setSteadyBacklogBytes(long byteCount) {
        localFinalBytes = Math.clamp(byteCount, MIN_LOCAL_FINAL_BYTES, MAX_LOCAL_FINAL_BYTES);
    }

    /**
     * Returns every write of the shard after {@code importedSequence}, uncommitted ones included; or null if they are too
     * large for a handoff or not all in memory.
     */
    @Nullable
    List<byte[]> listFinalWrites(long importedSequence) {
        List<byte[]> unsentWrites = unacknowledgedBytes > getMaxFinalBytes() ? null : cursor.peekWrites();
        if (unsentWrites == null) {
            return null;
        }
        List<byte[]> writes = new ArrayList<>();
        for (SentBatch batch : unacknowledgedBatches) {
            writes.addAll(batch.writes());
        }
        writes.addAll(unsentWrites);
        long missingCount = shard.getReplica().getAppendedSequence() - importedSequence;
        // A negative count means that this primary is deposed, and the target has received writes from its successor.
        if (missingCount < 0 || missingCount > writes.size()) {
            return null;
        }
        List<byte[]> finalWrites = writes.subList(writes.size() - (int) missingCount, writes.size());
        return countBytes(finalWrites) <= getMaxFinalBytes() ? finalWrites : null;
    }

    /** Lets the target notice lost batches, and measures the round trip. */
    void sendProbe() {
        sendMessage(
                new ChangeBatch(plan.getIdentity(), streamId, cursor.getSequence(), List.of(), context.getNanoTime()));
    }

    /** Sends {@code message} behind the batches. Like {@link RemoteGroup}, an isolated primary stays silent. */
    void sendMessage(MoveMessage message) {
        if (!context.primary().isIsolated()) {
            target.sendMessage(message);
        }
    }

    void closeStream() {
        isClosed = true;
    }

    /** Sends at most one batch, and leaves the next one to a later iteration of the event loop. */
    void sendWrites() {
        long nowNanos = context.getNanoTime();
        if (isWindowOpen() && nowNanos - nextSendNanos >= 0) {
            sendBatch(nowNanos);
        }
        if (isWindowOpen() && cursor.getSequence() < shard.getSequence()) {
            sendTask.scheduleRun(Math.max(0, nextSendNanos - nowNanos));
        }
    }

    private boolean isWindowOpen() {
        return !isClosed
                && cursor.getState() == ShardWriteCursor.State.READY
                && unacknowledgedBytes < WINDOW_TO_FINAL_BYTES_RATIO * getMaxFinalBytes()
                && target.isWritable();
    }

    private long getMaxFinalBytes() {
        return localFinalBytes
                + Math.min(getRoundTripNanos(), MAX_ROUND_TRIP_NANOS) * IN_FLIGHT_BYTES_PER_SECOND / SECOND;
    }

    private void sendBatch(long nowNanos) {
        long bytesPerSecond =
                plan.catchUpBytesPerSecond() == 0 ? rate.getBytesPerSecond() : plan.catchUpBytesPerSecond();
        long previousSequence = cursor.getSequence();
        List<byte[]> writes = cursor.readWrites(
                context.data().state().getCommitIndex(),
                shard.getSequence(),
                Math.clamp(bytesPerSecond / 500, 1, MAX_BATCH_BYTES));
        if (writes.isEmpty()) {
            return;
        }
        sendMessage(new ChangeBatch(plan.getIdentity(), streamId, previousSequence, writes, 0));
        long byteCount = countBytes(writes);
        unacknowledgedBatches.add(new SentBatch(cursor.getSequence(), cursor.getNextIndex(), writes, byteCount));
        unacknowledgedBytes += byteCount;
        double writeBytes = (double) byteCount / writes.size();
        meanWriteBytes = meanWriteBytes == 0 ? writeBytes : meanWriteBytes + (writeBytes - meanWriteBytes) / 16;
        // Unused time of up to one timer delay is kept, so that late timers do not lower the rate.
        nextSendNanos = Math.max(nextSendNanos, nowNanos - 2 * MILLISECOND) + byteCount * SECOND / bytesPerSecond;
    }

    private static long countBytes(List<byte[]> writes) {
        long byteCount = 0;
        for (byte[] write : writes) {
            byteCount += write.length;
        }
        return byteCount;
    }
}
