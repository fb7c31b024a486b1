package io.shardgate.storage.repair;

import io.shardgate.core.message.ControlMessage.DeletionGrant;
import io.shardgate.core.message.ControlMessage.DeletionRequest;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.shard.LostRanges;
import io.shardgate.storage.state.DeletionGrants;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.ShardState;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the stores of shards that have moved away, on a follower that lacks the space to reach those moves in the log. Each shard
 * then counts as damaged until the follower has reached its move.
 */
final class MovedStores {
    private static final Logger LOGGER = LoggerFactory.getLogger(MovedStores.class);

    private final NodeContext context;
    private final MemberData data;
    private final PeerReports peerReports;
    private final DeletionGrants grants;

    MovedStores(
            NodeContext context, MemberData data, PeerReports peerReports, Consumer<DeletionRequest> requestSender) {
        this.context = context;
        this.data = data;
        this.peerReports = peerReports;
        this.grants = new DeletionGrants(context, data, requestSender);
    }

    void handleTick() {
        if (needsSpace() && grants.isRequestDue()) {
            List<Integer> shardIds = data.state().listShards().stream()
                    .filter(this::isRedundant)
                    .map(ShardState::getShardId)
                    .toList();
            if (!shardIds.isEmpty()) {
                grants.requestGrant(shardIds);
            }
        }
    }

    void handleGrant(DeletionGrant grant) {
        for (ShardRoute owner : grant.owners()) {
            ShardState shard = data.state().findShard(owner.shardId());
            List<SequenceRange> lostRanges = grants.findLostRanges(grant, owner.shardId());
            if (shard != null
                    && lostRanges != null
                    && needsSpace()
                    && isRedundant(shard)
                    && owner.groupId() != data.member().getGroupId()
                    && !new LostRanges(lostRanges)
                            .hasLossAfter(shard.getReplica().getCommittedSequence())) {
                LOGGER.info(
                        "Deleting {} for space, because groupId={} owns its shard",
                        shard.getStoreId(),
                        owner.groupId());
                data.state().deleteStore(shard.getStoreId(), () -> {});
            }
        }
    }

    private boolean needsSpace() {
        return (!context.space().canAppendWrites() || data.compactor().isLogFull())
                && !data.compactor().isSuspended()
                && !data.state().isChangingStores();
    }

    /** Returns whether both peers have committed more than this member's log holds, and lack nothing of {@code shard}. */
    private boolean isRedundant(ShardState shard) {
        return shard.getPhase().hasStore()
                && !shard.getPhase().isMoveTarget()
                && !shard.isDamaged()
                && !data.replicas().isBusy(shard.getStoreId())
                && peerReports.findRedundantIndex(
                                shard.getShardId(), data.state().getRecoveryTerm())
                        > data.log().getLastIndex();
    }
}
