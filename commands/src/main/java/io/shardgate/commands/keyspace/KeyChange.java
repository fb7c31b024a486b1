package io.shardgate.commands.keyspace;

import io.shardgate.core.row.Field;
import java.util.List;

/** What one write has done to one key, or the whole value of a key. */
public sealed interface KeyChange {
    byte[] key();

    /** Returns the deadline that the key has afterwards, or {@link KeyHead#NO_DEADLINE}. */
    default long deadlineMillis() {
        return KeyHead.NO_DEADLINE;
    }

    record Deletion(byte[] key) implements KeyChange {}

    /** The key keeps its value. */
    record Deadline(byte[] key, long deadlineMillis) implements KeyChange {}

    record StringValue(byte[] key, byte[] value, long deadlineMillis) implements KeyChange {}

    /**
     * Values and deletions of fields. Those of a log entry are in the order of their names.
     *
     * @param isWhole the key has no other fields, whatever it held before
     */
    record HashFields(byte[] key, boolean isWhole, List<Field> fields, long deadlineMillis) implements KeyChange {}
}
