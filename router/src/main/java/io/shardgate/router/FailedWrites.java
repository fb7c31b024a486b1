package io.shardgate.router;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The recently failed writes of a router's ordered connections, by which a connection recognizes a retry. All connections share
 * one table, so that an outage needs a bounded amount of memory.
 */
public final class FailedWrites {
    private static final int MAX_SLOT_COUNT = 32_768;
    private static final int MAX_WRITES_PER_SLOT = 16;

    /** Equal for a write and its retry. {@code contentHash} covers the request ID, or the arguments of a plain write. */
    public record WriteHash(long keyHash, long contentHash) {}

    /** The writes of one connection and slot that have failed and were not repeated, in their order. */
    public static final class SlotWrites {
        private final List<WriteHash> writeHashes = new ArrayList<>(1);

        /** For each of those, the end of the input that was received before its error was written. */
        private final List<Long> errorOffsets = new ArrayList<>(1);

        private boolean isTruncated;
        private boolean hasHoldRefusedWrite;
        /** The end in the input of the last failed write that repeats none of {@link #writeHashes}. */
        private long lastNewInputOffset;

        /** The end of the input that was received before the last error was written. */
        public long errorOffset;

        /** Until this time, a write of another key counts as the delayed rest of the pipeline. */
        public long holdEndNanos;

        public boolean hasHoldStarted;

        /** The number of refusals of all slots, or of all unsafe writes, before the first failure. */
        public int priorRefusalCount;

        /** A write that {@code wasStarted} precedes those that are still refused. */
        public void addWrite(WriteHash writeHash, long inputOffset, boolean wasStarted) {
            if (writeHashes.contains(writeHash)) {
                return;
            }
            lastNewInputOffset = Math.max(lastNewInputOffset, inputOffset);
            if (writeHashes.size() == MAX_WRITES_PER_SLOT) {
                isTruncated = true;
                writeHashes.removeLast();
                errorOffsets.removeLast();
            }
            int index = wasStarted ? 0 : writeHashes.size();
            writeHashes.add(index, writeHash);
            errorOffsets.add(index, Long.MAX_VALUE);
        }

        public void setErrorOffset(WriteHash writeHash, long offset) {
            errorOffset = offset;
            int index = writeHashes.indexOf(writeHash);
            if (index >= 0) {
                errorOffsets.set(index, offset);
            }
        }

        /**
         * Returns whether a write that follows a gap in the input ends the hold. Once the hold has refused a write, any later one
         * may follow that write in its pipeline, so none does.
         */
        public boolean admitAfterGap(WriteHash writeHash) {
            hasHoldRefusedWrite |= writeHashes.stream().noneMatch(failed -> failed.keyHash() == writeHash.keyHash());
            return !hasHoldRefusedWrite;
        }

        /**
         * Removes the oldest write and returns true, if its repetition at {@code inputOffset} was received after every error. The pipeline of a
         * retry begins after that write's error, so no write that was refused since may precede it.
         */
        public boolean removeRetriedWrite(WriteHash writeHash, long inputOffset) {
            int index = writeHashes.indexOf(writeHash);
            if (index != 0 || inputOffset <= errorOffset) {
                return false;
            } else if (lastNewInputOffset > errorOffsets.get(index)) {
                return false;
            }
            writeHashes.remove(index);
            errorOffsets.remove(index);
            return true;
        }

        public boolean isEmpty() {
            return writeHashes.isEmpty() && !isTruncated;
        }
    }

    private record Key(long connectionId, int slot) {}

    private final SequencedMap<Key, SlotWrites> writesBySlot = new LinkedHashMap<>();
    private long lastConnectionId;

    public long generateConnectionId() {
        return ++lastConnectionId;
    }

    public @Nullable SlotWrites findWrites(long connectionId, int slot) {
        return writesBySlot.get(new Key(connectionId, slot));
    }

    /** Returns a new, empty entry for {@code slot}. */
    public SlotWrites resetWrites(long connectionId, int slot) {
        SlotWrites writes = new SlotWrites();
        writesBySlot.putLast(new Key(connectionId, slot), writes);
        if (writesBySlot.size() > MAX_SLOT_COUNT) {
            writesBySlot.pollFirstEntry();
        }
        return writes;
    }

    public void removeWrites(long connectionId, int slot) {
        writesBySlot.remove(new Key(connectionId, slot));
    }
}
