package io.shardgate.router.connection;

import static io.shardgate.router.RouterFixture.formatCommand;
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

    @ParameterizedTest
    @ValueSource(strings = {"", "SESSION NEW REQID save-1 "})
    void sendsTheNextWriteOnceTheStalledReplyIsAcknowledged(String prefix) {
        client.sendCommands("SET b 1", prefix + "SET b 2");
        var stalledRequest = fixture.takeOnlyRequest();
        client.isInputPaused = true;
        fixture.environment.advanceMillis(2_000);
        fixture.takeRequests();
        fixture.sendReply(stalledRequest, "+OK\r\n", 1);
        assertNoRequestForMillis(2_000);

        client.isOutputAcknowledged = true;

        assertNextRequest("SET b 2");
    }

    @Test
    void replyFromBeforeTheStallIsNoEvidence() {
        client.isOutputAcknowledged = true;
        client.sendCommands("PING", "SET b old");
        var stalledRequest = fixture.takeOnlyRequest();
        client.isInputPaused = true;
        fixture.environment.advanceMillis(500);

        fixture.sendRefusal(stalledRequest, RefusalReason.UNAVAILABLE);

        assertNoRequestForMillis(5_000);
    }

    @Test
    void failsOnlyTheOldestSlotAtTheMemoryLimitAndKeepsTheConnection() {
        client.isOutputAcknowledged = true;
        sendAfterInputWait("SET {b}:save 1", "SET a 1", "DEL {b}:lock");

        client.isAtInputLimit = true;
        fixture.environment.advanceMillis(60);

        assertNextRequest("SET a 1");
        assertThat(client.takeOutput()).isEqualTo("-CLUSTERDOWN\r\n");
        assertThat(client.isClosed).isFalse();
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
        fixture.environment.advanceMillis(90);
        assertThat(formatCommand(fixture.takeOnlyRequest())).isEqualTo(expectedCommand);
    }
}
