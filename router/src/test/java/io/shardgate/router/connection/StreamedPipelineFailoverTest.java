package io.shardgate.router.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.router.RouterFixture;
import io.shardgate.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

class StreamedPipelineFailoverTest {
    private final RouterFixture fixture = new RouterFixture();
    private final RecordingClient client = new RecordingClient(fixture.router);

    /** Earlier stalls have filled the connection's input buffer. The client is connected, and reads every reply. */
    @Test
    @ExpectedFailure("the replies of a connected client")
    void writeSurvivesAFailoverAtTheInputLimit() {
        client.isOutputAcknowledged = true;
        client.isInputPaused = true;
        client.isAtInputLimit = true;
        client.sendCommands("SET b 1", "SET b 2");
        fixture.sendReply(fixture.takeOnlyRequest(), "+OK\r\n", 1);
        var stalledRequest = fixture.takeOnlyRequest();
        fixture.environment.advanceMillis(500);
        fixture.takeRequests();
        fixture.sendRefusal(stalledRequest, RefusalReason.UNAVAILABLE);

        for (int round = 0; round < 100; round++) {
            fixture.environment.advanceMillis(20);
            fixture.takeRequests().forEach(request -> fixture.sendReply(request, "+OK\r\n", 2));
        }

        assertThat(client.takeOutput()).as("the replies of a connected client").isEqualTo("+OK\r\n+OK\r\n");
    }
}
