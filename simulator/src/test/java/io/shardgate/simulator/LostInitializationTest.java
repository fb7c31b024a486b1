package io.shardgate.simulator;

import static io.shardgate.simulator.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.RecoverGroup;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.ControlMessage.Appoint;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.SimulationContext;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The coordinators lose their metadata after the cluster is initialized, and before its group has created the shards. */
class LostInitializationTest {
    @Test
    void forcedRecoveryCreatesTheShards() {
        SimulationContext context = new SimulationContext(1, null);
        SimulatedCluster cluster = new SimulatedCluster(context, ClusterSettings.createDefault(1, 1, 2));
        Fault appointmentLoss = cluster.getNetwork().dropMessages(Scenario.hasType(Appoint.class));
        cluster.createCluster();
        context.scheduler().runFor(SECOND);
        cluster.getCoordinators().forEach(Host::killProcess);
        cluster.getMetadata().restoreContents(Map.of());
        appointmentLoss.endFault();
        cluster.getCoordinators().forEach(Host::startProcess);
        context.scheduler().runFor(10 * SECOND);
        assertThat(cluster.fetchStatus().problems()).anyMatch(problem -> problem.contains("no known group owns"));

        cluster.runCommand(new RecoverGroup(0, List.of(), List.of(0, 1)), AdminResult.Done.class);

        cluster.waitUntilHealthy();
    }
}
