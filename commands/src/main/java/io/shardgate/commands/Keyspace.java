package io.shardgate.commands;

import io.shardgate.commands.KeyHead.Encoding;
import io.shardgate.commands.RowKeys.ObjectId;
import io.shardgate.protocol.command.CommandException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The keys of a shard as one command sees them: heads, versions, bodies and deletion. */
final class Keyspace {
    private static final String WRONG_TYPE_ERROR = "WRONGTYPE Operation against a key holding the wrong kind of value";

    private final RowBuffer rows;
    private final List<StagedValue> stagedValues;
    private long observedSequence;
    private int scannedKeyCount;
    private int nextObjectIndex;
    private boolean hasExposedWriteSequence;

    /**
     * A key as it was when it was loaded.
     *
     * @param head null if the key is absent
     */
    record KeyEntry(byte[] headKey, @Nullable KeyHead head) {
        long getVersion() {
            return head == null ? 0 : head.version();
        }
    }

    Keyspace(RowBuffer rows, List<StagedValue> stagedValues, int firstObjectIndex) {
        this.stagedValues = stagedValues;
        nextObjectIndex = firstObjectIndex;
        this.rows = rows;
    }

    RowBuffer getRows() {
        return rows;
    }

    /** Returns the sequence at or after which a replica has everything that the command examined. */
    long getObservedSequence() {
        return observedSequence;
    }

    /** Records that the result depends on the whole shard, not on the version of an existing key. */
    void observeShard() {
        observedSequence = Math.max(observedSequence, rows.getSequence());
    }

    KeyEntry loadKey(byte[] key) {
        byte[] headKey = RowKeys.createHeadKey(key);
        byte[] row = rows.getRow(headKey);
        if (row == null) {
            observeShard();
            return new KeyEntry(headKey, null);
        }
        KeyHead head = KeyHead.decodeRow(row);
        observedSequence = Math.max(observedSequence, head.version());
        return new KeyEntry(headKey, head);
    }

    long loadVersion(byte[] key) {
        long version = loadKey(key).getVersion();
        hasExposedWriteSequence |= version == getWriteSequence();
        return rows.getLostHistory().translateVersion(version);
    }

    /** Returns whether the reply or a guard depends on the sequence that the write gets. */
    boolean hasExposedWriteSequence() {
        return hasExposedWriteSequence;
    }

    int getNextObjectIndex() {
        return nextObjectIndex;
    }

    /** Throws {@code WRONGTYPE} if the key exists and is of the other type. */
    static void checkType(KeyEntry entry, boolean isHashExpected) {
        if (entry.head() != null && entry.head().encoding().isHash() != isHashExpected) {
            throw new CommandException(WRONG_TYPE_ERROR);
        }
    }

    byte[] loadBody(KeyHead head) {
        return loadObjectRow(head.objectId(), RowKeys.createBodyKey(head.objectId()));
    }

    List<byte[]> loadChunks(ObjectId objectId, long chunkCount) {
        List<byte[]> chunks = new ArrayList<>();
        for (int index = 0; index < chunkCount; index++) {
            chunks.add(loadObjectRow(objectId, RowKeys.createChunkKey(objectId, index)));
        }
        return chunks;
    }

    /** Returns the chunks of the argument {@code value}, to which the caller must make a key refer; or null. */
    @Nullable
    StagedValue claimStagedValue(byte[] value) {
        for (StagedValue staged : stagedValues) {
            if (staged.hasArgument(value) && StagedObjects.removeObject(rows, staged.getObjectId())) {
                return staged;
            }
        }
        return null;
    }

    private byte[] loadObjectRow(ObjectId objectId, byte[] rowKey) {
        byte[] row = rows.getRow(rowKey);
        if (row == null) {
            throw new IllegalStateException(
                    "a row of objectId=" + objectId + " is missing at sequence=" + rows.getSequence());
        }
        return row;
    }

    /** Writes the body row of a key, in place if it has one, and returns the row's object ID. */
    ObjectId saveBody(KeyEntry entry, byte[] body) {
        KeyHead head = entry.head();
        ObjectId objectId = head != null && head.encoding().hasBody() ? head.objectId() : allocateObjectId();
        rows.putRow(RowKeys.createBodyKey(objectId), body);
        return objectId;
    }

    ObjectId allocateObjectId() {
        return new ObjectId(getWriteSequence(), nextObjectIndex++);
    }

    /** Writes the head with a new version, and frees the rows of the previous object ID if it differs. */
    void saveHead(KeyEntry entry, Encoding encoding, ObjectId objectId, long fieldCount, byte[] payload) {
        if (entry.head() != null && !entry.head().objectId().equals(objectId)) {
            freeObject(entry.head());
        }
        rows.putRow(
                entry.headKey(), new KeyHead(encoding, getWriteSequence(), objectId, fieldCount, payload).encodeRow());
    }

    /** Returns whether the key existed. */
    boolean deleteKey(KeyEntry entry) {
        if (entry.head() == null) {
            return false;
        }
        freeObject(entry.head());
        rows.deleteRow(entry.headKey());
        LastDeletions.recordDeletion(rows, RowKeys.getKeyPosition(entry.headKey()), getWriteSequence());
        return true;
    }

    /** Never misses a write after {@code sequence}. For an absent key it may report one that did not happen. */
    boolean isChangedAfter(byte[] key, long sequence) {
        // The client may have read a later write of the key, which has left no version behind.
        if (rows.getLostHistory().hasLossAfter(sequence)) {
            return true;
        }
        KeyEntry entry = loadKey(key);
        return entry.head() != null
                ? entry.getVersion() > sequence
                : LastDeletions.getDeletionBound(rows, RowKeys.getKeyPosition(entry.headKey())) > sequence;
    }

    private void freeObject(KeyHead head) {
        ObjectId objectId = head.objectId();
        if (head.encoding().hasBody()) {
            rows.deleteRow(RowKeys.createBodyKey(objectId));
        } else if (head.encoding() == Encoding.ROW_HASH || head.encoding() == Encoding.CHUNKED_STRING) {
            rows.discardObjectRows(objectId);
            new ChunkedFields(this, head.payload()).discardAllChunks();
        }
    }

    private long getWriteSequence() {
        return rows.getSequence() + 1;
    }

    void countScannedKeys(int keyCount) {
        scannedKeyCount += keyCount;
    }

    int getScannedKeyCount() {
        return scannedKeyCount;
    }
}
