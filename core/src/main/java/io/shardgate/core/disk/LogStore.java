package io.shardgate.core.disk;

import io.shardgate.core.message.ReplicationMessage.LogEntry;
import java.util.List;

/**
 * The replicated log on disk. Indexes start at 1. One thread calls the methods that change the log's end; {@link #readEntries}
 * and {@link #discardBefore} may run concurrently with it and with each other.
 */
public interface LogStore {
    /** Returns the index of the first retained entry; the last index + 1 if there is none. */
    long getFirstIndex();

    long getLastIndex();

    /** Appends entries after the last index. They are durable when the call returns; a crash keeps any prefix. */
    void appendEntries(List<LogEntry> entries);

    /**
     * Returns consecutive entries from {@code firstIndex}, up to about {@code maxBytes} and at least one. Returns none
     * if that index is not in the log.
     */
    List<LogEntry> readEntries(long firstIndex, int maxBytes);

    /** Durably removes the entries after {@code index}. */
    void truncateAfter(long index);

    /** Allows the entries before {@code index} to be deleted. Any suffix of them may remain. */
    void discardBefore(long index);

    /** Makes later entries go to another file, and makes {@link #discardBefore} delete the present files instead of reusing them. */
    default void rotateFiles() {}

    /** Allows files that only releases which support {@code formatLevel} can read. */
    default void raiseFormatLevel(int formatLevel) {}

    /** Frees the space of the discarded entries before it returns, even if that delays other writes to the device. */
    void reclaimSpace();

    /** Returns about how much space the entries from {@code fromIndex}, inclusive, to {@code toIndex}, exclusive, take. */
    long measureBytes(long fromIndex, long toIndex);

    /** Durably removes all entries; the next one has {@code nextIndex}. A crash leaves a prefix of the old log. */
    void resetLog(long nextIndex);
}
