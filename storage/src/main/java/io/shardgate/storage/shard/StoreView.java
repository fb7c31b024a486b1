package io.shardgate.storage.shard;

import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.row.LostHistory;
import io.shardgate.core.row.MergingVisitor;
import io.shardgate.core.row.RecordReader;
import io.shardgate.core.row.RowKey;
import io.shardgate.core.row.RowTables;
import io.shardgate.core.row.RowVisitor;
import io.shardgate.core.runtime.WorkerLane;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a replica at one sequence on a worker thread: a snapshot of its store, and the later changes in its tail. The event loop
 * opens and closes the view, and does not use it while its task runs.
 */
public final class StoreView implements RecordReader {
    /** A command that reads up to this much is ordinary: it runs on the event loop if its records are cached, and caches them. */
    public static final int MAX_PLAYER_BYTES = 4 << 20;
    /** The limit of an ordinary command. Many of those run at once, so they also share a limit. */
    public static final int MAX_ORDINARY_BYTES = MAX_PLAYER_BYTES + MAX_PLAYER_BYTES / 4;

    private static final int MAX_COPIED_BYTES = 96 << 10;

    /** A page in its cached, compressed form, and its changes that the cache lacks, newest first. */
    private record CompressedPage(byte[] storedValue, List<TailChange> laterChanges) {}

    private final ShardReplica replica;
    private final StoreSnapshots.Shared snapshot;
    private final TailIndex tail;
    private final LoadedRows loadedRows;
    private final LostHistory lostHistory;
    private final long sequence;
    private final long discardCount;
    /** 0 for a read. */
    private final int readerNumber;

    private final boolean mayHaveFormat1Rows;
    private final boolean isOrdinary;
    private final ReadSet readSet = new ReadSet();

    /** Records at {@link #sequence} from the event loop. A null value is an absent row. */
    private final Map<RowKey, @Nullable ByteBuffer> copiedRecords = new HashMap<>();
    /** The worker moves these to {@link #copiedRecords} when it needs them. */
    private final Map<RowKey, CompressedPage> compressedPages = new HashMap<>();

    private @Nullable CommandTimer timer;
    private @Nullable ConflictDetector conflicts;
    /** The tail may lack later writes, so the loaded records cannot be brought up to date. */
    private boolean isDetached;

    StoreView(ShardReplica replica, long sequence, int readerNumber, long maxBytes) {
        this.replica = replica;
        this.sequence = sequence;
        this.readerNumber = readerNumber;
        replica.retainStore();
        snapshot = replica.getRows().snapshots().retainNewest();
        tail = replica.getRows().tail().getIndex().createView();
        tail.removeChangesUpTo(snapshot.sequence);
        isOrdinary = maxBytes <= MAX_ORDINARY_BYTES;
        loadedRows = new LoadedRows(
                snapshot.rows,
                replica.getContext().node().disk().getRowCodec(),
                maxBytes,
                isOrdinary ? replica.getContext().viewMemory() : null);
        lostHistory = replica.getLostHistory();
        discardCount = replica.getDiscardCount();
        mayHaveFormat1Rows = replica.mayHaveFormat1Rows();
    }

    /**
     * Gives the view what the command found in memory before {@code miss}, so that the worker reads only the other rows from the
     * store. The {@link CachePreloader} may load the rest of the hash tag, for which the command does not wait.
     *
     * @param miss null if the command did not run on the event loop
     */
    public void enablePrefetching(@Nullable CacheMissException miss) {
        if (miss == null || replica.isDamaged()) {
            return;
        }
        ReplicaCache cache = replica.getRows().cache();
        for (byte[] requestKey : miss.listAbsentRequestKeys()) {
            // A retry may have been logged since the miss. The filter is not thread-safe, so the worker cannot ask it.
            RowKey rowKey = new RowKey(requestKey);
            if (cache.getFilters().isAbsent(requestKey, rowKey.hash())) {
                loadedRows.addAbsentRow(rowKey);
            }
        }
        copyCachedRecords(miss.listCachedKeys());
        byte[] key = miss.getKey();
        if (key != null && RowTables.hasFields(key)) {
            cache.reportMiss(key, readerNumber > 0);
        }
    }

