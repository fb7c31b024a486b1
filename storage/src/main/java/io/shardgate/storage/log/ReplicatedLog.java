package io.shardgate.storage.log;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.disk.LogStore;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.core.message.ReplicationMessage.TermStart;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.core.topology.LogPosition;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.runtime.PeakDuration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A member's log. Entries are appended in memory, submitted to the disk in batches, and then durable. The newest
 * entries stay in memory, including all that this process appended and that are uncommitted or not durable. Those of an
 * earlier process are on the disk only.
 */
public final class ReplicatedLog {
    private static final int ENTRY_OVERHEAD_BYTES = 48;
    private static final int MIN_CACHED_BYTES = 256 << 10;
    private static final int MAX_MARK_INTERVAL_BYTES = 1 << 20;

    /** A submitted batch. A truncation lowers {@code lastIndex}. */
    private static final class Batch {
        private long lastIndex;
    }

    private final NodeContext context;
    private final LogStore store;
    private final ContinuityRecorder continuity;
    private final LogPositions positions;
    private final ArrayDeque<Batch> submittedBatches = new ArrayDeque<>();
    private final LongConsumer syncTimer;
    private final PeakDuration syncDuration = new PeakDuration();
    private final DelayInjector<Runnable> syncDelay;
    private TermHistory terms = new TermHistory(List.of());
    private Runnable durabilityListener = () -> {};
    /** A ring buffer of the entries from {@code firstCachedIndex} to {@code lastIndex}. */
    private @Nullable LogEntry[] cachedEntries = new LogEntry[256];

    private long cachedBytes;
    private long firstCachedIndex;
    private long neededIndex = Long.MAX_VALUE;
    private long firstIndex;
    private long lastIndex;
    private long submittedIndex;
    private long durableIndex;
    private int storeFormatLevel;

    /** Continues the durable log after {@code index}; {@link #restoreEntry} adds the entries that follow it. */
    public ReplicatedLog(
            NodeContext context,
            LogStore store,
            ContinuityRecorder continuity,
            long index,
            List<TermStart> termStarts) {
        this.context = context;
        this.store = store;
        this.continuity = continuity;
        this.syncDelay = new DelayInjector<>(context, Runnable::run);
        this.positions = new LogPositions(Math.clamp(
                Math.min(
                        context.settings().retainedLogBytes() / 32,
                        context.disk().getVolumeSpace().totalBytes() / 256),
                1,
                MAX_MARK_INTERVAL_BYTES));
        this.syncTimer = context.getMetrics().createTimer("shardgate_log_sync_seconds", "Append and sync of a batch");
        context.getMetrics()
                .registerGauge("shardgate_log_cache_bytes", "Size of the log entries in memory", () -> cachedBytes);
        startAfter(index, termStarts);
        firstIndex = store.getFirstIndex();
        positions.recordStoredEntries(store, firstIndex, store.getLastIndex() + 1);
        // The store deletes whole segments, so it can begin with discarded entries whose terms are no longer known. No
        // other log can be matched there, and the peers rely on this log to continue theirs from firstIndex.
        long firstTermIndex = termStarts.isEmpty() ? 0 : termStarts.getFirst().index();
        if (firstTermIndex > 1 && firstTermIndex >= firstIndex) {
            advanceFirstIndex(firstTermIndex + 1);
        }
    }

    public static int getSizeBytes(LogEntry entry) {
        return entry.payload().length + ENTRY_OVERHEAD_BYTES;
    }

    /** Accounts for an entry that is on the disk already. Called in index order during recovery. */
    public void restoreEntry(long index, LogEntry entry) {
        if (index > lastIndex) {
            terms.recordEntry(entry.term(), index);
            continueAfter(index);
        }
    }

    /** Sets the function that runs each time a batch becomes durable. */
    public void setDurabilityListener(Runnable listener) {
        durabilityListener = listener;
    }

    public long getFirstIndex() {
        return firstIndex;
    }

    public long getLastIndex() {
        return lastIndex;
    }

    public long getLastTerm() {
        return terms.getTerm(lastIndex);
    }

    public long getSubmittedIndex() {
        return submittedIndex;
    }

    public long getDurableIndex() {
        return durableIndex;
    }

    public TermHistory getTerms() {
        return terms;
    }

    public boolean isWriting() {
        return !submittedBatches.isEmpty();
    }

    public long getBytesFrom(long index) {
        return positions.getBytesFrom(index);
    }

    public LogBudget getBudget() {
        return new LogBudget(context.settings(), context.disk().getVolumeSpace(), getBytesFrom(0));
    }

    public long findIndexBeforeEnd(long byteCount) {
        return positions.findIndexBeforeEnd(byteCount);
    }

