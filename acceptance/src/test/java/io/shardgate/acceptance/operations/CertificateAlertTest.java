package io.shardgate.acceptance.operations;

import static io.shardgate.acceptance.fixture.ClusterFixture.HOST;
import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static io.shardgate.acceptance.fixture.RunningCommand.CHECKOUT_DIRECTORY;
import static io.shardgate.acceptance.fixture.RunningCommand.findProgram;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.shardgate.acceptance.fixture.RunningCommand;
import io.shardgate.transport.Ports;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs the packaged rules in a real Prometheus server. Its one target stands for a process whose certificate expires. */
class CertificateAlertTest {
    private static final String ALERT = "ALERTS{alertname='ShardgateCertificateExpiring'}";
    private static final String EVALUATION_TIME = "evaluation_time";

    private final int prometheusPort = Ports.reserveRange(1);
    private volatile boolean hasExpired;
    private volatile int remainingSeconds = 1;
    private HttpServer target;

    @BeforeEach
    void startTarget() throws IOException {
        target = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral(HOST), 0), 0);
        target.createContext("/metrics", this::handleScrape);
        target.start();
    }

    @AfterEach
    void stopTarget() {
        target.stop(0);
        Ports.releaseRange(prometheusPort);
    }

    @Test
    void alertContinuesUntilTheRenewalWhenTheExpiredCertificateMakesScrapesFail(@TempDir Path directory)
            throws IOException {
        try (RunningCommand _ = startPrometheus(directory)) {
            waitForSeries(ALERT);

            hasExpired = true;
            waitForSeries("up == 0");
            // The alert's evaluation that follows the first record has ended by the second one.
            waitForEvaluation();
            waitForEvaluation();

            assertThat(querySeries(ALERT)).as("the alert after the expiry").isNotEmpty();

            remainingSeconds = 365 * 86_400;
            hasExpired = false;
            waitForSeries("absent(" + ALERT + ")");
        }
    }

    /** After the expiry, the handshake of each scrape fails. */
    private void handleScrape(HttpExchange exchange) throws IOException {
        try (exchange) {
            byte[] body = ("shardgate_certificate_remaining_seconds " + remainingSeconds + "\n").getBytes(UTF_8);
            exchange.getResponseHeaders().add("Content-Type", "text/plain; version=0.0.4");
            exchange.sendResponseHeaders(hasExpired ? 503 : 200, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    /** The added rule directly precedes the alert in its group, and records the time of each evaluation. */
    private RunningCommand startPrometheus(Path directory) throws IOException {
        String rules = Files.readString(CHECKOUT_DIRECTORY.resolve("packaging/prometheus/alerts.yml"));
        String alertLine = "      - alert: ShardgateCertificateExpiring\n";
        Files.writeString(
                directory.resolve("rules.yml"),
                rules.replace(alertLine, "      - {record: " + EVALUATION_TIME + ", expr: time()}\n" + alertLine));
        String configuration = """
                global: {scrape_interval: 500ms, evaluation_interval: 500ms}
                rule_files: [rules.yml]
                scrape_configs: [{job_name: shardgate, static_configs: [{targets: ['%s:%d']}]}]
                """.formatted(HOST, target.getAddress().getPort());
        return new RunningCommand(
                List.of(
                        findProgram("prometheus").toString(),
                        "--config.file=" + Files.writeString(directory.resolve("test.yml"), configuration),
                        "--storage.tsdb.path=" + directory.resolve("data"),
                        "--web.listen-address=" + HOST + ":" + prometheusPort),
                Map.of());
    }

    private void waitForEvaluation() {
        waitForSeries(EVALUATION_TIME + " * 1000 > " + System.currentTimeMillis());
    }

    private void waitForSeries(String query) {
        await(query)
                .atMost(WAIT_TIMEOUT)
                .ignoreExceptionsInstanceOf(IOException.class)
                .until(() -> !querySeries(query).isEmpty());
    }

    private JsonNode querySeries(String query) throws IOException {
        URI uri = URI.create(
                "http://" + HOST + ":" + prometheusPort + "/api/v1/query?query=" + URLEncoder.encode(query, UTF_8));
        try (InputStream body = uri.toURL().openStream()) {
            return JsonMapper.shared().readTree(body).get("data").get("result");
        }
    }
}
