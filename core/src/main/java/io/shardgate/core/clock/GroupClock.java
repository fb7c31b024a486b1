package io.shardgate.core.clock;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shardgate.core.runtime.Environment;
import io.shardgate.core.topology.ClockReading;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Computes the {@link GroupTime} on the primary of one term. Not thread-safe. */
public final class GroupClock {
    /** A follower that has sent no reading for this long is unreachable. An idle one sends several each second. */
    private static final long READING_TIMEOUT_NANOS = SECONDS.toNanos(3);

    /** The result is reused for this long, so that a write does not pay for computing it. */
    private static final long RESOLUTION_NANOS = MILLISECONDS.toNanos(10);

    private record Sample(ClockReading reading, long receivedNanos) {}

    private final Environment environment;
    private final ProcessClock localClock;
    private final Map<String, Sample> samplesByFollowerId = new LinkedHashMap<>();
    private @Nullable GroupTime cachedTime;
    private long cachedNanos;

    public GroupClock(Environment environment, ProcessClock localClock) {
        this.environment = environment;
        this.localClock = localClock;
    }

    /** Loads the code of {@link #getTime}, which would otherwise delay the first writes after a failover. */
    public static void loadClasses() {
        ClockReading reading = new ClockReading(0, 0, true);
        GroupTime.combineReadings(List.of(reading, reading));
    }

    public void recordReading(String followerId, ClockReading reading) {
        samplesByFollowerId.put(followerId, new Sample(reading, environment.getNanoTime()));
    }

    /** Returns the monotonic time since the primary's process started. */
    public long getUptimeMillis() {
        return localClock.getUptimeMillis();
    }

    /** The result can move back, for example when a member becomes unreachable. */
    public GroupTime getTime() {
        long nowNanos = environment.getNanoTime();
        if (cachedTime == null || nowNanos - cachedNanos >= RESOLUTION_NANOS) {
            cachedTime = GroupTime.combineReadings(listReadings(nowNanos));
            cachedNanos = nowNanos;
        }
        return cachedTime;
    }

    private List<ClockReading> listReadings(long nowNanos) {
        List<ClockReading> readings = new ArrayList<>(List.of(localClock.getReading()));
        for (Sample sample : samplesByFollowerId.values()) {
            long ageNanos = nowNanos - sample.receivedNanos();
            if (ageNanos <= READING_TIMEOUT_NANOS) {
                ClockReading reading = sample.reading();
                readings.add(new ClockReading(
                        reading.timeMillis() + NANOSECONDS.toMillis(ageNanos),
                        reading.stepMillis(),
                        reading.isConfirmed()));
            }
        }
        return readings;
    }
}
