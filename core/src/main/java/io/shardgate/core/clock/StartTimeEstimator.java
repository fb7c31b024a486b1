package io.shardgate.core.clock;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides when a write starts, for its relative deadlines and its logged time, by a majority of the three members' clocks. While one member
 * is unreachable, the last majority's verdict on the other two applies, for as long as their difference stays the same. Without a majority,
 * a deadline starts at the later clock, and a write has no time. Not thread-safe.
 */
final class StartTimeEstimator {
    /** Two clocks within this difference show the same time. */
    private static final long MAX_SKEW_MILLIS = 100;

    /** The bounds of a follower's clock. They differ by the round trip to it. */
    record ClockBounds(String followerId, long minMillis, long maxMillis) {
        boolean containsTime(long timeMillis, long toleranceMillis) {
            return timeMillis >= minMillis - toleranceMillis && timeMillis <= maxMillis + toleranceMillis;
        }
    }

    /** @param writeTimeMillis 0 if no majority decides it */
    record StartTime(long deadlineBaseMillis, long writeTimeMillis) {}

    /** Each clock minus the time of the last majority of three. */
    private final Map<String, Long> errorsByFollowerId = new HashMap<>();

    private long primaryErrorMillis;

    StartTime estimateStartTime(long primaryMillis, List<ClockBounds> followers) {
        return switch (followers.size()) {
            case 0 -> new StartTime(primaryMillis, 0);
            case 1 -> estimateFromTwoClocks(primaryMillis, followers.getFirst());
            default -> estimateFromAllClocks(primaryMillis, followers);
        };
    }

    private StartTime estimateFromAllClocks(long primaryMillis, List<ClockBounds> followers) {
        long[] minTimes = new long[followers.size() + 1];
        long[] maxTimes = new long[minTimes.length];
        for (int i = 0; i < followers.size(); i++) {
            minTimes[i] = followers.get(i).minMillis();
            maxTimes[i] = followers.get(i).maxMillis();
        }
        minTimes[followers.size()] = primaryMillis;
        maxTimes[followers.size()] = primaryMillis;
        Arrays.sort(minTimes);
        Arrays.sort(maxTimes);
        long minMillis = minTimes[minTimes.length / 2];
        long maxMillis = maxTimes[maxTimes.length / 2];
        // Only the primary's clock is read without a delay, so it counts if it is within the bounds of the median.
        long clampedMillis = Math.clamp(primaryMillis, minMillis, maxMillis);
        boolean isPrimaryOutvoted = Math.abs(primaryMillis - clampedMillis) > FollowerClock.MAX_JITTER_MILLIS;
        long timeMillis = isPrimaryOutvoted ? minMillis : clampedMillis;

        primaryErrorMillis = isPrimaryOutvoted ? primaryMillis - timeMillis : 0;
        for (ClockBounds follower : followers) {
            errorsByFollowerId.put(
                    follower.followerId(),
                    Math.clamp(timeMillis, follower.minMillis(), follower.maxMillis()) - timeMillis);
        }
        return new StartTime(isPrimaryOutvoted ? maxMillis : timeMillis, timeMillis);
    }

    private StartTime estimateFromTwoClocks(long primaryMillis, ClockBounds follower) {
        long errorMillis = errorsByFollowerId.getOrDefault(follower.followerId(), 0L);
        ClockBounds corrected = new ClockBounds(
                follower.followerId(), follower.minMillis() - errorMillis, follower.maxMillis() - errorMillis);
        long correctedPrimaryMillis = primaryMillis - primaryErrorMillis;
        long correctedMaxMillis = Math.max(correctedPrimaryMillis, corrected.maxMillis());
        if (corrected.containsTime(correctedPrimaryMillis, MAX_SKEW_MILLIS)) {
            long timeMillis = Math.max(correctedPrimaryMillis, corrected.minMillis());
            return new StartTime(primaryErrorMillis == 0 ? timeMillis : correctedMaxMillis, timeMillis);
        } else if (follower.containsTime(primaryMillis, MAX_SKEW_MILLIS)) {
            long timeMillis = Math.max(primaryMillis, follower.minMillis());
            return new StartTime(timeMillis, timeMillis);
        }
        // After a step of either clock, the errors no longer tell which one is wrong.
        boolean hasStepped = !corrected.containsTime(correctedPrimaryMillis, ProcessClock.MAX_SLEWED_MILLIS);
        return new StartTime(hasStepped ? Math.max(primaryMillis, follower.maxMillis()) : correctedMaxMillis, 0);
    }
}
