package io.shardgate.commands.keyspace;

import io.shardgate.core.row.Field;
import io.shardgate.core.row.FieldRecord;
import io.shardgate.core.row.FieldRows;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowChange.Kind;
import io.shardgate.core.row.RowTables;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The pages of a large hash. They are the leaves of a binary trie over the field positions, whose root is node 1 and in which
 * node n has the children 2n and 2n + 1. A page is split when it outgrows its limits, and merged with its sibling when both are
 * small, so a hash has no deleted fields to skip, and its pages stay bounded whatever the order of its writes.
 *
 * <p>The head has a bit for each split node near the root, so the page of a field takes one lookup in a hash of up to about 3 MB.
 * A deeper split node has a marker row instead, so that the head, which every write logs, stays small.
 *
 * <p>Each change of a page also changes its summary in the {@link PageDirectory}.
 */
final class HashPages {
    static final long ROOT_NODE = 1;

    private static final int HEAD_NODE_LIMIT = 256;
    /** The nodes from this one on have a single position. */
    private static final long FIRST_UNSPLITTABLE_NODE = 1L << Integer.SIZE;
    /** Bounds the memory of a command that visits many pages of a huge hash. */
    private static final int MAX_RETAINED_PAGES = 512;

    private static final int MAX_UNSPLIT_GROWTH_FACTOR = 4;

    private static final byte[] MARKER_ROW = FieldRows.encodeFragment(new byte[] {1}, List.of());

    /** {@code bodyBytes} is 0 for a deletion. It is kept here so that splitting does not load each field again. */
    private record PositionedField(int position, int bodyBytes, Field field, boolean isChanged) {
        PositionedField(Field field, boolean isChanged) {
            this(
                    RowKeys.computeFieldPosition(field.name()),
                    field.kind() == Field.Kind.DELETION ? 0 : field.getEncodedBytes(),
                    field,
                    isChanged);
        }
    }

    /** A page that a command has opened. It is loaded only if its summary cannot answer a lookup. */
    private final class Page implements EditedFields.Base {
        final long node;
        final EditedFields fields = new EditedFields(this);
        boolean isRetained;

        @Nullable
        PageSummary summary;

        @Nullable
        FieldRecord record;

        Page(long node) {
            this.node = node;
        }

        @Override
        public FieldRecord getRecord() {
            retainPage();
            if (record == null) {
                record = loadPage(node);
            }
            return record;
        }

        @Override
        public @Nullable Field findField(byte[] name, boolean needsValue) {
            retainPage();
            return summary == null ? getRecord().findField(name) : summary.findField(name, needsValue, this);
        }

        void retainPage() {
            if (isRetained) {
                return;
            } else if (retainedPages.size() == MAX_RETAINED_PAGES) {
                retainedPages.forEach(Page::releasePage);
                retainedPages.clear();
            }
            retainedPages.add(this);
            isRetained = true;
            summary = directory.findSummary(node);
        }

        void releasePage() {
            isRetained = false;
            summary = null;
            record = null;
            fields.releaseBase();
            if (!fields.isModified()) {
                openPages.remove(node);
            }
        }
    }

    private final RowBuffer rows;
    private final LayoutLimits limits;
    private final PageDirectory directory;
    private final byte[] keyPrefix;
    private final BitSet splitNodes;
    private final TreeMap<Long, Page> openPages = new TreeMap<>();
    private final List<Page> retainedPages = new ArrayList<>(2);

    /** The last result of {@link #findLeaf}. Its ancestors are split, so a search nearby reads few markers. */
    private long lastLeaf = ROOT_NODE;

    /** The search for a deep page reads it, and its use follows. */
    private long lastLoadedNode;

    private @Nullable FieldRecord lastLoadedRecord;

    /** The methods that save pages update {@code splitNodes}. */
    HashPages(Keyspace keyspace, byte[] keyPrefix, BitSet splitNodes, PageDirectory directory) {
        this.rows = keyspace.getRows();
        this.limits = keyspace.getLimits();
        this.directory = directory;
        this.keyPrefix = keyPrefix;
        this.splitNodes = splitNodes;
    }

    /** Returns the first position after those of {@code node}; 2^32 for the last page. */
    static long getEndPosition(long node) {
        int depth = getDepth(node);
        return (node + 1 - (1L << depth)) << (Integer.SIZE - depth);
    }

    static boolean isMarker(FieldRecord record) {
        return record.getBodyStart() > FieldRecord.HEADER_OFFSET;
    }

    /** Lets the reader load all pages together, unless there are too many for that. */
    void prefetchPages(boolean needsAllPages) {
        if (hasFewPages()) {
            rows.prefetchRows(keyPrefix, needsAllPages);
        }
    }

