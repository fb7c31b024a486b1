package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Host;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The keys "b", "c" and "a" are in shards 0, 1 and 2, and each shard has its own group. */
class DistantParticipantTest {
    private final Scenario scenario = new Scenario(3, 3);

    @Test
    void tradeOfThreePlayersCommitsThroughCallsIfOneRoundTripTakes700Milliseconds() {
        List<Host> distantHosts = List.copyOf(scenario.cluster.getGroupHosts(2));
        scenario.network.delayLinks(
                (sender, receiver) -> (sender.equals(scenario.router) && distantHosts.contains(receiver))
                        || (receiver.equals(scenario.router) && distantHosts.contains(sender)),
                350 * Durations.MILLISECOND);
        RouterConnection connection = new RouterConnection(scenario.router);
        connection.sendCommand(List.of("MULTIPLEX", "TRANSACTIONS"), _ -> {});
        assertThat(repeatCall(connection, "write SET a 0")).hasToString("OK");

        Reply reply = repeatCall(connection, "trade TXN 2 INCR b 2 INCR c 2 INCR a");

        assertThat(reply).hasToString("[1, [1, 1, 1]]");
    }

    /** Returns the first result that is no error, or else the twentieth. */
    private Reply repeatCall(RouterConnection connection, String requestIdAndCommand) {
        List<String> call = List.of(("CALL 1 -1 0 " + requestIdAndCommand).split(" ", -1));
        for (int callCount = 1; ; callCount++) {
            Reply result = scenario.<Reply>awaitResult(callback -> connection.sendCommand(call, callback))
                    .getElement(2);
            if (!result.isError() || callCount == 20) {
                return result;
            }
        }
    }
}
