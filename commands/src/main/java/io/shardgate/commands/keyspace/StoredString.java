package io.shardgate.commands.keyspace;

import static java.util.Objects.requireNonNull;

import io.shardgate.commands.keyspace.KeyHead.Encoding;
import io.shardgate.core.row.FieldRows;
import io.shardgate.core.row.RowTables;
import java.nio.ByteBuffer;
import java.util.List;

/** Reads and writes the value of a string key. */
public final class StoredString {
    private StoredString() {}

    /** Returns the parts of the value of an existing string. */
    public static List<ByteBuffer> loadChunks(Keyspace keyspace, KeyEntry entry) {
        KeyHead head = requireNonNull(entry.head());
        if (head.encoding() == Encoding.INLINE_STRING) {
            return List.of(ByteBuffer.wrap(head.payload()));
        }
        return head.hasFormerRows()
                ? keyspace.getFormerLayout().loadString(keyspace.getRows(), entry.key())
                : LongValue.decodeReference(head.payload()).loadChunks(keyspace.getRows());
    }

    /** Returns the value of an existing string. */
    public static byte[] loadValue(Keyspace keyspace, KeyEntry entry) {
        return joinChunks(loadChunks(keyspace, entry));
    }

    public static byte[] joinChunks(List<ByteBuffer> chunks) {
        byte[] value = new byte[computeLength(chunks)];
        int offset = 0;
        for (ByteBuffer chunk : chunks) {
            chunk.get(0, value, offset, chunk.limit());
            offset += chunk.limit();
        }
        return value;
    }

    public static int computeLength(List<ByteBuffer> chunks) {
        int length = 0;
        for (int i = 0; i < chunks.size(); i++) {
            length += chunks.get(i).limit();
        }
        return length;
    }

    /** Replaces the key's value, of any type, and keeps its deadline. */
    public static void saveValue(Keyspace keyspace, KeyEntry entry, byte[] value) {
        saveValue(keyspace, entry, value, entry.getDeadlineMillis());
    }

    public static void saveValue(Keyspace keyspace, KeyEntry entry, byte[] value, long deadlineMillis) {
        DeadlineIndex.updateRow(keyspace.getRows(), entry, deadlineMillis);
        keyspace.freeValue(entry);
        byte[] header;
        if (value.length <= keyspace.getLimits().getMaxInlineStringBytes()) {
            header = keyspace.encodeHeader(entry, Encoding.INLINE_STRING, false, value, deadlineMillis);
        } else {
            LongValue reference = keyspace.claimLoggedValue(value);
            if (reference == null) {
                byte[] keyPrefix = keyspace.allocateObjectId().createKeyPrefix(RowTables.CHUNKS, entry.getTagPrefix());
                reference = keyspace.saveLongValue(keyPrefix, value);
            }
            header = keyspace.encodeHeader(
                    entry, Encoding.CHUNKED_STRING, false, reference.encodeReference(), deadlineMillis);
        }
        keyspace.getRows().putRow(entry.headKey(), FieldRows.encodeFragment(header, List.of()));
    }
}
