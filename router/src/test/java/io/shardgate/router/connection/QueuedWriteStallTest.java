package io.shardgate.router.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.router.RouterFixture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueuedWriteStallTest {
    @ParameterizedTest
    @CsvSource({"400, 1", "500, 0"})
    void dropsPlainWriteBehindQueuedWriteOnlyAfterStall(long waitMillis, int expectedSendCount) {
        RouterFixture fixture = new RouterFixture();
        for (int index = 0; index < 16; index++) {
            new RecordingClient(fixture.router).sendCommands("SET b " + "x".repeat(256 << 10), "PING");
        }
        RecordingClient client = new RecordingClient(fixture.router);
        client.sendCommands("SET b " + "x".repeat(80_000), "PING");
        client.queueCommands("SET c old");
        fixture.environment.advanceMillis(waitMillis);

        client.connection.handleClientShutdown();
        client.parseQueuedCommands();

        assertThat(fixture.takeRequests())
                .map(RouterFixture::formatCommand)
                .filteredOn("SET c old"::equals)
                .hasSize(expectedSendCount);
    }
}
