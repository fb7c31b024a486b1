package io.shardgate.cli.admin;

import io.shardgate.cli.local.LocalCluster;
import io.shardgate.cli.session.AdminSession;
import io.shardgate.cli.text.CliException;
import io.shardgate.cli.text.ProgressLine;
import io.shardgate.server.LearnedCoordinators;
import io.shardgate.transport.HostPort;
import io.shardgate.transport.security.SecuritySettings;
import io.shardgate.transport.security.TlsSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name a cluster and authenticate to its coordinators. */
public final class ClusterSelection {
    @Option(names = "--dir", paramLabel = "D", description = "The directory of a local cluster.")
    private @Nullable Path directory;

    @Option(
            names = "--coordinator",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "The coordinators of a deployed cluster.")
    private @Nullable List<HostPort> coordinators;

    @Option(
            names = "--admin-secret-file",
            paramLabel = "FILE",
            description = "The administrator secret. Default: variable " + SecuritySettings.ADMIN_SECRET_VARIABLE + ".")
    private @Nullable Path adminSecretFile;

    @Option(names = "--tls-ca", paramLabel = "FILE", description = "Use TLS, and trust these PEM certificates.")
    private @Nullable Path caFile;

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            description = "Limit on waiting for a coordinator, and for the result of an administrative command.")
    private @Nullable Duration timeout;

    Duration getTimeout(Duration defaultTimeout) {
        return timeout == null ? defaultTimeout : timeout;
    }

    boolean isSpecified() {
        return directory != null || coordinators != null;
    }

    @Nullable
    LocalCluster findLocalCluster() {
        if (directory != null && coordinators != null) {
            throw new CliException("--dir and --coordinator exclude each other");
        }
        return directory == null ? null : LocalCluster.openCluster(directory);
    }

    AdminSession openSession(ProgressLine progress) {
        LocalCluster cluster = findLocalCluster();
        if (cluster != null) {
            return cluster.openAdminSession(adminSecretFile, caFile, timeout, progress);
        }
        if (coordinators == null) {
            throw new CliException("name the cluster with --dir D or --coordinator HOST:PORT,...");
        }
        TlsSettings tls = caFile == null ? null : new TlsSettings(null, null, caFile);
        return new AdminSession(
                LearnedCoordinators.locateInUserCache(
                                "administrator",
                                coordinators.stream().map(HostPort::toString).toList())
                        .loadDirectory(Runnable::run),
                SecuritySettings.loadSettings(null, adminSecretFile, null, tls, System.getenv()),
                timeout,
                progress);
    }
}
