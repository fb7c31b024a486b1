package io.shardgate.router.connection;

import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.StallDetector;
import io.shardgate.router.dispatch.StallObserver;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Adds up the time for which the channel has been unwritable since the oldest unanswered input arrived. A slow reader causes many
 * short waits, whose sum is a stall. Execution time does not count, so a long pipeline alone is no stall.
 */
final class CumulativeOutputWait {
    /** Closer arrivals share an entry, which bounds {@link #arrivals}. */
    private static final long RESOLUTION_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** The input up to {@code inputOffset} had arrived when the sum was {@code unwritableNanos}. */
    private record Arrival(long inputOffset, long unwritableNanos) {}

    private final Environment environment;
    private final ClientChannel channel;
    private final StallObserver stallObserver;
    private final LongSupplier oldestUnansweredOffset;
    private final ArrayDeque<Arrival> arrivals = new ArrayDeque<>(0);
    private long unwritableNanos;
    private long lastSampleNanos;
    private boolean wasUnwritable;

    CumulativeOutputWait(
            Environment environment,
            ClientChannel channel,
            StallObserver stallObserver,
            LongSupplier oldestUnansweredOffset) {
        this.environment = environment;
        this.channel = channel;
        this.stallObserver = stallObserver;
        this.oldestUnansweredOffset = oldestUnansweredOffset;
    }

    /** Must run when a command begins to wait, and before it continues. */
    void sampleChannel() {
        if (wasUnwritable) {
            unwritableNanos += environment.getNanoTime() - lastSampleNanos;
            detectStall();
        }
        wasUnwritable = !channel.isWritable();
        if (wasUnwritable) {
            lastSampleNanos = environment.getNanoTime();
            recordArrival();
        }
    }

    private void detectStall() {
        long oldestOffset = oldestUnansweredOffset.getAsLong();
        while (!arrivals.isEmpty() && arrivals.element().inputOffset < oldestOffset) {
            arrivals.remove();
        }
        if (!arrivals.isEmpty()
                && unwritableNanos - arrivals.element().unwritableNanos >= StallDetector.MIN_STALL_NANOS) {
            // The stall covers all input that has arrived.
            arrivals.clear();
            stallObserver.recordStall();
        }
    }

    private void recordArrival() {
        boolean isMerged =
                !arrivals.isEmpty() && unwritableNanos - arrivals.getLast().unwritableNanos < RESOLUTION_NANOS;
        long arrivalNanos = isMerged ? arrivals.removeLast().unwritableNanos : unwritableNanos;
        arrivals.add(new Arrival(channel.getReceivedBytes(), arrivalNanos));
    }
}
