package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasReceiver;
import static io.shardgate.simulator.Scenario.hasType;
import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static io.shardgate.simulator.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.CancelMove;
import io.shardgate.core.admin.AdminCommand.SwitchPrimary;
import io.shardgate.core.message.ControlMessage.Fence;
import io.shardgate.core.message.MoveMessage.AbortNotice;
import io.shardgate.core.message.MoveMessage.ChangeBatch;
import io.shardgate.core.message.MoveMessage.CopyReply;
import io.shardgate.core.message.ReplicationMessage;
import io.shardgate.core.topology.MoveProgress.Phase;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Fault;
import org.junit.jupiter.api.Test;

/** Scripts in which received writes wait in the queue of the target's primary. Shard 0 moves from group 0 to 1. */
class ImportQueueTest {
    private static final long MOVE_ID = 1;
    private static final int DEPOSIT_COUNT = 60;

    private final Scenario scenario = new Scenario(2, 2);
    private final StorageHost target = scenario.getPrimary(1);

    @Test
    void abortDiscardsTheQueue() {
        Fault batchDelay = holdBacklog();
        Fault noticeDelay = scenario.network.holdMessages(hasType(AbortNotice.class));
        scenario.runMoveCommand(new CancelMove(MOVE_ID));

        batchDelay.endFault();
        noticeDelay.endFault();

        checkOutcome(Phase.ABORTED);
    }

    @Test
    void fenceDiscardsTheQueue() {
        Fault batchDelay = holdBacklog();
        Fault fenceDelay = scenario.network.holdMessages(hasType(Fence.class).and(hasReceiver(target)));
        Fault isolation = scenario.network.dropMessages(
                hasType(ReplicationMessage.class).and(hasReceiver(target).or(Scenario.hasSender(target))));
        scenario.runUntilSent(hasType(Fence.class).and(hasReceiver(target)));
        scenario.runForMillis(1);

        batchDelay.endFault();
        fenceDelay.endFault();
        isolation.endFault();

        checkOutcome(Phase.COMPLETED);
    }

    @Test
    void switchoverDiscardsTheQueue() {
        Fault batchDelay = holdBacklog();
        Fault fenceDelay = scenario.network.holdMessages(hasType(Fence.class));
        scenario.cluster.getAdmin().sendCommand(new SwitchPrimary(1, ""), SECOND, _ -> {});
        scenario.runUntilSent(hasType(Fence.class).and(hasReceiver(target)));
        scenario.runForMillis(1);

        batchDelay.endFault();
        fenceDelay.endFault();

        checkOutcome(Phase.COMPLETED);
    }

    @Test
    void activationFollowsTheQueuedWrites() {
        Fault commitDelay = scenario.appendUncommittedHandoff();
        scenario.network.dropMessages(hasType(ChangeBatch.class));
        for (int i = 0; i < DEPOSIT_COUNT; i++) {
            scenario.startWrite(scenario.createDeposit(scenario.player));
        }
        scenario.runForMillis(50);

        commitDelay.endFault();

        checkOutcome(Phase.COMPLETED);
    }

    /** The backlog is larger than a member's tail. */
    @Test
    void importWaitsForSlowFollowersWithoutDelayingTheTargetsOwnWrites() {
        Fault slowCopy = scenario.network.holdMessages(
                envelope -> envelope.message() instanceof CopyReply reply && reply.sequence() >= 0);
        scenario.startMove(0, 1);
        HotShardLoad movingLoad = new HotShardLoad(scenario, 0, 8_000);
        scenario.runForMillis(2_500);
        movingLoad.stopLoad();
        scenario.getSyncFollower(1).injectLag(2 * SECOND, 0, 0);
        scenario.getAsyncFollower(1).injectLag(2 * SECOND, 0, 0);
        HotShardLoad targetLoad = new HotShardLoad(scenario, 1, 200);

        slowCopy.endFault();

        assertThat(scenario.awaitMove(MOVE_ID).phase()).isEqualTo(Phase.COMPLETED);
        assertThat(targetLoad.stopLoad()).isLessThan(20 * MILLISECOND);
    }

    /** Returns the fault that holds the batch with all deposits. */
    private Fault holdBacklog() {
        Fault slowCopy = scenario.network.holdMessages(
                envelope -> envelope.message() instanceof CopyReply reply && reply.sequence() >= 0);
        scenario.startMove(0, 1);
        scenario.runForMillis(200);
        for (int i = 0; i < DEPOSIT_COUNT; i++) {
            scenario.submitDeposit();
        }
        Fault batchDelay = scenario.network.holdMessages(hasType(ChangeBatch.class));
        slowCopy.endFault();
        scenario.runUntilSent(envelope -> envelope.message() instanceof ChangeBatch batch
                && batch.writes().size() >= DEPOSIT_COUNT);
        return batchDelay;
    }

    private void checkOutcome(Phase expectedPhase) {
        assertThat(scenario.awaitMove(MOVE_ID).phase()).isEqualTo(expectedPhase);
        assertThat(scenario.readGold(scenario.player)).isEqualTo(100 * DEPOSIT_COUNT);
        scenario.checkRecovery();
    }
}
