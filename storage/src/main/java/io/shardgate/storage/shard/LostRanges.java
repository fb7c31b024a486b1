package io.shardgate.storage.shard;

import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.row.LostHistory;
import java.util.List;

/** The sequences that the forced recoveries of a shard have skipped, oldest first. */
public record LostRanges(List<SequenceRange> ranges) implements LostHistory {
    public LostRanges {
        ranges = List.copyOf(ranges);
    }

    /** Returns whether a token with {@code sequence} may stand for a write that is lost. It does not allocate. */
    public static boolean isSequenceLost(List<SequenceRange> ranges, long sequence) {
        for (int i = 0; i < ranges.size(); i++) {
            if (ranges.get(i).firstRefused() <= sequence
                    && sequence <= ranges.get(i).last()) {
                return true;
            }
        }
        return false;
    }

    public static boolean isSequenceSkipped(List<SequenceRange> ranges, long sequence) {
        return ranges.stream().anyMatch(range -> range.first() <= sequence && sequence <= range.last());
    }

    @Override
    public boolean hasLossAfter(long sequence) {
        return !ranges.isEmpty() && sequence <= ranges.getLast().last();
    }

    /** Maps the versions from {@code firstRefused} to the end of the skipped range, which no history has reached. */
    @Override
    public long translateVersion(long storedVersion) {
        for (int i = 0; i < ranges.size(); i++) {
            SequenceRange range = ranges.get(i);
            if (range.firstRefused() <= storedVersion && storedVersion < range.first()) {
                return storedVersion + range.last() + 1 - range.first();
            }
        }
        return storedVersion;
    }
}
