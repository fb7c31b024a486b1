package io.shardgate.commands.keyspace;

import io.shardgate.core.row.Field;
import io.shardgate.core.row.FieldRows;
import io.shardgate.core.row.LostHistory;
import io.shardgate.core.row.MergingVisitor;
import io.shardgate.core.row.RecordReader;
import io.shardgate.core.row.Records;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowChange.Kind;
import io.shardgate.core.row.RowKey;
import io.shardgate.core.row.RowTables;
import io.shardgate.core.row.RowVisitor;
import io.shardgate.protocol.Limits;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The changes of one command, on top of the records that it reads. Later steps of a transaction see earlier ones. */
public final class RowBuffer implements RecordReader {
    /** Up to this many changes, a linear search is cheaper than an index. */
    private static final int MAX_UNINDEXED_COUNT = 12;

    /** Bounds the records of changed rows, which are far larger than the changes. A released one is folded again. */
    private static final int MAX_FOLDED_BYTES = 4 << 20;

    private static final class Entry {
        final RowChange change;
        /** The preceding change of the same row. */
        final @Nullable Entry previous;
        /** What this change and the earlier ones of its row that are still logged count in the budget. */
        final long rowBytes;
        /** Whether the earlier changes of the row need not be logged. */
        final boolean isSuperseding;

        boolean isSuperseded;
        /** The record after this change, if a later step has read it. */
        @Nullable
        ByteBuffer record;

        Entry(RowChange change, @Nullable Entry previous, long chargedBytes, boolean isSuperseding) {
            this.change = change;
            this.previous = previous;
            this.isSuperseding = isSuperseding;
            rowBytes = chargedBytes
                    + (isSuperseding || previous == null ? getRowOverheadBytes(change) : previous.rowBytes);
        }

        long computeAddedBytes() {
            return rowBytes - (previous == null ? 0 : previous.rowBytes);
        }
    }

    private final RecordReader base;
    private final CommandBudget budget;
    private final List<Entry> entries = new ArrayList<>();
    private @Nullable Map<RowKey, Entry> lastEntriesByKey;
    private final List<Entry> foldedEntries = new ArrayList<>();
    private long foldedBytes;

    public RowBuffer(RecordReader base, boolean isWrite) {
        this.base = base;
        budget = new CommandBudget(base, isWrite);
    }

    public CommandBudget getBudget() {
        return budget;
    }

    @Override
    public long getSequence() {
        return base.getSequence();
    }

    @Override
    public int getReaderNumber() {
        return base.getReaderNumber();
    }

    @Override
    public LostHistory getLostHistory() {
        return base.getLostHistory();
    }

    @Override
    public boolean mayHaveFormat1Rows() {
        return base.mayHaveFormat1Rows();
    }

    @Override
    public void prefetchRows(byte[] prefix, boolean needsAllRows) {
        base.prefetchRows(prefix, needsAllRows);
    }

    @Override
    public @Nullable ByteBuffer findRecord(byte[] key) {
        Entry last = findLastEntry(key);
        ByteBuffer record = last == null ? base.findRecord(key) : findChangedRecord(last);
        budget.addWork(Limits.ROW_OVERHEAD_BYTES + key.length + (record == null ? 0 : record.limit()));
        return record;
    }

    @Override
    public void scanRows(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
        List<RowChange> changes = new ArrayList<>();
        for (Entry entry : entries) {
            if (entry.change.isWithin(fromKey, toKey)) {
                changes.add(entry.change);
            }
        }
        budget.addWork(Integer.BYTES * entries.size());
        MergingVisitor.mergeRows(changes, merger -> base.scanRows(fromKey, toKey, merger), visitor);
    }

    public void putRow(byte[] key, byte[] value) {
        addChange(new RowChange(Kind.PUT, key, value), value.length, true);
        budget.checkReplySize(0);
    }

    public void putUncachedRow(byte[] key, byte[] value) {
        addChange(new RowChange(Kind.PUT_UNCACHED, key, value), value.length, true);
    }

    public void deleteRow(byte[] key) {
        addChange(RowChange.createChange(key, null), 0, true);
        budget.checkReplySize(0);
    }

    /** Deletes a row, and logs {@code description} with that change. */
    public void deleteDescribedRow(byte[] key, byte[] description) {
        addChange(new RowChange(Kind.DELETE, key, description), description.length, true);
    }

    /** Puts one of the {@link ValueRows}. The budget counts only the value, as it does in a page. */
    void putValueRow(byte[] key, byte[] value) {
        RowChange change = new RowChange(Kind.PUT, key, value);
        addChange(change, value.length - getRowOverheadBytes(change), true);
    }

    /** Deletes the former row of a field without charging the budget, which counts the field's new value. */
    public void deleteReplacedRow(byte[] key) {
        addChange(RowChange.createChange(key, null), -((long) Limits.ROW_OVERHEAD_BYTES + key.length), true);
    }

    /**
     * Adds a change of a hash's head or page. The row's earlier changes stay in the entry, because they tell which fields the
     * write has set.
     */
    void changeFields(RowChange change, List<Field> changedFields) {
        long chargedBytes = 0;
        for (int i = 0; i < changedFields.size(); i++) {
            Field field = changedFields.get(i);
            chargedBytes += Limits.FIELD_OVERHEAD_BYTES + field.name().length + field.value().length;
        }
        addChange(change, chargedBytes, false);
        budget.checkReplySize(0);
    }

