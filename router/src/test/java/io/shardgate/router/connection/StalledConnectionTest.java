package io.shardgate.router.connection;

import static io.shardgate.router.RouterFixture.formatCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.message.DataMessage.RouteReply;
import io.shardgate.core.message.TimingMessage.Ping;
import io.shardgate.router.RouterFixture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A stall drops exactly the plain writes of a closed connection, wherever they have waited. */
class StalledConnectionTest {
    private static final String OK = "+OK\r\n";

    private final RouterFixture fixture = new RouterFixture();
    private final RecordingClient client = new RecordingClient(fixture.router);

    @ParameterizedTest
    @ValueSource(strings = {"GET b", "SET b first", "SESSION NEW REQID order-1 SET b first"})
    void dropsPlainWriteBehindStalledCommand(String firstCommand) {
        client.sendCommands(firstCommand, "SET b old");
        var stalledRequest = fixture.takeOnlyRequest();
        closeAfterMillis(500);
        fixture.sendReply(stalledRequest, OK, 1);
        assertNoWriteIsSent();
        assertThat(client.takeOutput()).contains("-ERR not executed, because the client closed the connection");
    }

    /** The reply arrives between two timeout checks. */
    @Test
    void dropsPlainWriteBehindCommandThatCompletesJustAfterStallTime() {
        client.sendCommands("SET b first", "SET b old");
        var stalledRequest = fixture.takeOnlyRequest();
        closeAfterMillis(455);
        fixture.sendReply(stalledRequest, OK, 1);
        assertNoWriteIsSent();
    }

