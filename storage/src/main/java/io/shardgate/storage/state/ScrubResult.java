package io.shardgate.storage.state;

import io.shardgate.core.codec.Tag;
import io.shardgate.storage.log.ControlEntry.ScrubEnd;
import java.util.List;

/**
 * What the scrubs of a shard in its present group have found.
 *
 * @param timeMillis when three digests were last equal, or 0
 * @param isMismatched a scrub found different digests without a majority of independent stores, and that dispute has not ended
 * @param disputedDiskIds the members' disks when the dispute began
 * @param differenceIndex the log index of the last ScrubEnd if its digests differ, or 0
 */
public record ScrubResult(
        @Tag(1) long timeMillis,
        @Tag(2) boolean isMismatched,
        @Tag(3) List<Long> disputedDiskIds,
        @Tag(4) long differenceIndex) {
    static final ScrubResult NONE = new ScrubResult(0, false, List.of(), 0);

    /**
     * Returns whether {@code diskIds} lacks exactly one of the three disputed disks. A disk failure does that too, so only a second rebuild shows
     * that an operator has chosen a store.
     */
    public boolean needsSecondRebuild(List<Long> diskIds) {
        return disputedDiskIds.stream().filter(diskIds::contains).count() == 2;
    }

    ScrubResult applyEntry(ScrubEnd entry, long index) {
        long distinctCount = entry.digests().stream().distinct().count();
        long newDifferenceIndex = distinctCount == 1 ? 0 : index;
        // A member of an earlier release reports neither its disk nor its copies.
        boolean mayHaveUnreportedCopy = entry.diskIds().size() < entry.digests().size();
        boolean continuesDispute =
                isMismatched && (distinctCount == 1 ? needsSecondRebuild(entry.diskIds()) : mayHaveUnreportedCopy);
        if (continuesDispute || distinctCount == entry.digests().size() || entry.hasCopiedMajority()) {
            return new ScrubResult(
                    timeMillis, true, isMismatched ? disputedDiskIds : entry.diskIds(), newDifferenceIndex);
        }
        return new ScrubResult(
                distinctCount == 1 ? entry.timeMillis() : timeMillis, false, List.of(), newDifferenceIndex);
    }
}
