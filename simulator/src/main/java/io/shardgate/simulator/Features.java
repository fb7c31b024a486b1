package io.shardgate.simulator;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.simulator.runtime.SeededRandom;

/**
 * What one seed combines. Each component is drawn independently of the others, as the splits, pools and faults are.
 *
 * @param initialFormatLevel an operator upgrades the cluster from this level, unless it is the highest
 */
record Features(
        boolean hasTrades,
        boolean hasExpiry,
        boolean hasErasure,
        boolean hasFullTokens,
        boolean hasBackup,
        boolean hasForcedRecoveries,
        boolean hasDirectoryRestore,
        boolean hasGroupReplacement,
        boolean hasBalancer,
        boolean hasThirdCopyBatching,
        boolean hasSharedProcesses,
        int initialFormatLevel) {
    static Features createRandom(SeededRandom random) {
        return new Features(
                random.nextBoolean(),
                random.nextBoolean(),
                random.nextBoolean(0.4),
                random.nextBoolean(0.25),
                random.nextBoolean(0.33),
                random.nextBoolean(0.11),
                random.nextBoolean(0.07),
                random.nextBoolean(0.05),
                random.nextBoolean(0.12),
                random.nextBoolean(0.7),
                random.nextBoolean(0.35),
                random.nextBoolean(0.2)
                        ? random.nextInt(FormatLevels.MIN_RUNNING, FormatLevels.MAX_SUPPORTED)
                        : FormatLevels.MAX_SUPPORTED);
    }
}
