package io.shardgate.simulator;

import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.MoveShard;
import io.shardgate.core.message.MoveMessage.ChangeBatch;
import io.shardgate.core.message.MoveMessage.CopyReply;
import io.shardgate.core.message.MoveMessage.CopyState;
import io.shardgate.core.message.MoveMessage.ExportRequest;
import io.shardgate.core.topology.MoveProgress.Phase;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Envelope;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shard 0 has 100 MB, and takes 1 MB of writes in each of the 2 s of its first copy to group 1. */
class CopyRoundsTest {
    private static final long STORE_BYTES = 100_000_000;
    private static final String ROUND_COUNTER = "shardgate_move_copy_rounds_total";

    private final Scenario scenario = new Scenario(2, 2);
    private final List<Envelope> batches = scenario.recordMessages(Scenario.hasType(ChangeBatch.class));
    private final HotShardLoad load = new HotShardLoad(scenario, 0, 2_000);

    @AfterEach
    void checkRecovery() {
        load.stopLoad();
        scenario.checkRecovery();
    }

    @Test
    void laterCheckpointsReplaceMostOfTheReplay() {
        assertCompletes(startMove(STORE_BYTES));

        assertThat(scenario.context.coverage().getCount(ROUND_COUNTER)).isBetween(1L, 3L);
        assertThat(countReplayedWrites()).isLessThan(2_500);
        assertThat(load.stopLoad()).as("the slowest write in nanoseconds").isLessThan(50 * MILLISECOND);
    }

    @Test
    void backlogOfTheOrderOfTheShardIsReplayed() {
        assertCompletes(startMove(STORE_BYTES / 50));

        assertThat(scenario.context.coverage().getCount(ROUND_COUNTER)).isZero();
        assertThat(countReplayedWrites()).isGreaterThan(3_500);
    }

    @Test
    void firstCheckpointIsInstalledIfTheLaterOneFails() {
        long moveId = startMove(STORE_BYTES);
        scenario.runUntilSent(Scenario.hasType(CopyReply.class));
        scenario.cluster.getGroupHosts(0).forEach(host -> host.setCheckpointFailureProbability(1));

        assertCompletes(moveId);

        assertThat(scenario.context.coverage().getCount(ROUND_COUNTER)).isOne();
        scenario.cluster.getGroupHosts(0).forEach(host -> host.setCheckpointFailureProbability(0));
    }

    @Test
    void exporterIsReplacedIfItFailsBetweenTwoRounds() {
        long moveId = startMove(STORE_BYTES);

        ((StorageHost) runUntilSecondRound().receiver()).killProcess();

        assertCompletes(moveId);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void primaryOfEitherGroupMayChangeDuringARound(int groupId) {
        long moveId = startMove(STORE_BYTES);
        runUntilSecondRound();
        scenario.runUntilSent(
                envelope -> envelope.message() instanceof CopyReply reply && reply.state() == CopyState.RECEIVING);
        StorageHost primary = scenario.getPrimary(groupId);
        load.stopLoad();

        primary.killProcess();
        scenario.awaitFailover(primary);
        primary.startProcess();

        assertCompletes(moveId);
    }

    private Envelope runUntilSecondRound() {
        return scenario.runUntilSent(
                envelope -> envelope.message() instanceof ExportRequest request && request.minSequence() > 0);
    }

    private long startMove(long storeBytes) {
        scenario.cluster.getGroupHosts(0).forEach(host -> host.setStorePaddingBytes(storeBytes));
        return scenario.runMoveCommand(new MoveShard(0, 1, 0, storeBytes / 2, 0))
                .moveId();
    }

    private void assertCompletes(long moveId) {
        assertThat(scenario.awaitMove(moveId))
                .satisfies(move -> assertThat(move.phase()).as(move.reason()).isEqualTo(Phase.COMPLETED));
    }

    private int countReplayedWrites() {
        return batches.stream()
                .mapToInt(
                        envelope -> ((ChangeBatch) envelope.message()).writes().size())
                .sum();
    }
}
