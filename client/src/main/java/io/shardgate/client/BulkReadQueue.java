package io.shardgate.client;

import static io.shardgate.protocol.admission.AdmissionLimits.MAX_QUEUE_WAIT_NANOS;
import static io.shardgate.protocol.admission.AdmissionLimits.TIME_SLICE_NANOS;

import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One I/O thread's reads with large replies, while they wait for its {@link BulkReadLimit}.
 *
 * <p>They are sent oldest first, so a batch that can be served in time is served completely. A queue that keeps growing past
 * half of the timeout is an overload, in which that order would make every read wait for nearly its whole timeout. New reads
 * then go first, so their latency is normal as soon as the load is.
 */
final class BulkReadQueue {
    /** While there is a backlog, a new read joins it after this wait. */
    private static final long MAX_NEW_READ_WAIT_NANOS = 50 * TIME_SLICE_NANOS;

    /** The backlog gets one send in this many, because a caller that replaces each completed read leaves no other capacity. */
    private static final int SENDS_PER_BACKLOG_TURN = 8;

    static final Comparator<Call<?>> DEADLINE_ORDER =
            (first, second) -> Long.signum(first.deadlineNanos - second.deadlineNanos);

    private final long callTimeoutNanos;
    private final long maxWaitNanos;
    private final int maxSize;

    // The TimeoutWatchdog reads both.
    private final Queue<Call<?>> newReads = new PriorityBlockingQueue<>(1, DEADLINE_ORDER);
    private final Queue<Call<?>> backlog = new PriorityBlockingQueue<>(1, DEADLINE_ORDER);

    private long lastArrivalNanos;
    private long periodStartNanos;
    private int periodStartSize;
    private int periodSendCount;
    private int growingPeriodCount;

    /** Only the I/O thread changes it. */
    private volatile int size;

    BulkReadQueue(long callTimeoutNanos, long maxWaitNanos, int maxSize) {
        this.maxSize = maxSize;
        this.callTimeoutNanos = callTimeoutNanos;
        this.maxWaitNanos = maxWaitNanos;
    }

    /** Callable from any thread. */
    int getSize() {
        return size;
    }

    boolean isEmpty() {
        return size == 0;
    }

    /** Beside new reads, the backlog uses only spare capacity, because a full window would double their latency. */
    boolean hasDueRead(boolean hasSpareCapacity, long nowNanos) {
        return !newReads.isEmpty()
                || (!backlog.isEmpty() && (hasSpareCapacity || nowNanos - lastArrivalNanos > MAX_NEW_READ_WAIT_NANOS));
    }

    void addRead(Call<?> call, long nowNanos) {
        lastArrivalNanos = nowNanos;
        if (isEmpty()) {
            growingPeriodCount = 0;
            startPeriod(nowNanos);
        }
        newReads.add(call);
        updateSize();
    }

    /** The queue must not be empty. */
    Call<?> removeNext(long nowNanos) {
        boolean isOverloaded = checkOverload(nowNanos) || !backlog.isEmpty();
        while (isOverloaded && hasWaited(newReads.peek(), MAX_NEW_READ_WAIT_NANOS, nowNanos)) {
            backlog.add(newReads.remove());
        }
        periodSendCount++;
        boolean isBacklogTurn =
                newReads.isEmpty() || (!backlog.isEmpty() && periodSendCount % SENDS_PER_BACKLOG_TURN == 0);
        Call<?> call = (isBacklogTurn ? backlog : newReads).remove();
        updateSize();
        return call;
    }

    /** Removes the reads that have waited too long, and the oldest of a full queue. */
    void removeExpired(long nowNanos, Consumer<Call<?>> expiryHandler) {
        if (size > maxSize && backlog.isEmpty()) {
            backlog.addAll(newReads);
            newReads.clear();
        }
        for (Queue<Call<?>> queue : List.of(backlog, newReads)) {
            while (hasWaited(queue.peek(), size > maxSize ? Long.MIN_VALUE : maxWaitNanos, nowNanos)) {
                Call<?> call = queue.remove();
                updateSize();
                expiryHandler.accept(call);
            }
        }
    }

    /** A batch grows the queue in one period only, and a caller with a fixed number of unfinished calls not at all. */
    private boolean checkOverload(long nowNanos) {
        long elapsedNanos = nowNanos - periodStartNanos;
        if (elapsedNanos < Math.min(MAX_QUEUE_WAIT_NANOS, callTimeoutNanos / 8)) {
            return false;
        }
        growingPeriodCount = size - periodStartSize > periodStartSize / 16 ? growingPeriodCount + 1 : 0;
        boolean isTooLong = (double) size * elapsedNanos > periodSendCount * (callTimeoutNanos / 2.0);
        startPeriod(nowNanos);
        return isTooLong && growingPeriodCount > 1;
    }

    private void startPeriod(long nowNanos) {
        periodStartNanos = nowNanos;
        periodStartSize = size;
        periodSendCount = 0;
    }

    private void updateSize() {
        size = newReads.size() + backlog.size();
    }

    /** Callable from any thread. */
    void visitReads(Consumer<Call<?>> visitor) {
        // Unlike forEach, an iterator does not hold the queue's lock while a callback runs.
        newReads.iterator().forEachRemaining(visitor);
        backlog.iterator().forEachRemaining(visitor);
    }

    private boolean hasWaited(@Nullable Call<?> call, long waitNanos, long nowNanos) {
        return call != null && nowNanos - (call.deadlineNanos - callTimeoutNanos) >= waitNanos;
    }
}
