package io.shardgate.core.row;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Interleaves changes with the scanned rows that they replace, extend or delete. */
public final class MergingVisitor implements RowVisitor {
    private final List<RowChange> changes;
    private final RowVisitor target;
    private int nextIndex;
    private boolean isRunning = true;

    private MergingVisitor(List<RowChange> changes, RowVisitor target) {
        this.changes = changes;
        this.target = target;
    }

    /**
     * Visits the rows of {@code baseScan} as {@code changes} leave them.
     *
     * @param changes of single rows within the range of {@code baseScan}, oldest first; this method sorts them
     */
    public static void mergeRows(List<RowChange> changes, Consumer<RowVisitor> baseScan, RowVisitor target) {
        changes.sort(Comparator.comparing(RowChange::key, Arrays::compareUnsigned));
        MergingVisitor merger = new MergingVisitor(changes, target);
        baseScan.accept(merger);
        merger.visitChangesBefore(null);
    }

    @Override
    public boolean visitRow(byte[] key, byte[] value) {
        visitChangesBefore(key);
        visitChangedRow(key, value);
        return isRunning;
    }

    private void visitChangesBefore(byte @Nullable [] key) {
        while (isRunning
                && nextIndex < changes.size()
                && (key == null || Arrays.compareUnsigned(changes.get(nextIndex).key(), key) < 0)) {
            visitChangedRow(changes.get(nextIndex).key(), null);
        }
    }

    private void visitChangedRow(byte[] key, byte @Nullable [] baseRow) {
        int firstIndex = nextIndex;
        while (nextIndex < changes.size()
                && Arrays.equals(changes.get(nextIndex).key(), key)) {
            nextIndex++;
        }
        byte[] row =
                firstIndex == nextIndex ? baseRow : applyChanges(key, baseRow, changes.subList(firstIndex, nextIndex));
        isRunning = isRunning && (row == null || target.visitRow(key, row));
    }

    /** Folds the fragments, because a busy row may have thousands of them. */
    private static byte @Nullable [] applyChanges(byte[] key, byte @Nullable [] baseRow, List<RowChange> rowChanges) {
        if (rowChanges.getLast().kind() != RowChange.Kind.APPEND) {
            return Records.applyChangeToRow(null, rowChanges.getLast());
        }
        ByteBuffer record = Records.decodeRow(key, baseRow);
        for (RowChange change : rowChanges) {
            record = Records.applyChange(record, true, change);
        }
        return new FieldRecord(requireNonNull(record)).encodeRow();
    }
}
