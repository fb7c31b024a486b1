package io.shardgate.router.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.testing.ExpectedFailure;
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

    @Test
    @ExpectedFailure("the writes that the client's socket accepted")
    void runsWritesThatWereStillInTheKernelOfTheClient() throws Exception {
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
                    request = ISO_8859_1.encode("SET " + writeCount + " " + "x".repeat(40_000) + "\r\n");
                    client.write(request);
                } while (!request.hasRemaining());
            } finally {
                loopRelease.complete(true);
            }
            // A drain would close the connection if it had not read its input yet.
            Thread.sleep(200);
            assertThat(fixture.server.drainConnections(Duration.ofSeconds(30))).isTrue();
            assertThat(fixture.answeredWriteCount)
                    .as("the writes that the client's socket accepted")
                    .hasValue(writeCount);
        }
    }
}
