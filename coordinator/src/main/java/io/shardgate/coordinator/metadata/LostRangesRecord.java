package io.shardgate.coordinator.metadata;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What forced recoveries know of one shard.
 *
 * @param lostRanges the sequences that they have skipped, oldest first
 * @param bestCopy the best copy that the latest one has found
 * @param unprovenSequence that of the last copy that was taken from a directory of unknown history, or 0
 */
@Tag(11)
public record LostRangesRecord(
        @Tag(1) int shardId,
        @Tag(2) List<SequenceRange> lostRanges,
        @Tag(3) @Nullable KnownCopy bestCopy,
        @Tag(4) long unprovenSequence)
        implements StoredMetadata.Entry {
    public record KnownCopy(@Tag(1) String holderId, @Tag(2) long sequence) {}

    @Override
    public String getKey() {
        return "lost-ranges-" + shardId;
    }
}
