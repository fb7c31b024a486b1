package io.shardgate.router.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A close with an unread reply resets the connection, and the client's kernel discards what it has not sent. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CloseWithUnreadReplyTest {
    /** A reply to the first write would reset the connection of a client that has closed it with the second still unsent. */
    @Test
    void withholdsTheFirstReplyWhileAPipelineOfWritesIsArriving() throws Exception {
        try (ServerFixture fixture = new ServerFixture(RespServerSettings.createDefault(), null, 20_000)) {
            fixture.publishReplyingGroup("+OK\r\n".getBytes(ISO_8859_1));
            Socket client = fixture.connectClient();
            client.getOutputStream().write("SET warm-up 1\r\n".getBytes(ISO_8859_1));
            assertThat(client.getInputStream().readNBytes(5))
                    .asString(ISO_8859_1)
                    .isEqualTo("+OK\r\n");
            long startNanos = System.nanoTime();
            client.getOutputStream().write(("SET a " + "x".repeat(10_000) + "\r\nSET b ").getBytes(ISO_8859_1));
            assertThat(client.getInputStream().readNBytes(5))
                    .asString(ISO_8859_1)
                    .isEqualTo("+OK\r\n");
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(90));
        }
    }

    /** The extent of the limit: the router's kernel has acknowledged a prefix of the writes, and each complete one of those runs. */
    @Test
    void runsTheWritesThatTheClientsKernelHasSentBeforeItsReset() throws Exception {
        try (ServerFixture fixture = new ServerFixture(RespServerSettings.createDefault(), null, 20_000)) {
            fixture.publishReplyingGroup("+OK\r\n".getBytes(ISO_8859_1));
            CompletableFuture<Boolean> loopRelease = new CompletableFuture<>();
            int writeCount = -1;
            try (SocketChannel client =
                    SocketChannel.open(fixture.server.getAddress().resolveAddress())) {
                client.write(ISO_8859_1.encode("PING\r\n"));
                assertThat(client.read(ByteBuffer.allocate(1))).isEqualTo(1);
                CountDownLatch blockedLoops = new CountDownLatch(2);
                for (int loopIndex = 0; loopIndex < 2; loopIndex++) {
                    fixture.server.selectLoop(loopIndex, false).environment().execute(() -> {
                        blockedLoops.countDown();
                        loopRelease.join();
                    });
                }
                blockedLoops.await();
                client.configureBlocking(false);
                ByteBuffer request;
                do {
                    writeCount++;
                    // A request ID lets the write run even if the blocked loops count as a stall.
                    request = ISO_8859_1.encode(
                            "SESSION NEW REQID save SET " + writeCount + " " + "x".repeat(10_000) + "\r\n");
                    client.write(request);
                } while (!request.hasRemaining());
            } finally {
                loopRelease.complete(true);
            }
            while (fixture.server.getRegistry().getConnectionCount() > 0) {
                Thread.sleep(1);
            }

            assertThat(fixture.answeredWriteCount.get()).isBetween(1, writeCount - 1);
        }
    }

    @Test
    void runsEveryWriteOfAClientThatReadsItsLastReplyBeforeClosing() throws Exception {
        try (ServerFixture fixture = new ServerFixture(RespServerSettings.createDefault(), null, 20_000)) {
            fixture.publishReplyingGroup("+OK\r\n".getBytes(ISO_8859_1));
            int writeCount = 300;
            try (Socket client = fixture.connectClient()) {
                for (int index = 0; index < writeCount; index++) {
                    client.getOutputStream()
                            .write(("SET " + index + " " + "x".repeat(40_000) + "\r\n").getBytes(ISO_8859_1));
                }
                assertThat(client.getInputStream().readNBytes(5 * writeCount))
                        .asString(ISO_8859_1)
                        .isEqualTo("+OK\r\n".repeat(writeCount));
            }

            assertThat(fixture.answeredWriteCount).hasValueGreaterThanOrEqualTo(writeCount);
        }
    }
}
