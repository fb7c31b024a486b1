package io.shardgate.commands.keyspace;

import io.shardgate.core.row.FieldRecord;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The keys that an earlier format stored in other tables. A head hides the former key of its name, unless it has {@link
 * KeyHead#hasFormerRows}; then each field is either in the hash's pages or here.
 */
public interface FormerLayout {
    /** Returns the head that {@code key} would have, with the fields of a small hash, or null if the key is absent. */
    @Nullable
    FieldRecord findHead(RowBuffer rows, byte[] key);

    /** Visits the keys of the first slot from {@code firstSlot} to {@code lastSlot} that has any, and returns it, or else -1. */
    int visitKeysOfNextSlot(RowBuffer rows, int firstSlot, int lastSlot, BiConsumer<byte[], KeyHead.Encoding> visitor);

    /** Returns the parts of a string that is not in its head. */
    List<ByteBuffer> loadString(RowBuffer rows, byte[] key);

    byte @Nullable [] findField(RowBuffer rows, byte[] key, byte[] name);

    /** Returns whether the field existed. With {@code isReplaced}, the caller has put it into a page. */
    boolean removeField(RowBuffer rows, byte[] key, byte[] name, boolean isReplaced);

    /** Visits the fields from {@code firstPosition} on in scan order, until {@code visitor} returns false. */
    void scanFields(RowBuffer rows, byte[] key, long firstPosition, FieldVisitor visitor);

    /** Frees what is left of the value. {@link #findHead} no longer finds the key. */
    void releaseKey(RowBuffer rows, byte[] key);
}
