package io.shardgate.simulator.cluster;

import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.shardgate.coordinator.metadata.MetadataEpoch;
import io.shardgate.coordinator.metadata.MetadataStore;
import io.shardgate.coordinator.metadata.StoredMetadata;
import io.shardgate.coordinator.metadata.WitnessedSession;
import io.shardgate.coordinator.metadata.WriteWitness;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.SimulatedProcess;
import io.shardgate.simulator.runtime.SimulationContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The replicated storage and the election that all coordinators share. */
public final class MetadataEnsemble {
    private static final long ELECTION_INTERVAL_NANOS = 100 * MILLISECOND;
    private static final int COORDINATOR_COUNT = 3;

    private final SimulationContext context;
    private final List<Client> candidates = new ArrayList<>();
    private final List<Client> runningClients = new ArrayList<>();
    private final WriteWitnesses witnesses;
    private final EpochChecker checker;
    private final IdentityHashMap<Map<String, byte[]>, MetadataVersion> versionsByCopy = new IdentityHashMap<>();
    private Map<String, byte[]> contents = new TreeMap<>();
    private MetadataVersion version = MetadataVersion.NONE;
    private long writeCount;
    private @Nullable Client leader;
    private @Nullable Client resignedClient;
    private long electionNumber;
    private long lastUnwitnessedEpochId;

    private long writtenBytes;

    private boolean isAvailable = true;
    private boolean isExternal;
    private boolean hasEndedUnwitnessedEpoch;

    MetadataEnsemble(SimulationContext context) {
        this.context = context;
        this.witnesses = new WriteWitnesses(
                context,
                () -> isAvailable ? version : null,
                this::chooseLatencyNanos,
                this::checkWitnessState,
                this::notifyWriters);
        this.checker = new EpochChecker(witnesses);
        context.scheduler().scheduleAction(MILLISECOND, this::runElection);
    }

    /** The servers of an external ensemble fail, and lose writes, while the coordinators keep running. */
    public void setExternal(boolean isNowExternal) {
        isExternal = isNowExternal;
    }

    MetadataStore createStore(SimulatedProcess process) {
        return new Client(process);
    }

    public boolean isLeader(@Nullable SimulatedProcess process) {
        return leader != null && leader.process.equals(process);
    }

    /** Ends the leader's session. It learns of that after {@code noticeDelayNanos}, and acts as the leader until then. */
    public void deposeLeader(long noticeDelayNanos) {
        Client deposed = leader;
        if (deposed != null) {
            leader = null;
            context.coverage().countEvent("metadata.deposition");
            deposed.notifyInOrder(noticeDelayNanos, deposed::handleDeposed);
        }
    }

    /** Without a quorum no coordinator is elected. */
    public void setAvailable(boolean isNowAvailable) {
        isAvailable = isNowAvailable;
        if (!isAvailable) {
            deposeLeader(context.random().nextLogUniform(MILLISECOND, 1000 * MILLISECOND));
        }
    }

    public Map<String, byte[]> copyContents() {
        Map<String, byte[]> copy = new TreeMap<>(contents);
        versionsByCopy.put(copy, version);
        return copy;
    }

    /** Replaces the contents, as the start of all coordinators on old disks does. A result of {@link #copyContents} brings its epoch back too. */
    public void restoreContents(Map<String, byte[]> oldContents) {
        witnesses.eraseAllRecords();
        replaceContents(oldContents);
    }

    /**
     * Stops {@code host}, whose next process votes with an old disk beside a lagging member, and stops too. The other processes keep running,
     * and with an external ensemble all do.
     */
    public void restoreContentsThrough(Host host, Map<String, byte[]> oldContents) {
        if (!isExternal) {
            host.cutPower();
            eraseRecord(host);
        }
        replaceContents(oldContents);
    }

    /**
     * Lets the stopped coordinators start on other hosts, with copies of their directories. The returned action, which needs them stopped
     * too, returns them to their former directories and continuity records. No coordinator can tell that from a restart.
     */
    public Runnable moveToOtherHosts() {
        Map<String, byte[]> formerContents = copyContents();
        Runnable recordRestore = witnesses.saveRecords();
        Runnable checkerRestore = checker.saveLastEffect();
        restoreContents(formerContents);
        return () -> {
            restoreContents(formerContents);
            recordRestore.run();
            checkerRestore.run();
        };
    }

