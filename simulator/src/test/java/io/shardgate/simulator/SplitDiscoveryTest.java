package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.MapMessage.MapUpdate;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SplitDiscoveryTest extends SplitFixture {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void routerWithoutCoordinatorsFindsTheChildrenOfAShardWhoseGroupWasRemoved(boolean isChildSplit) {
        incrementKey("NEW", LOWER_KEY);
        incrementKey("NEW", UPPER_KEY);
        List<Host> isolated = List.of(scenario.router);
        List<Host> coordinators = List.copyOf(scenario.cluster.getCoordinators());
        Fault partition = scenario.network.cutLinks(
                (sender, receiver) -> (isolated.contains(sender) && coordinators.contains(receiver))
                        || (isolated.contains(receiver) && coordinators.contains(sender)));
        scenario.completeSplit(0);
        if (isChildSplit) {
            scenario.completeSplit(UPPER_ID);
        }
        scenario.cluster.runCommand(new AdminCommand.DrainGroup(0), AdminResult.Done.class);
        scenario.cluster.runCommand(new AdminCommand.RemoveGroup(0), AdminResult.Done.class);
        scenario.cluster.getGroupHosts(0).forEach(Host::killProcess);

        List<Reply> replies = scenario.startPipeline("GET " + LOWER_KEY, "SET " + UPPER_KEY + " 7", "GET " + UPPER_KEY);
        scenario.runForMillis(45_000);

        assertThat(replies).as("a read through the router without coordinators").hasToString("[1, OK, 7]");

        partition.endFault();
        scenario.runForMillis(15_000);
        List<Envelope> updates = scenario.recordMessages(Scenario.hasType(MapUpdate.class));
        scenario.runForMillis(10_000);
        assertThat(updates)
                .as("map updates after the published routes have replaced the inferred ones")
                .isNotEmpty()
                .allMatch(envelope -> ((MapUpdate) envelope.message()).shards().isEmpty());
    }
}
