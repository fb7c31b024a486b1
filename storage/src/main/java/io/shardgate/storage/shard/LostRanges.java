package io.shardgate.storage.shard;

import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.row.LostHistory;
import io.shardgate.protocol.FoldedSequences;
import java.util.List;

/** The sequences that the forced recoveries and restarts of a shard have skipped, oldest first. */
public record LostRanges(List<SequenceRange> ranges) implements LostHistory {
    public LostRanges {
        ranges = List.copyOf(ranges);
    }

    /** Returns whether a token with {@code sequence} may stand for a write that is lost.  */
    public static boolean isSequenceLost(List<SequenceRange> ranges, long sequence) {
        if (FoldedSequences.isFolded(sequence)) {
            return ranges.stream()
                    .anyMatch(range -> !range.isRestart()
                            && FoldedSequences.precedesRecovery(sequence, range.last(), range.recoveryTimeMillis()));
        }
        for (int i = ranges.size() - 1;
                i >= 0 && sequence > 0 && sequence <= ranges.get(i).last();
                i--) {
            if (ranges.get(i).firstRefused() <= sequence) {
                return true;
            }
        }
        return false;
    }

    public static boolean isSequenceSkipped(List<SequenceRange> ranges, long sequence) {
        return ranges.stream().anyMatch(range -> range.first() <= sequence && sequence <= range.last());
    }

    /** Returns how many of the sequences up to {@code sequence} were not skipped. */
    public static long countWrites(List<SequenceRange> ranges, long sequence) {
        return sequence
                - ranges.stream()
                        .filter(range -> range.last() < sequence)
                        .mapToLong(range -> range.last() + 1 - range.first())
                        .sum();
    }

    @Override
    public boolean isWriteLost(long sequence) {
        return isSequenceLost(ranges, sequence);
    }

    @Override
    public boolean hasLossAfter(long sequence) {
        return !ranges.isEmpty()
                && ranges.stream()
                        .anyMatch(
                                range -> sequence <= range.last() && (!range.isRestart() || range.first() <= sequence));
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
