package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** Below format level 5, the sequence of a write that follows a Handoff does not count as unique. */
class HandoffTailBeforeUpgradeTest extends HandoffTailFixture {
    HandoffTailBeforeUpgradeTest() {
        super(FormatLevels.UNIQUE_SEQUENCES);
    }

    @Test
    @ExpectedFailure("the write that only the target's log has")
    void logOfTheTargetContinuesAWriteThatFollowedTheHandoff() {
        recoverWithCommittedTail();

        assertThat(scenario.runCommand("GET", tailKey)).hasToString("1");
        assertThat(scenario.runCommand("GET", key))
                .as("the write that only the target's log has")
                .hasToString("1");
    }
}
