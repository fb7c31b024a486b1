package io.shardgate.core.topology;

import io.shardgate.core.clock.ProcessClock;
import io.shardgate.core.codec.Tag;

/**
 * The state of a {@link ProcessClock} at one instant.
 *
 * @param timeMillis the process clock, in Unix milliseconds
 * @param stepMillis the wall clock minus {@code timeMillis}
 * @param isConfirmed whether {@code timeMillis} derives from a wall clock that ran without a step for the whole
 *     confirmation period, so that no shorter error of the wall clock affects it
 */
public record ClockReading(
        @Tag(1) long timeMillis,
        @Tag(2) long stepMillis,
        @Tag(3) boolean isConfirmed) {
    /** Returns the earlier of the process clock and the wall clock. */
    public long getEarlierMillis() {
        return timeMillis + Math.min(0, stepMillis);
    }

    /** Returns the later of the process clock and the wall clock. */
    public long getLaterMillis() {
        return timeMillis + Math.max(0, stepMillis);
    }
}
