package io.shardgate.commands.keyspace;

import io.shardgate.core.row.FieldRecord;
import io.shardgate.core.row.RowTables;
import io.shardgate.protocol.command.CommandException;
import org.jspecify.annotations.Nullable;

/**
 * A key as it was when it was loaded.
 *
 * @param head null if the key is absent
 * @param headRecord has no fields if the key is absent
 */
public record KeyEntry(byte[] key, byte[] headKey, @Nullable KeyHead head, FieldRecord headRecord) {
    private static final String WRONG_TYPE_ERROR = "WRONGTYPE Operation against a key holding the wrong kind of value";

    public long getVersion() {
        return head == null ? 0 : head.version();
    }

    public long getDeadlineMillis() {
        return head == null ? KeyHead.NO_DEADLINE : head.deadlineMillis();
    }

    public boolean hasDeadline() {
        return getDeadlineMillis() != KeyHead.NO_DEADLINE;
    }

    public boolean isHash() {
        return head != null && head.encoding().isHash();
    }

    /** Returns the reply of {@code TYPE}. */
    public String getTypeName() {
        return head == null ? "none" : head.encoding().getTypeName();
    }

    public boolean hasFormerRows() {
        return head != null && head.hasFormerRows();
    }

    /** Throws {@code WRONGTYPE} if the key exists and is of the other type. */
    public void checkType(boolean isHashExpected) {
        if (head != null && isHash() != isHashExpected) {
            throw new CommandException(WRONG_TYPE_ERROR);
        }
    }

    int getTagPrefix() {
        return RowTables.getTagPrefix(headKey);
    }
}
