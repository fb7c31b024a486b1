package io.shardgate.commands;

import io.shardgate.core.row.LostHistory;
import io.shardgate.core.row.MergingVisitor;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowChange.Kind;
import io.shardgate.core.row.RowReader;
import io.shardgate.core.row.RowVisitor;
import io.shardgate.protocol.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The changes of one command, on top of the rows that it reads. Later steps of a transaction see earlier ones. */
final class RowBuffer implements RowReader {

    private final RowReader base;
    private final CommandBudget budget;
    /** The last change of each row. */
    private final TreeMap<byte[], RowChange> rowChanges = new TreeMap<>(Arrays::compareUnsigned);

    private final List<UndoRecord> undoLog = new ArrayList<>();

    private record UndoRecord(RowChange change, @Nullable RowChange replacedChange) {
        long computeAddedBytes() {
            return replacedChange == null
                    ? (long) Limits.ROW_OVERHEAD_BYTES + change.key().length + change.value().length
                    : (long) change.value().length - replacedChange.value().length;
        }
    }

    RowBuffer(RowReader base, boolean isWrite) {
        this.base = base;
        budget = new CommandBudget(isWrite);
    }

    CommandBudget getBudget() {
        return budget;
    }

    @Override
    public LostHistory getLostHistory() {
        return base.getLostHistory();
    }

    @Override
    public long getSequence() {
        return base.getSequence();
    }

    @Override
    public byte @Nullable [] getRow(byte[] key) {
        RowChange change = rowChanges.isEmpty() ? null : rowChanges.get(key);
        if (change == null) {
            byte[] value = base.getRow(key);
            budget.addExaminedRow(key.length + (value == null ? 0 : value.length));
            return value;
        }
        return change.kind() == Kind.DELETE ? null : change.value();
    }

    @Override
    public void scanRows(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
        Consumer<RowVisitor> baseScan = merger -> base.scanRows(fromKey, toKey, (key, value) -> {
            budget.addExaminedRow(key.length + value.length);
            return merger.visitRow(key, value);
        });
        MergingVisitor.mergeRows(rowChanges.subMap(fromKey, toKey).values(), baseScan, visitor);
    }

    void putRow(byte[] key, byte[] value) {
        addChange(new RowChange(Kind.PUT, key, value));
        budget.checkReplySize(0);
    }

    void putUncachedRow(byte[] key, byte[] value) {
        addChange(new RowChange(Kind.PUT_UNCACHED, key, value));
    }

    void deleteRow(byte[] key) {
        addChange(RowChange.createChange(key, null));
        budget.checkReplySize(0);
    }

    /** The range must not be read or written afterwards. */
    void discardRange(byte[] fromKey, byte[] toKey) {
        addUndoRecord(new UndoRecord(new RowChange(Kind.DISCARD_RANGE, fromKey, toKey), null));
    }

    /** Discards the field or chunk rows of {@code objectId}. */
    void discardObjectRows(RowKeys.ObjectId objectId) {
        discardRange(RowKeys.createFieldRangeStart(objectId), RowKeys.createFieldRangeEnd(objectId));
    }

    /** Returns the argument with which {@link #rollBack} undoes all later changes. */
    int getSavepoint() {
        return undoLog.size();
    }

    void rollBack(int savepoint) {
        while (undoLog.size() > savepoint) {
            UndoRecord undo = undoLog.removeLast();
            budget.addChangedBytes(-undo.computeAddedBytes());
            if (undo.replacedChange() != null) {
                rowChanges.put(undo.change().key(), undo.replacedChange());
            } else if (undo.change().kind() != Kind.DISCARD_RANGE) {
                rowChanges.remove(undo.change().key());
            }
        }
    }

    /** Ends the command. Returns one change for each row, and none for a row in a discarded range. */
    List<RowChange> collectChanges() {
        List<RowChange> changes = new ArrayList<>(undoLog.size());
        for (UndoRecord undo : undoLog) {
            RowChange change = undo.change();
            if (change.kind() == Kind.DISCARD_RANGE) {
                rowChanges.subMap(change.key(), change.value()).clear();
                changes.add(change);
            }
        }
        changes.addAll(rowChanges.values());
        return changes;
    }

    private void addChange(RowChange change) {
        addUndoRecord(new UndoRecord(change, rowChanges.put(change.key(), change)));
    }

    private void addUndoRecord(UndoRecord undo) {
        undoLog.add(undo);
        budget.addChangedBytes(undo.computeAddedBytes());
    }
}
