package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.backup.ArchiveVerifier;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.BackupStatus;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.BackupMessage.CheckpointContent;
import io.shardgate.core.message.BackupMessage.UploadRequest;
import io.shardgate.simulator.archive.SimulatedArchive;
import io.shardgate.simulator.check.RestorePointChecker;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.storage.runtime.ScrubSettings;
import java.io.IOException;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Before checkpoints are confirmed, the backup has taken its checkpoint from a wrong store, which a scrub then outvotes. */
class ScrubbedBackupTest {
    private final Scenario scenario = DamageScenario.createScenario(
            1, 1, new ScrubSettings(2_000, 1_000), FormatLevels.CONFIRMED_CHECKPOINTS - 1);
    private final SimulatedCluster cluster = scenario.cluster;
    private final StorageHost follower = scenario.getAsyncFollower(0);

    @BeforeEach
    void archiveAlteredStore() {
        new DamageScenario(scenario).submitDeposits(5);
        follower.alterStore(DamageScenario.findStoreId(follower, 0), 0);
        cluster.runCommand(
                new AdminCommand.StartBackup(SimulatedArchive.URL, 1_000, 3_600_000, 1_000_000),
                AdminResult.Done.class);
        cluster.waitUntilResolved(
                () -> Optional.of("no restore point").filter(_ -> !fetchBackup().hasOwnRestorePoint()));
        assertThat(follower.getImage().listQuarantines()).isEmpty();
    }

    @Test
    void laterPointsHaveTheCorrectRowsAndTheVerifierNamesTheEarlierOnes() throws IOException {
        cluster.getArchive().setFailureProbability(1);
        scenario.runUntil(() -> !follower.getImage().listQuarantines().isEmpty());
        // The next scrub finds three equal stores before the archive has another point.
        scenario.runForMillis(15_000);
        cluster.getArchive().setFailureProbability(0);
        scenario.runForMillis(10_000);

        RestorePointChecker checker = new RestorePointChecker(cluster, scenario.checkers.shards());
        scenario.submitDeposit();
        scenario.runUntil(() -> checker.getConsistentPointCount() > 1);
        ClusterArchive archive =
                new ClusterArchive(cluster.getArchive(), cluster.fetchStatus().clusterId());
        assertThat(ArchiveVerifier.verifyArchive(archive, _ -> {}).problems())
                .singleElement()
                .asString()
                .contains("shardId=0", "wrong rows");
    }

    @Test
    void noRestorePointFollowsUntilTheCheckpointIsReplaced() {
        scenario.network.dropMessages(envelope ->
                envelope.message() instanceof UploadRequest request && request.content() instanceof CheckpointContent);
        scenario.runUntil(() -> !follower.getImage().listQuarantines().isEmpty());
        scenario.runForMillis(100);
        long latestMillis = fetchBackup().latestRestoreMillis();
        scenario.runForMillis(10_000);
        assertThat(fetchBackup().latestRestoreMillis()).isEqualTo(latestMillis);
        assertThat(fetchBackup().missingCheckpointCount()).isEqualTo(1);
    }

    private BackupStatus fetchBackup() {
        return cluster.runCommand(new AdminCommand.GetBackup(), AdminResult.Backup.class)
                .backup();
    }
}