    void eraseRecord(Host host) {
        witnesses.eraseRecord(host.getAddress());
    }

    private void replaceContents(Map<String, byte[]> oldContents) {
        deposeLeader(0);
        contents = new TreeMap<>(oldContents);
        MetadataVersion restored = versionsByCopy.getOrDefault(oldContents, MetadataVersion.NONE);
        checker.recordRollback(version, restored);
        version = restored;
        witnesses.clearAnswers();
    }

    public long getElectionCount() {
        return electionNumber;
    }

    public long getEpochId() {
        return version.epoch.id();
    }

    public long getUptimeId() {
        return version.epoch.getUptime().id();
    }

    /** Returns whether an epoch has ended before it had write witnesses, which needs no lost write or record. */
    public boolean hasEndedUnwitnessedEpoch() {
        return hasEndedUnwitnessedEpoch;
    }

    public long getWrittenBytes() {
        return writtenBytes;
    }

    private void runElection() {
        context.scheduler().scheduleAction(ELECTION_INTERVAL_NANOS, this::runElection);
        candidates.removeIf(candidate -> candidate.process.isStopped());
        reportCandidates();
        reportFormatEntry();
        witnesses.expireSessions();
        witnesses.notifyWitnesses();
        if (leader != null && leader.isResponsive()) {
            requireNonNull(leader.session).handleTick();
        }
        if (leader != null && !leader.isResponsive() && context.random().nextBoolean(0.3)) {
            deposeLeader(0);
        }
        if (leader != null
                && leader.reachability == MetadataStore.Reachability.UNREACHABLE
                && candidates.stream()
                        .anyMatch(client -> client.reachability == MetadataStore.Reachability.SUCCESSOR)) {
            context.coverage().countEvent("metadata.unreachableLeader");
            leader.resignElection();
        }
        if (leader != null || !isAvailable || candidates.isEmpty()) {
            return;
        }
        Client elected = context.random().chooseElement(candidates);
        // In ZooKeeper, a coordinator that has resigned queues behind the other candidates.
        boolean isQueued = elected.equals(resignedClient) && candidates.size() > 1;
        if (elected.isResponsive() && !isQueued) {
            resignedClient = null;
            candidates.remove(elected);
            leader = elected;
            context.recordEvent("metadata.election", ++electionNumber);
            elected.session = new Session(elected);
            elected.session.beginElection();
        }
    }

    private void checkWitnessState(MetadataVersion stored, WriteWitness state) {
        checker.recordWitnessState(stored, state);
    }

    private void notifyWriters() {
        for (Client client : runningClients) {
            Session session = client.session;
            if (session != null && session.pendingEffect != null) {
                client.notifyInOrder(0, session::runSteps);
            }
        }
    }

    private boolean needsWitnesses() {
        return WitnessedSession.isApplicable(
                StoredMetadata.decodeFormatLevel(contents.get(MetadataStore.FORMAT_KEY)), COORDINATOR_COUNT);
    }

    private void reportCandidates() {
        runningClients.removeIf(client -> client.process.isStopped());
        List<String> candidateIds = runningClients.stream()
                .map(client -> requireNonNull(client.listener).getCandidateId())
                .toList();
        for (Client client : runningClients) {
            if (!candidateIds.equals(client.knownCandidateIds)) {
                client.knownCandidateIds = candidateIds;
                client.process.runEvent(() -> requireNonNull(client.listener).handleCandidates(candidateIds));
            }
        }
    }

    private void reportFormatEntry() {
        byte[] entry = contents.get(MetadataStore.FORMAT_KEY);
        for (Client client : runningClients) {
            if (isAvailable && entry != null && !Arrays.equals(entry, client.knownFormatEntry)) {
                client.knownFormatEntry = entry;
                client.process.runEvent(() -> requireNonNull(client.listener).handleFormatEntry(entry));
            }
        }
    }

