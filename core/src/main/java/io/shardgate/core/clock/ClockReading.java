package io.shardgate.core.clock;

import io.shardgate.core.codec.Tag;

/**
 * The state of a {@link ProcessClock} at one instant.
 *
 * @param timeMillis the process clock, in Unix milliseconds
 * @param stepMillis the wall clock minus {@code timeMillis} while a step is pending, otherwise 0
 * @param isConfirmed whether the wall clock has agreed with {@code timeMillis} for {@link
 *     ProcessClock#CONFIRMATION_MILLIS} without interruption
 */
public record ClockReading(
        @Tag(1) long timeMillis,
        @Tag(2) long stepMillis,
        @Tag(3) boolean isConfirmed) {}