    @Test
    void resendsHeldWriteOnlyAfterReadingPausedInput() {
        client.sendCommands("SET b old");
        var stalledRequest = fixture.takeOnlyRequest();
        client.isInputPaused = true;
        fixture.environment.advanceMillis(500);
        fixture.sendRefusal(stalledRequest, RefusalReason.UNAVAILABLE);
        assertNoWriteIsSent();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void resendsHeldWriteOnlyAfterReadingInputThatIsStillArriving(boolean isCloseBehindInput) {
        client.sendCommands("SET b old");
        var stalledRequest = fixture.takeOnlyRequest();
        receiveIncompleteRequestForMillis(550);
        fixture.sendRefusal(stalledRequest, RefusalReason.UNAVAILABLE);
        receiveIncompleteRequestForMillis(100);
        assertThat(fixture.takeRequests()).as("the writes while input arrives").isEmpty();

        if (isCloseBehindInput) {
            client.connection.handleClientShutdown();
        }
        fixture.environment.advanceMillis(160);
        assertThat(fixture.takeRequests()).hasSize(isCloseBehindInput ? 0 : 1);
    }

    @Test
    void readsAheadWhileRequestIsStalledInFlight() {
        client.sendCommands("SET b first");
        fixture.environment.advanceMillis(500);
        assertThat(client.connection.isCheckingForClose()).isTrue();
    }

    @Test
    void dropsPlainWriteThatWasUnparsedDuringStall() {
        client.sendCommands("SET b first");
        client.queueCommands("SET a old");
        var stalledRequest = fixture.takeOnlyRequest();
        fixture.environment.advanceMillis(500);
        fixture.sendReply(stalledRequest, OK, 1);
        closeAfterMillis(200);
        client.parseQueuedCommands();
        assertNoWriteIsSent();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void readsPausedInputBeforeSendingPlainWrite(boolean isCloseBehindInput) {
        client.sendCommands("SET b first", "SET b second");
        var stalledRequest = fixture.takeOnlyRequest();
        client.isInputPaused = true;
        fixture.environment.advanceMillis(550);
        fixture.sendReply(stalledRequest, OK, 1);
        assertThat(client.connection.isCheckingForClose()).isTrue();
        assertNoWriteIsSent();

        client.isInputPaused = false;
        if (isCloseBehindInput) {
            client.connection.handleClientShutdown();
        }
        fixture.environment.advanceMillis(90);
        assertThat(fixture.takeRequests()).hasSize(isCloseBehindInput ? 0 : 1);
    }

    /** The input is never paused, so only its rate shows that the client may have queued more. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void readsInputThatIsStillArrivingBeforeSendingPlainWrite(boolean isCloseBehindInput) {
        client.sendCommands("SET b first", "SET b second");
        var stalledRequest = fixture.takeOnlyRequest();
        receiveIncompleteRequestForMillis(550);
        fixture.sendReply(stalledRequest, OK, 1);
        receiveIncompleteRequestForMillis(100);
        assertThat(fixture.takeRequests()).as("the writes while input arrives").isEmpty();

        if (isCloseBehindInput) {
            client.connection.handleClientShutdown();
        }
        fixture.environment.advanceMillis(120);
        assertThat(fixture.takeRequests()).hasSize(isCloseBehindInput ? 0 : 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"SET b ", "MULTIPLEX,CALL 1 -1 0  SET b "})
    void dropsPlainWriteThatWaitedForCongestedConnection(String commands) {
        fixture.environment.setPeersWritable(false);
        client.sendCommands((commands + "x".repeat(40_000)).split(",", -1));
        closeAfterMillis(500);
        fixture.environment.setPeersWritable(true);
        assertNoWriteIsSent();
    }

    @Test
    void dropsPlainWriteAfterRepeatedQuickRefusals() {
        client.sendCommands("SET b old");
        for (int round = 0; round < 12; round++) {
            fixture.environment.advanceMillis(40);
            fixture.sendRefusal(fixture.takeOnlyRequest(), RefusalReason.UNAVAILABLE);
        }
        closeAfterMillis(0);
        assertNoWriteIsSent();
    }

    @Test
    void doesNotResendPlainWriteThatWasSentShortlyBeforeSilentPrimaryIsReplaced() {
        client.sendCommands("SET b old");
        fixture.takeOnlyRequest();
        closeAfterMillis(200);
        fixture.deliverMessage(
                "a1", new RouteReply(RouterFixture.CLUSTER_ID, RouterFixture.createRoute(0, 2, "a1", "a2", "a0")));
        assertNoWriteIsSent();
        assertThat(client.takeOutput()).startsWith("-TIMEOUT");
    }

    @Test
    void runsWriteWithRequestIdBehindStalledRead() {
        client.sendCommands("GET b", "SESSION NEW REQID order-1 SET b 1");
        var stalledRequest = fixture.takeOnlyRequest();
        closeAfterMillis(500);
        fixture.takeRequests();
        fixture.sendReply(stalledRequest, "_\r\n", 1);
        assertThat(formatCommand(fixture.takeOnlyRequest())).isEqualTo("SET b 1");
    }

    @Test
    void runsPlainWriteThatArrivesAfterStallOnBusyConnection() {
        client.sendCommands("SET b first", "SET b second");
        var stalledRequest = fixture.takeOnlyRequest();
        fixture.environment.advanceMillis(500);
        fixture.sendReply(stalledRequest, OK, 1);
        fixture.environment.advanceMillis(200);
        client.sendCommands("SET b third");
        closeAfterMillis(0);
        fixture.sendReply(fixture.takeOnlyRequest(), OK, 2);
        assertThat(formatCommand(fixture.takeOnlyRequest())).isEqualTo("SET b third");
    }

    @Test
    void runsLongPipelineOfClosedConnectionWithoutStall() {
        client.sendCommands(IntStream.range(0, 30)
                .mapToObj(index -> index % 3 == 0 ? "SET b " + index : "GET b")
                .toArray(String[]::new));
        closeAfterMillis(0);
        for (int round = 0; round < 20; round++) {
            fixture.environment.advanceMillis(60);
            fixture.sendReply(fixture.takeOnlyRequest(), round % 2 == 0 ? OK : "*2\r\n" + OK + OK, round);
        }
        assertThat(client.takeOutput()).isEqualTo(OK.repeat(30));
    }

    @Test
    void runsOnlyTheWritesAmongTheUnparsedCallsOfClosedConnection() {
        client.sendCommands("MULTIPLEX");
        client.queueCommands("CALL 1 -1 0  GET b", "CALL 2 -1 0 order-1 SET b 1");
        client.connection.handleClose();
        client.parseQueuedCommands();
        var write = fixture.takeOnlyRequest();
        assertThat(formatCommand(write)).isEqualTo("SET b 1");
        client.connection.endInput();
        fixture.sendReply(write, OK, 1);
        assertThat(client.isClosed).isTrue();
    }

    @Test
    void checksEverySendOfAWriteThatKeepsWaitingOnThePrimary() {
        client.sendCommands("SET b " + "x".repeat(300_000));
        for (long waitMillis : new long[] {800, 60, 60, 60, 60}) {
            fixture.environment.advanceMillis(waitMillis);
            var request = fixture.takeOnlyRequest();
            assertThat(request.message().isPlainWrite()).isTrue();
            fixture.sendRefusal(request, RefusalReason.STALLED);
        }
        fixture.environment.advanceMillis(60);
        var lastSend = fixture.takeOnlyRequest().message();
        assertThat(lastSend.isPlainWrite()).isTrue();

        closeAfterMillis(0);
        fixture.environment.advanceMillis(30);

        assertThat(fixture.environment.takeMessages(Ping.class))
                .anyMatch(ping -> ping.message().abandonedCallId() == lastSend.callId());
    }

    @ParameterizedTest
    @CsvSource({"400, true, 1", "500, true, 0", "500, false, 1"})
    void dropsPlainWriteBehindUnreadRepliesOnlyAfterStallAndClose(
            long waitMillis, boolean isClosed, int expectedSendCount) {
        client.isWritable = false;
        client.sendCommands("SET b old");
        fixture.environment.advanceMillis(waitMillis);

        if (isClosed) {
            client.connection.handleClose();
        } else {
            client.isWritable = true;
            client.connection.handleWritable();
        }

        assertThat(fixture.takeRequests()).hasSize(expectedSendCount);
    }

    @Test
    void endsAClosedConnectionWhoseLastReplyHadUnsentFragments() {
        client.sendCommands("MULTIPLEX FRAGMENTS", "CALL 1 -1 0  GET b", "QUIT");
        fixture.sendReply(fixture.takeOnlyRequest(), "$200000\r\n" + "x".repeat(200_000) + "\r\n", 1);

        client.connection.handleClose();

        assertThat(client.isClosed).isTrue();
    }

    /** The input stays paused while the connection has no credit for reading ahead. */
    @Test
    void sendsNoOverdueWriteBeforeReadingTheCloseBehindIt() {
        client.queueCommands("SESSION NEW REQID save-1 SET b old");
        client.isInputPaused = true;
        long startNanos = fixture.environment.getNanoTime();
        fixture.environment.advanceMillis(20_000);
        client.connection.handleInputWait(startNanos);
        client.parseQueuedCommands();
        closeAfterMillis(2_000);

        assertThat(fixture.takeRequests()).as("the writes ahead of the close").isEmpty();
    }

    private void receiveIncompleteRequestForMillis(long durationMillis) {
        client.hasIncompleteRequest = true;
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 10) {
            client.receivedCount += 16 << 10;
            fixture.environment.advanceMillis(10);
        }
    }

    private void closeAfterMillis(long delayMillis) {
        fixture.environment.advanceMillis(delayMillis);
        client.connection.handleClientShutdown();
    }

    private void assertNoWriteIsSent() {
        fixture.environment.advanceMillis(100);
        assertThat(fixture.takeRequests())
                .noneMatch(request -> request.message().requestId() != null);
    }
}
