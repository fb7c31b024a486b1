package io.shardgate.bench.options;

import io.shardgate.bench.ClusterControl;
import io.shardgate.bench.ClusterControl.ServerProcess;
import io.shardgate.bench.driver.Dataset;
import io.shardgate.bench.driver.Driver;
import io.shardgate.bench.driver.ResendingDriver;
import io.shardgate.client.ClientSettings;
import io.shardgate.transport.security.Secret;
import io.shardgate.transport.security.SecuritySettings;
import io.shardgate.transport.security.TlsContext;
import io.shardgate.transport.security.TlsSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How {@code bench} and {@code verify} reach the routers. */
public final class ConnectionOptions {
    @Option(
            names = "--router",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "The routers. Default: those of the local cluster.")
    private List<String> routers = new ArrayList<>();

    @Option(
            names = "--driver",
            paramLabel = "NAME",
            description = "multiplex (default): the Java client. resp: unpipelined connections with SESSION."
                    + " plain: MULTIPLEX without options.")
    private String driverName = "multiplex";

    @Option(
            names = "--connections",
            paramLabel = "N",
            description =
                    "Connections in total. Default: 256 for resp; 8 for plain; up to 8 for each thread for multiplex.")
    private int connectionCount;

    @Option(names = "--shard-affinity", description = "multiplex: choose the router by the shard.")
    private boolean isShardAffinityEnabled;

    @Option(names = "--operation-timeout", description = "Limit of one operation with its retries. Default: 10s.")
    private Duration callTimeout = Duration.ofSeconds(10);

    @Option(
            names = "--resend-after",
            split = ",",
            paramLabel = "DELAY",
            description = "Resend an unanswered call with its request ID after DELAY, or after a random delay between"
                    + " two, such as 100ms,500ms.")
    private List<Duration> resendDelays = new ArrayList<>();

    @Option(
            names = "--attempt-timeout",
            description = "With --resend-after: limit of each attempt. Default: the longest DELAY.")
    private @Nullable Duration attemptTimeout;

    @Option(names = "--no-retry-refused", description = "Count TRYAGAIN as an error instead of retrying it.")
    private boolean isRefusalFinal;

    @Option(
            names = "--client-password-file",
            paramLabel = "FILE",
            description = "The routers' password. Default: variable " + SecuritySettings.CLIENT_PASSWORD_VARIABLE + ".")
    private @Nullable Path passwordFile;

    @Option(names = "--client-tls-ca", paramLabel = "FILE", description = "Use TLS, and trust these PEM certificates.")
    private @Nullable Path trustedCertificatesFile;

    public String getDriverName() {
        return driverName;
    }

    public Duration getCallTimeout() {
        return callTimeout;
    }

    public boolean hasRouters() {
        return !routers.isEmpty();
    }

    public List<String> listRouters(@Nullable ClusterControl cluster) throws IOException {
        List<String> addresses = hasRouters() || cluster == null
                ? routers
                : cluster.listProcesses().stream()
                        .map(ServerProcess::clientAddress)
                        .filter(Objects::nonNull)
                        .toList();
        if (addresses.isEmpty()) {
            throw new IllegalArgumentException("no router is known: pass --dir D or --router HOST:PORT,...");
        }
        return addresses;
    }

    public ClientSettings createSettings(List<String> routerAddresses) throws IOException {
        Secret password = Secret.loadSecret(passwordFile, System.getenv(), SecuritySettings.CLIENT_PASSWORD_VARIABLE);
        return new ClientSettings(routerAddresses)
                .setCallTimeout(callTimeout)
                .setShardAffinityEnabled(isShardAffinityEnabled)
                .setRefusalRetried(!isRefusalFinal)
                .setMaxInFlightCount(Integer.MAX_VALUE)
                .setPassword(password == null ? null : password.getText())
                .setSslContext(createSslContext());
    }

    /** Returns null without {@code --client-tls-ca}. */
    public @Nullable SSLContext createSslContext() {
        return trustedCertificatesFile == null
                ? null
                : new TlsContext(new TlsSettings(null, null, trustedCertificatesFile)).getJdkClientContext();
    }

    public Driver openDriver(List<String> routerAddresses, int threadCount, Dataset dataset) throws IOException {
        OptionChecks.checkRange("--connections", connectionCount, 0, 60_000);
        int minDelayCount = attemptTimeout == null ? 0 : 1;
        OptionChecks.checkRange("the number of --resend-after delays", resendDelays.size(), minDelayCount, 2);
        resendDelays.forEach(
                delay -> OptionChecks.checkRange("--resend-after in milliseconds", delay.toMillis(), 10, 3_600_000));
        Driver.Factory factory = Driver.findFactory(driverName);
        Driver driver = factory.openDriver(
                createSettings(routerAddresses).setThreadCount(threadCount), connectionCount, dataset);
        if (resendDelays.isEmpty()) {
            return driver;
        }
        try {
            Duration maxDelay = Collections.max(resendDelays);
            ClientSettings attemptSettings = createSettings(routerAddresses)
                    .setThreadCount(threadCount)
                    .setCallTimeout(Objects.requireNonNullElse(attemptTimeout, maxDelay));
            return new ResendingDriver(
                    driver,
                    openAttemptDriver(factory, attemptSettings, dataset),
                    new ResendingDriver.Schedule(Collections.min(resendDelays), maxDelay, callTimeout));
        } catch (IOException | RuntimeException e) {
            driver.close();
            throw e;
        }
    }

    /** The timeout of an attempt also limits the first connection, so that is repeated like any other attempt. */
    private Driver openAttemptDriver(Driver.Factory factory, ClientSettings settings, Dataset dataset)
            throws IOException {
        long deadlineNanos = System.nanoTime() + callTimeout.toNanos();
        while (true) {
            try {
                return factory.openDriver(settings, connectionCount, dataset);
            } catch (IOException e) {
                if (System.nanoTime() - deadlineNanos >= 0) {
                    throw e;
                }
            }
        }
    }
}
