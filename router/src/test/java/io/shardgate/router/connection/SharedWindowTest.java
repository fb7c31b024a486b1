package io.shardgate.router.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.router.RouterFixture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SharedWindowTest {
    private final RouterFixture fixture = RouterFixture.createWithShardCount(64);

    @Test
    void commandsThatWaitForOneShardLeaveRoomForAShortPipeline() {
        String command = IntStream.range(0, 100)
                .mapToObj(index -> " key-" + index)
                .collect(Collectors.joining("", "EXISTS", ""));
        for (int i = 0; i < 300; i++) {
            new RecordingClient(fixture.router).sendCommands(command);
            fixture.takeRequests().stream().skip(1).forEach(request -> fixture.sendReply(request, ":0\r\n", 1));
        }

        new RecordingClient(fixture.router).sendCommands("SET a 1", "SET b 1");
        assertThat(fixture.takeRequests()).hasSize(2);
    }
}
