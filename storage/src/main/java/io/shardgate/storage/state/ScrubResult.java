package io.shardgate.storage.state;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.topology.ShardDispute;
import io.shardgate.core.topology.ShardDispute.Decision;
import io.shardgate.core.topology.ShardDispute.StoreContent;
import io.shardgate.storage.log.ControlEntry.ScrubEnd;
import org.jspecify.annotations.Nullable;

/**
 * A dispute ends only when a scrub finds, on all three members, the content that an operator has chosen. This record holds what the scrubs of a
 * shard in its present group have found. Release 0.2.0 also used tag 3.
 *
 * @param timeMillis when three digests were last equal, or 0
 * @param isDisputed a scrub found different digests without a majority of independent stores, and that dispute has not ended
 * @param differenceIndex the log index of the last ScrubEnd if its digests differ, or 0
 * @param lastDifferenceIndex the last {@code differenceIndex} other than 0, which tells the backup to replace its checkpoint
 * @param changeIndex the log index at which {@code isDisputed} or {@code decision} last changed, or 0
 * @param decision that of the open dispute, or of the last one that has ended
 */
public record ScrubResult(
        @Tag(1) long timeMillis,
        @Tag(2) boolean isDisputed,
        @Tag(4) long differenceIndex,
        @Tag(5) long changeIndex,

        @Tag(value = 72, level = ShardDispute.DECISION_FORMAT_LEVEL) @Nullable
        Decision decision,

        @Tag(73) long lastDifferenceIndex) {
    static final ScrubResult NONE = new ScrubResult(0, false, 0, 0, null, 0);

    private static final int MEMBER_COUNT = 3;

    /** {@code sequence} is that of the shard at {@code index}. */
    ScrubResult applyScrubEnd(ScrubEnd entry, long index, long sequence) {
        long distinctCount = entry.digests().stream().distinct().count();
        long newDifferenceIndex = distinctCount == 1 ? 0 : index;
        long lastIndex = Math.max(lastDifferenceIndex, newDifferenceIndex);
        if (!isDisputed) {
            return distinctCount == MEMBER_COUNT || entry.hasCopiedMajority() || entry.requiresDecision()
                    ? new ScrubResult(timeMillis, true, newDifferenceIndex, index, null, lastIndex)
                    : new ScrubResult(
                            distinctCount == 1 ? entry.timeMillis() : timeMillis,
                            false,
                            newDifferenceIndex,
                            changeIndex,
                            decision,
                            lastIndex);
        }
        boolean hasChosenContent = decision != null
                && decision.content().sequence() == sequence
                && entry.digests().contains(decision.content().digest());
        if (distinctCount == 1 && (hasChosenContent || !entry.requiresDecision())) {
            return new ScrubResult(entry.timeMillis(), false, 0, index, decision, lastIndex);
        } else if (decision != null && !hasChosenContent) {
            return new ScrubResult(timeMillis, true, newDifferenceIndex, index, null, lastIndex);
        }
        return new ScrubResult(timeMillis, true, newDifferenceIndex, changeIndex, decision, lastIndex);
    }

    /** Returns what the backup needs after the shard has left the group. */
    ScrubResult retainLastDifference() {
        return new ScrubResult(0, false, 0, 0, null, lastDifferenceIndex);
    }

    ScrubResult applyDecision(Decision newDecision, long index) {
        return isDisputed
                ? new ScrubResult(timeMillis, true, differenceIndex, index, newDecision, lastDifferenceIndex)
                : this;
    }

    /** Returns whether a dispute has ended in favor of other rows than {@code content}, which the ScrubEnd at {@code scrubIndex} found. */
    boolean hasRejected(StoreContent content, long scrubIndex) {
        return !isDisputed
                && decision != null
                && scrubIndex < changeIndex
                && content.sequence() == decision.content().sequence()
                && !content.equals(decision.content());
    }
}
