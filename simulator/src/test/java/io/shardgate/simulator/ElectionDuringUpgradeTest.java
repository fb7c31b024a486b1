package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.ResumeGroups;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.simulator.cluster.MetadataEnsemble;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The elected coordinator and a follower reboot. Release 0.3.0 stores no uptime, so the successor of its coordinator takes a new uptime ID. */
class ElectionDuringUpgradeTest extends LostWriteFixture {
    private static final String WRITE_DESCRIPTION = "a write after the reboot";

    private final MetadataEnsemble metadata = scenario.cluster.getMetadata();

    @Override
    int getMaxFormatLevel() {
        return FormatLevels.COORDINATOR_CONTINUITY;
    }

    @Test
    @ExpectedFailure(WRITE_DESCRIPTION)
    void rebootBesideADeadMemberNeedsNoOperator() {
        excludeOtherFollower();

        rebootLeaderAndFollower(true);

        assertWriteSucceeds();
    }

    @Test
    void operatorResumesTheGroup() {
        excludeOtherFollower();
        rebootLeaderAndFollower(true);
        assertThat(scenario.fetchGroup(0).problem()).contains("group resume --group 0");

        scenario.cluster.runCommand(new ResumeGroups(List.of()), AdminResult.Done.class);

        writeValue("last");
        assertThat(scenario.runCommand("GET", "sword")).hasToString("last");
    }

    @Test
    void rebootWhileAllMembersRunNeedsNoOperator() {
        rebootLeaderAndFollower(true);

        assertWriteSucceeds();
    }

    @Test
    void rebootBesideADeadMemberNeedsNoOperatorAfterTheLastUpgrade() {
        excludeOtherFollower();

        rebootLeaderAndFollower(false);

        assertWriteSucceeds();
    }

    private void excludeOtherFollower() {
        otherFollower.killProcess();
        scenario.runForMillis(5_000);
    }

    private void rebootLeaderAndFollower(boolean isLeaderOfPreviousRelease) {
        long epochId = metadata.getEpochId();
        List<Host> hosts = List.of(scenario.getElectedCoordinator(), follower);
        hosts.forEach(Host::cutPower);
        if (isLeaderOfPreviousRelease) {
            metadata.eraseUptime();
        }
        scenario.runForMillis(8_000);
        hosts.forEach(Host::startProcess);
        scenario.runForMillis(30_000);
        assertThat(metadata.getEpochId()).isEqualTo(epochId);
    }

    private void assertWriteSucceeds() {
        assertThat(scenario.runCommand("SET", "sword", "last"))
                .as(WRITE_DESCRIPTION)
                .hasToString("OK");
    }
}
