package io.shardgate.transport.http;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.shardgate.transport.HostPort;
import io.shardgate.transport.Listeners;
import io.shardgate.transport.TransportSettings;
import io.shardgate.transport.UnauthenticatedChannels;
import io.shardgate.transport.metrics.MetricRegistry;
import io.shardgate.transport.metrics.PrometheusExporter;
import io.shardgate.transport.security.Secret;
import io.shardgate.transport.security.TlsContext;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves {@code /started}, {@code /ready}, {@code /metrics} and further read-only pages on a thread of its own. */
public final class HttpServer implements AutoCloseable {
    /** {@code source} runs on the HTTP thread and must not block. */
    record Route(
            Supplier<CompletableFuture<HttpPage>> source,
            @Nullable Secret password) {}

    private static final long READINESS_TIMEOUT_MILLIS = 1000;

    /** The decoded headers of one request can take 300 KB. */
    private static final int MAX_CONNECTION_COUNT = 48;

    private final Map<String, Route> routes = new ConcurrentHashMap<>();
    private final UnauthenticatedChannels connections = new UnauthenticatedChannels(MAX_CONNECTION_COUNT);
    private final EventLoopGroup eventLoop;
    private final TransportSettings settings;
    private final MetricRegistry registry;
    private final Channel serverChannel;
    private volatile Supplier<CompletableFuture<Boolean>> readinessCheck =
            () -> CompletableFuture.completedFuture(false);
    private volatile boolean isStarted;
    private @Nullable PrometheusExporter exporter;

    /** Listens on {@code address}. The process is reported as not ready until {@link #setReadinessCheck}. */
    public HttpServer(HostPort address, TransportSettings settings, MetricRegistry registry) {
        this.settings = settings;
        this.registry = registry;
        routes.put("/started", new Route(this::checkStartup, null));
        routes.put("/ready", new Route(this::checkReadiness, null));
        routes.put("/metrics", new Route(this::scrapeMetrics, null));
        eventLoop = new MultiThreadIoEventLoopGroup(
                1, new DefaultThreadFactory("http", true), settings.ioBackend().createIoHandlerFactory());
        try {
            serverChannel = Listeners.bindAddress(
                    address,
                    eventLoop,
                    settings,
                    channel -> channel.pipeline()
                            .addLast(connections, new HttpServerCodec(), new HttpRequestHandler(routes)));
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    public int getPort() {
        return ((InetSocketAddress) serverChannel.localAddress()).getPort();
    }

    /** Also marks the process as started. A check that fails, or takes more than a second, counts as not ready. */
    public void setReadinessCheck(Supplier<CompletableFuture<Boolean>> check) {
        readinessCheck = check;
        isStarted = true;
    }

    /** Adds a page. If the administrator secret is configured, it is the page's Basic authentication password. */
    public void addPage(String path, Supplier<CompletableFuture<HttpPage>> source) {
        routes.put(path, new Route(source, settings.security().adminSecret()));
    }

    private CompletableFuture<HttpPage> checkStartup() {
        return CompletableFuture.completedFuture(
                isStarted ? HttpPage.createText(200, "started") : HttpPage.createText(503, "starting"));
    }

    private CompletableFuture<HttpPage> checkReadiness() {
        Optional<String> certificateProblem = Optional.ofNullable(
                        settings.security().tls())
                .map(TlsContext::findCertificatePath)
                .flatMap(path -> path.findValidityProblem(Instant.now()));
        if (certificateProblem.isPresent()) {
            return CompletableFuture.completedFuture(
                    HttpPage.createText(503, "not ready: " + certificateProblem.get()));
        }
        return readinessCheck
                .get()
                .exceptionally(_ -> false)
                .completeOnTimeout(false, READINESS_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .thenApply(
                        isReady -> isReady ? HttpPage.createText(200, "ready") : HttpPage.createText(503, "not ready"));
    }

    private CompletableFuture<HttpPage> scrapeMetrics() {
        if (exporter == null) {
            exporter = new PrometheusExporter(registry);
        }
        return exporter.scrapeMetrics(eventLoop)
                .thenApply(body -> new HttpPage(200, PrometheusExporter.CONTENT_TYPE, body));
    }

    @Override
    public void close() {
        eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        if (exporter != null) {
            exporter.close();
        }
    }
}
