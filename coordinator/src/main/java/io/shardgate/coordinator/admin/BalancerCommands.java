package io.shardgate.coordinator.admin;

import io.shardgate.coordinator.balance.Balancer;
import io.shardgate.coordinator.membership.GroupSupervisors;
import io.shardgate.coordinator.metadata.RequestLog.Pinning;
import io.shardgate.coordinator.metadata.SplitSwitches.SplitSwitchRecord;
import io.shardgate.coordinator.move.MoveTracker;
import io.shardgate.coordinator.runtime.AdminCommandException;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Move;
import io.shardgate.coordinator.state.RegionRules;
import io.shardgate.coordinator.state.Shard;
import io.shardgate.core.admin.AdminCommand.PinShard;
import io.shardgate.core.admin.AdminCommand.SetBalancer;
import io.shardgate.core.admin.AdminCommand.UnpinShard;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.AdminResult.Done;
import io.shardgate.core.admin.AdminResult.Failed;
import io.shardgate.core.admin.AdminResult.Pending;
import io.shardgate.core.admin.MoveStatus.Initiator;

/** The subcommands of {@code balancer}. */
public final class BalancerCommands {
    private final ClusterState state;
    private final MoveTracker tracker;
    private final Balancer balancer;
    private final GroupSupervisors supervisors;

    public BalancerCommands(ClusterState state, MoveTracker tracker, Balancer balancer, GroupSupervisors supervisors) {
        this.supervisors = supervisors;
        this.state = state;
        this.tracker = tracker;
        this.balancer = balancer;
    }

    AdminResult setBalancer(SetBalancer command) {
        state.saveCluster(state.getRecord().withBalancer(command.isEnabled()));
        return getBalancer();
    }

    AdminResult setAutomaticSplits(boolean isEnabled) throws AdminCommandException {
        state.saveCluster(state.getRecord().withAutomaticSplits(isEnabled));
        return getBalancer();
    }

    AdminResult getBalancer() {
        return new AdminResult.Balancer(balancer.getStatus());
    }

    AdminResult rebalanceGroups(long requestId) throws AdminCommandException {
        if (!state.isInitialized()) {
            throw new AdminCommandException("the cluster has no shards; run 'cluster init' first");
        }
        return balancer.pollRebalance(requestId);
    }

    AdminResult previewBalancer() {
        return new AdminResult.Plan(balancer.previewMoves());
    }

    AdminResult pinShard(long requestId, PinShard command) throws AdminCommandException {
        Shard shard = state.requireShard(command.shardId());
        if (state.requestLog.findOperation(requestId) == null) {
            for (Group group : state.getGroups().values()) {
                if (group.isDraining() && shard.isInOrEntering(group)) {
                    throw new AdminCommandException("shardId=" + shard.id + " must leave groupId=" + group.id
                            + ", which is draining; wait for that, or cancel the drain");
                }
            }
            if (RegionRules.isMisplaced(state, shard)) {
                throw new AdminCommandException(
                        RegionRules.describeBinding(shard) + "; wait until the shard has moved there");
            }
            state.requestLog.startOperation(requestId, new Pinning(shard.id));
        }
        if (!tracker.splits.tryCancelAutomaticSplit(shard) || !fenceSwitch(shard)) {
            return new Pending("the primary may have logged the balancer's split of shardId=" + shard.id);
        }
        state.shardPins.pinShard(shard.id);
        for (Move move : shard.getMoves()) {
            if (move.initiator == Initiator.BALANCER
                    || move.initiator == Initiator.DRAIN
                    || move.initiator == Initiator.POOL) {
                tracker.abortMove(move, "an operator has pinned the shard");
                return new Pending("moveId=" + move.getPlan().moveId() + " of the pinned shard has not ended");
            }
        }
        return new Done("Shard " + shard.id + " is pinned in group "
                + shard.getRoute().groupId()
                + (shard.getMoves().isEmpty()
                        ? ""
                        : "; move " + shard.getMoves().getLast().getPlan().moveId()
                                + " continues, and the pin follows it"));
    }

    /** Ends the term in which an ended attempt or a former coordinator has requested the switch. Returns true once no request can take effect. */
    private boolean fenceSwitch(Shard shard) {
        SplitSwitchRecord requested = state.splitSwitches.findSwitch(shard.getRoute());
        Group group = state.getGroups().get(shard.getRoute().groupId());
        if (requested == null || group == null) {
            return true;
        }
        supervisors.getSupervisor(group).endTerm(requested.term(), "a pin cancels the split of shardId=" + shard.id);
        return false;
    }

    AdminResult unpinShard(UnpinShard command) throws AdminCommandException {
        Shard shard = state.requireShard(command.shardId());
        state.requestLog.finishRequests(
                new Pinning(shard.id), new Failed("a later command has unpinned shardId=" + shard.id));
        state.shardPins.unpinShard(shard.id);
        return new Done("Shard " + shard.id + " is not pinned");
    }
}
