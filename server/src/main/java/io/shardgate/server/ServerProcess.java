package io.shardgate.server;

import static java.util.Objects.requireNonNullElse;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.MapMessage.CertificateReport;
import io.shardgate.core.runtime.ClusterDiscardedException;
import io.shardgate.core.runtime.Metrics;
import io.shardgate.core.runtime.Release;
import io.shardgate.core.topology.Location;
import io.shardgate.storage.log.ControlEntry;
import io.shardgate.transport.LinkFaultAgent;
import io.shardgate.transport.MessageSamples;
import io.shardgate.transport.NettyEnvironment;
import io.shardgate.transport.ProcessIdentity;
import io.shardgate.transport.Service;
import io.shardgate.transport.http.HttpServer;
import io.shardgate.transport.metrics.MetricRegistry;
import io.shardgate.transport.security.CertificatePath;
import io.shardgate.transport.security.TlsContext;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The life cycle that the coordinator, storage and router processes share. {@link ProcessRunner} drives it. */
public abstract class ServerProcess implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ServerProcess.class);

    private final ProcessSettings settings;
    private final ProcessIdentity identity;
    private final ExecutorService addressWriter = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("address-writer").factory());
    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final AtomicBoolean isDiscardingCluster = new AtomicBoolean();
    private MetricRegistry registry = new MetricRegistry();
    private @Nullable HttpServer httpServer;
    private boolean isClosed;

    ServerProcess(ProcessSettings settings, LearnedCoordinators learned) {
        this.settings = settings;
        this.identity = new ProcessIdentity(settings.nodeId(), learned.loadDirectory(addressWriter));
    }

    /** Opens the files and ports, and starts the state machines. */
    abstract void startComponents(HttpServer httpServer);

    /** Finishes or hands over the current work, within a bounded time. */
    abstract void drainComponents();

    /** Returns the time that {@link #drainComponents} may take in addition to that of an ordinary shutdown. */
    Duration getExtraDrainTimeout() {
        return Duration.ZERO;
    }

    /** Completes with the cause if the process fails. The owner must then exit, or call {@link #close}. */
    public final CompletableFuture<Throwable> getFailure() {
        return failure;
    }

    /** Starts the process, or releases what it opened and throws, unless a pending {@link #discardCluster} starts it again. */
    final synchronized void startProcess() {
        // Runs beside the loading of the native libraries and the opening of the files.
        CompletableFuture<Void> codecWarmUp = CompletableFuture.runAsync(
                ServerProcess::warmUpCodecs,
                task -> Thread.ofPlatform().daemon().name("warm-up").start(task));
        try {
            registry = new MetricRegistry();
            HttpServer server = new HttpServer(settings.getHttpAddress(), settings.createTransportSettings(), registry);
            httpServer = addResource(server);
            startLinkFaultAgent(identity);
            registry.createMetrics(Runnable::run)
                    .registerGauge(
                            "shardgate_build_info",
                            "1, with the release as a label",
                            () -> 1,
                            "version",
                            Release.VERSION);
            monitorCertificate();
            startComponents(server);
            codecWarmUp.join();
        } catch (RuntimeException e) {
            try {
                closeResources();
            } catch (RuntimeException closeFailure) {
                e.addSuppressed(closeFailure);
                throw e;
            }
            if (!isDiscardingCluster.get()) {
                throw e;
            }
            // A member that learns of a restore stops its event loop, which fails the rest of its start.
            LOGGER.debug("The pending discardCluster repeats this start", e);
            return;
        }
        LOGGER.info(
                "Node {} listens on {}, HTTP on {}{}",
                settings.nodeId(),
                settings.listenAddress(),
                settings.getHttpAddress(),
                settings.location().equals(Location.UNKNOWN)
                        ? ""
                        : ", in " + settings.location().formatName());
    }

    /** Does nothing unless link faults are enabled. */
    final void startLinkFaultAgent(ProcessIdentity affectedIdentity) {
        if (settings.areLinkFaultsEnabled()) {
            NettyEnvironment environment = createAgentEnvironment("link-faults");
            environment.startStateMachine(
                    () -> new LinkFaultAgent(environment, affectedIdentity, settings.coordinatorAddresses()));
        }
    }

    private void monitorCertificate() {
        TlsContext tls = settings.security().tls();
        CertificatePath path = tls == null ? null : tls.findCertificatePath();
        if (path == null) {
            registerCertificateGauge(Double.POSITIVE_INFINITY);
            return;
        }
        X509Certificate certificate = path.getFirstToExpire();
        CertificateReport report = new CertificateReport(
                settings.nodeId(),
                certificate.getSubjectX500Principal().toString(),
                CertificatePath.getExpiry(certificate).toEpochMilli());
        registerCertificateGauge((double) report.expiryMillis());
        NettyEnvironment environment = createAgentEnvironment("certificate");
        environment.startStateMachine(
                () -> new CertificateReporter(environment, settings.coordinatorAddresses(), report));
    }

    private void registerCertificateGauge(double expiryMillis) {
        registry.createMetrics(Runnable::run)
                .registerGauge(
                        "shardgate_certificate_remaining_seconds",
                        "Time until the first certificate of this process's TLS chain expires",
                        () -> (expiryMillis - System.currentTimeMillis()) / 1000);
    }

    /** Creates an environment for reports to the coordinators, which link faults do not affect. */
    private NettyEnvironment createAgentEnvironment(String name) {
        return addResource(new NettyEnvironment(
                name,
                new ProcessIdentity(settings.nodeId(), identity.getDirectory()),
                Service.COORDINATOR,
                settings.createTransportSettings(),
                new MetricRegistry(),
                this::handleFailure));
    }

    final ProcessIdentity getIdentity() {
        return identity;
    }

    /** Returns the thread that writes the files of {@link LearnedCoordinators}. */
    final Executor getAddressWriter() {
        return addressWriter;
    }

    /** Registers {@code resource} to be closed before those that were added earlier. */
    final <T extends AutoCloseable> T addResource(T resource) {
        resources.push(resource);
        return resource;
    }

    final NettyEnvironment createEnvironment(String name, Service service, String... metricLabels) {
        return createEnvironment(name, identity, service, this::handleFailure, metricLabels);
    }

    /** Creates an environment for one of several nodes in the process. */
    final NettyEnvironment createEnvironment(
            String name,
            ProcessIdentity nodeIdentity,
            Service service,
            Consumer<Throwable> failureHandler,
            String... metricLabels) {
        NettyEnvironment environment = addResource(new NettyEnvironment(
                name,
                nodeIdentity,
                service,
                settings.createTransportSettings(),
                registry,
                failureHandler,
                metricLabels));
        environment.setBatchInterval(settings.batchInterval());
        environment.setLocation(settings.location());
        return environment;
    }

    /** Returns metrics without labels, whose gauges are evaluated on {@code executor}. */
    final Metrics createMetrics(Executor executor) {
        return registry.createMetrics(executor);
    }

    /** Receives the fatal exception of a component, on any thread. */
    void handleFailure(Throwable cause) {
        if (!(cause instanceof ClusterDiscardedException)) {
            failure.complete(cause);
        } else if (isDiscardingCluster.compareAndSet(false, true)) {
            LOGGER.info("Starting again without state: {}", cause.getMessage());
            Thread.ofPlatform()
                    .name("discard")
                    .uncaughtExceptionHandler((_, restartFailure) -> failure.complete(restartFailure))
                    .start(this::discardCluster);
        }
    }

    /** Deletes what the closed components have stored for their cluster. */
    void deleteClusterFiles() {}

    private synchronized void discardCluster() {
        if (!isClosed) {
            closeResources();
            deleteClusterFiles();
            identity.forgetClusterId();
            isDiscardingCluster.set(false);
            startProcess();
        }
    }

    final synchronized boolean isClosed() {
        return isClosed;
    }

    /** Stops at the first failure: a resource must stay open while one that uses it may still be running. */
    final synchronized void closeResources() {
        while (!resources.isEmpty()) {
            try {
                resources.pop().close();
            } catch (Exception e) {
                resources.clear();
                throw new CompletionException(requireNonNullElse(e.getMessage(), "closing failed"), e);
            }
        }
    }

    /** Drains the process, unless it has failed, and releases its threads, ports and files. */
    @Override
    public final synchronized void close() {
        if (!isClosed) {
            isClosed = true;
            if (httpServer != null && !failure.isDone()) {
                httpServer.setReadinessCheck(() -> CompletableFuture.completedFuture(false));
                drainComponents();
            }
            closeResources();
            addressWriter.close();
        }
    }

    /** Links the codecs of messages and log entries, which would otherwise stall the event loop in the first move. */
    public static void warmUpCodecs() {
        MessageSamples.warmUpCodec();
        MessageSamples.createSamples(ControlEntry.class)
                .forEach(entry -> ControlEntry.decodePayload(entry.encodePayload(FormatLevels.MAX_SUPPORTED)));
    }
}
