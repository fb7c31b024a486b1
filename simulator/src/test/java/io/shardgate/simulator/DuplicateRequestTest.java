package io.shardgate.simulator;

import static io.shardgate.core.message.DataMessage.NO_SEQUENCE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataRefusal;
import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.message.Message;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.simulator.runtime.Fault;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Duplicates reach a storage node on other connections while their original waits for a stalled worker thread. */
class DuplicateRequestTest {
    private final Scenario scenario = new Scenario(1, 1);
    private Fault stall;

    @BeforeEach
    void stallWorkers() {
        scenario.runCommand("HSET", "player", "sword", "old");
        scenario.runForMillis(1_000);
        stall = scenario.getPrimary(0).getProcess().stallLane(WorkerLane.READ);
    }

    @Test
    void duplicatesOfAWriteShareOneExecution() {
        long startCount = getCount("shardgate_write_prefetches_total");
        List<List<Message>> answers = Stream.generate(() -> sendRequest(NO_SEQUENCE, "receipt", "INCR", "gold"))
                .limit(5)
                .toList();
        stall.endFault();

        assertThat(answers).map(this::awaitText).containsOnly(":1\r\n");
        assertThat(answers)
                .map(answer -> ((DataReply) answer.getFirst()).isDuplicate())
                .containsExactly(false, true, true, true, true);
        assertThat(getCount("shardgate_write_prefetches_total")).isEqualTo(startCount + 1);
    }

    @Test
    void otherCommandDoesNotGetTheReply() {
        List<Message> original = sendRequest(NO_SEQUENCE, "receipt", "INCR", "gold");
        List<Message> otherCommand = sendRequest(NO_SEQUENCE, "receipt", "DECR", "gold");
        stall.endFault();

        assertThat(List.of(awaitText(original), awaitText(otherCommand)))
                .filteredOn(text -> text.startsWith("-REQIDREUSED"))
                .hasSize(1);
    }

    @Test
    void duplicateWithAnInvalidTokenIsRefused() {
        sendRequest(NO_SEQUENCE, "receipt", "INCR", "gold");
        List<Message> duplicate = sendRequest(1L << 60, "receipt", "INCR", "gold");
        stall.endFault();

        assertThat(awaitText(duplicate)).isEqualTo(RefusalReason.BAD_TOKEN.name());
    }

    @Test
    void duplicateRunsIfItsOriginalIsRefused() {
        stall.endFault();
        Fault delay = scenario.network.holdMessages(Scenario.hasSender(scenario.getPrimary(0)));
        List<Message> original = sendRequest(1L << 60, "receipt", "INCR", "gold");
        List<Message> duplicate = sendRequest(NO_SEQUENCE, "receipt", "INCR", "gold");
        delay.endFault();

        assertThat(awaitText(original)).isEqualTo(RefusalReason.BAD_TOKEN.name());
        assertThat(awaitText(duplicate)).isEqualTo(":1\r\n");
    }

    @Test
    void duplicatesOfATokenReadShareOneExecution() {
        long startCount = getCount("shardgate_worker_reads_total");
        List<List<Message>> answers =
                Stream.generate(() -> sendRead(1)).limit(5).toList();
        stall.endFault();

        assertThat(answers).map(this::awaitText).allMatch(text -> text.contains("old"));
        assertThat(getCount("shardgate_worker_reads_total")).isEqualTo(startCount + 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void joinedReadSeesAWriteThatItsOriginalPrecedes(boolean hasToken) {
        List<Message> original = sendRead(1);
        scenario.runCommand("HSET", "player", "sword", "new");
        DataReply freshRead =
                (DataReply) scenario.awaitFirst(sendRequest(NO_SEQUENCE, null, "HGET", "player", "sword"));
        List<Message> duplicate = sendRead(hasToken ? freshRead.sequence() : NO_SEQUENCE);
        stall.endFault();

        assertThat(awaitText(original)).contains("old");
        assertThat(awaitText(duplicate)).contains("new");
    }

    @Test
    void duplicatesExpireWhileTheirOriginalsRun() {
        sendRead(1);
        sendRequest(NO_SEQUENCE, "receipt", "INCR", "gold");

        assertThat(List.of(sendRead(1), sendRequest(NO_SEQUENCE, "receipt", "INCR", "gold")))
                .map(this::awaitText)
                .containsOnly(RefusalReason.EXPIRED.name());
    }

    /** The read has too many fields for the event loop. */
    private List<Message> sendRead(long tokenSequence) {
        return sendRequest(tokenSequence, null, ("HMGET player sword" + " absent".repeat(4_000)).split(" "));
    }

    private List<Message> sendRequest(long tokenSequence, String requestId, String... command) {
        DataRequest request = new DataRequest(
                1,
                scenario.router.getRouter().getClusterId(),
                0,
                1,
                scenario.getRoute(0).term(),
                tokenSequence,
                false,
                requestId == null ? null : requestId.getBytes(UTF_8),
                Stream.of(command).map(text -> text.getBytes(UTF_8)).toArray(byte[][]::new),
                NO_SEQUENCE,
                0,
                false,
                0,
                400);
        List<Message> answers = scenario.sendProbe(scenario.getPrimary(0), request);
        scenario.runForMillis(10);
        return answers;
    }

    private String awaitText(List<Message> answers) {
        Message answer = scenario.awaitFirst(answers);
        return answer instanceof DataReply reply
                ? new String(reply.reply(), UTF_8)
                : ((DataRefusal) answer).reason().name();
    }

    private long getCount(String counterName) {
        return scenario.context.coverage().getCount(counterName);
    }
}
