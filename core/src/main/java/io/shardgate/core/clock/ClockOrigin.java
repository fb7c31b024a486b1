package io.shardgate.core.clock;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.runtime.Environment;
import java.util.concurrent.TimeUnit;

/**
 * The clocks at the start of a process, which a node stores for its next one.
 *
 * @param wallOffsetMillis the wall clock minus monotonic time. It changes with a reboot or a step of the wall clock
 */
public record ClockOrigin(
        @Tag(1) long monotonicMillis, @Tag(2) long wallOffsetMillis) {
    public static ClockOrigin readClocks(Environment environment) {
        long monotonicMillis = TimeUnit.NANOSECONDS.toMillis(environment.getNanoTime());
        return new ClockOrigin(monotonicMillis, environment.getWallClockMillis() - monotonicMillis);
    }

    /** Returns the time since {@code earlier} if both clocks have advanced by it, and otherwise 0. */
    public long computeElapsedMillis(ClockOrigin earlier) {
        return Math.abs(wallOffsetMillis - earlier.wallOffsetMillis) <= ProcessClock.MAX_SLEWED_MILLIS
                ? Math.max(0, monotonicMillis - earlier.monotonicMillis)
                : 0;
    }
}
