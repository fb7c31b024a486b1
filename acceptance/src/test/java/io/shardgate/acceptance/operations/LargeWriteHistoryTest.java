package io.shardgate.acceptance.operations;

import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.acceptance.fixture.RunningCommand;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;

class LargeWriteHistoryTest {
    private static final int PADDING_BYTES = (8 << 20) - 100;
    private static final int SOCKET_TIMEOUT_MILLIS = 60_000;

    /** JSON has six characters for each zero byte, and Java two bytes for each character of a string with an Ł. */
    @Test
    void previewAndFeedPrintTheLargestWriteOfControlCharacters(@TempDir Path directory) {
        String url = "file://" + directory;
        try (ClusterFixture cluster = ClusterFixture.startCluster(1, 1, 1);
                Jedis jedis = new Jedis(ClusterFixture.HOST, cluster.getRouterPort(0), SOCKET_TIMEOUT_MILLIS)) {
            cluster.runCommand("backup", "start", "--to", url, "--interval", "1s")
                    .assertSuccess();
            jedis.set("{ann}:gold", "1");
            Instant time = Instant.now().plusMillis(1);
            await().atMost(WAIT_TIMEOUT).until(() -> Instant.now().isAfter(time.plusMillis(100)));
            String value = "Ł" + "\0".repeat(PADDING_BYTES);
            jedis.mset("{ann}:first", value, "{ann}:second", value);

            String preview = "backup restore --dry-run --json --time " + time + " --router " + ClusterFixture.HOST + ":"
                    + cluster.getRouterPort(0);
            for (String command : List.of(preview, "changes")) {
                String script = "set -o pipefail; \"$0\" " + command + " --from \"$1\" --tag ann | wc -c";
                String byteCount = RunningCommand.runProgram("bash", "-c", script, RunningCommand.LAUNCHER, url)
                        .assertSuccess()
                        .stdout();
                assertThat(Long.parseLong(byteCount.strip())).isGreaterThan(2L * 6 * PADDING_BYTES);
            }
        }
    }
}
