package io.shardgate.storage.shard;

import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.row.LostHistory;
import io.shardgate.protocol.FoldedSequences;
import java.util.Comparator;
import java.util.List;

/**
 * The sequences that the forced recoveries and restarts of a shard have skipped, oldest first. Each failover adds a range, so a command visits
 * only those after its own sequence, and those of forced recoveries. See journal/cost-of-history.md.
 */
public final class LostRanges implements LostHistory {
    private final List<SequenceRange> ranges;

    /** Only a forced recovery refuses the sequences of kept writes. */
    private final List<SequenceRange> rangesWithRefusedWrites;

    /** {@code ranges} may combine several lists, in any order. */
    public LostRanges(List<SequenceRange> ranges) {
        this.ranges = ranges.stream()
                .sorted(Comparator.comparingLong(SequenceRange::last))
                .toList();
        this.rangesWithRefusedWrites = ranges.stream()
                .filter(range -> range.firstRefused() < range.first())
                .toList();
    }

    /** Returns whether a token with {@code sequence} may stand for a write that is lost. {@code ranges} must be in order. */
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
        for (int i = ranges.size() - 1; i >= 0 && sequence <= ranges.get(i).last(); i--) {
            if (!ranges.get(i).isRestart() || ranges.get(i).first() <= sequence) {
                return true;
            }
        }
        return false;
    }

    /** Maps the versions from {@code firstRefused} to the end of the skipped range, which no history has reached. */
    @Override
    public long translateVersion(long storedVersion) {
        for (int i = 0; i < rangesWithRefusedWrites.size(); i++) {
            SequenceRange range = rangesWithRefusedWrites.get(i);
            if (range.firstRefused() <= storedVersion && storedVersion < range.first()) {
                return storedVersion + range.last() + 1 - range.first();
            }
        }
        return storedVersion;
    }
}
