package io.shardgate.commands.keyspace;

import io.shardgate.commands.keyspace.KeyHead.Encoding;
import io.shardgate.core.row.FieldRecord;
import io.shardgate.core.row.RecordReader;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowKey;
import io.shardgate.core.row.RowTables;
import io.shardgate.protocol.Limits;
import io.shardgate.protocol.command.DataCommand;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a shard as one command sees them: heads, versions, deadlines, long values and deletion. It never reports a stored key
 * as absent: a write deletes an expired key that it loads, and a read lists the key in its {@link ObservedDeadlines}.
 */
public final class Keyspace {
    /** The deletion of an expired key, which a rollback to {@code savepoint} or an earlier one undoes. */
    private record Expiry(byte[] key, int savepoint) {}

    static final FieldRecord EMPTY_RECORD = FieldRecord.allocateRecord(0);

    /** One write allocates fewer object IDs, because each takes more than a row's overhead of its budget. */
    private static final long OBJECT_INDEXES_PER_READER = Limits.MAX_WRITE_BYTES / Limits.ROW_OVERHEAD_BYTES;

    private final RowBuffer rows;
    private final LayoutLimits limits;
    private final FormerLayout formerLayout;
    private final ExecutionContext context;
    private List<ChunkedValue> loggedValues = List.of();
    private @Nullable Map<RowKey, ChunkedValue> chunkableValuesByFirstKey;
    private final List<Expiry> expiries = new ArrayList<>();
    private @Nullable ObservedDeadlines observedDeadlines;
    private long observedSequence;
    private int objectCount;
    private boolean hasExposedWriteSequence;
    private boolean hasReadStartTime;
    private boolean keepsVersions;
    private long maxBlockingSequence = Long.MAX_VALUE;
    private @Nullable IgnoredLocks ignoredLocks;
    private long scannedVersion;

    public Keyspace(RowBuffer rows, LayoutLimits limits, FormerLayout formerLayout) {
        this(rows, limits, formerLayout, ExecutionContext.WITHOUT_TIME);
    }

    public Keyspace(RowBuffer rows, LayoutLimits limits, FormerLayout formerLayout, ExecutionContext context) {
        this.context = context;
        this.rows = rows;
        this.limits = limits;
        this.formerLayout = formerLayout;
    }

    /** Returns a record that another one refers to. */
    public static ByteBuffer loadRequiredRecord(RecordReader rows, byte[] key) {
        ByteBuffer record = rows.findRecord(key);
        if (record == null) {
            throw new IllegalStateException("the row of key=" + HexFormat.of().formatHex(key)
                    + " is missing at sequence=" + rows.getSequence());
        }
        return record;
    }

    public ExecutionContext getContext() {
        return context;
    }

    /** Returns a view of the same rows for another execution. Only one of the two may allocate object IDs. */
    public Keyspace withContext(ExecutionContext otherContext) {
        return new Keyspace(rows, limits, formerLayout, otherContext);
    }

    public RowBuffer getRows() {
        return rows;
    }

    /** Names the arguments whose chunks are in the rows already. */
    public void setLoggedValues(List<ChunkedValue> values) {
        loggedValues = values;
    }

    /** Makes later changes keep the versions of their keys, because they only reorganize the values. */
    public void keepVersions() {
        keepsVersions = true;
    }

    /** Returns the sequence at or after which a replica has everything that the command examined. */
    public long getObservedSequence() {
        return observedSequence;
    }

    /** Records that the result depends on the whole shard, not on the version of an existing key. */
    public void observeShard() {
        observedSequence = Math.max(observedSequence, rows.getSequence());
    }

    public KeyEntry loadKey(byte[] key) {
        byte[] headKey = RowKeys.createHeadKey(key);
        ByteBuffer bytes = findStoredHead(headKey);
        FieldRecord record = bytes != null
                ? new FieldRecord(bytes)
                : rows.mayHaveFormat1Rows() ? formerLayout.findHead(rows, key) : null;
        rows.getBudget().addExaminedRow(headKey.length);
        if (record == null) {
            observeShard();
            return new KeyEntry(key, headKey, null, EMPTY_RECORD);
        }
        KeyHead head = KeyHead.decodeHeader(record);
        observedSequence = Math.max(observedSequence, head.version());
        KeyEntry entry = new KeyEntry(key, headKey, head, record);
        return entry.hasDeadline() ? applyDeadline(entry) : entry;
    }

    /** Lets a read return the keys that were locked after {@code sequence}, as they were before their transactions. */
    public void ignoreLocksAfter(long sequence) {
        maxBlockingSequence = sequence;
    }

