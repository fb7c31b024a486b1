package io.shardgate.storage.move;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.MoveMessage;
import io.shardgate.core.message.MoveMessage.ExportFailure;
import io.shardgate.core.message.MoveMessage.ExportReply;
import io.shardgate.core.message.MoveMessage.ExportRequest;
import io.shardgate.core.message.MoveMessage.LocalExport;
import io.shardgate.core.topology.CheckpointLocation;
import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.MemberIds;
import io.shardgate.core.topology.MovePlan;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Obtains a checkpoint from each source member that shares its process with a target member, which then links the files instead of
 * copying them. The checkpoints have different sequences, but none precedes the move's pin. See journal/shared-processes.md.
 */
final class LocalExports {
    private static final long REQUEST_INTERVAL_NANOS = 100 * MILLISECOND;

    private final MoveContext context;
    private final MovePlan plan;
    private final Map<String, CheckpointLocation> checkpointsBySourceId = new HashMap<>();
    private final Set<String> unlinkableSourceIds = new HashSet<>();
    private long nextRequestNanos;

    LocalExports(MoveContext context, MovePlan plan) {
        this.context = context;
        this.plan = plan;
        nextRequestNanos = context.getNanoTime();
    }

    /** Repeats the requests, so that a restarted member creates its checkpoint again. */
    void requestCheckpoints(long minSequence) {
        if (context.getNanoTime() - nextRequestNanos >= 0) {
            nextRequestNanos = context.getNanoTime() + REQUEST_INTERVAL_NANOS;
            findSourcesByTargetId()
                    .values()
                    .forEach(
                            member -> context.sendToMember(member, new ExportRequest(plan.getIdentity(), minSequence)));
        }
    }

    void handleMessage(MoveMessage message) {
        switch (message) {
            case ExportReply reply
            when reply.isLinkable() -> {
                unlinkableSourceIds.remove(reply.nodeId());
                checkpointsBySourceId.put(reply.nodeId(), reply.checkpoint());
            }
            case ExportReply reply -> unlinkableSourceIds.add(reply.nodeId());
            case ExportFailure failure -> unlinkableSourceIds.add(failure.nodeId());
            default -> {}
        }
    }

    List<LocalExport> listExports() {
        return findSourcesByTargetId().entrySet().stream()
                .filter(pair -> !unlinkableSourceIds.contains(pair.getValue().nodeId()))
                .map(pair -> new LocalExport(
                        pair.getKey(), checkpointsBySourceId.get(pair.getValue().nodeId())))
                .toList();
    }

    /** Returns whether no target member has to copy a byte. */
    boolean isComplete() {
        return listExports().stream()
                        .filter(export -> export.checkpoint() != null)
                        .count()
                == plan.target().listMembers().size();
    }

    private Map<String, Member> findSourcesByTargetId() {
        Map<String, Member> sourcesByTargetId = new LinkedHashMap<>();
        if (context.data().state().getFormatLevel() >= FormatLevels.SHARED_PROCESSES) {
            for (Member target : plan.target().listMembers()) {
                context.primary().getRoute().listMembers().stream()
                        .filter(source -> MemberIds.mayShareProcess(source, target))
                        .forEach(source -> sourcesByTargetId.put(target.nodeId(), source));
            }
        }
        return sourcesByTargetId;
    }
}
