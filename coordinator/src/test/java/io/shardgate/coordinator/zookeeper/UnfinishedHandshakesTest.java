package io.shardgate.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.Test;

class UnfinishedHandshakesTest {
    private final UnfinishedHandshakes handshakes = new UnfinishedHandshakes();

    @Test
    void newHandshakeDisplacesTheOldestOnlyAtTheLimit() throws Exception {
        List<EmbeddedChannel> channels = new ArrayList<>();
        for (int index = 0; index < UnauthenticatedSockets.MAX_SOCKET_COUNT; index++) {
            channels.add(openChannel());
        }
        channels.removeLast().pipeline().firstContext().close().sync();
        channels.add(openChannel());
        assertThat(channels).allMatch(EmbeddedChannel::isOpen);

        channels.add(openChannel());

        assertThat(channels.removeFirst().isOpen()).isFalse();
        assertThat(channels).allMatch(EmbeddedChannel::isOpen);
    }

    private EmbeddedChannel openChannel() throws Exception {
        SSLEngine engine = SSLContext.getDefault().createSSLEngine();
        engine.setUseClientMode(false);
        EmbeddedChannel channel = new EmbeddedChannel();
        channel.freezeTime();
        channel.pipeline().addLast(handshakes, new SslHandler(engine)).fireChannelActive();
        return channel;
    }
}
