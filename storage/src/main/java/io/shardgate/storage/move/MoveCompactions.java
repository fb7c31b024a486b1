package io.shardgate.storage.move;

import io.shardgate.core.topology.SpaceLevel;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.shard.ShardReplica;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.ShardPhase;
import io.shardgate.storage.state.ShardState;

/** Defers the compactions of the stores that are moving or have moved away, unless the member needs the space. */
public final class MoveCompactions {
    private MoveCompactions() {}

    /** Runs at each tick, on every member. */
    public static void updateStores(NodeContext context, MemberData data) {
        boolean hasSpace = context.space().getLevel() == SpaceLevel.NORMAL;
        for (ShardReplica replica : data.replicas().listReplicas()) {
            ShardState shard = data.state().findShard(replica.getStoreId().shardId());
            if (shard != null) {
                replica.setCompactionDeferred(hasSpace && shard.getPhase() != ShardPhase.OWNED);
            }
        }
    }
}