    /** Adds a change of a {@link PageDirectory}. The budget does not count it, so that the limits of a write do not depend on the layout. */
    void changeDerivedRows(RowChange change) {
        addChange(change, findLastEntry(change.key()) == null ? -getRowOverheadBytes(change) : 0, false);
    }

    /** Like {@link #discardPrefix}, but not counted either. */
    void discardDerivedRows(byte[] prefix) {
        RowChange change = new RowChange(Kind.DISCARD_RANGE, prefix, RowTables.createPrefixEnd(prefix));
        entries.add(new Entry(change, null, -getRowOverheadBytes(change), false));
    }

    /** Replaces the header of a stored head, and keeps its fields. */
    void appendHeader(byte[] headKey, byte[] header) {
        addChange(
                new RowChange(Kind.APPEND, headKey, FieldRows.encodeFragment(header, List.of())),
                Limits.ROW_OVERHEAD_BYTES + (long) headKey.length + header.length,
                false);
        budget.checkReplySize(0);
    }

    /** The range must not be read or written afterwards. */
    public void discardRange(byte[] fromKey, byte[] toKey) {
        Entry entry = new Entry(new RowChange(Kind.DISCARD_RANGE, fromKey, toKey), null, toKey.length, false);
        entries.add(entry);
        budget.addChangedBytes(entry.computeAddedBytes());
    }

    void discardPrefix(byte[] prefix) {
        discardRange(prefix, RowTables.createPrefixEnd(prefix));
    }

    /** Returns the argument with which {@link #rollBack} undoes all later changes. */
    public int getSavepoint() {
        return entries.size();
    }

    public void rollBack(int savepoint) {
        while (entries.size() > savepoint) {
            Entry entry = entries.removeLast();
            budget.addChangedBytes(-entry.computeAddedBytes());
            if (lastEntriesByKey != null && entry.change.kind() != Kind.DISCARD_RANGE) {
                lastEntriesByKey.compute(new RowKey(entry.change.key()), (_, _) -> entry.previous);
            }
        }
    }

    /** Ends the command, and returns its changes in the order in which they apply. */
    public List<RowChange> collectChanges() {
        for (int i = entries.size() - 1; i > 0; i--) {
            Entry entry = entries.get(i);
            if (entry.previous != null) {
                entry.previous.isSuperseded = entry.isSuperseding || entry.isSuperseded;
            }
        }
        List<RowChange> changes = new ArrayList<>(entries.size());
        for (int i = 0; i < entries.size(); i++) {
            if (!entries.get(i).isSuperseded) {
                changes.add(entries.get(i).change);
            }
        }
        return changes;
    }

    private static long getRowOverheadBytes(RowChange change) {
        return (long) Limits.ROW_OVERHEAD_BYTES + change.key().length;
    }

    private void addChange(RowChange change, long chargedBytes, boolean isSuperseding) {
        Entry entry = new Entry(change, findLastEntry(change.key()), chargedBytes, isSuperseding);
        entries.add(entry);
        budget.addChangedBytes(entry.computeAddedBytes());
        if (lastEntriesByKey != null) {
            lastEntriesByKey.put(new RowKey(change.key()), entry);
        } else if (entries.size() > MAX_UNINDEXED_COUNT) {
            lastEntriesByKey = new HashMap<>();
            for (Entry earlier : entries) {
                if (earlier.change.kind() != Kind.DISCARD_RANGE) {
                    lastEntriesByKey.put(new RowKey(earlier.change.key()), earlier);
                }
            }
        }
    }

    private @Nullable Entry findLastEntry(byte[] key) {
        if (lastEntriesByKey != null) {
            return lastEntriesByKey.get(new RowKey(key));
        }
        for (int i = entries.size() - 1; i >= 0; i--) {
            RowChange change = entries.get(i).change;
            if (change.kind() != Kind.DISCARD_RANGE && Arrays.equals(change.key(), key)) {
                return entries.get(i);
            }
        }
        return null;
    }

    private @Nullable ByteBuffer findChangedRecord(Entry last) {
        if (last.record != null) {
            return last.record;
        }
        ByteBuffer record = foldChanges(last);
        if (foldedBytes > MAX_FOLDED_BYTES) {
            foldedEntries.forEach(entry -> entry.record = null);
            foldedEntries.clear();
            foldedBytes = 0;
        }
        if (record != null && RowTables.hasFields(last.change.key())) {
            last.record = record;
            foldedEntries.add(last);
            foldedBytes += record.capacity();
        }
        return record;
    }

    private @Nullable ByteBuffer foldChanges(Entry last) {
        List<RowChange> changes = new ArrayList<>();
        ByteBuffer record = null;
        for (Entry entry = last; ; entry = entry.previous) {
            if (entry == null) {
                record = base.findRecord(last.change.key());
                break;
            } else if (entry.record != null) {
                // Otherwise a long transaction would retain a copy of the row for each of its steps.
                record = entry.record;
                foldedBytes -= record.capacity();
                entry.record = null;
                break;
            }
            changes.add(entry.change);
            if (entry.change.kind() != Kind.APPEND) {
                break;
            }
        }
        for (int i = changes.size() - 1; i >= 0; i--) {
            record = Records.applyChange(record, i < changes.size() - 1, changes.get(i));
        }
        return record;
    }
}
