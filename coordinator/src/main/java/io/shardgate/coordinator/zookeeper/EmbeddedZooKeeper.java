package io.shardgate.coordinator.zookeeper;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.ClientCnxn;
import org.apache.zookeeper.common.Time;
import org.apache.zookeeper.proto.ReplyHeader;
import org.apache.zookeeper.server.NIOServerCnxnFactory;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.server.ServerCnxn;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LearnerHandler;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import org.apache.zookeeper.server.quorum.QuorumPeerMain;

/** One run of this coordinator's ZooKeeper server, with one member list. */
final class EmbeddedZooKeeper implements AutoCloseable {
    /** A proposal that arrives during a sync waits for two of them, and for more during a snapshot. */
    static final int COMMIT_TIMEOUT_MILLIS = 5 * (int) DiskWatchdog.SLOW_MILLIS;

    /** ZooKeeper turns each key that is not a server setting into the system property {@code zookeeper.<key>}. */
    private static final Map<String, String> FIXED_PROPERTIES = Map.ofEntries(
            Map.entry("db.autocreate", "false"),
            Map.entry("standaloneEnabled", "false"),
            Map.entry("tickTime", "200"),
            Map.entry("syncLimit", "6"),
            // A new epoch needs many syncs in sequence, and each may be slow.
            Map.entry("initLimit", "60"),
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

    private static final long ELECTION_RECONNECT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final ZooKeeperSettings settings;
    private final Path directory;
    private final DurableSnapshotLog files;
    private final DurablePeer peer;
    private final UnauthenticatedClients unauthenticatedClients;
    private long electionStartNanos = System.nanoTime();

    EmbeddedZooKeeper(ZooKeeperSettings settings, Ensemble ensemble, DurableProgress progress) throws IOException {
        this.settings = settings;
        this.directory = EnsembleFile.getDirectory(settings.dataDirectory());
        QuorumPeerConfig config = createConfig(ensemble);
        ZooKeeperSecurity.configureSasl(settings);
        files = new DurableSnapshotLog(directory, progress);
        try {
            peer = new Launcher(files, EnsembleMember.getAdvertisedMember(settings)).launchPeer(config);
        } catch (CompletionException e) {
            EnsembleMember self = EnsembleMember.getListeningMember(settings);
            throw new IOException(
                    "cannot start ZooKeeper on " + self.formatConnectString() + " in " + directory + ": "
                            + e.getCause(),
                    e.getCause());
        }
        unauthenticatedClients =
                new UnauthenticatedClients(peer.getClientConnections(), settings.clusterSecret() != null);
    }

    MemberHistory readHistory() {
        return MemberHistory.readHistory(peer.hasAcceptedEpoch, peer.getTree());
    }

    /**
     * Closes the connections of a long election, which then opens new ones. ZooKeeper keeps them through a partition, after which
     * TCP retransmits only every two minutes.
     */
    void reconnectStalledElection() {
        if (peer.getZabState() != QuorumPeer.ZabState.ELECTION) {
            electionStartNanos = System.nanoTime();
        } else if (System.nanoTime() - electionStartNanos > ELECTION_RECONNECT_NANOS) {
            peer.getQuorumCnxManager().softHalt();
            electionStartNanos = System.nanoTime();
        }
    }

    /**
     * Sends a ping reply to each client that waits for a commit. ZooKeeper queues a session's pings behind its write, so the client
     * would disconnect after two thirds of the session timeout. These replies extend no session.
     */
    void pingWaitingClients() throws IOException {
        for (ServerCnxn connection : peer.getClientConnections()) {
            if (connection.getOutstandingRequests() > 0
                    && Time.currentElapsedTime() - connection.getLastResponseTime() < COMMIT_TIMEOUT_MILLIS) {
                connection.sendResponse(new ReplyHeader(ClientCnxn.PING_XID, 0, 0), null, "response");
            }
        }
    }

    void awaitCurrentWrite() {
        files.awaitCurrentWrite();
    }

    /** Disconnects from the clients and the other members at once, and then waits for the disk. */
    @Override
    public void close() {
        unauthenticatedClients.close();
        Leader leader = peer.leader;
        // ZooKeeper's shutdown waits for its log before it leaves the election and releases its followers.
        Thread shutdown =
                Thread.ofPlatform().daemon().name("zookeeper-shutdown").start(peer::shutdown);
        peer.getElectionAlg().shutdown();
        if (leader != null) {
            leader.getLearners().forEach(LearnerHandler::shutdown);
        }
        try {
            shutdown.join();
            peer.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private QuorumPeerConfig createConfig(Ensemble ensemble) throws IOException {
        List<String> addresses = ensemble.listAddresses();
        int ownIndex = addresses.indexOf(settings.advertisedAddress());
        EnsembleMember self = EnsembleMember.getListeningMember(settings);
        Files.writeString(directory.resolve("myid"), String.valueOf(ownIndex + 1));
        Properties properties = new Properties();
        properties.putAll(FIXED_PROPERTIES);
        properties.setProperty("dataDir", directory.toString());
        for (int index = 0; index < addresses.size(); index++) {
            // ZooKeeper binds to the address in its own entry. DurablePeer announces the advertised one.
            EnsembleMember member =
                    index == ownIndex && !self.isWildcard() ? self : EnsembleMember.parseAddress(addresses.get(index));
            properties.setProperty("server." + (index + 1), member.formatServerEntry());
        }
        properties.setProperty("quorumListenOnAllIPs", String.valueOf(self.isWildcard()));
        boolean usesTls = settings.tls() != null;
        String portProperty = usesTls ? "secureClientPort" : "clientPort";
        properties.setProperty(portProperty, String.valueOf(self.getClientPort()));
        properties.setProperty(
                portProperty + "Address", self.resolveClientHost().getHostAddress());
        properties.setProperty("sslQuorum", String.valueOf(usesTls));
        properties.setProperty(
                "serverCnxnFactory", (usesTls ? NettyServerCnxnFactory.class : NIOServerCnxnFactory.class).getName());
        for (String name : List.of("enableSasl", "serverRequireSasl", "learnerRequireSasl")) {
            properties.setProperty("quorum.auth." + name, "true");
        }
        String identity = ensemble.formatIdentity();
        properties.setProperty(
                "quorum.auth.server.saslLoginContext", ZooKeeperSecurity.QUORUM_SERVER_PREFIX + identity);
        properties.setProperty(
                "quorum.auth.learner.saslLoginContext", ZooKeeperSecurity.QUORUM_LEARNER_PREFIX + identity);
        QuorumPeerConfig config = new QuorumPeerConfig();
        try {
            config.parseProperties(properties);
        } catch (QuorumPeerConfig.ConfigException e) {
            throw new IOException("invalid coordinator addresses " + addresses, e);
        }
        return config;
    }

    /** Runs ZooKeeper's blocking entry point on a thread, and reports when the server has started. */
    private static final class Launcher extends QuorumPeerMain {
        private final CompletableFuture<DurablePeer> startedPeer = new CompletableFuture<>();
        private final DurableSnapshotLog files;
        private final EnsembleMember advertisedMember;

        Launcher(DurableSnapshotLog files, EnsembleMember advertisedMember) {
            this.advertisedMember = advertisedMember;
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
            return new DurablePeer(files, advertisedMember, startedPeer::complete);
        }
    }
}
