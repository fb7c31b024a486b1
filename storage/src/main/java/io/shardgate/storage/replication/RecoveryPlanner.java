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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Decides which shards a group keeps after a forced recovery, and at which sequences they continue. */
final class RecoveryPlanner {
    private final NodeContext context;
    private final MemberData data;
    private final ForcedRecovery recovery;

    /** Whether a term after the log's last one has served. It may have replaced the entries that are not known to be committed. */
    private final boolean isTailSuperseded;

    private final Map<Integer, Long> committedSequences = new HashMap<>();

    /** Runs before the member declares its whole log committed. */
    RecoveryPlanner(NodeContext context, MemberData data, ForcedRecovery recovery) {
        this.context = context;
        this.data = data;
        this.recovery = recovery;
        this.isTailSuperseded = recovery.groups().stream()
                .anyMatch(group -> group.groupId() == data.member().getGroupId()
                        && group.term() > data.log().getLastTerm());
        data.state().listShards().forEach(shard -> committedSequences.put(shard.getShardId(), shard.getSequence()));
    }

    RecoveryBegin planRecovery() {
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

                long lastTrusted = isTailSuperseded
                        ? Math.min(lastSequence, committedSequences.getOrDefault(route.shardId(), 0L))
                        : lastSequence;
                keptShards.add(new RecoveredShard(
                        route.shardId(),
                        route.generation(),
                        replica == null ? -term : replica.getStoreId().moveId(),
                        SequenceRange.createLostRange(
                                lastTrusted + 1,
                                lastSequence + 1,
                                term,
                                context.environment().getWallClockMillis())));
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
