package io.shardgate.storage.runtime;

import io.shardgate.core.clock.OutvotedClocks;
import io.shardgate.core.clock.ProcessClock;
import io.shardgate.core.clock.RemoteClock;
import io.shardgate.core.disk.Disk;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.Metrics;
import io.shardgate.core.runtime.WorkerLane;

/** What every part of a storage node needs. */
public record NodeContext(
        Environment environment,
        Disk disk,
        StorageSettings settings,
        ProcessClock clock,
        RemoteClock coordinatorClock,
        OutvotedClocks outvotedClocks,
        SpaceGuard space) {
    public static final long MILLISECOND = 1_000_000;
    public static final long SECOND = 1_000 * MILLISECOND;

    public long getNanoTime() {
        return environment.getNanoTime();
    }

    public Metrics getMetrics() {
        return environment.getMetrics();
    }

    /** Runs a blocking task that has no result. */
    public void runBlocking(WorkerLane lane, Runnable task, Runnable callback) {
        environment.runBlocking(
                lane,
                () -> {
                    task.run();
                    return true;
                },
                _ -> callback.run());
    }
}
