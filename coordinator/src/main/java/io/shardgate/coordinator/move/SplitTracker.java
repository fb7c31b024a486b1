package io.shardgate.coordinator.move;

import io.shardgate.coordinator.metadata.SplitSwitches.SplitSwitchRecord;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.CapacityCheck;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.coordinator.state.Shard;
import io.shardgate.core.message.ControlMessage;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.protocol.SlotRange;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs at most one split in each group: it has the members prepare the children, and then has the primary log the split. Only that log
 * entry has an effect, and the shard map follows from the primary's reports. The balancer's switches are stored, so that a pin can wait for them.
 */
public final class SplitTracker {
    private static final Logger LOGGER = LoggerFactory.getLogger(SplitTracker.class);
    private static final long POLL_INTERVAL_MILLIS = 100;

    /** The members retain their log during an attempt. */
    private static final long ATTEMPT_TIMEOUT_MILLIS = 30_000;

    private final CoordinatorContext context;
    private final ClusterState state;
    private final ShardConflicts conflicts;
    private final Map<Integer, Attempt> lastAttemptsByGroupId = new HashMap<>();

    private static final class Attempt {
        final ShardRoute route;
        final long requestId;
        final long startMillis;
        final Set<Long> readyIncarnations = new HashSet<>();
        boolean isRunning = true;
        boolean isSwitchRequested;

        /** The term for which the balancer's switch is durable, or 0. */
        long switchTerm;

        String refusal = "";

        Attempt(ShardRoute route, long requestId, long startMillis) {
            this.route = route;
            this.requestId = requestId;
            this.startMillis = startMillis;
        }
    }

    SplitTracker(CoordinatorContext context, ClusterState state, ShardConflicts conflicts) {
        this.context = context;
        this.state = state;
        this.conflicts = conflicts;
    }

    public boolean isSplitting(Shard shard) {
        Attempt attempt = lastAttemptsByGroupId.get(shard.getRoute().groupId());
        return attempt != null && attempt.isRunning && attempt.route.equals(shard.getRoute());
    }

    /** Returns why {@code shard} cannot be split, or an empty string. */
    public String findRefusal(Shard shard) {
        SlotRange slots = state.createPoolTable().getSlots(shard.id);
        if (slots.getSlotCount() < 2) {
            return "it has only one slot, " + slots.firstSlot();
        } else if (!shard.getMoves().isEmpty()) {
            return "it is moving, as moveId="
                    + shard.getMoves().getLast().getPlan().moveId();
        }
        // The members of a running attempt have opened the children already.
        return isSplitting(shard) ? "" : CapacityCheck.findSplitShortage(state, shard);
    }

    /** Returns why a member has refused the attempt of {@code requestId}, or an empty string. */
    public String findMemberRefusal(Shard shard, long requestId) {
        Attempt attempt = lastAttemptsByGroupId.get(shard.getRoute().groupId());
        return attempt != null && attempt.requestId == requestId ? attempt.refusal : "";
    }

    /** Returns why a split of {@code shard} cannot start yet, or an empty string. */
    public String findWaitReason(Shard shard) {
        Group group = state.getGroups().get(shard.getRoute().groupId());
        if (group == null || !shard.isActivated() || conflicts.isContested(shard.id)) {
            return "shardId=" + shard.id + " is not served";
        }
        Attempt attempt = lastAttemptsByGroupId.get(group.id);
        if (attempt != null && attempt.isRunning) {
            return "groupId=" + group.id + " is preparing the children of shardId=" + attempt.route.shardId();
        }
        return group.isHealthy() ? "" : "groupId=" + group.id + " is not healthy: " + group.describeProblem();
    }

