package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.ControlMessage;
import io.shardgate.core.topology.Location;
import io.shardgate.simulator.cluster.RouterHost;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnreachableZoneTest extends PlacementScenario {
    @Test
    void primaryReturnsToItsZoneOnlyWhenTheRoutersReachItAgain() {
        createCluster(3, THREE_ZONES);
        Location zone = scenario.getPrimary(0).getLocation();
        Fault cut = scenario.network.cutLinks((sender, receiver) -> sender instanceof RouterHost
                && receiver instanceof StorageHost host
                && host.getLocation().equals(zone));
        scenario.submitDeposit();

        List<Envelope> switchovers = scenario.recordMessages(Scenario.hasType(ControlMessage.PrepareSwitchover.class));
        scenario.runForMillis(90_000);
        assertThat(switchovers).isEmpty();

        cut.endFault();
        scenario.runForMillis(35_000);
        assertThat(switchovers).hasSize(1);
    }
}
