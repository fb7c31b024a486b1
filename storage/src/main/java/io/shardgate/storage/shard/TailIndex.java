package io.shardgate.storage.shard;

import static java.util.Objects.requireNonNull;

import io.shardgate.commands.CommandEngine;
import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.row.MergingVisitor;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowKey;
import io.shardgate.core.row.RowVisitor;
import io.shardgate.storage.log.ShardWrite;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The versions of the rows that are logged but not applied to one shard's store. The state machine's thread changes it;
 * any thread may read it. A reader consults it before the store, because a version leaves only after it is applied.
 */
final class TailIndex {
    /** A row as of {@code sequence}; {@code value} is null after a deletion. */
    static final class Version {
        final long sequence;
        final byte @Nullable [] value;
        private volatile @Nullable Version older;

        /** Only the state machine's thread uses this and {@link #oldest}. */
        private @Nullable Version newer;

        /** Set in a row's newest version only, so that removing applied versions never visits the unapplied ones. */
        private @Nullable Version oldest;

        private Version(long sequence, byte @Nullable [] value, @Nullable Version older) {
            this.older = older;
            this.sequence = sequence;
            this.value = value;
            oldest = older == null ? this : older.oldest;
            if (older != null) {
                older.newer = this;
                older.oldest = null;
            }
        }
    }

    private static final int MIN_KEYS_FOR_SHRINKING = 1024;

    /** Each one adds a binary search to every lookup. */
    private static final int MAX_LARGE_WRITES = 8;

    private volatile ConcurrentHashMap<RowKey, Version> newestVersions = new ConcurrentHashMap<>();
    /** The keys of field rows, which reads of large hashes scan. Any other scan is rare, and examines all keys. */
    private final ConcurrentSkipListSet<RowKey> fieldKeys = new ConcurrentSkipListSet<>();

    private final int largeWriteRowCount;

    /** The writes whose rows are not in {@link #newestVersions}, oldest first. Each array is immutable. */
    private volatile SortedChanges[] largeWrites = {};

    private volatile long appliedSequence;
    private int maxKeyCount;

    TailIndex(int largeWriteRowCount) {
        this.largeWriteRowCount = largeWriteRowCount;
    }

    void addWrite(ShardWrite write) {
        boolean isLarge = write.changes().size() >= largeWriteRowCount && largeWrites.length < MAX_LARGE_WRITES;
        SortedChanges sorted = isLarge ? SortedChanges.wrapWrite(write) : null;
        if (sorted != null) {
            largeWrites =
                    Stream.concat(Stream.of(largeWrites), Stream.of(sorted)).toArray(SortedChanges[]::new);
            return;
        }
        for (RowChange change : write.changes()) {
            if (change.kind() != RowChange.Kind.DISCARD_RANGE) {
                RowKey key = new RowKey(change.key());
                Version older = newestVersions.get(key);
                newestVersions.put(key, new Version(write.sequence(), getValue(change), older));
                if (older == null && CommandEngine.isFieldKey(key.bytes())) {
                    fieldKeys.add(key);
                }
            }
        }
        maxKeyCount = Math.max(maxKeyCount, newestVersions.size());
    }

    /** Removes the versions of {@code write}, the newest write, which did not commit. */
    void removeNewestWrite(ShardWrite write) {
        if (largeWrites.length > 0 && largeWrites[largeWrites.length - 1].sequence() == write.sequence()) {
            largeWrites = Arrays.copyOf(largeWrites, largeWrites.length - 1);
            return;
        }
        for (RowChange change : write.changes()) {
            RowKey key = new RowKey(change.key());
            Version older = findVersion(newestVersions.get(key), write.sequence() - 1);
            if (older != null) {
                older.oldest = requireNonNull(newestVersions.get(key)).oldest;
                older.newer = null;
                newestVersions.put(key, older);
            } else {
                removeKey(key);
            }
        }
    }

    /** Removes the versions of {@code write}, the oldest write, which has been applied. */
    void removeOldestWrite(ShardWrite write) {
        appliedSequence = write.sequence();
        if (largeWrites.length > 0 && largeWrites[0].sequence() == write.sequence()) {
            largeWrites = Arrays.copyOfRange(largeWrites, 1, largeWrites.length);
            return;
        }
        for (RowChange change : write.changes()) {
            if (change.kind() != RowChange.Kind.DISCARD_RANGE) {
                removeApplied(new RowKey(change.key()));
            }
        }
    }

