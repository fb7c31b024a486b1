package io.shardgate.storage.state;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;
import static io.shardgate.storage.runtime.NodeContext.SECOND;

import io.shardgate.core.message.ControlMessage.DeletionGrant;
import io.shardgate.core.message.ControlMessage.DeletionRequest;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.storage.runtime.NodeContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Obtains the coordinator's permission to delete stores or quarantines. Files that were redundant when they went out of use
 * may have become a shard's last copy since, so each deletion needs a recent grant.
 */
public final class DeletionGrants {
    private static final long REQUEST_INTERVAL_NANOS = 100 * MILLISECOND;
    private static final long MAX_GRANT_AGE_NANOS = SECOND;

    private final NodeContext context;
    private final MemberData data;
    private final Consumer<DeletionRequest> requestSender;
    private long nextRequestNanos;

    public DeletionGrants(NodeContext context, MemberData data, Consumer<DeletionRequest> requestSender) {
        this.context = context;
        this.data = data;
        this.requestSender = requestSender;
        this.nextRequestNanos = context.getNanoTime();
    }

    public boolean isRequestDue() {
        return context.getNanoTime() - nextRequestNanos >= 0;
    }

    public void requestGrant(List<Integer> shardIds) {
        long nowNanos = context.getNanoTime();
        nextRequestNanos = nowNanos + REQUEST_INTERVAL_NANOS;
        requestSender.accept(
                new DeletionRequest(data.member().getClusterId(), data.member().getIncarnation(), nowNanos, shardIds));
    }

    /**
     * Returns the sequences that the live copies of {@code shardId} lack, or null unless {@code grant} confirms such copies.
     * Files that may hold one of those sequences must be kept.
     */
    public @Nullable List<SequenceRange> findLostRanges(DeletionGrant grant, int shardId) {
        ShardState shard = data.state().findShard(shardId);
        long knownGeneration = shard == null ? 0 : shard.getRoute().generation();
        // A coordinator that missed a handoff has checked the former owner, which reports no damage.
        boolean hasCurrentOwner = grant.owners().stream()
                .anyMatch(owner -> owner.shardId() == shardId && owner.generation() >= knownGeneration);
        if (!hasCurrentOwner
                || grant.incarnation() != data.member().getIncarnation()
                || context.getNanoTime() - grant.requestNanos() > MAX_GRANT_AGE_NANOS) {
            return null;
        }
        // A coordinator of an earlier release sends no ranges.
        List<SequenceRange> lostRanges = new ArrayList<>(shard == null ? List.of() : shard.getLostRanges());
        grant.losses().stream()
                .filter(loss -> loss.shardId() == shardId)
                .forEach(loss -> lostRanges.addAll(loss.lostRanges()));
        return lostRanges;
    }
}
