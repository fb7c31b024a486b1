package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.runtime.Fault;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ErasedReplyOfJoinedRetryTest {
    private static final String WRITE = "SESSION NEW REQID move GETSET {ann}:address second";

    private final Scenario scenario = new Scenario(1, 1);

    @Test
    void retryAfterTheErasureDoesNotShareTheReplyOfOneFromBefore() {
        scenario.runCommand("SET", "{ann}:address", "first");
        scenario.awaitFirst(scenario.startPipeline(WRITE));
        // A pending batch for the third copy has entries, so it would not be dropped, and would confirm the primary.
        scenario.runForMillis(50);
        Fault lostConfirmations = scenario.network.dropMessages(envelope ->
                envelope.message() instanceof Append append && append.entries().isEmpty());
        List<Reply> earlierRetry = scenario.startPipeline(WRITE);
        scenario.runForMillis(5);
        assertThat(scenario.runCommand("ERASETAG", "ann")).hasToString("1");
        assertThat(earlierRetry)
                .as("the replies to the retry that waits for a confirmation")
                .isEmpty();

        List<Reply> laterRetry = new ArrayList<>();
        RouterConnection.sendSingleCommand(
                scenario.cluster.getRouters().getLast(), List.of(WRITE.split(" ", -1)), laterRetry::add);
        scenario.runForMillis(5);
        lostConfirmations.endFault();

        assertThat(scenario.awaitFirst(laterRetry)).asString().startsWith("-REQIDEXPIRED");
    }
}
