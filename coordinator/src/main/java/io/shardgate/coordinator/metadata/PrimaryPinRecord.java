package io.shardgate.coordinator.metadata;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.topology.Member;

/** {@code nodeId} was chosen as the successor of the primary of {@code term}. */
@Tag(60)
public record PrimaryPinRecord(
        @Tag(1) int groupId,
        @Tag(2) long term,
        @Tag(3) String nodeId,
        @Tag(4) Member formerPrimary) implements StoredMetadata.Entry {
    @Override
    public String getKey() {
        return "primary-pin-" + groupId;
    }
}
