package io.shardgate.commands;

import io.shardgate.commands.KeyHead.Encoding;
import io.shardgate.commands.Keyspace.KeyEntry;
import io.shardgate.commands.RowKeys.ObjectId;
import io.shardgate.protocol.Limits;
import io.shardgate.protocol.RespWriter;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One hash, opened for one command or for consecutive steps; an absent key is an empty hash. A small hash is packed and
 * is read with at most two lookups. When it outgrows that form it gets a row for each field, and keeps them until it is
 * deleted.
 */
final class StoredHash {
    static final int MAX_PACKED_FIELDS = 64;
    static final int MAX_PACKED_BYTES = 16 << 10;

    /** A larger body gets a row for each field once a small write would have to log all of it. */
    private static final int MAX_REWRITTEN_BYTES = 4096;

    /** A write is small if the body is this many times larger than the fields that it sets. */
    private static final int SMALL_WRITE_RATIO = 4;

    /** Up to this size, logging all fields costs no more than a patch and an occasional body. */
    private static final int MAX_INLINE_BYTES = 96;

    private final Keyspace keyspace;
    private final RowBuffer rows;
    private final byte[] key;
    private final KeyEntry entry;
    private long fieldCount;
    /** Names the field rows; null while the hash is packed. */
    private @Nullable ObjectId fieldRowsId;

    private @Nullable ChunkedFields loadedChunkedFields;
    private byte @Nullable [] loadedBody;
    private byte @Nullable [] loadedPackedFields;
    private boolean isModified;
    private long writtenBytes;

    /** Throws {@code WRONGTYPE} if the key is a string. */
    StoredHash(Keyspace keyspace, byte[] key) {
        this.keyspace = keyspace;
        this.key = key;
        rows = keyspace.getRows();
        entry = keyspace.loadKey(key);
        Keyspace.checkType(entry, true);
        KeyHead head = entry.head();
        fieldCount = head == null ? 0 : head.fieldCount();
        fieldRowsId = head != null && head.encoding() == Encoding.ROW_HASH ? head.objectId() : null;
    }

    boolean hasKey(byte[] otherKey) {
        return Arrays.equals(key, otherKey);
    }

    long getFieldCount() {
        return fieldCount;
    }

    byte @Nullable [] getField(byte[] name) {
        if (fieldRowsId != null) {
            byte[] rowValue = rows.getRow(createFieldKey(fieldRowsId, name));
            return rowValue == null ? null : getChunkedFields().loadValue(name, rowValue);
        }
        PackedFields fields = new PackedFields(getPackedFields());
        return fields.findField(name) ? fields.copyValue() : null;
    }

    /** Returns whether the field is new. */
    boolean putField(byte[] name, byte[] value) {
        isModified = true;
        writtenBytes += name.length + value.length;
        if (fieldRowsId == null && name.length + value.length > MAX_PACKED_BYTES) {
            convertToRows();
        }
        boolean isNew;
        if (fieldRowsId != null) {
            byte[] fieldKey = createFieldKey(fieldRowsId, name);
            isNew = rows.getRow(fieldKey) == null;
            rows.putRow(fieldKey, getChunkedFields().saveValue(name, value));
        } else {
            PackedFields fields = new PackedFields(getPackedFields());
            isNew = !fields.findField(name);
            // The array is private to this object: it was patched together, or copied out of the head row.
            if (isNew || !fields.overwriteValue(value)) {
                loadedPackedFields = fields.replacePair(name, value);
            }
        }
        fieldCount += isNew ? 1 : 0;
        if (fieldRowsId == null && (fieldCount > MAX_PACKED_FIELDS || getPackedFields().length > MAX_PACKED_BYTES)) {
            convertToRows();
        }
        return isNew;
    }

    /** Returns whether the field existed. */
    boolean removeField(byte[] name) {
        if (fieldRowsId != null) {
            byte[] fieldKey = createFieldKey(fieldRowsId, name);
            if (rows.getRow(fieldKey) == null) {
                return false;
            }
            rows.deleteRow(fieldKey);
            getChunkedFields().removeField(name);
        } else {
            PackedFields fields = new PackedFields(getPackedFields());
            if (!fields.findField(name)) {
                return false;
            }
            loadedPackedFields = fields.removePair();
        }
        fieldCount--;
        isModified = true;
        return true;
    }

    /** Ends a command that called {@link #putField} or {@link #removeField}. A hash without fields is deleted. */
    void saveChanges() {
        if (!isModified) {
            return;
        }
        if (fieldCount == 0) {
            keyspace.deleteKey(entry);
        } else if (fieldRowsId != null) {
            saveRowHashHead(fieldRowsId);
        } else {
            savePackedFields(getPackedFields());
        }
    }

    /** Writes each name and value as a bulk string. */
    void writePairs(Reply reply) {
        KeyHead head = entry.head();
        if (!isModified && head != null && head.encoding() == Encoding.BODY_HASH) {
            BodyPatch.applyPatch(getBody(head), head.payload(), reply.getWriter());
            return;
        }
        visitFields((name, value) -> {
            reply.writeValue(name);
            reply.writeValue(value);
        });
    }

