package io.shardgate.router.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.protocol.RespValues;
import io.shardgate.testing.ExpectedFailure;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.Socket;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** See journal/bugs/sigterm-cuts-arriving-pipeline.md. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DrainedPipelineTest {
    private static final String REPLY_DESCRIPTION =
            "the reply to the last write of a pipeline whose first write has run";

    /** Without that reply, a stock client resends both writes. */
    @Test
    @ExpectedFailure(REPLY_DESCRIPTION)
    void drainAnswersAPipelineWhoseSenderPauses() throws Exception {
        try (ServerFixture fixture = new ServerFixture(RespServerSettings.createDefault(), null, 1_500)) {
            fixture.publishReplyingGroup(RespValues.OK);
            Socket client = fixture.connectClient();
            BufferedReader replies = new BufferedReader(new InputStreamReader(client.getInputStream(), ISO_8859_1));
            client.getOutputStream().write("SET first 1\r\n".getBytes(ISO_8859_1));
            assertThat(replies.readLine()).isEqualTo("+OK");

            var _ = fixture.server.drainConnections(Duration.ofSeconds(30));
            client.getOutputStream().write("SET second 2\r\n".getBytes(ISO_8859_1));

            assertThat(replies.readLine()).as(REPLY_DESCRIPTION).isNotNull();
        }
    }
}