    /** Runs {@code task} on a worker thread. The result is empty if it exceeds the view's limit, or the store is damaged. */
    public <T> void runTask(WorkerLane lane, Supplier<T> task, Consumer<Optional<T>> callback) {
        Function<ShardStore, Optional<T>> limitedTask = _ -> {
            try {
                T result = task.get();
                readSet.sortHashes();
                return Optional.of(result);
            } catch (ReadLimitExceededException e) {
                return Optional.empty();
            }
        };
        replica.getHandle()
                .runTask(lane, limitedTask, result -> callback.accept(replica.isDamaged() ? Optional.empty() : result));
    }

    /** Like {@link #runTask}, for a client's command. The result is also empty if {@code commandTimer} cancels it. */
    public <T> void runCommand(
            WorkerLane lane, CommandTimer commandTimer, Supplier<T> task, Consumer<Optional<T>> callback) {
        timer = commandTimer;
        // A detached view keeps its part of the tail without accounting, which only the few large commands may do.
        if (!isOrdinary) {
            snapshot.detachableViews.add(this);
        }
        runTask(lane, () -> commandTimer.callTask(task), result -> {
            snapshot.detachableViews.remove(this);
            callback.accept(result);
        });
    }

    public long getReadBytes() {
        return loadedRows.getReadBytes();
    }

    /** Returns whether the write that ran on this view would read the same records from the appended rows of {@code current}. */
    public boolean isUnchangedIn(ShardReplica current) {
        if (current != replica || discardCount != current.getDiscardCount()) {
            return false;
        } else if (sequence == current.getAppendedSequence()) {
            return true;
        } else if (isOrdinary && readSet.hasOnlySingleRows()) {
            // A detector visits every later write, so each command would cost the event loop more as the disk slows
            // down.
            return !readSet.isChangedIn(replica.getRows().tail().getIndex(), sequence);
        }
        return !detectConflicts().hasConflict();
    }

    /** Returns a detector for the finished command that outlasts this view. The caller must close it. */
    public ConflictDetector takeConflictDetector() {
        ConflictDetector detector = detectConflicts();
        conflicts = null;
        return detector;
    }

    /** Moves the loaded records into the cache, in steps if they are large. Then it runs {@code callback} and closes the view. */
    public void cacheRecordsAndClose(Runnable callback) {
        cacheNextRecords(loadedRows.listKeys().iterator(), callback);
    }

    public void closeView() {
        replica.getContext().loadedBytesCounter().accept(getReadBytes());
        loadedRows.releaseMemory();
        if (conflicts != null) {
            conflicts.closeDetector();
        }
        if (!isDetached) {
            replica.getRows().snapshots().releaseTail(snapshot);
        }
        replica.getRows().snapshots().releaseSnapshot(snapshot);
        replica.releaseStore();
    }

    @Override
    public long getSequence() {
        return sequence;
    }

    @Override
    public int getReaderNumber() {
        return readerNumber;
    }

    @Override
    public LostHistory getLostHistory() {
        return lostHistory;
    }

    @Override
    public boolean mayHaveFormat1Rows() {
        return mayHaveFormat1Rows;
    }

    @Override
    public @Nullable ByteBuffer findRecord(byte[] key) {
        checkTime();
        RowKey rowKey = new RowKey(key);
        readSet.addRow(rowKey);
        CompressedPage page = compressedPages.remove(rowKey);
        if (page != null) {
            copiedRecords.put(
                    rowKey, TailChange.applyChanges(loadedRows.decodePage(key, page.storedValue), page.laterChanges));
        }
        if (copiedRecords.containsKey(rowKey)) {
            return copiedRecords.get(rowKey);
        }
        List<TailChange> changes =
                tail.listChanges(key, rowKey.hash(), snapshot.sequence, sequence, next -> !next.needsBase());
        boolean needsBase = changes.isEmpty() || changes.getLast().needsBase();
        return TailChange.applyChanges(needsBase ? loadedRows.loadRecord(rowKey) : null, changes);
    }

