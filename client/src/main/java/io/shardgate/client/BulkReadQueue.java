package io.shardgate.client;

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
 * <p>They are sent oldest first, so a backlog that can be served in time is served completely. Once a read has waited for
 * half of its timeout, the load exceeds the capacity, and that order would make every read wait for nearly its whole timeout.
 * New reads then go first, so their latency is normal as soon as the load is.
 */
final class BulkReadQueue {
    /** While there is a backlog, a new read joins it after this wait. */
    private static final long MAX_NEW_READ_WAIT_NANOS = 50 * TIME_SLICE_NANOS;

    /** The backlog gets one send in this many, because a caller that replaces each completed read leaves no other capacity. */
    private static final int SENDS_PER_BACKLOG_TURN = 8;

    private static final Comparator<Call<?>> DEADLINE_ORDER =
            (first, second) -> Long.signum(first.deadlineNanos - second.deadlineNanos);

    private final long callTimeoutNanos;
    private final long maxWaitNanos;

    // The TimeoutWatchdog reads both.
    private final Queue<Call<?>> newReads = new PriorityBlockingQueue<>(1, DEADLINE_ORDER);
    private final Queue<Call<?>> backlog = new PriorityBlockingQueue<>(1, DEADLINE_ORDER);

    private int sendCount;
    private long lastArrivalNanos;

    BulkReadQueue(long callTimeoutNanos, long maxWaitNanos) {
        this.callTimeoutNanos = callTimeoutNanos;
        this.maxWaitNanos = maxWaitNanos;
    }

    boolean isEmpty() {
        return newReads.isEmpty() && backlog.isEmpty();
    }

    /** Beside new reads, the backlog uses only an idle window, because a full one would double their latency. */
    boolean hasDueRead(boolean isWindowIdle, long nowNanos) {
        return !newReads.isEmpty()
                || (!backlog.isEmpty() && (isWindowIdle || nowNanos - lastArrivalNanos > MAX_NEW_READ_WAIT_NANOS));
    }

    void addRead(Call<?> call, long nowNanos) {
        lastArrivalNanos = nowNanos;
        newReads.add(call);
    }

    /** The queue must not be empty. */
    Call<?> removeNext(long nowNanos) {
        while (hasWaited(
                newReads.peek(), backlog.isEmpty() ? callTimeoutNanos / 2 : MAX_NEW_READ_WAIT_NANOS, nowNanos)) {
            backlog.add(newReads.remove());
        }
        boolean isBacklogTurn = newReads.isEmpty() || (!backlog.isEmpty() && ++sendCount % SENDS_PER_BACKLOG_TURN == 0);
        return (isBacklogTurn ? backlog : newReads).remove();
    }

    void removeExpired(long nowNanos, Consumer<Call<?>> expiryHandler) {
        for (Queue<Call<?>> queue : List.of(backlog, newReads)) {
            while (hasWaited(queue.peek(), maxWaitNanos, nowNanos)) {
                expiryHandler.accept(queue.remove());
            }
        }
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
