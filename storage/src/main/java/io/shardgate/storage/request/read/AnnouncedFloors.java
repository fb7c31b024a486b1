package io.shardgate.storage.request.read;

import io.shardgate.core.message.TimingMessage.Ping;
import io.shardgate.core.message.TimingMessage.ReadFloor;
import io.shardgate.core.message.TimingMessage.StoreReport;
import io.shardgate.core.topology.MovePlan;
import io.shardgate.protocol.ShardIds;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.ShardState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Invariant: a shard's floor is at least each sequence that a router has announced, which a session has seen in an error. */
public final class AnnouncedFloors {
    private final MemberData data;
    private final Map<Integer, Long> floorsByShardId = new HashMap<>();

    public AnnouncedFloors(MemberData data) {
        this.data = data;
    }

    public long getFloor(int shardId) {
        return floorsByShardId.getOrDefault(shardId, 0L);
    }

    /** Returns null if {@code ping} has no floor of this cluster. */
    @Nullable
    public StoreReport recordFloor(Ping ping) {
        ReadFloor floor = ping.floor();
        if (floor == null || floor.clusterId() != data.member().getClusterId()) {
            return null;
        }
        // This member may have yet to apply the split.
        ShardIds.streamPath(floor.shardId())
                .forEach(shardId -> floorsByShardId.merge(shardId, floor.sequence(), Math::max));
        ShardState shard = data.state().findShard(floor.shardId());
        MovePlan plan = shard != null && shard.getPhase().isMoveSource() ? shard.getPlan() : null;
        return new StoreReport(
                shard == null ? null : shard.getRoute(),
                plan == null ? -1 : plan.target().groupId(),
                ping.needsStoredShardIds() ? listStoredShardIds() : List.of());
    }

    private List<Integer> listStoredShardIds() {
        return data.state().listShards().stream()
                .filter(shard -> shard.getPhase().hasStore())
                .map(ShardState::getShardId)
                .toList();
    }
}
