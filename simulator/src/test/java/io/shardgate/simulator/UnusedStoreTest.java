package io.shardgate.simulator;

import static io.shardgate.simulator.DamageScenario.findStoreId;
import static io.shardgate.simulator.Scenario.hasType;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.RecoverGroup;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.ControlMessage.DeletionGrant;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.MoveMessage.ActivationNotice;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.storage.runtime.ScrubSettings;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Shard 0 moves from group 0 to group 1, which then loses every copy of it. */
class UnusedStoreTest {
    private final Scenario scenario = DamageScenario.createScenario(2, 1, ScrubSettings.DEFAULT);
    private final List<StorageHost> sourceHosts = scenario.cluster.getGroupHosts(0);

    @BeforeEach
    void startMove() {
        new DamageScenario(scenario).submitDeposits(5);
        scenario.startMove(0, 1);
    }

    @Test
    void sourceThatCompletesTheMoveAfterTheLossKeepsItsCopies() {
        scenario.runUntilSent(hasType(ActivationNotice.class));
        sourceHosts.forEach(StorageHost::killProcess);
        deleteTargetStores();
        sourceHosts.forEach(StorageHost::startProcess);

        checkShardIsRecoverable();
    }

    @Test
    void grantFromBeforeTheLossDeletesNothing() {
        Fault grantDelay = scenario.network.holdMessages(hasType(DeletionGrant.class));
        scenario.runUntilSent(hasType(DeletionGrant.class));
        sourceHosts.forEach(host -> host.setPaused(true));
        grantDelay.endFault();
        deleteTargetStores();
        scenario.runForMillis(2_000);
        sourceHosts.forEach(host -> host.setPaused(false));

        checkShardIsRecoverable();
    }

    /** The coordinator takes the source for the owner, whose members report no damage of a shard that they have released. */
    @Test
    void grantOfACoordinatorThatMissedTheHandoffDeletesNothing() {
        Fault reportLoss = scenario.network.dropMessages(
                envelope -> envelope.message() instanceof Heartbeat heartbeat && heartbeat.shards() != null);
        scenario.runUntilSent(hasType(ActivationNotice.class));
        deleteTargetStores();
        scenario.runForMillis(2_000);
        reportLoss.endFault();

        checkShardIsRecoverable();
    }

    private void deleteTargetStores() {
        for (StorageHost host : scenario.cluster.getGroupHosts(1)) {
            host.killProcess();
            host.getImage().deleteStore(findStoreId(host, 0));
        }
        scenario.cluster.getGroupHosts(1).forEach(StorageHost::startProcess);
    }

    private void checkShardIsRecoverable() {
        scenario.runForMillis(15_000);
        assertThat(sourceHosts)
                .allSatisfy(host -> assertThat(host.getImage().listStores()).hasSize(1));

        scenario.cluster.runCommand(new RecoverGroup(1), AdminResult.Done.class);

        assertThat(scenario.readGold(scenario.player)).isEqualTo(500);
        scenario.runForMillis(5_000);
        assertThat(sourceHosts)
                .allSatisfy(host -> assertThat(host.getImage().listStores()).isEmpty());
    }
}
