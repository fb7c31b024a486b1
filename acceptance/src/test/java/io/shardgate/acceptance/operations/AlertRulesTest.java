package io.shardgate.acceptance.operations;

import static io.shardgate.acceptance.fixture.ClusterFixture.HOST;
import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static io.shardgate.acceptance.fixture.RunningCommand.CHECKOUT_DIRECTORY;
import static io.shardgate.acceptance.fixture.RunningCommand.findProgram;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.acceptance.fixture.RunningCommand;
import io.shardgate.transport.Ports;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs the example configuration in a real Prometheus server that scrapes a real cluster. */
class AlertRulesTest {
    private static final Path EXAMPLE_DIRECTORY = CHECKOUT_DIRECTORY.resolve("packaging/prometheus");
    private static final Path RULES_FILE = EXAMPLE_DIRECTORY.resolve("alerts.yml");
    private static final Path MANUAL_FILE = CHECKOUT_DIRECTORY.resolve("docs/operations/monitoring.md");
    private static final Path RUNBOOKS_FILE = CHECKOUT_DIRECTORY.resolve("docs/operations/runbooks.md");
    private static final String SELECTOR_PATTERN = "shardgate_\\w+(?:\\{[^}]*})?";

    private int prometheusPort;

    @Test
    void documentsEveryAlert() throws IOException {
        assertThat(findMatches(MANUAL_FILE, "(?<=`)Shardgate\\w+"))
                .containsExactlyInAnyOrderElementsOf(findMatches(RULES_FILE, "(?<=alert: )\\w+"));
    }

    @Test
    void selectsExistingSeriesAndDetectsFailures(@TempDir Path directory) throws IOException {
        Path program = findProgram("prometheus");
        try (ClusterFixture cluster = ClusterFixture.startCluster(1, 1, 2);
                RunningCommand prometheus = startPrometheus(program, cluster, directory)) {
            for (Path file : List.of(RULES_FILE, MANUAL_FILE, RUNBOOKS_FILE)) {
                assertThat(findMatches(file, SELECTOR_PATTERN)).isNotEmpty();
                findMatches(file, SELECTOR_PATTERN).forEach(selector -> waitForSeries(prometheus, selector));
            }
            await().atMost(WAIT_TIMEOUT)
                    .untilAsserted(() -> assertThat(fetchData("rules").findValuesAsString("health"))
                            .containsOnly("ok"));

            try (Jedis jedis = cluster.connectJedis(0)) {
                jedis.sendCommand(() -> "SESSION".getBytes(UTF_8), "NEW", "REQID", "order-7", "INCR", "key");
            }
            waitForSeries(prometheus, "shardgate_request_record_bytes_total{retention='permanent'} > 0");

            assertThat(querySeries("ALERTS{alertname='ShardgateGroupUnavailable'}"))
                    .isEmpty();
            cluster.killNode("storage-0-1");
            waitForSeries(prometheus, "ALERTS{alertname='ShardgateGroupUnhealthy'}");
            cluster.killNode("storage-0-0");
            waitForSeries(prometheus, "ALERTS{alertname='ShardgateGroupUnavailable'}");
            cluster.killNode("coordinator-0");
            cluster.killNode("coordinator-1");
            waitForSeries(prometheus, "ALERTS{alertname='ShardgateNoElectedCoordinator'}");
        }
    }

    private RunningCommand startPrometheus(Path program, ClusterFixture cluster, Path directory) throws IOException {
        String targets = cluster.listProcesses().stream()
                .map(process -> "'" + HOST + ":" + process.get("httpPort") + "'")
                .collect(Collectors.joining(", ", "      - targets: [", "]\n"));
        String configuration = Files.readString(EXAMPLE_DIRECTORY.resolve("prometheus.yml"))
                .replace("15s", "2s")
                .replaceAll(" *- targets:.*\n", "");
        Files.copy(RULES_FILE, directory.resolve(RULES_FILE.getFileName()));
        prometheusPort = Ports.reserveRange(1);
        return new RunningCommand(
                List.of(
                        program.toString(),
                        "--config.file=" + Files.writeString(directory.resolve("test.yml"), configuration + targets),
                        "--storage.tsdb.path=" + directory.resolve("data"),
                        "--web.listen-address=" + HOST + ":" + prometheusPort),
                Map.of());
    }

    private void waitForSeries(RunningCommand prometheus, String query) {
        await(query)
                .atMost(WAIT_TIMEOUT)
                .failFast(() -> assertThat(prometheus.isRunning())
                        .as(prometheus.readOutput())
                        .isTrue())
                .ignoreExceptionsInstanceOf(IOException.class)
                .until(() -> !querySeries(query).isEmpty());
    }

    private JsonNode querySeries(String query) throws IOException {
        return fetchData("query?query=" + URLEncoder.encode(query, UTF_8)).get("result");
    }

    private JsonNode fetchData(String path) throws IOException {
        URI uri = URI.create("http://" + HOST + ":" + prometheusPort + "/api/v1/" + path);
        try (InputStream body = uri.toURL().openStream()) {
            return JsonMapper.shared().readTree(body).get("data");
        }
    }

    private static List<String> findMatches(Path file, String pattern) throws IOException {
        return Pattern.compile(pattern)
                .matcher(Files.readString(file))
                .results()
                .map(match -> match.group())
                .distinct()
                .toList();
    }
}
