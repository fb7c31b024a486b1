package io.shardgate.simulator.cluster;

import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static java.util.Objects.requireNonNull;

import io.shardgate.coordinator.metadata.MetadataStore;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.SimulatedProcess;
import io.shardgate.simulator.runtime.SimulationContext;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The replicated storage and the election that all coordinators share. */
public final class MetadataEnsemble {
    private static final long ELECTION_INTERVAL_NANOS = 100 * MILLISECOND;

    private final SimulationContext context;
    private final List<Client> candidates = new ArrayList<>();
    private final List<Client> runningClients = new ArrayList<>();
    private final MetadataEpochs epochs;
    private final IdentityHashMap<Map<String, byte[]>, MetadataEpochs.Version> versionsByCopy = new IdentityHashMap<>();
    private Map<String, byte[]> contents = new TreeMap<>();
    private @Nullable Client leader;
    private @Nullable Client resignedClient;
    private long electionNumber;

    private long writtenBytes;

    private boolean isAvailable = true;

    MetadataEnsemble(SimulationContext context) {
        this.context = context;
        this.epochs = new MetadataEpochs(context);
        context.scheduler().scheduleAction(MILLISECOND, this::runElection);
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
        versionsByCopy.put(copy, epochs.getVersion());
        return copy;
    }

    /** Replaces the contents, as the start of all coordinators on old disks does. A result of {@link #copyContents} brings its epoch back too. */
    public void restoreContents(Map<String, byte[]> oldContents) {
        epochs.restartWitnesses();
        replaceContents(oldContents);
    }

    /** Stops {@code host}, whose next process votes with an old disk beside a lagging member, and stops too. The other processes keep running. */
    public void restoreContentsThrough(Host host, Map<String, byte[]> oldContents) {
        host.cutPower();
        eraseRecord(host);
        if (!epochs.admitProcess(host.getAddress())) {
            epochs.restartWitnesses();
        }
        replaceContents(oldContents);
    }

    void eraseRecord(Host host) {
        epochs.eraseRecord(host.getAddress());
    }

    private void replaceContents(Map<String, byte[]> oldContents) {
        deposeLeader(0);
        contents = new TreeMap<>(oldContents);
        epochs.restoreVersion(versionsByCopy.getOrDefault(oldContents, MetadataEpochs.Version.NONE));
    }

    public long getEpochId() {
        return epochs.getVersion().epoch().id();
    }

    public long getWrittenBytes() {
        return writtenBytes;
    }

    private void runElection() {
        context.scheduler().scheduleAction(ELECTION_INTERVAL_NANOS, this::runElection);
        candidates.removeIf(candidate -> candidate.process.isStopped());
        reportCandidates();
        epochs.runProbes();
        if (leader != null && leader.isResponsive()) {
            epochs.storeWitnessIds();
        }
        if (leader != null && !leader.isResponsive() && context.random().nextBoolean(0.3)) {
            deposeLeader(0);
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
            long number = ++electionNumber;
            Map<String, byte[]> electedContents = new TreeMap<>(contents);
            long epochId = epochs.selectEpochId();
            context.recordEvent("metadata.election", number);
            elected.notifyInOrder(chooseLatencyNanos(), () -> elected.handleElected(number, electedContents, epochId));
        }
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

    private long chooseLatencyNanos() {
        return context.random()
                .nextLogUniform(
                        MILLISECOND / 5, context.random().nextBoolean(0.05) ? 100 * MILLISECOND : 3 * MILLISECOND);
    }

    private final class Client implements MetadataStore {
        final SimulatedProcess process;
        private @Nullable Listener listener;
        private List<String> knownCandidateIds = List.of();
        private long knownElectionNumber;
        private long lastWriteNanos;
        private long lastNoticeNanos;

        Client(SimulatedProcess process) {
            this.process = process;
        }

        @Override
        public int getCoordinatorCount() {
            return 3;
        }

        @Override
        public int getQuorumSize() {
            return 2;
        }

        @Override
        public void joinElection(Listener newListener) {
            listener = newListener;
            runningClients.add(this);
            epochs.addProcess(process);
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
        public void writeEntries(Map<String, byte[]> updates, List<String> deletedKeys, Runnable onDurable) {
            long number = knownElectionNumber;
            Map<String, byte[]> copiedUpdates = new TreeMap<>(updates);
            List<String> copiedDeletedKeys = List.copyOf(deletedKeys);
            long nowNanos = context.scheduler().getNowNanos();
            lastWriteNanos = Math.max(lastWriteNanos, nowNanos + chooseLatencyNanos());
            context.scheduler().scheduleAction(lastWriteNanos - nowNanos, () -> {
                if (!equals(leader) || number != electionNumber) {
                    context.coverage().countEvent("metadata.writeOfDeposedLeader");
                    return;
                }
                contents.putAll(copiedUpdates);
                copiedDeletedKeys.forEach(contents::remove);
                epochs.recordWrite();

                copiedUpdates.forEach((key, value) -> writtenBytes += key.length() + value.length);
                context.writeTrace(() -> "metadata wrote " + copiedUpdates.keySet() + " deleted " + copiedDeletedKeys);
                notifyInOrder(chooseLatencyNanos(), () -> {
                    // The reply to a write is lost with its session half of the time.
                    if (equals(leader) || (knownElectionNumber == number && number % 2 == 0)) {
                        onDurable.run();
                    }
                });
            });
        }

        boolean isResponsive() {
            return !process.isStopped() && !process.isPaused();
        }

        void notifyInOrder(long delayNanos, Runnable notice) {
            long nowNanos = context.scheduler().getNowNanos();
            lastNoticeNanos = Math.max(lastNoticeNanos, nowNanos + delayNanos);
            context.scheduler().scheduleAction(lastNoticeNanos - nowNanos, () -> process.runEvent(notice));
        }

        void handleElected(long number, Map<String, byte[]> electedContents, long epochId) {
            knownElectionNumber = number;
            if (listener != null) {
                listener.handleElected(electedContents, epochId);
            }
        }

        void handleDeposed() {
            knownElectionNumber = 0;
            candidates.add(this);
            if (listener != null) {
                listener.handleDeposed();
            }
        }
    }
}
