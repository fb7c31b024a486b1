package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A seed's schedule changes with the code, so {@link DisputedShardTest} and {@link BlankFollowerExclusionTest} also script these cases. */
class SelfHealingSeedTest {
    @Test
    void storesConvergeAfterAlterationsOnTwoMembers() {
        assertSeedPasses(74_001_075);
    }

    @Test
    void shardResumesAfterAnAlteredStoreAndAnEmptyDisk() {
        assertSeedPasses(74_009_780);
    }

    @Test
    void shardResumesAfterAlteredAndDamagedStores() {
        assertSeedPasses(74_010_855);
    }

    @Test
    void blankFollowerIsExcludedInTime() {
        assertSeedPasses(74_013_576);
    }

    private static void assertSeedPasses(long seed) {
        assertThat(Simulation.runSeed(seed, null).failure()).isNull();
    }
}