    private long chooseLatencyNanos() {
        return context.random()
                .nextLogUniform(
                        MILLISECOND / 5, context.random().nextBoolean(0.05) ? 100 * MILLISECOND : 3 * MILLISECOND);
    }

    private record Write(Map<String, byte[]> updates, List<String> deletedKeys, Runnable onDurable) {
        static final Write EMPTY = new Write(Map.of(), List.of(), () -> {});
    }

    /** One election's writes. Each is stored after the previous one has taken effect. */
    private final class Session {
        private final Client client;
        private final long number = electionNumber;
        private final long startNanos = context.scheduler().getNowNanos();
        private final MetadataEpoch formerEpoch = version.epoch;
        private final ArrayDeque<Write> writes = new ArrayDeque<>();
        private MetadataVersion lastVersion = version;
        private @Nullable WitnessedSession witnessed;
        private @Nullable Runnable pendingEffect;
        private long listingStartNanos = startNanos;
        /** Not 0 while {@link #witnessed} only resets the witnesses. */
        private long epochIdAfterReset;

        private boolean isStoring;
        private boolean isElected;

        Session(Client client) {
            this.client = client;
        }

        void beginElection() {
            Map<String, byte[]> electedContents = new TreeMap<>(contents);
            pendingEffect = () -> {
                long epochId = lastVersion.epoch.id();
                context.coverage()
                        .countEvent(epochId == formerEpoch.id() ? "metadata.epochContinued" : "metadata.epochStarted");
                isElected = true;
                requireNonNull(client.listener)
                        .handleElected(
                                electedContents,
                                epochId,
                                lastVersion.epoch.getUptime().id());
            };
            if (!formerEpoch.hasWriteWitnesses() || !needsWitnesses()) {
                MetadataEpoch selected = new MetadataEpoch(++lastUnwitnessedEpochId);
                hasEndedUnwitnessedEpoch |= formerEpoch.id() != 0;
                if (contents.containsKey(MetadataStore.FORMAT_KEY) && !needsWitnesses()) {
                    epochIdAfterReset = selected.id();
                    witnessed = WitnessedSession.createReset(COORDINATOR_COUNT, this::createRandomId);
                    selected = witnessed.getEpoch();
                }
                storeEpoch(selected);
            }
            client.notifyInOrder(chooseLatencyNanos(), this::runSteps);
        }

        void handleTick() {
            client.process.runEvent(this::runSteps);
            if (isCurrent() && pendingEffect == null) {
                checker.checkWitnessList(version.epoch, context.scheduler().getNowNanos() - listingStartNanos);
            }
        }

        void addWrite(Write write) {
            writes.add(write);
            if (pendingEffect == null) {
                storeNextWrite();
            }
        }

        /** The reply to a write is lost with its session half of the time. */
        void runSteps() {
            if (isStoring || !equals(client.session) || (!isCurrent() && (!isElected || number % 2 == 1))) {
                return;
            }
            if (witnessed == null && isCurrent() && needsWitnesses()) {
                witnessed = new WitnessedSession(lastVersion.epoch, COORDINATOR_COUNT, this::createRandomId);
                storeWrite(Write.EMPTY);
                return;
            }
            long nowNanos = context.scheduler().getNowNanos();
            WitnessedSession.Step step = witnessed == null
                    ? WitnessedSession.Step.PROCEED
                    : witnessed.selectStep(witnesses.listAnswers(), nowNanos / MILLISECOND);
            if (step == WitnessedSession.Step.PROCEED) {
                if (epochIdAfterReset != 0 && isCurrent()) {
                    witnessed = null;
                    storeEpoch(new MetadataEpoch(epochIdAfterReset));
                    epochIdAfterReset = 0;
                }
                applyEffect();
                return;
            }
            pendingEffect = requireNonNullElse(pendingEffect, () -> {});
            if (step == WitnessedSession.Step.STORE) {
                if (isCurrent() && requireNonNull(witnessed).getEpoch().id() != lastVersion.epoch.id()) {
                    checker.checkEpochStart(lastVersion.epoch, nowNanos - startNanos);
                }
                storeWrite(Write.EMPTY);
            } else if (step == WitnessedSession.Step.ABORT && isCurrent()) {
                context.coverage().countEvent("metadata.unconfirmedWrite");
                deposeLeader(0);
            }
        }

