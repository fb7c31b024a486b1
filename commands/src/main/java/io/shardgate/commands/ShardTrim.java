package io.shardgate.commands;

import io.shardgate.commands.idempotency.RequestRecord;
import io.shardgate.commands.keyspace.LastDeletions;
import io.shardgate.commands.transaction.TransactionRows;
import io.shardgate.core.row.RecordReader;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowTables;
import io.shardgate.protocol.SlotRange;
import io.shardgate.protocol.Slots;
import io.shardgate.protocol.command.ScanCursors;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Frees the rows that a child has inherited from other slots. Invariant: a step changes only such rows, which no command uses, and
 * its own progress row, so it conflicts with no write and continues on any primary.
 *
 * <p>Expiring request records expire by themselves. A permanent one of format 1 without a hash tag stays in both children.
 */
public final class ShardTrim {
    private static final byte[] PROGRESS_KEY = RowTables.createStartKey(RowTables.TRIM_PROGRESS);
    private static final byte[] END = {};

    /** In key order. */
    private static final byte[] TABLES = {
        RowTables.PAGES,
        RowTables.DELETIONS,
        RowTables.DEADLINES,
        RowTables.ERASED_TAGS,
        RowTables.HEADS,
        RowTables.DIRECTORIES,
        RowTables.CHUNKS,
        RowTables.PERMANENT_REQUESTS,
        RowTables.TRANSACTIONS
    };

    /** The table, the creating sequence and the tag prefix. */
    private static final int OBJECT_PREFIX_BYTES = 1 + Long.BYTES + Integer.BYTES;

    /** The table and the deadline. */
    private static final int EXPIRY_POSITION_OFFSET = 7;

    private final RecordReader reader;
    private final SlotRange slots;
    private final List<RowChange> changes = new ArrayList<>();
    private int remainingRowCount;

    private ShardTrim(RecordReader reader, SlotRange slots, int maxRowCount) {
        this.reader = reader;
        this.slots = slots;
        this.remainingRowCount = maxRowCount;
    }

    /** Returns the next write, which examines up to {@code maxRowCount} rows, or nothing if the trim of {@code shardId} is complete. */
    public static List<RowChange> computeNextStep(RecordReader reader, int shardId, SlotRange slots, int maxRowCount) {
        byte[] progress = reader.copyRow(PROGRESS_KEY);
        byte[] cursor = progress != null && ByteBuffer.wrap(progress).getInt() == shardId
                ? Arrays.copyOfRange(progress, Integer.BYTES, progress.length)
                : RowTables.createStartKey(TABLES[0]);
        if (cursor.length == 0) {
            return List.of();
        }
        ShardTrim trim = new ShardTrim(reader, slots, maxRowCount);
        while (cursor.length > 0 && trim.remainingRowCount > 0) {
            byte[] nextKey = trim.trimRowsAt(cursor);
            cursor = nextKey != null ? nextKey : findNextTableStart(cursor[0]);
        }
        trim.changes.add(RowChange.createChange(
                PROGRESS_KEY,
                ByteBuffer.allocate(Integer.BYTES + cursor.length)
                        .putInt(shardId)
                        .put(cursor)
                        .array()));
        return trim.changes;
    }

    private static byte[] findNextTableStart(byte table) {
        int nextIndex = Arrays.binarySearch(TABLES, table) + 1;
        return nextIndex < TABLES.length ? RowTables.createStartKey(TABLES[nextIndex]) : END;
    }

    /** Returns the next key to examine, or null at the end of the table. */
    private byte @Nullable [] trimRowsAt(byte[] cursor) {
        return switch (cursor[0]) {
            case RowTables.PAGES, RowTables.DIRECTORIES, RowTables.CHUNKS -> trimObject(cursor);
            case RowTables.PERMANENT_REQUESTS ->
                trimRows(
                        cursor,
                        (_, row) -> RequestRecord.hasHashTag(row)
                                && !slots.containsSlot(Slots.computeTagSlot(RequestRecord.readHashTag(row))));
            case RowTables.TRANSACTIONS -> trimRows(cursor, (key, _) -> TransactionRows.isForeign(key, slots));
            case RowTables.DEADLINES ->
                trimRows(
                        cursor,
                        (key, _) -> !slots.containsSlot(
                                ScanCursors.getSlot(ByteBuffer.wrap(key).getLong(EXPIRY_POSITION_OFFSET))));
            default -> {
                discardForeignSlots(cursor[0]);
                yield null;
            }
        };
    }

    private byte @Nullable [] trimObject(byte[] cursor) {
        List<byte[]> keys = new ArrayList<>();
        reader.scanRows(cursor, RowTables.createEndKey(cursor[0]), (key, _) -> !keys.add(key));
        if (keys.isEmpty()) {
            return null;
        }
        remainingRowCount--;
        byte[] prefix = Arrays.copyOf(keys.getFirst(), OBJECT_PREFIX_BYTES);
        byte[] endKey = RowTables.createPrefixEnd(prefix);
        if (!slots.containsSlot(RowTables.getSlot(prefix))) {
            discardRange(prefix, endKey);
        }
        return endKey;
    }

    private byte @Nullable [] trimRows(byte[] cursor, BiPredicate<byte[], byte[]> isForeign) {
        List<byte[]> keys = new ArrayList<>();
        reader.scanRows(cursor, RowTables.createEndKey(cursor[0]), (key, row) -> {
            if (isForeign.test(key, row)) {
                changes.add(RowChange.createChange(key, null));
            }
            keys.add(key);
            return --remainingRowCount > 0;
        });
        return remainingRowCount > 0 ? null : RowTables.createSuccessor(keys.getLast());
    }

    /** The keys of {@code table} ascend with their slots. */
    private void discardForeignSlots(byte table) {
        if (slots.firstSlot() > 0) {
            discardRange(createSlotKey(table, 0), createSlotKey(table, slots.firstSlot()));
        }
        if (slots.lastSlot() < Slots.SLOT_COUNT - 1) {
            discardRange(createSlotKey(table, slots.lastSlot() + 1), RowTables.createEndKey(table));
        }
    }

    private static byte[] createSlotKey(byte table, int slot) {
        if (table == RowTables.DELETIONS) {
            return LastDeletions.createBucketKey(ScanCursors.computePosition(slot, 0));
        }
        return ByteBuffer.allocate(1 + Integer.BYTES)
                .put(table)
                .putInt((int) (ScanCursors.computePosition(slot, 0) >>> Integer.SIZE))
                .array();
    }

    private void discardRange(byte[] fromKey, byte[] toKey) {
        changes.add(new RowChange(RowChange.Kind.DISCARD_RANGE, fromKey, toKey));
    }
}
