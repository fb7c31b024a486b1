package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.PoolSpecification;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.runtime.Fault;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A refresh of the pools is a request of its own, but its stall delays the connection that waits for it. */
class AbandonedPoolWriteTest extends PoolScenario {
    @ParameterizedTest
    @CsvSource({"600, 0", "100, 1"})
    void dropsAWriteBehindARefreshOnlyAfterAStall(long delayMillis, String expectedKeyCount) {
        createCluster(2, new PoolSpecification("eu", 2, EVEN_REGION));
        Fault delay = scenario.network.holdMessages(Scenario.hasType(DataRequest.class));
        RouterConnection connection = new RouterConnection(scenario.router);
        connection.sendCommand(List.of("GET", "{@unknown:1}"), _ -> {});
        connection.sendCommand(List.of("SET", "{@eu:1}", "old"), _ -> {});
        connection.closeConnection();
        scenario.runForMillis(delayMillis);
        delay.endFault();
        scenario.runForMillis(2_000);
        assertThat(scenario.runCommand("EXISTS", "{@eu:1}").getText()).isEqualTo(expectedKeyCount);
    }

    @Test
    void waitsForOnlyOneFailedRefreshInAPipeline() {
        createCluster(2, new PoolSpecification("eu", 2, EVEN_REGION));
        scenario.network.holdMessages(Scenario.hasType(DataRequest.class));
        RouterConnection connection = new RouterConnection(scenario.router);
        List<String> replies = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            connection.sendCommand(List.of("SET", "{@unknown:1}", "1"), reply -> replies.add(reply.getText()));
        }
        scenario.runForMillis(1_600);
        assertThat(replies).hasSize(3).allMatch(reply -> reply.startsWith("TRYAGAIN"));
    }
}
