package io.shardgate.server.history;

import io.shardgate.backup.ChainReader;
import io.shardgate.backup.format.ArchivedWrite;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.core.row.MergingVisitor;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowReader;
import io.shardgate.core.row.RowTables;
import io.shardgate.core.row.RowVisitor;
import io.shardgate.storage.log.ShardWrite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The rows of one tag prefix at the end of a chain. It fetches only the checkpoint parts that it needs, and throws UncheckedIOException. */
final class ArchivedRows implements RowReader {
    /** About the heap that a row takes beyond its key and value. */
    private static final int ROW_OVERHEAD_BYTES = 128;

    private final ChainReader reader;
    private final int tagPrefix;
    private final long maxBytes;
    private final List<byte[]> firstKeys;

    /** The changes of each row since its last replacement. No command reads a discarded range, so its changes are dropped. */
    private final NavigableMap<byte[], List<RowChange>> changesByKey = new TreeMap<>(Arrays::compareUnsigned);

    private List<RowChange> loadedPart = List.of();
    private int loadedPartIndex = -1;
    private long sequence;
    private long changeBytes;
    private long scannedBytes;

    /** {@code maxBytes} limits both the changes that it holds and the rows that it returns. */
    ArchivedRows(ClusterArchive archive, ShardChain chain, int tagPrefix, long maxBytes) throws IOException {
        this.maxBytes = maxBytes;
        this.reader = new ChainReader(archive, chain);
        this.tagPrefix = tagPrefix;
        this.firstKeys = chain.checkpoint() == null
                ? List.of()
                : archive.readIndex(reader.getCheckpointName()).firstKeys();
        for (ChainReader.SegmentSlice slice : reader.listSlices(chain.firstSequence())) {
            reader.readSlice(slice).forEach(this::applyWrite);
        }
        sequence = chain.sequence();
    }

    void applyWrite(ArchivedWrite write) {
        sequence = write.sequence();
        for (RowChange change : ShardWrite.decodePayload(write.payload()).changes()) {
            if (change.kind() == RowChange.Kind.DISCARD_RANGE) {
                Map<byte[], List<RowChange>> discarded = changesByKey.subMap(change.key(), change.value());
                discarded.values().forEach(this::dropChanges);
                discarded.clear();
            } else if (isOwnRow(change.key())) {
                List<RowChange> changes = changesByKey.computeIfAbsent(change.key(), _ -> new ArrayList<>());
                if (change.kind() != RowChange.Kind.APPEND) {
                    dropChanges(changes);
                }
                changes.add(change);
                changeBytes += countBytes(change);
            }
        }
        checkSize(changeBytes);
    }

    boolean isChangedBy(ArchivedWrite write) {
        return ShardWrite.decodePayload(write.payload()).changes().stream()
                .anyMatch(change -> change.kind() != RowChange.Kind.DISCARD_RANGE && isOwnRow(change.key()));
    }

    @Override
    public long getSequence() {
        return sequence;
    }

    @Override
    public byte @Nullable [] getRow(byte[] key) {
        return findFirstRow(key, RowTables.createSuccessor(key));
    }

    byte @Nullable [] findFirstRow(byte[] fromKey, byte[] toKey) {
        List<byte[]> rows = new ArrayList<>();
        scanRows(fromKey, toKey, (_, row) -> !rows.add(row));
        return rows.isEmpty() ? null : rows.getFirst();
    }

    @Override
    public void scanRows(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
        List<RowChange> changes = new ArrayList<>();
        changesByKey.subMap(fromKey, toKey).values().forEach(changes::addAll);
        MergingVisitor.mergeRows(changes, merger -> scanCheckpoint(fromKey, toKey, merger), (key, row) -> {
            scannedBytes += key.length + row.length;
            checkSize(scannedBytes);
            return visitor.visitRow(key, row);
        });
    }

    private boolean isOwnRow(byte[] key) {
        return RowTables.hasTagPrefix(key) && RowTables.getTagPrefix(key) == tagPrefix;
    }

    private void dropChanges(List<RowChange> changes) {
        changes.forEach(change -> changeBytes -= countBytes(change));
        changes.clear();
    }

    private static long countBytes(RowChange change) {
        return (long) ROW_OVERHEAD_BYTES + change.key().length + change.value().length;
    }

    private void checkSize(long byteCount) {
        if (byteCount > maxBytes) {
            String message = "the tag's rows in the archive exceed maxBytes=" + maxBytes
                    + "; restore a new cluster to that time, and export the keys from it";
            throw new UncheckedIOException(message, new IOException(message));
        }
    }

    private void scanCheckpoint(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
        int searchResult = Collections.binarySearch(firstKeys, fromKey, Arrays::compareUnsigned);
        int partIndex = searchResult >= 0 ? searchResult : Math.max(0, -searchResult - 2);
        for (;
                partIndex < firstKeys.size() && Arrays.compareUnsigned(firstKeys.get(partIndex), toKey) < 0;
                partIndex++) {
            for (RowChange row : loadPart(partIndex)) {
                if (row.isWithin(fromKey, toKey) && !visitor.visitRow(row.key(), row.value())) {
                    return;
                }
            }
        }
    }

    private List<RowChange> loadPart(int partIndex) {
        if (partIndex != loadedPartIndex) {
            try {
                loadedPart = reader.archive().readPart(reader.getCheckpointName(), partIndex);
            } catch (IOException e) {
                throw new UncheckedIOException(e.getMessage(), e);
            }
            loadedPartIndex = partIndex;
        }
        return loadedPart;
    }
}
