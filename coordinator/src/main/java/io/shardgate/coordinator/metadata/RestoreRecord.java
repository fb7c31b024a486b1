package io.shardgate.coordinator.metadata;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.message.ControlMessage.ShardLoss;
import io.shardgate.core.topology.RestoreSource;
import java.util.List;

/**
 * The restore from an archive that has created {@code clusterId}.
 *
 * @param requestId the last request that has waited for it
 * @param discardedClusterIds the clusters without writes that it has replaced
 * @param isDownloaded every member has had all of its stores, so the groups may get their first term
 */
@Tag(value = 481, level = 4)
public record RestoreRecord(
        @Tag(1) long clusterId,
        @Tag(2) RestoreSource source,
        @Tag(3) long requestId,
        @Tag(4) long clockSequence,
        @Tag(5) List<Long> discardedClusterIds,
        @Tag(6) boolean isDownloaded)
        implements StoredMetadata.Entry {

    /** The shards that all members of a group have restored. */
    @Tag(value = 482, level = 4)
    public record RestoredGroupRecord(
            @Tag(1) int groupId, @Tag(2) List<ShardLoss> shards) implements StoredMetadata.Entry {
        @Override
        public String getKey() {
            return "restored-group-" + groupId;
        }
    }

    @Override
    public String getKey() {
        return "restore";
    }

    public RestoreRecord withRequest(RestoreSource newSource, long newRequestId) {
        return new RestoreRecord(clusterId, newSource, newRequestId, clockSequence, discardedClusterIds, isDownloaded);
    }

    public RestoreRecord withCompleteDownload() {
        return new RestoreRecord(clusterId, source, requestId, clockSequence, discardedClusterIds, true);
    }
}
