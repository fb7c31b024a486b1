package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.shardgate.simulator.fleet.FleetSimulation;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FleetSimulationTest {
    @Test
    void idleTrafficDoesNotGrowWithMoveCount() {
        FleetSimulation simulation = new FleetSimulation(8, 1, 64);
        simulation.measureWork();
        assertThat(simulation.measureHistory(500).get(FleetSimulation.HISTORY_BYTES))
                .isBetween(0.9, 1.2);
    }

    @Test
    void coordinatorTrafficIsLinearAndMoveCostOfRouterIsConstant() {
        Map<String, Double> small = new FleetSimulation(5, 10, 20).measureWork();
        Map<String, Double> large = new FleetSimulation(40, 80, 160).measureWork();

        assertThat(large.get(FleetSimulation.IDLE_MESSAGES))
                .isCloseTo(8 * small.get(FleetSimulation.IDLE_MESSAGES), withinPercentage(10));
        assertThat(large.get(FleetSimulation.MOVE_UPDATES)).isBetween(1.0, 1.2);
        assertThat(large.get(FleetSimulation.MOVE_BYTES))
                .isCloseTo(small.get(FleetSimulation.MOVE_BYTES), withinPercentage(25));
        assertThat(large.get(FleetSimulation.ELECTION_UPDATES)).isBetween(1.0, 2.0);
        assertThat(large.get(FleetSimulation.ELECTION_TERMS)).isZero();
    }
}
