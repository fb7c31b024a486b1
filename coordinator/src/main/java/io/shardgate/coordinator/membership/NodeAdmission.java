package io.shardgate.coordinator.membership;

import static java.util.Objects.requireNonNull;

import io.shardgate.coordinator.state.AppointmentRule;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.coordinator.state.NodeRegistry;
import io.shardgate.coordinator.state.RegionRules;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.Membership;
import io.shardgate.core.topology.PoolCatalog;
import io.shardgate.protocol.ClusterIds;
import io.shardgate.protocol.Slots;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares each heartbeat with the metadata: repairs metadata that is behind, and admits or refuses the node. */
public final class NodeAdmission {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeAdmission.class);

    /** The time after an election in which every reachable node reports. */
    private static final long DISCOVERY_MILLIS = 1_200;

    private final ClusterState state;
    private final NodeRegistry registry;
    private final GroupSupervisors supervisors;
    private final GroupDiscovery discovery;

    public NodeAdmission(ClusterState state, NodeRegistry registry, GroupSupervisors supervisors) {

        this.state = state;
        this.registry = registry;
        this.supervisors = supervisors;
        this.discovery = new GroupDiscovery(state);
    }

    /**
     * Repairs the metadata from {@code heartbeat}, and returns whether a later process has joined in its sender's position.
     * That sender is told to exit, and must not be registered.
     */
    public boolean dismissIfSuperseded(Peer sender, Heartbeat heartbeat) {
        Group group = state.findGroupOfDisk(heartbeat);
        if (group == null) {
            return false;
        }
        GroupSupervisor supervisor = supervisors.getSupervisor(group);
        if (mayRepairMetadata(heartbeat, group)) {
            supervisor.learnFromDisk(heartbeat);
        }
        Membership membership = group.getMembership();
        boolean isSuperseded = heartbeat.hasJoined()
                && !group.isRebuilding()
                && membership.hasMember(heartbeat.nodeId())
                && !membership.hasIncarnation(heartbeat.nodeId(), heartbeat.incarnation());
        if (isSuperseded) {
            supervisor.dismissProcess(sender);
        }
        return isSuperseded;
    }

    /** A directory from after a restored backup is ahead of the metadata too, so only a listed member is believed. */
    private boolean mayRepairMetadata(Heartbeat heartbeat, Group group) {
        Membership listed = group.getMembership();
        String nodeId = heartbeat.nodeId();
        boolean isListed = listed.hasDisk(nodeId, heartbeat.diskId())
                || listed.hasDisk(nodeId, 0)
                || (listed.hasMember(nodeId) && heartbeat.hasJoined());
        return group.isRebuilding() || (isListed && !state.appointments.isAbandoned(heartbeat));
    }

    /** Returns the node's group, or null if the node is refused, is in no group, or the cluster is not initialized. */
    public @Nullable Group admitNode(Node node) {
        Heartbeat heartbeat = node.getHeartbeat();
        if (heartbeat.clusterId() != 0 && heartbeat.clusterId() != state.getClusterId()) {
            repairClusterId(node);
        }
        if (state.findGroupOfDisk(heartbeat) == null) {
            discovery.discoverGroup(heartbeat);
        }
        Group group = state.findGroupOf(node.getId());
        String reason = findRefusalReason(node, group);
        registry.setRefusal(node, reason);
        return reason.isEmpty() && state.isInitialized() ? group : null;
    }

    /**
     * Metadata that has never allocated a term adopts the cluster of two members that agree. One node is not enough: it
     * may be a disk from another cluster. Processes that no coordinator has admitted may be leftovers of a restored cluster's
     * original, so they count only if no other cluster reports.
     */
    private void repairClusterId(Node node) {
        Heartbeat heartbeat = node.getHeartbeat();
        Membership membership = heartbeat.membership();
        int shardCount = ClusterIds.getDefaultShardCount(heartbeat.clusterId());
        if (membership == null || shardCount < 1 || shardCount > Slots.SLOT_COUNT) {
            return;
        }
        Group group = state.findGroupOf(heartbeat.nodeId());
        boolean isPlausible = state.getGroups().isEmpty()
                || (!state.isInitialized() && group != null && group.id == heartbeat.groupId());
        if (isPlausible && hasAgreeingMembers(heartbeat) && (heartbeat.hasJoined() || isOnlyCluster(node))) {
            LOGGER.warn("restored clusterId={} and shardCount={} from heartbeats", heartbeat.clusterId(), shardCount);
            state.adoptClusterId(heartbeat.clusterId());
        }
    }

    private boolean isOnlyCluster(Node node) {
        return node.getLastHeartbeatMillis() >= DISCOVERY_MILLIS
                && state.getNodes().values().stream()
                        .filter(Node::isRunning)
                        .map(Node::getHeartbeat)
                        .noneMatch(other ->
                                other.clusterId() != node.getHeartbeat().clusterId() && hasAgreeingMembers(other));
    }

    private boolean hasAgreeingMembers(Heartbeat heartbeat) {
        return Stream.ofNullable(heartbeat.membership())
                        .flatMap(membership -> membership.members().stream())
                        .flatMap(member -> Stream.ofNullable(state.getNodes().get(member.nodeId())))
                        .filter(node -> node.getHeartbeat().clusterId() == heartbeat.clusterId())
                        .count()
                >= 2;
    }

    private String findRefusalReason(Node node, @Nullable Group group) {
        Heartbeat heartbeat = node.getHeartbeat();
        if (heartbeat.clusterId() != 0 && heartbeat.clusterId() != state.getClusterId()) {
            return node.getId() + " has a data directory of clusterId=" + heartbeat.clusterId()
                    + ", but the coordinator has clusterId=" + state.getClusterId();
        }
        String problem = heartbeat.clusterId() == 0 ? "" : findDirectoryProblem(heartbeat, group);
        if (!problem.isEmpty()) {
            return node.getId() + " has a data directory of groupId=" + heartbeat.groupId() + ", " + problem + "; "
                    + DirectoryAdvice.createAdvice(state, node);
        }
        PoolCatalog pools = node.getPools();
        if (pools != null && !pools.isCompatibleWith(state.getPoolCatalog())) {
            return node.getId()
                    + " has a data directory with other pools than the cluster, as from before a restore; keep the directory";
        }
        // A blank member would copy the data to its region. One that has the data joins in any region if the group
        // needs it.
        if (group != null && !heartbeat.hasJoined() && (heartbeat.isBlank() || group.hasQuorumWithout(node.getId()))) {
            String refusal = RegionRules.findMemberRefusal(state, group, node.getId(), node.toMember());
            if (!refusal.isEmpty()) {
                return refusal + "; start the node in the pool's region, or run 'pool bind' first";
            }
        }
        // A group that needs the member takes it in any zone, and the status then reports the conflict.
        if (group != null
                && !heartbeat.hasJoined()
                && !node.isSharedZoneAllowed()
                && group.hasQuorumWithout(node.getId())) {
            Optional<String> conflict = PlacementPolicy.findRelocationProblem(group, node.toMember());
            if (conflict.isPresent()) {
                return "at the new address=" + heartbeat.address() + ", " + conflict.get()
                        + "; start the node in another zone, or run 'node replace " + node.getId() + " --with "
                        + node.getId() + " --allow-shared-zone'";
            }
        }
        return group != null && wouldDisplaceNeededProcess(heartbeat, group)
                ? node.getId() + " is blank at the new address=" + heartbeat.address()
                        + ", and waits until the other two members have joined, are not blank, and do not reach the former process"
                : "";
    }

    private String findDirectoryProblem(Heartbeat heartbeat, @Nullable Group group) {
        Group diskGroup = state.findGroupOfDisk(heartbeat);
        if (diskGroup == null) {
            return discovery.describeAbsence(heartbeat);
        } else if (state.appointments.isAbandoned(heartbeat)) {
            return "but it was written after a restored backup, in term=" + heartbeat.lastTerm();
        } else if (!diskGroup.equals(group)) {
            return "but is not a member of that group";
        } else if (state.appointments.hasLostCommits(diskGroup, heartbeat)) {
            return "but the group has resumed on old disks, without its committed index=" + heartbeat.commitIndex();
        }
        boolean wasListed = requireNonNull(heartbeat.membership()).hasDisk(heartbeat.nodeId(), heartbeat.diskId());
        long listedDiskId =
                diskGroup.getMembership().getMember(heartbeat.nodeId()).diskId();
        if (!wasListed || listedDiskId == heartbeat.diskId() || diskGroup.isRecovering()) {
            return "";
        }
        Member ownEntry = heartbeat.membership().getMember(heartbeat.nodeId());
        long ownVersion = ownEntry.listVersion();
        long listedVersion =
                diskGroup.getMembership().getMember(heartbeat.nodeId()).listVersion();
        if ((ownVersion == listedVersion || supervisors.getSupervisor(diskGroup).wasUnlistedByOldMetadata(ownEntry))
                && heartbeat.lastTerm() == diskGroup.getAllocatedTerm()
                && diskGroup.isServing()) {
            // Old metadata has undone the listing of this disk, and no other has replaced it. It joins as a blank one.
            return "";
        }
        // The metadata may be the older one, which only another member's list can show.
        return ownVersion > listedVersion && !diskGroup.isServing()
                ? "but its diskId=" + heartbeat.diskId()
                        + " is not listed, and no other member has confirmed the list yet"
                : "but its diskId=" + heartbeat.diskId() + " was replaced by diskId=" + listedDiskId
                        + ", so start the node on that disk or on a new --data-dir";
    }

    /** The former process may still run at its own address, and its group may lack another member or still reach that process. */
    private static boolean wouldDisplaceNeededProcess(Heartbeat heartbeat, Group group) {
        String nodeId = heartbeat.nodeId();
        if (!heartbeat.isBlank()
                || heartbeat
                        .address()
                        .equals(group.getMembership().getMember(nodeId).address())
                || !group.isCreated()
                || group.isRecovering()) {
            return false;
        }
        int peerCount = group.listNodes(node -> node.isActive()
                        && !node.getHeartbeat().isBlank()
                        && !node.getId().equals(nodeId))
                .size();
        boolean mayBeClone = heartbeat.clusterId() != 0;
        return peerCount < 2 || (mayBeClone && AppointmentRule.canAppoint(group) && !group.isExcluded(nodeId));
    }
}
