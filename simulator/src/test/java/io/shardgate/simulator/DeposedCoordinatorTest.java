package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasReceiver;
import static io.shardgate.simulator.Scenario.hasSender;
import static io.shardgate.simulator.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import org.junit.jupiter.api.Test;

/** A coordinator has lost its session, and acts as the elected one until it learns of that. */
class DeposedCoordinatorTest {
    private final Scenario scenario = new Scenario(2, 2);

    @Test
    void itsDelayedAcknowledgementTakesNoNodeFromItsSuccessor() {
        Host deposed = scenario.getElectedCoordinator();
        StorageHost primary = scenario.getPrimary(0);
        scenario.cluster.getMetadata().deposeLeader(600 * SECOND);
        scenario.network.dropMessages(
                hasSender(deposed).and(hasReceiver(primary).negate()));
        Fault delay = scenario.network.holdMessages(hasSender(deposed).and(hasReceiver(primary)));
        scenario.runForMillis(3_000);
        scenario.cluster.waitUntilHealthy();
        long term = primary.getStatus().term();

        delay.endFault();
        scenario.runForMillis(10_000);

        assertThat(SimulatedCluster.findProblem(scenario.cluster.fetchStatus())).isEmpty();
        assertThat(scenario.getPrimary(0).getStatus().term()).isEqualTo(term);
        scenario.completeMove(0, 1);
        scenario.checkRecovery();
    }
}
