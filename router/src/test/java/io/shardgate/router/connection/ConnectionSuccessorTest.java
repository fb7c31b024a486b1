package io.shardgate.router.connection;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.shardgate.router.RouterFixture;
import java.lang.management.ManagementFactory;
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

        RouterFixture target = source.createSibling();
        client.connection
                .prepareSuccessor()
                .apply(target.router, client)
                .handleCommand(Stream.of("SESSION", "NEW", "GET", "b")
                        .map(word -> word.getBytes(StandardCharsets.US_ASCII))
                        .toArray(byte[][]::new));

        assertThat(target.takeOnlyRequest().message().floorSequence()).isEqualTo(41);
    }

    @Test
    void allocatesNoCopyOfTheReadFloors() {
        RouterFixture fixture = new RouterFixture();
        RecordingClient client = new RecordingClient(fixture.router);
        client.sendCommands("SET b 1");
        fixture.sendReply(fixture.takeOnlyRequest(), "+OK\r\n", 40);
        // The first call links the code.
        var _ = client.connection.prepareSuccessor();
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        var _ = client.connection.prepareSuccessor();
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(16 << 10);
    }
}
