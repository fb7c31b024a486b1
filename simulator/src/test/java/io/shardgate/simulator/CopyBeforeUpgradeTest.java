package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.PointName;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.testing.ExpectedFailure;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Before an upgrade, a copy in other data directories runs with the original's archive. */
class CopyBeforeUpgradeTest extends ClusterCopyFixture {
    CopyBeforeUpgradeTest() {
        super(FormatLevels.MIN_RUNNING);
    }

    @Test
    void copyInOtherDirectoriesAddsNoPointThatCountsAsTheOriginals() throws IOException {
        assertCopyAddsNoTrustedPoint(startBackup());
    }

    @Test
    @ExpectedFailure("the reasons to suspect the copy's restore point")
    void copyOfTheEarlierReleaseAddsNoPointThatCountsAsTheOriginals() throws IOException {
        restartMembers(cluster.listStorageHosts(), false);
        ClusterArchive archive = startBackup();
        stopServers();
        cluster.listStorageHosts().forEach(host -> host.setReportsDirectoryBirthTime(true));

        assertCopyAddsNoTrustedPoint(archive);
    }

    @Test
    void backupContinuesThroughARollbackAndAnUpgradeInOtherDirectories() throws IOException {
        ClusterArchive archive = startBackup();
        List<StorageHost> hosts = cluster.listStorageHosts();

        restartMembers(hosts, false);
        assertBackupContinuesAfterARestart(archive);

        hosts.forEach(StorageHost::recreateDataDirectory);
        for (List<StorageHost> upgradedHosts : List.of(hosts.subList(0, 1), hosts)) {
            restartMembers(upgradedHosts, true);
            assertBackupContinuesAfterARestart(archive);
        }
    }

    @Test
    @ExpectedFailure("the original's points after the upgrade")
    void backupContinuesIfTheOnlyUpgradedMemberGetsANewDirectory() throws IOException {
        List<StorageHost> hosts = cluster.listStorageHosts();
        restartMembers(hosts.subList(1, hosts.size()), false);
        ClusterArchive archive = startBackup();
        stopServers();
        PointName lastName = archive.listPoints().getLast();
        assertThat(archive.readPoint(lastName).directories()).hasSize(1);

        hosts.getFirst().recreateDataDirectory();
        restartMembers(hosts, true);
        runForSeconds(15);

        assertThat(archive.listPoints(lastName.number() + 1))
                .as("the original's points after the upgrade")
                .anyMatch(PointName::isConsistent);
    }

    /** A member of release 0.3.0 reports no birth time. */
    private void restartMembers(List<StorageHost> hosts, boolean reportsBirthTime) {
        stopServers();
        hosts.forEach(host -> host.setReportsDirectoryBirthTime(reportsBirthTime));
        startServers();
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
