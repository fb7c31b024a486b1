package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.backup.ArchiveVerifier;
import io.shardgate.backup.SuspectPoints;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.PointName;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.simulator.archive.SimulatedArchive;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.testing.ExpectedFailure;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A copy of the directories of a stopped cluster runs and writes before the original starts again. */
class FirstWritingCopyTest extends BackupFixture {
    private static final AdminCommand START =
            new AdminCommand.StartBackup(SimulatedArchive.URL, 1_000, 3_600_000, 1_000_000);

    @Test
    void pointsOfTheCopyAreSuspectAndStaySoAfterTheOriginalRestartsItsBackup() throws IOException {
        cluster.runCommand(START, AdminResult.Done.class);
        runForSeconds(3);
        ClusterArchive archive =
                new ClusterArchive(cluster.getArchive(), cluster.fetchStatus().clusterId());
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
    @ExpectedFailure("the reasons against the copy's last point")
    void pointsOfTheCopyAreSuspectBeforeTheOriginalRunsAgain() throws IOException {
        cluster.runCommand(START, AdminResult.Done.class);
        runForSeconds(3);
        ClusterArchive archive =
                new ClusterArchive(cluster.getArchive(), cluster.fetchStatus().clusterId());

        runFromFiles(takeBackup(), "copy");

        assertThat(listSuspectReasons(archive, archive.listPoints().getLast()))
                .as("the reasons against the copy's last point")
                .isNotEmpty();
    }

    @Test
    void firstWriterReportsTheConflictUntilItRestartsItsBackup() throws IOException {
        cluster.runCommand(START, AdminResult.Done.class);
        runForSeconds(3);
        ClusterArchive archive =
                new ClusterArchive(cluster.getArchive(), cluster.fetchStatus().clusterId());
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

    private static List<String> listSuspectReasons(ClusterArchive archive, PointName name) throws IOException {
        return SuspectPoints.listReasons(archive, name, archive.readPoint(name).shards());
    }

    private void runFromFiles(Backup files, String value) {
        copyFilesBack(files);
        router.killProcess();
        cluster.getHosts().forEach(Host::startProcess);
        runForSeconds(15);
        assertThat(runCommand("SET", KEY, value)).isEqualTo("OK");
        runForSeconds(15);
        stopServers();
    }
}
