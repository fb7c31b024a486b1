package io.shardgate.router.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.router.RouterFixture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Short waits for the client to read add up to a stall only for input that has been queued through them. */
class SlowReaderStallTest {
    private final RouterFixture fixture = new RouterFixture();
    private final RecordingClient client = new RecordingClient(fixture.router);

    @ParameterizedTest
    @CsvSource({"0, 200, true, 0", "0, 200, false, 1", "0, 140, true, 1", "200, 10, true, 1"})
    void dropsPlainWriteOnlyAfterCumulativeStallAndClose(
            long executionMillis, long unwritableMillis, boolean isClosed, int expectedSendCount) {
        client.sendCommands("GET b", "GET b", "GET b", "GET b", "SET b old");
        for (int index = 0; index < 3; index++) {
            fixture.environment.advanceMillis(executionMillis);
            replyAndBlockOutput(unwritableMillis);
        }

        if (isClosed) {
            client.connection.handleClose();
        }
        replyToLastRequest();

        assertThat(fixture.takeRequests()).hasSize(expectedSendCount);
    }

    @Test
    void ignoresWaitsBeforeTheArrivalOfQueuedInput() {
        client.sendCommands("GET b");
        for (int index = 0; index < 2; index++) {
            client.sendCommands("GET b");
            replyAndBlockOutput(200);
        }
        replyToLastRequest();
        client.sendCommands("GET b", "GET b", "SET b old");
        replyAndBlockOutput(300);

        client.connection.handleClose();
        replyToLastRequest();

        assertThat(fixture.takeRequests()).hasSize(1);
    }

    private void replyAndBlockOutput(long unwritableMillis) {
        client.isWritable = false;
        replyToLastRequest();
        fixture.environment.advanceMillis(unwritableMillis);
        client.isWritable = true;
        client.connection.handleWritable();
    }

    /** The reply is too large for the next read to start a batch. */
    private void replyToLastRequest() {
        fixture.sendReply(fixture.takeRequests().getLast(), "$20000\r\n" + "x".repeat(20_000) + "\r\n", 1);
    }
}
