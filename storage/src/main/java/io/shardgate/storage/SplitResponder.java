package io.shardgate.storage;

import io.shardgate.core.message.ControlMessage;
import io.shardgate.core.runtime.ByteSizes;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.SpaceLevel;
import io.shardgate.storage.log.ControlEntry;
import io.shardgate.storage.log.ShardWrite;
import io.shardgate.storage.replication.Primary;
import io.shardgate.storage.replication.RestartSkips;
import io.shardgate.storage.replication.RoleManager;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.state.GroupState;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.ShardState;

/** Takes a member's part in a split. Invariant: the committed state that permits a Split is also the state in which it takes effect. */
record SplitResponder(NodeContext context, MemberData data, RoleManager roles) {
    void handleRequest(Peer coordinator, ControlMessage.SplitRequest request) {
        GroupState state = data.state();
        ShardState shard = state.findShard(request.route().shardId());
        if (shard == null || !shard.canSplit(request.route())) {
            return;
        }
        // The shard may still refer to a store that is closed for its replacement.
        boolean isChangingStores = data.compactor().isSuspended() || state.isChangingStores();
        String refusal = isChangingStores || shard.isSplitAppended() ? "" : findRefusal(shard);
        boolean isReady = refusal.isEmpty()
                && !shard.hasDamagedMember()
                && !isChangingStores
                && state.getChildStores().prepareSplit(shard);
        Primary primary = roles.findServingPrimary();
        if (isReady
                && request.isSwitchDue()
                && primary != null
                && (request.switchTerm() == 0
                        || request.switchTerm() == data.member().getTerm())
                && !shard.isSplitAppended()
                && !hasUncommittedControlEntry()) {
            RestartSkips.appendSkipIfDue(primary, shard);
            shard.markSplitAppended();
            primary.appendControlEntry(new ControlEntry.Split(request.route()));
        }
        coordinator.sendMessage(
                new ControlMessage.SplitReply(request.route(), data.member().getIncarnation(), isReady, refusal));
    }

    private String findRefusal(ShardState shard) {
        long sizeBytes = shard.getReplica().getSizeBytes();
        if (shard.isDisputed()) {
            return "its replicas differ; run 'shard resolve' first";
        } else if (shard.getReplica().mayHaveFormat1Rows()) {
            return "its rows are still being converted from format 1";
        } else if (context.space().getLevel() != SpaceLevel.NORMAL
                || !context.space().hasSpaceAboveMargin(sizeBytes)) {
            return data.member().getNodeId() + " lacks the free disk space to rewrite its "
                    + ByteSizes.formatSize(sizeBytes);
        }
        return "";
    }

    private boolean hasUncommittedControlEntry() {
        return data
                .log()
                .listEntries(data.state().getCommitIndex() + 1, data.log().getLastIndex(), Long.MAX_VALUE)
                .stream()
                .anyMatch(entry -> !ShardWrite.isWrite(entry.payload()));
    }
}
