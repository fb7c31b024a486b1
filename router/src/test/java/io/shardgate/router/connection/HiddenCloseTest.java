package io.shardgate.router.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.router.RouterFixture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a stall, a connection with unread input sends writes only on evidence that its client is connected. */
class HiddenCloseTest {
    private final RouterFixture fixture = new RouterFixture();
    private final RecordingClient client = new RecordingClient(fixture.router);

    @ParameterizedTest
    @ValueSource(strings = {"", "SESSION NEW REQID save-1 "})
    void dropsTheWriteOnceTheCloseIsRead(String prefix) {
        sendAfterInputWait(prefix + "SET b old");

        client.isInputPaused = false;
        client.connection.handleClientShutdown();

        assertNoRequestForMillis(1_000);
        assertThat(client.takeOutput()).startsWith("-ERR not executed, because the client closed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "SESSION NEW REQID save-1 "})
    void sendsTheWriteOnceTheInputIsReadToItsEnd(String prefix) {
        sendAfterInputWait(prefix + "SET b 1");

        client.isInputPaused = false;

        assertNextRequest("SET b 1");
    }

    @Test
    void sendsTheWriteOnceMoreInputHasArrivedThanTheKernelsBuffer() {
        sendAfterInputWait("SET b 1");
        long requiredOffset = client.connection.getRequiredInputOffset();
        assertThat(requiredOffset).isGreaterThan(8 << 20);

        client.receivedCount = requiredOffset;

        assertNextRequest("SET b 1");
        assertThat(client.connection.getRequiredInputOffset()).isZero();
    }

    /** A client that has closed only its sending side still takes replies. */
    @ParameterizedTest
    @ValueSource(strings = {"", "SESSION NEW REQID save-1 "})
    void deliveredReplyIsNoEvidence(String prefix) {
        client.sendCommands("SET b 1", prefix + "SET b 2");
        var stalledRequest = fixture.takeOnlyRequest();
        client.isInputPaused = true;
        fixture.environment.advanceMillis(2_000);
        fixture.takeRequests();
        fixture.sendReply(stalledRequest, "+OK\r\n", 1);
        assertThat(client.takeOutput()).isEqualTo("+OK\r\n");
        assertNoRequestForMillis(2_000);

        client.receivedCount = client.connection.getRequiredInputOffset();

        assertNextRequest("SET b 2");
    }

    @Test
    void replyFromBeforeTheStallIsNoEvidence() {
        client.sendCommands("PING", "SET b old");
        var stalledRequest = fixture.takeOnlyRequest();
        client.isInputPaused = true;
        fixture.environment.advanceMillis(500);

        fixture.sendRefusal(stalledRequest, RefusalReason.UNAVAILABLE);

        assertNoRequestForMillis(5_000);
    }

    @Test
    void failsTheOldestWritesAtTheMemoryLimitAndKeepsTheConnection() {
        sendAfterInputWait("SET {b}:save 1", "SET a 1", "DEL {b}:lock");

        client.isAtInputLimit = true;
        fixture.environment.advanceMillis(60);

        assertNoRequestForMillis(100);
        assertThat(client.takeOutput()).isEqualTo("-CLUSTERDOWN\r\n".repeat(3));
        assertThat(client.isClosed).isFalse();

        client.isAtInputLimit = false;
        client.sendCommands("SET c 1");
        client.receivedCount = client.connection.getRequiredInputOffset();

        assertNextRequest("SET c 1");
    }

    private void sendAfterInputWait(String... commands) {
        client.queueCommands(commands);
        client.isInputPaused = true;
        long startNanos = fixture.environment.getNanoTime();
        fixture.environment.advanceMillis(20_000);
        client.connection.handleInputWait(startNanos);
        client.parseQueuedCommands();
        assertNoRequestForMillis(60_000);
    }

    private void assertNoRequestForMillis(long durationMillis) {
        fixture.environment.advanceMillis(durationMillis);
        assertThat(fixture.takeRequests()).isEmpty();
    }

    private void assertNextRequest(String expectedCommand) {
        assertThat(fixture.answerProbesForMillis(90))
                .map(RouterFixture::formatCommand)
                .containsExactly(expectedCommand);
    }
}
