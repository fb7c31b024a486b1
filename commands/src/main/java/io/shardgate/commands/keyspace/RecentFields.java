package io.shardgate.commands.keyspace;

import io.shardgate.core.row.Field;
import io.shardgate.core.row.RowTables;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An experimental layout: a small row for each recently written field, which hides that field in the pages. The change feed, the trim and
 * the node's cache do not know these rows. See journal/page-directory.md.
 */
final class RecentFields {
    /** One of directory, fingerprints, recent and fields. With the last, the rows are never moved into pages. */
    static final String LAYOUT = System.getProperty("shardgate.layout", "directory");

    static final boolean IS_ENABLED = LAYOUT.equals("recent") || LAYOUT.equals("fields");
    static final byte TABLE = 'M';

    private final RowBuffer rows;
    private final byte[] keyPrefix;
    private final TreeMap<byte[], Field> unsavedFields = new TreeMap<>(Arrays::compareUnsigned);

    RecentFields(RowBuffer rows, byte[] keyPrefix) {
        this.rows = rows;
        this.keyPrefix = keyPrefix;
    }

    /** The result may be a deletion. */
    @Nullable
    Field findField(byte[] name) {
        Field unsaved = unsavedFields.get(name);
        byte[] row = unsaved == null ? rows.copyRow(createKey(name)) : null;
        return row == null ? unsaved : decodeField(name, row);
    }

    void putField(Field field) {
        unsavedFields.put(field.name(), field);
    }

    void saveChanges() {
        for (Map.Entry<byte[], Field> next : unsavedFields.entrySet()) {
            Field field = next.getValue();
            rows.putRow(
                    createKey(next.getKey()),
                    ByteBuffer.allocate(1 + field.value().length)
                            .put((byte) field.kind().ordinal())
                            .put(field.value())
                            .array());
        }
        unsavedFields.clear();
    }

    List<Field> listFields() {
        List<Field> fields = new ArrayList<>();
        rows.scanRows(keyPrefix, RowTables.createPrefixEnd(keyPrefix), (key, row) ->
                fields.add(decodeField(Arrays.copyOfRange(key, keyPrefix.length + 1, key.length), row)));
        return fields;
    }

    void deleteRow(byte[] name) {
        rows.deleteRow(createKey(name));
    }

    private static Field decodeField(byte[] name, byte[] row) {
        return new Field(name, Field.Kind.values()[row[0]], Arrays.copyOfRange(row, 1, row.length));
    }

    private byte[] createKey(byte[] name) {
        return ByteBuffer.allocate(keyPrefix.length + 1 + name.length).put(keyPrefix).put((byte) 0).put(name).array();
    }
}
