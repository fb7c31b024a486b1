package io.shardgate.commands;

import io.shardgate.commands.keyspace.KeyChange;
import io.shardgate.commands.keyspace.KeyEntry;
import io.shardgate.commands.keyspace.KeyScan;
import io.shardgate.commands.keyspace.Keyspace;
import io.shardgate.commands.keyspace.LayoutLimits;
import io.shardgate.commands.keyspace.RowBuffer;
import io.shardgate.commands.keyspace.StoredHash;
import io.shardgate.commands.keyspace.StoredString;
import io.shardgate.commands.migration.Format1Layout;
import io.shardgate.core.row.Field;
import io.shardgate.core.row.RecordReader;
import java.util.ArrayList;
import java.util.List;

/** Reads every key of one hash tag from a shard's rows. */
public final class TagContent {
    private TagContent() {}

    /** Returns the whole value of each key, with a hash's fields in their stored order. Throws KeyLockedException if an unresolved transaction may have changed one. */
    public static List<KeyChange> readKeys(RecordReader rows, byte[] hashTag) {
        Keyspace keyspace = new Keyspace(new RowBuffer(rows, false), LayoutLimits.DEFAULT, new Format1Layout());

        return KeyScan.listTagKeys(keyspace, hashTag).stream()
                .map(key -> readValue(keyspace, keyspace.loadKey(key)))
                .toList();
    }

    private static KeyChange readValue(Keyspace keyspace, KeyEntry entry) {
        if (!entry.isHash()) {
            return new KeyChange.StringValue(
                    entry.key(), StoredString.loadValue(keyspace, entry), entry.getDeadlineMillis());
        }
        List<Field> fields = new ArrayList<>();
        new StoredHash(keyspace, entry).visitFields((name, value) -> fields.add(Field.createValue(name, value.get())));
        return new KeyChange.HashFields(entry.key(), true, fields, entry.getDeadlineMillis());
    }
}
