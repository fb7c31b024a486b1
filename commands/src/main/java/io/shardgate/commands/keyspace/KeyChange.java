package io.shardgate.commands.keyspace;

import io.shardgate.core.row.Field;
import java.util.List;

/** What one write has done to one key, or the whole value of a key. */
public sealed interface KeyChange {
    byte[] key();

    record Deletion(byte[] key) implements KeyChange {}

    record StringValue(byte[] key, byte[] value) implements KeyChange {}

    /**
     * Values and deletions of fields, in the order of their names.
     *
     * @param isWhole the key has no other fields, whatever it held before
     */
    record HashFields(byte[] key, boolean isWhole, List<Field> fields) implements KeyChange {}
}
