package io.shardgate.bench.report;

import io.shardgate.bench.ClusterControl.ServerProcess;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Reads the metrics of server processes, through HTTP and from the operating system. Thread-safe. */
public final class ServerSampler {
    private static final Duration HTTP_TIMEOUT = Duration.ofSeconds(2);

    private final HttpClient httpClient;
    private final String scheme;

    /** {@code sslContext} is null for a cluster without TLS. One with TLS uses it on every port. */
    public ServerSampler(@Nullable SSLContext sslContext) {
        HttpClient.Builder builder = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .connectTimeout(HTTP_TIMEOUT);
        httpClient = (sslContext == null ? builder : builder.sslContext(sslContext)).build();
        scheme = sslContext == null ? "http" : "https";
    }

    public ServerSample takeSample(List<ServerProcess> processes) {
        Map<ServerProcess, Map<String, Double>> metricsByProcess = new ConcurrentHashMap<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            processes.forEach(process -> executor.execute(() -> metricsByProcess.put(process, readMetrics(process))));
        }
        return new ServerSample(metricsByProcess);
    }

    static Map<String, Double> parseMetrics(String text) {
        Map<String, Double> metrics = new HashMap<>();
        text.lines().filter(line -> !line.startsWith("#") && line.contains(" ")).forEach(line -> {
            String value = line.substring(line.lastIndexOf(' ') + 1);
            if (value.matches("-?[0-9.]+([eE][-+]?[0-9]+)?")) {
                metrics.merge(line.split("[{ ]", 2)[0], Double.parseDouble(value), Double::sum);
            }
        });
        return metrics;
    }

    private Map<String, Double> readMetrics(ServerProcess process) {
        double cpuSeconds = process.pid() > 0 ? ServerSample.readCpuSeconds(process.pid()) : -1;
        Map<String, Double> metrics = parseMetrics(fetchMetrics(process.httpAddress()));
        Double cpuNanos = metrics.get("process_cpu_time_ns_total");
        if (cpuSeconds >= 0) {
            metrics.put(ServerSample.CPU_SECONDS, cpuSeconds);
            metrics.put(ServerSample.RESIDENT_BYTES, readResidentBytes(process.pid()));
        } else if (cpuNanos != null) {
            metrics.put(ServerSample.CPU_SECONDS, cpuNanos / 1e9);
        }
        return metrics;
    }

    /** Returns no text for a process that is down, which a run under faults expects. */
    private String fetchMetrics(String httpAddress) {
        if (httpAddress.isEmpty()) {
            return "";
        }
        HttpRequest request = HttpRequest.newBuilder(URI.create(scheme + "://" + httpAddress + "/metrics"))
                .timeout(HTTP_TIMEOUT)
                .build();
        try {
            HttpResponse<String> response = httpClient.send(request, HttpResponse.BodyHandlers.ofString());
            return response.statusCode() == 200 ? response.body() : "";
        } catch (IOException e) {
            return "";
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return "";
        }
    }

    /** Returns 0 on a system without {@code /proc}. */
    private static double readResidentBytes(long pid) {
        try {
            return Files.readAllLines(Path.of("/proc", Long.toString(pid), "status")).stream()
                    .filter(line -> line.startsWith("VmRSS:"))
                    .mapToDouble(line -> 1024 * Double.parseDouble(line.replaceAll("[^0-9]", "")))
                    .sum();
        } catch (IOException e) {
            return 0;
        }
    }
}
