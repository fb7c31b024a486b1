package io.shardgate.simulator.fault;

import static io.shardgate.simulator.runtime.Durations.SECOND;

import io.shardgate.coordinator.metadata.GroupRecord;
import io.shardgate.coordinator.metadata.StoredMetadata;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult.Pending;
import io.shardgate.core.message.AdminMessage.AdminReply;
import io.shardgate.core.message.ControlMessage.Appoint;
import io.shardgate.core.message.ControlMessage.FenceReply;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.ControlMessage.JoinGrant;
import io.shardgate.core.message.ReplicationMessage.Ack;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.core.topology.LogPosition;
import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.Membership;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.RecordLifetime;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.runtime.NetworkObserver;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Detects the one double fault after which a group may wait for an operator: one member's disk is missing, or has lost the last copy of an entry, and another member has
 * restarted before both others had stored its exclusion. A group also waits for a lost host if it cannot confirm a new metadata epoch,
 * and for a forced recovery if old metadata lists none of its disks. One that stops for any other reason fails the run.
 */
final class BlockedGroups implements NetworkObserver {
    private static final long CHECK_INTERVAL_NANOS = 15 * SECOND;

    private record Position(int groupId, int index) {}

    private final SimulatedCluster cluster;
    private final Set<Integer> recoveredGroupIds = new HashSet<>();
    private final Set<Host> restartedHosts = new HashSet<>();
    private final Map<Host, Heartbeat> heartbeatsByHost = new HashMap<>();
    private final Map<Integer, Long> commitIndexesByGroupId = new HashMap<>();
    /** When a follower last reported a committed exclusion of the position. */
    private final Map<Position, Long> exclusionNanosByPosition = new HashMap<>();
    /** When the last message was sent or delivered that justifies the end of the position's exclusion. */
    private final Map<Position, Long> readmissionNanosByPosition = new HashMap<>();

    private final Map<Integer, Long> appointedTermsByGroupId = new HashMap<>();
    /** The heartbeat of the process that each entry of a member list was granted to. A rollback deletes the entries that it undoes. */
    private final Map<Member, Heartbeat> joinRequestsByMember = new HashMap<>();

    private boolean isMetadataRolledBack;

