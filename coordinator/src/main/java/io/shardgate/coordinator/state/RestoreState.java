package io.shardgate.coordinator.state;

import io.shardgate.coordinator.metadata.MetadataWriter;
import io.shardgate.coordinator.metadata.RestoreRecord;
import io.shardgate.coordinator.metadata.RestoreRecord.RestoredGroupRecord;
import io.shardgate.coordinator.metadata.StoredMetadata;
import io.shardgate.core.message.ControlMessage.ShardLoss;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The stored progress of the restore from an archive that has created this cluster, if one has. */
public final class RestoreState {
    private final MetadataWriter writer;
    private final Map<Integer, List<ShardLoss>> shardsByGroupId = new HashMap<>();
    private @Nullable RestoreRecord stored;

    RestoreState(MetadataWriter writer, StoredMetadata metadata) {
        this.writer = writer;

        if (metadata.restore() != null
                && metadata.restore().clusterId() == metadata.cluster().clusterId()) {
            stored = metadata.restore();
        }
        metadata.restoredGroups().forEach(group -> shardsByGroupId.put(group.groupId(), group.shards()));
    }

    public @Nullable RestoreRecord findRecord() {
        return stored;
    }

    /** While this is true, no group may get a term, so no part of the cluster serves. */
    public boolean isRunning() {
        return stored != null && !stored.isDownloaded();
    }

    public void saveRecord(RestoreRecord restore) {
        if (!restore.equals(stored)) {
            stored = restore;
            writer.putEntry(restore);
        }
    }

    public void saveGroup(Group group, List<ShardLoss> shards) {
        if (shardsByGroupId.put(group.id, shards) == null) {
            writer.putEntry(new RestoredGroupRecord(group.id, shards));
        }
    }

    /** Returns the shards that {@code group} has yet to create from restored stores. */
    public List<ShardLoss> listRestoredShards(Group group) {
        return group.isCreated() ? List.of() : shardsByGroupId.getOrDefault(group.id, List.of());
    }

    /** Returns the sequence at which each restored shard began. */
    public Map<Integer, Long> listFirstSequences() {
        return shardsByGroupId.values().stream()
                .flatMap(List::stream)
                .collect(Collectors.toMap(
                        ShardLoss::shardId,
                        shard -> shard.lostRanges().getLast().last() + 1));
    }
}
