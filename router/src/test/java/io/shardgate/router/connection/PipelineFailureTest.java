package io.shardgate.router.connection;

import static io.shardgate.core.message.DataMessage.RefusalReason.NO_SPACE;
import static io.shardgate.core.message.DataMessage.RefusalReason.THROTTLED;
import static io.shardgate.router.RouterFixture.formatCommand;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.shardgate.protocol.RespRequestException;
import io.shardgate.protocol.RespRequestParser;
import io.shardgate.router.RouterFixture;
import io.shardgate.testing.ExpectedFailure;
import java.util.Collections;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After an error in a pipeline, a client's repetition must neither reorder writes nor apply one twice. */
class PipelineFailureTest {
    enum Arrival {
        TOGETHER,
        WITH_GAPS,
        WITHOUT_GAPS
    }

    private final RouterFixture fixture = new RouterFixture();
    private final RecordingClient client = new RecordingClient(fixture.router);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            HINCRBY a gold -100 | -TIMEOUT
            MULTI,SET a 1,EXEC | -TIMEOUT
            SESSION NEW REQID order-1 HINCRBY a gold -100 | -TRYAGAIN
            HGET a gold | -TRYAGAIN
            """)
    void beginsWithTryAgainOnlyIfThePipelineIsSafeToResend(String laterCommands, String expectedPrefix) {
        client.sendCommands(("HGET b gold," + laterCommands).split(",", -1));
        fixture.sendReply(fixture.takeRequests().getLast(), ":900\r\n", 1);
        fixture.environment.advanceMillis(1_500);
        assertThat(client.takeOutput()).startsWith(expectedPrefix).endsWith(":900\r\n");
    }

    @Test
    void doesNotBeginWithTryAgainIfAResentReadWouldSeeALaterWrite() {
        client.sendCommands("GET b", "GET a", "SESSION NEW REQID claim-1 DEL a");
        fixture.sendReply(fixture.takeRequests().getLast(), "$5\r\nsword\r\n", 1);
        fixture.sendReply(fixture.takeOnlyRequest(), ":1\r\n", 2);
        fixture.environment.advanceMillis(1_500);
        assertThat(client.takeOutput()).startsWith("-TIMEOUT").contains("sword").endsWith(":1\r\n");
    }

    @Test
    void refusesTheUnparsedPlainWritesAfterALeadingTryAgain() {
        client.queueCommands(Collections.nCopies(100, "HGET b gold").toArray(String[]::new));
        client.queueCommands("HINCRBY a gold -100");
        client.parseQueuedCommands();
        fixture.environment.advanceMillis(1_500);
        client.parseQueuedCommands();
        assertThat(client.takeOutput()).matches("(-TRYAGAIN .*\r\n){101}");
        assertThat(fixture.takeRequests())
                .noneMatch(request -> request.message().requestId() != null);
    }

    @Test
    void waitsOnlyOnceForAnUnavailableGroup() {
        RouterFixture singleGroup = RouterFixture.createWithShardCount(16);
        RecordingClient pipeliningClient = new RecordingClient(singleGroup.router);
        pipeliningClient.queueCommands(
                IntStream.range(0, 2_000).mapToObj(index -> "GET " + index).toArray(String[]::new));
        pipeliningClient.parseQueuedCommands();
        singleGroup.environment.advanceMillis(1_500);
        pipeliningClient.parseQueuedCommands();
        assertThat(pipeliningClient.takeOutput().lines())
                .hasSize(2_000)
                .allMatch(reply -> reply.startsWith("-TRYAGAIN"));
        assertThat(pipeliningClient.sendCommands("GET 0")).isEmpty();
    }

    @Test
    void waitsOnlyOnceForAnUnavailableGroupWithReadsOfSeveralSlots() {
        RouterFixture singleGroup = RouterFixture.createWithShardCount(16);
        RecordingClient pipeliningClient = new RecordingClient(singleGroup.router);
        pipeliningClient.queueCommands(IntStream.range(0, 400)
                .mapToObj(index -> "MGET a" + index + " b" + index)
                .toArray(String[]::new));
        pipeliningClient.parseQueuedCommands();
        singleGroup.environment.advanceMillis(1_500);
        pipeliningClient.parseQueuedCommands();
        assertThat(pipeliningClient.takeOutput().lines()).hasSize(400);
    }

    @Test
    void doesNotBeginWithTryAgainWhileInputIsUnread() {
        client.sendCommands("HGET b gold");
        client.isInputPaused = true;
        fixture.environment.advanceMillis(1_500);
        assertThat(client.takeOutput()).startsWith("-TIMEOUT this command was not executed");
    }

    @Test
    void doesNotUnlockAfterARefusedSave() {
        client.sendCommands("SET {b}:save 1", "DEL {b}:lock");
        fixture.sendRefusal(fixture.takeOnlyRequest(), THROTTLED);
        assertThat(client.takeOutput()).matches("(-TRYAGAIN .*\r\n){2}");
        assertThat(fixture.takeRequests()).isEmpty();

        client.sendCommands("SET {b}:save 1", "DEL {b}:lock");
        assertThat(formatCommand(fixture.takeOnlyRequest())).isEqualTo("SET {b}:save 1");
    }

    /** A group that is short of space refuses the save, and would accept the deletion. */
    @Test
    void doesNotUnlockAfterASaveWithoutSpace() {
        client.sendCommands("SET {b}:save 1", "DEL {b}:lock");
        fixture.sendRefusal(fixture.takeOnlyRequest(), NO_SPACE);
        assertThat(client.takeOutput()).matches("-NOSPACE .*\r\n-TRYAGAIN .*\r\n");
        assertThat(fixture.takeRequests()).isEmpty();

        client.sendCommands("DEL {b}:lock");
        assertThat(formatCommand(fixture.takeOnlyRequest())).isEqualTo("DEL {b}:lock");
    }

    @Test
    void refusesTheUnparsedCommandsBehindARefusedWrite() {
        client.queueCommands(Collections.nCopies(100, "SET {b}:save 1").toArray(String[]::new));
        client.queueCommands("DEL {b}:lock", "SET a 1");
        client.parseQueuedCommands();
        fixture.sendRefusal(fixture.takeOnlyRequest(), THROTTLED);
        client.parseQueuedCommands();
        assertThat(client.takeOutput()).matches("-TIMEOUT .*\r\n(-TRYAGAIN .*\r\n){100}");
        assertThat(formatCommand(fixture.takeOnlyRequest())).isEqualTo("SET a 1");
    }

    @ParameterizedTest
    @CsvSource({"INCR b, false", "GET b, true"})
    void closesAfterAHugeFrameOnlyIfThePipelineIsSafeToResend(String command, boolean isCloseExpected) {
        client.sendCommands(command);
        client.connection.handleRefusedFrame(catchThrowableOfType(
                RespRequestException.class,
                () -> new RespRequestParser().parseRequest(Unpooled.copiedBuffer("*2000000\r\n", ISO_8859_1))));
        fixture.sendReply(fixture.takeOnlyRequest(), ":1\r\n", 1);
        assertThat(client.takeOutput()).startsWith(":1\r\n-TOOLARGE");
        assertThat(client.isClosed).isEqualTo(isCloseExpected);
    }

    @Test
    void answersARequestWithTwoOversizedValuesOnce() {
        client.sendCommands("SET b 1");
        RespRequestParser parser = new RespRequestParser();
        ByteBuf input = Unpooled.copiedBuffer(
                "*3\r\n$3\r\nSET\r\n$9000000\r\n" + "x".repeat(9_000_000) + "\r\n$600000000\r\n", ISO_8859_1);
        while (input.isReadable()) {
            client.connection.handleRefusedFrame(
                    catchThrowableOfType(RespRequestException.class, () -> parser.parseRequest(input)));
        }
        fixture.sendReply(fixture.takeOnlyRequest(), "+OK\r\n", 1);
        assertThat(client.sendCommands("PING")).matches("\\+OK\r\n-TOOLARGE .*\r\n\\+PONG\r\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"MULTI,WATCH b", "WATCH,MULTI"})
    void doesNotRunExecAfterARefusedWatch(String commands) {
        assertThat(client.sendCommands((commands + ",SET b 1,EXEC").split(",", -1)))
                .contains("-EXECABORT");
        assertThat(fixture.takeRequests()).isEmpty();
    }

    /** The client cannot have reacted to an error that still waits behind an earlier reply. */
    @Test
    void doesNotUnlockBeforeTheRefusalOfADiscardedSaveIsWritten() throws RespRequestException {
        client.sendCommands("GET a");
        fixture.takeOnlyRequest();
        RespRequestParser parser = new RespRequestParser();
        assertThat(parser.parseRequest(Unpooled.copiedBuffer("*3\r\n$3\r\nSET\r\n", ISO_8859_1)))
                .isNull();
        client.connection.handleRefusedFrame(parser.discardRequest("TRYAGAIN no memory"));
        client.sendCommands("DEL {b}:lock");
        assertThat(fixture.takeRequests()).isEmpty();
    }

    @Test
    void doesNotUnlockWhileTheRefusalWaitsForTheSocket() {
        client.sendCommands("SET {b}:save 1");
        client.hasUnsentOutput = true;
        fixture.sendRefusal(fixture.takeOnlyRequest(), THROTTLED);
        assertThat(client.sendCommands("DEL {b}:lock")).matches("(-TRYAGAIN .*\r\n){2}");
    }

    /** A refused unlock does not prolong the refusals. */
    @Test
    void refusesADelayedUnlockForOneSecondOnAConnectionThatPipelines() {
        client.sendCommands("SET {b}:save 1", "SET {b}:log 1");
        fixture.sendRefusal(fixture.takeOnlyRequest(), THROTTLED);
        fixture.environment.advanceMillis(900);
        assertThat(client.sendCommands("DEL {b}:lock")).matches("(-TRYAGAIN .*\r\n){3}");
        client.sendCommands("GET {b}:save");
        fixture.sendReply(fixture.takeOnlyRequest(), "_\r\n", 1);
        fixture.environment.advanceMillis(100);
        client.sendCommands("SET {b}:save 2");
        assertThat(formatCommand(fixture.takeOnlyRequest())).isEqualTo("SET {b}:save 2");
    }

    /** The retry begins with a further save, which the router takes for the delayed rest of the failed pipeline. */
    @ParameterizedTest
    @CsvSource({
        "false, TOGETHER",
        "true, TOGETHER",
        "false, WITH_GAPS",
        "true, WITH_GAPS",
        "false, WITHOUT_GAPS",
        "true, WITHOUT_GAPS"
    })
    void doesNotRunARetryBehindARefusedSaveOfItsOwnPipeline(boolean usesRequestIds, Arrival arrival) {
        String[] commands = Stream.of(
                        "HSET {b}:items sword 1", "HSET {b}:items shield 1", "SET {b}:save 1", "DEL {b}:lock")
                .map(command -> usesRequestIds ? "SESSION NEW REQID id" + command.hashCode() + " " + command : command)
                .toArray(String[]::new);
        client.sendCommands(commands[2], commands[3]);
        fixture.sendRefusal(fixture.takeOnlyRequest(), THROTTLED);

        client.hasIncompleteRequest = arrival == Arrival.WITHOUT_GAPS;
        if (arrival == Arrival.TOGETHER) {
            client.sendCommands(commands);
        } else {
            Stream.of(commands).forEach(client::sendCommands);
        }
        assertThat(fixture.takeRequests()).isEmpty();

        client.hasIncompleteRequest = false;
        fixture.environment.advanceMillis(1_000);
        client.sendCommands(commands);
        assertThat(formatCommand(fixture.takeOnlyRequest())).isEqualTo("HSET {b}:items sword 1");
    }

    /** The router remembers only 16 failed writes of a slot, so it refuses the retries of the further saves. */
    @Test
    void doesNotUnlockBehindTheRefusedRetriesOfALongPipeline() {
        String[] saves = IntStream.range(0, 20)
                .mapToObj(index -> "SET {b}:" + index + " 1")
                .toArray(String[]::new);
        client.queueCommands(saves);
        client.sendCommands("DEL {b}:lock");
        client.hasIncompleteRequest = true;
        fixture.sendRefusal(fixture.takeOnlyRequest(), THROTTLED);

        for (String save : saves) {
            client.sendCommands(save);
            fixture.takeRequests().forEach(request -> fixture.sendReply(request, "+OK\r\n", 1));
        }

        assertThat(client.sendCommands("DEL {b}:lock")).startsWith("-TRYAGAIN");
    }

    @Test
    void keepsRefusingDelayedUnlocksAcrossAMigration() {
        client.sendCommands("SET {b}:save 1", "SET {b}:log 1");
        fixture.sendRefusal(fixture.takeOnlyRequest(), THROTTLED);
        assertThat(client.connection.isHoldingSlots()).isTrue();
        fixture.environment.advanceMillis(1_000);
        assertThat(client.connection.isHoldingSlots()).isFalse();
        ClientConnection successor = client.connection.prepareSuccessor().apply(fixture.router, client);

        successor.handleCommand(RouterFixture.splitArguments("SET {b}:save 2"));
        fixture.sendRefusal(fixture.takeOnlyRequest(), THROTTLED);
        successor.handleInputArrival();
        successor.handleCommand(RouterFixture.splitArguments("DEL {b}:lock"));

        assertThat(client.takeOutput()).matches("(-TRYAGAIN .*\r\n){4}");
    }

    @Test
    void refusesADelayedUnlockBehindASaveThatGuardsTheLock() {
        client.sendCommands("TXN 3 REQUIREVERSION {b}:lock 1 3 SET {b}:save 1", "PING");
        fixture.sendRefusal(fixture.takeOnlyRequest(), THROTTLED);

        client.sendCommands("DEL {b}:lock");

        assertThat(fixture.takeRequests()).isEmpty();
    }

    @Test
    void refusesADelayedUnlockBehindADiscardedSave() throws RespRequestException {
        client.sendCommands("GET a", "PING");
        fixture.sendReply(fixture.takeOnlyRequest(), "_\r\n", 1);
        RespRequestParser parser = new RespRequestParser();
        assertThat(parser.parseRequest(Unpooled.copiedBuffer("*3\r\n$3\r\nSET\r\n$1\r\nb\r\n", ISO_8859_1)))
                .isNull();
        client.connection.handleRefusedFrame(parser.discardRequest("TRYAGAIN no memory"));

        client.sendCommands("DEL {b}:lock");
        client.sendCommands("SET a 1");

        assertThat(formatCommand(fixture.takeOnlyRequest())).isEqualTo("SET a 1");
    }

    @Test
    void doesNotRunARepeatedUnlockThatTheHoldHasRefused() {
        client.sendCommands("SET {b}:save 1", "PING");
        fixture.sendRefusal(fixture.takeOnlyRequest(), THROTTLED);

        Stream.of("DEL {b}:lock", "SET {b}:save 1", "DEL {b}:lock").forEach(client::sendCommands);

        assertThat(fixture.takeRequests()).map(RouterFixture::formatCommand).doesNotContain("DEL {b}:lock");
    }

    @Test
    void holdsTheSlotOfASaveThatWasRefusedForAnotherSlotsTimeout() {
        client.sendCommands("GET c");
        client.queueCommands("SET {b}:save 1", "PING");
        fixture.environment.advanceMillis(1_500);
        client.parseQueuedCommands();
        fixture.takeRequests();

        client.sendCommands("DEL {b}:lock");

        assertThat(fixture.takeRequests()).isEmpty();
    }

    @Test
    void holdsTheSlotOfASaveBehindARefusedReadInASecondOutage() {
        client.sendCommands("SET {b}:lock 1", "PING");
        fixture.sendRefusal(fixture.takeOnlyRequest(), THROTTLED);
        fixture.environment.advanceMillis(1_500);
        client.sendCommands("GET c");
        client.queueCommands("GET {b}:lock", "SET {b}:save 1");
        fixture.environment.advanceMillis(1_500);
        client.parseQueuedCommands();
        fixture.takeRequests();

        client.sendCommands("DEL {b}:lock");

        assertThat(fixture.takeRequests()).isEmpty();
    }

    /** This input equals a failed write and a retry that puts another write ahead of it, whose next retry must be able to run. */
    @Test
    @ExpectedFailure("the requests after the hold")
    void refusesAnUnlockWhoseSaveWasRefusedAtTheEndOfTheHold() {
        client.sendCommands("SET {b}:save 1", "PING");
        fixture.sendRefusal(fixture.takeOnlyRequest(), THROTTLED);
        client.sendCommands("DEL {b}:lock");
        fixture.environment.advanceMillis(995);
        client.sendCommands("SET {b}:save 1");
        fixture.environment.advanceMillis(10);

        client.sendCommands("DEL {b}:lock");

        assertThat(fixture.takeRequests())
                .map(RouterFixture::formatCommand)
                .as("the requests after the hold")
                .doesNotContain("DEL {b}:lock");
    }

    /** Few distinct writes make many of them resemble retries. */
    @Test
    void runsNoWriteThatWasReceivedBeforeAnEarlierErrorOfItsSlot() {
        int successCount = 0;
        for (int seed = 0; seed < 500; seed++) {
            Random random = new Random(seed);
            RouterFixture seedFixture = new RouterFixture();
            RecordingClient writer = new RecordingClient(seedFixture.router);
            long errorOffset = 0;
            long replyCount = 0;
            for (int stepIndex = 0; stepIndex < 200; stepIndex++) {
                switch (random.nextInt(7)) {
                    case 0, 1 -> {
                        int keyIndex = random.nextInt(3);
                        String prefix = seed % 2 == 0 ? "SESSION NEW REQID id" + keyIndex + " " : "";
                        writer.queueCommands(prefix + "SET {b}:" + keyIndex + " 1");
                        writer.hasIncompleteRequest = random.nextBoolean();
                    }
                    case 2, 3 -> writer.parseQueuedCommands();
                    case 4 -> seedFixture.environment.advanceMillis(random.nextInt(600));
                    case 5 ->
                        seedFixture.takeRequests().forEach(request -> seedFixture.sendRefusal(request, THROTTLED));
                    default ->
                        seedFixture
                                .takeRequests()
                                .forEach(request -> seedFixture.sendReply(
                                        request,
                                        formatCommand(request).startsWith("SET") ? "+OK\r\n" : "-UNBATCH\r\n",
                                        1));
                }
                for (String line : writer.takeOutput().lines().toList()) {
                    if (line.startsWith("-T")) {
                        replyCount++;
                        errorOffset = writer.getReceivedBytes();
                    } else if (line.equals("+OK")) {
                        successCount++;
                        assertThat(++replyCount)
                                .as("the write's offset with seed=%d", seed)
                                .isGreaterThan(errorOffset);
                    }
                }
            }
        }
        assertThat(successCount).isGreaterThan(500);
    }

    /** RESP does not mark the end of a pipeline, so this input equals an unlock that the client sends after the error. */
    @Test
    @ExpectedFailure("the requests after the refusal")
    void doesNotUnlockIfTheNetworkDelaysTheUnlockUntilTheRefusalIsWritten() {
        client.sendCommands("SET {b}:save 1");
        fixture.sendRefusal(fixture.takeOnlyRequest(), THROTTLED);
        client.sendCommands("DEL {b}:lock");
        assertThat(fixture.takeRequests()).as("the requests after the refusal").isEmpty();
    }
}
