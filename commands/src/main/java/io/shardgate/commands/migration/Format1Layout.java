package io.shardgate.commands.migration;

import static java.util.Objects.requireNonNull;

import io.shardgate.commands.keyspace.FieldVisitor;
import io.shardgate.commands.keyspace.FormerLayout;
import io.shardgate.commands.keyspace.KeyHead;
import io.shardgate.commands.keyspace.Keyspace;
import io.shardgate.commands.keyspace.RowBuffer;
import io.shardgate.commands.keyspace.RowKeys;
import io.shardgate.commands.keyspace.StoredString;
import io.shardgate.commands.migration.Format1Head.ChunkedField;
import io.shardgate.commands.migration.Format1Head.ObjectId;
import io.shardgate.core.row.Field;
import io.shardgate.core.row.FieldRecord;
import io.shardgate.core.row.FieldRows;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Lets commands read and remove the keys and fields that {@link Format1Conversion} has not reached yet. */
public final class Format1Layout implements FormerLayout {
    private static final byte[] NO_NAME = {};

    @Override
    public @Nullable FieldRecord findHead(RowBuffer rows, byte[] key) {
        Format1Head head = Format1Head.decodeRow(rows.copyRow(Format1Head.createKey(key)));
        if (head == null) {
            return null;
        }
        ByteBuffer body = switch (head.encoding()) {
            case INLINE_HASH -> ByteBuffer.wrap(head.payload());
            case BODY_HASH ->
                head.applyPatch(
                        Keyspace.loadRequiredRecord(rows, head.objectId().createBodyKey()));
            default -> ByteBuffer.allocate(0);
        };
        KeyHead equivalent = head.encoding() == Format1Head.Encoding.INLINE_STRING
                ? new KeyHead(KeyHead.Encoding.INLINE_STRING, head.version(), true, head.payload())
                : KeyHead.createFormerHead(head.encoding().equivalent, head.version(), head.count());
        return FieldRecord.foldRow(
                FieldRows.encodeFragment(equivalent.encodeHeader(), Field.decodeEntries(body, 0, body.limit())));
    }

    @Override
    public int visitKeysOfNextSlot(
            RowBuffer rows, int firstSlot, int lastSlot, BiConsumer<byte[], KeyHead.Encoding> visitor) {
        int[] foundSlot = {-1};
        rows.scanRows(Format1Head.createSlotStart(firstSlot), Format1Head.createSlotStart(lastSlot + 1), (key, row) -> {
            if (foundSlot[0] >= 0 && foundSlot[0] != Format1Head.getSlot(key)) {
                return false;
            }
            Format1Head head = Format1Head.decodeRow(row);
            if (head != null) {
                foundSlot[0] = Format1Head.getSlot(key);
                visitor.accept(Format1Head.copyKeyName(key), head.encoding().equivalent);
            }
            return true;
        });
        return foundSlot[0];
    }

    @Override
    public List<ByteBuffer> loadString(RowBuffer rows, byte[] key) {
        Format1Head head = loadHead(rows, key);
        return head.encoding() == Format1Head.Encoding.BODY_STRING
                ? List.of(loadValueRow(rows, head.objectId().createBodyKey()))
                : loadChunks(rows, head.objectId(), head.count());
    }

    @Override
    public byte @Nullable [] findField(RowBuffer rows, byte[] key, byte[] name) {
        Format1Head head = loadHead(rows, key);
        byte[] row = rows.copyRow(createFieldKey(head, name));
        return row == null ? null : loadFieldValue(rows, head, name, row);
    }

    @Override
    public boolean removeField(RowBuffer rows, byte[] key, byte[] name, boolean isReplaced) {
        Format1Head head = loadHead(rows, key);
        byte[] fieldKey = createFieldKey(head, name);
        if (rows.findRecord(fieldKey) == null) {
            return false;
        }
        if (isReplaced) {
            rows.deleteReplacedRow(fieldKey);
        } else {
            rows.deleteRow(fieldKey);
        }
        findChunkedField(head, name).ifPresent(field -> discardObject(rows, field.objectId()));
        return true;
    }

    @Override
    public void scanFields(RowBuffer rows, byte[] key, long firstPosition, FieldVisitor visitor) {
        Format1Head head = loadHead(rows, key);
        byte[] fromKey = head.objectId().createFieldKey((int) firstPosition, NO_NAME);
        rows.scanRows(fromKey, head.objectId().createRangeEnd(), (fieldKey, row) -> {
            int position = ByteBuffer.wrap(fieldKey).getInt(fromKey.length - Integer.BYTES);
            byte[] name = Arrays.copyOfRange(fieldKey, fromKey.length, fieldKey.length);
            return visitor.visitField(
                    Integer.toUnsignedLong(position), name, () -> loadFieldValue(rows, head, name, row));
        });
    }

    @Override
    public void releaseKey(RowBuffer rows, byte[] key) {
        Format1Head head = loadHead(rows, key);
        switch (head.encoding()) {
            case INLINE_STRING, INLINE_HASH -> {}
            case BODY_STRING, BODY_HASH -> rows.deleteRow(head.objectId().createBodyKey());
            case ROW_HASH, CHUNKED_STRING -> {
                discardObject(rows, head.objectId());
                head.listChunkedFields().forEach(field -> discardObject(rows, field.objectId()));
            }
        }
        rows.putRow(Format1Head.createKey(key), Format1Head.RELEASED_ROW);
    }

    private static Format1Head loadHead(RowBuffer rows, byte[] key) {
        return requireNonNull(Format1Head.decodeRow(rows.copyRow(Format1Head.createKey(key))), "head of format 1");
    }

    private static byte[] createFieldKey(Format1Head head, byte[] name) {
        return head.objectId().createFieldKey(RowKeys.computeFieldPosition(name), name);
    }

    private static byte[] loadFieldValue(RowBuffer rows, Format1Head head, byte[] name, byte[] row) {
        rows.getBudget().addExaminedRow(row.length);
        return row.length > 0
                ? row
                : findChunkedField(head, name)
                        .map(field -> StoredString.joinChunks(loadChunks(rows, field.objectId(), field.chunkCount())))
                        .orElse(row);
    }

    private static Optional<ChunkedField> findChunkedField(Format1Head head, byte[] name) {
        return head.listChunkedFields().stream()
                .filter(field -> Arrays.equals(field.name(), name))
                .findFirst();
    }

    private static List<ByteBuffer> loadChunks(RowBuffer rows, ObjectId objectId, long chunkCount) {
        List<ByteBuffer> chunks = new ArrayList<>();
        for (int index = 0; index < chunkCount; index++) {
            chunks.add(loadValueRow(rows, objectId.createFieldKey(index, NO_NAME)));
        }
        return chunks;
    }

    private static ByteBuffer loadValueRow(RowBuffer rows, byte[] rowKey) {
        ByteBuffer row = Keyspace.loadRequiredRecord(rows, rowKey);
        rows.getBudget().addExaminedRow(row.limit());
        return row;
    }

    private static void discardObject(RowBuffer rows, ObjectId objectId) {
        rows.discardRange(objectId.createRangeStart(), objectId.createRangeEnd());
    }
}
