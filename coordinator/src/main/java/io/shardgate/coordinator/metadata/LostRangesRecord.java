package io.shardgate.coordinator.metadata;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import java.util.List;

/** The sequences that forced recoveries have skipped in a shard, oldest first. */
@Tag(11)
public record LostRangesRecord(@Tag(1) int shardId, @Tag(2) List<SequenceRange> lostRanges)
        implements StoredMetadata.Entry {
    @Override
    public String getKey() {
        return "lost-ranges-" + shardId;
    }
}
