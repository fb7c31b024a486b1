package io.shardgate.commands;

import static io.shardgate.commands.InMemoryShard.RETENTION_MILLIS;
import static io.shardgate.commands.InMemoryShard.START_MILLIS;
import static io.shardgate.commands.InMemoryShard.encodeArguments;
import static io.shardgate.commands.InMemoryShard.formatReply;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.protocol.RequestIds;
import io.shardgate.protocol.command.CommandTable;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.protocol.command.InternalCommands;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class RequestCancellationTest {
    private static final String UUID = createUuid(START_MILLIS);

    private final InMemoryShard shard = new InMemoryShard();

    static Stream<Arguments> streamEquivalentIds() {
        return Stream.of(
                        List.of("order-1", "permanent:order-1", "permanent:permanent:order-1"),
                        List.of(UUID, "permanent:" + UUID.toUpperCase(Locale.ROOT), "permanent:permanent:" + UUID))
                .flatMap(forms ->
                        forms.stream().flatMap(first -> forms.stream().map(second -> Arguments.of(first, second))));
    }

    @ParameterizedTest
    @MethodSource("streamEquivalentIds")
    void cancelledIdNeverRuns(String writeId, String namedId) {
        assertThat(shard.runLine("CANCELREQUEST {p}a " + namedId)).isEqualTo(":1");

        assertThat(runWrite(writeId, "INCR {p}b")).isEqualTo("-REQIDREUSED the request ID was cancelled");
        assertThat(shard.runLine("CANCELREQUEST {p}c " + writeId)).isEqualTo(":1");
        assertThat(shard.runLine("GETREPLY {p}a " + namedId)).isEqualTo("_");
        assertThat(shard.sequence).isEqualTo(1);
        assertThat(runWrite(writeId, "INCR {q}b")).isEqualTo(":1");
    }

    @ParameterizedTest
    @MethodSource("streamEquivalentIds")
    void executedIdKeepsItsReply(String writeId, String namedId) {
        assertThat(shard.runLine("GETREPLY {p}a " + namedId)).isEqualTo("_");
        assertThat(runWrite(writeId, "INCRBY {p}b 7")).isEqualTo(":7");

        assertThat(shard.runLine("CANCELREQUEST {p}a " + namedId)).isEqualTo(":0");
        assertThat(shard.runLine("GETREPLY {p}a " + namedId)).isEqualTo("*1 :7");
        assertThat(shard.runLine("GETREPLY {q}a " + namedId)).isEqualTo("_");
        assertThat(runWrite(writeId, "INCRBY {p}b 7")).isEqualTo(":7");
    }

    @Test
    void cancellationMayHaveTheIdThatItCancels() {
        assertThat(runWrite("id", "CANCELREQUEST k id")).isEqualTo(":1");
        assertThat(runWrite("id", "CANCELREQUEST k id")).isEqualTo(":1");
        assertThat(runWrite("id", "INCR k")).startsWith("-REQIDREUSED");
    }

    @Test
    void expiredIdIsNotReportedAsUnused() {
        runWrite(UUID, "INCR k");
        shard.timeMillis += 2 * RETENTION_MILLIS;
        shard.expireRequestIds();

        assertThat(shard.runLine("CANCELREQUEST k " + UUID)).startsWith("-REQIDEXPIRED");
        assertThat(shard.runLine("GETREPLY k " + UUID)).isEqualTo("_");
    }

    @Test
    void batchDoesNotRunACancelledId() {
        shard.runLine("CANCELREQUEST k b");

        assertThat(formatReply(runWrite(UUID, createBatch()))).startsWith("-UNBATCH");
        assertThat(shard.runLine("GET k")).isEqualTo("_");
    }

    @Test
    void routerCancelsABatchAndLeavesItsCallersIdsUnused() {
        shard.runLine("SET k 5");

        byte[] reply = runWrite(UUID, InternalCommands.createCancellation(createBatch()));

        assertThat(InternalCommands.isCancellationFinal(reply)).isTrue();
        assertThat(formatReply(runWrite(UUID, createBatch()))).startsWith("-REQIDREUSED");
        assertThat(runWrite("b", "INCR k")).isEqualTo(":6");
    }

    @Test
    void routersCancellationIsFinalUnlessTheIdMayStillBeAccepted() {
        DataCommand cancellation = InternalCommands.createCancellation(parseLine("INCR k"));
        runWrite(UUID, "INCR k");

        assertThat(InternalCommands.isCancellationFinal(runWrite(UUID, cancellation)))
                .isTrue();
        assertThat(InternalCommands.isCancellationFinal(runWrite(createUuid(1), cancellation)))
                .isTrue();
        assertThat(InternalCommands.isCancellationFinal(runWrite(createUuid(2 * START_MILLIS), cancellation)))
                .isFalse();
        assertThat(shard.runLine("GET k")).isEqualTo("$1 1");
    }

    @Test
    void refusesInvalidUses() {
        assertThatThrownBy(() -> parseLine("TXN 3 CANCELREQUEST k id")).hasMessageContaining("inside a transaction");
        assertThatThrownBy(() -> CommandTable.parseQueuedCommand(encodeArguments("GETREPLY", "k", "id")))
                .hasMessageContaining("inside a transaction");
        assertThatThrownBy(() -> parseLine("GETREPLY k " + "x".repeat(129))).hasMessageContaining("129 bytes");
    }

    private static DataCommand createBatch() {
        return InternalCommands.createBatch(
                List.of(encodeArguments("a", "b")), List.of(parseLine("INCR k"), parseLine("INCR k")));
    }

    private static DataCommand parseLine(String commandLine) {
        return CommandTable.parseCommand(encodeArguments(commandLine.split(" ")));
    }

    private static String createUuid(long timeMillis) {
        return new String(RequestIds.generateUuidV7(timeMillis, new SplittableRandom(-1)), US_ASCII);
    }

    private String runWrite(String requestId, String commandLine) {
        return formatReply(runWrite(requestId, parseLine(commandLine)));
    }

    private byte[] runWrite(String requestId, DataCommand command) {
        return shard.runWrite(requestId.getBytes(US_ASCII), command.arguments()).reply();
    }
}
