package io.shardgate.router.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.shardgate.router.connection.ClientConnection;
import io.shardgate.testing.ExpectedFailure;
import io.shardgate.transport.HostPort;
import io.shardgate.transport.Listeners;
import io.shardgate.transport.NettyEnvironment;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.Test;

class TlsMemoryTest {
    @Test
    @ExpectedFailure("the counted memory")
    void countsAnIncompleteTlsRecord() throws Exception {
        RespServerSettings settings = RespServerSettings.createDefault();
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
                                                new ClientRegistry(settings),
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
            assertThat(fixture.server.getBudget().getUsedBytes())
                    .as("the counted memory")
                    .isGreaterThanOrEqualTo(input.length);
        }
    }
}
