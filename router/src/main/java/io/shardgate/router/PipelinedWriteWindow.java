package io.shardgate.router;

import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.function.LongConsumer;

/**
 * Limits the large writes that pipelines have in flight to one group. Each connection may start one whatever the {@link
 * PipelineWindow} holds, so hundreds of them would wait on the primary until their timeouts.
 */
public final class PipelinedWriteWindow {
    public static final long MIN_WRITE_BYTES = 32 << 10;
    private static final long MAX_BYTES = 4 << 20;
    /** A larger write counts as this size, so that a few slow ones do not stop all others. */
    private static final long MAX_WRITE_BYTES = MAX_BYTES / 16;

    private record Waiter(long requestBytes, long deadlineNanos, LongConsumer starter) {}

    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private OptionalLong renewedDeadlineNanos = OptionalLong.empty();
    private long usedBytes;
    private boolean isStartingWrites;

    /** {@code starter} gets the write's deadline, and must lead to one {@link #finishWrite}. */
    public void addWrite(long requestBytes, long deadlineNanos, LongConsumer starter) {
        waiters.add(new Waiter(requestBytes, deadlineNanos, starter));
        startWrites();
    }

    /** Reports that the group has answered a write, which restarts the timeouts of the waiting ones. */
    public void renewDeadlines(long deadlineNanos) {
        renewedDeadlineNanos = OptionalLong.of(deadlineNanos);
    }

    public void finishWrite(long requestBytes) {
        usedBytes -= Math.min(requestBytes, MAX_WRITE_BYTES);
        startWrites();
    }

    private void startWrites() {
        if (isStartingWrites) {
            return;
        }
        isStartingWrites = true;
        while (usedBytes < MAX_BYTES && !waiters.isEmpty()) {
            Waiter waiter = waiters.remove();
            usedBytes += Math.min(waiter.requestBytes, MAX_WRITE_BYTES);
            long extensionNanos = renewedDeadlineNanos.orElse(waiter.deadlineNanos) - waiter.deadlineNanos;
            waiter.starter.accept(waiter.deadlineNanos + Math.max(0, extensionNanos));
        }
        isStartingWrites = false;
    }
}
