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
    private int pendingWriteCount;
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

    public void putEntry(StoredMetadata.Entry entry) {
        deletedKeys.remove(entry.getKey());
        updates.put(entry.getKey(), StoredMetadata.encodeEntry(entry, formatLevel));
        requestFlush();
    }

    public void deleteEntry(StoredMetadata.Entry entry) {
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
        if (updates.isEmpty() && deletedKeys.isEmpty() && callbacks.isEmpty()) {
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
            batchCallbacks.forEach(Runnable::run);
            requestFlush();
        });
    }
}
