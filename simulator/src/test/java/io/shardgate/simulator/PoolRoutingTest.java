package io.shardgate.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.AddPool;
import io.shardgate.core.admin.PoolSpecification;
import io.shardgate.core.message.ControlMessage.PoolNotice;
import io.shardgate.protocol.Slots;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.RouterHost;
import io.shardgate.simulator.runtime.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The client protocol in a cluster with pools. */
class PoolRoutingTest extends PoolScenario {
    private static final PoolSpecification LATE_POOL = new PoolSpecification("late", 3, "");
    private static final String EU_KEY = "{@eu:1}";
    private static final String US_KEY = IntStream.iterate(0, number -> number + 1)
            .mapToObj(number -> "{@us:" + number + "}")
            .filter(key -> Slots.computeSlot(key.getBytes(UTF_8)) == Slots.computeSlot(EU_KEY.getBytes(UTF_8)))
            .findFirst()
            .orElseThrow();

    @BeforeEach
    void createPools() {
        createCluster(2, new PoolSpecification("eu", 3, EVEN_REGION), new PoolSpecification("us", 2, ODD_REGION));
    }

    @Test
    void equalSlotsOfDifferentPoolsAreCrossSlot() {
        assertThat(runPipeline(
                        "DEL " + EU_KEY + " " + US_KEY,
                        "TXN 3 DEL " + EU_KEY + " " + US_KEY,
                        "TXN 2 GET " + EU_KEY + " 4 SCAN 0 MATCH " + US_KEY + "*"))
                .allMatch(reply -> reply.hasErrorPrefix("CROSSSLOT"));
        assertThat(runPipeline("MULTI", "SET " + EU_KEY + " 1", "SET " + US_KEY + " 1", "EXEC")
                        .getLast()
                        .getText())
                .startsWith("CROSSSLOT");
        assertThat(runPipeline("WATCH " + EU_KEY, "MULTI", "SET " + US_KEY + " 1", "EXEC")
                        .getLast()
                        .getText())
                .startsWith("CROSSSLOT");
        assertThat(scanKeys()).isEmpty();
    }

    @Test
    void transactionWritesEqualSlotsOfDifferentPools() {
        assertThat(runPipeline("TXN 3 SET " + EU_KEY + " 1 3 SET " + US_KEY + " 2", "GET " + EU_KEY, "GET " + US_KEY))
                .map(Reply::toString)
                .containsExactly("[1, [OK, OK]]", "1", "2");
    }

    @Test
    void pipelineDoesNotBatchEqualSlotsOfDifferentPools() {
        runPipeline("SET " + EU_KEY + " a", "SET " + EU_KEY + " b", "SET " + US_KEY + " c", "SET " + US_KEY + " d");

        assertThat(scenario.runCommand("MGET", EU_KEY, US_KEY).getElements())
                .extracting(Reply::getText)
                .containsExactly("b", "d");
        assertThat(scenario.runCommand("EXISTS", EU_KEY, US_KEY, "other").getText())
                .isEqualTo("2");
    }

    @Test
    void scanVisitsEveryPool() {
        List<String> keys = Stream.of("", "@eu:", "@us:", "@default:", "@eu")
                .flatMap(prefix -> IntStream.range(0, 20).mapToObj(number -> "{" + prefix + number + "}:k"))
                .toList();
        keys.forEach(key -> scenario.runCommand("SET", key, "1"));

        assertThat(scanKeys()).containsExactlyInAnyOrderElementsOf(keys);
        assertThat(scenario.runCommand("SCAN", "0", "MATCH", "{@us:7}*")
                        .getElement(1)
                        .getElements())
                .extracting(Reply::getText)
                .containsExactly("{@us:7}:k");
        List<String> callKeys = new ArrayList<>();
        String cursor = "0";
        do {
            Reply page = runPipeline("MULTIPLEX POOLS", "CALL 1 -1 0  SCAN " + cursor)
                    .getLast()
                    .getElement(2);
            cursor = page.getElement(0).getText();
            page.getElement(1).getElements().forEach(key -> callKeys.add(key.getText()));
        } while (!cursor.equals("0"));
        assertThat(callKeys).containsExactlyInAnyOrderElementsOf(keys);
    }

    @Test
    void unknownPoolIsAnErrorThatAbortsItsTransaction() {
        assertThat(scenario.runCommand("SET", "{@ue:1}", "1").getText()).isEqualTo("ERR unknown pool 'ue'");
        assertThat(scenario.runCommand("SCAN", Long.toString(3L << 47)).getText())
                .isEqualTo("ERR invalid cursor");
        assertThat(runPipeline("MULTIPLEX POOLS", "CALL 1 -1 0  GET {@ue:1}")
                        .getLast()
                        .getElement(2)
                        .getText())
                .isEqualTo("ERR unknown pool 'ue'");
        assertThat(runPipeline("MULTI", "SET {@ue:1} 1", "SET a 1", "EXEC")
                        .getLast()
                        .getText())
                .startsWith("EXECABORT");
        assertThat(runPipeline("WATCH {@ue:1}", "MULTI", "SET a 1", "EXEC")
                        .getLast()
                        .getText())
                .startsWith("EXECABORT");
        assertThat(scanKeys()).isEmpty();
    }

