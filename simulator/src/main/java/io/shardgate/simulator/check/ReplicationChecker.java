package io.shardgate.simulator.check;

import io.shardgate.core.admin.AdminCommand.RecoverGroup;
import io.shardgate.core.admin.AdminCommand.RestoreCluster;
import io.shardgate.core.message.AdminMessage.AdminRequest;
import io.shardgate.core.message.BackupMessage.DownloadRequest;
import io.shardgate.core.message.ControlMessage.Appoint;
import io.shardgate.core.message.ControlMessage.Fence;
import io.shardgate.core.message.ControlMessage.FenceReply;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.ControlMessage.JoinGrant;
import io.shardgate.core.message.ControlMessage.MembershipUpdate;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.ReplicationMessage.Ack;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.core.message.ReplicationMessage.FollowRequest;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.core.message.ReplicationMessage.PrimaryAnnouncement;
import io.shardgate.core.message.ReplicationMessage.ReadIndexReply;
import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.Membership;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.runtime.NetworkObserver;
import io.shardgate.simulator.runtime.SimulatedProcess;
import io.shardgate.storage.log.ControlEntry;
import io.shardgate.storage.log.ShardWrite;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Compares what the members of each group claim in messages with their disks and with the committed log (P1, P3). */
public final class ReplicationChecker implements NetworkObserver {
    private record Voter(long incarnation, long diskId) {}

    private static final class GroupHistory {
        final Map<Long, @Nullable SimulatedProcess> primariesByTerm = new HashMap<>();
        final TreeMap<Long, Map<Voter, Long>> acknowledgedIndexesByTerm = new TreeMap<>();
        /** For each term, the excluded position of each CommitSetChange by its log index. */
        final Map<Long, TreeMap<Long, Integer>> commitSetChangesByTerm = new HashMap<>();
        /** An element is null if the primary discarded the entry before it announced the commit. */
        final List<@Nullable LogEntry> committedEntries = new ArrayList<>();

        long lastCommitTerm;
        long firstCheckedTerm;
    }

    private final Map<Integer, GroupHistory> historiesByGroupId = new HashMap<>();
    private final Map<@Nullable SimulatedProcess, Long> fencedTermsByProcess = new HashMap<>();
    private final Map<@Nullable SimulatedProcess, Voter> votersByProcess = new HashMap<>();
    /** The groups for which an operator has accepted data loss. */
    private final Set<Integer> recoverableGroupIds = new HashSet<>();
    /** The processes that a coordinator has listed together with their own disks. */
    private final Map<Voter, Integer> listedPositions = new HashMap<>();

    private final Set<Long> restoredClusterIds = new HashSet<>();

    /** A restore from an archive has discarded the logs, and the next appointment begins new ones. */
    private boolean isClusterReplaced;

    /** Forgets the committed log of a group when a forced recovery may replace it. */
    @Override
    public void handleDelivery(Envelope envelope) {
        if (envelope.message() instanceof Appoint appoint
                && appoint.recovery() != null
                && envelope.receiver() instanceof StorageHost host) {
            if (!recoverableGroupIds.contains(host.getGroupId())) {
                throw new InvariantViolation(
                        "RecoveryNeedsCommand", host + " got " + appoint + " without a RecoverGroup command");
            }
            acceptDataLoss(host.getGroupId(), appoint.term());
        }
    }

    /** Forgets what {@code groupId} has committed before {@code term}. */
    public void acceptDataLoss(int groupId, long term) {
        GroupHistory history = getHistory(groupId);
        if (term > history.firstCheckedTerm) {
            history.committedEntries.clear();
            history.firstCheckedTerm = term;
        }
    }

    @Override
    public void handleSend(Envelope envelope) {
        switch (envelope.message()) {
            case AdminRequest request
            when request.command() instanceof RecoverGroup command -> recoverableGroupIds.add(command.groupId());
            case DownloadRequest request -> isClusterReplaced |= restoredClusterIds.add(request.clusterId());
            case Appoint _
            when isClusterReplaced -> {
                isClusterReplaced = false;
                historiesByGroupId.clear();
            }
            case AdminRequest request
            when request.command() instanceof RestoreCluster -> recoverableGroupIds.addAll(historiesByGroupId.keySet());
            case JoinGrant grant -> recordList(grant.membership());
            case MembershipUpdate update -> recordList(update.membership());
            case Fence fence -> recordList(fence.membership());
            case Message message when envelope.sender() instanceof StorageHost host -> checkMessage(host, message);
            default -> {}
        }
    }

    private void recordList(Membership membership) {
        for (Member member : membership.members()) {
            listedPositions.put(
                    new Voter(member.incarnation(), member.diskId()), membership.findPosition(member.nodeId()));
        }
    }

    private void checkMessage(StorageHost host, Message message) {
        switch (message) {
            case PrimaryAnnouncement announcement -> checkPrimary(host, announcement.term(), 0);
            case Append append -> checkAppend(host, append);
            case ReadIndexReply reply -> checkPrimary(host, reply.term(), reply.commitIndex());
            case Heartbeat status when status.isServing() -> checkPrimary(host, status.term(), status.commitIndex());
            case FenceReply reply -> fencedTermsByProcess.merge(host.getProcess(), reply.term(), Math::max);
            case FollowRequest request ->
                votersByProcess.put(host.getProcess(), new Voter(request.incarnation(), request.diskId()));
            case Ack ack -> checkAck(host, ack);
            default -> {}
        }
    }