        private void applyEffect() {
            Runnable effect = pendingEffect;
            if (effect != null) {
                checker.recordEffect(lastVersion);
                effect.run();
                pendingEffect = null;
                storeNextWrite();
            }
        }

        private void storeNextWrite() {
            Write write = writes.poll();
            if (write != null) {
                pendingEffect = write.onDurable();
                if (witnessed != null) {
                    witnessed.beginWrite();
                }
                storeWrite(write);
            }
        }

        private void storeWrite(Write write) {
            isStoring = true;
            context.scheduler().scheduleAction(chooseLatencyNanos(), () -> {
                if (!isCurrent()) {
                    context.coverage().countEvent("metadata.writeOfDeposedLeader");
                    return;
                }
                contents.putAll(write.updates());
                write.deletedKeys().forEach(contents::remove);
                storeEpoch(witnessed == null ? version.epoch : witnessed.getEpoch());
                write.updates().forEach((key, value) -> writtenBytes += key.length() + value.length);
                context.writeTrace(() -> "metadata wrote " + write.updates().keySet() + " deleted "
                        + write.deletedKeys() + " in " + version.epoch);
                client.notifyInOrder(chooseLatencyNanos(), () -> {
                    isStoring = false;
                    runSteps();
                });
            });
        }

        private void storeEpoch(MetadataEpoch epoch) {
            if (!epoch.hasWriteWitnesses()) {
                listingStartNanos = context.scheduler().getNowNanos();
            }
            version = new MetadataVersion(++writeCount, epoch, version);
            lastVersion = version;
            if (witnessed == null && !needsWitnesses()) {
                checker.recordEffect(version);
            }
            witnesses.notifyWitnesses();
        }

        private long createRandomId() {
            return context.random().nextLong(1L << 32, Long.MAX_VALUE);
        }

        private boolean isCurrent() {
            return client.equals(leader) && number == electionNumber;
        }
    }

    private final class Client implements MetadataStore {
        final SimulatedProcess process;
        private @Nullable Listener listener;
        private List<String> knownCandidateIds = List.of();
        private byte[] knownFormatEntry = new byte[0];
        private @Nullable Session session;
        private long lastNoticeNanos;
        private Reachability reachability = Reachability.REACHABLE;

        Client(SimulatedProcess process) {
            this.process = process;
        }

        @Override
        public int getCoordinatorCount() {
            return COORDINATOR_COUNT;
        }

        @Override
        public int getQuorumSize() {
            return 2;
        }

        @Override
        public void joinElection(Listener newListener) {
            listener = newListener;
            runningClients.add(this);
            witnesses.addProcess(process);
            candidates.add(this);
        }

        @Override
        public String getOwnAddress() {
            return process.getAddress();
        }

        @Override
        public List<String> listCoordinatorAddresses() {
            return runningClients.stream()
                    .filter(client -> !client.process.isStopped())
                    .map(Client::getOwnAddress)
                    .toList();
        }

        @Override
        public void resignElection() {
            if (equals(leader)) {
                resignedClient = this;
                deposeLeader(0);
            }
        }

        @Override
        public void setReachability(Reachability newReachability) {
            reachability = newReachability;
        }

        @Override
        public void writeEntries(Map<String, byte[]> updates, List<String> deletedKeys, Runnable onDurable) {
            if (session != null && session.isElected) {
                session.addWrite(new Write(new TreeMap<>(updates), List.copyOf(deletedKeys), onDurable));
            }
        }

        boolean isResponsive() {
            return !process.isStopped() && !process.isPaused();
        }

        void notifyInOrder(long delayNanos, Runnable notice) {
            long nowNanos = context.scheduler().getNowNanos();
            lastNoticeNanos = Math.max(lastNoticeNanos, nowNanos + delayNanos);
            context.scheduler().scheduleAction(lastNoticeNanos - nowNanos, () -> process.runEvent(notice));
        }

        void handleDeposed() {
            session = null;
            candidates.add(this);
            if (listener != null) {
                listener.handleDeposed();
            }
        }
    }
}
