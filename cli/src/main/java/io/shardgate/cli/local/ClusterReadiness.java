package io.shardgate.cli.local;

import io.shardgate.cli.process.Role;
import io.shardgate.cli.session.AdminSession;
import io.shardgate.cli.text.CliException;
import io.shardgate.cli.text.ProgressLine;
import io.shardgate.cli.text.Units;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.ClusterStatus;
import io.shardgate.core.admin.ClusterStatus.GroupStatus;
import io.shardgate.transport.Deadline;
import io.shardgate.transport.security.TlsContext;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Creates the groups and shards of a new local cluster, and waits until a started cluster takes writes. */
final class ClusterReadiness {
    /** A move needs all members, but one that is catching up or paused must not fail the command. */
    private static final Duration HEALTH_TIMEOUT = Duration.ofSeconds(15);

    private static final int HTTP_TIMEOUT_MILLIS = 2000;

    private final LocalCluster cluster;
    private final LaunchConfiguration configuration;
    private final Duration timeout;
    private final Deadline deadline;
    private final @Nullable SSLSocketFactory tlsSocketFactory;

    ClusterReadiness(LocalCluster cluster, LaunchConfiguration configuration, Duration timeout) {
        this.cluster = cluster;
        this.configuration = configuration;
        this.timeout = timeout;
        deadline = new Deadline(timeout);
        TlsContext tls = ForwardedSettings.loadAdminSecurity(configuration.settings(), null, null)
                .tls();
        tlsSocketFactory = tls == null ? null : tls.getJdkClientContext().getSocketFactory();
    }

    void waitUntilReady() throws IOException {
        ClusterLayout layout = configuration.layout();
        ProgressLine.TERMINAL.showText("Waiting for the processes to listen");
        layout.listNodes().forEach(cluster::waitUntilListening);
        try (AdminSession session = cluster.openAdminSession(null, null, timeout, ProgressLine.TERMINAL)) {
            if (!configuration.isInitialized()) {
                for (int groupId = 0; groupId < layout.groupCount(); groupId++) {
                    session.executeCommand(
                            new AdminCommand.AddGroup(ClusterLayout.listMemberIds(groupId), true, true),
                            AdminResult.GroupAdded.class,
                            cluster::checkStartedProcesses);
                }
                session.executeCommand(
                        new AdminCommand.InitCluster(layout.shardCount(), layout.pools()), AdminResult.Done.class);
                cluster.markInitialized();
            }
            waitForResolution(() -> findShardProblem(session.getStatus()));
            for (LocalNode node : layout.listNodes()) {
                if (node.role() == Role.ROUTER) {
                    waitForResolution(() -> findHttpProblem(node, "/ready"));
                }
            }
            new Deadline(HEALTH_TIMEOUT).waitUntil(() -> isComplete(session.getStatus()));
        }
    }

    private boolean isComplete(ClusterStatus status) {
        // A spare that has become a member, or a member that it has replaced, is still one of the storage nodes.
        return status.groups().stream().allMatch(GroupStatus::isHealthy)
                && status.nodes().size()
                        >= configuration.layout().listAddresses(Role.STORAGE).size()
                                * configuration.layout().membersPerProcess();
    }

    private void waitForResolution(Supplier<Optional<String>> problemFinder) {
        for (Optional<String> problem = problemFinder.get(); problem.isPresent(); problem = problemFinder.get()) {
            cluster.checkStartedProcesses();
            ProgressLine.TERMINAL.showText("Waiting: " + problem.get());
            if (!deadline.waitForRetry()) {
                throw new CliException("the cluster is not ready after %s: %s; the logs are in %s"
                        .formatted(
                                Units.formatDuration(timeout),
                                problem.get(),
                                cluster.getDirectory().getLogDirectory()));
            }
        }
    }

    private static Optional<String> findShardProblem(ClusterStatus status) {
        // An operator needs the running cluster to free its space or to repair its stores.
        if (status.isReadyOrBlocked()) {
            return Optional.empty();
        }
        return status.groups().stream()
                .filter(group -> !group.isServing())
                .map(group -> "group " + group.groupId() + ": " + group.problem())
                .findFirst()
                .or(() -> Optional.of("not every shard is served"));
    }

    Optional<String> findHttpProblem(LocalNode node, String path) {
        URI uri = URI.create((tlsSocketFactory == null ? "http://" : "https://") + node.getHttpAddress() + path);
        try {
            HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
            if (connection instanceof HttpsURLConnection secureConnection) {
                secureConnection.setSSLSocketFactory(tlsSocketFactory);
            }
            connection.setConnectTimeout(HTTP_TIMEOUT_MILLIS);
            connection.setReadTimeout(HTTP_TIMEOUT_MILLIS);
            int statusCode = connection.getResponseCode();
            connection.disconnect();
            return statusCode == HttpURLConnection.HTTP_OK
                    ? Optional.empty()
                    : Optional.of(node.id() + " answers " + path + " with status " + statusCode);
        } catch (IOException exception) {
            return Optional.of(node.id() + " does not answer " + path + ": " + exception.getMessage());
        }
    }
}
