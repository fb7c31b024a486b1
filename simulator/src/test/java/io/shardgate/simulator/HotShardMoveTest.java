package io.shardgate.simulator;

import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.MoveShard;
import io.shardgate.core.admin.MoveStatus;
import io.shardgate.core.topology.MoveProgress.Phase;
import org.junit.jupiter.api.Test;

class HotShardMoveTest {
    private static final int MOVE_COUNT = 6;

    /** About four times the shard's growth, so that each copy leaves a backlog of thousands of writes. */
    private static final long COPY_BYTES_PER_SECOND = 1_000_000;

    private final Scenario scenario = new Scenario(2, 2);

    /** Request records enlarge the shard with each write, and each move returns it to its previous group. */
    @Test
    void shardThatStaysAt8000WritesPerSecondMovesRepeatedlyWithinTheFreezeBudget() {
        HotShardLoad load = new HotShardLoad(scenario, 0, 8_000);
        scenario.runForMillis(1_000);

        for (int moveIndex = 0; moveIndex < MOVE_COUNT; moveIndex++) {
            MoveShard command = new MoveShard(0, 1 - moveIndex % 2, 0, COPY_BYTES_PER_SECOND, 0);
            MoveStatus move =
                    scenario.awaitMove(scenario.runMoveCommand(command).moveId());
            assertThat(move.phase()).as(move.reason()).isEqualTo(Phase.COMPLETED);
            assertThat(move.freezeNanos()).singleElement().matches(nanos -> nanos < 50 * MILLISECOND);
        }

        assertThat(load.stopLoad()).as("latency of the slowest write").isLessThan(50 * MILLISECOND);
        scenario.checkRecovery();
    }
}
