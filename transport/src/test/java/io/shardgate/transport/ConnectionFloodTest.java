package io.shardgate.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.shardgate.transport.http.HttpServer;
import io.shardgate.transport.metrics.MetricRegistry;
import io.shardgate.transport.security.SecuritySettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConnectionFloodTest {
    @Test
    void httpServerClosesItsOldestConnectionAtTheLimit() throws IOException {
        List<Socket> sockets = new ArrayList<>();
        try (HttpServer server = new HttpServer(
                TestNode.ANY_PORT, TransportSettings.createDefault(SecuritySettings.NONE), new MetricRegistry())) {
            for (int i = 0; i < 100; i++) {
                sockets.add(new Socket(InetAddress.getLoopbackAddress(), server.getPort()));
            }
            // This is below the server's timeout of a connection.
            sockets.getFirst().setSoTimeout(20_000);
            assertThat(sockets.getFirst().getInputStream().read()).isEqualTo(-1);
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    @Test
    void authenticatedChannelIsNeverDisplaced() {
        UnauthenticatedChannels limit = new UnauthenticatedChannels(2);
        EmbeddedChannel member = createChannel(limit);
        member.pipeline().fireUserEventTriggered(ConnectionRole.PROCESS);

        List<EmbeddedChannel> others =
                Stream.generate(() -> createChannel(limit)).limit(3).toList();

        assertThat(member.isOpen()).isTrue();
        assertThat(others).extracting(EmbeddedChannel::isOpen).containsExactly(false, true, true);
    }

    private static EmbeddedChannel createChannel(UnauthenticatedChannels limit) {
        return new EmbeddedChannel(limit) {
            @Override
            protected SocketAddress remoteAddress0() {
                return new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
            }
        };
    }
}