    private void checkAppend(StorageHost host, Append append) {
        checkPrimary(host, append.term(), append.commitIndex());
        GroupHistory history = getHistory(host.getGroupId());
        long index = append.firstIndex();
        for (LogEntry entry : append.entries()) {
            if (index <= append.commitIndex() && append.term() >= history.firstCheckedTerm) {
                checkCommittedEntry(host, history, index, entry);
            }
            if (decodeControlEntry(entry) instanceof ControlEntry.CommitSetChange change) {
                history.commitSetChangesByTerm
                        .computeIfAbsent(entry.term(), _ -> new TreeMap<>())
                        .put(index, change.excludedPosition());
            }
            index++;
        }
    }

    private void checkPrimary(StorageHost host, long term, long commitIndex) {
        GroupHistory history = getHistory(host.getGroupId());
        SimulatedProcess firstPrimary = history.primariesByTerm.putIfAbsent(term, host.getProcess());
        if (firstPrimary != null && !Objects.equals(firstPrimary, host.getProcess())) {
            throw new InvariantViolation("SinglePrimaryPerTerm", host + " is a second primary of term=" + term);
        }
        if (term < history.firstCheckedTerm) {
            return;
        }
        int committedCount = history.committedEntries.size();
        checkLogHolds(host, history, term > history.lastCommitTerm ? committedCount : 0);
        checkLogHolds(host, history, commitIndex);
        if (commitIndex > committedCount) {
            recordCommit(host, history, term, commitIndex);
        }
    }

    private void recordCommit(StorageHost host, GroupHistory history, long term, long commitIndex) {
        LogEntry lastEntry = host.getImage().findLogEntry(commitIndex);
        if (lastEntry != null
                && !isRecoveryBegin(lastEntry)
                && !isAcknowledged(history, lastEntry.term(), commitIndex)) {
            throw new InvariantViolation(
                    "CommitNeedsFollower",
                    host + " has commitIndex=" + commitIndex + " without the acknowledgement of a counted follower");
        }
        for (long index = history.committedEntries.size() + 1L; index <= commitIndex; index++) {
            history.committedEntries.add(host.getImage().findLogEntry(index));
        }
        history.lastCommitTerm = Math.max(history.lastCommitTerm, term);
    }

    /** Returns whether a follower that is neither blank nor excluded has acknowledged {@code index} since {@code entryTerm}. */
    private boolean isAcknowledged(GroupHistory history, long entryTerm, long index) {
        for (var termAcks : history.acknowledgedIndexesByTerm.tailMap(entryTerm).entrySet()) {
            for (var ack : termAcks.getValue().entrySet()) {
                Integer position = listedPositions.get(ack.getKey());
                if (ack.getValue() >= index
                        && position != null
                        && !isExcluded(history, termAcks.getKey(), index, position)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** The readmission entry itself still commits without the excluded follower. */
    private static boolean isExcluded(GroupHistory history, long term, long index, int position) {
        TreeMap<Long, Integer> changes = history.commitSetChangesByTerm.get(term);
        return changes != null
                && LongStream.of(index - 1, index)
                        .mapToObj(changes::floorEntry)
                        .anyMatch(change -> change != null && change.getValue() == position);
    }

    /** A forced recovery declares the primary's log committed. */
    private static boolean isRecoveryBegin(LogEntry entry) {
        return decodeControlEntry(entry) instanceof ControlEntry.RecoveryBegin;
    }

    private static @Nullable ControlEntry decodeControlEntry(LogEntry entry) {
        return ShardWrite.isWrite(entry.payload()) ? null : ControlEntry.decodePayload(entry.payload());
    }

    private void checkAck(StorageHost host, Ack ack) {
        long fencedTerm = fencedTermsByProcess.getOrDefault(host.getProcess(), 0L);
        if (ack.term() < fencedTerm) {
            throw new InvariantViolation(
                    "NoAckAfterFence", host + " acknowledged term=" + ack.term() + " after fence term=" + fencedTerm);
        }
        GroupHistory history = getHistory(host.getGroupId());
        Voter voter = Objects.requireNonNull(votersByProcess.get(host.getProcess()));
        history.acknowledgedIndexesByTerm
                .computeIfAbsent(ack.term(), _ -> new HashMap<>())
                .merge(voter, ack.durableIndex(), Math::max);
        if (ack.term() >= Math.max(history.lastCommitTerm, history.firstCheckedTerm)) {
            checkLogHolds(host, history, ack.durableIndex());
        }
    }

    /** Checks that the durable log reaches {@code index}, and that its last committed entry up to there is right. */
    private static void checkLogHolds(StorageHost host, GroupHistory history, long index) {
        DiskImage image = host.getImage();
        if (image.getLastLogIndex() < index) {
            throw new InvariantViolation(
                    "DurableLog", host + " must hold index=" + index + " but has lastIndex=" + image.getLastLogIndex());
        }
        long committedIndex = Math.min(index, history.committedEntries.size());
        LogEntry entry = image.findLogEntry(committedIndex);
        if (entry != null) {
            checkCommittedEntry(host, history, committedIndex, entry);
        }
    }

    private static void checkCommittedEntry(StorageHost host, GroupHistory history, long index, LogEntry entry) {
        LogEntry committed = history.committedEntries.get((int) index - 1);
        if (committed != null
                && (committed.term() != entry.term() || !Arrays.equals(committed.payload(), entry.payload()))) {
            throw new InvariantViolation(
                    "SingleEntryPerCommittedIndex",
                    host + " has an entry of term=" + entry.term() + " at index=" + index
                            + ", where a different one of term=" + committed.term() + " committed");
        }
    }

    private GroupHistory getHistory(int groupId) {
        return historiesByGroupId.computeIfAbsent(groupId, _ -> new GroupHistory());
    }
}
