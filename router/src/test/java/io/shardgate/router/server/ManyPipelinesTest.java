package io.shardgate.router.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.router.memory.CreditAccount;
import io.shardgate.router.memory.CreditPool;
import io.shardgate.router.memory.ManualOwner;
import io.shardgate.router.memory.Priority;
import io.shardgate.testing.ExpectedFailure;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ManyPipelinesTest {
    private static final int POOL_BYTES = 16 << 20;
    private static final Duration STALL_DURATION = Duration.ofMillis(600);

    /** After a stall, every connection searches its input for a close. Another one keeps the overdraft, so the rest of the pool must suffice. */
    @ParameterizedTest
    @CsvSource({"200, 500", "150, 5000"})
    void inputOfManyPipelinesLeavesCreditForRunningThem(int clientCount, int valueBytes) throws Exception {
        var settings = new RespServerSettings(clientCount, POOL_BYTES, Duration.ofMinutes(10));
        try (ServerFixture fixture = new ServerFixture(settings, null, 60_000)) {
            fixture.publishReplyingGroup(":1\r\n".getBytes(ISO_8859_1));
            fixture.replyDelay = STALL_DURATION;
            CreditPool pool = fixture.server.getPool();
            CreditAccount overdraftHolder = new ManualOwner(pool).account;
            assertThat(overdraftHolder.reserveBytes(2L * POOL_BYTES, Priority.REQUIRED))
                    .isTrue();
            int writeCount = 100_000 / valueBytes;
            byte[] pipeline = ("GETSET key " + "x".repeat(valueBytes) + "\r\n")
                    .repeat(writeCount)
                    .getBytes(ISO_8859_1);
            List<Socket> clients = new ArrayList<>();
            while (clients.size() < clientCount) {
                clients.add(fixture.connectClient());
            }

            clients.forEach(client -> Thread.startVirtualThread(() -> sendBytes(client, pipeline)));
            Thread.sleep(STALL_DURATION.multipliedBy(2));
            fixture.replyDelay = Duration.ZERO;

            for (Socket client : clients) {
                assertThat(client.getInputStream().readNBytes(4 * writeCount))
                        .asString(ISO_8859_1)
                        .isEqualTo(":1\r\n".repeat(writeCount));
            }
        }
    }

    /** The pool is full, and each pipeline takes the overdraft until its end. */
    @Test
    @ExpectedFailure("the pipelines that run before another client's command")
    void burstOfPipelinesDoesNotKeepAnotherClientWaiting() {
        CreditPool pool = new CreditPool(POOL_BYTES);
        CreditAccount running = ManualOwner.exhaustPool(pool);
        List<ManualOwner> pipelines =
                Stream.generate(() -> new ManualOwner(pool)).limit(2_000).toList();
        pipelines.forEach(pipeline -> pipeline.account.reserveBytes(128 << 10, Priority.REQUIRED));
        ManualOwner other = new ManualOwner(pool);
        other.account.reserveBytes(128 << 10, Priority.REQUIRED);
        running.addBytes(-(2 << 20));
        running.settleCredit();

        int finishedCount = 0;
        for (; other.account.getGrantedBytes() == 0; other.runTasks()) {
            ManualOwner pipeline = pipelines.get(finishedCount++);
            pipeline.runTasks();
            pipeline.account.closeAccount();
        }

        assertThat(finishedCount)
                .as("the pipelines that run before another client's command")
                .isLessThan(100);
    }

    private static void sendBytes(Socket client, byte[] bytes) {
        try {
            client.getOutputStream().write(bytes);
        } catch (IOException error) {
            throw new AssertionError(error);
        }
    }
}
