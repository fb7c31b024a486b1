package io.shardgate.simulator.check;

import io.shardgate.core.admin.AdminCommand.ResolveShard;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.AdminMessage.AdminRequest;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.RepairMessage.StoreReport;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.core.message.ReplicationMessage.FollowReply;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.core.topology.ShardDispute;
import io.shardgate.protocol.ShardIds;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskHost;
import io.shardgate.simulator.disk.DiskObserver;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.runtime.NetworkObserver;
import io.shardgate.simulator.runtime.SimulatedProcess;
import io.shardgate.storage.log.ControlEntry;
import io.shardgate.storage.log.ControlEntry.DisputeDecision;
import io.shardgate.storage.log.ControlEntry.ScrubEnd;
import io.shardgate.storage.log.ShardWrite;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the injected faults justify each dispute: a store of the shard was altered, and either all digests differ, or one of two equal
 * stores is an unconfirmed copy. The copies are those that the simulated disks installed, whatever the members report.
 */
final class DisputeChecker implements NetworkObserver, DiskObserver {
    /** A crash can lose a confirmation or the origin of a copy, so both count only for one process. */
    private static final class ProcessCopies {
        final Set<Integer> confirmedShardIds = new HashSet<>();
        final Map<Integer, String> checkpointIdsByShardId = new HashMap<>();
        final Map<Integer, Long> installationIndexesByShardId = new HashMap<>();
        long lastDigestIndex;

        /** A snapshot can skip a ScrubEnd. */
        boolean hasReceivedSnapshot;

        boolean isInstalledBefore(int shardId, long index) {
            return installationIndexesByShardId.getOrDefault(shardId, 0L) < index;
        }
    }

    private record VoteId(long diskId, long beginIndex) {}

    private record Vote(List<Integer> copiedShardIds, Map<Integer, String> checkpointIdsByShardId) {}

    private record EqualScrub(long index, long term, ScrubEnd end) {}

    private record DisputeId(int groupId, int shardId, long changeIndex) {}

    private record GroupShard(int groupId, int shardId) {}

    private final Set<GroupShard> disputedShards = new HashSet<>();
    private final Set<ResolveShard> operatorCommands = new HashSet<>();
    private final Set<DisputeDecision> possibleDecisions = new HashSet<>();
    private final Set<Integer> alteredShardIds = new HashSet<>();
    private final Map<@Nullable SimulatedProcess, ProcessCopies> copiesByProcess = new HashMap<>();
    private final Map<VoteId, Vote> votes = new HashMap<>();
    private final Map<Integer, EqualScrub> lastEqualScrubsByGroupId = new HashMap<>();
    private final Set<ScrubEnd> checkedEnds = new HashSet<>();
    private final Set<DisputeId> justifiedDisputes = new HashSet<>();

    @Override
    public void handleAlteration(StoreId storeId) {
        alteredShardIds.add(storeId.shardId());
    }

    @Override
    public void handleInstallation(DiskHost host, StoreId storeId, String checkpointId) {
        ProcessCopies copies = getCopies(host);
        copies.confirmedShardIds.remove(storeId.shardId());
        copies.checkpointIdsByShardId.put(storeId.shardId(), checkpointId);
        copies.installationIndexesByShardId.put(
                storeId.shardId(), host.getImage().getLastLogIndex());
    }

    @Override
    public void handleClone(DiskHost host, StoreId storeId, StoreId sourceId) {
        ProcessCopies copies = getCopies(host);
        handleInstallation(host, storeId, copies.checkpointIdsByShardId.getOrDefault(sourceId.shardId(), ""));
        if (copies.confirmedShardIds.contains(sourceId.shardId())) {
            copies.confirmedShardIds.add(storeId.shardId());
        }
    }

    @Override
    public void handleDelivery(Envelope envelope) {
        if (envelope.message() instanceof FollowReply reply && reply.snapshot() != null) {
            getCopies(envelope.receiver()).hasReceivedSnapshot = true;
        } else if (envelope.message() instanceof StoreReport report
                && envelope.receiver() instanceof StorageHost host) {
            // A primary abandons a scrub that a peer has left before its end.
            EqualScrub scrub = lastEqualScrubsByGroupId.get(host.getGroupId());
            if (scrub != null
                    && report.commitIndex() < scrub.index()
                    && report.scrubIndex() != scrub.end().beginIndex()) {
                lastEqualScrubsByGroupId.remove(host.getGroupId());
            }
        }
    }

    @Override
    public void handleSend(Envelope envelope) {
        if (envelope.message() instanceof AdminRequest request && request.command() instanceof ResolveShard command) {
            operatorCommands.add(command);
        }
        if (!(envelope.sender() instanceof StorageHost host)) {
            return;
        }
        if (envelope.message() instanceof StoreReport report) {
            recordReport(host, report);
        } else if (envelope.message() instanceof Heartbeat heartbeat && heartbeat.storeHealth() != null) {
            for (ShardDispute dispute : heartbeat.storeHealth().disputes()) {
                if (dispute.content() != null) {
                    possibleDecisions.add(new DisputeDecision(
                            dispute.shardId(), new ShardDispute.Decision(host.getNodeId(), dispute.content())));
                }
            }
        } else if (envelope.message() instanceof Append append) {
            for (int offset = 0; offset < append.entries().size(); offset++) {
                LogEntry entry = append.entries().get(offset);
                ControlEntry control =
                        ShardWrite.isWrite(entry.payload()) ? null : ControlEntry.decodePayload(entry.payload());
                long index = append.firstIndex() + offset;
                if (control instanceof ScrubEnd end && checkedEnds.add(end)) {
                    checkScrubEnd(host, index, entry.term(), end);
                } else if (control instanceof DisputeDecision decision) {
                    checkDecision(host, decision);
                    justifiedDisputes.add(new DisputeId(host.getGroupId(), decision.shardId(), index));
                }
            }
        }
    }

