package io.shardgate.core.row;

import java.util.Arrays;
import java.util.Iterator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Interleaves changes with the scanned rows that they replace or delete. */
public final class MergingVisitor implements RowVisitor {
    private final Iterator<RowChange> changes;
    private final RowVisitor target;
    private @Nullable RowChange nextChange;
    private boolean isRunning = true;

    private MergingVisitor(Iterator<RowChange> changes, RowVisitor target) {
        this.changes = changes;
        this.target = target;
        nextChange = changes.hasNext() ? changes.next() : null;
    }

    /**
     * Visits the rows of {@code baseScan} as {@code changes} leave them. Returns false if {@code target} has stopped.
     *
     * @param changes at most one for each row, in key order, and within the range of {@code baseScan}
     */
    public static boolean mergeRows(Iterable<RowChange> changes, Consumer<RowVisitor> baseScan, RowVisitor target) {
        MergingVisitor merger = new MergingVisitor(changes.iterator(), target);
        baseScan.accept(merger);
        merger.visitChangesBefore(null);
        return merger.isRunning;
    }

    @Override
    public boolean visitRow(byte[] key, byte[] value) {
        visitChangesBefore(key);
        boolean isReplaced = nextChange != null && Arrays.equals(nextChange.key(), key);
        isRunning = isRunning && (isReplaced || target.visitRow(key, value));
        return isRunning;
    }

    private void visitChangesBefore(byte @Nullable [] key) {
        while (isRunning && nextChange != null && (key == null || Arrays.compareUnsigned(nextChange.key(), key) < 0)) {
            isRunning =
                    nextChange.kind() == RowChange.Kind.DELETE || target.visitRow(nextChange.key(), nextChange.value());
            nextChange = changes.hasNext() ? changes.next() : null;
        }
    }
}
