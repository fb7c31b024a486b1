package io.shardgate.storage.move;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;
import static io.shardgate.storage.runtime.NodeContext.SECOND;

import io.shardgate.core.message.MoveMessage.ExportFailure;
import io.shardgate.core.message.MoveMessage.ExportReply;
import io.shardgate.core.message.MoveMessage.ExportRequest;
import io.shardgate.core.topology.CheckpointLocation;
import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.MovePlan;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Obtains a move's checkpoint from a source member: a follower where possible, and another one if that fails. */
final class CheckpointSelector {
    private static final long REQUEST_INTERVAL_NANOS = 100 * MILLISECOND;
    /** Allows for a follower whose apply step lags by seconds. */
    private static final long REPLY_TIMEOUT_NANOS = 7 * SECOND;

    private final MoveContext context;
    private final ExportRequest request;
    private final TreeMap<String, String> failuresByNodeId = new TreeMap<>();
    private @Nullable Member exporter;
    private @Nullable CheckpointLocation checkpoint;
    private long requestedNanos;
    private long heardNanos;

    CheckpointSelector(MoveContext context, MovePlan plan) {
        this.context = context;
        this.request = new ExportRequest(plan.getIdentity());
    }

    @Nullable
    CheckpointLocation getCheckpoint() {
        return checkpoint;
    }

    /** Repeats the request, so that a restarted exporter creates the checkpoint again. */
    void requestCheckpoint() {
        long nowNanos = context.getNanoTime();
        Member self = context.primary().getRoute().primary();
        List<Member> candidates = new ArrayList<>(context.primary().listResponsiveFollowers());
        candidates.add(self);
        candidates.removeIf(member -> failuresByNodeId.containsKey(member.nodeId()));
        if (candidates.isEmpty()) {
            return;
        }
        Member current = exporter;
        if (current == null || !candidates.contains(current)) {
            current = candidates.getFirst();
        } else if (nowNanos - heardNanos > REPLY_TIMEOUT_NANOS) {
            current = candidates.getLast();
        }
        if (!current.equals(exporter)) {
            exporter = current;
            heardNanos = nowNanos;
        } else if (nowNanos - requestedNanos < REQUEST_INTERVAL_NANOS) {
            return;
        }
        requestedNanos = nowNanos;
        context.sendToMember(current, request);
    }

    void handleFailure(ExportFailure failure) {
        failuresByNodeId.put(failure.nodeId(), failure.reason());
    }

    /** Returns why no member can serve a checkpoint, or null if one may. */
    @Nullable
    String findFailure() {
        return failuresByNodeId.size()
                        < context.primary().getRoute().listMembers().size()
                ? null
                : "no source member can create a checkpoint: " + failuresByNodeId;
    }

    /** Returns whether the checkpoint has changed. */
    boolean handleReply(ExportReply reply) {
        if (exporter == null || !exporter.nodeId().equals(reply.nodeId())) {
            return false;
        }
        heardNanos = context.getNanoTime();
        boolean isChanged = !reply.checkpoint().equals(checkpoint);
        checkpoint = reply.checkpoint();
        return isChanged;
    }
}
