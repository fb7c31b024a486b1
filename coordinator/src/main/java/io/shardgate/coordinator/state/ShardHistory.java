package io.shardgate.coordinator.state;

import io.shardgate.core.message.MoveMessage.SequenceRange;
import java.util.List;

/** The sequences that one owner of a shard has used: those up to {@code sequence}, except {@code lostRanges}. */
public record ShardHistory(List<SequenceRange> lostRanges, long sequence) {
    /**
     * Returns whether a restart of {@code other} has skipped the point at which this history continued. {@code other} is then
     * a restored backup that has since been written to or moved. A history that a forced recovery has kept is never abandoned.
     */
    public boolean isAbandonedBy(ShardHistory other) {
        List<SequenceRange> ownRanges = listRangesAbsentFrom(other);
        List<SequenceRange> otherRanges = other.listRangesAbsentFrom(this);
        if (otherRanges.isEmpty() || !ownRanges.stream().allMatch(SequenceRange::isRestart)) {
            return false;
        }
        SequenceRange skipped = otherRanges.getFirst();
        long usedSequence =
                ownRanges.isEmpty() ? sequence : ownRanges.getFirst().last() + 1;
        return skipped.isRestart() && skipped.first() <= usedSequence && usedSequence <= skipped.last();
    }

    private List<SequenceRange> listRangesAbsentFrom(ShardHistory other) {
        return lostRanges.stream()
                .filter(range -> !other.lostRanges.contains(range))
                .toList();
    }
}