    @Override
    public void scanRows(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
        checkTime();
        if (fromKey[0] == RowTables.HEADS && mayHaveFormat1Rows) {
            readSet.addAllRows();
        } else if (fromKey[0] == RowTables.HEADS) {
            readSet.addHeadRange(fromKey, toKey);
        } else if (fromKey[0] == RowTables.PERMANENT_REQUESTS) {
            readSet.addPermanentRecords(fromKey);
        }
        MergingVisitor.mergeRows(
                tail.listChangesInRange(fromKey, toKey, snapshot.sequence, sequence),
                merger -> snapshot.rows.scanRows(fromKey, toKey, merger),
                (key, row) -> {
                    checkTime();
                    loadedRows.countRow(row.length);
                    return visitor.visitRow(key, row);
                });
    }

    @Override
    public void prefetchRows(byte[] prefix, boolean needsAllRows) {
        if (needsAllRows) {
            loadedRows.loadPrefix(prefix);
        } else {
            loadedRows.announcePrefix(prefix);
        }
    }

    @Override
    public void checkUsage(long usedBytes) {
        loadedRows.reserveMemory(usedBytes);
        checkTime();
    }

    LoadedRows getLoadedRows() {
        return loadedRows;
    }

    /** Returns whether the tail of {@code other} has all later changes of the loaded records. */
    boolean belongsTo(ShardReplica other) {
        return replica == other && !isDetached;
    }

    /** Lets the tail free the later writes while the command is running. */
    void detachFromTail() {
        conflicts = new ConflictDetector(replica, lostHistory);
        replica.getRows().tail().addDetector(conflicts, sequence);
        isDetached = true;
        snapshot.detachableViews.remove(this);
        replica.getRows().snapshots().releaseTail(snapshot);
    }

    /** Looks the rows up again, because they may have changed while the command waited for a worker. */
    private void copyCachedRecords(List<byte[]> keys) {
        RecordReader reader = new CachedReader(replica, CachedReader.Purpose.COPY, sequence, null, MAX_COPIED_BYTES);
        try {
            for (byte[] key : keys) {
                RowKey rowKey = new RowKey(key);
                if (key[0] != RowTables.PAGES || !tryCopyCompressedPage(rowKey)) {
                    byte[] copy = reader.copyRow(key);
                    copiedRecords.put(rowKey, copy == null ? null : ByteBuffer.wrap(copy));
                }
            }
        } catch (CacheMissException e) {
            // The worker reads the remaining rows from the store.
        }
    }

    private boolean tryCopyCompressedPage(RowKey key) {
        ReplicaRows rows = replica.getRows();
        byte[] storedValue = rows.cache().copyCompressedPage(key.bytes(), key.hash());
        if (storedValue != null) {
            List<TailChange> changes = tail.listChanges(
                    key.bytes(), key.hash(), rows.applier().getAppliedSequence(), sequence, next -> next.isApplied);
            boolean endsWithApplied = !changes.isEmpty() && changes.getLast().isApplied;
            compressedPages.put(
                    key,
                    new CompressedPage(storedValue, changes.subList(0, changes.size() - (endsWithApplied ? 1 : 0))));
        }
        return storedValue != null;
    }

    private ConflictDetector detectConflicts() {
        if (conflicts == null) {
            conflicts = new ConflictDetector(replica, lostHistory);
            conflicts.setReadSet(readSet);
            replica.getRows().tail().addDetector(conflicts, sequence);
        } else {
            conflicts.setReadSet(readSet);
        }
        return conflicts;
    }

    private void checkTime() {
        if (timer != null) {
            timer.checkTime(isOrdinary && snapshot.isDelayingWrites);
        }
    }

    private void cacheNextRecords(Iterator<RowKey> keys, Runnable callback) {
        ReplicaRows rows = replica.getRows();
        long remainingBytes = replica.getContext().applyScheduler().getStepBytes();
        while (keys.hasNext() && !isDetached && !replica.isDamaged()) {
            if (remainingBytes <= 0) {
                replica.getContext().node().environment().scheduleTask(0, () -> cacheNextRecords(keys, callback));
                return;
            }
            int copiedBytes =
                    rows.cache().installRow(keys.next(), loadedRows, rows.tail().getIndex());
            remainingBytes -= 4 * TailWrite.CHANGE_OVERHEAD_BYTES + copiedBytes;
        }
        callback.run();
        closeView();
    }
}
