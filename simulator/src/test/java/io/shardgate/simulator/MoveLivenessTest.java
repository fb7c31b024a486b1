package io.shardgate.simulator;

import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static io.shardgate.simulator.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminCommand.MoveShard;
import io.shardgate.core.admin.MoveStatus;
import io.shardgate.core.message.DataMessage;
import io.shardgate.core.message.MoveMessage;
import io.shardgate.core.topology.MoveProgress.Phase;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A move of shard 0 from group 0 to group 1 ends as documented under uneven load and member failures. */
@Tag("slow")
class MoveLivenessTest {
    private final Scenario scenario = new Scenario(2, 2);

    @Test
    void drainSwitchesDespiteBurstsOfWrites() {
        delayTargetSyncs(70);
        HotShardLoad load = new HotShardLoad(scenario, 0, 100);
        scenario.cluster.getAdmin().sendCommand(new AdminCommand.DrainGroup(0), SECOND, _ -> {});

        sendWrites(1_000_000, 3_000, 45_000);
        MoveStatus move = fetchMove();
        load.stopLoad();

        assertThat(move.phase()).as("the drain's phase after 45 s: %s", move).isEqualTo(Phase.COMPLETED);
    }

    @Test
    void throttleLimitsLargeValues() {
        Fault copyDelay = scenario.network.holdMessages(Scenario.hasType(MoveMessage.CopyReply.class));
        scenario.runMoveCommand(new MoveShard(0, 1, 0, MoveShard.DEFAULT_COPY_RATE, 2_000_000));
        sendWrites(400_000, 100, 3_000);
        copyDelay.endFault();
        sendWrites(400_000, 100, 4_000);
        MoveStatus throttledMove = fetchMove();
        assertThat(throttledMove.throttleBytesPerSecond()).isBetween(1L, 2_000_000L);

        sendWrites(400_000, 100, 3_000);

        assertThat(fetchMove().phase()).isNotEqualTo(Phase.ABORTED);
        assertThat(fetchMove().backlogBytes())
                .as("the backlog of the throttled move")
                .isLessThan(throttledMove.backlogBytes());
    }

    @Test
    void copyCompletesAfterALateFailureOfItsSender() {
        scenario.runCommand("SET", scenario.player.getProfileKey() + ":save", "x".repeat(240_000));
        scenario.runForMillis(2_000);
        StorageHost sender = startCopy(10_000);
        scenario.runUntil(() -> sender.getSentCheckpointBytes() > 120_000);

        sender.killProcess();

        assertMoveCompletes();
    }

    @Test
    void senderThatTheTargetCannotReachIsReplaced() {
        scenario.submitDeposit();
        StorageHost sender = startCopy(MoveShard.DEFAULT_COPY_RATE);
        List<StorageHost> targets = scenario.cluster.getGroupHosts(1);

        scenario.network.cutLinks((first, second) -> (first.equals(sender) && targets.contains(second))
                || (second.equals(sender) && targets.contains(first)));

        assertMoveCompletes();
    }

    @Test
    void primarySendsTheCopyIfTheTargetReachesNeitherFollower() {
        scenario.submitDeposit();
        List<StorageHost> followers = List.of(scenario.getSyncFollower(0), scenario.getAsyncFollower(0));
        List<StorageHost> targets = scenario.cluster.getGroupHosts(1);
        scenario.network.cutLinks((first, second) -> (followers.contains(first) && targets.contains(second))
                || (followers.contains(second) && targets.contains(first)));

        assertThat(scenario.awaitMove(scenario.startMove(0, 1)).phase())
                .as("the phase of a move that only the primary can send")
                .isEqualTo(Phase.COMPLETED);
    }

    @Test
    void moveAbortsIfATargetMemberDiesDuringTheCatchUp() {
        StorageHost follower = scenario.getAsyncFollower(1);
        scenario.submitDeposit();
        // The slow commits exceed the freeze budget, which prolongs the catch-up.
        delayTargetSyncs(70);
        long moveId = scenario.startMove(0, 1);
        scenario.runForMillis(2_000);
        assertThat(fetchMove().phase()).isEqualTo(Phase.CATCHING_UP);

        follower.killProcess();
        scenario.runForMillis(13_000);
        delayTargetSyncs(0);

        assertThat(scenario.awaitMove(moveId).phase())
                .as("the phase of a move to a degraded group")
                .isEqualTo(Phase.ABORTED);
    }

