package io.shardgate.storage.runtime;

import io.shardgate.core.clock.ClockHistoryTracker;
import io.shardgate.core.clock.OutvotedClocks;
import io.shardgate.core.clock.ProcessClock;
import io.shardgate.core.clock.RemoteClock;
import io.shardgate.core.codec.RecordCodec;
import io.shardgate.core.disk.CorruptionException;
import io.shardgate.core.disk.Disk;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.Metrics;
import io.shardgate.core.runtime.WorkerLane;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What every part of a storage node needs. */
public record NodeContext(
        Environment environment,
        Disk disk,
        StorageSettings settings,
        ProcessClock clock,
        RemoteClock coordinatorClock,
        OutvotedClocks outvotedClocks,
        ClockHistoryTracker clockHistory,
        SpaceGuard space,
        ProcessShare share) {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeContext.class);

    public static final long MILLISECOND = 1_000_000;
    public static final long SECOND = 1_000 * MILLISECOND;

    public long getNanoTime() {
        return environment.getNanoTime();
    }

    public Metrics getMetrics() {
        return environment.getMetrics();
    }

    /** Reads a state file whose content other processes have too, so that damage is no reason to rebuild the node. Blocks. */
    public <T> T readOptionalStateFile(String name, RecordCodec<T> codec, T defaultValue) {
        try {
            byte[] content = disk.readStateFile(name);
            return content == null ? defaultValue : codec.decodeRecord(content);
        } catch (CorruptionException e) {
            LOGGER.warn("Ignoring the damaged state file={}: {}", name, e.getMessage());
            return defaultValue;
        }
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