    /** Reads the directory, and the pages too if most of them have no summary with names. It skips the deep nodes of a huge hash. */
    void prefetchForWrites(boolean mayLoadAllPages) {
        int pageCount = 0;
        int namedPageCount = 0;
        for (int node = 1; node < Math.min(HEAD_NODE_LIMIT, getNodeLimit()); node++) {
            if (!splitNodes.get(node) && (node == ROOT_NODE || splitNodes.get(node / 2))) {
                PageSummary summary = directory.findSummary(node);
                pageCount++;
                namedPageCount += summary != null && summary.hasNames() ? 1 : 0;
            }
        }
        if (2 * namedPageCount < pageCount && splitNodes.isEmpty()) {
            FieldRecord _ = loadPage(ROOT_NODE);
        } else if (2 * namedPageCount < pageCount && mayLoadAllPages) {
            prefetchPages(true);
        }
    }

    boolean hasFewPages() {
        return splitNodes.cardinality() < HEAD_NODE_LIMIT - 1;
    }

    boolean hasDirectory() {
        return directory.hasRows();
    }

    void freeRows() {
        rows.discardPrefix(keyPrefix);
        directory.freeRows(getNodeLimit());
    }

    /** Returns a number above all nodes, unless it exceeds {@link #HEAD_NODE_LIMIT}. */
    private int getNodeLimit() {
        return 2 * Math.max(1, splitNodes.length());
    }

    /** Returns the node of the page that has {@code position}. */
    long findLeaf(int position) {
        long node = ROOT_NODE;
        for (int remainingBits = position; isSplit(node); remainingBits <<= 1) {
            node = 2 * node + (remainingBits >>> (Integer.SIZE - 1));
        }
        lastLeaf = node;
        return node;
    }

    /** Returns a page without its unsaved changes. */
    FieldRecord loadPage(long node) {
        if (lastLoadedRecord == null || lastLoadedNode != node) {
            lastLoadedRecord = new FieldRecord(Keyspace.loadRequiredRecord(rows, createKey(node)));
            lastLoadedNode = node;
        }
        return lastLoadedRecord;
    }

    /** Returns the page that has, or would have, the field {@code name}. {@link #saveChanges} saves it. */
    EditedFields openPage(byte[] name) {
        long node = findLeaf(RowKeys.computeFieldPosition(name));
        Page page = openPages.get(node);
        if (page == null) {
            page = new Page(node);
            openPages.put(node, page);
        }
        return page.fields;
    }

    void saveChanges() {
        List<Long> shrunkenNodes = new ArrayList<>();
        // Saving may release pages, which changes the map.
        for (Page page : List.copyOf(openPages.values())) {
            if (page.fields.isModified() && savePage(page).fitsInPage(limits, 8)) {
                shrunkenNodes.add(page.node);
            }
        }
        openPages.clear();
        for (long node : shrunkenNodes) {
            // The merge of another page may have included this one.
            mergeUpward(findLeaf((int) (getEndPosition(node) - 1)));
        }
        directory.saveChanges();
    }

    /** Writes the pages of {@code node}, which is new or replaces a page, and splits them as far as necessary. */
    void writePages(long node, List<Field> carriedFields, List<Field> changedFields) {
        List<PositionedField> fields = new ArrayList<>(carriedFields.size() + changedFields.size());
        carriedFields.forEach(field -> fields.add(new PositionedField(field, false)));
        changedFields.forEach(field -> fields.add(new PositionedField(field, true)));
        writeSubtree(node, fields);
    }

    /** Returns the size that the page would have without a split. */
    private PageSize savePage(Page page) {
        page.retainPage();
        EditedFields fields = page.fields;
        List<Field> changes = fields.listChanges();
        PageSummary summary = page.summary == null ? null : fields.updateSummary(page.summary);
        PageSize size =
                summary == null ? new PageSize(fields.getBodyBytes(), fields.getFieldCount()) : summary.estimateSize();
        if (needsSplit(page.node, size) && reserveSplit(page, size)) {
            List<Field> carriedFields = fields.listUnchangedFields();
            deletePage(page.node);
            writePages(page.node, carriedFields, changes);
            return size;
        }
        if (summary != null && !summary.isOversized(size)) {
            directory.replaceSummary(page.node, summary);
        } else if (summary != null || directory.shouldSummarize(size)) {
            directory.summarizePage(page.node, concatenateFields(fields.listUnchangedFields(), changes));
        }
        byte[] fragment = FieldRows.encodeFragment(KeyHead.NO_BYTES, changes);
        changeRow(new RowChange(Kind.APPEND, createKey(page.node), fragment), changes);
        return size;
    }

