package io.shardgate.coordinator.state;

import io.shardgate.coordinator.metadata.LostRangesRecord;
import io.shardgate.coordinator.metadata.MetadataWriter;
import io.shardgate.coordinator.metadata.StoredMetadata;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The metadata that a forced recovery needs because the disks that knew it are lost. Without it, more tokens are refused. */
public final class RecoveryRecords {

    private final MetadataWriter writer;

    private final Map<Integer, List<SequenceRange>> lostRangesByShardId = new HashMap<>();

    RecoveryRecords(MetadataWriter writer, StoredMetadata stored) {
        this.writer = writer;

        stored.lostRanges().forEach(entry -> lostRangesByShardId.put(entry.shardId(), entry.lostRanges()));
    }

    public void recordLostRanges(int shardId, List<SequenceRange> lostRanges) {
        lostRangesByShardId.put(shardId, lostRanges);
        writer.putEntry(new LostRangesRecord(shardId, lostRanges));
    }

    /** Restores the ranges of lost or outdated metadata from the shard's owner. A later recovery ends at a higher sequence. */
    public void learnLostRanges(int shardId, List<SequenceRange> reportedRanges) {
        List<SequenceRange> knownRanges = listLostRanges(shardId);
        if (!reportedRanges.isEmpty()
                && (knownRanges.isEmpty()
                        || knownRanges.getLast().last()
                                < reportedRanges.getLast().last())) {
            recordLostRanges(shardId, reportedRanges);
        }
    }

    public List<SequenceRange> listLostRanges(int shardId) {
        return lostRangesByShardId.getOrDefault(shardId, List.of());
    }
}
