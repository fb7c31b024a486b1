package io.shardgate.router.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.protocol.RespWriter;
import java.net.Socket;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UnreadReplyStallTest {
    @Test
    void dropsAnUnparsedWriteThatWaitedBehindAnUnreadReplyUntilTheClose() throws Exception {
        try (ServerFixture fixture = new ServerFixture(RespServerSettings.createDefault(), null, 20_000)) {
            fixture.publishReplyingGroup(
                    new RespWriter().writeBulkString(new byte[30 << 20]).takeBytes());
            try (Socket client = fixture.connectClient()) {
                client.getOutputStream().write("GET key\r\n".getBytes(ISO_8859_1));
                assertThat(client.getInputStream().read()).isEqualTo('$');
                client.getOutputStream().write("SET key old\r\n".getBytes(ISO_8859_1));
                Thread.sleep(2_000);
            }

            assertThat(fixture.server.drainConnections(Duration.ofSeconds(30))).isTrue();
            assertThat(fixture.answeredWriteCount).hasValue(0);
        }
    }
}