    private void checkDecision(StorageHost primary, DisputeDecision entry) {
        boolean isDisputed = disputedShards.contains(new GroupShard(primary.getGroupId(), entry.shardId()));
        boolean isRequested = operatorCommands.contains(
                new ResolveShard(entry.shardId(), entry.decision().nodeId()));
        boolean isContentReported = possibleDecisions.contains(entry);
        if (!isDisputed || !isRequested || !isContentReported) {
            throw new InvariantViolation(
                    "RequestedDecision",
                    primary + " logs " + entry + " with isDisputed=" + isDisputed + " isRequested=" + isRequested
                            + " isContentReported=" + isContentReported);
        }
    }

    private void recordReport(StorageHost host, StoreReport report) {
        ProcessCopies copies = getCopies(host);
        EqualScrub scrub = lastEqualScrubsByGroupId.get(host.getGroupId());
        if (scrub != null && report.commitIndex() >= scrub.index() && hasTakenPart(host, scrub)) {
            copies.confirmedShardIds.add(scrub.end().shardId());
        }
        if (report.scrubIndex() != 0) {
            List<Integer> copiedShardIds = host.getImage().listCopiedStores().stream()
                    .map(StoreId::shardId)
                    .filter(shardId -> !copies.confirmedShardIds.contains(shardId))
                    .toList();
            // A shard can move away and back during its scrub, which then reads the former store.
            Map<Integer, String> checkpointIds = new HashMap<>(copies.checkpointIdsByShardId);
            checkpointIds.keySet().removeIf(shardId -> !copies.isInstalledBefore(shardId, report.scrubIndex()));
            votes.put(new VoteId(report.diskId(), report.scrubIndex()), new Vote(copiedShardIds, checkpointIds));
        }
        if (report.digest() != 0) {
            copies.lastDigestIndex = report.scrubIndex();
        }
        for (ShardDispute dispute : report.disputes()) {
            if (!justifiedDisputes.contains(
                    new DisputeId(host.getGroupId(), dispute.shardId(), dispute.changeIndex()))) {
                throw new InvariantViolation(
                        "JustifiedDispute", host + " reports " + dispute + ", which the faults do not justify");
            }
        }
    }

    private boolean hasTakenPart(StorageHost host, EqualScrub scrub) {
        ProcessCopies copies = getCopies(host);
        LogEntry entry = host.getImage().findLogEntry(scrub.index());
        return entry != null
                && entry.term() == scrub.term()
                && !copies.hasReceivedSnapshot
                && copies.lastDigestIndex == scrub.end().beginIndex()
                && copies.isInstalledBefore(scrub.end().shardId(), scrub.end().beginIndex());
    }

    private void checkScrubEnd(StorageHost primary, long index, long term, ScrubEnd end) {
        long distinctCount = end.digests().stream().distinct().count();
        boolean isJustified = ShardIds.streamPath(end.shardId()).anyMatch(alteredShardIds::contains)
                && (distinctCount == 3 || hasCopiedMajority(primary, end));
        GroupShard shard = new GroupShard(primary.getGroupId(), end.shardId());
        // A later scrub of an open dispute can void its decision.
        if (isJustified || (!end.disputedDiskIds().isEmpty() && disputedShards.contains(shard))) {
            disputedShards.add(shard);
            justifiedDisputes.add(new DisputeId(primary.getGroupId(), end.shardId(), index));
        } else if (end.disputedDiskIds().isEmpty() && distinctCount == 1) {
            lastEqualScrubsByGroupId.put(primary.getGroupId(), new EqualScrub(index, term, end));
        }
        if (distinctCount == 1 || isJustified) {
            copiesByProcess.values().forEach(copies -> copies.checkpointIdsByShardId.remove(end.shardId()));
        }
    }

    /** A primary that could send no report has no recorded vote, and counts as a copy only if its disk has installed one. */
    private boolean hasCopiedMajority(StorageHost primary, ScrubEnd end) {
        Vote defaultVote = new Vote(
                primary.getImage().listCopiedStores().stream()
                        .map(StoreId::shardId)
                        .toList(),
                Map.of());
        List<Vote> endVotes = end.diskIds().stream()
                .map(diskId -> votes.getOrDefault(new VoteId(diskId, end.beginIndex()), defaultVote))
                .toList();
        List<String> checkpointIds = endVotes.stream()
                .map(vote -> vote.checkpointIdsByShardId().getOrDefault(end.shardId(), ""))
                .distinct()
                .toList();
        boolean hasCommonOrigin = checkpointIds.size() == 1 && !checkpointIds.contains("");
        return !hasCommonOrigin
                && IntStream.range(0, endVotes.size())
                        .filter(index -> Collections.frequency(
                                        end.digests(), end.digests().get(index))
                                == 2)
                        .anyMatch(index -> endVotes.get(index).copiedShardIds().contains(end.shardId()));
    }

    private ProcessCopies getCopies(Host host) {
        return copiesByProcess.computeIfAbsent(host.getProcess(), _ -> new ProcessCopies());
    }
}