    /** The target's workers lack CPU time, which limits its import rate. The load requires each write to succeed. */
    @Test
    void slowImportOfAHotShardFailsNoWrite() {
        Fault copyDelay = scenario.network.holdMessages(Scenario.hasType(MoveMessage.CopyReply.class));
        scenario.cluster.getGroupHosts(1).forEach(host -> host.setTaskDelayNanos(40 * MILLISECOND));
        scenario.startMove(0, 1);
        HotShardLoad load = new HotShardLoad(scenario, 0, 8_000);
        scenario.runForMillis(2_000);

        copyDelay.endFault();
        scenario.runForMillis(10_000);

        load.stopLoad();
    }

    /** The first case leaves the import just below the write rate, and the others far below it. */
    @ParameterizedTest
    @CsvSource({"45, 8000", "400, 8000", "400, 24000"})
    void moveThatCannotConvergeRefusesNoWriteAndNamesTheRate(int syncMillis, int valueBytes) {
        delayTargetSyncs(syncMillis);
        HotShardLoad load = new HotShardLoad(scenario, 0, 100);
        // A node makes each router send the first plain write of a connection again.
        scenario.runForMillis(100);
        List<Envelope> refusals = scenario.recordMessages(Scenario.hasType(DataMessage.DataRefusal.class));
        scenario.startMove(0, 1);
        for (int second = 0; second < 40 && fetchMove().phase() != Phase.ABORTED; second++) {
            sendWrites(valueBytes, 2, 1_000);
        }

        assertThat(load.stopLoad()).as("the slowest write in nanoseconds").isLessThan(50 * MILLISECOND);
        assertThat(refusals).isEmpty();
        assertThat(fetchMove().reason()).contains("exceed the target's import rate");
    }

    /** The backlog shrinks in every interval of 20 s, but never to the size of a handoff. */
    @Test
    void moveWhoseBacklogOscillatesAborts() {
        delayTargetSyncs(400);
        scenario.startMove(0, 1);
        sendWrites(40_000, 10, 3_000);
        for (int step = 0; step < 80 && !fetchMove().hasEnded(); step++) {
            sendWrites(fetchMove().backlogBytes() < 5_000_000 ? 160_000 : 100, 10, 500);
        }

        assertThat(fetchMove().phase()).isEqualTo(Phase.ABORTED);
        assertThat(fetchMove().reason()).startsWith("the catch-up has not ended within 30 s");
    }

    @Test
    void refusingThrottleSoonReleasesAnOpenLoop() {
        HotShardLoad load = new HotShardLoad(scenario, 0, 1_000);
        scenario.runMoveCommand(new MoveShard(0, 1, 0, MoveShard.DEFAULT_COPY_RATE, 100_000));
        scenario.runForMillis(6_000);

        assertThat(fetchMove().reason()).contains("a longer throttle would make them fail");
        assertThat(load.stopLoad()).as("the slowest write in nanoseconds").isLessThan(SECOND);
    }

    /** Starts the move, and returns the member that sends its copy. */
    private StorageHost startCopy(long bytesPerSecond) {
        List<Envelope> requests = scenario.recordMessages(Scenario.hasType(MoveMessage.CopyRequest.class));
        scenario.runMoveCommand(new MoveShard(0, 1, 0, bytesPerSecond, 0));
        MoveMessage.CopyRequest request =
                (MoveMessage.CopyRequest) scenario.awaitFirst(requests).message();
        return (StorageHost) scenario.network.getHost(request.checkpoint().address());
    }

    private void assertMoveCompletes() {
        MoveStatus move = scenario.awaitMove(1);
        assertThat(move.phase()).as(move.reason()).isEqualTo(Phase.COMPLETED);
    }

    private MoveStatus fetchMove() {
        return scenario.runMoveCommand(new AdminCommand.GetMove(1));
    }

    private void sendWrites(int valueBytes, int intervalMillis, int durationMillis) {
        for (int index = 0; index < durationMillis / intervalMillis; index++) {
            String value = Character.toString('a' + index % 26).repeat(valueBytes);
            RouterConnection.sendSingleCommand(
                    scenario.router, List.of("SET", scenario.player.getProfileKey() + ":save", value), _ -> {});
            scenario.runForMillis(intervalMillis);
        }
    }

    private void delayTargetSyncs(long delayMillis) {
        scenario.cluster.getGroupHosts(1).stream()
                .filter(StorageHost::isRunning)
                .forEach(host -> host.injectLag(0, 0, delayMillis * MILLISECOND));
    }
}
