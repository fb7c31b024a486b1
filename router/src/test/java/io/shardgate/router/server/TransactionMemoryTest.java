package io.shardgate.router.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.router.memory.CreditAccount;
import io.shardgate.router.memory.ManualOwner;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TransactionMemoryTest {
    private static final int BUDGET_BYTES = 4 << 20;
    private static final int SAVE_COUNT = 100;

    @Test
    void transactionWithoutMemoryWaitsAndRunsBeforeItsUnlock() throws Exception {
        var settings = new RespServerSettings(10, BUDGET_BYTES, Duration.ofMinutes(10));
        try (ServerFixture fixture = new ServerFixture(settings, null, 20_000)) {
            fixture.publishReplyingGroup(":1\r\n".getBytes(ISO_8859_1));
            Socket client = fixture.connectClient();
            CreditAccount holder = ManualOwner.exhaustPool(fixture.server.getPool());
            String saves = ("SET {p}:save " + "x".repeat(50_000) + "\r\n").repeat(SAVE_COUNT);
            FutureTask<Boolean> upload = new FutureTask<>(() -> {
                client.getOutputStream().write(("MULTI\r\n" + saves + "EXEC\r\nDEL {p}:lock\r\n").getBytes(ISO_8859_1));
                return true;
            });
            Thread.startVirtualThread(upload);
            Thread.sleep(300);

            assertThat(fixture.answeredWriteCount).hasValue(0);
            holder.closeAccount();

            BufferedReader replies = new BufferedReader(new InputStreamReader(client.getInputStream(), ISO_8859_1));
            assertThat(replies.lines().limit(SAVE_COUNT + 3).filter(line -> !line.equals("+QUEUED")))
                    .containsExactly("+OK", ":1", ":1");
            assertThat(upload.get()).isTrue();
        }
    }
}
