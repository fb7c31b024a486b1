package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasType;
import static io.shardgate.simulator.runtime.Durations.MICROSECOND;
import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static io.shardgate.simulator.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.ClusterStatus.ShardStatus;
import io.shardgate.core.admin.MoveStatus;
import io.shardgate.core.message.ControlMessage.Appoint;
import io.shardgate.core.message.ControlMessage.JoinGrant;
import io.shardgate.core.message.MoveMessage;
import io.shardgate.core.message.ReplicationMessage.FollowReply;
import io.shardgate.core.topology.MoveProgress;
import io.shardgate.core.topology.MoveProgress.Phase;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.cluster.StorageLimits;
import io.shardgate.simulator.disk.DiskSettings;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.TimingSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Hits each step of a move of shard 0, from group 0 to group 1, with each fault on each kind of process, under load. */
@Tag("slow")
class MoveFaultMatrixTest {
    enum FaultyRole {
        SOURCE_PRIMARY,
        SOURCE_FOLLOWER,
        TARGET_PRIMARY,
        TARGET_FOLLOWER,
        COORDINATOR,
        ROUTER
    }

    private Scenario scenario;

    static List<Arguments> listCases() {
        List<Arguments> cases = new ArrayList<>();
        for (MoveStep step : MoveStep.values()) {
            for (FaultyRole faultyRole : FaultyRole.values()) {
                for (HostFailure failure : HostFailure.values()) {
                    cases.add(Arguments.of(step, faultyRole, failure, cases.size()));
                }
            }
        }
        return cases;
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void moveEndsWhileTheFaultyHostStaysDown(MoveStep step, FaultyRole faultyRole, HostFailure failure, int seed) {
        scenario = createScenario(seed, 2, 2);
        Host host = findFaultyHost(faultyRole);
        runMoveUntil(step);

        Fault fault = failure.injectFailure(scenario, host);
        MoveStatus move = scenario.awaitMove(1);

        // Only a target member that fails before it holds the checkpoint can prevent the move.
        boolean mayAbort = host instanceof StorageHost member
                && member.getGroupId() == 1
                && step.compareTo(MoveStep.IMPORT_BEGIN) <= 0;
        assertThat(move.phase()).isIn(Phase.COMPLETED, mayAbort ? Phase.ABORTED : Phase.COMPLETED);
        fault.endFault();
        scenario.checkRecovery();
        assertThat(scenario.fetchShard(0).groupId()).isEqualTo(move.phase() == Phase.COMPLETED ? 1 : 0);
    }

    /** Three more moves into and out of both groups are unfinished. A second process is killed during the recovery. */
    @ParameterizedTest
    @MethodSource("listCases")
    void concurrentMovesEndAfterSecondCrashDuringRecovery(
            MoveStep step, FaultyRole faultyRole, HostFailure failure, int seed) {
        scenario = createScenario(seed, 3, 6);
        Host host = findFaultyHost(faultyRole);
        Fault slowCopies = scenario.network.holdMessages(
                envelope -> envelope.message() instanceof MoveMessage.CopyReply reply && reply.shardId() != 0);
        List<ShardStatus> shards = scenario.cluster.fetchStatus().shards();
        for (int sourceId = 0; sourceId < 3; sourceId++) {
            int groupId = sourceId;
            int shardId = shards.stream()
                    .filter(shard -> shard.groupId() == groupId && shard.shardId() != 0)
                    .findFirst()
                    .orElseThrow()
                    .shardId();
            scenario.startMove(shardId, (sourceId + 1) % 3);
        }
        scenario.runForMillis(100);
        runMoveUntil(step);

        List<Envelope> recoveryMessages = scenario.recordMessages(
                hasType(Appoint.class).or(hasType(JoinGrant.class)).or(hasType(FollowReply.class)));
        Fault fault = failure.injectFailure(scenario, host);
        slowCopies.endFault();
        scenario.context.scheduler().scheduleAction(1500 * MILLISECOND, fault::endFault);
        scenario.context.scheduler().runUntil(() -> !recoveryMessages.isEmpty(), 1600 * MILLISECOND);
        Host secondFaultyHost = recoveryMessages.isEmpty()
                ? scenario.getPrimary(seed % 2)
                : recoveryMessages.getFirst().receiver();
        scenario.runForMillis(seed % 4);
        secondFaultyHost.killProcess();
        scenario.runForMillis(1_600);

        scenario.checkRecovery();
        assertThat(scenario.cluster
                        .runCommand(new AdminCommand.ListMoves(), AdminResult.Moves.class)
                        .moves())
                .hasSize(4)
                .allMatch(move -> move.phase() == Phase.COMPLETED);
    }

    /** No task is suspended, because the events that run meanwhile could pass the step. */
    private static Scenario createScenario(int seed, int groupCount, int shardCount) {
        TimingSettings timing = new TimingSettings(100 * MICROSECOND, 300 * MICROSECOND, 0, 0, 1000);
        return new Scenario(
                seed,
                ClusterSettings.createDefault(groupCount, 2, shardCount)
                        .withBehavior(timing, DiskSettings.DEFAULT, StorageLimits.DEFAULT));
    }

    private void runMoveUntil(MoveStep step) {
        StorageHost source = scenario.getPrimary(0);
        List<Envelope> triggers = scenario.recordMessages(hasType(step.contentType));
        BooleanSupplier isReached = () -> !triggers.isEmpty() && (step != MoveStep.FREEZE || isDraining(source));
        scenario.submitDeposit();
        triggers.clear();
        scenario.workload.startLoad(50 * MILLISECOND, 0);
        scenario.cluster.getAdmin().sendCommand(new AdminCommand.MoveShard(0, 1), SECOND, _ -> {});
        // Writes are in flight at every step. The delay makes sure that the freeze has a backlog to drain.
        scenario.network.delayLinks(
                (sender, receiver) -> step == MoveStep.FREEZE
                        && receiver.equals(source)
                        && sender instanceof StorageHost member
                        && member.getGroupId() == 1,
                MILLISECOND);
        for (int writeCount = 0; !scenario.context.scheduler().runUntil(isReached, 400 * MICROSECOND); writeCount++) {
            assertThat(writeCount)
                    .as(() -> "writes before step=" + step + ": "
                            + source.getStatus().shards().getFirst().move())
                    .isLessThan(2_000);
            scenario.startWrite(
                    scenario.createDeposit(scenario.players.getShardPlayers(0).get(writeCount % 2)));
        }
    }

    /** Returns whether the source has appended the handoff, with writes that the target lacks. */
    private static boolean isDraining(StorageHost source) {
        MoveProgress move = source.getStatus().shards().getFirst().move();
        return move != null && move.phase() == Phase.SWITCHING && move.backlogBytes() > 0;
    }

    private Host findFaultyHost(FaultyRole faultyRole) {
        return switch (faultyRole) {
            case SOURCE_PRIMARY -> scenario.getPrimary(0);
            case SOURCE_FOLLOWER -> scenario.getSyncFollower(0);
            case TARGET_PRIMARY -> scenario.getPrimary(1);
            case TARGET_FOLLOWER -> scenario.getSyncFollower(1);
            case COORDINATOR -> scenario.getElectedCoordinator();
            case ROUTER -> scenario.router;
        };
    }
}
