package io.shardgate.core.clock;

import io.shardgate.core.topology.ClockReading;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * What the clocks of a group's reachable members show at one instant, in Unix milliseconds.
 *
 * @param timeMillis the group time: the median of the process clocks, or the earlier of two
 * @param deadlineBaseMillis the start of a new relative deadline, by {@link StartTimeEstimator}, or what {@code timeMillis} becomes if
 *     the pending steps last, whichever is later
 * @param hasStartTime false if the clocks disagree, so that no command may use {@code deadlineBaseMillis}
 * @param writeTimeMillis the time of a new write, likewise, or 0 if no majority of the clocks decides it
 * @param earliestMillis the earliest process clock or wall clock
 * @param latestMillis the latest process clock or wall clock
 * @param confirmedMillis a time that two confirmed clocks have passed, or 0. Neither one wrong clock nor a short error of
 *     all clocks advances it, so irreversible decisions use it.
 * @param isAgreed whether the process clocks and wall clocks of two confirmed members show about {@code timeMillis}
 * @param clockCount the number of reachable members, the primary included
 */
public record GroupTime(
        long timeMillis,
        long deadlineBaseMillis,
        boolean hasStartTime,
        long writeTimeMillis,
        long earliestMillis,
        long latestMillis,
        long confirmedMillis,
        boolean isAgreed,
        int clockCount) {
    private static final long MAX_AGREED_SKEW_MILLIS = 60_000;

    /** {@code readings} has at least one element, and all are of the same instant. The result needs {@link #withStartTime}. */
    static GroupTime combineReadings(List<ClockReading> readings) {
        int medianIndex = (readings.size() - 1) / 2;
        long timeMillis = sortTimes(readings, ClockReading::timeMillis)[medianIndex];
        long[] laterTimes = sortTimes(readings, ClockReading::getLaterMillis);
        List<ClockReading> confirmed = new ArrayList<>();
        int confirmedAgreeingCount = 0;
        for (ClockReading reading : readings) {
            if (reading.isConfirmed()) {
                confirmed.add(reading);
            }
            if (isNear(reading, timeMillis)) {
                confirmedAgreeingCount += reading.isConfirmed() ? 1 : 0;
            }
        }
        return new GroupTime(
                timeMillis,
                laterTimes[medianIndex],
                false,
                laterTimes[medianIndex],
                sortTimes(readings, ClockReading::getEarlierMillis)[0],
                laterTimes[laterTimes.length - 1],
                confirmed.size() < 2 ? 0 : computeMajorityMillis(confirmed),
                confirmedAgreeingCount >= 2,
                readings.size());
    }

    /** Returns a time that two of the {@code readings}, which has at least two elements, have passed. */
    static long computeMajorityMillis(List<ClockReading> readings) {
        return sortTimes(readings, ClockReading::getEarlierMillis)[readings.size() - 2]
                - ProcessClock.MAX_SLEWED_MILLIS;
    }

    GroupTime withStartTime(StartTimeEstimator.StartTime start) {
        return new GroupTime(
                timeMillis,
                Math.max(deadlineBaseMillis, start.deadlineBaseMillis()),
                start.deadlineBaseMillis() != 0,
                start.writeTimeMillis() == 0 ? 0 : Math.max(writeTimeMillis, start.writeTimeMillis()),
                earliestMillis,
                latestMillis,
                confirmedMillis,
                isAgreed,
                clockCount);
    }

    private static boolean isNear(ClockReading reading, long timeMillis) {
        return reading.getEarlierMillis() >= timeMillis - MAX_AGREED_SKEW_MILLIS
                && reading.getLaterMillis() <= timeMillis + MAX_AGREED_SKEW_MILLIS;
    }

    /** This runs every 10 ms on a primary's event loop, with a cold CPU cache, where a stream is slow. */
    private static long[] sortTimes(List<ClockReading> readings, ToLongFunction<ClockReading> timeGetter) {
        long[] times = new long[readings.size()];
        for (int i = 0; i < times.length; i++) {
            times[i] = timeGetter.applyAsLong(readings.get(i));
        }
        Arrays.sort(times);
        return times;
    }
}
