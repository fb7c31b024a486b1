package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** Random schedules that fail. A scripted test should replace each, because a schedule changes with the code. */
class UntracedSeedTest {
    @Test
    @ExpectedFailure("has alteredStores")
    void storesConvergeAfterAlterationsOnTwoMembers() {
        assertSeedPasses(74_001_075);
    }

    @Test
    @ExpectedFailure("cannot write and read")
    void shardResumesAfterAnAlteredStoreAndAnEmptyDisk() {
        assertSeedPasses(74_009_780);
    }

    @Test
    @ExpectedFailure("cannot write and read")
    void shardResumesAfterAlteredAndDamagedStores() {
        assertSeedPasses(74_010_855);
    }

    @Test
    @ExpectedFailure("has not excluded its blank follower")
    void blankFollowerIsExcludedInTime() {
        assertSeedPasses(74_013_576);
    }

    private static void assertSeedPasses(long seed) {
        assertThat(Simulation.runSeed(seed, null).failure()).isNull();
    }
}
