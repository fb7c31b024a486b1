package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasSender;
import static io.shardgate.simulator.Scenario.hasType;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.ReplaceNode;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReplacementOnOldMetadataTest {
    private final Scenario scenario = new Scenario(1, 1);

    @Test
    void replacementWhileNoMemberReportsDoesNotRefuseTheirTerm() {
        Map<String, byte[]> oldMetadata = scenario.cluster.getMetadata().copyContents();
        StorageHost newHost = scenario.cluster.addStorageHost(0);
        newHost.startProcess();
        ReplaceNode command = new ReplaceNode(scenario.getPrimary(0).getNodeId(), newHost.getNodeId(), false);
        scenario.cluster.getAdmin().sendCommand(command, 60 * Durations.SECOND, _ -> {});
        scenario.runUntil(newHost::isVerified);
        scenario.submitDeposit();
        Fault heartbeatLoss = scenario.network.dropMessages(
                hasType(Heartbeat.class).and(hasSender(newHost).negate()));
        newHost.killProcess();
        scenario.cluster.getCoordinators().forEach(Host::killProcess);
        scenario.cluster.getMetadata().restoreContents(oldMetadata);
        scenario.cluster.getCoordinators().forEach(Host::startProcess);
        newHost.startProcess();
        scenario.runForMillis(5_000);

        scenario.cluster.getAdmin().sendCommand(command, 60 * Durations.SECOND, _ -> {});
        scenario.runForMillis(10_000);
        assertThat(scenario.cluster.fetchStatus().groups().getFirst().memberIds())
                .contains(newHost.getNodeId());
        heartbeatLoss.endFault();

        scenario.runUntil(newHost::isVerified);
        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
    }
}
