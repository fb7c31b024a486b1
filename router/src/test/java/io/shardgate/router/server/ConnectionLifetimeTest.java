package io.shardgate.router.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.shardgate.protocol.RespWriter;
import io.shardgate.router.connection.ClientConnection;
import io.shardgate.transport.HostPort;
import io.shardgate.transport.Listeners;
import io.shardgate.transport.NettyEnvironment;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a connection holds, and when it gives that up. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ConnectionLifetimeTest {
    private final RespServerSettings settings = new RespServerSettings(10, 64 << 20, Duration.ofMinutes(10));

    @Test
    void releasesAConnectionThatClosesWhileItIsDeregistered() throws Exception {
        try (ServerFixture fixture = new ServerFixture(settings, null, 1_500);
                Socket client = new Socket()) {
            RouterLoop loop = fixture.server.selectLoop(0, false);
            NettyEnvironment environment = loop.environment();
            ClientRegistry registry = new ClientRegistry(settings);
            CompletableFuture<Channel> accepted = new CompletableFuture<>();
            Channel listener = Listeners.bindAddress(
                    new HostPort("127.0.0.1", 0), environment.getEventLoop(), environment.getSettings(), channel -> {
                        channel.pipeline()
                                .addLast(new RespChannelHandler(
                                        fixture.server,
                                        registry,
                                        loop,
                                        channel,
                                        new ConnectionMigration(fixture.server, channel, 1),
                                        (router, handler) -> new ClientConnection(router, handler, 1)));
                        accepted.complete(channel);
                    });
            client.connect(listener.localAddress());
            assertThat(readFirstByte(client, "PING\r\n")).isEqualTo('+');

            accepted.join().deregister().sync().channel().close().sync();
            while (registry.getConnectionCount() > 0) {
                Thread.sleep(10);
            }
        }
    }

    @Test
    void servesALargeReadWhileAnotherClientDoesNotRead() throws Exception {
        try (ServerFixture fixture = new ServerFixture(settings, null, 20_000)) {
            fixture.publishReplyingGroup(
                    new RespWriter().writeBulkString(new byte[30 << 20]).takeBytes());
            assertThat(readFirstByte(fixture.connectClient(), "TXN 2 GET key 2 DEL key\r\n"))
                    .isEqualTo('$');
            assertThat(readFirstByte(fixture.connectClient(), "GET key\r\n"))
                    .as("the reply of the second client")
                    .isEqualTo('$');
        }
    }

    /** The plain write exempts the first connection from the write timeout. */
    @Test
    void disconnectsWithoutAnErrorAClientWhoseUnreadReplyAnotherClientWaitsFor() throws Exception {
        try (ServerFixture fixture =
                new ServerFixture(new RespServerSettings(10, 16 << 20, Duration.ofMinutes(10)), null, 20_000)) {
            fixture.publishReplyingGroup(
                    new RespWriter().writeBulkString(new byte[30 << 20]).takeBytes());
            Socket blockedClient = fixture.connectClient();
            assertThat(readFirstByte(blockedClient, "SET key 1 GET\r\nDEL key\r\n"))
                    .isEqualTo('$');

            assertThat(readFirstByte(fixture.connectClient(), "GET key\r\n")).isEqualTo('$');

            assertThat(new String(blockedClient.getInputStream().readAllBytes(), ISO_8859_1).replace("\0", ""))
                    .isEqualTo((30 << 20) + "\r\n");
        }
    }

    private static int readFirstByte(Socket client, String request) throws Exception {
        client.getOutputStream().write(request.getBytes(ISO_8859_1));
        return client.getInputStream().read();
    }
}