    public boolean hasIgnoredLock() {
        return ignoredLocks != null;
    }

    /** Ends {@code read}. Throws {@link KeyLockedException} if it has to wait for one of its {@link IgnoredLocks} after all. */
    public void checkIgnoredLocks(DataCommand read) {
        if (ignoredLocks != null) {
            ignoredLocks.checkLaterChanges(rows, read, scannedVersion);
        }
    }

    void recordScannedVersion(long version) {
        scannedVersion = Math.max(scannedVersion, version);
    }

    public boolean isLocked(byte[] key) {
        return KeyLock.findLock(rows, RowKeys.createHeadKey(key)) != null;
    }

    /** Throws {@link KeyLockedException} unless the command may ignore {@code lock}. */
    void checkLock(KeyLock lock) {
        if (lock.prepareSequence() <= maxBlockingSequence) {
            throw new KeyLockedException(lock);
        }
        if (ignoredLocks == null) {
            ignoredLocks = new IgnoredLocks();
        }
        ignoredLocks.addLock(lock);
    }

    /** Returns null for a placeholder too. */
    private @Nullable ByteBuffer findStoredHead(byte[] headKey) {
        ByteBuffer bytes = rows.findRecord(headKey);
        KeyLock lock = bytes == null ? null : KeyLock.decodeLock(headKey, bytes, FieldRecord.HEADER_OFFSET);
        if (bytes == null || lock == null) {
            return bytes;
        }
        checkLock(lock);
        return KeyLock.isPlaceholder(bytes) ? null : bytes;
    }

    public long loadVersion(byte[] key) {
        long version = loadKey(key).getVersion();
        return rows.getLostHistory().translateVersion(version);
    }

    public boolean hasVersion(byte[] key, long expectedVersion) {
        long version = loadVersion(key);
        hasExposedWriteSequence |= version == getWriteSequence();
        return version == expectedVersion;
    }

    /** Returns whether a guard depends on the sequence that the write gets. */
    public boolean hasExposedWriteSequence() {
        return hasExposedWriteSequence;
    }

    /** Returns null if no key of the read has a deadline. */
    public @Nullable ObservedDeadlines getObservedDeadlines() {
        return observedDeadlines;
    }

    /** Requires that {@code entry} has a deadline. */
    public long computeRemainingMillis(KeyEntry entry) {
        if (observedDeadlines != null) {
            observedDeadlines.recordTimeUse();
        }
        return Math.max(0, entry.getDeadlineMillis() - readStartTime());
    }

    /** Returns the Unix time at which a relative time starts. */
    public long readStartTime() {
        hasReadStartTime = true;
        return context.deadlineBaseMillis();
    }

    public boolean hasReadStartTime() {
        return hasReadStartTime;
    }

    /** Undoes the changes after {@code savepoint}, except the deletions of expired keys, whose absence the reply may reveal. */
    public void rollBack(int savepoint) {
        rows.rollBack(savepoint);
        List<byte[]> restoredKeys = new ArrayList<>();
        while (!expiries.isEmpty() && expiries.getLast().savepoint >= savepoint) {
            restoredKeys.add(expiries.removeLast().key);
        }
        restoredKeys.forEach(this::loadKey);
    }

    /** Changes only the deadline and the version of an existing key. */
    public void saveDeadline(KeyEntry entry, long deadlineMillis) {
        KeyHead head = Objects.requireNonNull(entry.head());
        if (head.hasFormerRows() && !entry.isHash()) {
            StoredString.saveValue(this, entry, StoredString.loadValue(this, entry), deadlineMillis);
            return;
        }
        DeadlineIndex.updateRow(rows, entry, deadlineMillis);
        KeyHead changed =
                new KeyHead(head.encoding(), getWriteSequence(), head.hasFormerRows(), head.payload(), deadlineMillis);
        if (head.hasFormerRows()) {
            new StoredHash(this, new KeyEntry(entry.key(), entry.headKey(), changed, entry.headRecord())).saveHead();
        } else {
            rows.appendHeader(entry.headKey(), changed.encodeHeader());
        }
    }

    private KeyEntry applyDeadline(KeyEntry entry) {
        if (!rows.getBudget().isWrite()) {
            if (observedDeadlines == null) {
                observedDeadlines = new ObservedDeadlines(context);
            }
            observedDeadlines.addKey(
                    entry,
                    KeyLock.decodeLock(entry.headKey(), entry.headRecord().bytes(), FieldRecord.HEADER_OFFSET) != null);
        } else if (entry.getDeadlineMillis() < context.timeMillis()) {
            expiries.add(new Expiry(entry.key(), rows.getSavepoint()));
            deleteKey(entry);
            return new KeyEntry(entry.key(), entry.headKey(), null, EMPTY_RECORD);
        }
        return entry;
    }

