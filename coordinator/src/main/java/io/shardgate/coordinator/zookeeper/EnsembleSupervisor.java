package io.shardgate.coordinator.zookeeper;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.disk.CorruptionException;
import io.shardgate.core.topology.CoordinatorAddresses;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when this coordinator's ZooKeeper server runs, and with which member list. It restarts the server within the
 * process for each new list, and stops it while the disk is blocked. The client's session can outlast a restart.
 */
final class EnsembleSupervisor implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(EnsembleSupervisor.class);
    private static final long POLL_INTERVAL_MILLIS = 50;
    private static final int POLLS_PER_WARNING = 200;
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(8);

    private final ZooKeeperSettings settings;
    private final String nodeId;
    private final Consumer<CoordinatorAddresses> addressListener;
    private final DiskWatchdog watchdog;
    private final long joinId = new SecureRandom().nextLong() | 1;

    private final CountDownLatch firstStart = new CountDownLatch(1);
    private final Thread thread;

    private volatile Ensemble ensemble;
    private volatile @Nullable Ensemble committedEnsemble;
    private volatile boolean hasPosition;
    private volatile @Nullable MemberContinuity continuity;
    private volatile @Nullable MemberReports peers;
    private volatile @Nullable EmbeddedZooKeeper server;
    private MemberHistory history = MemberHistory.EMPTY;

    EnsembleSupervisor(
            ZooKeeperSettings settings,
            String nodeId,
            Consumer<CoordinatorAddresses> addressListener,
            Consumer<Throwable> failureHandler) {
        this.settings = settings;
        this.nodeId = nodeId;
        this.addressListener = addressListener;
        ensemble = Ensemble.createInitial(settings.coordinatorAddresses());
        watchdog = new DiskWatchdog(EnsembleFile.getDirectory(settings.dataDirectory()), this::awaitCurrentWrite);
        thread = Thread.ofPlatform().daemon().name("ensemble").unstarted(() -> {
            try {
                superviseServer();
            } catch (Throwable e) {
                failureHandler.accept(e);
            }
        });
    }

    /** Blocks until the server has started for the first time. A failure goes to the failure handler instead. */
    void startServer() throws InterruptedException {
        thread.start();
        firstStart.await();
    }

    /** Changes only while the server is stopped, so a later write through that server commits under this list or a later one. */
    Ensemble getEnsemble() {
        return ensemble;
    }

    /** Restarts the server with {@code successor}, which a quorum of the current list has stored. */
    void adoptEnsemble(Ensemble successor) {
        committedEnsemble = successor;
    }

    List<MemberReport> listReports() {
        return listReports(Long.MAX_VALUE);
    }

    private List<MemberReport> listReports(long maxAgeNanos) {
        MemberReports startedPeers = peers;
        return startedPeers == null
                ? List.of()
                : Stream.concat(Stream.of(getReport()), startedPeers.listReports(maxAgeNanos).stream())
                        .toList();
    }

    /** Call it after {@link #startServer}. */
    MemberContinuity getContinuity() {
        return requireNonNull(continuity);
    }

    /** Returns whether a quorum of members with intact data and working disks remains without the one at {@code address}. */
    boolean hasQuorumWithout(String address) {
        return hasQuorumWithout(address, Long.MAX_VALUE);
    }

    boolean hasQuorumWithout(String address, long maxReportAgeNanos) {
        Ensemble current = ensemble;
        return listReports(maxReportAgeNanos).stream()
                        .filter(report -> !report.address().equals(address)
                                && report.ensemble().equals(current))
                        .filter(report ->
                                report.history().hasDatabase() && report.diskDelayMillis() < DiskWatchdog.SLOW_MILLIS)
                        .count()
                >= current.getQuorumSize();
    }

    @Override
    public void close() {
        thread.interrupt();
        try {
            thread.join(CLOSE_TIMEOUT.toMillis());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void superviseServer() throws IOException, InterruptedException {
        DatabaseRecovery recovery = new DatabaseRecovery(EnsembleFile.getDirectory(settings.dataDirectory()));
        loadEnsemble(recovery);
        DatabaseRecovery.Database database = recoverDatabase(recovery);
        hasPosition = hasPosition || database.tree() != null;
        try (watchdog;
                MemberContinuity opened = new MemberContinuity(settings);
                MemberReports startedPeers = new MemberReports(settings, this::getReport)) {
            continuity = opened;
            peers = startedPeers;
            watchdog.startChecks();
            while (true) {
                runServer(joinEnsemble(recovery, database));
                while (mustWithdraw()) {
                    Thread.sleep(POLL_INTERVAL_MILLIS);
                }
                database = recoverDatabase(recovery);
            }
        }
    }

    private void loadEnsemble(DatabaseRecovery recovery) throws IOException {
        try {
            Ensemble stored = EnsembleFile.readEnsemble(settings);
            if (stored != null) {
                ensemble = stored;
                hasPosition = true;
                addressListener.accept(stored.toAddresses(false));
            }
        } catch (CorruptionException e) {
            // With its data and the list of its command line, the member could form a quorum with a replaced one.
            LOGGER.error("Moved the metadata to {}; joining as an empty coordinator", recovery.quarantineDatabase(), e);
            EnsembleFile.deleteFile(settings.dataDirectory());
        }
    }

    private DatabaseRecovery.Database recoverDatabase(DatabaseRecovery recovery) throws IOException {
        DatabaseRecovery.Database database = recovery.recoverDatabase();
        setHistory(MemberHistory.readHistory(database.progress().acceptedEpoch() > 0, database.tree()));
        return database;
    }

    /** Returns the progress with which the server starts. */
    private DurableProgress joinEnsemble(DatabaseRecovery recovery, DatabaseRecovery.Database database)
            throws IOException, InterruptedException {
        EnsembleAdmission.Decision decision = awaitDecision();
        hasPosition = true;
        storeEnsemble(ensemble);
        if (decision == EnsembleAdmission.Decision.CREATE_ENSEMBLE) {
            recovery.allowEmptyDatabase(database.progress());
        } else if (decision == EnsembleAdmission.Decision.AWAIT_RESTORE) {
            LOGGER.warn(
                    "{} is empty: this coordinator does not vote until a quorum of the others has restored it. If no"
                            + " quorum has its data, restart every coordinator with a new empty directory; the storage groups"
                            + " restore the metadata.",
                    settings.dataDirectory());
            if (database.tree() != null) {
                LOGGER.warn("Moved a database without metadata to {}", recovery.quarantineDatabase());
                return recoverDatabase(recovery).progress();
            }
        }
        return database.progress();
    }

    private EnsembleAdmission.Decision awaitDecision() throws IOException, InterruptedException {
        MemberReports reports = requireNonNull(peers);
        for (int round = 1; ; round++) {
            Ensemble later = findLaterEnsemble();
            if (later != null) {
                requireOwnPosition(later);
                storeEnsemble(later);
            }
            EnsembleAdmission.Decision decision = EnsembleAdmission.findDecision(
                    settings.dataDirectory(), getReport(), reports.listMemberReports(ensemble));
            if (decision != null) {
                LOGGER.info(
                        "Joining version={} of the coordinators {} with decision={}: {}",
                        ensemble.version(),
                        ensemble.listAddresses(),
                        decision,
                        reports.describeAnswers());
                return decision;
            } else if (round % POLLS_PER_WARNING == 0) {
                LOGGER.warn(
                        "Waiting for {}: {}",
                        hasPosition
                                ? "a quorum with the same metadataId"
                                : "every coordinator at a first start; otherwise for an elected one, and at a new address for 'node replace'",
                        reports.describeAnswers());
            }
            if (round < POLLS_PER_WARNING) {
                // A founding member that decides only after the others have formed a quorum costs them a restart.
                reports.queryPeers();
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
    }

    /** Returns when the server has stopped, which takes until a blocked disk works again. */
    private void runServer(DurableProgress progress) throws IOException, InterruptedException {
        try (EmbeddedZooKeeper started = new EmbeddedZooKeeper(settings, ensemble, progress)) {
            server = started;
            firstStart.countDown();
            while (findLaterEnsemble() == null) {
                if (mustWithdraw()) {
                    LOGGER.warn(
                            "Leaving the coordinators until the disk works again: a sync has taken diskDelayMillis={}",
                            watchdog.getDelayMillis());
                    return;
                }
                started.reconnectStalledElection();
                started.pingWaitingClients();
                Thread.sleep(POLL_INTERVAL_MILLIS);
            }
            LOGGER.info("Restarting ZooKeeper, because a coordinator was replaced");
        } finally {
            server = null;
        }
    }

    /** ZooKeeper elects by the log alone, so the others would keep electing a member that cannot store its epoch. */
    private boolean mustWithdraw() {
        long delayMillis = watchdog.getDelayMillis();
        return delayMillis >= DiskWatchdog.BLOCKED_MILLIS
                && delayMillis != DiskWatchdog.FAILED_MILLIS
                && hasQuorumWithout(settings.advertisedAddress());
    }

    private @Nullable Ensemble findLaterEnsemble() {
        MemberReport own = getReport();
        Optional<Ensemble> reported = listReports().stream()
                .filter(other -> EnsembleAdmission.mustAdoptEnsemble(own, other))
                .map(MemberReport::decidedEnsemble)
                .findFirst();
        // The member that has reported the list may be the replaced one, which exits while this server stops.
        reported.ifPresent(this::adoptEnsemble);
        return reported.orElse(own.decidedEnsemble().isLaterVersionOf(own.ensemble()) ? own.decidedEnsemble() : null);
    }

    private void requireOwnPosition(Ensemble later) throws IOException {
        Ensemble.Position position = later.findPosition(settings.advertisedAddress());
        boolean isOwn = position != null
                && (position.joinId() == joinId || ensemble.positions().contains(position));
        if (!isOwn) {
            throw new IOException("the coordinator of dataDirectory=" + settings.dataDirectory()
                    + " was replaced; the coordinators are now " + later.listAddresses()
                    + ". It can join again only with a new empty directory");
        }
    }

    private void storeEnsemble(Ensemble stored) throws IOException {
        EnsembleFile.writeEnsemble(settings.dataDirectory(), stored);
        synchronized (this) {
            ensemble = stored;
            hasPosition = true;
        }
        addressListener.accept(stored.toAddresses(true));
    }

    private synchronized void setHistory(MemberHistory history) {
        this.history = history;
    }

    private synchronized MemberReport getReport() {
        EmbeddedZooKeeper started = server;
        if (started != null) {
            history = history.mergeHistory(started.readHistory());
        }
        Ensemble committed = committedEnsemble;
        MemberReports startedPeers = peers;
        return new MemberReport(
                nodeId,
                settings.advertisedAddress(),
                ensemble,
                history,
                hasPosition ? 0 : joinId,
                watchdog.getDelayMillis(),
                committed != null && committed.isLaterVersionOf(ensemble) ? committed : ensemble,
                startedPeers == null ? List.of() : startedPeers.listCallerAddresses());
    }

    private void awaitCurrentWrite() {
        EmbeddedZooKeeper started = server;
        if (started != null) {
            started.awaitCurrentWrite();
        }
    }
}
