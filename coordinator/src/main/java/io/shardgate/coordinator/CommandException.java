package io.shardgate.coordinator;

/** Ends an administrative command with a failure that the operator sees. */
final class CommandException extends Exception {
    private static final long serialVersionUID = 1;

    CommandException(String reason) {
        super(reason, null, false, false);
    }

    static Shard requireShard(ClusterState state, int shardId) throws CommandException {
        Shard shard = state.findShard(shardId);
        if (shard == null) {
            throw new CommandException("shardId=" + shardId + " does not exist: shardCount=" + state.shards.size());
        }
        return shard;
    }

    static Group requireGroup(ClusterState state, int groupId) throws CommandException {
        Group group = state.groups.get(groupId);
        if (group == null) {
            throw new CommandException("groupId=" + groupId + " does not exist");
        }
        return group;
    }
}
