package io.shardgate.core.clock;

import io.shardgate.core.runtime.Environment;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/** The time of a replica group, as its primary computes it during one term. */
public final class GroupClock {
    private record Sample(ClockReading reading, long receivedNanos) {}

    private final Environment environment;
    private final ProcessClock localClock;
    private final Map<String, Sample> samples = new LinkedHashMap<>();

    public GroupClock(Environment environment, ProcessClock localClock) {
        this.environment = environment;
        this.localClock = localClock;
    }

    public void recordReading(String followerId, ClockReading reading) {
        samples.put(followerId, new Sample(reading, environment.getNanoTime()));
    }

    /** Returns a time that the clocks of two members have reached, so that no single clock can advance it. */
    public long getTimeMillis() {
        long[] times = new long[samples.size() + 2];
        int count = 0;
        times[count++] = localClock.getReading().timeMillis();
        for (Sample sample : samples.values()) {
            times[count++] =
                    sample.reading().timeMillis() + (environment.getNanoTime() - sample.receivedNanos()) / 1_000_000;
        }
        Arrays.sort(times);
        return times[times.length - 2];
    }
}
