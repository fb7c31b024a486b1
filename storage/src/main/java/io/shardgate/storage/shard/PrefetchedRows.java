package io.shardgate.storage.shard;

import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.row.LostHistory;
import io.shardgate.core.row.RowKey;
import io.shardgate.core.row.RowReader;
import io.shardgate.core.row.RowVisitor;
import io.shardgate.core.runtime.WorkerLane;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one write needs, read on a worker thread at one committed sequence. The replica applies nothing after
 * that sequence until the callback of the last fetch has returned and the rows are released, so these rows and the tail
 * index together give any later state.
 */
public final class PrefetchedRows {
    private static final byte[] ABSENT = new byte[0];

    private record KeyRange(byte[] fromKey, byte[] toKey) {}

    private final ShardReplica replica;
    private final long sequence;
    private final Map<RowKey, byte[]> lookedUpRows = new HashMap<>();
    private final TreeMap<byte[], byte[]> scannedRows = new TreeMap<>(Arrays::compareUnsigned);
    private final List<KeyRange> scannedRanges = new ArrayList<>();
    private int fetchCount;
    private long fetchedBytes;
    private int retainCount;
    private @Nullable BlockingReader retainingReader;
    private @Nullable Runnable releaseAction;

    public PrefetchedRows(ShardReplica replica) {
        this.replica = replica;
        this.sequence = replica.getCommittedSequence();
    }

    public boolean belongsTo(ShardReplica other) {
        return replica == other;
    }

    /**
     * Records the rows that {@code trialRun} reads, and those of {@code miss}, so that each call makes progress. If they
     * exceed {@code maxBytes}, {@code limitCallback} gets the bytes read instead, and this object must be discarded. If
     * the store is damaged, {@code callback} runs without the rows; its checks then refuse the write.
     */
    public void fetchRows(
            @Nullable RowsNotCached miss,
            long maxBytes,
            Consumer<RowReader> trialRun,
            Runnable callback,
            LongConsumer limitCallback) {
        BlockingReader source = replica.openBlockingReader(sequence, maxBytes);
        RowReader reader = new RecordingReader(source);
        int round = fetchCount++;
        replica.runReader(
                WorkerLane.READ,
                () -> {
                    if (round == 0) {
                        trialRun.accept(reader);
                    }
                    if (miss != null) {
                        miss.readRows(reader, 16 << Math.min(2 * round, 16));
                    }
                    return true;
                },
                result -> {
                    fetchedBytes += source.getReadBytes();
                    if (result.isPresent() || replica.isDamaged()) {
                        callback.run();
                    } else {
                        limitCallback.accept(source.getReadBytes());
                    }
                    replica.closeBlockingReader(source);
                });
    }

    public long getFetchedBytes() {
        return fetchedBytes;
    }

    /** Keeps these rows usable after the present callback, until {@link #releaseRows}. */
    public void retainRows() {
        if (retainCount++ == 0) {
            retainingReader = replica.openBlockingReader(sequence, Long.MAX_VALUE);
        }
    }

    public void releaseRows() {
        if (--retainCount == 0) {
            replica.closeBlockingReader(Objects.requireNonNull(retainingReader));
            Runnable action = releaseAction;
            releaseAction = null;
            if (action != null) {
                action.run();
            }
        }
    }

    public void runWhenReleased(Runnable action) {
        if (retainCount == 0) {
            action.run();
        } else {
            releaseAction = action;
        }
    }

    /** Runs {@code write} on the rows that are appended now. The result is empty if some of them are discarded. */
    public <T> void executeOnWorker(Function<AppendedReader, T> write, Consumer<Optional<T>> callback) {
        retainRows();
        AppendedReader reader = new AppendedReader(replica, this, Objects.requireNonNull(retainingReader));
        replica.runReader(WorkerLane.WRITE, () -> write.apply(reader), result -> {
            callback.accept(result);
            releaseRows();
        });
    }

    /** Returns the row, null if it is absent, or {@link ShardStore#NOT_CACHED}. */
    @SuppressWarnings("ReferenceEquality")
    byte @Nullable [] getRow(RowKey key) {
        byte[] value = lookedUpRows.get(key);
        if (value == null) {
            return scannedRows.getOrDefault(key.bytes(), ShardStore.NOT_CACHED);
        }
        return value == ABSENT ? null : value;
    }

    /** Returns the end of the longest fetched range from {@code fromKey}, at most {@code toKey}. */
    byte[] findFetchedEnd(byte[] fromKey, byte[] toKey) {
        byte[] endKey = fromKey;
        for (KeyRange range : scannedRanges) {
            if (Arrays.compareUnsigned(range.fromKey(), fromKey) <= 0
                    && Arrays.compareUnsigned(range.toKey(), endKey) > 0) {
                endKey = range.toKey();
            }
        }
        return Arrays.compareUnsigned(endKey, toKey) < 0 ? endKey : toKey;
    }

    void scanRows(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
        for (Map.Entry<byte[], byte[]> row : scannedRows.subMap(fromKey, toKey).entrySet()) {
            if (!visitor.visitRow(row.getKey(), row.getValue())) {
                return;
            }
        }
    }

    private final class RecordingReader implements RowReader {
        private final RowReader source;

        RecordingReader(RowReader source) {
            this.source = source;
        }

        @Override
        public LostHistory getLostHistory() {
            return source.getLostHistory();
        }

        @Override
        public long getSequence() {
            return sequence;
        }

        @Override
        public byte @Nullable [] getRow(byte[] key) {
            RowKey rowKey = new RowKey(key);
            lookedUpRows.computeIfAbsent(rowKey, _ -> Objects.requireNonNullElse(source.getRow(key), ABSENT));
            return PrefetchedRows.this.getRow(rowKey);
        }

        @Override
        public void scanRows(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
            byte[][] endKey = {toKey};
            source.scanRows(fromKey, toKey, (key, value) -> {
                scannedRows.put(key, value);
                boolean isContinued = visitor.visitRow(key, value);
                if (!isContinued) {
                    endKey[0] = Arrays.copyOf(key, key.length + 1);
                }
                return isContinued;
            });
            scannedRanges.add(new KeyRange(fromKey, endKey[0]));
        }
    }
}
