package io.shardgate.core.clock;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shardgate.core.clock.StartTimeEstimator.ClockBounds;
import io.shardgate.core.clock.StartTimeEstimator.StartTime;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.topology.ClockReading;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Computes the {@link GroupTime} on the primary of one term. Not thread-safe. */
public final class GroupClock {
    /** The result is reused for this long, so that a write does not pay for computing it. */
    private static final long RESOLUTION_NANOS = MILLISECONDS.toNanos(10);

    private final Environment environment;
    private final ProcessClock localClock;
    private final Map<String, FollowerClock> clocksByFollowerId = new LinkedHashMap<>();
    private final String primaryId;
    private final StartTimeEstimator startTimeEstimator;
    private final ClockHistoryTracker history;
    private @Nullable GroupTime cachedTime;
    private long cachedNanos;

    public GroupClock(
            Environment environment,
            ProcessClock localClock,
            String primaryId,
            OutvotedClocks outvotedClocks,
            ClockHistoryTracker history) {
        this.history = history;
        this.environment = environment;
        this.localClock = localClock;
        this.primaryId = primaryId;
        this.startTimeEstimator = new StartTimeEstimator(outvotedClocks);
    }

    /** Loads the code of {@link #getTime}, which would otherwise delay the first writes after a failover. */
    public static void loadClasses() {
        ClockReading reading = new ClockReading(0, 0, true);
        ClockBounds bounds = new ClockBounds("", 0, 0);
        GroupTime.combineReadings(List.of(reading, reading))
                .withStartTime(new StartTimeEstimator(new OutvotedClocks()).estimateStartTime(List.of(bounds, bounds)));
        new FollowerClock().recordReading(reading, 0);
    }

    public void recordReading(String followerId, ClockReading reading) {
        clocksByFollowerId
                .computeIfAbsent(followerId, _ -> new FollowerClock())
                .recordReading(reading, environment.getNanoTime());
        if (cachedTime != null && cachedTime.clockCount() < 2) {
            // Writes wait for a second clock.
            cachedTime = null;
        }
    }

    /** Records a reading that the follower took after it had received a message that was sent at {@code probeNanos}. */
    public void recordProbeReply(String followerId, ClockReading reading, long probeNanos) {
        clocksByFollowerId
                .computeIfAbsent(followerId, _ -> new FollowerClock())
                .recordProbeReply(reading, probeNanos, environment.getNanoTime());
        // An idle primary must also learn which clock is wrong, before it loses a member.
        cachedTime = null;
        getTime();
    }

    /** Returns whether relative deadlines may be waiting for another probe of the follower's clock. */
    public boolean needsProbe(String followerId) {
        FollowerClock clock = clocksByFollowerId.get(followerId);
        return clock != null && clock.isBoundProvisional();
    }

    /** Returns the monotonic time since the primary's process started. */
    public long getUptimeMillis() {
        return localClock.getUptimeMillis();
    }

    /** The result can move back, for example when a member becomes unreachable. */
    public GroupTime getTime() {
        long nowNanos = environment.getNanoTime();
        if (cachedTime == null || nowNanos - cachedNanos >= RESOLUTION_NANOS) {
            cachedTime = computeTime(nowNanos);
            cachedNanos = nowNanos;
        }
        return cachedTime;
    }

    /** Returns a time that observations across restarts have confirmed, or 0. It lags by the periods in which all members were down. */
    public long getHistoryTimeMillis() {
        return history.getHistory(environment.getNanoTime()).confirmedMillis();
    }

    /** Returns how long ago the last result of {@link #getTime} was computed. */
    public long getTimeAgeMillis() {
        return Math.floorDiv(environment.getNanoTime(), 1_000_000) - Math.floorDiv(cachedNanos, 1_000_000);
    }

    private GroupTime computeTime(long nowNanos) {
        ClockReading localReading = localClock.getReading();
        List<ClockReading> readings = new ArrayList<>(List.of(localReading));
        List<ClockBounds> bounds = new ArrayList<>(
                List.of(new ClockBounds(primaryId, localReading.timeMillis(), localReading.timeMillis())));
        boolean hasFinalBound = false;
        for (Map.Entry<String, FollowerClock> follower : clocksByFollowerId.entrySet()) {
            ClockReading reading = follower.getValue().findReading(nowNanos);
            if (reading != null) {
                readings.add(reading);
                long maxMillis = follower.getValue().computeMaxMillis(nowNanos);
                if (maxMillis != Long.MIN_VALUE) {
                    hasFinalBound |= !follower.getValue().isBoundProvisional();
                    bounds.add(new ClockBounds(
                            follower.getKey(), reading.timeMillis(), Math.max(reading.timeMillis(), maxMillis)));
                }
            }
        }
        if (readings.size() >= 2) {
            history.recordObservation(GroupTime.computeMajorityMillis(readings), nowNanos);
        }
        StartTime start = startTimeEstimator.estimateStartTime(bounds);
        return GroupTime.combineReadings(readings)
                .withStartTime(hasFinalBound ? start : new StartTime(0, start.writeTimeMillis()));
    }
}
