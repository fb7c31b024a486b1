package io.shardgate.transport.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.runtime.Metrics;
import io.shardgate.transport.HostPort;
import io.shardgate.transport.LeakCheck;
import io.shardgate.transport.TestCertificates;
import io.shardgate.transport.TransportSettings;
import io.shardgate.transport.metrics.MetricRegistry;
import io.shardgate.transport.metrics.PrometheusExporter;
import io.shardgate.transport.security.Secret;
import io.shardgate.transport.security.SecuritySettings;
import io.shardgate.transport.security.TlsContext;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(LeakCheck.class)
class HttpServerTest {
    private final MetricRegistry registry = new MetricRegistry();

    private HttpServer startServer(SecuritySettings security) {
        return new HttpServer(new HostPort("127.0.0.1", 0), TransportSettings.createDefault(security), registry);
    }

    private static String sendRequest(HttpServer server, String methodAndPath, String... headers) throws Exception {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
            socket.setSoTimeout(30_000);
            socket.getOutputStream()
                    .write((methodAndPath + " HTTP/1.1\r\n" + String.join("", headers) + "\r\n").getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    private static String createAuthorization(String credentials) {
        return "Authorization: Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8)) + "\r\n";
    }

    @Test
    void reportsReadiness() throws Exception {
        try (HttpServer server = startServer(SecuritySettings.NONE)) {
            assertThat(sendRequest(server, "GET /ready")).startsWith("HTTP/1.1 503");
            server.setReadinessCheck(() -> completedFuture(true));
            assertThat(sendRequest(server, "GET /ready?probe=1"))
                    .startsWith("HTTP/1.1 200")
                    .endsWith("ready\n");
            assertThat(sendRequest(server, "HEAD /ready"))
                    .startsWith("HTTP/1.1 200")
                    .endsWith("\r\n\r\n");
            server.setReadinessCheck(CompletableFuture::new);
            assertThat(sendRequest(server, "GET /ready")).startsWith("HTTP/1.1 503");
        }
    }

    @Test
    void concurrentScrapesShareOneRendering() {
        List<Runnable> renderings = new ArrayList<>();
        try (PrometheusExporter exporter = new PrometheusExporter(registry)) {
            var scrapes = List.of(exporter.scrapeMetrics(renderings::add), exporter.scrapeMetrics(renderings::add));
            renderings.removeFirst().run();
            assertThat(scrapes).allMatch(CompletableFuture::isDone);
            assertThat(exporter.scrapeMetrics(renderings::add)).isNotDone();
        }
    }

    @Test
    void refusesOtherRequests() throws Exception {
        try (HttpServer server = startServer(SecuritySettings.NONE)) {
            assertThat(sendRequest(server, "POST /ready")).startsWith("HTTP/1.1 405");
            assertThat(sendRequest(server, "GET /%zz")).startsWith("HTTP/1.1 404");
            assertThat(sendRequest(server, "GET /ready", "no header name\r\n")).startsWith("HTTP/1.1 400");
        }
    }

    @Test
    void exportsMetricsWhileOneThreadIsUnresponsive() throws Exception {
        Metrics metrics = registry.createMetrics(Runnable::run);
        metrics.createCounter("shardgate_reads_total", "Reads");
        metrics.createCounter("shardgate_refusals_total", "Refusals", "reason", "a\"b")
                .accept(2);
        metrics.createCounter("shardgate_refusals_total", "Refusals", "reason", "a\"b")
                .accept(3);
        metrics.registerGauge("shardgate_unapplied_entries", "Entries", () -> 7);
        LongConsumer timer = metrics.createTimer("shardgate_sync_seconds", "Syncs");
        timer.accept(1_000_000);
        timer.accept(60_000_000_000L);
        registry.createMetrics(_ -> {}, "event_loop", "1").registerGauge("shardgate_pending", "Pending", () -> 1);
        try (HttpServer server = startServer(SecuritySettings.NONE)) {
            assertThat(sendRequest(server, "GET /metrics"))
                    .contains(
                            "\nshardgate_reads_total 0.0\n",
                            "\nshardgate_refusals_total{reason=\"a\\\"b\"} 5.0\n",
                            "\nshardgate_unapplied_entries 7.0\n",
                            "\nshardgate_sync_seconds_bucket{le=\"0.001\"} 1\n",
                            "\nshardgate_sync_seconds_count 2\n",
                            "\nshardgate_sync_seconds_sum 60.001\n",
                            "\nshardgate_pending{event_loop=\"1\"} NaN\n",
                            "\nprocess_cpu_seconds_total ",
                            "\nprocess_resident_memory_bytes ",
                            "\nprocess_files_open_files ",
                            "\njvm_gc_collection_seconds_total{",
                            "\njvm_memory_used_bytes{area=\"heap\"",
                            "\njvm_buffer_memory_used_bytes{id=\"direct\"");
        }
    }

    @Test
    void requiresAdministratorSecretForPages() throws Exception {
        try (HttpServer server = startServer(new SecuritySettings(null, new Secret("a:b", "test"), null, null))) {
            server.addPage("/", () -> completedFuture(HttpPage.createText(200, "status")));
            assertThat(sendRequest(server, "GET /")).startsWith("HTTP/1.1 401");
            assertThat(sendRequest(server, "GET /", createAuthorization("user:a")))
                    .startsWith("HTTP/1.1 401");
            assertThat(sendRequest(server, "GET /", "Authorization: Basic !\r\n"))
                    .startsWith("HTTP/1.1 401");
            assertThat(sendRequest(server, "GET /", createAuthorization("user:a:b")))
                    .endsWith("status\n");
        }
    }

    @Test
    void servesHttps(@TempDir Path directory) throws Exception {
        TlsContext tls = new TlsContext(TestCertificates.createSettings(directory, "127.0.0.1"));
        try (HttpServer server = startServer(new SecuritySettings(null, null, null, tls));
                HttpClient client = HttpClient.newBuilder()
                        .proxy(HttpClient.Builder.NO_PROXY)
                        .sslContext(tls.getJdkClientContext())
                        .build()) {
            HttpRequest request = HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + server.getPort() + "/ready"))
                    .build();
            assertThat(client.send(request, HttpResponse.BodyHandlers.ofString())
                            .body())
                    .isEqualTo("not ready\n");
        }
    }
}
