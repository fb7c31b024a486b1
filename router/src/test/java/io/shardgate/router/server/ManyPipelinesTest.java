package io.shardgate.router.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.router.memory.CreditAccount;
import io.shardgate.router.memory.CreditPool;
import io.shardgate.router.memory.ManualOwner;
import io.shardgate.router.memory.Priority;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Another connection keeps the overdraft, so these pipelines end only if the rest of the pool lets them run. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ManyPipelinesTest {
    private static final int POOL_BYTES = 16 << 20;
    private static final Duration STALL_DURATION = Duration.ofMillis(600);

    /** After a stall, every connection first searches its unread input for a close. */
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

    private static void sendBytes(Socket client, byte[] bytes) {
        try {
            client.getOutputStream().write(bytes);
        } catch (IOException error) {
            throw new AssertionError(error);
        }
    }
}
