package io.shardgate.coordinator.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shardgate.coordinator.metadata.FormatRecord;
import io.shardgate.coordinator.metadata.MetadataStore;
import io.shardgate.coordinator.metadata.StoredMetadata;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A store with a thread of its own, in place of a coordinator process. */
final class TestCandidate implements MetadataStore.Listener, AutoCloseable {
    final ZooKeeperSettings settings;
    final ZooKeeperMetadataStore store;
    /** Null unless elected. Later writes do not change it. */
    volatile Map<String, String> contentsAtElection;

    volatile List<String> candidateIds = List.of();
    volatile long metadataEpoch;
    volatile long uptimeId;
    volatile Throwable failure;
    private final ExecutorService executor = Executors.newSingleThreadExecutor();
    private CompletableFuture<Boolean> lastWrite = new CompletableFuture<>();

    TestCandidate(ZooKeeperSettings settings) {
        this.settings = settings;
        this.store = new ZooKeeperMetadataStore(settings, executor, error -> failure = error);
        store.joinElection(this);
    }

    /** Returns false if this candidate was deposed first, in which case the write may have taken effect. */
    boolean writeEntries(Map<String, String> updates, String... deletedKeys) throws Exception {
        Map<String, byte[]> encoded = new TreeMap<>();
        updates.forEach((key, value) -> encoded.put(key, value.getBytes(UTF_8)));
        return writeEncodedEntries(encoded, deletedKeys);
    }

    boolean writeFormatLevel(int formatLevel) throws Exception {
        return writeEncodedEntries(Map.of(
                MetadataStore.FORMAT_KEY, StoredMetadata.encodeEntry(new FormatRecord(formatLevel), formatLevel)));
    }

    private boolean writeEncodedEntries(Map<String, byte[]> encoded, String... deletedKeys) throws Exception {
        CompletableFuture<Boolean> isDurable = new CompletableFuture<>();
        executor.execute(() -> {
            lastWrite = isDurable;
            store.writeEntries(encoded, List.of(deletedKeys), () -> isDurable.complete(true));
            if (contentsAtElection == null) {
                isDurable.complete(false);
            }
        });
        return isDurable.get(30, SECONDS);
    }

    @Override
    public void handleElected(Map<String, byte[]> stored, long epoch, long newUptimeId) {
        metadataEpoch = epoch;
        uptimeId = newUptimeId;
        Map<String, String> decoded = new TreeMap<>();
        stored.forEach((key, value) -> decoded.put(key, new String(value, UTF_8)));
        contentsAtElection = decoded;
    }

    @Override
    public void handleDeposed() {
        contentsAtElection = null;
        lastWrite.complete(false);
    }

    @Override
    public String getCandidateId() {
        return settings.advertisedAddress();
    }

    @Override
    public void handleCandidates(List<String> newCandidateIds) {
        candidateIds = newCandidateIds;
    }

    @Override
    public void close() {
        store.close();
        executor.close();
    }
}