    /** Returns whether the key existed. */
    public boolean deleteKey(KeyEntry entry) {
        if (entry.head() == null) {
            return false;
        }
        freeValue(entry);
        DeadlineIndex.updateRow(rows, entry, KeyHead.NO_DEADLINE);
        rows.deleteRow(entry.headKey());
        recordDeletion(entry.key());
        return true;
    }

    void recordDeletion(byte[] key) {
        LastDeletions.recordDeletion(rows, key, getWriteSequence());
    }

    /** Never misses a write after {@code sequence}. For an absent key it may report one that did not happen. */
    public boolean isChangedAfter(byte[] key, long sequence) {
        // The client may have read a later write of the key, which has left no version behind.
        if (sequence > rows.getSequence() || rows.getLostHistory().hasLossAfter(sequence)) {
            return true;
        }
        KeyEntry entry = loadKey(key);
        return (entry.head() != null ? entry.getVersion() : LastDeletions.getDeletionBound(rows, key)) > sequence;
    }

    /** Returns the values in {@code changes} that are long enough to be logged in several entries instead. */
    public List<ChunkedValue> listChunkableValues(List<RowChange> changes) {
        Map<RowKey, ChunkedValue> values = chunkableValuesByFirstKey;
        return values == null
                ? List.of()
                : changes.stream()
                        .map(change -> values.get(new RowKey(change.key())))
                        .filter(Objects::nonNull)
                        .toList();
    }

    LayoutLimits getLimits() {
        return limits;
    }

    FormerLayout getFormerLayout() {
        return formerLayout;
    }

    /** Returns the header that a write gives to the key of {@code entry}. */
    byte[] encodeHeader(KeyEntry entry, Encoding encoding, boolean hasFormerRows, byte[] payload) {
        return encodeHeader(entry, encoding, hasFormerRows, payload, entry.getDeadlineMillis());
    }

    byte[] encodeHeader(KeyEntry entry, Encoding encoding, boolean hasFormerRows, byte[] payload, long deadlineMillis) {
        long version = keepsVersions ? entry.getVersion() : getWriteSequence();
        return new KeyHead(encoding, version, hasFormerRows, payload, deadlineMillis).encodeHeader();
    }

    ObjectId allocateObjectId() {
        return new ObjectId(getWriteSequence(), rows.getReaderNumber() * OBJECT_INDEXES_PER_READER + objectCount++);
    }

    /** Returns the logged chunks of the argument {@code value}, to which the caller must make a key refer; or null. */
    @Nullable
    LongValue claimLoggedValue(byte[] value) {
        for (ChunkedValue logged : loggedValues) {
            if (logged.hasArgument(value) && UnreferencedChunkList.removeValue(rows, logged.getSequence())) {
                return logged.getReference();
            }
        }
        return null;
    }

    /** Writes the chunks of {@code value} under the new {@code keyPrefix}. */
    LongValue saveLongValue(byte[] keyPrefix, byte[] value) {
        LongValue reference = new LongValue(keyPrefix, Math.ceilDiv(value.length, limits.chunkBytes()));
        for (int index = 0; index < reference.chunkCount(); index++) {
            reference.saveChunk(rows, value, index, limits.chunkBytes());
        }
        if (reference.chunkCount() >= ChunkedValue.MIN_CHUNK_COUNT) {
            if (chunkableValuesByFirstKey == null) {
                chunkableValuesByFirstKey = new HashMap<>();
            }
            chunkableValuesByFirstKey.put(
                    new RowKey(RowTables.extendKey(keyPrefix, 0)),
                    new ChunkedValue(value, RowTables.getTagPrefix(keyPrefix), limits.chunkBytes()));
        }
        return reference;
    }

    /** Frees the rows of a key other than its head. */
    void freeValue(KeyEntry entry) {
        KeyHead head = entry.head();
        if (head == null) {
            return;
        }
        if (head.encoding() == Encoding.PAGED_HASH) {
            new PagedFields(this, entry).freeRows();
        }
        if (head.hasFormerRows()) {
            formerLayout.releaseKey(rows, entry.key());
        } else if (head.encoding() == Encoding.CHUNKED_STRING) {
            LongValue.decodeReference(head.payload()).freeChunks(rows);
        }
    }

    /** Returns the version of the keys that the command changes. */
    public long getWriteSequence() {
        return rows.getSequence() + 1;
    }
}
