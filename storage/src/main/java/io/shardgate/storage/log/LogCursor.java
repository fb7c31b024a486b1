package io.shardgate.storage.log;

import io.shardgate.core.message.ReplicationMessage.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads committed entries in ascending order without blocking. Of those that are on the disk only, it holds one batch, and with
 * read-ahead also the next one.
 */
public final class LogCursor {
    private static final int READ_BYTES = 256 << 10;
    private static final int READ_AHEAD_BYTES = 1 << 20;

    private record Batch(long firstIndex, List<LogEntry> entries) {
        static final Batch EMPTY = new Batch(0, List.of());

        long getEndIndex() {
            return firstIndex + entries.size();
        }

        boolean containsIndex(long index) {
            return index >= firstIndex && index < getEndIndex();
        }
    }

    private final ReplicatedLog log;
    private final Runnable readListener;
    private Batch batch = Batch.EMPTY;
    private Batch nextBatch = Batch.EMPTY;
    private boolean isReading;

    /** {@code readListener} runs when a batch has been read from the disk. */
    public LogCursor(ReplicatedLog log, Runnable readListener) {
        this.log = log;
        this.readListener = readListener;
    }

    /**
     * Returns the entry at {@code index}, or null while it is being read. Entries after {@code commitIndex} may still be
     * replaced, so they are not read ahead.
     */
    public @Nullable LogEntry findEntry(long index, long commitIndex) {
        if (log.isCached(index)) {
            batch = Batch.EMPTY;
            nextBatch = Batch.EMPTY;
            return log.getEntry(index);
        } else if (nextBatch.containsIndex(index)) {
            batch = nextBatch;
            nextBatch = Batch.EMPTY;
        }
        if (batch.containsIndex(index)) {
            return batch.entries.get((int) (index - batch.firstIndex));
        } else if (index < log.getFirstIndex()) {
            throw new IllegalStateException(
                    "index=" + index + " is before the log's firstIndex=" + log.getFirstIndex());
        }
        startRead(index, commitIndex, READ_BYTES);
        return null;
    }

    /** Starts to read the batch after the current one, so that the disk works while the caller consumes entries. */
    void readAhead(long commitIndex) {
        long index = batch.getEndIndex();
        if (!batch.entries.isEmpty() && nextBatch.entries.isEmpty() && index <= commitIndex && !log.isCached(index)) {
            startRead(index, commitIndex, READ_AHEAD_BYTES);
        }
    }

    private void startRead(long index, long commitIndex, int maxBytes) {
        if (!isReading) {
            isReading = true;
            log.readFromDisk(index, maxBytes, entries -> {
                isReading = false;
                nextBatch =
                        new Batch(index, entries.subList(0, (int) Math.min(entries.size(), commitIndex + 1 - index)));
                readListener.run();
            });
        }
    }
}
