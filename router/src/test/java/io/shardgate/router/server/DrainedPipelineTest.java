package io.shardgate.router.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.protocol.RespValues;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A stopping router cannot see the end of a pipeline. See journal/bugs/sigterm-cuts-arriving-pipeline.md. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DrainedPipelineTest {
    /** A client without retries can therefore send exactly the commands that have no reply again. */
    @Test
    void drainAnswersEachWriteThatHasRunAndRunsNoLaterOne() throws Exception {
        try (ServerFixture fixture = new ServerFixture(RespServerSettings.createDefault(), null, 20_000)) {
            fixture.publishReplyingGroup(RespValues.OK);
            Socket client = fixture.connectClient();
            BufferedReader replies = new BufferedReader(new InputStreamReader(client.getInputStream(), ISO_8859_1));
            client.getOutputStream().write("SET first 1\r\n".getBytes(ISO_8859_1));
            assertThat(replies.readLine()).isEqualTo("+OK");
            FutureTask<Boolean> drain = new FutureTask<>(() -> fixture.server.drainConnections(Duration.ofSeconds(50)));
            Thread.startVirtualThread(drain);
            assertThat(replies.readLine()).isNull();

            client.getOutputStream().write("SET second 2\r\n".getBytes(ISO_8859_1));

            assertThat(drain.get()).isTrue();
            assertThat(fixture.answeredWriteCount).hasValue(1);
        }
    }
}
