package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

class SplitDiscoveryTest extends SplitFixture {
    @Test
    @ExpectedFailure("a read through the router without coordinators")
    void routerWithoutCoordinatorsFindsTheChildrenOfAShardWhoseGroupWasRemoved() {
        incrementKey("NEW", LOWER_KEY);
        List<Host> isolated = List.of(scenario.router);
        List<Host> coordinators = List.copyOf(scenario.cluster.getCoordinators());
        scenario.network.cutLinks((sender, receiver) -> (isolated.contains(sender) && coordinators.contains(receiver))
                || (isolated.contains(receiver) && coordinators.contains(sender)));
        scenario.completeSplit(0);
        scenario.cluster.runCommand(new AdminCommand.DrainGroup(0), AdminResult.Done.class);
        scenario.cluster.runCommand(new AdminCommand.RemoveGroup(0), AdminResult.Done.class);
        scenario.cluster.getGroupHosts(0).forEach(Host::killProcess);

        List<Reply> replies = scenario.startPipeline("GET " + LOWER_KEY);
        scenario.runForMillis(45_000);

        assertThat(replies).as("a read through the router without coordinators").hasToString("[1]");
    }
}
