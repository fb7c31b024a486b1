package io.shardgate.core.topology;

import io.shardgate.core.codec.Tag;

/**
 * What the primaries of a group have observed of its clocks. Both times are Unix milliseconds that advance only by monotonic time, so a
 * delayed or stored copy stays a lower bound.
 *
 * @param observedMillis the total duration of the observations, which is divided into confirmation periods
 * @param candidateMillis a time that two clocks had passed at every observation of the current period, or 0 before the first
 * @param confirmedMillis the same for the last complete period and the current one, or 0
 */
public record ClockHistory(
        @Tag(1) long observedMillis,
        @Tag(2) long candidateMillis,
        @Tag(3) long confirmedMillis) {
    public static final ClockHistory EMPTY = new ClockHistory(0, 0, 0);

    public ClockHistory addElapsedTime(long elapsedMillis) {
        return new ClockHistory(
                observedMillis,
                candidateMillis == 0 ? 0 : candidateMillis + elapsedMillis,
                confirmedMillis == 0 ? 0 : confirmedMillis + elapsedMillis);
    }
}