    /** Appends in memory, and returns the entry's index. */
    public long appendEntry(LogEntry entry) {
        if (entry.term() < getLastTerm()) {
            throw new IllegalStateException("an entry of term=" + entry.term() + " cannot follow lastTerm="
                    + getLastTerm() + " at lastIndex=" + lastIndex);
        }
        if (lastIndex + 1 - firstCachedIndex == cachedEntries.length) {
            @Nullable LogEntry[] larger = new LogEntry[cachedEntries.length * 2];
            for (long index = firstCachedIndex; index <= lastIndex; index++) {
                larger[(int) index & (larger.length - 1)] = getEntry(index);
            }
            cachedEntries = larger;
        }
        lastIndex++;
        cachedEntries[getSlot(lastIndex)] = entry;
        cachedBytes += getSizeBytes(entry);
        terms.recordEntry(entry.term(), lastIndex);
        positions.recordEntry(lastIndex, getSizeBytes(entry));
        return lastIndex;
    }

    public boolean isCached(long index) {
        return index >= firstCachedIndex;
    }

    /** Returns an entry that is in memory. */
    public LogEntry getEntry(long index) {
        if (index < firstCachedIndex || index > lastIndex) {
            throw new IllegalStateException("index=" + index + " is outside " + firstCachedIndex + ".." + lastIndex);
        }
        return requireNonNull(cachedEntries[getSlot(index)]);
    }

    /** Returns entries in memory from {@code fromIndex} to at most {@code toIndex}, ending after {@code maxBytes}. */
    public List<LogEntry> listEntries(long fromIndex, long toIndex, long maxBytes) {
        List<LogEntry> entries = new ArrayList<>((int) Math.clamp(toIndex - fromIndex + 1, 0, 1024));
        long byteCount = 0;
        for (long index = fromIndex; index <= toIndex && byteCount < maxBytes; index++) {
            LogEntry entry = getEntry(index);
            entries.add(entry);
            byteCount += getSizeBytes(entry);
        }
        return entries;
    }

    /** Reads entries that are not in memory. The list is empty if they were discarded. */
    public void readFromDisk(long fromIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
        long maxCount = firstCachedIndex - fromIndex;
        context.environment()
                .runBlocking(
                        WorkerLane.READ,
                        () -> store.readEntries(fromIndex, maxBytes),
                        entries -> callback.accept(entries.subList(0, (int) Math.min(entries.size(), maxCount))));
    }

    /** Submits the appended entries to the disk as one batch. */
    public void submitBatch() {
        if (submittedIndex == lastIndex) {
            return;
        }
        List<LogEntry> entries = listEntries(submittedIndex + 1, lastIndex, Long.MAX_VALUE);
        Batch batch = new Batch();
        batch.lastIndex = lastIndex;
        submittedIndex = lastIndex;
        submittedBatches.add(batch);
        long startNanos = context.getNanoTime();
        Runnable recordWrite = prepareRecordWrite();
        Runnable append = () -> {
            store.appendEntries(entries);
            recordWrite.run();
        };
        runSync(append, () -> {
            syncTimer.accept(context.getNanoTime() - startNanos);
            durableIndex = Math.max(durableIndex, submittedBatches.remove().lastIndex);
            durabilityListener.run();
        });
    }

    /** Runs {@code callback} once the present log, and every earlier task of the log lane, is durable. */
    public void syncLog(Runnable callback) {
        submitBatch();
        runSync(() -> {}, callback);
    }

    public PeakDuration getSyncDuration() {
        return syncDuration;
    }

    /** Fault injection: each sync ends {@code delayNanos} later. */
    public void setSyncDelayNanos(long delayNanos) {
        syncDelay.setDelayNanos(delayNanos);
    }

    /** Removes the entries after {@code index}, which must not include one up to {@code commitIndex}. */
    public void truncateAfter(long index, long commitIndex) {
        if (index < commitIndex) {
            throw new IllegalStateException(
                    "cannot truncate after index=" + index + ", below commitIndex=" + commitIndex);
        }
        for (; lastIndex > index && isCached(lastIndex); lastIndex--) {
            evictEntry(lastIndex);
        }
        lastIndex = Math.min(lastIndex, index);
        firstCachedIndex = Math.min(firstCachedIndex, lastIndex + 1);
        terms.truncateAfter(index);
        positions.truncateAfter(index);
        if (submittedIndex > index) {
            submittedIndex = index;
            durableIndex = Math.min(durableIndex, index);
            submittedBatches.forEach(batch -> batch.lastIndex = Math.min(batch.lastIndex, index));
            context.runBlocking(WorkerLane.LOG, prepareRecordWrite(), () -> {});
            context.runBlocking(WorkerLane.LOG, () -> store.truncateAfter(index), () -> {});
        }
    }

