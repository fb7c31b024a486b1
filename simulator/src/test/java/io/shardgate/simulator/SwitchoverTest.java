package io.shardgate.simulator;

import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static io.shardgate.simulator.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.ControlMessage.Appoint;
import io.shardgate.core.message.ControlMessage.PrepareSwitchover;
import io.shardgate.core.message.ControlMessage.StartMove;
import io.shardgate.core.message.ControlMessage.SwitchoverReady;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.simulator.cluster.CoordinatorHost;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SwitchoverTest {
    private final Scenario scenario = new Scenario(2, 2);

    @Test
    void chosenFollowerIsAppointedAlthoughAMoveLogsAnEntryBeforeTheFence() {
        scenario.submitDeposit();
        StorageHost primary = scenario.getPrimary(0);
        StorageHost successor = scenario.getAsyncFollower(0);
        Fault heldStart = scenario.network.holdMessages(Scenario.hasType(StartMove.class));
        scenario.startMove(0, 1);
        scenario.network.delayLinks(
                (sender, receiver) -> sender.equals(primary) && receiver.equals(successor), 60 * MILLISECOND);
        scenario.network.delayLinks(
                (sender, receiver) -> sender.equals(primary) && receiver instanceof CoordinatorHost, 30 * MILLISECOND);
        scenario.network.addObserver(envelope -> {
            if (envelope.message() instanceof SwitchoverReady) {
                scenario.context.scheduler().scheduleAction(0, heldStart::endFault);
            }
        });

        scenario.cluster.runCommand(new AdminCommand.SwitchPrimary(0, successor.getNodeId()), AdminResult.Done.class);

        assertThat(scenario.getPrimary(0)).isEqualTo(successor);
        scenario.checkRecovery();
    }

    @Test
    void switchoverWaitsForAStalledDiskWithoutHoldingWritesAgain() {
        StorageHost successor = scenario.getAsyncFollower(0);
        Fault stall = stallLog(successor);
        List<Envelope> attempts = scenario.recordMessages(Scenario.hasType(PrepareSwitchover.class));

        List<AdminResult> results = startSwitchover(successor, 60 * SECOND);
        scenario.runForMillis(4_000);
        assertThat(results).isEmpty();
        assertThat(attempts).hasSize(1);
        stall.endFault();

        assertThat(scenario.awaitFirst(results)).isInstanceOf(AdminResult.Done.class);
        assertThat(scenario.getPrimary(0)).isEqualTo(successor);
    }

    @Test
    void switchoverContinuesAfterTheAppointmentOfAnotherMember() {
        StorageHost successor = scenario.getAsyncFollower(0);
        List<AdminResult> results = startSwitchover(successor, 60 * SECOND);
        scenario.runUntilSent(Scenario.hasType(SwitchoverReady.class));

        successor.setPaused(true);
        assertThat(scenario.runUntilSent(Scenario.hasType(Appoint.class)).receiver())
                .isNotEqualTo(successor);
        scenario.runForMillis(3_000);
        successor.setPaused(false);

        assertThat(scenario.awaitFirst(results)).isInstanceOf(AdminResult.Done.class);
        assertThat(scenario.getPrimary(0)).isEqualTo(successor);
    }

    @Test
    void switchoverWaitsForAPausedFollowerAndRefusesAStoppedOne() {
        StorageHost successor = scenario.getAsyncFollower(0);
        StorageHost stopped = scenario.getSyncFollower(0);
        successor.setPaused(true);
        scenario.runForMillis(2_000);
        List<AdminResult> results = startSwitchover(successor, 60 * SECOND);
        scenario.runForMillis(1_000);
        successor.setPaused(false);
        assertThat(scenario.awaitFirst(results)).isInstanceOf(AdminResult.Done.class);

        stopped.killProcess();
        scenario.runForMillis(100);

        assertThat(scenario.awaitFirst(startSwitchover(stopped, 60 * SECOND)).toString())
                .contains("must be a running");
    }

    @Test
    void switchoverEndsWithTheTimeoutOfItsCommand() {
        StorageHost primary = scenario.getPrimary(0);
        StorageHost successor = scenario.getAsyncFollower(0);
        Fault stall = stallLog(successor);
        startSwitchover(successor, 3 * SECOND);
        scenario.runForMillis(5_000);

        stall.endFault();
        scenario.runForMillis(10_000);

        assertThat(scenario.getPrimary(0)).isEqualTo(primary);
    }

    @Test
    void laterSwitchoverSupersedesAWaitingOne() {
        StorageHost primary = scenario.getPrimary(0);
        StorageHost successor = scenario.getAsyncFollower(0);
        Fault stall = stallLog(successor);
        List<AdminResult> results = startSwitchover(successor, 60 * SECOND);
        scenario.runUntilSent(Scenario.hasType(PrepareSwitchover.class));

        assertThat(scenario.awaitFirst(startSwitchover(primary, 60 * SECOND))).isInstanceOf(AdminResult.Done.class);
        stall.endFault();
        scenario.runForMillis(5_000);

        assertThat(results.toString()).contains("superseded");
        assertThat(scenario.getPrimary(0)).isEqualTo(primary);
    }

    private Fault stallLog(StorageHost follower) {
        Fault stall = follower.getProcess().stallLane(WorkerLane.LOG);
        scenario.submitDeposit();
        return stall;
    }

    private List<AdminResult> startSwitchover(StorageHost successor, long timeoutNanos) {
        List<AdminResult> results = new ArrayList<>();
        scenario.cluster
                .getAdmin()
                .sendCommand(new AdminCommand.SwitchPrimary(0, successor.getNodeId()), timeoutNanos, results::add);
        return results;
    }
}
