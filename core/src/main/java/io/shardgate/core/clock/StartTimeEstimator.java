package io.shardgate.core.clock;

import io.shardgate.core.topology.ClockError;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Decides when a write starts, for its relative deadlines and its logged time, by a majority of the three members' clocks. While one member
 * is unreachable, the other two are corrected by their errors at the last majority, for as long as their difference stays the same. If at
 * most one clock is wrong, no deadline starts before the true time. Not thread-safe.
 */
final class StartTimeEstimator {
    /** Two clocks within this difference show the same time. */
    static final long MAX_SKEW_MILLIS = 100;

    /** The bounds of a member's clock. Those of a follower differ by the round trip to it. */
    record ClockBounds(String nodeId, long minMillis, long maxMillis) {
        /** Returns 0 if the bounds overlap. */
        long computeDistanceMillis(ClockBounds other) {
            return Math.max(0, Math.max(minMillis - other.maxMillis, other.minMillis - maxMillis));
        }
    }

    /**
     * @param deadlineBaseMillis an upper bound of the time, or 0 if the clocks disagree by more than a step
     * @param writeTimeMillis 0 if no majority decides it
     */
    record StartTime(long deadlineBaseMillis, long writeTimeMillis) {}

    private final OutvotedClocks outvotedClocks;

    StartTimeEstimator(OutvotedClocks outvotedClocks) {
        this.outvotedClocks = outvotedClocks;
    }

    /** The first of {@code clocks} is the primary's. */
    StartTime estimateStartTime(List<ClockBounds> clocks) {
        return switch (clocks.size()) {
            case 1 -> new StartTime(0, 0);
            case 2 -> estimateFromTwoClocks(clocks.getFirst(), clocks.getLast());
            default -> estimateFromAllClocks(clocks);
        };
    }

    private StartTime estimateFromAllClocks(List<ClockBounds> clocks) {
        long[] minTimes = new long[clocks.size()];
        long[] maxTimes = new long[clocks.size()];
        for (int i = 0; i < clocks.size(); i++) {
            minTimes[i] = clocks.get(i).minMillis();
            maxTimes[i] = clocks.get(i).maxMillis();
        }
        Arrays.sort(minTimes);
        Arrays.sort(maxTimes);
        ClockBounds median = new ClockBounds("", minTimes[minTimes.length / 2], maxTimes[maxTimes.length / 2]);
        // Only the primary's clock is read without a delay, so it dates a write if it is within the bounds of the
        // median.
        ClockBounds primary = clocks.getFirst();
        long timeMillis = isOutvoted(primary, median)
                ? median.minMillis()
                : Math.clamp(primary.minMillis(), median.minMillis(), median.maxMillis());

        List<ClockError> errors = new ArrayList<>();
        for (ClockBounds clock : clocks) {
            if (isOutvoted(clock, median)) {
                errors.add(new ClockError(
                        clock.nodeId(), Math.clamp(timeMillis, clock.minMillis(), clock.maxMillis()) - timeMillis));
            }
        }
        outvotedClocks.setErrors(errors);
        return new StartTime(median.maxMillis(), timeMillis);
    }

    private static boolean isOutvoted(ClockBounds clock, ClockBounds median) {
        return clock.computeDistanceMillis(median) > FollowerClock.MAX_JITTER_MILLIS;
    }

    private StartTime estimateFromTwoClocks(ClockBounds primary, ClockBounds follower) {
        ClockBounds correctedPrimary = correctClock(primary);
        ClockBounds correctedFollower = correctClock(follower);
        // After a step or a correction of either clock, the errors no longer tell which one is wrong.
        if (correctedPrimary.computeDistanceMillis(correctedFollower)
                <= Math.max(MAX_SKEW_MILLIS, primary.computeDistanceMillis(follower))) {
            return combineClocks(correctedPrimary, correctedFollower);
        }
        return combineClocks(primary, follower);
    }

    private ClockBounds correctClock(ClockBounds clock) {
        long errorMillis = outvotedClocks.getErrorMillis(clock.nodeId());
        return new ClockBounds(clock.nodeId(), clock.minMillis() - errorMillis, clock.maxMillis() - errorMillis);
    }

    private static StartTime combineClocks(ClockBounds first, ClockBounds second) {
        long distanceMillis = first.computeDistanceMillis(second);
        return new StartTime(
                distanceMillis <= ProcessClock.MAX_SLEWED_MILLIS ? Math.max(first.maxMillis(), second.maxMillis()) : 0,
                distanceMillis <= MAX_SKEW_MILLIS ? Math.max(first.minMillis(), second.minMillis()) : 0);
    }
}
