package io.shardgate.commands.keyspace;

import io.shardgate.core.row.Field;
import io.shardgate.core.row.RowNumbers;
import io.shardgate.core.row.RowTables;
import java.nio.ByteBuffer;

/**
 * The values of a large hash that have a row each, under their field's name. The page has an empty reference instead. A write replaces such
 * a row without reading it, so a store keeps no fragment of it, and rewrites no other value with it (journal/page-directory.md).
 *
 * @param keyPrefix the hash's prefix among the chunks, and a 0 where a {@link LongValue} has its sequence
 */
record ValueRows(byte[] keyPrefix) {
    /** The overhead that a field counts in a write's budget covers a second copy of such a name. */
    static final int MAX_NAME_BYTES = 64;

    static ValueRows openRows(ObjectId objectId, int tagPrefix) {
        return new ValueRows(RowTables.extendKey(objectId.createKeyPrefix(RowTables.CHUNKS, tagPrefix), 0));
    }

    static boolean hasValueRow(Field field) {
        return field.kind() == Field.Kind.REFERENCE && field.value().length == 0;
    }

    static Field createReference(byte[] name) {
        return new Field(name, Field.Kind.REFERENCE, KeyHead.NO_BYTES);
    }

    byte[] createKey(byte[] name) {
        ByteBuffer key = ByteBuffer.allocate(keyPrefix.length + RowNumbers.getEncodedLength(name.length) + name.length);
        RowNumbers.writeNumber(key.put(keyPrefix), name.length);
        return key.put(name).array();
    }
}
