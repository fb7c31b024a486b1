package io.shardgate.coordinator.admin;

import io.shardgate.coordinator.metadata.RequestLog.Resolution;
import io.shardgate.coordinator.runtime.AdminCommandException;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.coordinator.state.Shard;
import io.shardgate.core.admin.AdminCommand.ResolveShard;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.AdminResult.Done;
import io.shardgate.core.admin.AdminResult.Failed;
import io.shardgate.core.admin.AdminResult.Pending;
import io.shardgate.core.message.ControlMessage.DecisionNotice;
import io.shardgate.core.topology.ShardDispute;
import io.shardgate.core.topology.ShardDispute.Decision;
import io.shardgate.core.topology.ShardDispute.StoreContent;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A request chooses one content for a disputed shard, at its start, so that no repetition chooses a later store of the same node. This class
 * executes {@code shard resolve}, and describes the stores among which it chooses.
 */
public record DisputeCommands(ClusterState state) {
    AdminResult resolveShard(long requestId, ResolveShard command) throws AdminCommandException {
        int shardId = command.shardId();
        Group group = state.requireGroup(state.requireShard(shardId).getRoute().groupId());
        Node primary = group.findServingPrimary();
        if (primary == null) {
            return new Pending("groupId=" + group.id + " must serve: " + group.describeProblem());
        }
        ShardDispute dispute = findDispute(primary, shardId).orElse(null);
        if (state.requestLog.findOperation(requestId) instanceof Resolution resolution) {
            return awaitResolution(primary, dispute, resolution);
        } else if (!isDisputed(group, shardId)) {
            throw new AdminCommandException("shardId=" + shardId + " is not disputed");
        } else if (dispute == null) {
            throw new AdminCommandException(
                    "the primary has not reported the dispute of shardId=" + shardId + "; repeat the command");
        }
        Node keptNode = requireRunningMember(group, command.keptNodeId());
        StoreContent content =
                findDispute(keptNode, shardId).map(ShardDispute::content).orElse(null);
        if (content == null) {
            throw new AdminCommandException(
                    describeStore(keptNode, shardId) + "; repeat the command when 'status' shows its digest");
        }
        for (Resolution earlier : state.requestLog
                .listOperations(Resolution.class)
                .filter(other -> other.shardId() == shardId)
                .toList()) {
            state.requestLog.finishRequests(
                    earlier, new Failed("a later 'shard resolve' has chosen the store of " + command.keptNodeId()));
        }
        Resolution resolution =
                new Resolution(shardId, dispute.changeIndex(), new Decision(command.keptNodeId(), content));
        state.requestLog.startOperation(requestId, resolution);
        return awaitResolution(primary, dispute, resolution);
    }

    static boolean isDisputed(Group owner, int shardId) {
        Node primary = owner.findServingPrimary();
        return primary != null && primary.getStoreHealth().mismatchedShardIds().contains(shardId);
    }

    /** Returns the line of {@code status} for a disputed shard. */
    String describeDispute(int shardId) {
        String summary = "shard " + shardId + " has different content on its members, and no majority decides";
        Shard shard = state.findShard(shardId);
        Group group =
                shard == null ? null : state.getGroups().get(shard.getRoute().groupId());
        if (group == null) {
            return summary;
        }
        String nextStep = Optional.ofNullable(group.findServingPrimary())
                .flatMap(primary -> findDispute(primary, shardId))
                .map(ShardDispute::decision)
                .map(DisputeCommands::describeProgress)
                .orElse("run 'shard resolve --shard " + shardId + " --keep NODE_ID'");
        return group.listNodes(Node::isActive).stream()
                .map(node -> describeStore(node, shardId) + "; ")
                .collect(Collectors.joining("", summary + ": ", nextStep));
    }

    private static AdminResult awaitResolution(Node primary, @Nullable ShardDispute dispute, Resolution resolution) {
        Decision decision = resolution.decision();
        if (dispute == null) {
            return new Done("Shard " + resolution.shardId() + " serves the store of " + decision.nodeId() + ", with "
                    + decision.content());
        } else if (decision.equals(dispute.decision())) {
            return new Pending(describeProgress(decision));
        } else if (dispute.changeIndex() != resolution.changeIndex()) {
            return new Failed((dispute.decision() == null
                            ? "a scrub has found " + decision.content() + " on no member"
                            : "another decision was logged first")
                    + "; check 'status', and choose again");
        }
        primary.sendMessage(new DecisionNotice(
                primary.getHeartbeat().term(), resolution.shardId(), resolution.changeIndex(), decision));
        return new Pending(primary.getId() + " has not logged the decision");
    }

    private static Node requireRunningMember(Group group, String nodeId) throws AdminCommandException {
        if (!group.getMembership().hasMember(nodeId)) {
            throw new AdminCommandException(nodeId + " is not among the shard's members " + group.listMemberIds());
        }
        return group.listNodes(node -> node.isActive() && node.getId().equals(nodeId)).stream()
                .findFirst()
                .orElseThrow(() -> new AdminCommandException(nodeId + " must be running: " + group.describeProblem()));
    }

    private static String describeProgress(Decision decision) {
        return "the store of " + decision.nodeId() + " was chosen, and a scrub must find " + decision.content()
                + " on all three members";
    }

    private static String describeStore(Node node, int shardId) {
        ShardDispute dispute = findDispute(node, shardId).orElse(null);
        if (node.getStoreHealth().isDamaged(shardId)) {
            return node.getId() + " has no intact store";
        } else if (dispute == null) {
            return node.getId() + " has not reported its store";
        }
        return node.getId()
                + (dispute.isCopy() ? " has a copied store" : " has an independent store")
                + (dispute.content() == null ? " that awaits a scrub" : " with " + dispute.content());
    }

    private static Optional<ShardDispute> findDispute(Node node, int shardId) {
        return ShardDispute.findDispute(node.getStoreHealth().disputes(), shardId);
    }
}
