package io.shardgate.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.Message;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.protocol.admission.TrafficClass;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands whose execution outlasts the router's timeout. A stalled worker lane makes an execution long. */
class LongCommandTest {
    private static final String[] SLOW_READ = "TXN 2 GET {t}gold 4 SCAN 0 MATCH {t}*".split(" ", -1);

    private static final List<String> HANDSHAKE = List.of("MULTIPLEX", "POOLS", "ENTRIES");

    private final Scenario scenario = new Scenario(1, 1);

    @Test
    void retryGetsTheResultOfAReadThatOutlastsEachTimeout() {
        scenario.runCommand("SET", "{t}gold", "500");
        assertThat(runWithStalledWorkers(SLOW_READ).getText()).startsWith("TRYAGAIN");
        scenario.runCommand("SET", "other", "1");

        Reply reply = runWithStalledWorkers(SLOW_READ);

        assertThat(reply.isError()).as("reply=%s", reply).isFalse();
        assertThat(reply.getElement(1).getElement(0).getText()).isEqualTo("500");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SET {t}gold 400", "SET {t}shield 1", "DEL {t}sword"})
    void retryDoesNotGetAResultWhoseRowsHaveChanged(String write) {
        scenario.runCommand("SET", "{t}gold", "500");
        scenario.runCommand("SET", "{t}sword", "1");
        runWithStalledWorkers(SLOW_READ);
        String formerReply = scenario.runCommand(SLOW_READ).toString();
        assertThat(scenario.runCommand(SLOW_READ)).hasToString(formerReply);

        scenario.runCommand(write.split(" ", -1));

        Reply reply = scenario.runCommand(SLOW_READ);
        assertThat(reply.isError()).isFalse();
        assertThat(reply.toString()).isNotEqualTo(formerReply);
    }

    @Test
    void slowReadOfAConstantlyChangingKeySucceeds() {
        scenario.runCommand("SET", "{t}gold", "0");
        List<Fault> stalls = stallWorkers();
        List<Reply> replies = scenario.startPipeline(String.join(" ", SLOW_READ));
        for (int index = 1; index < 10; index++) {
            scenario.runForMillis(1_000);
            scenario.runCommand("SET", "{t}gold", String.valueOf(index));
        }
        assertThat(replies).isEmpty();

        stalls.forEach(Fault::endFault);

        assertThat(scenario.awaitFirst(replies).getElement(1).getElement(0).getText())
                .matches("[0-9]");
    }

    /** Another read must see the write before it, so only an attempt with the same ID may get an earlier result. */
    @Test
    void slowCallOfAConstantlyChangingKeySucceeds() {
        List<Reply> replies = new ArrayList<>();
        for (int index = 0; index < 5; index++) {
            scenario.runCommand("SET", "{t}gold", String.valueOf(index));
            replies.add(runAttemptWithStalledWorkers(HANDSHAKE, "77", SLOW_READ));
        }

        assertThat(replies.getFirst().getText()).startsWith("TRYAGAIN");
        assertThat(replies.getLast().isError()).as("the last retry").isFalse();
        assertThat(replies.getLast().getElement(1).getElement(0).getText()).matches("[0-3]");
        scenario.runCommand("SET", "{t}gold", "5");
        for (String readId : List.of("", "78")) {
            assertThat(scenario.runCall(HANDSHAKE, readId, SLOW_READ)
                            .getElement(1)
                            .getElement(0))
                    .hasToString("5");
        }
    }

    @Test
    void retryOfASlowCallEndsAfterOneOfItsKeysHasExpired() {
        scenario.runCommand("SET", "{t}gold", "500", "PX", "1000");
        StorageHost primary = scenario.getPrimary(0);
        byte[][] arguments =
                Stream.of(SLOW_READ).map(word -> word.getBytes(UTF_8)).toArray(byte[][]::new);
        long clusterId = scenario.router.getRouter().getClusterId();
        DataRequest read = new DataRequest(
                1,
                clusterId,
                0,
                1,
                primary.getStatus().term(),
                0,
                false,
                null,
                arguments,
                0,
                0,
                false,
                0,
                1_500,
                1_500,
                0,
                0,
                0,
                false,
                77);
        Fault stall = primary.getProcess().stallLane(WorkerLane.READ);
        List<Message> firstAnswers = scenario.sendProbe(primary, read);
        scenario.runForMillis(600);
        stall.endFault();
        assertThat(((DataReply) scenario.awaitFirst(firstAnswers)).reply())
                .asString()
                .contains("500");
        scenario.runForMillis(1_000);

        Message answer = scenario.awaitFirst(scenario.sendProbe(primary, read));

        assertThat(answer)
                .isInstanceOfSatisfying(
                        DataReply.class,
                        reply -> assertThat(reply.reply()).asString().doesNotContain("500"));
    }

    /** A library of 0.3.0 sends no read ID, so each attempt must see the write before it, and must be answered within the timeout. */
    @Test
    @ExpectedFailure("the last retry")
    void slowCallOfAConstantlyChangingKeySucceedsWithoutAReadId() {
        List<Reply> replies = new ArrayList<>();
        for (int index = 0; index < 5; index++) {
            scenario.runCommand("SET", "{t}gold", String.valueOf(index));
            replies.add(runAttemptWithStalledWorkers(List.of("MULTIPLEX", "POOLS"), "", SLOW_READ));
        }

        assertThat(replies.getLast().isError()).as("the last retry").isFalse();
    }

    /** The long write reads a counter of another hash tag of its slot, which may change before or after the tail is freed. */
    @ParameterizedTest
    @CsvSource({"-1,2", "0,3", "150,3"})
    void longWriteAndOtherWritesOfSeveralTailsAllSucceed(int conflictingIndex, String expectedCount) {
        String counterKey = SlowWriteTest.findKeyInSlotOf("save");
        scenario.runCommand("INCR", counterKey);
        List<String> write = new ArrayList<>(List.of("TXN", "1102", "HDEL", "save"));
        write.addAll(listLongNames(""));
        write.addAll(List.of("2", "INCR", counterKey));
        Fault stall = scenario.getPrimary(0).getProcess().stallLane(WorkerLane.WRITE);
        assertThat(scenario.runCall("save-1", write.toArray(String[]::new)).getText())
                .startsWith("TIMEOUT");

        for (int index = 0; index < 300; index++) {
            if (index == conflictingIndex) {
                assertThat(scenario.runCommand("INCR", counterKey).getText()).isEqualTo("2");
            }
            writeOtherValues(8);
        }
        stall.endFault();
        scenario.runForMillis(1_000);

        assertThat(scenario.runCommand("GET", counterKey).getText()).isEqualTo(expectedCount);
        scenario.checkRecovery();
    }

    @Test
    void writesThatWaitForALongWriteDisplaceNoOtherPlayer() {
        scenario.runCommand("SET", "other", "1");
        String value = "x".repeat(15_000);
        scenario.getPrimary(0).getProcess().stallLane(WorkerLane.WRITE);
        scenario.runCommand("SET", "{t}save", value.repeat(4));

        for (int index = 0; index < 3_000; index++) {
            RouterConnection.sendSingleCommand(scenario.router, List.of("SET", "{t}" + index, value), _ -> {});
            scenario.runForMillis(index % 10 == 0 ? 1 : 0);
        }

        assertThat(scenario.runCommand("SET", "other", value).getText()).isEqualTo("OK");
    }

    @Test
    void smallCacheMissDoesNotWaitForBulkReads() {
        StorageHost primary = scenario.getPrimary(0);
        primary.getProcess().stallLane(WorkerLane.BULK_READ);
        List<List<Message>> bulkAnswers = IntStream.range(0, 100)
                .mapToObj(index -> probeRead(primary, "save" + index, TrafficClass.BULK))
                .toList();

        Message answer = scenario.awaitFirst(probeRead(primary, "gold", TrafficClass.INTERACTIVE));

        assertThat(answer).isInstanceOf(DataReply.class);
        assertThat(bulkAnswers).allMatch(List::isEmpty);
    }

    @Test
    void longReadCachesNoOutdatedRecord() {
        scenario.runCommand("SET", "{t}gold", "500");
        scenario.runForMillis(1_000);
        List<String> read = new ArrayList<>(List.of("EXISTS", "{t}gold"));
        read.addAll(listLongNames("{t}"));
        List<Fault> stalls = List.of(
                scenario.getSyncFollower(0).getProcess().stallLane(WorkerLane.READ),
                scenario.getAsyncFollower(0).getProcess().stallLane(WorkerLane.READ));
        scenario.runCommand(read.toArray(String[]::new));
        scenario.runCommand("SET", "{t}gold", "400");
        writeOtherValues(2_000);

        stalls.forEach(Fault::endFault);
        scenario.runForMillis(1_000);

        for (int index = 0; index < 20; index++) {
            assertThat(scenario.runCommand("GET", "{t}gold").getText()).isEqualTo("400");
        }
    }

    /** The long write reads a row from the store, which then changes, and leaves the tail and the cache. */
    @Test
    void longWriteCachesNoOutdatedRecord() {
        String goldKey = SlowWriteTest.findKeyInSlotOf("save");
        scenario.runCommand("SET", goldKey, "500");
        writeOtherValues(2_000);
        scenario.runForMillis(1_000);
        List<String> write = new ArrayList<>(List.of("TXN", "1102", "HDEL", "save"));
        write.addAll(listLongNames(""));
        write.addAll(List.of("2", "GET", goldKey));
        Fault stall = scenario.getPrimary(0).getProcess().stallLane(WorkerLane.WRITE);
        scenario.runCall("save-1", write.toArray(String[]::new));
        scenario.runCommand("SET", goldKey, "400");
        writeOtherValues(2_000);

        stall.endFault();
        scenario.runForMillis(1_000);

        assertThat(scenario.runCommand("INCR", goldKey).getText()).isEqualTo("401");
    }

    /** Returns so many bytes that a command with them starts beyond the ordinary size class. */
    private static List<String> listLongNames(String prefix) {
        return Collections.nCopies(1_100, prefix + "n".repeat(4_000));
    }

    private List<Message> probeRead(StorageHost host, String key, TrafficClass trafficClass) {
        byte[][] arguments = {"GET".getBytes(UTF_8), key.getBytes(UTF_8)};
        long clusterId = scenario.router.getRouter().getClusterId();
        long term = host.getStatus().term();
        return scenario.sendProbe(
                host,
                new DataRequest(
                        1,
                        clusterId,
                        0,
                        1,
                        term,
                        0,
                        false,
                        null,
                        arguments,
                        0,
                        0,
                        false,
                        trafficClass.createFlowId(0),
                        0));
    }

    private void writeOtherValues(int writeCount) {
        for (int index = 0; index < writeCount; index++) {
            assertThat(scenario.runCommand("SET", "other:" + index, "x".repeat(20_000))
                            .getText())
                    .as("another player's write")
                    .isEqualTo("OK");
        }
    }

    private Reply runWithStalledWorkers(String... command) {
        return runAttemptWithStalledWorkers(HANDSHAKE, "", command);
    }

    private Reply runAttemptWithStalledWorkers(List<String> handshake, String readId, String... command) {
        List<Fault> stalls = stallWorkers();
        Reply reply = scenario.runCall(handshake, readId, command);
        stalls.forEach(Fault::endFault);
        scenario.runForMillis(1_000);
        return reply;
    }

    private List<Fault> stallWorkers() {
        return scenario.cluster.getGroupHosts(0).stream()
                .map(host -> host.getProcess().stallLane(WorkerLane.READ))
                .toList();
    }
}
