package io.shardgate.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.MapMessage.OutageNotice;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Ordered commands while group 0, which has the key "b", is down. The keys "a" and "d" are in group 1. */
class GroupOutageTest {
    private final Scenario scenario = new Scenario(2, 2);
    private final List<StorageHost> members = scenario.cluster.getGroupHosts(0);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pipelineWaitsFifteenSecondsAndLaterOnesFailAtOnce(boolean isPrimaryRunning) {
        scenario.runCommand("SET", "{b}:lock", "1");
        List<StorageHost> paused =
                isPrimaryRunning ? List.of(scenario.getSyncFollower(0), scenario.getAsyncFollower(0)) : members;
        paused.forEach(host -> host.setPaused(true));
        List<Reply> replies = scenario.startPipeline("SET {b}:save 1", "DEL {b}:lock", "INCR a");
        scenario.runForMillis(14_000);
        assertThat(replies).isEmpty();
        scenario.runForMillis(6_000);
        assertThat(listFirstWords(replies)).containsExactly("TIMEOUT", "CLUSTERDOWN", "1");

        List<Reply> laterReplies = scenario.startPipeline("MGET a b", "DEL {b}:lock", "INCR a", "INCR d");
        scenario.runForMillis(50);
        assertThat(listFirstWords(laterReplies)).containsExactly("CLUSTERDOWN", "CLUSTERDOWN", "CLUSTERDOWN", "1");

        paused.forEach(host -> host.setPaused(false));
        scenario.checkRecovery();
        assertThat(scenario.runCommand("GET", "{b}:lock").getText()).isEqualTo("1");
    }

    /** The pipeline is longer than the router's window, and begins before the outage is known. */
    @ParameterizedTest
    @CsvSource({"0, 15600, CLUSTERDOWN", "1500, 1600, TIMEOUT"})
    void longPipelineOfReadsOfSeveralSlotsWaitsOnlyOnce(long orderedTimeoutMillis, long waitMillis, String errorCode) {
        Scenario singleGroup = new Scenario(
                1,
                ClusterSettings.createDefault(1, 1, 16),
                cluster -> cluster.getRouters().getFirst().setOrderedTimeout(orderedTimeoutMillis));
        singleGroup.submitDeposit();
        singleGroup.cluster.getGroupHosts(0).subList(0, 2).forEach(StorageHost::killProcess);

        List<Reply> replies = singleGroup.startPipeline(IntStream.range(0, 400)
                .mapToObj(index -> "MGET {p%d}:name {q%d}:level".formatted(index, index))
                .toArray(String[]::new));
        singleGroup.runForMillis(waitMillis);

        assertThat(listFirstWords(replies)).hasSize(400).containsOnly(errorCode);
    }

    @ParameterizedTest
    @CsvSource({"0, 20000, CLUSTERDOWN", "1500, 1600, TIMEOUT"})
    void longPipelineOfReadsWithASharedSlotWaitsOnlyOnce(long orderedTimeoutMillis, long waitMillis, String errorCode) {
        scenario.router.killProcess();
        scenario.router.setOrderedTimeout(orderedTimeoutMillis);
        scenario.router.startProcess();
        scenario.submitDeposit();
        members.subList(0, 2).forEach(StorageHost::killProcess);

        List<Reply> replies = scenario.startPipeline(IntStream.range(0, 400)
                .mapToObj(index -> "MGET {b}:%d {p%d}:name {q%d}:level".formatted(index, index, index))
                .toArray(String[]::new));
        scenario.runForMillis(waitMillis);

        assertThat(listFirstWords(replies)).hasSize(400).containsOnly(errorCode);
    }

    @Test
    void groupThatOnlyTheCoordinatorsCannotReachKeepsServing() {
        members.forEach(scenario::cutFromCoordinators);
        List<Envelope> notices = scenario.recordMessages(Scenario.hasType(OutageNotice.class));

        for (int count = 1; count <= 300; count++) {
            assertThat(scenario.runCommand("INCR", "b").getText()).isEqualTo(Integer.toString(count));
            scenario.runForMillis(100);
        }

        assertThat(notices).isNotEmpty();
    }

    @Test
    void delayedWriteIsCancelledAfterItsOrderedTimeout() {
        scenario.router.killProcess();
        scenario.router.setOrderedTimeout(200);
        scenario.router.startProcess();
        scenario.submitDeposit();
        RouterConnection connection = new RouterConnection(scenario.router);
        Function<String, Reply> setValue =
                value -> scenario.awaitResult(callback -> connection.sendCommand(List.of("SET", "b", value), callback));
        assertThat(setValue.apply("first").getText()).isEqualTo("OK");
        Predicate<Envelope> isOldWrite = envelope -> envelope.message() instanceof DataRequest request
                && Stream.of(request.arguments()).anyMatch(argument -> Arrays.equals(argument, "old".getBytes(UTF_8)));
        List<Envelope> oldWrites = scenario.recordMessages(isOldWrite);
        Fault loss = scenario.network.dropMessages(isOldWrite);

        assertThat(setValue.apply("old").getText()).startsWith("TIMEOUT");
        assertThat(setValue.apply("new").getText()).isEqualTo("OK");

        loss.endFault();
        String requestId = new String(((DataRequest) oldWrites.getFirst().message()).requestId(), UTF_8);
        assertThat(scenario.runCall(requestId, "SET", "b", "old").isError()).isTrue();
        assertThat(scenario.runCommand("GET", "b").getText()).isEqualTo("new");
    }

    private static List<String> listFirstWords(List<Reply> replies) {
        return replies.stream().map(reply -> reply.getText().split(" ", 2)[0]).toList();
    }
}