    BlockedGroups(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Call it after a rollback. An exclusion counts again once it is reported in a term that the metadata has appointed. */
    void recordMetadataRollback() {
        isMetadataRolledBack = true;
        exclusionNanosByPosition.clear();
        Set<Member> storedMembers = new HashSet<>();
        for (GroupRecord group : StoredMetadata.decodeEntries(
                        cluster.getMetadata().copyContents())
                .groups()) {
            appointedTermsByGroupId.put(group.groupId(), group.appointedTerm());
            storedMembers.addAll(group.membership().members());
        }
        joinRequestsByMember.keySet().retainAll(storedMembers);
    }

    @Override
    public void handleDelivery(Envelope envelope) {
        boolean isFromUsableMember = switch (envelope.message()) {
            case Ack ack -> ack.isVerified();
            case FenceReply reply -> !reply.isBlank();
            default -> false;
        };
        Heartbeat sender = heartbeatsByHost.get(envelope.sender());
        if (isFromUsableMember && sender != null && sender.membership() != null) {
            allowReadmission(sender.groupId(), sender.membership().findPosition(sender.nodeId()));
        }
    }

    @Override
    public void handleSend(Envelope envelope) {
        switch (envelope.message()) {
            case Heartbeat heartbeat -> recordHeartbeat(envelope.sender(), heartbeat);
            case Append append
            when envelope.sender() instanceof StorageHost host ->
                commitIndexesByGroupId.merge(host.getGroupId(), append.commitIndex(), Math::max);
            case Appoint appoint ->
                Optional.ofNullable(heartbeatsByHost.get(envelope.receiver()))
                        .ifPresent(appointee -> checkAppointment(appointee, appoint));
            case JoinGrant grant ->
                Optional.ofNullable(heartbeatsByHost.get(envelope.receiver()))
                        .filter(request -> request.incarnation() == grant.incarnation())
                        .ifPresent(request ->
                                joinRequestsByMember.put(grant.membership().getMember(request.nodeId()), request));
            case AdminReply reply when reply.result() instanceof Pending(String reason) -> restartFormerMembers(reason);
            default -> {}
        }
    }

    /** A former member that was never fenced still follows, so its uncommitted log can be copied only after a restart. */
    private void restartFormerMembers(String waitReason) {
        for (StorageHost host : cluster.listStorageHosts()) {
            if (host.isRunning()
                    && recoveredGroupIds.contains(host.getGroupId())
                    && waitReason.contains(host.getNodeId() + " has more of shard")
                    && waitReason.contains("must be restarted")
                    && restartedHosts.add(host)) {
                cluster.getContext().recordEvent("operator.restartFormerMember", host);
                cluster.getContext().scheduler().scheduleAction(0, () -> {
                    host.killProcess();
                    host.startProcess();
                });
            }
        }
    }

    private void recordHeartbeat(Host sender, Heartbeat heartbeat) {
        heartbeatsByHost.put(sender, heartbeat);
        if (heartbeat.needsNewTerm()) {
            IntStream.range(0, 3).forEach(index -> allowReadmission(heartbeat.groupId(), index));
        } else if (heartbeat.route() != null
                && heartbeat.term() == appointedTermsByGroupId.getOrDefault(heartbeat.groupId(), 0L)
                && !heartbeat.isServing()
                && heartbeat.primarySilenceMillis() < 100
                && heartbeat.commitIndex() == heartbeat.lastIndex()) {
            exclusionNanosByPosition.put(
                    new Position(heartbeat.groupId(), heartbeat.excludedPosition()), getNowNanos());
        }
    }

    private void checkAppointment(Heartbeat appointee, Appoint appoint) {
        int groupId = appointee.groupId();
        appointedTermsByGroupId.merge(groupId, appoint.term(), Math::max);
        if (!appoint.excludedNodeId().isEmpty() && appointee.membership() != null) {
            // Only one position can be excluded, although two can be blank.
            int excludedIndex = appointee.membership().findPosition(appoint.excludedNodeId());
            IntStream.range(0, 3)
                    .filter(index -> index != excludedIndex)
                    .forEach(index -> allowReadmission(groupId, index));
        }
        long commitIndex = commitIndexesByGroupId.getOrDefault(groupId, 0L);
        if (recoveredGroupIds.contains(groupId)
                && appoint.recovery() != null
                && appoint.recovery().keptEnd().index() < commitIndex) {
            throw new InvariantViolation("RecoveryKeepsCommits", appoint + " drops commitIndex=" + commitIndex);
        }
    }

    private void allowReadmission(int groupId, int index) {
        readmissionNanosByPosition.put(new Position(groupId, index), getNowNanos());
    }

    /** Returns whether an exclusion has committed, and nothing has justified its end since. Later terms must have kept it. */
    private boolean mustBeExcluded(Position position) {
        return exclusionNanosByPosition.getOrDefault(position, 0L)
                > readmissionNanosByPosition.getOrDefault(position, 0L) + SECOND;
    }

    private long getNowNanos() {
        return cluster.getContext().scheduler().getNowNanos();
    }

    /** Two current disks remain, so the clients still require every acknowledged write and token after the recovery. */
    void scheduleRecoveries() {
        cluster.getContext().scheduler().scheduleAction(CHECK_INTERVAL_NANOS, () -> {
            for (StorageHost host : cluster.listStorageHosts()) {
                if (host.isRunning()
                        && (((host.getStatus().isBlank() || hasLostLastCopyOfEntry(host)) && isBlockedWithout(host))
                                || (host.getStatus().isBlank()
                                        && isUnconfirmedWithout(host)
                                        && !canConfirmOnRebuildingDisk(host))
                                || hasOnlyDisksFromAfterRollback(host.getGroupId()))
                        && recoveredGroupIds.add(host.getGroupId())) {
                    AdminCommand command = host.getStatus().isBlank()
                                    && cluster.getRecordLifetime() == RecordLifetime.PROCESS
                                    && havePeersListedDisks(host)
                            ? new AdminCommand.ResumeGroups(List.of(host.getGroupId()))
                            : new AdminCommand.RecoverGroup(host.getGroupId());
                    cluster.getAdmin()
                            .sendCommand(
                                    command,
                                    60 * SECOND,
                                    result -> cluster.getAdmin().recordResult(command, result));
                }
            }
            scheduleRecoveries();
        });
    }

    /** The disk on which the metadata has granted the position's last join confirms a group beside the two listed ones. */
    private boolean canConfirmOnRebuildingDisk(StorageHost host) {
        GroupRecord group = readGroup(host.getGroupId());
        Heartbeat request = joinRequestsByMember.get(group.membership().getMember(host.getNodeId()));
        Heartbeat status = host.getStatus();
        return request != null
                && (request.diskId() == status.diskId()
                        || (status.emptyDirectoryId() != 0 && request.emptyDirectoryId() == status.emptyDirectoryId()))
                && status.term() <= group.allocatedTerm()
                && havePeersListedDisks(host);
    }

    private boolean havePeersListedDisks(StorageHost host) {
        Membership stored = readGroup(host.getGroupId()).membership();
        return cluster.getGroupHosts(host.getGroupId()).stream()
                        .filter(peer -> peer.isRunning() && !peer.equals(host))
                        .filter(peer -> stored.hasDisk(
                                peer.getNodeId(), peer.getStatus().diskId()))
                        .count()
                >= 2;
    }

    /** Returns whether three members have restarted on disks that their own lists name, and that only older metadata does not. */
    private boolean hasOnlyDisksFromAfterRollback(int groupId) {
        Membership stored = readGroup(groupId).membership();
        return isMetadataRolledBack
                && cluster.getGroupHosts(groupId).stream()
                                .filter(Host::isRunning)
                                .map(StorageHost::getStatus)
                                .filter(status -> !status.hasJoined()
                                        && !status.isBlank()
                                        && stored.hasMember(status.nodeId())
                                        && !stored.hasDisk(status.nodeId(), status.diskId()))
                                .count()
                        == 3;
    }

    /** Any other old disk must not stop its group, because the most advanced of the three logs has all that it lacks. */
    private boolean hasLostLastCopyOfEntry(StorageHost host) {
        LogPosition missingLogEnd = host.getStatus().missingLogEnd();
        return missingLogEnd != null
                && cluster.getGroupHosts(host.getGroupId()).stream()
                        .filter(member -> member.isRunning()
                                && readGroup(host.getGroupId()).membership().hasMember(member.getNodeId()))
                        .map(StorageHost::getStatus)
                        .allMatch(status ->
                                new LogPosition(status.lastTerm(), status.lastIndex()).compareTo(missingLogEnd) < 0);
    }

    boolean isBlockedWithout(StorageHost missingHost) {
        List<Heartbeat> statuses = cluster.getGroupHosts(missingHost.getGroupId()).stream()
                .filter(Host::isRunning)
                .filter(host -> !host.equals(missingHost))
                .map(StorageHost::getStatus)
                .toList();
        Membership membership = statuses.stream()
                .flatMap(status -> Stream.ofNullable(status.membership()))
                .max(Comparator.comparingLong(Membership::version))
                .orElse(null);
        if (membership == null || !membership.hasMember(missingHost.getNodeId())) {
            return false;
        }
        List<Heartbeat> survivors = statuses.stream()
                .filter(status -> membership.hasMember(status.nodeId()))
                .toList();
        long term = survivors.stream().mapToLong(Heartbeat::term).max().orElse(0);
        long appointedTerm = readGroup(missingHost.getGroupId()).appointedTerm();
        int position = membership.findPosition(missingHost.getNodeId());
        return survivors.stream().noneMatch(status -> status.isServing() && status.term() == term)
                && !mustBeExcluded(new Position(missingHost.getGroupId(), position))
                && !survivors.stream().allMatch(Heartbeat::isLogVerified)
                && !survivors.stream()
                        .allMatch(
                                status -> status.lastTerm() == appointedTerm && status.excludedPosition() == position);
    }

    /**
     * Returns whether a metadata epoch has begun, and the group lacks the serving primary and joined follower that could confirm it. A primary
     * that needs a new term cannot commit that follower's readmission. With write
     * witnesses, only a rollback or lost continuity records excuse that epoch, and {@code EpochEndsForCause} requires that they have caused it.
     */
    boolean isUnconfirmedWithout(StorageHost missingHost) {
        if (!isMetadataRolledBack
                && cluster.getRecordLifetime() == RecordLifetime.PERMANENT
                && !cluster.getMetadata().hasEndedUnwitnessedEpoch()) {
            return false;
        }
        GroupRecord group = readGroup(missingHost.getGroupId());
        GroupRecord.Confirmation confirmation = group.confirmation();
        List<Heartbeat> joinedStatuses = cluster.getGroupHosts(group.groupId()).stream()
                .filter(host -> host.isRunning() && !host.equals(missingHost))
                .filter(host -> group.membership().hasMember(host.getNodeId()))
                .map(StorageHost::getStatus)
                .filter(Heartbeat::hasJoined)
                .toList();
        long lastTerm = joinedStatuses.stream().mapToLong(Heartbeat::term).max().orElse(0);
        return group.membership().hasMember(missingHost.getNodeId())
                && (confirmation == null
                        || confirmation.metadataEpoch() != cluster.getMetadata().getEpochId())
                && (joinedStatuses.size() < 2
                        || joinedStatuses.stream()
                                .noneMatch(status ->
                                        status.isServing() && !status.needsNewTerm() && status.term() == lastTerm));
    }

    private GroupRecord readGroup(int groupId) {
        return StoredMetadata.decodeEntries(cluster.getMetadata().copyContents()).groups().stream()
                .filter(group -> group.groupId() == groupId)
                .findFirst()
                .orElseThrow();
    }
}
