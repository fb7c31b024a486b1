package io.shardgate.coordinator.state;

import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.ControlMessage.HeartbeatAck;
import io.shardgate.core.message.ControlMessage.JoinRefusal;
import io.shardgate.core.message.ControlMessage.StallReport;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.LogPosition;
import io.shardgate.core.topology.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides which process holds each node ID, and acknowledges its heartbeats. */
public final class NodeRegistry {
    private static final long MIN_PARTITION_MILLIS = 2_000;

    private static final Logger LOGGER = LoggerFactory.getLogger(NodeRegistry.class);
    private static final long ACKNOWLEDGEMENT_INTERVAL_MILLIS = 400;
    private static final long TICK_MILLIS = 100;
    private static final long REFUSAL_INTERVAL_MILLIS = 2_000;
    /** How long a connected process must be silent before one at another address takes its node ID. */
    private static final long TAKEOVER_TIMEOUT_MILLIS = 3_000;

    private final CoordinatorContext context;
    private final ClusterState state;
    private final Map<Peer, Node> nodesByPeer = new HashMap<>();

    public NodeRegistry(CoordinatorContext context, ClusterState state) {
        this.context = context;
        this.state = state;
    }

    /** Returns the sender's node, or null if the heartbeat is outdated or another process holds the node ID. */
    public @Nullable Node registerNode(Peer sender, Heartbeat heartbeat) {
        if (mayPrecedeListedProcess(heartbeat)) {
            return null;
        }
        Node node = state.getNodes().get(heartbeat.nodeId());
        if (node != null && node.getHeartbeat().incarnation() != heartbeat.incarnation()) {
            if (isHeldAgainst(node, heartbeat)) {
                refuseDuplicate(node, sender, heartbeat);
                return null;
            }
            nodesByPeer.remove(node.getPeer());
            node = null;
        }
        if (node == null) {
            node = new Node(context, heartbeat);
            state.nodes.put(heartbeat.nodeId(), node);
        } else if (heartbeat.term() < node.getHeartbeat().term()
                || (node.getHeartbeat().hasJoined() && !heartbeat.hasJoined())) {
            return null;
        }
        if (!node.isActive()) {
            node.activeSinceMillis = context.getMillis();
        }
        if (!sender.equals(node.getPeer())) {
            nodesByPeer.remove(node.getPeer());
            nodesByPeer.put(sender, node);
            node.peer = sender;
            node.acknowledgedAtMillis = CoordinatorContext.NEVER;
        }
        if (heartbeat.commitIndex() > node.heartbeat.commitIndex()) {
            node.committedAtMillis = context.getMillis();
        }
        node.heartbeat = heartbeat;
        if (heartbeat.pools() != null) {
            node.pools = heartbeat.pools();
        }
        if (heartbeat.storedShardIds() != null) {
            node.storedShardIds = heartbeat.storedShardIds();
        }
        if (context.getMillis() - node.lastHeartbeatMillis > MIN_PARTITION_MILLIS) {
            node.reconnectedAtMillis = context.getMillis();
        }
        node.lastHeartbeatMillis = context.getMillis();
        return node;
    }

    public void recordStall(StallReport report) {
        Node node = state.getNodes().get(report.nodeId());
        if (node != null && report.isStalled()) {
            node.stalledAtMillis = context.getMillis();
        }
    }

    public void acknowledgeHeartbeat(
            Node node,
            boolean needsShardReports,
            @Nullable List<Integer> contestedShardIds,
            @Nullable LogPosition shardBase) {
        boolean hasNewVerdict = node.isLagging() != node.getHeartbeat().isLagging();
        if (needsShardReports
                || hasNewVerdict
                || context.getMillis() - node.acknowledgedAtMillis >= ACKNOWLEDGEMENT_INTERVAL_MILLIS) {
            node.acknowledgedAtMillis = context.getMillis();
            node.sendMessage(new HeartbeatAck(
                    needsShardReports,
                    node.isLagging(),
                    context.clock.getReading(),
                    contestedShardIds,
                    shardBase,
                    computeHeartbeatIntervalMillis(),
                    state.isSpare(node)));
        }
    }

    /** Counts the stored groups, because few nodes have reported just after an election. */
    private long computeHeartbeatIntervalMillis() {
        long intervalMillis = 3_000L * state.getGroups().size() / context.settings.maxHeartbeatsPerSecond();
        return intervalMillis > TICK_MILLIS ? intervalMillis : 0;
    }

