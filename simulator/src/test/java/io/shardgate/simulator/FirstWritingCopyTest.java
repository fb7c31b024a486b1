package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.backup.ArchiveVerifier;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.PointName;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Host;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A copy of the directories of a stopped cluster runs and writes before the original starts again. */
class FirstWritingCopyTest extends ClusterCopyFixture {
    FirstWritingCopyTest() {
        super(FormatLevels.MAX_SUPPORTED);
    }

    @Test
    void pointsOfTheCopyAreSuspectAndStaySoAfterTheOriginalRestartsItsBackup() throws IOException {
        ClusterArchive archive = startBackup();
        Backup original = takeBackup();
        PointName lastOriginalPoint = archive.listPoints().getLast();

        runFromFiles(original, "copy");
        PointName lastCopyPoint = archive.listPoints().getLast();
        runFromFiles(original, "original");

        assertThat(ArchiveVerifier.verifyArchive(archive, _ -> {}).problems())
                .as("the verifier's problems with the points of the copy")
                .isNotEmpty();
        assertThat(listSuspectReasons(archive, lastOriginalPoint)).isEmpty();
        assertThat(listSuspectReasons(archive, lastCopyPoint)).isNotEmpty();

        startServers();
        cluster.runCommand(new AdminCommand.StopBackup(), AdminResult.Done.class);
        cluster.runCommand(START, AdminResult.Done.class);
        runForSeconds(5);
        assertThat(listSuspectReasons(archive, lastOriginalPoint)).isEmpty();
        assertThat(listSuspectReasons(archive, lastCopyPoint)).isNotEmpty();
        assertThat(archive.listPoints().getLast().isConsistent()).isTrue();
        assertThat(listSuspectReasons(archive, archive.listPoints().getLast())).isEmpty();
    }

    @Test
    void copyInOtherDirectoriesAddsNoPointUntilItsBackupIsRestarted() throws IOException {
        ClusterArchive archive = startBackup();
        Backup original = takeBackup();
        List<PointName> originalPoints = archive.listPoints();

        cluster.listStorageHosts().forEach(StorageHost::recreateDataDirectory);
        runFromFiles(original, "copy");
        startServers();
        runForSeconds(25);

        assertThat(archive.listPoints()).isEqualTo(originalPoints);
        assertThat(ArchiveVerifier.verifyArchive(archive, _ -> {}).problems()).isEmpty();
        assertThat(cluster.fetchStatus().problems()).anyMatch(problem -> problem.contains("other data directories"));

        cluster.runCommand(new AdminCommand.StopBackup(), AdminResult.Done.class);
        cluster.runCommand(START, AdminResult.Done.class);
        runForSeconds(5);
        assertBackupContinuesAfterARestart(archive);
    }

    @Test
    void backupContinuesIfTheMembersGetOtherDirectoriesInTurn() throws IOException {
        ClusterArchive archive = startBackup();
        for (int memberIndex = 0; memberIndex < 3; memberIndex++) {
            stopServers();
            for (int index = memberIndex; index < cluster.listStorageHosts().size(); index += 3) {
                cluster.listStorageHosts().get(index).recreateDataDirectory();
            }
            assertBackupContinuesAfterARestart(archive);
        }
    }

    @Test
    void copyInAMembersFormerDirectoryAddsNoPoint() throws IOException {
        ClusterArchive archive = startBackup();
        List<StorageHost> hosts = cluster.listStorageHosts();
        hosts.getFirst().recreateDataDirectory();
        assertBackupContinuesAfterARestart(archive);
        Backup original = takeBackup();
        List<PointName> originalPoints = archive.listPoints();

        hosts.getFirst().returnToFormerDataDirectory();
        hosts.stream().skip(1).forEach(StorageHost::recreateDataDirectory);
        runFromFiles(original, "copy");

        assertThat(archive.listPoints()).as("the points after the copy has run").isEqualTo(originalPoints);
    }

    @Test
    void restoredCloneAddsNoPointToTheOriginalsArchive() throws IOException {
        ClusterArchive archive = startBackup();
        copyFilesBack(takeBackup());
        List<PointName> originalPoints = archive.listPoints();

        declareRestore();
        startServers();
        assertThat(runCommand("SET", KEY, "copy")).isEqualTo("OK");
        cluster.runCommand(START, AdminResult.Done.class);
        runForSeconds(5);

        assertThat(archive.listPoints()).isEqualTo(originalPoints);
        assertThat(cluster.fetchStatus().problems()).isEmpty();
    }

    @Test
    void firstWriterReportsTheConflictUntilItRestartsItsBackup() throws IOException {
        ClusterArchive archive = startBackup();
        Backup copy = takeBackup();
        runFromFiles(copy, "original");
        Backup original = takeBackup();
        PointName lastOriginalPoint = archive.listPoints().getLast();
        runFromFiles(copy, "copy");

        copyFilesBack(original);
        router.killProcess();
        cluster.getHosts().forEach(Host::startProcess);
        runForSeconds(45);
        assertThat(cluster.fetchStatus().problems()).anyMatch(problem -> problem.contains("two copies"));
        assertThat(listSuspectReasons(archive, archive.listPoints().getLast())).isNotEmpty();

        cluster.runCommand(new AdminCommand.StopBackup(), AdminResult.Done.class);
        cluster.runCommand(START, AdminResult.Done.class);
        runForSeconds(45);
        assertThat(cluster.fetchStatus().problems()).noneMatch(problem -> problem.contains("backup"));
        assertThat(listSuspectReasons(archive, lastOriginalPoint)).isEmpty();
        assertThat(ArchiveVerifier.verifyArchive(archive, _ -> {}).problems()).isEmpty();
    }
}
