package io.shardgate.coordinator.metadata;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.runtime.CoalescedTask;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;

/** Merges the changes of one event batch, and those made during a write, into one write to the store. */
public final class MetadataWriter {
    /** Keeps a write below ZooKeeper's request limit of 1 MB. */
    private static final int MAX_KEYS_PER_WRITE = 500;

    private final MetadataStore store;
    private final CoalescedTask flushTask;
    private Map<String, byte[]> updates = new TreeMap<>();
    private Set<String> deletedKeys = new TreeSet<>();
    private List<Runnable> callbacks = new ArrayList<>();
    private final Set<String> existingKeys = new TreeSet<>();
    private int pendingWriteCount;
    private boolean isClosed;
    private int formatLevel = FormatLevels.MIN_SUPPORTED;

    public MetadataWriter(MetadataStore store, Function<Runnable, CoalescedTask> taskFactory) {
        this.store = store;
        this.flushTask = taskFactory.apply(this::flushEntries);
    }

    public int getFormatLevel() {
        return formatLevel;
    }

    /** Permits the tags of {@code formatLevel} in later entries. */
    public void setFormatLevel(int formatLevel) {
        this.formatLevel = formatLevel;
    }

    /** Records the keys that the store had at the election. */
    public void addExistingKeys(Set<String> keys) {
        existingKeys.addAll(keys);
    }

    /** Atomically replaces every entry of the cluster by {@code entries}. This writer then writes nothing, and runs no other callback. */
    public void replaceCluster(List<StoredMetadata.Entry> entries, Runnable onDurable) {
        isClosed = true;
        Map<String, byte[]> values = new TreeMap<>();
        entries.forEach(entry -> values.put(entry.getKey(), StoredMetadata.encodeEntry(entry, formatLevel)));
        existingKeys.addAll(deletedKeys);
        existingKeys.removeAll(values.keySet());
        existingKeys.remove(MetadataStore.COORDINATORS_KEY);
        store.writeEntries(values, List.copyOf(existingKeys), onDurable);
    }

    public void putEntry(StoredMetadata.Entry entry) {
        existingKeys.add(entry.getKey());
        deletedKeys.remove(entry.getKey());
        updates.put(entry.getKey(), StoredMetadata.encodeEntry(entry, formatLevel));
        requestFlush();
    }

    public void deleteEntry(StoredMetadata.Entry entry) {
        existingKeys.remove(entry.getKey());
        updates.remove(entry.getKey());
        deletedKeys.add(entry.getKey());
        requestFlush();
    }

    /** Runs {@code callback} when all earlier changes are durable, if this coordinator was elected after this call. */
    public void runWhenDurable(Runnable callback) {
        callbacks.add(callback);
        requestFlush();
    }

    private void requestFlush() {
        if (updates.size() + deletedKeys.size() >= MAX_KEYS_PER_WRITE) {
            flushEntries();
        } else if (pendingWriteCount == 0) {
            flushTask.deferRun();
        }
    }

    private void flushEntries() {
        if (isClosed || (updates.isEmpty() && deletedKeys.isEmpty() && callbacks.isEmpty())) {
            return;
        }
        Map<String, byte[]> batchUpdates = updates;
        List<String> batchDeletedKeys = List.copyOf(deletedKeys);
        List<Runnable> batchCallbacks = callbacks;
        updates = new TreeMap<>();
        deletedKeys = new TreeSet<>();
        callbacks = new ArrayList<>();
        pendingWriteCount++;
        store.writeEntries(batchUpdates, batchDeletedKeys, () -> {
            pendingWriteCount--;
            if (!isClosed) {
                batchCallbacks.forEach(Runnable::run);
            }
            requestFlush();
        });
    }
}
