package io.shardgate.storage.state;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.message.RepairMessage.ShardDispute;
import io.shardgate.storage.log.ControlEntry.ScrubEnd;
import java.util.List;

/**
 * What the scrubs of a shard in its present group have found.
 *
 * @param timeMillis when three digests were last equal, or 0
 * @param isMismatched a scrub found different digests without a majority of independent stores, and that dispute has not ended
 * @param disputedDiskIds the members' disks when the dispute began. A member of an earlier release is added after its upgrade, so the list is
 *     empty while only that release has observed the mismatch
 * @param differenceIndex the log index of the last ScrubEnd if its digests differ, or 0
 * @param verdictIndex the last log index at which a dispute was found open, or a ScrubEnd proved that there is none; or 0
 */
public record ScrubResult(
        @Tag(1) long timeMillis,
        @Tag(2) boolean isMismatched,
        @Tag(3) List<Long> disputedDiskIds,
        @Tag(4) long differenceIndex,
        @Tag(5) long verdictIndex) {
    static final ScrubResult NONE = new ScrubResult(0, false, List.of(), 0, 0);

    private static final int MEMBER_COUNT = 3;

    /** Returns {@link ScrubEnd#disputedDiskIds} for a scrub on {@code diskIds}, which replace an incomplete list. */
    public List<Long> selectDisputedDiskIds(List<Long> diskIds) {
        return isMismatched && disputedDiskIds.size() < MEMBER_COUNT ? diskIds : disputedDiskIds;
    }

    /** The verdict of an entry with three disks depends only on that entry, so members that knew different disputes agree again. */
    ScrubResult applyEntry(ScrubEnd entry, long index) {
        long distinctCount = entry.digests().stream().distinct().count();
        long newDifferenceIndex = distinctCount == 1 ? 0 : index;
        // A member of an earlier release reports neither its disk nor its copies.
        boolean isComplete = entry.diskIds().size() == MEMBER_COUNT;
        boolean isResolvedByEarlierRelease =
                disputedDiskIds.isEmpty() && entry.diskIds().isEmpty() && distinctCount == 1;
        if (isComplete ? continuesDispute(entry, distinctCount) : isMismatched && !isResolvedByEarlierRelease) {
            return new ScrubResult(
                    timeMillis,
                    true,
                    isComplete ? entry.disputedDiskIds() : disputedDiskIds,
                    newDifferenceIndex,
                    index);
        } else if (distinctCount == MEMBER_COUNT || entry.hasCopiedMajority()) {
            return new ScrubResult(timeMillis, true, entry.diskIds(), newDifferenceIndex, index);
        }
        return new ScrubResult(
                distinctCount == 1 ? entry.timeMillis() : timeMillis,
                false,
                List.of(),
                newDifferenceIndex,
                isComplete ? index : verdictIndex);
    }

    /** A dispute without disks may come from the replay of a mismatch that an earlier release has resolved, and is ignored. */
    ScrubResult mergeDispute(ShardDispute dispute) {
        boolean isNewer = dispute.verdictIndex() == verdictIndex
                ? dispute.diskIds().size() > disputedDiskIds.size()
                : dispute.verdictIndex() > verdictIndex;
        return isNewer && !dispute.diskIds().isEmpty() && disputedDiskIds.size() < MEMBER_COUNT
                ? new ScrubResult(timeMillis, true, dispute.diskIds(), differenceIndex, dispute.verdictIndex())
                : this;
    }

    /**
     * The failure of one member can replace the only correct store by a copy of a wrong one. Only the rebuild of two members shows that an
     * operator has chosen a store.
     */
    private static boolean continuesDispute(ScrubEnd entry, long distinctCount) {
        long keptDiskCount = entry.disputedDiskIds().stream()
                .filter(entry.diskIds()::contains)
                .count();
        return !entry.disputedDiskIds().isEmpty() && (distinctCount > 1 || keptDiskCount > 1);
    }
}