    void visitFields(BiConsumer<byte[], byte[]> visitor) {
        ObjectId objectId = fieldRowsId;
        if (objectId == null) {
            new PackedFields(getPackedFields()).visitFields(visitor);
            return;
        }
        if (fieldCount > Limits.MAX_LISTED_FIELDS) {
            throw new LimitExceededException("TOOLARGE hash of " + fieldCount + " fields exceeds the limit of "
                    + Limits.MAX_LISTED_FIELDS + " fields in one reply; use HSCAN");
        }
        rows.scanRows(
                RowKeys.createFieldRangeStart(objectId), RowKeys.createFieldRangeEnd(objectId), (fieldKey, value) -> {
                    visitFieldRow(objectId, fieldKey, value, visitor);
                    return true;
                });
    }

    /** Fills {@code page} from {@code cursor} on. As in Redis, a small hash is one page, whatever the cursor. */
    void scanFields(long cursor, ScanPage page) {
        ObjectId objectId = fieldRowsId;
        if (objectId == null) {
            visitFields(page::addEntry);
        } else if (Long.compareUnsigned(cursor, RowKeys.LAST_FIELD_POSITION) <= 0) {
            byte[] fromKey = RowKeys.createFieldKey(objectId, cursor, new byte[0]);
            rows.scanRows(fromKey, RowKeys.createFieldRangeEnd(objectId), (fieldKey, value) -> {
                if (!page.admitPosition(RowKeys.getFieldPosition(objectId, fieldKey))) {
                    return false;
                }
                visitFieldRow(objectId, fieldKey, value, page::addEntry);
                return true;
            });
        }
    }

    private void visitFieldRow(
            ObjectId objectId, byte[] fieldKey, byte[] rowValue, BiConsumer<byte[], byte[]> visitor) {
        byte[] name = RowKeys.copyFieldName(objectId, fieldKey);
        visitor.accept(name, getChunkedFields().loadValue(name, rowValue));
    }

    private ChunkedFields getChunkedFields() {
        if (loadedChunkedFields == null) {
            KeyHead head = entry.head();
            loadedChunkedFields = new ChunkedFields(
                    keyspace,
                    head != null && head.encoding() == Encoding.ROW_HASH ? head.payload() : KeyHead.NO_PAYLOAD);
        }
        return loadedChunkedFields;
    }

    private void savePackedFields(byte[] fields) {
        if (fields.length <= MAX_INLINE_BYTES) {
            keyspace.saveHead(entry, Encoding.INLINE_HASH, KeyHead.NO_OBJECT, fieldCount, fields);
            return;
        }
        KeyHead head = entry.head();
        if (head != null && head.encoding() == Encoding.BODY_HASH) {
            byte[] patch = BodyPatch.createPatch(getBody(head), head.payload(), fields);
            if (patch != null) {
                keyspace.saveHead(entry, Encoding.BODY_HASH, head.objectId(), fieldCount, patch);
                return;
            }
            if (fields.length > Math.max(MAX_REWRITTEN_BYTES, SMALL_WRITE_RATIO * writtenBytes)
                    && !BodyPatch.fitsInPatch(getBody(head), fields)) {
                saveRowHashHead(convertToRows());
                return;
            }
        }
        ObjectId objectId = keyspace.saveBody(entry, fields);
        keyspace.saveHead(entry, Encoding.BODY_HASH, objectId, fieldCount, BodyPatch.createEmptyPatch(fields));
    }

    private void saveRowHashHead(ObjectId objectId) {
        keyspace.saveHead(
                entry,
                Encoding.ROW_HASH,
                objectId,
                fieldCount,
                getChunkedFields().encodePayload());
    }

    private ObjectId convertToRows() {
        ObjectId objectId = keyspace.allocateObjectId();
        visitFields((name, value) -> rows.putRow(createFieldKey(objectId, name), value));
        fieldRowsId = objectId;
        return objectId;
    }

    private byte[] getPackedFields() {
        if (loadedPackedFields == null) {
            KeyHead head = entry.head();
            if (head != null && head.encoding() == Encoding.BODY_HASH) {
                RespWriter output = new RespWriter(0);
                BodyPatch.applyPatch(getBody(head), head.payload(), output);
                loadedPackedFields = output.takeBytes();
            } else {
                loadedPackedFields = head == null ? KeyHead.NO_PAYLOAD : head.payload();
            }
        }
        return loadedPackedFields;
    }

    private byte[] getBody(KeyHead head) {
        if (loadedBody == null) {
            loadedBody = keyspace.loadBody(head);
        }
        return loadedBody;
    }

    private static byte[] createFieldKey(ObjectId objectId, byte[] name) {
        return RowKeys.createFieldKey(objectId, RowKeys.computeFieldPosition(name), name);
    }
}
