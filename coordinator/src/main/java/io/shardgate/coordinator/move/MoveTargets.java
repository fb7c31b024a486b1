package io.shardgate.coordinator.move;

import io.shardgate.coordinator.state.CapacityCheck;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.RegionRules;
import io.shardgate.coordinator.state.Shard;

/** Decides which groups may receive a shard, for operators, drains and the balancer alike. */
public final class MoveTargets {
    private MoveTargets() {}

    /** Returns why {@code target} is not eligible, or an empty string. A move also waits until its target is healthy. */
    public static String findRefusal(ClusterState state, Shard shard, Group target) {
        if (target.isDraining()) {
            return "target groupId=" + target.id + " is draining";
        }
        String regionRefusal = RegionRules.findMoveRefusal(shard, target);
        if (!regionRefusal.isEmpty()) {
            return regionRefusal;
        }
        String shortage = CapacityCheck.findMoveShortage(state, shard, target);
        return shortage.isEmpty()
                ? ""
                : "shardId=" + shard.id + " does not fit into groupId=" + target.id + ": " + shortage;
    }
}
