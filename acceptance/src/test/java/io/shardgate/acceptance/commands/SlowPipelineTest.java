package io.shardgate.acceptance.commands;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A pipeline that takes a long time must still get a reply for each command. */
class SlowPipelineTest {
    /** The second pipeline outlasts the 30 s in which the rest of a shutdown must end. */
    @ParameterizedTest
    @CsvSource({"10ms, 1000", "200ms, 180"})
    void terminatedRouterAnswersTheCommandsThatItHasReceived(String syncDelay, int writeCount) throws Exception {
        try (ClusterFixture cluster = ClusterFixture.startCluster(1, 1, 1);
                Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.getRouterPort(0))) {
            for (String nodeId : cluster.listMemberIdsByRole(0)) {
                cluster.runCommand("fault", "lag", "--node", nodeId, "--sync-delay", syncDelay)
                        .assertSuccess();
            }
            BufferedReader input =
                    sendPipeline(socket, "SET first 1\r\n" + "HSET items a 1\r\nHLEN items\r\n".repeat(writeCount));

            cluster.terminateNode("router-0");

            assertThat(countLines(input, 2 * writeCount, 0))
                    .as("replies after SIGTERM")
                    .isEqualTo(2 * writeCount);
        }
    }

    @Test
    void clientThatReadsSlowlyIsNotClosed() throws Exception {
        try (Socket socket = new Socket(
                InetAddress.getLoopbackAddress(),
                ClusterFixture.getSharedCluster().getRouterPort(0))) {
            BufferedReader input = sendPipeline(
                    socket, "SET slow-read " + "x".repeat(1_000) + "\r\n" + "GET slow-read\r\n".repeat(30_000));

            assertThat(countLines(input, 60_000, 2_500))
                    .as("reply lines of the slow reader")
                    .isEqualTo(60_000);
        }
    }

    /** Repeats the first command until it succeeds, then sends the others, and returns when their first reply has arrived. */
    private static BufferedReader sendPipeline(Socket socket, String commands) throws IOException {
        socket.setSoTimeout((int) ClusterFixture.WAIT_TIMEOUT.toMillis());
        BufferedReader input = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
        int firstLength = commands.indexOf('\n') + 1;
        await().atMost(ClusterFixture.WAIT_TIMEOUT).until(() -> {
            socket.getOutputStream().write(commands.substring(0, firstLength).getBytes(US_ASCII));
            return "+OK".equals(input.readLine());
        });
        socket.getOutputStream().write(commands.substring(firstLength).getBytes(US_ASCII));
        await().atMost(ClusterFixture.WAIT_TIMEOUT).until(input::ready);
        return input;
    }

    /** Counts up to the close or the first unknown outcome. */
    private static int countLines(BufferedReader input, int maxLineCount, int slowLineCount) throws Exception {
        int lineCount = 0;
        try {
            while (lineCount < maxLineCount
                    && !Objects.requireNonNullElse(input.readLine(), "-TIMEOUT").startsWith("-TIMEOUT")) {
                if (lineCount++ < slowLineCount) {
                    Thread.sleep(10);
                }
            }
        } catch (SocketException _) {
            // The router has reset the connection.
        }
        return lineCount;
    }
}
