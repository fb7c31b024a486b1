package io.shardgate.commands.keyspace;

import io.shardgate.core.row.Field;
import io.shardgate.core.row.FieldRecord;
import io.shardgate.core.row.FieldRows;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowTables;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@link PageSummary} of each page of one hash, as one write sees and changes them. With it, a write appends to a page without reading
 * it (journal/page-directory.md). A row has the summaries of 32 consecutive nodes, each as a field whose name is the node's low bits.
 *
 * <p>Invariant: a stored summary describes its page exactly. A page may lack one, so a write that cannot update a summary deletes it.
 */
final class PageDirectory {
    private static final int ROW_NODE_BITS = 5;

    /** A range deletion slows the store's readers, so a directory of up to this many rows is deleted by row. */
    private static final int MAX_DELETED_ROWS = 2;

    private static final long NO_ROW = -1;

    private final RowBuffer rows;
    private final LayoutLimits limits;
    private final byte[] keyPrefix;

    /** By node. A null value deletes the summary. */
    private final TreeMap<Long, @Nullable PageSummary> changedSummaries = new TreeMap<>();

    private boolean hasRows;
    private long lastRowIndex = NO_ROW;
    private @Nullable FieldRecord lastRow;

    /** {@code hasRows} is the flag in the hash's head. Without it, no row is looked up. */
    PageDirectory(Keyspace keyspace, byte[] keyPrefix, boolean hasRows) {
        this.rows = keyspace.getRows();
        this.limits = keyspace.getLimits();
        this.keyPrefix = keyPrefix;
        this.hasRows = hasRows;
    }

    /** Returns whether any row was ever saved. */
    boolean hasRows() {
        return hasRows;
    }

    /** Returns null if the node has no summary, or if the command is a read, which needs the page anyway. */
    @Nullable
    PageSummary findSummary(long node) {
        if (!rows.getBudget().isWrite() || changedSummaries.containsKey(node)) {
            return changedSummaries.get(node);
        }
        Field field = findStoredField(node);
        return field == null ? null : new PageSummary(field.value());
    }

    /** Returns whether a page of {@code size} should have a summary. That of tiny fields would be nearly as large as the page. */
    boolean shouldSummarize(PageSize size) {
        return isEnabled() && size.bodyBytes() >= (long) size.fieldCount() * limits.getMinSummarizedFieldBytes();
    }

    /** Replaces the summary of {@code node} by that of all its {@code fields}, among which deletions are ignored. */
    void summarizePage(long node, List<Field> fields) {
        List<Field> presentFields = new ArrayList<>(fields);
        presentFields.removeIf(field -> field.kind() == Field.Kind.DELETION);
        PageSize size = new PageSize(FieldRows.computeBodyBytes(presentFields), presentFields.size());
        boolean isUseful =
                shouldSummarize(size) || (hasRows && presentFields.stream().anyMatch(ValueRows::hasValueRow));
        replaceSummary(node, isUseful ? PageSummary.summarizeFields(presentFields) : null);
    }

    /** Records that {@code node} is split, unless the hash may have no use for a directory. */
    void markSplit(long node) {
        replaceSummary(node, hasRows || !changedSummaries.isEmpty() ? PageSummary.SPLIT_NODE : null);
    }

    /** Deletes the summary instead if {@code summary} is null, or if the log entry has no space for it. */
    void replaceSummary(long node, @Nullable PageSummary summary) {
        if (summary != null && rows.getBudget().reserveCarriedBytes(summary.getBytes().length)) {
            changedSummaries.put(node, summary);
        } else if (hasRows) {
            changedSummaries.put(node, null);
        } else {
            changedSummaries.remove(node);
        }
    }

    void saveChanges() {
        boolean hasSavedRow = false;
        while (!changedSummaries.isEmpty()) {
            long rowIndex = getRowIndex(changedSummaries.firstKey());
            SortedMap<Long, @Nullable PageSummary> summaries =
                    changedSummaries.headMap((rowIndex + 1) << ROW_NODE_BITS);
            hasSavedRow |= saveRow(rowIndex, summaries);
            summaries.clear();
        }
        hasRows |= hasSavedRow;
        lastRowIndex = NO_ROW;
    }

    /** Frees all rows. A hash whose {@code nodeLimit} is within a few rows has no node beyond it. */
    void freeRows(long nodeLimit) {
        long rowCount = hasRows ? Math.ceilDiv(nodeLimit, 1L << ROW_NODE_BITS) : 0;
        if (rowCount > MAX_DELETED_ROWS) {
            rows.discardDerivedRows(keyPrefix);
            return;
        }
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            rows.changeDerivedRows(RowChange.createChange(createKey(rowIndex), null));
        }
    }

    private boolean isEnabled() {
        return hasRows || limits.usesLevel6();
    }

    /** Returns whether the row has changed. */
    private boolean saveRow(long rowIndex, Map<Long, @Nullable PageSummary> summaries) {
        FieldRecord row = findRow(rowIndex);
        List<Field> changes = new ArrayList<>(summaries.size());
        int fieldCount = row == null ? 0 : row.getFieldCount();
        for (Map.Entry<Long, @Nullable PageSummary> next : summaries.entrySet()) {
            Field stored = findStoredField(next.getKey());
            PageSummary summary = next.getValue();
            if (summary == null && stored != null) {
                // A fragment's deletions come first.
                changes.addFirst(Field.createDeletion(stored.name()));
                fieldCount--;
            } else if (summary != null && stored == null) {
                changes.add(Field.createValue(createName(next.getKey()), summary.getBytes()));
                fieldCount++;
            } else if (summary != null && stored != null && !Arrays.equals(stored.value(), summary.getBytes())) {
                changes.add(stored.createSplice(summary.getBytes()));
            }
        }
        if (changes.isEmpty()) {
            return false;
        }
        byte[] fragment = FieldRows.encodeFragment(KeyHead.NO_BYTES, changes);
        rows.changeDerivedRows(
                row == null || fieldCount == 0
                        ? RowChange.createChange(createKey(rowIndex), fieldCount == 0 ? null : fragment)
                        : new RowChange(RowChange.Kind.APPEND, createKey(rowIndex), fragment));
        return true;
    }

    private @Nullable Field findStoredField(long node) {
        FieldRecord row = findRow(getRowIndex(node));
        return row == null ? null : row.findField(createName(node));
    }

    private @Nullable FieldRecord findRow(long rowIndex) {
        if (rowIndex != lastRowIndex) {
            ByteBuffer record = hasRows ? rows.findRecord(createKey(rowIndex)) : null;
            lastRow = record == null ? null : new FieldRecord(record);
            lastRowIndex = rowIndex;
        }
        return lastRow;
    }

    private byte[] createKey(long rowIndex) {
        return RowTables.extendKey(keyPrefix, rowIndex);
    }

    static long getRowIndex(long node) {
        return node >>> ROW_NODE_BITS;
    }

    static byte[] createName(long node) {
        return new byte[] {(byte) (node & ((1 << ROW_NODE_BITS) - 1))};
    }
}
