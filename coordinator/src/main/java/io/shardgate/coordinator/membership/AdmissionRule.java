package io.shardgate.coordinator.membership;

import static java.util.Objects.requireNonNull;

import io.shardgate.coordinator.state.AppointmentRule;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.coordinator.state.RegionRules;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.topology.Membership;
import io.shardgate.core.topology.PoolCatalog;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Whether a process may act as a member depends only on the heartbeats and the metadata. This class changes neither. */
final class AdmissionRule {
    sealed interface Admission {}

    record Admitted(Group group) implements Admission {}

    /** The node is in no group, or the cluster is not initialized. */
    record Unassigned() implements Admission {}

    /** @param reason names the cause and the remedy */
    record Refused(String reason) implements Admission {}

    private final ClusterState state;

    AdmissionRule(ClusterState state) {
        this.state = state;
    }

    /** Returns whether a later process has joined in the sender's position. */
    static boolean isSuperseded(Heartbeat heartbeat, Group diskGroup) {
        Membership membership = diskGroup.getMembership();
        return heartbeat.hasJoined()
                && !diskGroup.isRebuilding()
                && membership.hasMember(heartbeat.nodeId())
                && !membership.hasIncarnation(heartbeat.nodeId(), heartbeat.incarnation());
    }

    Admission decideAdmission(Node node) {
        Group group = state.findGroupOf(node.getId());
        String reason = findRefusalReason(node, group);
        if (!reason.isEmpty()) {
            return new Refused(reason);
        }
        return group != null && state.isInitialized() ? new Admitted(group) : new Unassigned();
    }

    private String findRefusalReason(Node node, @Nullable Group group) {
        Heartbeat heartbeat = node.getHeartbeat();
        if (heartbeat.clusterId() != 0 && heartbeat.clusterId() != state.getClusterId()) {
            return node.getId() + " has a data directory of clusterId=" + heartbeat.clusterId()
                    + ", but the coordinator has clusterId=" + state.getClusterId();
        }
        String problem = heartbeat.clusterId() == 0 ? "" : findDirectoryProblem(node, group);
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

    private String findDirectoryProblem(Node node, @Nullable Group group) {
        Heartbeat heartbeat = node.getHeartbeat();
        Group diskGroup = state.findGroupOfDisk(heartbeat);
        if (diskGroup == null) {
            return describeAbsence(heartbeat);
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
        if (diskGroup.hasQuorumWithout(heartbeat.nodeId()) && DirectoryAdvice.isRedundant(state, node)) {
            // Whether the disk was replaced, or old metadata has undone its listing, it can join as a blank one.
            return "";
        }
        long ownVersion = heartbeat.membership().getMember(heartbeat.nodeId()).listVersion();
        long listedVersion =
                diskGroup.getMembership().getMember(heartbeat.nodeId()).listVersion();
        // The metadata may be the older one, which only another member's list can show.
        return ownVersion > listedVersion && !diskGroup.isServing()
                ? "but its diskId=" + heartbeat.diskId()
                        + " is not listed, and no other member has confirmed the list yet, so start one on a listed disk,"
                        + " or run 'group recover' if old coordinator disks list none of the current ones"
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

    /** Returns why the metadata does not have the group of {@code heartbeat}. */
    private String describeAbsence(Heartbeat heartbeat) {
        Membership membership = heartbeat.membership();
        if (state.isRemoved(heartbeat.groupId())) {
            return "but is not a member of that group, which was removed";
        }
        return membership != null
                        && state.listOverlappingGroups(heartbeat.groupId(), membership)
                                .isEmpty()
                ? "but no known group has given a shard to that one, as if it was added after a restored backup"
                : "but another group has that number or one of its node IDs";
    }
}
