package io.shardgate.coordinator.state;

import io.shardgate.core.message.MoveMessage.SequenceRange;
import java.util.List;

/** The sequences that one owner of a shard has used: those up to {@code sequence}, except {@code lostRanges}. */
public record ShardHistory(List<SequenceRange> lostRanges, long sequence) {
    /**
     * Returns whether this history has continued where {@code other} was restarted and then written or moved. That is never so
     * for a history that a forced recovery has kept since.
     */
    public boolean hasDivergedFrom(ShardHistory other) {
        List<SequenceRange> otherRanges = other.listRangesAbsentFrom(this);
        return !otherRanges.isEmpty()
                && otherRanges.getFirst().isRestart()
                && otherRanges.getFirst().first() <= findContinuation(other)
                && listRangesAbsentFrom(other).stream().allMatch(SequenceRange::isRestart);
    }

    /**
     * Returns whether the two histories have diverged, and by the clocks {@code other} began later. If the earlier one was used again
     * after that, a second restore may have brought it back. The group that was added last then loses, because a backup may lack it.
     */
    public boolean isAbandonedBy(ShardHistory other, boolean hasHigherGroupId) {
        return hasDivergedFrom(other)
                && ((hasResumedAfter(other) || other.hasResumedAfter(this))
                        ? hasHigherGroupId
                        : findContinuation(other) < other.findContinuation(this));
    }

    private boolean hasResumedAfter(ShardHistory other) {
        long otherContinuation = other.findContinuation(this);
        return listRangesAbsentFrom(other).stream()
                .skip(1)
                .anyMatch(range -> range.first() <= otherContinuation && otherContinuation <= range.last());
    }

    private long findContinuation(ShardHistory other) {
        List<SequenceRange> ownRanges = listRangesAbsentFrom(other);
        return ownRanges.isEmpty() ? sequence : ownRanges.getFirst().last() + 1;
    }

    private List<SequenceRange> listRangesAbsentFrom(ShardHistory other) {
        return lostRanges.stream()
                .filter(range -> !other.lostRanges.contains(range))
                .toList();
    }
}
