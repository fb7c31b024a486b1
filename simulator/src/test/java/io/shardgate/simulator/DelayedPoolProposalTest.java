package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.AddPool;
import io.shardgate.core.admin.PoolSpecification;
import io.shardgate.core.message.ControlMessage.PoolNotice;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import org.junit.jupiter.api.Test;

class DelayedPoolProposalTest extends PoolScenario {
    @Test
    void proposalOfLostCoordinatorsDoesNotReplaceAnAcceptedOne() {
        createCluster(2, new PoolSpecification("eu", 1, EVEN_REGION));
        scenario.completeMove(1, 0);
        StorageHost primary = scenario.getPrimary(0);
        Fault proposalDelay = scenario.network.holdMessages(envelope -> envelope.message() instanceof PoolNotice notice
                && notice.pools().proposal() != null
                && notice.pools().proposal().name().equals("lost"));
        cluster.getCoordinators().forEach(host -> host.setClockOffsetMillis(3_600_000));
        scenario.awaitFirst(startCommand(new AddPool(new PoolSpecification("lost", 1, EVEN_REGION)), 1));
        cluster.getCoordinators().forEach(host -> host.setClockOffsetMillis(0));
        loseMetadata();
        scenario.runForMillis(5_000);
        Fault acceptanceLoss = scenario.network.dropMessages(Scenario.hasReceiver(primary)
                .and(envelope -> envelope.message() instanceof PoolNotice notice
                        && notice.pools().pools().size() == 2));
        scenario.awaitFirst(startCommand(new AddPool(new PoolSpecification("accepted", 1, ODD_REGION)), 5));
        assertThat(listPoolNames()).contains("accepted");
        cluster.getGroupHosts(1).forEach(Host::killProcess);
        loseMetadata();
        scenario.runForMillis(5_000);

        acceptanceLoss.endFault();
        proposalDelay.endFault();
        scenario.runForMillis(5_000);
        scenario.checkRecovery();

        assertThat(listPoolNames()).containsExactly("default", "eu", "accepted");
    }
}
