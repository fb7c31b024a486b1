package io.shardgate.simulator.cluster;

import io.shardgate.core.clock.ProcessClock;
import io.shardgate.simulator.runtime.SeededRandom;
import io.shardgate.storage.runtime.ScrubSettings;

/** The components of StorageSettings that all nodes share. */
public record StorageLimits(
        long requestIdRetentionMillis,
        long tailBytes,
        long rowCacheBytes,
        long logCacheBytes,
        long retainedLogBytes,
        long pinnedLogBytes,
        ScrubSettings scrub) {
    public static final StorageLimits DEFAULT =
            new StorageLimits(3_600_000, 1 << 24, 1 << 20, 1 << 20, 1 << 24, 1 << 26);

    /** Uses the default schedule of the scrub, under which none starts in the first hour. */
    public StorageLimits(
            long requestIdRetentionMillis,
            long tailBytes,
            long rowCacheBytes,
            long logCacheBytes,
            long retainedLogBytes,
            long pinnedLogBytes) {
        this(
                requestIdRetentionMillis,
                tailBytes,
                rowCacheBytes,
                logCacheBytes,
                retainedLogBytes,
                pinnedLogBytes,
                ScrubSettings.DEFAULT);
    }

    /** Returns limits that a few hundred writes often reach. */
    public static StorageLimits createRandom(SeededRandom random) {
        long retainedLogBytes = random.nextLogUniform(1_000, 200_000);
        return new StorageLimits(
                random.nextBoolean() ? random.nextLogUniform(1_000, 5_000) : DEFAULT.requestIdRetentionMillis,
                random.nextLogUniform(8_000, 2_000_000),
                random.nextLogUniform(100, 1_000_000),
                random.nextLogUniform(1_000, 500_000),
                retainedLogBytes,
                retainedLogBytes * random.nextLogUniform(2, 100),
                new ScrubSettings(random.nextLogUniform(200, 10_000), random.nextLogUniform(500_000, 10_000_000)));
    }

    /** A short retention shortens this period too, so that a run of a few seconds frees request records. */
    public long getClockConfirmationMillis() {
        return Math.min(requestIdRetentionMillis, ProcessClock.DEFAULT_CONFIRMATION_MILLIS);
    }
}
