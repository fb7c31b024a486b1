package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.RecoverGroup;
import io.shardgate.core.admin.RecoveryPreview.ShardOutcome;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Below format level 5, the sequence of a write that follows a Handoff does not count as unique. */
class HandoffTailBeforeUpgradeTest extends HandoffTailFixture {
    HandoffTailBeforeUpgradeTest() {
        super(FormatLevels.UNIQUE_SEQUENCES);
    }

    @Test
    void previewShowsTheSequenceOfTheWriteThatOnlyTheTargetsLogHas() {
        List<String> tokens = loseDisksWithCommittedTail();

        ShardOutcome shard = fetchPreview(0).shards().getFirst();

        assertThat(shard.sequence()).isEqualTo(getSequence(tokens.getFirst()));
        assertThat(shard.reportedSequence()).isEqualTo(getSequence(tokens.getLast()));

        runRecovery(new RecoverGroup(0));
        assertWriteIsLostAndRefused(tokens.getLast());
    }

    @Test
    @ExpectedFailure("the write that only the target's log has")
    void logOfTheTargetContinuesAWriteThatFollowedTheHandoff() {
        loseDisksWithCommittedTail();
        runRecovery(new RecoverGroup(0));

        assertThat(scenario.runCommand("GET", tailKey)).hasToString("1");
        assertThat(scenario.runCommand("GET", key))
                .as("the write that only the target's log has")
                .hasToString("1");
    }
}
