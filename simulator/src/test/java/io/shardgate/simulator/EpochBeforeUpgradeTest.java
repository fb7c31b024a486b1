package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.MetadataEnsemble;
import io.shardgate.simulator.runtime.Host;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The cluster is one format level below that of the write witnesses. */
class EpochBeforeUpgradeTest {
    private final Scenario scenario = new Scenario(
            1,
            ClusterSettings.createDefault(2, 2, 2),
            cluster -> cluster.getHosts().forEach(host -> host.setMaxFormatLevel(FormatLevels.WRITE_WITNESSES - 1)));
    private final MetadataEnsemble metadata = scenario.cluster.getMetadata();
    private final long firstEpochId = metadata.getEpochId();

    @Test
    void epochContinuesAfterTheCrashOfTheElectedCoordinator() {
        scenario.getElectedCoordinator().cutPower();

        scenario.completeMove(0, 1);

        assertThat(metadata.getEpochId()).isEqualTo(firstEpochId);
    }

    @Test
    void voteOfOneOldDiskStartsAnEpoch() {
        Map<String, byte[]> oldContents = metadata.copyContents();
        scenario.completeMove(0, 1);

        metadata.restoreContentsThrough(scenario.getElectedCoordinator(), oldContents);
        scenario.cluster.waitUntilHealthy();

        assertThat(metadata.getEpochId()).isNotEqualTo(firstEpochId);
    }

    /** The coordinators have the same input after a write of an earlier release that the ensemble has lost. */
    @Test
    void operatorResumesAGroupWhosePrimaryIsLostWithTheLeaderOfAnExternalEnsemble() {
        restartOnLaterRelease();
        crashZoneOfPrimary();
        assertThat(scenario.fetchGroup(0).problem()).contains("group resume --group 0");

        scenario.cluster.runCommand(new AdminCommand.ResumeGroups(List.of(0)), AdminResult.Done.class);

        scenario.submitDeposit();
        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
    }

    @Test
    void primaryIsLostWithTheLeaderOfAnExternalEnsembleJustAfterTheUpgrade() {
        restartOnLaterRelease();
        scenario.cluster.runCommand(new AdminCommand.UpgradeCluster(), AdminResult.Done.class);

        crashZoneOfPrimary();

        assertThat(scenario.cluster.findPrimary(0))
                .as("the primary after the zone's crash")
                .isNotNull();
    }

    private void crashZoneOfPrimary() {
        metadata.setExternal(true);
        List.of(scenario.getElectedCoordinator(), scenario.getPrimary(0)).forEach(Host::cutPower);
        metadata.setAvailable(false);
        scenario.runForMillis(2_000);
        metadata.setAvailable(true);
        scenario.runForMillis(30_000);
    }

    private void restartOnLaterRelease() {
        for (Host host : scenario.cluster.getHosts()) {
            host.killProcess();
            host.setMaxFormatLevel(FormatLevels.WRITE_WITNESSES);
            host.startProcess();
            scenario.runForMillis(3_000);
        }
    }

    /** The other two coordinators keep the records of the upgraded cluster, and never see the earlier metadata. */
    @Test
    void coordinatorThatRunsAloneOnMetadataFromBeforeTheUpgradeDoesNotAct() {
        restartOnLaterRelease();
        metadata.setExternal(true);
        Map<String, byte[]> oldContents = metadata.copyContents();
        scenario.cluster.runCommand(new AdminCommand.UpgradeCluster(), AdminResult.Done.class);
        scenario.runForMillis(1_000);
        Map<String, byte[]> upgradedContents = metadata.copyContents();
        Host alone = scenario.getElectedCoordinator();
        scenario.cluster.getCoordinators().forEach(Host::killProcess);
        alone.cutPower();
        metadata.restoreContentsThrough(alone, oldContents);
        alone.startProcess();
        scenario.runForMillis(3_000);

        metadata.restoreContentsThrough(alone, upgradedContents);
        scenario.checkRecovery();

        // The invariant EpochKeepsWrites permits that only if nobody has acted in between.
        assertThat(metadata.getEpochId()).isEqualTo(firstEpochId);
    }

    @Test
    void epochContinuesThroughTheUpgradeAndEndsAtARollbackToBeforeIt() {
        restartOnLaterRelease();
        Map<String, byte[]> oldContents = metadata.copyContents();
        scenario.cluster.runCommand(new AdminCommand.UpgradeCluster(), AdminResult.Done.class);
        metadata.deposeLeader(0);
        scenario.completeMove(0, 1);
        assertThat(metadata.getEpochId()).isEqualTo(firstEpochId);

        metadata.restoreContentsThrough(scenario.getElectedCoordinator(), oldContents);
        scenario.checkRecovery();

        assertThat(metadata.getEpochId()).isNotEqualTo(firstEpochId);
    }
}
