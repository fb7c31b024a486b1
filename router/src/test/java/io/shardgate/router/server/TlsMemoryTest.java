package io.shardgate.router.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.shardgate.router.connection.ClientConnection;
import io.shardgate.transport.HostPort;
import io.shardgate.transport.Listeners;
import io.shardgate.transport.NettyEnvironment;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.Test;

/** The TLS library keeps an incomplete record where the router cannot measure it, so each connection counts the largest one. */
class TlsMemoryTest {
    private static final int MAX_RECORD_BYTES = 16_384 + 2_048 + 5;

    @Test
    void countsAnIncompleteTlsRecord() throws Exception {
        RespServerSettings settings = RespServerSettings.createForMemory(512 << 20, 1024 << 20, true);
        SSLEngine engine = SSLContext.getDefault().createSSLEngine();
        engine.setUseClientMode(false);
        // The header declares a handshake record of 16,384 bytes.
        byte[] input =
                ByteBuffer.allocate(16_000).put(new byte[] {22, 3, 3, 0x40, 0}).array();
        try (ServerFixture fixture = new ServerFixture(settings, null, 1_500);
                Socket client = new Socket()) {
            RouterLoop loop = fixture.server.selectLoop(0, false);
            NettyEnvironment environment = loop.environment();
            CompletableFuture<Channel> accepted = new CompletableFuture<>();
            Channel listener = Listeners.bindAddress(
                    new HostPort("127.0.0.1", 0), environment.getEventLoop(), environment.getSettings(), channel -> {
                        channel.pipeline()
                                .addLast(
                                        new SslHandler(engine),
                                        new RespChannelHandler(
                                                fixture.server,
                                                fixture.server.getRegistry(),
                                                loop,
                                                channel,
                                                new ConnectionMigration(fixture.server, channel, 1),
                                                (router, handler) -> new ClientConnection(router, handler, 1)));
                        accepted.complete(channel);
                    });
            client.connect(listener.localAddress());
            Channel channel = accepted.join();

            environment
                    .callAsync(() -> channel.pipeline().fireChannelRead(Unpooled.wrappedBuffer(input)))
                    .join();

            assertThat(channel.isOpen()).isTrue();
            assertThat(fixture.server.getUsedBytes()).as("the counted memory").isGreaterThanOrEqualTo(MAX_RECORD_BYTES);
        }
    }

    @Test
    void acceptsOnlyTheConnectionsWhoseBuffersFit() {
        assertThat(RespServerSettings.createForMemory(512 << 20, 1024 << 20, true)
                        .maxConnectionCount())
                .isEqualTo(10_000);
        assertThat(RespServerSettings.createForMemory(100 << 20, 200 << 20, false)
                        .maxConnectionCount())
                .isEqualTo(10_000);
        assertThat(RespServerSettings.createForMemory(100 << 20, 200 << 20, true)
                        .maxConnectionCount())
                .isLessThan((100 << 20) / MAX_RECORD_BYTES);
    }
}
