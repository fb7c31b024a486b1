package io.shardgate.core.clock;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shardgate.core.topology.ClockReading;
import org.jspecify.annotations.Nullable;

/** The clock of another process, by its last reading. Not thread-safe. */
public final class RemoteClock {
    /** A process that has sent no reading for this long is unreachable. An idle one sends at least one each second. */
    private static final long READING_TIMEOUT_NANOS = SECONDS.toNanos(3);

    private @Nullable ClockReading lastReading;
    private long receivedNanos;

    public void recordReading(@Nullable ClockReading reading, long nowNanos) {
        lastReading = reading;
        receivedNanos = nowNanos;
    }

    /** Returns null if the process is unreachable. */
    public @Nullable ClockReading findReading(long nowNanos) {
        long ageNanos = nowNanos - receivedNanos;
        return lastReading != null && ageNanos <= READING_TIMEOUT_NANOS
                ? new ClockReading(
                        lastReading.timeMillis() + NANOSECONDS.toMillis(ageNanos),
                        lastReading.stepMillis(),
                        lastReading.isConfirmed())
                : null;
    }
}
