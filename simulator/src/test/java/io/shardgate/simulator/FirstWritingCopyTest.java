package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.backup.ArchiveVerifier;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.PointName;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.simulator.archive.SimulatedArchive;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.testing.ExpectedFailure;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A copy of the directories of a stopped cluster runs and writes before the original starts again. */
class FirstWritingCopyTest extends BackupFixture {
    @Test
    @ExpectedFailure("the verifier's problems with the points of the copy")
    void pointsOfTheCopyAreAbsentOrNamedByTheVerifier() throws IOException {
        cluster.runCommand(
                new AdminCommand.StartBackup(SimulatedArchive.URL, 1_000, 3_600_000, 1_000_000),
                AdminResult.Done.class);
        runForSeconds(3);
        ClusterArchive archive =
                new ClusterArchive(cluster.getArchive(), cluster.fetchStatus().clusterId());
        Backup original = takeBackup();
        PointName lastOriginalPoint = archive.listPoints().getLast();

        runFromFiles(original, "copy");
        boolean hasCopyWritten = !archive.listPoints().getLast().equals(lastOriginalPoint);
        runFromFiles(original, "original");

        if (hasCopyWritten) {
            assertThat(ArchiveVerifier.verifyArchive(archive, _ -> {}).problems())
                    .as("the verifier's problems with the points of the copy")
                    .isNotEmpty();
        }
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