    /** Requires that there is no refusal and no wait reason. {@code requestId} is 0 for the balancer. */
    public void startSplit(Shard shard, long requestId) {
        LOGGER.info(
                "splitting shardId={} in groupId={}", shard.id, shard.getRoute().groupId());
        Attempt attempt = new Attempt(shard.getRoute(), requestId, context.getMillis());
        lastAttemptsByGroupId.put(attempt.route.groupId(), attempt);
        // A forced recovery must find the split that has created this shard.
        context.writer.runWhenDurable(() -> pollMembers(attempt));
    }

    /** Returns whether it has started a split for the balancer. A group whose last attempt failed gets no other for a while. */
    public boolean tryStartAutomaticSplit(Shard shard) {
        Attempt last = lastAttemptsByGroupId.get(shard.getRoute().groupId());
        boolean isDue = (last == null
                        || state.isSplit(last.route.shardId())
                        || context.getMillis() - last.startMillis >= 2 * ATTEMPT_TIMEOUT_MILLIS)
                && findRefusal(shard).isEmpty()
                && findWaitReason(shard).isEmpty();
        if (isDue) {
            startSplit(shard, 0);
        }
        return isDue;
    }

    /** Ends the balancer's attempt to split {@code shard}, if any. Returns false if it continues, because the primary may have logged the split. */
    public boolean tryCancelAutomaticSplit(Shard shard) {
        Attempt attempt = lastAttemptsByGroupId.get(shard.getRoute().groupId());
        if (attempt == null || attempt.requestId != 0 || !isSplitting(shard)) {
            return true;
        }
        attempt.isRunning = attempt.isSwitchRequested;
        return !attempt.isRunning;
    }

    /** Call it after the shard reports of the primary of {@code term}, which has every split that an earlier term can commit. */
    void forgetEndedSwitches(Group group, long term) {
        state.splitSwitches.removeSwitches(stored -> stored.route().groupId() == group.id
                && (stored.term() != term
                        || !state.getShard(stored.route().shardId()).getRoute().equals(stored.route())));
    }

    public void handleReply(ControlMessage.SplitReply reply) {
        Attempt attempt = lastAttemptsByGroupId.get(reply.route().groupId());
        if (attempt == null || !attempt.isRunning || !attempt.route.equals(reply.route())) {
            return;
        }
        if (!reply.refusal().isEmpty()) {
            LOGGER.warn("shardId={} cannot be split: {}", attempt.route.shardId(), reply.refusal());
            attempt.refusal = reply.refusal();
            attempt.isRunning = false;
        } else if (reply.isReady()) {
            attempt.readyIncarnations.add(reply.incarnation());
        }
    }

    /** Returns whether the switch may be requested. */
    private boolean storeSwitch(Attempt attempt, long term) {
        if (attempt.requestId != 0) {
            return true;
        } else if (attempt.switchTerm != term) {
            state.splitSwitches.addSwitch(new SplitSwitchRecord(attempt.route, term));
            context.writer.runWhenDurable(() -> attempt.switchTerm = term);
        }
        return attempt.switchTerm == term;
    }

    private void pollMembers(Attempt attempt) {
        Group group = state.getGroups().get(attempt.route.groupId());
        attempt.isRunning &= group != null
                && state.getShard(attempt.route.shardId()).getRoute().equals(attempt.route)
                && context.getMillis() - attempt.startMillis < ATTEMPT_TIMEOUT_MILLIS;
        if (group != null && attempt.isRunning) {
            List<Node> members = group.listNodes(Node::isActive);
            boolean isSwitchDue = members.size() >= 2
                    && members.stream()
                            .allMatch(member -> attempt.readyIncarnations.contains(
                                    member.getHeartbeat().incarnation()));
            attempt.isSwitchRequested |= isSwitchDue;
            ControlMessage.SplitRequest request = new ControlMessage.SplitRequest(
                    attempt.route, isSwitchDue && storeSwitch(attempt, group.getAllocatedTerm()), attempt.switchTerm);
            members.forEach(member -> member.sendMessage(request));
            context.scheduleTask(POLL_INTERVAL_MILLIS, () -> pollMembers(attempt));
        }
    }
}
