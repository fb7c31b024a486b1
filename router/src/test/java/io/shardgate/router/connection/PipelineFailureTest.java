package io.shardgate.router.connection;

import static io.shardgate.core.message.DataMessage.RefusalReason.NO_SPACE;
import static io.shardgate.core.message.DataMessage.RefusalReason.THROTTLED;
import static io.shardgate.router.RouterFixture.formatCommand;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.message.DataMessage.RouteReply;
import io.shardgate.protocol.RespRequestException;
import io.shardgate.protocol.RespRequestParser;
import io.shardgate.router.RouterFixture;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No write runs behind one that was skipped, unless it arrives after that one's error was sent. */
class PipelineFailureTest {
    private static final String SAVE = "SET {b}:save 1";
    private static final String UNLOCK = "DEL {b}:lock";
    private static final String OK = "+OK\r\n";

    private final RouterFixture fixture = new RouterFixture();
    private final RecordingClient client = new RecordingClient(fixture.router);

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"NO_SPACE", "BAD_TOKEN"})
    void repeatsARefusedSaveUnderOneRequestIdBeforeItsDelayedUnlock(RefusalReason reason) {
        client.sendCommands(SAVE);
        var save = fixture.takeOnlyRequest();
        byte[] requestId = save.message().requestId();
        for (int round = 0; round < 200; round++) {
            fixture.sendRefusal(save, reason);
            assertThat(round == 100 ? client.sendCommands(UNLOCK) : client.takeOutput())
                    .isEmpty();
            var resends = fixture.answerProbesForMillis(100);
            assertThat(resends).hasSize(1);
            save = resends.getFirst();
            assertThat(save.message().requestId()).isEqualTo(requestId);
        }
        fixture.sendReply(save, OK, 1);

        assertThat(client.takeOutput()).isEqualTo(OK);
        assertThat(formatCommand(fixture.takeOnlyRequest())).isEqualTo(UNLOCK);
    }

    @ParameterizedTest
    @ValueSource(strings = {"GET b", SAVE, "SESSION NEW REQID order-1 SET b 1", "SESSION NEW GET b"})
    void waitsForAShardThatAnswersOnlyItsProbes(String command) {
        client.sendCommands(command);
        var request = fixture.takeOnlyRequest();
        for (int round = 0; round < 600; round++) {
            fixture.deliverMessage(
                    "a0",
                    new RouteReply(
                            RouterFixture.CLUSTER_ID,
                            RouterFixture.INITIAL_MAP.groups().getFirst()));
            fixture.answerProbesForMillis(100);
        }
        assertThat(client.takeOutput()).isEmpty();

        fixture.sendReply(request, OK, 1);

        assertThat(client.takeOutput()).endsWith(OK);
    }

    @Test
    void resendsAWriteThatAResponsivePrimaryDoesNotAnswer() {
        client.sendCommands(SAVE);
        var lost = fixture.takeOnlyRequest();
        fixture.environment.advanceMillis(2_000);
        assertThat(fixture.takeRequests()).isEmpty();

        fixture.deliverMessage(
                "a0",
                new RouteReply(
                        RouterFixture.CLUSTER_ID,
                        RouterFixture.INITIAL_MAP.groups().getFirst()));
        fixture.environment.advanceMillis(30);

        assertThat(fixture.takeOnlyRequest().message().requestId())
                .isEqualTo(lost.message().requestId());
    }

    /** A group that is short of space refuses the save, and would accept the deletion. */
    @Test
    void doesNotUnlockAfterASaveWithoutSpace() {
        client.sendCommands(SAVE, "GET {b}:save", UNLOCK);
        fixture.sendRefusal(fixture.takeOnlyRequest(), NO_SPACE);
        fixture.sendReply(fixture.takeOnlyRequest(), ":0\r\n", 1);

        assertThat(client.takeOutput()).matches("-NOSPACE .*\r\n:0\r\n-NOSPACE .*\r\n");
        assertThat(fixture.takeRequests()).isEmpty();
        client.sendCommands(UNLOCK);
        assertThat(formatCommand(fixture.takeOnlyRequest())).isEqualTo(UNLOCK);
        assertThat(client.connection.hasFailedWrites()).isFalse();
    }

    @Test
    void skipsTheUnparsedWritesOfTheSlot() {
        client.queueCommands(Collections.nCopies(100, SAVE).toArray(String[]::new));
        client.queueCommands(UNLOCK, "SET a 1");
        client.parseQueuedCommands();
        fixture.sendRefusal(fixture.takeOnlyRequest(), NO_SPACE);
        client.connection.handleFlush();
        client.parseQueuedCommands();

        assertThat(client.takeOutput()).matches("(-NOSPACE .*\r\n){101}");
        assertThat(formatCommand(fixture.takeOnlyRequest())).isEqualTo("SET a 1");
    }

    @Test
    void doesNotUnlockWhileTheErrorWaitsForAnEarlierReply() {
        client.sendCommands("GET a", SAVE);
        fixture.sendRefusal(fixture.takeRequests().getLast(), NO_SPACE);
        client.sendCommands(UNLOCK);

        assertThat(fixture.takeRequests()).isEmpty();
    }

    @Test
    void doesNotUnlockWhileTheErrorWaitsForTheSocket() {
        client.sendCommands(SAVE);
        client.hasUnsentOutput = true;
        fixture.sendRefusal(fixture.takeOnlyRequest(), NO_SPACE);

        assertThat(client.sendCommands(UNLOCK)).matches("(-NOSPACE .*\r\n){2}");
    }

    @Test
    void runsALaterWriteOnAConnectionThatAlwaysHasUnparsedInput() {
        client.hasIncompleteRequest = true;
        client.sendCommands("SET b 1");
        fixture.sendRefusal(fixture.takeOnlyRequest(), NO_SPACE);
        client.sendCommands("SET b 2");

        assertThat(formatCommand(fixture.takeOnlyRequest())).isEqualTo("SET b 2");
    }

    @Test
    void doesNotReportNoSpaceWhileAnEarlierSendMayBeApplied() {
        client.sendCommands(SAVE, UNLOCK);
        fixture.sendRefusal(fixture.takeOnlyRequest(), RefusalReason.OUTCOME_UNKNOWN);
        fixture.environment.advanceMillis(5);
        fixture.sendRefusal(fixture.takeOnlyRequest(), NO_SPACE);

        assertThat(client.sendCommands(UNLOCK)).matches("-TIMEOUT .*\r\n(-CLUSTERDOWN\r\n){2}");
    }

    @Test
    void keepsTheConnectionIfTheIdOfAnUnansweredWriteHasExpired() {
        client.sendCommands(SAVE, UNLOCK);
        fixture.sendRefusal(fixture.takeOnlyRequest(), RefusalReason.OUTCOME_UNKNOWN);
        fixture.environment.advanceMillis(5);
        fixture.sendReply(fixture.takeOnlyRequest(), "-REQIDEXPIRED the request ID is too old\r\n", 1);
        assertThat(client.takeOutput()).matches("-TIMEOUT .*\r\n-CLUSTERDOWN\r\n");
        assertThat(client.isClosed).isFalse();

        var cancellation = fixture.takeOnlyRequest();
        assertThat(formatCommand(cancellation)).startsWith("TXN 3 REQUIREVERSION");
        assertThat(client.sendCommands(SAVE)).isEqualTo("-CLUSTERDOWN\r\n");
        fixture.sendReply(cancellation, "-REQIDEXPIRED the request ID is too old\r\n", 1);
        client.sendCommands(SAVE);

        assertThat(formatCommand(fixture.takeOnlyRequest())).isEqualTo(SAVE);
    }

    @Test
    void sendsNothingForAnAbortedConnection() {
        client.sendCommands(SAVE, "SESSION NEW REQID unlock-1 " + UNLOCK);
        var save = fixture.takeOnlyRequest();
        client.connection.abortConnection();
        fixture.sendReply(save, OK, 1);

        assertThat(client.takeOutput()).isEmpty();
        assertThat(client.isClosed).isTrue();
        assertThat(fixture.takeRequests()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1400, 1", "1600, 0"})
    void resendsNoWriteOfAClosedConnectionAfterARequestTimeoutWithoutProgress(long waitMillis, int expectedSendCount) {
        client.sendCommands("SESSION NEW REQID save-1 " + SAVE);
        client.queueCommands("SESSION NEW REQID save-2 SET a 1");
        var save = fixture.takeOnlyRequest();
        fixture.environment.advanceMillis(waitMillis);
        client.connection.handleClientShutdown();
        fixture.sendRefusal(save, THROTTLED);
        fixture.environment.advanceMillis(5);
        assertThat(fixture.takeRequests()).hasSize(expectedSendCount);

        client.parseQueuedCommands();
        assertThat(fixture.takeRequests()).hasSize(expectedSendCount);
    }

    @Test
    void runsNoWriteThatWasReceivedBeforeARefusalOfItsSlot() {
        int successCount = 0;
        for (int seed = 0; seed < 500; seed++) {
            Random random = new Random(seed);
            RouterFixture seedFixture = new RouterFixture();
            RecordingClient writer = new RecordingClient(seedFixture.router);
            long errorOffset = 0;
            long replyCount = 0;
            for (int stepIndex = 0; stepIndex < 200; stepIndex++) {
                switch (random.nextInt(8)) {
                    case 0, 1 -> {
                        writer.queueCommands((seed % 2 == 0 ? "SESSION NEW REQID id" + stepIndex + " " : "") + SAVE);
                        writer.hasIncompleteRequest = random.nextBoolean();
                    }
                    case 2, 3 -> writer.parseQueuedCommands();
                    case 4 -> seedFixture.environment.advanceMillis(random.nextInt(600));
                    case 5 ->
                        seedFixture.takeRequests().forEach(request -> seedFixture.sendRefusal(request, THROTTLED));
                    default -> {
                        for (var request : seedFixture.takeRequests()) {
                            if (!formatCommand(request).equals(SAVE)) {
                                seedFixture.sendReply(request, "-UNBATCH\r\n", 1);
                            } else if (random.nextInt(4) == 0) {
                                seedFixture.sendRefusal(request, NO_SPACE);
                                errorOffset = writer.getReceivedBytes();
                            } else {
                                seedFixture.sendReply(request, OK, 1);
                            }
                        }
                    }
                }
                for (String line : writer.takeOutput()
                        .lines()
                        .filter(text -> text.matches("\\+OK|-.*"))
                        .toList()) {
                    assertThat(line).as("seed=%d", seed).startsWith(++replyCount > errorOffset ? "+OK" : "-NOSPACE");
                    successCount += line.equals("+OK") ? 1 : 0;
                    errorOffset = line.equals("+OK") ? errorOffset : writer.getReceivedBytes();
                }
            }
        }
        assertThat(successCount).isGreaterThan(500);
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

    @Test
    void slotRecoversOnceTheSocketIsEmptyAlthoughInputIsAlwaysUnparsed() {
        client.receiveBufferBytes = 1 << 20;
        client.hasIncompleteRequest = true;
        client.sendCommands(SAVE);
        fixture.sendRefusal(fixture.takeOnlyRequest(), NO_SPACE);
        assertThat(client.sendCommands(SAVE)).matches("(-NOSPACE .*\r\n){2}");

        client.connection.handleEmptySocket();
        client.sendCommands(SAVE);

        assertThat(formatCommand(fixture.takeOnlyRequest())).isEqualTo(SAVE);
    }

    @Test
    void doesNotUnlockBehindALaterSkippedSaveWhoseErrorIsUnsent() {
        client.sendCommands(SAVE, "GET a", SAVE);
        var requests = fixture.takeRequests();
        fixture.sendRefusal(requests.getFirst(), NO_SPACE);
        client.sendCommands("GET c", SAVE);
        assertThat(formatCommand(fixture.takeOnlyRequest())).isEqualTo("GET c");
        fixture.sendReply(requests.getLast(), OK, 1);

        client.sendCommands(UNLOCK);

        assertThat(fixture.takeRequests()).isEmpty();
    }

    /** Each save arrives while the error of the previous one waits for a read. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void slotRecoversAlthoughOneOfItsErrorsIsAlwaysUnsent(boolean hasIncompleteRequest) {
        client.sendCommands(SAVE, "GET a", SAVE);
        var requests = fixture.takeRequests();
        fixture.sendRefusal(requests.getFirst(), NO_SPACE);
        client.hasIncompleteRequest = hasIncompleteRequest;
        requests = List.of(requests.getLast());
        StringBuilder output = new StringBuilder();
        for (int round = 0;
                requests.stream().allMatch(request -> request.message().requestId() == null);
                round++) {
            assertThat(round).isLessThan(20);
            fixture.environment.advanceMillis(100);
            output.append(client.sendCommands("GET a", SAVE));
            requests.forEach(request -> fixture.sendReply(request, OK, 1));
            // The incomplete request is the next read.
            client.connection.handleEmptySocket();
            requests = fixture.takeRequests();
        }

        assertThat(client.isClosed).isFalse();
        assertThat(output + client.takeOutput())
                .matches("-NOSPACE .*\r\n(\\+OK\r\n-NOSPACE .*\r\n)+(-CLUSTERDOWN\r\n){2}");
        assertThat(requests).map(RouterFixture::formatCommand).containsExactly("GET a", SAVE);
    }

    @Test
    void doesNotUnlockFromTheSocketAfterAReadThatEndedBetweenCommands() {
        client.receiveBufferBytes = 1 << 20;
        client.sendCommands(SAVE);
        client.isInputPaused = true;
        fixture.sendRefusal(fixture.takeOnlyRequest(), NO_SPACE);

        assertThat(client.sendCommands(UNLOCK)).matches("(-NOSPACE .*\r\n){2}");
    }
}
