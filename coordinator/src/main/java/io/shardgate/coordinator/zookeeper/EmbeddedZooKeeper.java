package io.shardgate.coordinator.zookeeper;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.server.NIOServerCnxnFactory;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import org.apache.zookeeper.server.quorum.QuorumPeerMain;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This coordinator's ZooKeeper server. */
final class EmbeddedZooKeeper implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(EmbeddedZooKeeper.class);
    /** ZooKeeper turns each key that is not a server setting into the system property {@code zookeeper.<key>}. */
    private static final Map<String, String> FIXED_PROPERTIES = Map.ofEntries(
            Map.entry("db.autocreate", "false"),
            Map.entry("standaloneEnabled", "false"),
            Map.entry("tickTime", "200"),
            Map.entry("syncLimit", "6"),
            Map.entry("initLimit", "20"),
            Map.entry("minSessionTimeout", String.valueOf(ZooKeeperClients.SESSION_TIMEOUT_MILLIS)),
            Map.entry("cnxTimeout", "1000"),
            Map.entry("fastleader.maxNotificationInterval", "800"),
            Map.entry("admin.enableServer", "false"),
            Map.entry("4lw.commands.whitelist", ""),
            Map.entry("preAllocSize", "1024"),
            // A leader would otherwise send a follower logs from before its snapshot, which no start verifies.
            Map.entry("snapshotSizeFactor", "-1"),
            Map.entry("snapCount", "10000"),
            Map.entry("nio.numSelectorThreads", "1"),
            Map.entry("nio.numWorkerThreads", "1"),
            Map.entry("commitProcessor.numWorkerThreads", "1"));

    private final ZooKeeperSettings settings;
    private final Path directory;
    private final AtomicLong metadataId = new AtomicLong(MemberHistory.NO_DATABASE);
    private volatile long initialAcceptedEpoch;
    private @Nullable HistoryProbe probe;
    private volatile @Nullable DurablePeer peer;

    EmbeddedZooKeeper(ZooKeeperSettings settings) {
        this.settings = settings;
        this.directory = settings.dataDirectory().resolve("zookeeper");
    }

    /** Blocks until {@link EnsembleAdmission} has decided. */
    void startServer() throws IOException, InterruptedException {
        DatabaseRecovery recovery = new DatabaseRecovery(directory);
        QuorumPeerConfig config = createConfig();
        ZooKeeperSecurity.configureSasl(settings);
        DatabaseRecovery.Database database = recovery.recoverDatabase();
        DurableProgress progress = database.progress();
        metadataId.set(MemberHistory.readMetadataId(database.tree()));
        initialAcceptedEpoch = progress.acceptedEpoch();
        probe = new HistoryProbe(settings, this::getHistory);
        switch (new EnsembleAdmission(settings, probe).awaitDecision(getHistory())) {
            case CREATE_ENSEMBLE -> recovery.allowEmptyDatabase(progress);
            case AWAIT_RESTORE -> {
                if (database.tree() != null) {
                    LOGGER.warn("Moved a database without metadata to {}", recovery.quarantineDatabase());
                    progress = DurableProgress.EMPTY;
                    metadataId.set(MemberHistory.NO_DATABASE);
                }
                LOGGER.warn(
                        "{} is empty: this coordinator does not vote until a quorum of the others has "
                                + "restored it. If no quorum has its data, restart every coordinator with a "
                                + "new empty directory; the storage groups restore the metadata.",
                        directory);
            }
            case VOTE -> {}
        }
        try {
            peer = new Launcher(new DurableSnapshotLog(directory, progress)).launchPeer(config);
        } catch (CompletionException e) {
            EnsembleMember self = EnsembleMember.getListeningMember(settings);
            throw new IOException(
                    "cannot start ZooKeeper on " + self.formatConnectString() + " in " + directory + ": "
                            + e.getCause(),
                    e.getCause());
        }
    }

    @Override
    public void close() throws IOException {
        if (probe != null) {
            probe.close();
        }
        if (peer != null) {
            peer.shutdown();
            try {
                peer.join(Duration.ofSeconds(5));
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private MemberHistory getHistory() {
        DurablePeer startedPeer = peer;
        if (startedPeer == null) {
            return new MemberHistory(initialAcceptedEpoch > 0, metadataId.get());
        }
        // The tree is empty while ZooKeeper reloads it, so the highest value that it has had is the answer.
        long currentId = metadataId.accumulateAndGet(MemberHistory.readMetadataId(startedPeer.getTree()), Math::max);
        return new MemberHistory(initialAcceptedEpoch > 0 || startedPeer.hasAcceptedEpoch, currentId);
    }

    private QuorumPeerConfig createConfig() throws IOException {
        EnsembleMember self = EnsembleMember.getListeningMember(settings);
        Files.writeString(directory.resolve("myid"), String.valueOf(self.serverId()));
        Properties properties = new Properties();
        properties.putAll(FIXED_PROPERTIES);
        properties.setProperty("dataDir", directory.toString());
        for (EnsembleMember advertised : EnsembleMember.listMembers(settings)) {
            // ZooKeeper binds to the address in its own entry.
            EnsembleMember member = advertised.serverId() == self.serverId() && !self.isWildcard() ? self : advertised;
            properties.setProperty("server." + member.serverId(), member.formatServerEntry());
        }
        properties.setProperty("quorumListenOnAllIPs", String.valueOf(self.isWildcard()));
        boolean usesTls = settings.tls() != null;
        String portProperty = usesTls ? "secureClientPort" : "clientPort";
        properties.setProperty(portProperty, String.valueOf(self.getClientPort()));
        properties.setProperty(portProperty + "Address", self.host());
        properties.setProperty("sslQuorum", String.valueOf(usesTls));
        properties.setProperty(
                "serverCnxnFactory", (usesTls ? NettyServerCnxnFactory.class : NIOServerCnxnFactory.class).getName());
        for (String name : List.of("enableSasl", "serverRequireSasl", "learnerRequireSasl")) {
            properties.setProperty("quorum.auth." + name, String.valueOf(settings.clusterSecret() != null));
        }
        QuorumPeerConfig config = new QuorumPeerConfig();
        try {
            config.parseProperties(properties);
        } catch (QuorumPeerConfig.ConfigException e) {
            throw new IOException("invalid coordinator addresses " + settings.coordinatorAddresses(), e);
        }
        return config;
    }

    /** Runs ZooKeeper's blocking entry point on a thread, and reports when the server has started. */
    private static final class Launcher extends QuorumPeerMain {
        private final CompletableFuture<DurablePeer> startedPeer = new CompletableFuture<>();
        private final DurableSnapshotLog files;

        Launcher(DurableSnapshotLog files) {
            this.files = files;
        }

        DurablePeer launchPeer(QuorumPeerConfig config) {
            Thread.ofPlatform().daemon().name("zookeeper").start(() -> {
                try {
                    runFromConfig(config);
                } catch (Throwable e) {
                    startedPeer.completeExceptionally(e);
                }
            });
            return startedPeer.join();
        }

        @Override
        protected QuorumPeer getQuorumPeer() throws SaslException {
            return new DurablePeer(files, startedPeer::complete);
        }
    }
}
