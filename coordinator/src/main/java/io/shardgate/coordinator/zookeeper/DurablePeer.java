package io.shardgate.coordinator.zookeeper;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.util.Objects;
import java.util.function.Consumer;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.server.ServerCnxn;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LeaderZooKeeperServer;
import org.apache.zookeeper.server.quorum.MultipleAddresses;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.auth.SaslQuorumAuthLearner;
import org.jspecify.annotations.Nullable;

/**
 * A ZooKeeper peer that keeps its database and its epochs in a {@link DurableSnapshotLog}, and limits its {@link
 * UnauthenticatedSockets}.
 */
final class DurablePeer extends QuorumPeer {
    /** Bound while a thread opens an election connection, whose first message tells the peer where to connect back. */
    private static final ScopedValue<MultipleAddresses> ANNOUNCED_ADDRESS = ScopedValue.newInstance();

    /** An epoch was accepted since the start of this process. */
    volatile boolean hasAcceptedEpoch;

    private final DurableSnapshotLog files;
    private final MultipleAddresses advertisedElectionAddress;
    private final Consumer<DurablePeer> startListener;
    private @Nullable ServerCnxnFactory clientFactory;

    DurablePeer(DurableSnapshotLog files, EnsembleMember advertisedMember, Consumer<DurablePeer> startListener)
            throws SaslException {
        this.advertisedElectionAddress = new MultipleAddresses(advertisedMember.getUnresolvedElectionAddress());
        this.files = files;
        this.startListener = startListener;
    }

    DataTree getTree() {
        return getZkDb().getDataTree();
    }

    /** Returns a live view. */
    Iterable<ServerCnxn> getClientConnections() {
        return Objects.requireNonNull(clientFactory).getConnections();
    }

    @Override
    public void setCnxnFactory(@Nullable ServerCnxnFactory factory) {
        super.setCnxnFactory(factory);
        recordClientConnections(factory);
    }

    @Override
    public void setSecureCnxnFactory(@Nullable ServerCnxnFactory factory) {
        super.setSecureCnxnFactory(factory);
        recordClientConnections(factory);
    }

    /** Exactly one of the two factories exists. */
    private void recordClientConnections(@Nullable ServerCnxnFactory factory) {
        if (factory != null) {
            clientFactory = factory;
        }
    }

    @Override
    public void setTxnFactory(FileTxnSnapLog defaultFiles) {
        super.setTxnFactory(files);
    }

    @Override
    public synchronized void start() {
        super.start();
        if (clientFactory instanceof NettyServerCnxnFactory tlsFactory) {
            new UnfinishedHandshakes().attachToListener(tlsFactory.getParentChannel());
        }
        startListener.accept(this);
    }

    @Override
    protected Leader makeLeader(FileTxnSnapLog logFactory) throws IOException {
        return new ConcurrentAuthLeader(
                this,
                new LeaderZooKeeperServer(logFactory, this, getZkDb()),
                new BoundedAuthServer(quorumServerLoginContext));
    }

    /** ZooKeeper both binds and announces this address. Only the advertised one is reachable, and named by the certificate. */
    @Override
    public MultipleAddresses getElectionAddress() {
        return ANNOUNCED_ADDRESS.isBound() ? ANNOUNCED_ADDRESS.get() : super.getElectionAddress();
    }

    /** ZooKeeper's own manager shares 20 threads between unauthenticated connections and its outbound ones. */
    @Override
    public QuorumCnxManager createCnxnManager() {
        UnauthenticatedSockets sockets = new UnauthenticatedSockets();
        try {
            return new QuorumCnxManager(
                    this,
                    getMyId(),
                    getView(),
                    new BoundedAuthServer(quorumServerLoginContext),
                    new SaslQuorumAuthLearner(true, quorumServicePrincipal, quorumLearnerLoginContext),
                    getTickTime() * getSyncLimit(),
                    getQuorumListenOnAllIPs(),
                    quorumCnxnThreadsSize,
                    true) {
                @Override
                public void initiateConnection(MultipleAddresses peerAddress, Long peerId) {
                    ScopedValue.where(ANNOUNCED_ADDRESS, advertisedElectionAddress)
                            .run(() -> super.initiateConnection(peerAddress, peerId));
                }

                @Override
                public void receiveConnectionAsync(Socket socket) {
                    sockets.startAuthentication(socket, () -> receiveConnection(socket));
                }
            };
        } catch (SaslException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void setAcceptedEpoch(long epoch) throws IOException {
        hasAcceptedEpoch = true;
        files.saveEpochs(epoch, Math.max(0, getCurrentEpoch()));
        super.setAcceptedEpoch(epoch);
    }

    @Override
    public void setCurrentEpoch(long epoch) throws IOException {
        files.saveEpochs(getAcceptedEpoch(), epoch);
        super.setCurrentEpoch(epoch);
    }
}
