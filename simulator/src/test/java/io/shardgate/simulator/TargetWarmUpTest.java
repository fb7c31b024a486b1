package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.message.MoveMessage.ImportStatus;
import io.shardgate.core.message.MoveMessage.RequestSamples;
import io.shardgate.core.topology.MoveProgress.Phase;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The target of a move of shard 0, from group 0 to group 1, executes copies of its writes. */
class TargetWarmUpTest {
    private final Scenario scenario = new Scenario(2, 2);
    private final List<Envelope> samples = scenario.recordMessages(Scenario.hasType(RequestSamples.class));

    @AfterEach
    void checkRecovery() {
        scenario.checkRecovery();
    }

    @Test
    void hotShardSwitchesOnceTheWarmUpIsSteady() {
        HotShardLoad load = new HotShardLoad(scenario, 0, 2_000);
        List<Envelope> statuses = scenario.recordMessages(
                envelope -> envelope.message() instanceof ImportStatus status && status.committedSequence() >= 0);
        long moveId = scenario.startMove(0, 1);

        scenario.runForMillis(1_000);

        assertThat(fetchPhase(moveId)).isEqualTo(Phase.COMPLETED);
        assertThat(samples).isNotEmpty();
        assertThat(statuses.stream().map(envelope -> ((ImportStatus) envelope.message()).needsSamples()))
                .startsWith(true)
                .endsWith(false);
        load.stopLoad();
    }

    @Test
    void hotShardWaitsAtMostFiveSecondsForTheWarmUp() {
        HotShardLoad load = new HotShardLoad(scenario, 0, 2_000);
        Fault sampleDelay = scenario.network.holdMessages(Scenario.hasType(RequestSamples.class));
        long moveId = scenario.startMove(0, 1);

        scenario.runForMillis(4_500);
        assertThat(fetchPhase(moveId)).isEqualTo(Phase.CATCHING_UP);
        scenario.runForMillis(1_000);
        assertThat(fetchPhase(moveId)).isEqualTo(Phase.COMPLETED);

        sampleDelay.endFault();
        load.stopLoad();
    }

    @Test
    void lightlyLoadedShardDoesNotWait() {
        HotShardLoad load = new HotShardLoad(scenario, 0, 200);
        long moveId = scenario.startMove(0, 1);

        scenario.runForMillis(200);

        assertThat(fetchPhase(moveId)).isEqualTo(Phase.COMPLETED);
        load.stopLoad();
    }

    @Test
    void copiedDepositsHaveNoEffect() {
        HotShardLoad load = new HotShardLoad(scenario, 0, 2_000);
        long moveId = scenario.startMove(0, 1);
        int depositCount = 0;
        for (; fetchPhase(moveId) != Phase.COMPLETED; depositCount++) {
            scenario.submitDeposit();
        }
        load.stopLoad();

        assertThat(samples).isNotEmpty();
        assertThat(scenario.readGold(scenario.player)).isEqualTo(100L * depositCount);
    }

    private Phase fetchPhase(long moveId) {
        return scenario.runMoveCommand(new AdminCommand.GetMove(moveId)).phase();
    }
}