    /** Records why the node may not act as a member, and tells it. An empty {@code reason} admits the node. */
    public void setRefusal(Node node, String reason) {
        node.refusalReason = reason;
        if (!reason.isEmpty() && context.getMillis() - node.refusedAtMillis >= REFUSAL_INTERVAL_MILLIS) {
            if (node.refusedAtMillis == CoordinatorContext.NEVER) {
                LOGGER.warn("refused a storage node: {}", reason);
            }
            node.refusedAtMillis = context.getMillis();
            // The reason may advise replacing a disk, which a deposed coordinator would base on an old member list.
            JoinRefusal refusal = new JoinRefusal(node.getHeartbeat().incarnation(), reason, false);
            context.writer.runWhenDurable(() -> node.sendMessage(refusal));
        }
    }

    public @Nullable Node findNode(Peer peer) {
        return nodesByPeer.get(peer);
    }

    /** Returns the group of the node that used the connection. A node outside every group is forgotten. */
    public @Nullable Group handleDisconnect(Peer peer) {
        Node node = nodesByPeer.remove(peer);
        if (node == null) {
            return null;
        }
        node.peer = null;
        Group group = state.findGroupOf(node.getId());
        if (group == null) {
            state.nodes.remove(node.getId());
        }
        return group;
    }

    /** A listed process counts as heard at the election, because its first heartbeat may arrive after that of a duplicate. */
    private boolean mayPrecedeListedProcess(Heartbeat claim) {
        Group group = state.findGroupOf(claim.nodeId());
        if (group == null
                || context.getMillis() >= TAKEOVER_TIMEOUT_MILLIS
                || state.getNodes().containsKey(claim.nodeId())) {
            return false;
        }
        Member listed = group.getMembership().getMember(claim.nodeId());
        return listed.incarnation() != 0 && !claim.address().equals(listed.address());
    }

    private boolean isHeldAgainst(Node holder, Heartbeat claim) {
        if (hasPrecedence(claim, holder)) {
            return false;
        } else if (holder.getHeartbeat().address().equals(claim.address())) {
            return holder.isRunning();
        }
        return holder.getPeer() != null && holder.getSilenceMillis() < TAKEOVER_TIMEOUT_MILLIS;
    }

    /** Neither an unlisted process nor a refused one may keep the member's own process out. */
    private boolean hasPrecedence(Heartbeat claim, Node holder) {
        Group group = state.findGroupOf(claim.nodeId());
        if (group == null) {
            return false;
        }
        Member listed = group.getMembership().getMember(claim.nodeId());
        if (group.isRebuilding() && !group.hasReported(holder) && group.hasJoinedOnDisk(claim)) {
            return true;
        }
        boolean hasUsableDisk = claim.diskId() == listed.diskId()
                || (claim.clusterId() == 0 && holder.getHeartbeat().clusterId() != 0);
        boolean hasListedAddress = claim.address().equals(listed.address())
                && !holder.getHeartbeat().address().equals(listed.address());
        return claim.incarnation() == listed.incarnation()
                || (!holder.getRefusalReason().isEmpty() && (hasUsableDisk || hasListedAddress));
    }

    /** A restarted process can arrive before its predecessor times out, so only a lasting conflict is reported. */
    private void refuseDuplicate(Node holder, Peer sender, Heartbeat claim) {
        if (holder.duplicateIncarnation != claim.incarnation()) {
            holder.duplicateIncarnation = claim.incarnation();
            holder.duplicateSeenAtMillis = context.getMillis();
        } else if (holder.getLastHeartbeatMillis() - holder.duplicateSeenAtMillis >= REFUSAL_INTERVAL_MILLIS) {
            holder.duplicateSeenAtMillis = context.getMillis();
            String reason = "nodeId=" + claim.nodeId() + " at address=" + claim.address()
                    + " is already used by a running process at address="
                    + holder.getHeartbeat().address();
            LOGGER.warn("refused a storage node: {}", reason);
            sender.sendMessage(new JoinRefusal(claim.incarnation(), reason, isOutdatedClone(claim, holder)));
        }
    }

    /** A disk keeps its committed entries, so this cannot mistake the delayed heartbeats of a predecessor for a second disk. */
    private static boolean isOutdatedClone(Heartbeat claim, Node holder) {
        Heartbeat current = holder.getHeartbeat();
        return holder.isVerified()
                && claim.diskId() == current.diskId()
                && claim.lastIndex() < Math.min(current.commitIndex(), current.durableIndex());
    }
}
