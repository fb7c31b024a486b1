package io.shardgate.storage.backup;

import io.shardgate.core.clock.GroupTime;
import io.shardgate.core.message.BackupMessage.CutReply;
import io.shardgate.core.message.BackupMessage.CutRequest;
import io.shardgate.core.message.BackupMessage.GroupCut;
import io.shardgate.core.message.BackupMessage.MemberDirectory;
import io.shardgate.core.message.BackupMessage.ShardCut;
import io.shardgate.core.message.BackupMessage.StoreDifference;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.TaskScope;
import io.shardgate.storage.replication.Primary;
import io.shardgate.storage.replication.RoleManager;
import io.shardgate.storage.request.ShardAccess;
import io.shardgate.storage.request.WriteGate;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.state.LocalMember;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.ShardPhase;
import io.shardgate.storage.state.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reports a member's committed state, and holds a primary's commits between two reports. The coordinator compares the reports,
 * so a hold that ends early or is refused costs only that attempt.
 */
final class CutResponder {
    private final NodeContext context;
    private final MemberData data;
    private final RoleManager roles;
    private final TaskScope.RestartableTimer holdTimer;
    private final LongConsumer holdDurations;
    private @Nullable Primary holdingPrimary;
    private long holdStartNanos;
    private boolean hasTimeout;

    CutResponder(NodeContext context, MemberData data, RoleManager roles) {
        this.context = context;
        this.data = data;
        this.roles = roles;
        this.holdDurations = context.getMetrics()
                .createTimer("shardgate_backup_hold_seconds", "Holds of commits for a restore point");
        this.holdTimer = new TaskScope(context.environment()).createTimer(() -> {
            if (hasTimeout) {
                releaseCommits();
            }
        });
    }

    void handleRequest(Peer sender, CutRequest request, @Nullable ShardAccess moves) {
        LocalMember member = data.member();
        Primary primary = roles.findServingPrimary();
        boolean isSwitching = moves != null && isSwitching(moves);
        if (primary != null || member.isVerified()) {
            sender.sendMessage(createReply(request, primary, isSwitching));
        }
        if (primary == null || isSwitching || request.maxHoldNanos() == 0) {
            releaseCommits();
        } else if (request.maxHoldNanos() == CutRequest.NO_TIMEOUT || !primary.equals(holdingPrimary)) {
            hasTimeout = request.maxHoldNanos() != CutRequest.NO_TIMEOUT;
            holdingPrimary = primary;
            holdStartNanos = context.getNanoTime();
            primary.holdCommits();
            holdTimer.restartTimer(Math.max(0, request.maxHoldNanos()));
        }
    }

    private CutReply createReply(CutRequest request, @Nullable Primary primary, boolean isSwitching) {
        long minTimeMillis = 0;
        long maxTimeMillis = 0;
        long disputedTimeMillis = 0;
        if (primary != null) {
            GroupTime time = primary.getGroupClock().getTime();
            long ageMillis = primary.getGroupClock().getTimeAgeMillis();
            if (time.writeTimeMillis() != 0) {
                minTimeMillis = time.writeTimeMillis() + ageMillis;
                maxTimeMillis = time.deadlineBaseMillis() + ageMillis;
            } else {
                disputedTimeMillis = Math.max(time.latestMillis(), time.deadlineBaseMillis()) + ageMillis;
            }
        }

        return new CutReply(
                request.requestId(),
                data.member().getGroupId(),
                data.member().getTerm(),
                primary == null ? null : createCut(),
                isSwitching,
                minTimeMillis,
                maxTimeMillis,
                disputedTimeMillis,
                new MemberDirectory(data.member().getNodeId(), context.disk().getDirectoryBirthTimeNanos()));
    }

    private void releaseCommits() {
        Primary primary = holdingPrimary;
        if (primary != null) {
            holdingPrimary = null;
            holdDurations.accept(context.getNanoTime() - holdStartNanos);
            primary.releaseCommits();
        }
    }

    /** A hold would add to the freeze of a move. */
    private boolean isSwitching(ShardAccess moves) {
        for (ShardState shard : data.state().listShards()) {
            WriteGate gate = moves.findGate(shard.getShardId());
            if (shard.getPhase() == ShardPhase.HANDED_OFF
                    || moves.isActivating(shard.getShardId())
                    || (gate != null && gate.isSwitching())) {
                return true;
            }
        }
        return false;
    }

    GroupCut createCut() {
        List<ShardCut> shards = new ArrayList<>();
        for (ShardState shard : data.state().listShards()) {
            if (shard.getPhase().hasStore()) {
                shards.add(new ShardCut(
                        shard.getShardId(),
                        shard.getSequence(),
                        shard.getLostRanges(),
                        shard.getPhase().isOwner(),
                        shard.getScrubResult().lastDifferenceIndex()));
            }
        }
        return new GroupCut(data.member().getTerm(), data.state().getCommitIndex(), shards, listDifferences());
    }

    /** Returns none on a follower, whose outdated difference the newer points no longer list. */
    List<StoreDifference> listDifferencesIfPrimary() {
        return roles.findServingPrimary() == null ? List.of() : listDifferences();
    }

    private List<StoreDifference> listDifferences() {
        return Stream.concat(data.state().listShards().stream(), data.state().listDifferingFormerShards().stream())
                .filter(shard -> shard.getScrubResult().lastDifferenceIndex() != 0)
                .map(shard -> new StoreDifference(
                        shard.getShardId(),
                        data.member().getGroupId(),
                        shard.getScrubResult().lastDifferenceIndex()))
                .toList();
    }
}
