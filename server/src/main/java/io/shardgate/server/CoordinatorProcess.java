package io.shardgate.server;

import io.shardgate.backup.backend.ObjectStores;
import io.shardgate.coordinator.Coordinator;
import io.shardgate.coordinator.runtime.CoordinatorSettings;
import io.shardgate.coordinator.zookeeper.ZooKeeperMetadataStore;
import io.shardgate.coordinator.zookeeper.ZooKeeperSettings;
import io.shardgate.disk.file.DataDirectory;
import io.shardgate.transport.ConnectionRole;
import io.shardgate.transport.NettyEnvironment;
import io.shardgate.transport.Service;
import io.shardgate.transport.http.HttpServer;
import io.shardgate.transport.security.PemFiles;
import io.shardgate.transport.security.Secret;
import io.shardgate.transport.security.TlsContext;
import io.shardgate.transport.security.TlsSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A coordinator and its metadata store. */
public final class CoordinatorProcess extends ServerProcess {
    private final CoordinatorProcessSettings settings;

    private CoordinatorProcess(CoordinatorProcessSettings settings) {
        super(
                settings.process(),
                LearnedCoordinators.locateInDataDirectory(settings.dataDirectory(), settings.process()));
        this.settings = settings;
    }

    public static CoordinatorProcess startProcess(CoordinatorProcessSettings settings) {
        CoordinatorProcess process = new CoordinatorProcess(settings);
        process.startProcess();
        return process;
    }

    @Override
    void startComponents(HttpServer httpServer) {
        ProcessSettings process = settings.process();
        addResource(lockDataDirectory());
        NettyEnvironment environment = createEnvironment("coordinator", Service.COORDINATOR);
        ZooKeeperMetadataStore store = addResource(
                new ZooKeeperMetadataStore(createZooKeeperSettings(), environment, environment::reportFailure));
        store.setAddressListener(environment::announceCoordinators);
        // Closing the environment is idempotent. It must stop acting as coordinator before the store resigns.
        addResource(environment);
        environment.startStateMachine(() -> new Coordinator(
                environment,
                store,
                CoordinatorSettings.createDefault(process.nodeId(), settings.placement(), settings.awaitsRestore()),
                new ObjectStores()));
        environment.startListener(
                process.listenAddress(), Set.of(ConnectionRole.PROCESS, ConnectionRole.ADMINISTRATOR));
        httpServer.setReadinessCheck(() -> environment.callAsync(store::isConnected));
        StatusSource statusSource = addResource(new StatusSource(store::listCoordinatorAddresses, process.security()));
        StatusPage.addPages(httpServer, statusSource::fetchStatus);
    }

    /** Closing the store ends its ZooKeeper session, so another coordinator is elected without a timeout. */
    @Override
    void drainComponents() {}

    /** ZooKeeper takes no lock, so two coordinators with one directory would overwrite each other's log. */
    private DataDirectory lockDataDirectory() {
        try {
            return DataDirectory.lockDirectory(settings.dataDirectory());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot open dataDirectory=" + settings.dataDirectory() + ": " + e, e);
        }
    }

    private ZooKeeperSettings createZooKeeperSettings() {
        ProcessSettings process = settings.process();
        Secret clusterSecret = process.security().clusterSecret();
        return new ZooKeeperSettings(
                settings.dataDirectory(),
                process.listenAddress().host(),
                process.listenAddress().port(),
                process.advertisedAddress().toString(),
                process.coordinatorAddresses(),
                settings.zooKeeperConnectString(),
                clusterSecret == null ? null : clusterSecret.getText(),
                readTlsKeys(process.security().tls()),
                process.continuityDirectory());
    }

    private static ZooKeeperSettings.@Nullable TlsKeys readTlsKeys(@Nullable TlsContext context) {
        if (context == null) {
            return null;
        }
        TlsSettings tls = context.getSettings();
        if (tls.certificateFile() == null || tls.keyFile() == null || tls.caFile() == null) {
            throw new IllegalArgumentException(
                    "a coordinator with TLS needs a certificate, a key and a CA file: " + tls);
        }
        return new ZooKeeperSettings.TlsKeys(
                PemFiles.readChainText(tls.certificateFile()),
                PemFiles.readNormalizedText(tls.keyFile(), PemFiles.KEY_LABEL),
                PemFiles.readNormalizedText(tls.caFile(), PemFiles.CERTIFICATE_LABEL));
    }
}