    /** A page that grows severalfold is always split: that adds little to the entry, and each read of it would be slow. */
    private boolean reserveSplit(Page page, PageSize size) {
        int baseBytes = page.getRecord().getBodyBytes();
        return rows.getBudget().reserveCarriedBytes(baseBytes)
                || size.bodyBytes() / MAX_UNSPLIT_GROWTH_FACTOR > baseBytes;
    }

    private void deletePage(long node) {
        changeRow(RowChange.createChange(createKey(node), null), List.of());
        directory.replaceSummary(node, null);
    }

    private void changeRow(RowChange change, List<Field> changedFields) {
        lastLoadedRecord = null;
        rows.changeFields(change, changedFields);
    }

    private void writeSubtree(long node, List<PositionedField> fields) {
        int bodyBytes = 0;
        int fieldCount = 0;
        for (int i = 0; i < fields.size() && !needsSplit(node, new PageSize(bodyBytes, fieldCount)); i++) {
            bodyBytes += fields.get(i).bodyBytes();
            fieldCount += Integer.signum(fields.get(i).bodyBytes());
        }
        if (!needsSplit(node, new PageSize(bodyBytes, fieldCount))) {
            List<Field> carriedFields = new ArrayList<>();
            List<Field> changedFields = new ArrayList<>(fields.size());
            fields.forEach(next -> (next.isChanged() ? changedFields : carriedFields).add(next.field()));
            writePage(node, carriedFields, changedFields);
            return;
        }
        List<PositionedField> lowerFields = new ArrayList<>(fields.size());
        List<PositionedField> upperFields = new ArrayList<>(fields.size());
        int depth = getDepth(node);
        fields.forEach(next -> (next.position() << depth >= 0 ? lowerFields : upperFields).add(next));
        if (node < HEAD_NODE_LIMIT) {
            splitNodes.set((int) node);
        } else {
            changeRow(RowChange.createChange(createKey(node), MARKER_ROW), List.of());
        }
        writeSubtree(2 * node, lowerFields);
        writeSubtree(2 * node + 1, upperFields);
        if (node >= HEAD_NODE_LIMIT) {
            directory.markSplit(node);
        }
    }

    private void writePage(long node, List<Field> carriedFields, List<Field> changedFields) {
        byte[] row = FieldRows.encodeRow(KeyHead.NO_BYTES, carriedFields, KeyHead.NO_BYTES, changedFields);
        changeRow(RowChange.createChange(createKey(node), row), changedFields);
        directory.summarizePage(node, concatenateFields(carriedFields, changedFields));
    }

    private static List<Field> concatenateFields(List<Field> first, List<Field> second) {
        List<Field> fields = new ArrayList<>(first);
        fields.addAll(second);
        return fields;
    }

    /** Merges the page of {@code leaf} with its sibling while the result fills at most half of a page. */
    private void mergeUpward(long leaf) {
        for (long node = leaf; node != ROOT_NODE && !isSplit(node ^ 1); node /= 2) {
            if (!estimateSize(node).addSize(estimateSize(node ^ 1)).fitsInPage(limits, 2)) {
                return;
            }
            FieldRecord page = loadPage(node);
            FieldRecord sibling = loadPage(node ^ 1);
            if (!rows.getBudget().reserveCarriedBytes(page.getBodyBytes() + sibling.getBodyBytes())) {
                return;
            }
            List<Field> fields = page.listFields();
            fields.addAll(sibling.listFields());
            lastLeaf = ROOT_NODE;
            deletePage(node);
            deletePage(node ^ 1);
            writePage(node / 2, fields, List.of());
            if (node / 2 < HEAD_NODE_LIMIT) {
                splitNodes.clear((int) (node / 2));
            }
        }
    }

    private PageSize estimateSize(long node) {
        PageSummary summary = directory.findSummary(node);
        return summary == null ? new PageSize(loadPage(node)) : summary.estimateSize();
    }

    private boolean isSplit(long node) {
        if (node < HEAD_NODE_LIMIT) {
            return splitNodes.get((int) node);
        }
        int distance = getDepth(lastLeaf) - getDepth(node);
        if (distance > 0 && lastLeaf >>> distance == node) {
            return true;
        } else if (openPages.containsKey(node)) {
            return false;
        }
        PageSummary summary = directory.findSummary(node);
        return summary == null ? isMarker(loadPage(node)) : summary.isSplitNode();
    }

    private boolean needsSplit(long node, PageSize size) {
        return !size.fitsInPage(limits, 1) && size.fieldCount() > 1 && node < FIRST_UNSPLITTABLE_NODE;
    }

    private byte[] createKey(long node) {
        return RowTables.extendKey(keyPrefix, node);
    }

    private static int getDepth(long node) {
        return Long.SIZE - 1 - Long.numberOfLeadingZeros(node);
    }
}
