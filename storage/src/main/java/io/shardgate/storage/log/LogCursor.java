package io.shardgate.storage.log;

import io.shardgate.core.message.ReplicationMessage.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads committed entries in ascending order without blocking. It holds one batch of those that are on the disk only. */
public final class LogCursor {
    private static final int READ_BYTES = 256 << 10;

    private final ReplicatedLog log;
    private final Runnable readListener;
    private List<LogEntry> batch = List.of();
    private long batchIndex;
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
            batch = List.of();
            return log.getEntry(index);
        } else if (index >= batchIndex && index < batchIndex + batch.size()) {
            return batch.get((int) (index - batchIndex));
        } else if (index < log.getFirstIndex()) {
            throw new IllegalStateException(
                    "index=" + index + " is before the log's firstIndex=" + log.getFirstIndex());
        } else if (!isReading) {
            isReading = true;
            log.readFromDisk(index, READ_BYTES, entries -> {
                isReading = false;
                batchIndex = index;
                batch = entries.subList(0, (int) Math.min(entries.size(), commitIndex + 1 - index));
                readListener.run();
            });
        }
        return null;
    }
}
