package io.shardgate.coordinator;

/** Decides which groups may receive a shard, for operators, drains and the balancer alike. */
final class MoveTargets {
    private MoveTargets() {}

    /** Returns why {@code target} is not eligible, or an empty string. A move also waits until its target is healthy. */
    static String findRefusal(ClusterState state, Shard shard, Group target) {
        if (target.isDraining()) {
            return "target groupId=" + target.id + " is draining";
        }
        String shortage = CapacityCheck.findMoveShortage(state, shard, target);
        return shortage.isEmpty()
                ? ""
                : "shardId=" + shard.id + " does not fit into groupId=" + target.id + ": " + shortage;
    }
}
