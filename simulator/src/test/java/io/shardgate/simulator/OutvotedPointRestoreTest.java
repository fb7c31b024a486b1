package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.backup.ArchiveVerifier;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.PointName;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.topology.RestoreSource;
import io.shardgate.simulator.archive.SimulatedArchive;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.SimulationContext;
import io.shardgate.storage.runtime.ScrubSettings;
import io.shardgate.testing.ExpectedFailure;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutvotedPointRestoreTest {
    private final Scenario original = DamageScenario.createScenario(1, 1, new ScrubSettings(2_000, 1_000));

    @Test
    @ExpectedFailure("the restore of a point that the verifier names")
    void pointWithTheCheckpointOfAnOutvotedStoreIsRefused() throws IOException {
        StorageHost follower = original.getAsyncFollower(0);
        new DamageScenario(original).submitDeposits(5);
        follower.alterStore(DamageScenario.findStoreId(follower, 0), 0);
        original.cluster.runCommand(
                new AdminCommand.StartBackup(SimulatedArchive.URL, 1_000, 3_600_000, 1_000_000),
                AdminResult.Done.class);
        original.runUntil(() -> !follower.getImage().listQuarantines().isEmpty());
        original.runForMillis(15_000);
        ClusterArchive archive = new ClusterArchive(
                original.cluster.getArchive(), original.cluster.fetchStatus().clusterId());
        assertThat(ArchiveVerifier.verifyArchive(archive, _ -> {}).problems())
                .anyMatch(problem -> problem.contains("wrong rows"));
        PointName firstPoint = archive.listPoints().stream()
                .filter(PointName::isConsistent)
                .findFirst()
                .orElseThrow();
        // The checkers of a Scenario would report the wrong rows before the command ends.
        SimulatedCluster target =
                new SimulatedCluster(new SimulationContext(2, null), ClusterSettings.createDefault(1, 2, 1));
        target.createCluster();
        target.waitUntilHealthy();
        target.getArchive().getObjects().putAll(original.cluster.getArchive().getObjects());
        AdminCommand restore = new AdminCommand.RestoreArchive(
                new RestoreSource(SimulatedArchive.URL, archive.clusterId(), firstPoint.formatName()),
                List.of(),
                List.of(0));

        AdminResult result = target.runCommand(restore, AdminResult.class);

        assertThat(result).as("the restore of a point that the verifier names").isInstanceOf(AdminResult.Failed.class);
    }
}
