package io.shardgate.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shardgate.coordinator.metadata.MetadataStore;
import io.shardgate.core.runtime.Environment;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A metadata store whose writes take one millisecond. */
final class FakeMetadataStore implements MetadataStore {
    final Map<String, byte[]> contents = new TreeMap<>();
    /** While set, no write completes, as on a coordinator that was deposed and does not know it yet. */
    boolean isStoreBlocked;

    int quorumSize = 2;
    long candidateExpiryMillis;

    private final Environment environment;
    private Listener listener;
    private int electionCount;
    private long metadataEpoch;

    FakeMetadataStore(Environment environment) {
        this.environment = environment;
    }

    /** Deposes the coordinator and elects it again, with the current contents. */
    void reelectCoordinator() {
        metadataEpoch++;
        reelectInSameEpoch();
    }

    /** Reelects the coordinator as after a failover that has lost no write, so that its groups need no confirmation. */
    void reelectInSameEpoch() {
        electionCount++;
        listener.handleDeposed();
        listener.handleElected(new TreeMap<>(contents), metadataEpoch, 0);
    }

    void reelectWith(Map<String, byte[]> otherContents) {
        contents.clear();
        contents.putAll(otherContents);
        reelectCoordinator();
    }

    void setCandidates(String... candidateIds) {
        listener.handleCandidates(List.of(candidateIds));
    }

    @Override
    public int getCoordinatorCount() {
        return 3;
    }

    @Override
    public int getQuorumSize() {
        return quorumSize;
    }

    @Override
    public long getCandidateExpiryMillis() {
        return candidateExpiryMillis;
    }

    @Override
    public void joinElection(Listener newListener) {
        listener = newListener;
    }

    @Override
    public void writeEntries(Map<String, byte[]> updates, List<String> deletedKeys, Runnable onDurable) {
        int writerElection = electionCount;
        environment.scheduleTask(MILLISECONDS.toNanos(1), () -> {
            if (!isStoreBlocked && writerElection == electionCount) {
                contents.putAll(updates);
                deletedKeys.forEach(contents::remove);
                onDurable.run();
            }
        });
    }
}