    /** Removes the versions of {@code key} up to {@code appliedSequence}. */
    private void removeApplied(RowKey key) {
        Version newest = newestVersions.get(key);
        if (newest == null || newest.sequence <= appliedSequence) {
            removeKey(key);
            return;
        }
        Version oldestKept = requireNonNull(newest.oldest);
        while (oldestKept.sequence <= appliedSequence) {
            oldestKept = requireNonNull(oldestKept.newer);
        }
        newest.oldest = oldestKept;
        oldestKept.older = null;
    }

    private void removeKey(RowKey key) {
        newestVersions.remove(key);
        if (CommandEngine.isFieldKey(key.bytes())) {
            fieldKeys.remove(key);
        }
        if (maxKeyCount >= MIN_KEYS_FOR_SHRINKING && newestVersions.size() < MIN_KEYS_FOR_SHRINKING / 8) {
            // A hash table never shrinks, and a sparse one makes every lookup a cache miss.
            newestVersions = new ConcurrentHashMap<>(newestVersions);
            maxKeyCount = 0;
        }
    }

    /** Returns the row at {@code sequence} from this index or {@code prefetchedRows}, or {@link ShardStore#NOT_CACHED}. */
    byte @Nullable [] findRow(RowKey key, long sequence, @Nullable PrefetchedRows prefetchedRows) {
        Version version = findVersion(key, sequence);
        if (version != null) {
            return version.value;
        }
        return prefetchedRows == null ? ShardStore.NOT_CACHED : prefetchedRows.getRow(key);
    }

    /** Returns the version of {@code key} at {@code sequence}, or null if the store has it. */
    @Nullable
    Version findVersion(RowKey key, long sequence) {
        // An empty table is a follower's usual state, and a lookup would still miss the processor's cache.
        Version version = newestVersions.isEmpty() ? null : findVersion(newestVersions.get(key), sequence);
        for (SortedChanges write : largeWrites) {
            if (write.sequence() <= sequence && (version == null || write.sequence() > version.sequence)) {
                RowChange change = write.findChange(key.bytes());
                version = change == null ? version : new Version(write.sequence(), getValue(change), null);
            }
        }
        // The successor of an applied version may have left already, if only one of the two is in a large write.
        return version != null && version.sequence > appliedSequence ? version : null;
    }

    private static byte @Nullable [] getValue(RowChange change) {
        return change.kind() == RowChange.Kind.DELETE ? null : change.value();
    }

    private Collection<RowKey> listKeys(RowKey fromKey, RowKey toKey) {
        Collection<RowKey> indexedKeys = listIndexedKeys(fromKey, toKey);
        SortedChanges[] writes = largeWrites;
        if (writes.length == 0) {
            return indexedKeys;
        }
        TreeSet<RowKey> keys = new TreeSet<>();
        indexedKeys.forEach(keys::add);
        for (SortedChanges write : writes) {
            write.listChanges(fromKey.bytes(), toKey.bytes()).forEach(change -> keys.add(new RowKey(change.key())));
        }
        return keys;
    }

    private Collection<RowKey> listIndexedKeys(RowKey fromKey, RowKey toKey) {
        if (CommandEngine.isFieldKey(fromKey.bytes()) && CommandEngine.isFieldKey(toKey.bytes())) {
            return fieldKeys.subSet(fromKey, toKey);
        }
        TreeSet<RowKey> selectedKeys = new TreeSet<>();
        for (RowKey key : newestVersions.keySet()) {
            if (key.compareTo(fromKey) >= 0 && key.compareTo(toKey) < 0) {
                selectedKeys.add(key);
            }
        }
        return selectedKeys;
    }

    private static @Nullable Version findVersion(@Nullable Version newest, long sequence) {
        Version version = newest;
        while (version != null && version.sequence > sequence) {
            version = version.older;
        }
        return version;
    }

    /** Visits the rows of {@code baseScan} merged with the versions at {@code sequence}. Returns false if stopped. */
    boolean scanRows(byte[] fromKey, byte[] toKey, long sequence, Consumer<RowVisitor> baseScan, RowVisitor visitor) {
        if (Arrays.compareUnsigned(fromKey, toKey) >= 0) {
            return true;
        }
        // Copied first: a version that leaves during the scan may be missing from the store's iterator.
        List<RowChange> changes = new ArrayList<>();
        for (RowKey key : listKeys(new RowKey(fromKey), new RowKey(toKey))) {
            Version version = findVersion(key, sequence);
            if (version != null) {
                changes.add(RowChange.createChange(key.bytes(), version.value));
            }
        }
        return MergingVisitor.mergeRows(changes, baseScan, visitor);
    }
}
