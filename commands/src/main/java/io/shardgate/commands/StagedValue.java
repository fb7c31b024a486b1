package io.shardgate.commands;

import static java.util.Objects.requireNonNull;

import io.shardgate.commands.RowKeys.ObjectId;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A long string or field value that is logged as chunk rows, one for each entry, before its write executes. No key refers to
 * the rows until then, so the write's own entry is small and still takes effect atomically.
 */
public final class StagedValue {
    private static final int MIN_CHUNK_COUNT = 3;

    private final byte[] value;
    private final int chunkBytes;
    private @Nullable ObjectId objectId;
    private int chunkCount;

    private StagedValue(byte[] value, int chunkBytes) {
        this.value = value;
        this.chunkBytes = chunkBytes;
    }

    /** Returns the long values among {@code arguments} that the {@code changes} of a trial run store. */
    static List<StagedValue> selectValues(byte[][] arguments, List<RowChange> changes, int chunkBytes) {
        List<StagedValue> values = new ArrayList<>();
        for (RowChange change : changes) {
            if ((change.key()[0] == RowKeys.BODY_TABLE || change.key()[0] == RowKeys.FIELD_TABLE)
                    && Math.ceilDiv(change.value().length, chunkBytes) >= MIN_CHUNK_COUNT
                    && Arrays.asList(arguments).contains(change.value())) {
                values.add(new StagedValue(change.value(), chunkBytes));
            }
        }
        return values;
    }

    public boolean isComplete() {
        return (long) chunkCount * chunkBytes >= value.length;
    }

    /** Returns the sequence of the first chunk's entry, which identifies the value in its shard; 0 before that entry. */
    public long getSequence() {
        return objectId == null ? 0 : objectId.sequence();
    }

    /**
     * Returns the entry of the next chunk, which the caller must log at the reader's sequence + 1. Nothing changes if
     * {@code reader} cancels the call.
     */
    public List<RowChange> stageNextChunk(RowReader reader) {
        RowBuffer rows = new RowBuffer(reader, true);
        if (objectId == null) {
            objectId = StagedObjects.addObject(rows);
        }
        int start = chunkCount * chunkBytes;
        rows.putRow(
                RowKeys.createChunkKey(objectId, chunkCount++),
                Arrays.copyOfRange(value, start, Math.min(value.length, start + chunkBytes)));
        return rows.collectChanges();
    }

    @SuppressWarnings("ReferenceEquality")
    boolean hasArgument(byte[] argument) {
        return value == argument;
    }

    ObjectId getObjectId() {
        return requireNonNull(objectId);
    }

    int getChunkCount() {
        return chunkCount;
    }
}
