package io.shardgate.simulator;

import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.BackupStatus;
import io.shardgate.simulator.archive.SimulatedArchive;
import io.shardgate.simulator.check.RestorePointChecker;
import java.io.IOException;

/** A running backup of a scenario's cluster, with the checks of a random simulation. */
final class ArchiveFixture {
    final RestorePointChecker checker;
    final ClusterArchive archive;
    private final Scenario scenario;

    ArchiveFixture(Scenario scenario) {
        this.scenario = scenario;
        checker = new RestorePointChecker(scenario.cluster, scenario.checkers.shards());
        archive = new ClusterArchive(
                scenario.cluster.getArchive(), scenario.cluster.fetchStatus().clusterId());
        scenario.cluster.runCommand(
                new AdminCommand.StartBackup(SimulatedArchive.URL, 1_000, 3_600_000, 1_000_000),
                AdminResult.Done.class);
        waitForRestorePoint();
    }

    /** Waits for a point whose cut is from after this call. */
    void waitForRestorePoint() {
        long formerCount = checker.getConsistentPointCount();
        scenario.runUntil(() -> checker.getConsistentPointCount() > formerCount + 1);
    }

    BackupStatus fetchStatus() {
        return scenario.cluster
                .runCommand(new AdminCommand.GetBackup(), AdminResult.Backup.class)
                .backup();
    }

    ShardChain readLastChain(int shardId) throws IOException {
        return archive.readPoint(archive.listPoints().getLast()).shards().get(shardId);
    }
}
