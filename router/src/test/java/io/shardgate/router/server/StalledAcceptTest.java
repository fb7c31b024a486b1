package io.shardgate.router.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.shardgate.router.RouterFixture;
import io.shardgate.transport.NettyEnvironment;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Connections wait in the kernel while the event loop that accepts them stalls. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StalledAcceptTest {
    /** Shorter than a stall, so that a write that is sent ends in another error. */
    private static final long REQUEST_TIMEOUT_MILLIS = 300;

    @Test
    void dropsPlainWritesOfClosedConnectionsOnEveryEventLoop() throws Exception {
        try (ServerFixture fixture =
                new ServerFixture(RespServerSettings.createDefault(), null, REQUEST_TIMEOUT_MILLIS)) {
            fixture.publishSilentGroup();
            CompletableFuture<Boolean> stallStart = new CompletableFuture<>();
            CompletableFuture<Boolean> stallEnd = new CompletableFuture<>();
            NettyEnvironment acceptingLoop = fixture.server.selectLoop(0, false).environment();
            acceptingLoop.execute(() -> {
                stallStart.complete(true);
                stallEnd.join();
                delayEachIteration(acceptingLoop);
            });
            stallStart.join();
            List<Socket> clients = new ArrayList<>();
            for (int index = 0; index < 100; index++) {
                clients.add(fixture.connectClient());
                clients.getLast().getOutputStream().write("SET key old\r\n".getBytes(ISO_8859_1));
                clients.getLast().shutdownOutput();
            }
            Thread.sleep(500);
            stallEnd.complete(true);
            for (Socket client : clients) {
                assertThat(client.getInputStream().readAllBytes())
                        .asString(ISO_8859_1)
                        .startsWith("-ERR not executed, because the client closed the connection");
            }
        }
    }

    @Test
    void acceptsOneConnectionInEachPollWithoutAStall() {
        EmbeddedChannel listener = new EmbeddedChannel(new AcceptStallMarker(new RouterFixture().router));
        listener.writeInbound(new EmbeddedChannel());
        MaxMessagesRecvByteBufAllocator allocator = listener.config().getRecvByteBufAllocator();
        assertThat(allocator.maxMessagesPerRead()).isEqualTo(1);
    }

    /** With one accept in each iteration, the queue would then outlast the time for which a stall is remembered. */
    private static void delayEachIteration(NettyEnvironment loop) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
        loop.scheduleTask(1, () -> delayEachIteration(loop));
    }
}
