package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.backup.SuspectPoints;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.PointName;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.simulator.archive.SimulatedArchive;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.runtime.Host;
import java.io.IOException;
import java.util.List;

/** A cluster with a continuous backup, which is started from copies of its files. */
abstract class ClusterCopyFixture extends BackupFixture {
    static final AdminCommand START = new AdminCommand.StartBackup(SimulatedArchive.URL, 1_000, 3_600_000, 1_000_000);

    ClusterCopyFixture(int formatLevel) {
        super(ClusterSettings.createDefault(3, 1, 3), formatLevel);
    }

    final ClusterArchive startBackup() {
        cluster.runCommand(START, AdminResult.Done.class);
        runForSeconds(3);
        return new ClusterArchive(cluster.getArchive(), cluster.fetchStatus().clusterId());
    }

    static List<String> listSuspectReasons(ClusterArchive archive, PointName name) throws IOException {
        return SuspectPoints.listReasons(archive, name, archive.readPoint(name).shards());
    }

    final void assertBackupContinuesAfterARestart(ClusterArchive archive) throws IOException {
        stopServers();
        long lastNumber = archive.listPoints().getLast().number();
        startServers();
        runForSeconds(3);
        assertThat(archive.listPoints(lastNumber + 1)).anyMatch(PointName::isConsistent);
    }

    final void runFromFiles(Backup files, String value) {
        copyFilesBack(files);
        router.killProcess();
        cluster.getHosts().forEach(Host::startProcess);
        runForSeconds(15);
        assertThat(runCommand("SET", KEY, value)).isEqualTo("OK");
        runForSeconds(15);
        stopServers();
    }
}