    /** Must precede the write of a snapshot that replaces the log, because a start after that write discards the log. */
    public void prepareReset() {
        context.runBlocking(WorkerLane.LOG, continuity.prepareSuspension(), () -> {});
    }

    /** Replaces the log by an empty one that continues after a durable snapshot at {@code index}. */
    public void resetAfter(long index, List<TermStart> termStarts) {
        submittedBatches.forEach(batch -> batch.lastIndex = 0);
        positions.truncateAfter(0);
        Arrays.fill(cachedEntries, null);
        cachedBytes = 0;
        startAfter(index, termStarts);
        context.runBlocking(WorkerLane.LOG, () -> store.resetLog(index + 1), () -> {});
        context.runBlocking(WorkerLane.LOG, prepareRecordWrite(), () -> {});
    }

    /** Returns the first index to keep for a follower that needs the log from {@code neededIndex}. */
    public long limitFollowerPin(long neededIndex) {
        return Math.max(neededIndex, findIndexBeforeEnd(getBudget().getFollowerPinBytes()));
    }

    /** Keeps the entries from {@code index} in memory, within the configured bytes, for a follower that lacks them. */
    public void setNeededIndex(long index) {
        neededIndex = index;
    }

    /**
     * Evicts committed, durable entries from memory early, so that the garbage collector need not copy them. Those after
     * {@code effectiveIndex} have yet to take effect, and stay within the configured bytes.
     */
    public void trimCache(long effectiveIndex, long commitIndex) {
        long limitIndex = Math.min(commitIndex, durableIndex);
        long firstNeededIndex = Math.min(neededIndex, effectiveIndex + 1);
        long maxBytes = context.settings().logCacheBytes();
        long minBytes = Math.min(maxBytes, MIN_CACHED_BYTES);
        while (firstCachedIndex <= limitIndex
                && cachedBytes > (firstCachedIndex < firstNeededIndex ? minBytes : maxBytes)) {
            evictEntry(firstCachedIndex);
            firstCachedIndex++;
        }
    }

    /** Deletes the entries before {@code index}, which a saved group state covers. */
    public void discardBefore(long index) {
        if (index > firstIndex) {
            advanceFirstIndex(index);
            context.runBlocking(WorkerLane.MAINTENANCE, () -> store.discardBefore(index), () -> {});
        }
    }

    /** See {@link LogStore#rotateFiles}. */
    public void rotateFiles() {
        context.runBlocking(WorkerLane.LOG, store::rotateFiles, () -> {});
    }

    /** See {@link LogStore#raiseFormatLevel}. The group has committed {@code formatLevel}. */
    public void raiseFormatLevel(int formatLevel) {
        if (formatLevel > storeFormatLevel) {
            storeFormatLevel = formatLevel;
            context.runBlocking(WorkerLane.LOG, () -> store.raiseFormatLevel(formatLevel), () -> {});
        }
    }

    /** Like {@link #discardBefore}, but frees the space on the calling thread, during recovery. */
    public void reclaimSpaceBefore(long index) {
        if (index > firstIndex) {
            advanceFirstIndex(index);
            store.discardBefore(index);
        }
        store.reclaimSpace();
    }

    /** Keeps the terms, which tell the receiver of a snapshot which entries of its own log have committed. */
    private void advanceFirstIndex(long index) {
        firstIndex = index;
        positions.discardBefore(index);
    }

    private Runnable prepareRecordWrite() {
        return continuity.prepareLogEndWrite(new LogPosition(terms.getTerm(submittedIndex), submittedIndex));
    }

    private void runSync(Runnable task, Runnable callback) {
        syncDuration.recordStart(context.getNanoTime());
        context.environment()
                .runBlocking(
                        WorkerLane.LOG,
                        () -> {
                            task.run();
                            return context.getNanoTime();
                        },
                        // The wait for a busy event loop says nothing about the disk.
                        endNanos -> syncDelay.submitEvent(() -> {
                            syncDuration.recordEnd(endNanos + syncDelay.getDelayNanos());
                            callback.run();
                        }));
    }

    private void startAfter(long index, List<TermStart> termStarts) {
        terms = new TermHistory(termStarts);
        firstIndex = index + 1;
        continueAfter(index);
    }

    /** Makes {@code index} the durable end of the log. No entry is in memory. */
    private void continueAfter(long index) {
        firstCachedIndex = index + 1;
        lastIndex = index;
        submittedIndex = index;
        durableIndex = index;
    }

    private void evictEntry(long index) {
        cachedBytes -= getSizeBytes(getEntry(index));
        cachedEntries[getSlot(index)] = null;
    }

    private int getSlot(long index) {
        return (int) index & (cachedEntries.length - 1);
    }
}
