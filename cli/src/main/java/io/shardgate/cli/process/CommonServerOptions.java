package io.shardgate.cli.process;

import io.shardgate.core.file.ContinuityDirectory;
import io.shardgate.core.topology.Location;
import io.shardgate.server.ProcessSettings;
import io.shardgate.transport.HostPort;
import io.shardgate.transport.IoBackend;
import io.shardgate.transport.security.SecuritySettings;
import io.shardgate.transport.security.TlsSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.event.Level;
import picocli.CommandLine.Option;

/** The settings that every server process takes. */
public final class CommonServerOptions {
    public static final String ADMIN_SECRET_OPTION = "--admin-secret-file";
    public static final String CERTIFICATE_OPTION = "--tls-certificate";
    public static final String CA_OPTION = "--tls-ca";

    @Option(
            names = "--client-password-file",
            paramLabel = "FILE",
            description =
                    "The password of clients. Default: variable " + SecuritySettings.CLIENT_PASSWORD_VARIABLE + ".")
    private @Nullable Path clientPasswordFile;

    @Option(
            names = ADMIN_SECRET_OPTION,
            paramLabel = "FILE",
            description = "The administrator secret. Default: variable " + SecuritySettings.ADMIN_SECRET_VARIABLE + ".")
    private @Nullable Path adminSecretFile;

    @Option(
            names = "--cluster-secret-file",
            paramLabel = "FILE",
            description = "The secret that the processes share. Default: variable "
                    + SecuritySettings.CLUSTER_SECRET_VARIABLE + ".")
    private @Nullable Path clusterSecretFile;

    @Option(names = CERTIFICATE_OPTION, paramLabel = "FILE", description = "Use TLS with this PEM certificate chain.")
    private @Nullable Path certificateFile;

    @Option(names = "--tls-key", paramLabel = "FILE", description = "The certificate's PKCS #8 key in PEM format.")
    private @Nullable Path keyFile;

    @Option(
            names = CA_OPTION,
            paramLabel = "FILE",
            description = "The trusted PEM certificates. Default: the JDK's trust store.")
    private @Nullable Path caFile;

    @Option(
            names = "--continuity-directory",
            paramLabel = "D",
            defaultValue = "${env:SHARDGATE_CONTINUITY_DIRECTORY}",
            description =
                    "Holds the record with which a restart proves that --data-dir is current. Use tmpfs, or a volume"
                            + " that is never restored. Default: variable SHARDGATE_CONTINUITY_DIRECTORY, or /dev/shm/shardgate-USER.")
    private @Nullable Path continuityDirectory;

    @Option(names = "--io-backend", paramLabel = "NAME", description = "epoll or nio. Default: epoll where available.")
    private @Nullable IoBackend ioBackend;

    @Option(
            names = "--batch-interval",
            paramLabel = "DURATION",
            description = "A router collects requests for up to this long, to save CPU time. Default: 1400us.")
    Duration batchInterval = Duration.ofNanos(1_400_000);

    @Option(
            names = "--log-level",
            paramLabel = "LEVEL",
            description = "error, warn, info, debug or trace. Default: info.")
    Level logLevel = Level.INFO;

    @Option(names = "--enable-fault-injection", description = "Accept 'fault' commands. For tests only.")
    boolean isFaultInjectionEnabled;

    public ProcessSettings createSettings(
            String nodeId,
            HostPort listenAddress,
            HostPort advertisedAddress,
            List<HostPort> coordinators,
            ProcessResources resources,
            Location location) {
        return new ProcessSettings(
                nodeId,
                listenAddress,
                advertisedAddress,
                coordinators.stream().map(HostPort::toString).toList(),
                resources.memoryBytes(),
                loadSecuritySettings(),
                Objects.requireNonNullElseGet(ioBackend, IoBackend::detectDefault),
                batchInterval,
                location,
                isFaultInjectionEnabled,
                continuityDirectory == null
                        ? ContinuityDirectory.DEFAULT
                        : new ContinuityDirectory(continuityDirectory));
    }

    private SecuritySettings loadSecuritySettings() {
        boolean usesTls = certificateFile != null || keyFile != null || caFile != null;
        TlsSettings tls = usesTls ? new TlsSettings(certificateFile, keyFile, caFile) : null;
        return SecuritySettings.loadSettings(
                clientPasswordFile, adminSecretFile, clusterSecretFile, tls, System.getenv());
    }
}
