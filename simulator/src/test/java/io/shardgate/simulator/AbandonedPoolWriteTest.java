package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.AddPool;
import io.shardgate.core.admin.PoolSpecification;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Fault;
import java.util.Collections;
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
    void pipelineWaitsForTheRefreshAndThenRunsInOrder() {
        createCluster(2, new PoolSpecification("eu", 2, EVEN_REGION));
        Fault delay = scenario.network.holdMessages(Scenario.hasType(DataRequest.class));
        List<Reply> replies = scenario.startPipeline("SET {@unknown:1} 1", "INCR {@eu:1}", "INCR {@eu:1}");
        scenario.runForMillis(10_000);
        assertThat(replies).isEmpty();

        delay.endFault();
        scenario.runForMillis(1_000);

        assertThat(replies).map(reply -> reply.getText().split(" ", 2)[0]).containsExactly("ERR", "1", "2");
    }

    /** The router is cut off, so that it never learns of the pool. It notices the 15 s only as one of its refreshes fails. */
    @ParameterizedTest
    @CsvSource({"0, 18000, CLUSTERDOWN", "1500, 1600, TIMEOUT"})
    void pipelineOfWritesToANewPoolWaitsOnlyOnce(long orderedTimeoutMillis, long waitMillis, String errorCode) {
        createCluster(2, new PoolSpecification("eu", 2, EVEN_REGION));
        scenario.router.killProcess();
        scenario.router.setOrderedTimeout(orderedTimeoutMillis);
        scenario.router.startProcess();
        scenario.runUntil(scenario.router.getRouter()::isReady);
        Fault partition = scenario.network.isolateHosts(List.of(scenario.router));
        completeCommand(new AddPool(new PoolSpecification("asia", 1, "")));

        List<Reply> replies = scenario.startPipeline(
                Collections.nCopies(20, "SET {@asia:1}:level 1").toArray(String[]::new));
        long startNanos = scenario.context.scheduler().getNowNanos();
        scenario.awaitFirst(replies);
        scenario.runForMillis(10);

        assertThat(scenario.context.scheduler().getNowNanos() - startNanos)
                .isLessThan(waitMillis * Durations.MILLISECOND);
        assertThat(replies).hasSize(20).allMatch(reply -> reply.hasErrorPrefix(errorCode));
        partition.endFault();
        scenario.runForMillis(5_000);
        assertThat(scenario.runCommand("INCR", "{@asia:1}:level").getText()).isEqualTo("1");
    }

    @Test
    void waitsForOnlyOneOrderedTimeoutInAPipeline() {
        createCluster(2, new PoolSpecification("eu", 2, EVEN_REGION));
        scenario.router.killProcess();
        scenario.router.setOrderedTimeout(1_500);
        scenario.router.startProcess();
        scenario.runUntil(scenario.router.getRouter()::isReady);
        scenario.network.holdMessages(Scenario.hasType(DataRequest.class));
        List<Reply> replies = scenario.startPipeline("SET {@unknown:1} 1", "SET {@unknown:1} 2", "SET {@unknown:1} 3");

        scenario.runForMillis(1_600);

        assertThat(replies).hasSize(3).allMatch(reply -> reply.hasErrorPrefix("TIMEOUT"));
    }
}
