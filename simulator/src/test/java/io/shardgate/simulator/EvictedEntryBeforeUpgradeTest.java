package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** The range of a forced recovery below format level 4 has no {@code recoveryTimeMillis}. */
class EvictedEntryBeforeUpgradeTest extends RecoveryFixture {
    EvictedEntryBeforeUpgradeTest() {
        super(2, 2, FormatLevels.RESTART_SKIPS);
    }

    @Test
    @ExpectedFailure("the read after the eviction")
    void tokenThatHasEvictedTheShardOfALostWriteIsRefused() {
        String token = loseWrite(this::incrementCounter);
        assertWriteIsLostAndRefused(token);

        assertThat(readCounter(evictEntries(token)))
                .as("the read after the eviction")
                .matches(reply -> reply.hasErrorPrefix("BADTOKEN"));
    }
}
