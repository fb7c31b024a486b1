package io.shardgate.simulator.check;

import io.shardgate.coordinator.Coordinator;
import io.shardgate.core.admin.AdminCommand.RecoverGroup;
import io.shardgate.core.admin.AdminCommand.ResumeGroups;
import io.shardgate.core.message.AdminMessage.AdminRequest;
import io.shardgate.core.message.ControlMessage.FenceReply;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.ReplicationMessage.Ack;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.runtime.NetworkObserver;
import io.shardgate.simulator.runtime.SimulatedProcess;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A log that a coordinator takes as complete in an appointment must reach every committed entry that its disk ID has acknowledged (P1). */
final class CompleteLogChecker implements NetworkObserver {
    private record GroupKey(long clusterId, int groupId) {}

    private static final class GroupHistory {
        final Map<Long, Long> commitIndexesByTerm = new HashMap<>();
        final Map<Long, NavigableMap<Long, Long>> acknowledgedIndexesByDiskAndTerm = new HashMap<>();

        void recordAcknowledgement(long diskId, long term, long index) {
            getAcknowledgedIndexes(diskId).merge(term, index, Math::max);
        }

        NavigableMap<Long, Long> getAcknowledgedIndexes(long diskId) {
            return acknowledgedIndexesByDiskAndTerm.computeIfAbsent(diskId, _ -> new TreeMap<>());
        }
    }

    private final Map<GroupKey, GroupHistory> historiesByGroup = new HashMap<>();
    private final Map<@Nullable SimulatedProcess, Heartbeat> heartbeatsByProcess = new HashMap<>();
    private final Map<Long, Heartbeat> heartbeatsByIncarnation = new HashMap<>();

    @Override
    public void handleSend(Envelope envelope) {
        Heartbeat sender = heartbeatsByProcess.get(envelope.sender().getProcess());
        switch (envelope.message()) {
            case Heartbeat heartbeat
            when heartbeat.hasJoined() -> {
                heartbeatsByProcess.put(envelope.sender().getProcess(), heartbeat);
                heartbeatsByIncarnation.put(heartbeat.incarnation(), heartbeat);
            }
            case Ack ack
            when sender != null ->
                getHistory(sender).recordAcknowledgement(sender.diskId(), ack.term(), ack.durableIndex());
            case Append append
            when sender != null -> {
                GroupHistory history = getHistory(sender);
                history.commitIndexesByTerm.merge(append.term(), append.commitIndex(), Math::max);
                history.recordAcknowledgement(sender.diskId(), append.term(), append.commitIndex());
            }
            default -> {}
        }
    }

    @Override
    public void handleDelivery(Envelope envelope) {
        if (envelope.message() instanceof AdminRequest request
                && (request.command() instanceof RecoverGroup || request.command() instanceof ResumeGroups)) {
            // The operator's decision replaces the evidence of earlier acknowledgements.
            historiesByGroup.clear();
        } else if (envelope.message() instanceof FenceReply reply) {
            Heartbeat heartbeat = heartbeatsByIncarnation.get(reply.incarnation());
            SimulatedProcess process = envelope.receiver().getProcess();
            if (heartbeat != null
                    && process != null
                    && process.getStateMachine() instanceof Coordinator coordinator
                    && coordinator.hasCompleteLog(reply, heartbeat)) {
                checkLogEnd(reply, heartbeat);
            }
        }
    }

    private void checkLogEnd(FenceReply reply, Heartbeat heartbeat) {
        GroupHistory history = getHistory(heartbeat);
        history.getAcknowledgedIndexes(heartbeat.diskId()).headMap(reply.term()).forEach((term, acknowledgedIndex) -> {
            long index = Math.min(acknowledgedIndex, history.commitIndexesByTerm.getOrDefault(term, 0L));
            if (reply.lastIndex() < index) {
                throw new InvariantViolation(
                        "CompleteLogHasAcknowledgedEntries",
                        reply + " counts as complete, but its disk has acknowledged index=" + index + " in term="
                                + term);
            }
        });
    }

    private GroupHistory getHistory(Heartbeat heartbeat) {
        return historiesByGroup.computeIfAbsent(
                new GroupKey(heartbeat.clusterId(), heartbeat.groupId()), _ -> new GroupHistory());
    }
}
