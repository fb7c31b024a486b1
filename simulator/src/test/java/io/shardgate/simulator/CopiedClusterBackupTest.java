package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.BackupStatus;
import io.shardgate.simulator.archive.SimulatedArchive;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Host;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A copy of a cluster's directories has the settings of the original's backup, and must not use them unnoticed. */
class CopiedClusterBackupTest extends BackupFixture {
    private static final AdminCommand START =
            new AdminCommand.StartBackup(SimulatedArchive.URL, 1_000, 3_600_000, 1_000_000);

    private Backup copy;

    @BeforeEach
    void copyClusterWithBackup() {
        cluster.runCommand(START, AdminResult.Done.class);
        runForSeconds(3);
        copy = takeBackup();
    }

    @Test
    void restoredCopyReportsItsMissingBackupUntilOneStarts() {
        copyFilesBack(copy);
        declareRestore();
        cluster.listStorageHosts().forEach(Host::startProcess);
        runForSeconds(20);
        assertThat(cluster.fetchStatus().problems())
                .anyMatch(problem -> problem.contains("backup start") && problem.contains(SimulatedArchive.URL));
        assertThat(fetchBackup().settings().retentionMillis()).isEqualTo(3_600_000);

        cluster.runCommand(START, AdminResult.Done.class);
        runForSeconds(5);
        assertThat(fetchBackup().hasOwnRestorePoint()).isTrue();
        assertThat(cluster.fetchStatus().problems()).noneMatch(problem -> problem.contains("backup"));
    }

    @Test
    void stopEndsTheReportOfARestoredCopy() {
        copyFilesBack(copy);
        declareRestore();
        cluster.listStorageHosts().forEach(Host::startProcess);
        runForSeconds(20);
        cluster.runCommand(new AdminCommand.StopBackup(), AdminResult.Done.class);
        assertThat(cluster.fetchStatus().problems()).noneMatch(problem -> problem.contains("backup"));
    }

    @Test
    void copyThatLacksArchivedWritesAddsNoDataToTheArchive() {
        startServers();
        assertCopyIsRefused(archiveWriteAndSwitchToCopy());
    }

    @Test
    void copyIsRefusedAfterTheOriginalHasSplitTheShard() {
        startServers();
        cluster.getAdmin().sendCommand(new AdminCommand.SplitShard(0), 60 * Durations.SECOND, _ -> {});
        runForSeconds(10);
        assertThat(cluster.getSplitShardIds()).contains(0);
        assertCopyIsRefused(archiveWriteAndSwitchToCopy());
    }

    @Test
    void copyIsRefusedAfterTheOriginalHasRestartedItsBackup() {
        startServers();
        restartBackup();
        assertCopyIsRefused(archiveWriteAndSwitchToCopy());
    }

    @Test
    void copyWhoseWrittenGroupStartsLateIsRefusedAfterTheOriginalHasRestartedItsBackup() {
        startServers();
        restartBackup();
        List<String> names = archiveWriteAndSwitchToCopy();
        cluster.getHosts().stream()
                .filter(host -> !cluster.getGroupHosts(0).contains(host))
                .forEach(Host::startProcess);
        runForSeconds(40);
        assertCopyIsRefused(names);
    }

    @Test
    void copyThatChangesAnOptionIsRefusedAfterTheOriginalHasRestartedItsBackup() {
        startServers();
        restartBackup();
        List<String> names = archiveWriteAndSwitchToCopy();
        cluster.getHosts().forEach(Host::startProcess);
        runForSeconds(15);
        cluster.runCommand(
                new AdminCommand.StartBackup(SimulatedArchive.URL, 2_000, 3_600_000, 1_000_000),
                AdminResult.Done.class);
        runForSeconds(5);
        assertOnlyConflictIsAdded(names);
    }

    /** Leaves every host stopped with the files of {@link #copy}, and returns the names of the archive's objects. */
    private List<String> archiveWriteAndSwitchToCopy() {
        assertThat(runCommand("SET", KEY, "original")).isEqualTo("OK");
        runForSeconds(3);
        stopServers();
        copyFilesBack(copy);
        router.killProcess();
        return List.copyOf(cluster.getArchive().getObjects().keySet());
    }

    /** Checks that the archive gets no data beyond {@code names} until the copy restarts its backup. */
    private void assertCopyIsRefused(List<String> names) {
        cluster.getHosts().forEach(Host::startProcess);
        runForSeconds(15);
        assertThat(runCommand("SET", KEY, "copy")).isEqualTo("OK");
        runForSeconds(15);
        assertOnlyConflictIsAdded(names);
        assertThat(cluster.fetchStatus().problems())
                .anyMatch(problem -> problem.contains("writes that this cluster has never had"));

        restartBackup();
    }

    private void assertOnlyConflictIsAdded(List<String> names) {
        List<String> currentNames =
                new ArrayList<>(cluster.getArchive().getObjects().keySet());
        assertThat(currentNames.removeIf(name -> name.contains("/conflicts/"))).isTrue();
        assertThat(currentNames).containsExactlyElementsOf(names);
    }

    private void restartBackup() {
        cluster.runCommand(new AdminCommand.StopBackup(), AdminResult.Done.class);
        cluster.runCommand(START, AdminResult.Done.class);
        runForSeconds(5);
        assertThat(fetchBackup().hasOwnRestorePoint()).isTrue();
    }

    private BackupStatus fetchBackup() {
        return cluster.runCommand(new AdminCommand.GetBackup(), AdminResult.Backup.class)
                .backup();
    }
}
