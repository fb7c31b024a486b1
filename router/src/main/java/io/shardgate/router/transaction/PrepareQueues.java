package io.shardgate.router.transaction;

import static io.shardgate.protocol.admission.AdmissionLimits.MAX_BURST_NANOS;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Environment;
import io.shardgate.protocol.command.DataCommand;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Limits the prepare commands that await their vote for one key. The key's lock admits one at a time, so more would only be
 * refused and resent, and would vote when their callers have left. Invariant: a waiting attempt holds no lock and no permit,
 * so no cycle of waits passes through these queues. See journal/queue-delay.md.
 */
final class PrepareQueues {
    /** One takes the lock when it is released, and the other is next. */
    private static final int MAX_PREPARE_COUNT = 2;

    private static final int MAX_COUNTED_KEYS_PER_PART = 8;
    private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

    /** An attempt that has not sent its prepare commands. It gets exactly one call of {@link #endWait}. */
    interface Waiter {
        @Nullable
        ByteBuffer findRequestId();

        boolean isRetry();

        /** Returns whether it waits without a timeout, instead of being refused. */
        boolean isOrdered();

        boolean isLate(long nowNanos);

        void endWait(boolean isRefused);
    }

    private static final class KeyQueue {
        final ByteBuffer key;
        final ArrayDeque<Waiter> waiters = new ArrayDeque<>(1);
        final Set<ByteBuffer> requestIds = new HashSet<>();
        int prepareCount;
        long progressNanos;

        /** Set once a waiting transaction is resent. In the order of arrival, each resend would take the lock too. */
        boolean isNewestFirst;

        KeyQueue(ByteBuffer key, long nowNanos) {
            this.key = key;
            progressNanos = nowNanos;
        }

        /** The limit grows without votes, because the pending commands may wait for other keys of their parts. */
        boolean isFull(long nowNanos) {
            return prepareCount >= MAX_PREPARE_COUNT + (nowNanos - progressNanos) / MAX_BURST_NANOS;
        }

        Waiter removeNext() {
            Waiter oldest = waiters.getFirst();
            return !isNewestFirst || oldest.isOrdered() || oldest.isRetry()
                    ? waiters.removeFirst()
                    : waiters.removeLast();
        }
    }

    private final Environment environment;
    private final Map<ByteBuffer, KeyQueue> queuesByKey = new HashMap<>();
    private final Set<KeyQueue> contendedQueues = new LinkedHashSet<>();
    private final CoalescedTask releaseTask;
    private final CoalescedTask checkTask;

    PrepareQueues(Environment environment) {
        this.environment = environment;
        releaseTask = new CoalescedTask(environment, this::releaseWaiters);
        checkTask = new CoalescedTask(environment, this::endLateWaits);
    }

    /** Returns the keys of {@code part} under which its prepare command counts. */
    static List<ByteBuffer> listCountedKeys(DataCommand part) {
        return part.getKeys().stream()
                .map(ByteBuffer::wrap)
                .distinct()
                .limit(MAX_COUNTED_KEYS_PER_PART)
                .toList();
    }

    /** Queues {@code waiter} for the first contended key only, so that several queues cannot starve it. */
    void awaitTurn(List<List<ByteBuffer>> keysByPart, Waiter waiter) {
        long nowNanos = environment.getNanoTime();
        for (List<ByteBuffer> keys : keysByPart) {
            for (ByteBuffer key : keys) {
                KeyQueue queue = queuesByKey.get(key);
                if (queue != null && (!queue.waiters.isEmpty() || queue.isFull(nowNanos))) {
                    addWaiter(queue, waiter);
                    return;
                }
            }
        }
        waiter.endWait(false);
    }

    void recordPrepare(List<ByteBuffer> keys) {
        for (ByteBuffer key : keys) {
            queuesByKey.computeIfAbsent(key, _ -> new KeyQueue(key, environment.getNanoTime())).prepareCount++;
        }
    }

    /** Records any result of a prepare command. */
    void recordResult(List<ByteBuffer> keys) {
        for (ByteBuffer key : keys) {
            KeyQueue queue = requireNonNull(queuesByKey.get(key));
            queue.prepareCount--;
            queue.progressNanos = environment.getNanoTime();
            if (contendedQueues.contains(queue)) {
                releaseTask.deferRun();
            } else if (queue.prepareCount == 0) {
                queuesByKey.remove(key);
            }
        }
    }

    private void addWaiter(KeyQueue queue, Waiter waiter) {
        ByteBuffer requestId = waiter.findRequestId();
        queue.isNewestFirst |= requestId != null && !queue.requestIds.add(requestId);
        if (waiter.isRetry()) {
            queue.waiters.addFirst(waiter);
        } else {
            queue.waiters.addLast(waiter);
        }
        contendedQueues.add(queue);
        checkTask.scheduleRun(CHECK_INTERVAL_NANOS);
    }

    private void releaseWaiters() {
        long nowNanos = environment.getNanoTime();
        for (KeyQueue queue : List.copyOf(contendedQueues)) {
            while (!queue.waiters.isEmpty() && !queue.isFull(nowNanos)) {
                endWait(queue, queue.removeNext(), nowNanos);
            }
            if (queue.waiters.isEmpty()) {
                contendedQueues.remove(queue);
                queue.isNewestFirst = false;
                if (queue.prepareCount == 0) {
                    queuesByKey.remove(queue.key);
                }
            }
        }
    }

    private void endLateWaits() {
        long nowNanos = environment.getNanoTime();
        for (KeyQueue queue : List.copyOf(contendedQueues)) {
            List<Waiter> lateWaiters = new ArrayList<>();
            queue.waiters.removeIf(waiter -> waiter.isLate(nowNanos) && lateWaiters.add(waiter));
            lateWaiters.forEach(waiter -> endWait(queue, waiter, nowNanos));
        }
        releaseWaiters();
        if (!contendedQueues.isEmpty()) {
            checkTask.scheduleRun(CHECK_INTERVAL_NANOS);
        }
    }

    /** A late ordered attempt starts, because the dispatcher then ends it with the proper error. */
    private static void endWait(KeyQueue queue, Waiter waiter, long nowNanos) {
        queue.requestIds.remove(waiter.findRequestId());
        waiter.endWait(!waiter.isOrdered() && waiter.isLate(nowNanos));
    }
}
