package io.shardgate.coordinator.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shardgate.coordinator.metadata.MetadataStore;
import io.shardgate.coordinator.metadata.WitnessedSession;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.topology.CoordinatorAddresses;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.recipes.cache.CuratorCache;
import org.apache.curator.framework.recipes.leader.LeaderLatch;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooKeeper;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The metadata store and the election on ZooKeeper. One thread runs the election and the writes. The election only
 * decides who tries; {@link FencedSession} decides whose writes take effect.
 */
public final class ZooKeeperMetadataStore implements MetadataStore, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ZooKeeperMetadataStore.class);
    static final String ELECTION_PATH = "/shardgate/election";
    static final String FORMAT_PATH = FencedSession.METADATA_PATH + "/" + FORMAT_KEY;
    private static final long POLL_INTERVAL_MILLIS = 100;
    private static final int MAX_MISSING_NODE_SECONDS = 3;
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

    private record Write(Map<String, byte[]> updates, List<String> deletedKeys, Runnable onDurable) {}

    private final ZooKeeperSettings settings;
    private final Executor executor;
    private final Consumer<Throwable> failureHandler;
    /** The current election's writes, used on the state machine's thread. The caller bounds their number. */
    private @Nullable BlockingQueue<Write> writes;

    private Consumer<CoordinatorAddresses> addressListener = _ -> {};

    // Both are null with an external ensemble.
    private @Nullable EnsembleSupervisor supervisor;
    private @Nullable MemberReplacer replacer;

    // Only the worker uses these three.
    private @Nullable WitnessChannel witnessChannel;
    private final SuccessorOffers offers = new SuccessorOffers();
    private Set<String> candidateNames = Set.of();

    private volatile @Nullable Thread worker;
    private volatile int sessionTimeoutMillis;
    private volatile boolean isConnected;
    private volatile boolean isClosed;
    private volatile boolean isResigning;
    private volatile Reachability reachability = Reachability.REACHABLE;

    /**
     * Creates a store that does nothing until {@link #joinElection}.
     *
     * @param executor runs tasks in order on the state machine's thread
     * @param failureHandler is called when the store has stopped for good, as for a port that is in use
     */
    public ZooKeeperMetadataStore(ZooKeeperSettings settings, Executor executor, Consumer<Throwable> failureHandler) {
        this.settings = settings;
        this.executor = executor;
        this.failureHandler = failureHandler;
    }

    @Override
    public int getCoordinatorCount() {
        return settings.coordinatorAddresses().size();
    }

    @Override
    public int getQuorumSize() {
        return settings.externalConnectString() == null || hasWriteWitness() ? getCoordinatorCount() / 2 + 1 : 1;
    }

    private boolean hasWriteWitness() {
        return getCoordinatorCount() >= WitnessedSession.MIN_COORDINATOR_COUNT;
    }

    /** {@code listener} receives each list of the embedded ensemble, on any thread. Call it before {@link #joinElection}. */
    public void setAddressListener(Consumer<CoordinatorAddresses> listener) {
        addressListener = listener;
    }

    @Override
    public String getOwnAddress() {
        return settings.advertisedAddress();
    }

    @Override
    public List<String> listCoordinatorAddresses() {
        return supervisor == null
                ? settings.coordinatorAddresses()
                : supervisor.getEnsemble().listAddresses();
    }

    @Override
    public List<String> listProblems() {
        List<String> problems = new ArrayList<>();
        for (MemberReport report : supervisor == null ? List.<MemberReport>of() : supervisor.listReports()) {
            if (report.diskDelayMillis() == DiskWatchdog.FAILED_MILLIS) {
                problems.add(
                        "coordinator " + report.nodeId() + " cannot write a file; check the free space of its volume");
            } else if (report.diskDelayMillis() >= DiskWatchdog.BLOCKED_MILLIS) {
                problems.add("the disk of coordinator " + report.nodeId() + " is blocked: a sync has taken "
                        + report.diskDelayMillis() + " ms");
            } else if (report.isWaitingToJoin()) {
                problems.add("the empty coordinator " + report.nodeId() + " at " + report.address()
                        + " waits to replace another");
            }
        }
        return problems;
    }

    @Override
    public boolean hasQuorumWithout(String address, long maxReportAgeMillis) {
        return supervisor == null || supervisor.hasQuorumWithout(address, MILLISECONDS.toNanos(maxReportAgeMillis));
    }

    @Override
    public boolean isEmbedded() {
        return settings.externalConnectString() == null;
    }

    /** ZooKeeper rounds an expiry up to its next tick, which by default is at most half of a session's timeout. */
    @Override
    public long getCandidateExpiryMillis() {
        return supervisor == null ? sessionTimeoutMillis * 3L / 2 + 2 * POLL_INTERVAL_MILLIS : 0;
    }

    @Override
    public boolean isWaitingToJoin(String nodeId) {
        return replacer != null && replacer.isWaitingToJoin(nodeId);
    }

    @Override
    public AdminResult requestReplacement(String oldAddress, String newNodeId) {
        return replacer == null
                ? MetadataStore.super.requestReplacement(oldAddress, newNodeId)
                : replacer.requestReplacement(oldAddress, newNodeId);
    }

    @Override
    public void joinElection(Listener listener) {
        if (settings.externalConnectString() == null) {
            supervisor = new EnsembleSupervisor(settings, listener.getNodeId(), addressListener, this::reportFailure);
            replacer = new MemberReplacer(supervisor);
            addressListener.accept(supervisor.getEnsemble().toAddresses(false));
        }
        worker = Thread.ofPlatform().daemon().name("metadata-store").start(() -> runWorker(listener));
    }

    @Override
    public void resignElection() {
        isResigning = true;
    }

    @Override
    public void setReachability(Reachability newReachability) {
        reachability = newReachability;
    }

    @Override
    public void writeEntries(Map<String, byte[]> updates, List<String> deletedKeys, Runnable onDurable) {
        if (writes != null) {
            writes.add(new Write(updates, deletedKeys, onDurable));
        }
    }

    @Nullable
    EnsembleSupervisor getSupervisor() {
        return supervisor;
    }

    /** Returns whether this process has a session with a ZooKeeper quorum. Any thread may call it. */
    public boolean isConnected() {
        return isConnected;
    }

    /** Leaves the election, so that another coordinator takes over without a timeout, and stops the server. */
    @Override
    public void close() {
        Thread thread = worker;
        synchronized (this) {
            boolean wasClosed = isClosed;
            isClosed = true;
            if (thread == null || wasClosed) {
                return;
            }
            thread.interrupt();
        }
        try {
            thread.join(CLOSE_TIMEOUT);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** With the interrupt of {@link #close} pending, the client and the server would not wait for their shutdown. */
    private synchronized void clearInterrupt() {
        Thread.interrupted();
    }

    private void runWorker(Listener listener) {
        try (AutoCloseable _ = prepareFiles();
                EnsembleSupervisor server = supervisor;
                MemberContinuity externalContinuity =
                        server == null && hasWriteWitness() ? new MemberContinuity(settings) : null) {
            if (server != null) {
                server.startServer();
            } else if (ZooKeeperClients.needsAcl(settings)) {
                AclMigration.acquireAccess(settings);
            }
            runClient(listener, server != null && hasWriteWitness() ? server.getContinuity() : externalContinuity);
        } catch (Throwable e) {
            reportFailure(e);
        }
    }

    private void reportFailure(Throwable cause) {
        if (!isClosed) {
            failureHandler.accept(cause);
        }
    }

    /** Returns the action that deletes the temporary key store. */
    private AutoCloseable prepareFiles() throws IOException {
        Files.createDirectories(settings.dataDirectory());
        if (settings.tls() != null) {
            ZooKeeperSecurity.configureTls(settings, settings.tls());
        }
        return () -> Files.deleteIfExists(ZooKeeperSecurity.getKeyStorePath(settings));
    }

    private void runClient(Listener listener, @Nullable MemberContinuity continuity) throws Exception {
        try (CuratorFramework client = ZooKeeperClients.createClient(settings);
                CuratorCache formatEntry =
                        CuratorCache.build(client, FORMAT_PATH, CuratorCache.Options.SINGLE_NODE_CACHE);
                WitnessChannel channel = continuity == null
                        ? null
                        : new WitnessChannel(
                                client,
                                ZooKeeperClients.getAcl(settings),
                                getOwnAddress(),
                                continuity,
                                this::reportFailure);
                AutoCloseable _ = this::clearInterrupt) {
            witnessChannel = channel;
            client.getConnectionStateListenable().addListener((_, state) -> isConnected = state.isConnected());

            formatEntry
                    .listenable()
                    .addListener((_, _, _) -> formatEntry
                            .get(FORMAT_PATH)
                            .ifPresent(node -> postTask(() -> listener.handleFormatEntry(node.getData()))));
            client.start();
            client.blockUntilConnected();

            formatEntry.start();
            while (!isClosed) {
                try (LeaderLatch latch = new LeaderLatch(client, ELECTION_PATH, listener.getCandidateId())) {
                    latch.start();
                    serveElections(client, latch, listener);
                }
            }
        } finally {
            isConnected = false;
        }
    }

    /** Reports the candidates if their nodes differ from {@link #candidateNames}. */
    private void reportCandidates(ZooKeeper handle, Listener listener) throws KeeperException, InterruptedException {
        Set<String> names = Set.copyOf(handle.getChildren(ELECTION_PATH, false));
        if (!names.equals(candidateNames) && !names.isEmpty()) {
            List<String> candidateIds =
                    handle
                            .multi(names.stream()
                                    .map(name -> Op.getData(ELECTION_PATH + "/" + name))
                                    .toList())
                            .stream()
                            .filter(OpResult.GetDataResult.class::isInstance)
                            .map(result -> new String(((OpResult.GetDataResult) result).getData(), UTF_8))
                            .sorted()
                            .toList();
            postTask(() -> listener.handleCandidates(candidateIds));
        }
        candidateNames = names;
    }

    /** Returns false if the latch stays without an election node, because Curator does not repeat a failed creation. */
    private boolean awaitLeadership(CuratorFramework client, LeaderLatch latch) throws Exception {
        int missingCount = 0;
        while (!latch.await(1, TimeUnit.SECONDS)) {
            String path = latch.getOurPath();
            if (isConnected) {
                offers.updateOffer(
                        client.getZookeeperClient().getZooKeeper(),
                        ZooKeeperClients.getAcl(settings),
                        reachability == Reachability.SUCCESSOR ? path : null);
            }
            boolean isMissing =
                    isConnected && (path == null || client.checkExists().forPath(path) == null);
            missingCount = isMissing ? missingCount + 1 : 0;
            if (missingCount == MAX_MISSING_NODE_SECONDS) {
                LOGGER.warn("joining the election again: electionPath={} does not exist", path);
                return false;
            }
        }
        return true;
    }

    /** Returns when the latch's election node no longer exists, or this process resigns. */
    private void serveElections(CuratorFramework client, LeaderLatch latch, Listener listener) throws Exception {
        while (!isClosed) {
            if (!awaitLeadership(client, latch)) {
                return;
            }
            try {
                serveWrites(client, latch, listener);
                if (isResigning) {
                    return;
                }
            } catch (KeeperException.NoNodeException e) {
                LOGGER.warn("joining the election again: {}", e.getMessage());
                return;
            } catch (KeeperException e) {
                LOGGER.warn("the metadata store failed: {}", e.getMessage());
                Thread.sleep(POLL_INTERVAL_MILLIS);
            } finally {
                if (witnessChannel != null) {
                    witnessChannel.endWriting();
                }
            }
        }
    }

    private void serveWrites(CuratorFramework client, LeaderLatch latch, Listener listener) throws Exception {
        String electionPath = latch.getLastPathIsLeader();
        if (electionPath == null) {
            return;
        }
        isResigning = false;
        Ensemble ensemble = supervisor == null ? null : supervisor.getEnsemble();
        ZooKeeper handle = client.getZookeeperClient().getZooKeeper();
        sessionTimeoutMillis = handle.getSessionTimeout();
        FencedSession session = new FencedSession(handle, ZooKeeperClients.getAcl(settings), electionPath);
        offers.updateOffer(handle, ZooKeeperClients.getAcl(settings), null);
        Map<String, byte[]> contents = session.readAll();
        candidateNames = Set.of();
        reportCandidates(handle, listener);
        BooleanSupplier isLeader = () -> !isClosed && latch.hasLeadership() && electionPath.equals(latch.getOurPath());
        EpochWriter writer = new EpochWriter(handle, session, witnessChannel, getCoordinatorCount(), isLeader);
        if (!writer.selectEpoch(contents)) {
            return;
        }
        long epochId = session.getStoredEpoch().id();
        long uptimeId = session.getStoredEpoch().getUptime().id();
        byte[] replacementEntry = contents.remove(MemberReplacer.ENTRY_KEY);
        if (replacementEntry != null && replacer != null && ensemble != null) {
            if (replacer.resumeReplacement(ensemble, replacementEntry)) {
                Thread.sleep(POLL_INTERVAL_MILLIS);
                return;
            }
            // A backup must not hold the entry, or a restored copy could adopt the addresses of its original.
            session.writeEntries(Map.of(), List.of(MemberReplacer.ENTRY_KEY));
        }
        BlockingQueue<Write> queue = new LinkedBlockingQueue<>();
        postTask(() -> {
            writes = queue;
            listener.handleElected(contents, epochId, uptimeId);
        });
        try {
            while (isLeader.getAsBoolean()) {
                Write write = queue.poll(POLL_INTERVAL_MILLIS, MILLISECONDS);
                if (write != null) {
                    if (!writer.writeEntries(write.updates(), write.deletedKeys())) {
                        return;
                    }
                    postTask(write.onDurable());
                }
                reportCandidates(handle, listener);
                if (reachability == Reachability.UNREACHABLE && offers.hasOtherOffer(handle, candidateNames)) {
                    LOGGER.warn(
                            "resigning: a majority of the coordinators can connect to another one, and not to this one");
                    isResigning = true;
                }
                if (isResigning
                        || !writer.updateWitnesses()
                        || (replacer != null && ensemble != null && replacer.commitReplacement(ensemble, session))) {
                    return;
                }
            }
        } finally {
            postTask(() -> {
                writes = null;
                listener.handleDeposed();
            });
        }
    }

    private void postTask(Runnable task) {
        if (!isClosed) {
            executor.execute(task);
        }
    }
}
