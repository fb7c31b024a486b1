package io.shardgate.router.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.protocol.RespValues;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** After each stall, the router reads over 16 MiB further, to see whether the client has closed. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StreamedPipelineTest {
    private static final int WRITE_COUNT = 500;

    /** A batch has at most one such write, so the node's array of one reply fits a batch too. */
    private static final byte[] WRITE =
            ("*3\r\n$3\r\nSET\r\n$3\r\nkey\r\n$300000\r\n" + "x".repeat(300_000) + "\r\n").getBytes(ISO_8859_1);

    @Test
    void repeatedStallsFailNoWriteOfAStreamThatExceedsTheMemory() throws Exception {
        RespServerSettings settings = new RespServerSettings(10, 120 << 20, Duration.ofMinutes(10));
        try (ServerFixture fixture = new ServerFixture(settings, null, 20_000)) {
            fixture.replyDelay = Duration.ofMillis(700);
            fixture.publishReplyingGroup(RespValues.joinArray(List.of(RespValues.OK)));
            Socket client = fixture.connectClient();
            FutureTask<Boolean> sender = new FutureTask<>(() -> {
                for (int index = 0; index < WRITE_COUNT; index++) {
                    client.getOutputStream().write(WRITE);
                }
                fixture.replyDelay = Duration.ZERO;
                return true;
            });
            Thread.startVirtualThread(sender);

            assertThat(new BufferedReader(new InputStreamReader(client.getInputStream(), ISO_8859_1))
                            .lines()
                            .filter(line -> !line.equals("*1"))
                            .limit(WRITE_COUNT)
                            .filter("+OK"::equals)
                            .count())
                    .isEqualTo(WRITE_COUNT);
            assertThat(sender.get()).isTrue();
        }
    }
}
