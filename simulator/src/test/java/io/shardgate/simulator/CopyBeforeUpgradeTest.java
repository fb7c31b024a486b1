package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.BackupMessage.MemberDirectory;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Host;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Before an upgrade, a copy in other data directories runs with the original's archive. */
class CopyBeforeUpgradeTest extends ClusterCopyFixture {
    CopyBeforeUpgradeTest() {
        super(FormatLevels.MIN_RUNNING);
    }

    @Test
    void copyInOtherDirectoriesAddsNoPointThatCountsAsTheOriginals() throws IOException {
        assertCopyAddsNoTrustedPoint(startBackup());
    }

    /** Release 0.3.0 listed no directory, and replaced members leave none. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pointThatListsNoMemberIsContinuedOnlyAfterARestartOfTheBackup(boolean listsFormerMember) throws IOException {
        ClusterArchive archive = startBackup();
        stopServers();
        PointName lastName = archive.listPoints().getLast();
        RestorePoint point = archive.readPoint(lastName);
        archive.writePoint(
                lastName,
                new RestorePoint(
                        point.backupId(),
                        point.formatLevel(),
                        point.pools(),
                        point.shards(),
                        point.groups(),
                        point.regressionNumber(),
                        point.retention(),
                        point.differences(),
                        listsFormerMember ? List.of(new MemberDirectory("replaced", 1)) : List.of()));

        startServers();
        runForSeconds(25);
        assertThat(archive.listPoints()).endsWith(lastName);
        assertThat(cluster.fetchStatus().problems()).anyMatch(problem -> problem.contains("other data directories"));

        cluster.runCommand(new AdminCommand.StopBackup(), AdminResult.Done.class);
        cluster.runCommand(START, AdminResult.Done.class);
        runForSeconds(5);
        assertBackupContinuesAfterARestart(archive);
    }

    @Test
    void backupContinuesThroughTheUpgrade() throws IOException {
        ClusterArchive archive = startBackup();
        for (Host host : cluster.getHosts()) {
            host.killProcess();
            host.setMaxFormatLevel(FormatLevels.MAX_SUPPORTED);
            host.startProcess();
            cluster.waitUntilHealthy();
        }
        cluster.runCommand(new AdminCommand.UpgradeCluster(), AdminResult.Done.class);

        assertBackupContinuesAfterARestart(archive);
        assertThat(archive.readPoint(archive.listPoints().getLast()).formatLevel())
                .isEqualTo(FormatLevels.MAX_SUPPORTED);
    }

    private void assertCopyAddsNoTrustedPoint(ClusterArchive archive) throws IOException {
        Backup original = takeBackup();
        PointName lastOriginalName = archive.listPoints().getLast();
        assertThat(archive.readPoint(lastOriginalName).formatLevel()).isEqualTo(FormatLevels.MIN_RUNNING);

        cluster.listStorageHosts().forEach(StorageHost::recreateDataDirectory);
        runFromFiles(original, "copy");

        for (PointName point : archive.listPoints(lastOriginalName.number() + 1)) {
            assertThat(listSuspectReasons(archive, point))
                    .as("the reasons to suspect the copy's restore point %s", point)
                    .isNotEmpty();
        }
    }
}
