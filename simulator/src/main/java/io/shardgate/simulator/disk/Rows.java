package io.shardgate.simulator.disk;

import static java.util.Objects.requireNonNull;

import io.shardgate.commands.keyspace.DirectoryAudit;
import io.shardgate.core.row.Records;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowKey;
import io.shardgate.core.row.RowReader;
import io.shardgate.core.row.RowTables;
import io.shardgate.core.row.RowVisitor;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.runtime.ValueFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The content of a shard store at one sequence. Discarded rows stay visible until they are purged. */
final class Rows implements RowReader {
    /** {@code hash} is 0 for a discarded row. */
    private record Row(byte[] value, long hash) {}

    /** No command reads this row, so it makes a replica different without making a reply wrong. */
    private static final byte[] EXTRA_KEY = {'Z'};

    private static final int MAX_UNFOLDED_PAGE_BYTES = 24 << 10;

    private final TreeMap<byte[], Row> rowsByKey;
    private final TreeMap<byte[], byte[]> discardedRanges;
    private final List<byte[]> discardedKeys;
    private long sequence;
    private long digest;
    private long sizeBytes;

    Rows() {
        rowsByKey = new TreeMap<>(Arrays::compareUnsigned);
        discardedRanges = new TreeMap<>(Arrays::compareUnsigned);
        discardedKeys = new ArrayList<>();
    }

    Rows(Rows original) {
        rowsByKey = new TreeMap<>(original.rowsByKey);
        discardedRanges = new TreeMap<>(original.discardedRanges);
        discardedKeys = new ArrayList<>(original.discardedKeys);
        sequence = original.sequence;
        digest = original.digest;
        sizeBytes = original.sizeBytes;
    }

    @Override
    public long getSequence() {
        return sequence;
    }

    /** Returns a hash of the folded rows that are not discarded. */
    long getDigest() {
        return digest;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    @Override
    public byte @Nullable [] getRow(byte[] key) {
        Row row = rowsByKey.get(key);
        return row == null ? null : row.value();
    }

    @Override
    public void scanRows(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
        visitRows(listRows(fromKey, toKey), visitor);
    }

    static void visitRows(List<Map.Entry<byte[], byte[]>> rows, RowVisitor visitor) {
        for (Map.Entry<byte[], byte[]> row : rows) {
            if (!visitor.visitRow(row.getKey(), row.getValue())) {
                return;
            }
        }
    }

    /** Returns a copy, because an iterator of a store does not see later batches. */
    List<Map.Entry<byte[], byte[]>> listRows(byte[] fromKey, byte[] toKey) {
        List<Map.Entry<byte[], byte[]>> rows = new ArrayList<>();
        if (Arrays.compareUnsigned(fromKey, toKey) < 0) {
            rowsByKey.subMap(fromKey, toKey).forEach((key, row) -> rows.add(Map.entry(key, row.value())));
        }
        return rows;
    }

    void applyBatch(List<RowChange> changes, long newSequence) {
        for (RowChange change : changes) {
            switch (change.kind()) {
                case PUT, PUT_UNCACHED -> putRow(change.key(), change.value());
                case APPEND -> appendToRow(change);
                case DELETE -> subtractRow(change.key(), rowsByKey.remove(change.key()));
                case DISCARD_RANGE -> discardRange(change.key(), change.value());
            }
        }
        sequence = newSequence;
    }

    /** Checks the pages that the applied {@code changes} have left. */
    void checkSummaries(List<RowChange> changes) {
        changes.stream()
                .filter(change -> change.key()[0] == RowTables.PAGES && change.kind() != RowChange.Kind.DISCARD_RANGE)
                .map(change -> new RowKey(change.key()))
                .distinct()
                .filter(key -> !isDiscarded(key.bytes()))
                .flatMap(key -> DirectoryAudit.findDifference(this, key.bytes()).stream())
                .forEach(difference -> {
                    throw new InvariantViolation("SummaryDescribesPage", difference);
                });
    }

    /** Adds or replaces a row that {@link #getDigest} ignores. */
    void putExtraRow(byte value) {
        subtractRow(EXTRA_KEY, rowsByKey.put(EXTRA_KEY, new Row(new byte[] {value}, 0)));
        sizeBytes += EXTRA_KEY.length + 1;
    }

    boolean hasExtraRow() {
        return rowsByKey.containsKey(EXTRA_KEY);
    }

    void purgeDiscardedRows() {
        discardedKeys.forEach(key -> subtractRow(key, rowsByKey.remove(key)));
        discardedKeys.clear();
    }

    /** As the real store does, it folds the pages that no cache holds. */
    private void appendToRow(RowChange change) {
        byte[] key = change.key();
        byte[] row = requireNonNull(Records.applyChangeToRow(requireNonNull(getRow(key)), change));
        boolean isFoldDue = key[0] == RowTables.PAGES && row.length > MAX_UNFOLDED_PAGE_BYTES;
        putRow(key, isFoldDue ? Records.normalizeRow(key, row) : row);
    }

    private boolean isDiscarded(byte[] key) {
        Map.Entry<byte[], byte[]> range = discardedRanges.floorEntry(key);
        return range != null && Arrays.compareUnsigned(key, range.getValue()) < 0;
    }

    private void putRow(byte[] key, byte[] value) {
        if (isDiscarded(key)) {
            throw new InvariantViolation("NoWriteToDiscardedRange", "key=" + ValueFormatter.formatValue(key));
        }
        long hash = (Arrays.hashCode(key) * 0x9E3779B97F4A7C15L + Arrays.hashCode(Records.normalizeRow(key, value)))
                * 0xBF58476D1CE4E5B9L;
        Row row = new Row(value, (hash ^ (hash >>> 29)) | 1);
        subtractRow(key, rowsByKey.put(key, row));
        digest += row.hash();
        sizeBytes += key.length + value.length;
    }

    private void subtractRow(byte[] key, @Nullable Row row) {
        if (row != null) {
            digest -= row.hash();
            sizeBytes -= key.length + row.value().length;
        }
    }

    private void discardRange(byte[] fromKey, byte[] toKey) {
        discardedRanges.put(fromKey, toKey);
        for (Map.Entry<byte[], Row> entry : rowsByKey.subMap(fromKey, toKey).entrySet()) {
            digest -= entry.getValue().hash();
            entry.setValue(new Row(entry.getValue().value(), 0));
            discardedKeys.add(entry.getKey());
        }
    }
}
