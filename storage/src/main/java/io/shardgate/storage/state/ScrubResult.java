package io.shardgate.storage.state;

import io.shardgate.core.codec.Tag;
import io.shardgate.storage.log.ControlEntry.ScrubEnd;

/**
 * What the scrubs of a shard in its present group have found.
 *
 * @param timeMillis when three digests were last equal, or 0
 * @param isMismatched the last scrub found different digests without a majority of independent stores
 */
public record ScrubResult(@Tag(1) long timeMillis, @Tag(2) boolean isMismatched) {
    static final ScrubResult NONE = new ScrubResult(0, false);

    ScrubResult applyEntry(ScrubEnd entry) {
        long distinctCount = entry.digests().stream().distinct().count();
        return new ScrubResult(
                distinctCount == 1 ? entry.timeMillis() : timeMillis,
                distinctCount == entry.digests().size() || entry.hasCopiedMajority());
    }
}
