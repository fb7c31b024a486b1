package io.shardgate.storage.replication;

import io.shardgate.core.message.ControlMessage.ForcedRecovery;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.storage.NodeContext;
import io.shardgate.storage.log.ControlEntry.DroppedShard;
import io.shardgate.storage.log.ControlEntry.RecoveredShard;
import io.shardgate.storage.log.ControlEntry.RecoveryBegin;
import io.shardgate.storage.shard.ShardReplica;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.ShardPhase;
import io.shardgate.storage.state.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** Decides which shards a group keeps after a forced recovery, and at which sequences they continue. */
final class RecoveryPlanner {
    private RecoveryPlanner() {}

    static RecoveryBegin planRecovery(NodeContext context, MemberData data, ForcedRecovery recovery) {
        long term = data.member().getTerm();
        TreeMap<Integer, ShardRoute> routes = new TreeMap<>();
        recovery.shards().forEach(route -> routes.put(route.shardId(), route));
        for (ShardState shard : data.state().listShards()) {
            routes.merge(
                    shard.getShardId(),
                    shard.getRoute(),
                    (mapped, own) -> mapped.generation() > own.generation() ? mapped : own);
        }
        List<RecoveredShard> keptShards = new ArrayList<>();
        List<DroppedShard> droppedShards = new ArrayList<>();
        for (ShardRoute route : routes.values()) {
            ShardState shard = data.state().findShard(route.shardId());
            boolean isHandingOff =
                    shard != null && shard.getPhase() == ShardPhase.HANDED_OFF && route.equals(shard.getRoute());
            if (route.groupId() == data.member().getGroupId() || isHandingOff) {
                ShardReplica replica = shard != null && shard.getPhase().hasStore() ? shard.getReplica() : null;
                long lastSequence = replica == null ? 0 : replica.getCommittedSequence();
                // The term separates recoveries of one group. The clock covers a shard whose sequence is unknown.
                long nextSequence = Math.max(
                        lastSequence + (term << 32), (context.environment().getWallClockMillis() / 1000) << 21);
                keptShards.add(new RecoveredShard(
                        route.shardId(),
                        route.generation(),
                        replica == null ? -term : replica.getStoreId().moveId(),
                        new SequenceRange(lastSequence + 1, nextSequence - 1)));
            } else if (shard != null && route.generation() > shard.getRoute().generation()) {
                GroupRoute owner = recovery.groups().stream()
                        .filter(group -> group.groupId() == route.groupId())
                        .findFirst()
                        .orElse(null);
                droppedShards.add(new DroppedShard(route, owner));
            }
        }
        return new RecoveryBegin(keptShards, droppedShards);
    }
}
