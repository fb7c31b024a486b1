package io.shardgate.router.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.router.RouterFixture;
import java.nio.charset.StandardCharsets;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConnectionSuccessorTest {
    @Test
    void sessionReadOnAnotherRouterFollowsTheEarlierWriteOfItsConnection() {
        RouterFixture source = new RouterFixture();
        RecordingClient client = new RecordingClient(source.router);
        client.sendCommands("SET b 1");
        source.sendReply(source.takeOnlyRequest(), "+OK\r\n", 41);

        RouterFixture target = new RouterFixture();
        client.connection
                .prepareSuccessor()
                .apply(target.router, client)
                .handleCommand(Stream.of("SESSION", "NEW", "GET", "b")
                        .map(word -> word.getBytes(StandardCharsets.US_ASCII))
                        .toArray(byte[][]::new));

        assertThat(target.takeOnlyRequest().message().floorSequence()).isEqualTo(41);
    }
}
