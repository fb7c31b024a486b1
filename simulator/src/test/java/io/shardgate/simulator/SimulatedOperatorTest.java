package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasReceiver;
import static io.shardgate.simulator.Scenario.hasType;
import static io.shardgate.simulator.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.ReplaceNode;
import io.shardgate.core.message.ControlMessage.Fence;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.fault.FaultInjector;
import io.shardgate.simulator.runtime.Fault;
import org.junit.jupiter.api.Test;

/** The operator of a random simulation follows the instructions of the commands that it runs. */
class SimulatedOperatorTest {
    private final Scenario scenario = new Scenario(1, 1);
    private final StorageHost primary = scenario.getPrimary(0);
    private final StorageHost follower = scenario.getSyncFollower(0);

    @Test
    void formerMemberIsRestartedWhenAForcedRecoveryAsksForIt() {
        FaultInjector operator = FaultInjector.createWithoutDataLoss(scenario.cluster);
        StorageHost spare = scenario.cluster.addStorageHost(0);
        spare.startProcess();
        scenario.submitDeposit();
        scenario.runForMillis(1_000);
        // Only the member that is then replaced gets the last entry.
        Fault loss = scenario.network.dropMessages(
                hasType(Fence.class).or(hasType(Append.class).and(hasReceiver(scenario.getAsyncFollower(0)))));
        primary.getProcess().stallLane(WorkerLane.LOG);
        scenario.probeWrite(primary, 1, primary.getStatus().term());
        scenario.runForMillis(50);
        scenario.cluster
                .getAdmin()
                .sendCommand(new ReplaceNode(follower.getNodeId(), spare.getNodeId(), false), SECOND, _ -> {});
        scenario.runUntilSent(hasType(Fence.class));
        primary.cutPower();
        loss.endFault();
        primary.startProcess();

        operator.recoverBlockedGroups();
        scenario.cluster.waitUntilHealthy();

        assertThat(scenario.context.coverage().getCounts()).containsEntry("operator.restartFormerMember", 1L);
        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
    }
}
