package io.shardgate.router.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.router.memory.ManualOwner;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Small commands run while the pool is exhausted, whatever input their connection holds. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AllowanceTest {
    private static final String WAITER_DESCRIPTION = "the connections that wait for the pool";
    private static final String GET_REQUEST = "GET gold\r\n";
    private static final String GET_REPLY = "$1\r\n5\r\n";

    private ServerFixture fixture;
    private Socket client;

    @BeforeEach
    void startServer() throws IOException {
        fixture = new ServerFixture(new RespServerSettings(10, 4 << 20, Duration.ofMinutes(10)), null, 20_000);
        fixture.publishReplyingGroup(GET_REPLY.getBytes(ISO_8859_1));
        client = fixture.connectClient();
    }

    @AfterEach
    void stopServer() throws IOException {
        fixture.close();
    }

    @Test
    void readAfterALargeRequestNeedsNoPoolCredit() throws Exception {
        assertReadsAfterLargeRequestAreAnswered(1);
    }

    @Test
    void shortPipelineAfterALargeRequestNeedsNoPoolCredit() throws Exception {
        assertReadsAfterLargeRequestAreAnswered(2);
    }

    /** The large request enlarges the read buffer, which then shrinks through every smaller size. */
    private void assertReadsAfterLargeRequestAreAnswered(int pipelineLength) throws Exception {
        String value = "$100000\r\n" + "x".repeat(100_000) + "\r\n";
        client.getOutputStream().write(("*2\r\n$4\r\nECHO\r\n" + value).getBytes(ISO_8859_1));
        assertThat(client.getInputStream().readNBytes(value.length())).hasSize(value.length());
        assertAnsweredWithoutWaiting(GET_REQUEST, GET_REPLY);
        while (fixture.server.getUsedBytes() > 0) {
            Thread.sleep(1);
        }
        ManualOwner.exhaustPool(fixture.server.getPool());

        for (int index = 0; index < 40; index++) {
            assertAnsweredWithoutWaiting(GET_REQUEST.repeat(pipelineLength), GET_REPLY.repeat(pipelineLength));
        }
    }

    private void assertAnsweredWithoutWaiting(String requests, String expectedReplies) throws Exception {
        client.getOutputStream().write(requests.getBytes(ISO_8859_1));
        InputStream input = client.getInputStream();
        StringBuilder replies = new StringBuilder();
        while (replies.length() < expectedReplies.length()) {
            assertThat(fixture.server.getPool().getWaiterCount())
                    .as(WAITER_DESCRIPTION)
                    .isZero();
            Thread.sleep(1);
            replies.append(new String(input.readNBytes(input.available()), ISO_8859_1));
        }
        assertThat(replies.toString()).isEqualTo(expectedReplies);
    }

    @Test
    void pipelineWhoseInputFillsTheAllowanceNeedsNoPoolCredit() throws Exception {
        ManualOwner.exhaustPool(fixture.server.getPool());

        assertAnsweredWithoutWaiting("PING\r\n".repeat(5_000), "+PONG\r\n".repeat(5_000));
    }
}