    @Test
    void multiplexingClientMustKnowPools() {
        assertThat(scenario.runCommand("MULTIPLEX").getText()).contains("needs the option POOLS");
        Reply handshake = scenario.runCommand("MULTIPLEX", "POOLS");
        assertThat(handshake.getElement(1).getText()).isEqualTo("2");
        assertThat(handshake.getElement(2).getElements())
                .flatExtracting(Reply::getElements)
                .extracting(Reply::getText)
                .containsExactly("eu", "3", "us", "2");
    }

    @Test
    void prefixMeansNothingWithoutPools() {
        createCluster(2);

        assertThat(scenario.runCommand("SET", EU_KEY, "1").getText()).isEqualTo("OK");
        assertThat(scenario.runCommand("MULTIPLEX").getElements()).hasSize(2);
        assertThat(scenario.runCommand("SCAN", Long.toString(1L << 47)).getText())
                .isEqualTo("ERR invalid cursor");
        assertThat(getFailure(new AddPool(LATE_POOL))).contains("created without --pool");
        assertThat(scanKeys()).containsExactly(EU_KEY);
    }

    @Test
    void staleRouterLearnsAPoolFromAGroupAndKeepsThePipelineOrder() {
        addPoolUnknownToFirstRouter();

        assertThat(runPipeline("GET {@late:1}", "SET {@late:1} second", "PING", "GET {@late:1}"))
                .extracting(Reply::getText)
                .containsExactly("first", "OK", "PONG", "second");
    }

    @Test
    void staleRouterScansAPoolThatItDidNotKnow() {
        addPoolUnknownToFirstRouter();

        assertThat(scanKeys()).containsExactly("{@late:1}");
    }

    @Test
    void staleRouterCountsAPoolThatItDidNotKnowInPipelineOrder() {
        addPoolUnknownToFirstRouter();

        assertThat(runPipeline("SET a 1", "DBSIZE", "SET b 1", "DBSIZE"))
                .extracting(Reply::getText)
                .containsExactly("OK", "2", "OK", "3");
    }

    @Test
    void staleRouterCountsAPoolThatItDidNotKnowInASession() {
        addPoolUnknownToFirstRouter();

        assertThat(scenario.runCommand("SESSION", "NEW", "DBSIZE").getElement(1).getText())
                .isEqualTo("1");
    }

    @Test
    void groupWithOnlyTheProposalConfirmsNothing() {
        scenario.router.getRouter().setIgnoringMapUpdates(true);
        scenario.network.dropMessages(Scenario.hasReceiver(scenario.getPrimary(0))
                .and(envelope -> envelope.message() instanceof PoolNotice notice
                        && notice.pools().proposal() == null));
        completeCommand(new AddPool(new PoolSpecification("late", 1, ODD_REGION)));

        assertThat(scenario.runCommand("GET", "{@late:1}")).isEqualTo(Reply.DISCONNECTED);
        assertThat(scenario.runCall("", "GET", "{@late:1}").getText()).startsWith("TRYAGAIN");
        assertThat(scanKeys()).singleElement().isEqualTo(Reply.DISCONNECTED.getText());
    }

    @Test
    void isolatedRouterDoesNotRefuseAName() {
        scenario.network.isolateHosts(List.of(scenario.router));

        assertThat(scenario.runCommand("GET", "{@late:1}")).isEqualTo(Reply.DISCONNECTED);
        assertThat(scenario.runCall("", "GET", "{@late:1}").getText()).startsWith("TRYAGAIN");
    }

    /** Also moves the shard of its key away from its first owner, and stops the coordinators. */
    private void addPoolUnknownToFirstRouter() {
        RouterHost otherRouter = cluster.getRouters().getLast();
        scenario.router.getRouter().setIgnoringMapUpdates(true);
        completeCommand(new AddPool(LATE_POOL));
        scenario.retryUntilSuccess(callback ->
                RouterConnection.sendSingleCommand(otherRouter, List.of("SET", "{@late:1}", "first"), callback));
        int shardId = otherRouter.getRouter().getPools().computeShardId("{@late:1}".getBytes(UTF_8));
        scenario.completeMove(shardId, 1 - scenario.fetchShard(shardId).groupId());
        cluster.getCoordinators().forEach(Host::killProcess);
        assertThat(scenario.router.getRouter().getPools().findPoolByName("late"))
                .isNull();
    }

    private List<Reply> runPipeline(String... lines) {
        RouterConnection connection = new RouterConnection(scenario.router);
        List<Reply> replies = new ArrayList<>();
        Stream.of(lines).forEach(line -> connection.sendCommand(List.of(line.split(" ", -1)), replies::add));
        scenario.runUntil(() -> replies.size() == lines.length);
        return replies;
    }
}
