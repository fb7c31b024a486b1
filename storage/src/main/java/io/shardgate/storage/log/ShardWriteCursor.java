package io.shardgate.storage.log;

import io.shardgate.core.message.ReplicationMessage.LogEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads one shard's committed writes from the group's log, in sequence order and without blocking. It works on any member. The
 * caller keeps the log from being discarded.
 */
public final class ShardWriteCursor {
    /** Bounds the time of one call in a log that holds mostly other shards' writes. */
    private static final int MAX_SCANNED_ENTRY_COUNT = 1024;

    public enum State {
        READY,
        READING_DISK,
        /** The log lacks the next write, because it was discarded or replaced by a snapshot. This state is final. */
        LOG_MISSING
    }

    private final ReplicatedLog log;
    private final LogCursor entries;
    private final int shardId;
    private State state = State.READY;
    private long nextIndex;
    private long sequence;

    /**
     * Starts after {@code sequence}, whose successor is at or after {@code fromIndex}. {@code readListener} runs when the state
     * returns from {@code READING_DISK} to {@code READY}.
     */
    public ShardWriteCursor(ReplicatedLog log, int shardId, long fromIndex, long sequence, Runnable readListener) {
        this.log = log;
        this.shardId = shardId;
        this.nextIndex = fromIndex;
        this.sequence = sequence;
        this.entries = new LogCursor(log, () -> {
            if (state == State.READING_DISK) {
                state = State.READY;
                readListener.run();
            }
        });
    }

    public State getState() {
        return state;
    }

    /** Returns a log index that no unread write precedes. */
    public long getNextIndex() {
        return nextIndex;
    }

    /** Returns the sequence of the last write that was read. */
    public long getSequence() {
        return sequence;
    }

    /**
     * Returns the payloads of the next writes, ending after {@code maxBytes}. The list can be empty although writes remain.
     *
     * @param committedSequence the shard's sequence at {@code commitIndex}
     */
    public List<byte[]> readWrites(long commitIndex, long committedSequence, long maxBytes) {
        List<byte[]> writes = new ArrayList<>();
        long byteCount = 0;
        nextIndex = Math.max(nextIndex, log.getFirstIndex());
        long endIndex = nextIndex + MAX_SCANNED_ENTRY_COUNT;
        while (state == State.READY && sequence < committedSequence && byteCount < maxBytes && nextIndex < endIndex) {
            LogEntry entry = nextIndex > commitIndex ? null : entries.findEntry(nextIndex, commitIndex);
            if (entry == null) {
                state = nextIndex > commitIndex ? State.LOG_MISSING : State.READING_DISK;
            } else if (!isUnread(entry)) {
                nextIndex++;
            } else if (ShardWrite.readPreviousSequence(entry.payload()) > sequence) {
                state = State.LOG_MISSING;
            } else {
                nextIndex++;
                sequence = ShardWrite.readSequence(entry.payload());
                byteCount += entry.payload().length;
                writes.add(entry.payload());
            }
        }
        if (sequence >= committedSequence) {
            nextIndex = commitIndex + 1;
        } else if (state == State.READY) {
            entries.readAhead(commitIndex);
        }
        return writes;
    }

    /** Returns the unread writes, uncommitted ones included, without advancing; or null if they are not all in memory. */
    public @Nullable List<byte[]> peekWrites() {
        if (state != State.READY || !log.isCached(nextIndex)) {
            return null;
        }
        List<byte[]> writes = new ArrayList<>();
        for (long index = nextIndex; index <= log.getLastIndex(); index++) {
            LogEntry entry = log.getEntry(index);
            if (isUnread(entry)) {
                writes.add(entry.payload());
            }
        }
        return writes;
    }

    private boolean isUnread(LogEntry entry) {
        return ShardWrite.isWriteOf(shardId, entry.payload()) && ShardWrite.readSequence(entry.payload()) > sequence;
    }
}
