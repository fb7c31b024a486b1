package io.shardgate.storage.move;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;
import static io.shardgate.storage.runtime.NodeContext.SECOND;

import io.shardgate.core.disk.CheckpointCopy;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.MoveMessage.CopyReply;
import io.shardgate.core.message.MoveMessage.CopyRequest;
import io.shardgate.core.message.MoveMessage.CopyState;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.CheckpointLocation;
import io.shardgate.core.topology.MoveIdentity;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.shard.ShardReplica;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.ShardPhase;
import io.shardgate.storage.state.ShardState;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The checkpoints that this member copies for moves into its group, on its primary's request. */
public final class CheckpointImports {
    private static final long POLL_INTERVAL_NANOS = 5 * MILLISECOND;

    /** Applies once all bytes have arrived. */
    private static final long FINAL_POLL_INTERVAL_NANOS = MILLISECOND;

    private static final long REQUEST_TIMEOUT_NANOS = 30 * SECOND;
    private static final long RETRY_DELAY_NANOS = 200 * MILLISECOND;

    private static final class Import {
        final MoveIdentity move;
        final CheckpointLocation checkpoint;
        final CheckpointCopy copy;
        final long startNanos;
        final boolean isLink;
        Peer requester;
        long requestedNanos;
        boolean mayInstall;
        CopyState reportedState = CopyState.RECEIVING;

        Import(CopyRequest request, CheckpointCopy copy, Peer requester, long startNanos) {
            this.move = request.move();
            this.checkpoint = request.checkpoint();
            this.copy = copy;
            this.isLink = request.mayLink();
            this.requester = requester;
            this.startNanos = startNanos;
        }
    }

    private final NodeContext context;
    private final MemberData data;
    private final TreeMap<StoreId, Import> imports = new TreeMap<>();
    private final CoalescedTask pollTask;

    public CheckpointImports(NodeContext context, MemberData data) {
        this.context = context;
        this.data = data;
        this.pollTask = new CoalescedTask(context.environment(), this::pollImports);
    }

    public void handleRequest(Peer sender, CopyRequest request) {
        StoreId storeId = new StoreId(request.shardId(), request.moveId());
        if (!isExpected(storeId)) {
            return;
        } else if (isPresent(storeId)) {
            sendInstalledReply(sender, request.move(), request.checkpoint());
            return;
        }
        Import running = imports.get(storeId);
        if (running == null || needsResumption(running, request)) {
            running = new Import(request, startCopy(request, running), sender, context.getNanoTime());
            imports.put(storeId, running);
        }
        running.copy.setBytesPerSecond(request.bytesPerSecond());
        running.requester = sender;
        running.requestedNanos = context.getNanoTime();
        running.mayInstall = request.mayInstall();
        sendProgress(running);
        pollImports();
    }

    /** A copy never resumes a link, whose files are those of another store. */
    private CheckpointCopy startCopy(CopyRequest request, @Nullable Import previous) {
        boolean isResumable = previous != null && !previous.isLink && !request.mayLink();
        if (previous != null && !isResumable) {
            previous.copy.cancelCopy();
        }
        return request.mayLink()
                ? context.disk().startLink(request.checkpoint())
                : context.space()
                        .startCopy(
                                request.checkpoint(),
                                request.bytesPerSecond(),
                                previous != null && isResumable ? previous.copy : null);
    }

    private boolean needsResumption(Import running, CopyRequest request) {
        return switch (running.copy.getState()) {
            case RUNNING -> !running.checkpoint.equals(request.checkpoint()) || running.isLink != request.mayLink();
            case COMPLETED ->
                running.checkpoint.sequence() < request.minSequence() || (running.isLink && !request.mayLink());
            case FAILED ->
                context.getNanoTime() - running.startNanos > RETRY_DELAY_NANOS
                        && running.reportedState == CopyState.FAILED;
        };
    }

    private void pollImports() {
        imports.entrySet().removeIf(entry -> finishImport(entry.getKey(), entry.getValue()));
        if (!imports.isEmpty()) {
            boolean isAnyFinishing = imports.values().stream()
                    .anyMatch(running -> running.reportedState == CopyState.RECEIVING
                            && running.copy.getCopiedBytes() == running.checkpoint.byteCount());
            pollTask.scheduleRun(isAnyFinishing ? FINAL_POLL_INTERVAL_NANOS : POLL_INTERVAL_NANOS);
        }
    }

    /** Returns whether the copy has ended. A failed one stays, and a later request resumes it. */
    private boolean finishImport(StoreId storeId, Import running) {
        if (context.getNanoTime() - running.requestedNanos > REQUEST_TIMEOUT_NANOS
                || !isExpected(storeId)
                || isPresent(storeId)) {
            running.copy.cancelCopy();
            return true;
        } else if (running.mayInstall && getState(running) == CopyState.VERIFIED) {
            data.replicas().installCopy(storeId, running.copy, () -> {
                ShardReplica replica = data.replicas().findReplica(storeId);
                if (replica != null) {
                    data.replicas().getLineage().recordOrigin(storeId, running.checkpoint.checkpointId());
                    data.replicas().preloadImportedShard(replica, () -> isMoveTarget(storeId));
                }
                // The move may have been aborted meanwhile.
                data.compactor().requestSave();
                sendInstalledReply(running.requester, running.move, running.checkpoint);
            });
            return true;
        } else if (getState(running) != running.reportedState) {
            sendProgress(running);
        }
        return false;
    }

    /** Returns whether the move is being prepared, or has yet to appear in this member's committed log. */
    private boolean isExpected(StoreId storeId) {
        ShardState shard = data.state().findShard(storeId.shardId());
        return shard == null
                || storeId.moveId() > shard.getHighestMoveId()
                || shard.isInMove(storeId.moveId(), ShardPhase.PREPARING);
    }

    private boolean isMoveTarget(StoreId storeId) {
        ShardState shard = data.state().findShard(storeId.shardId());
        return shard != null && shard.getPhase().isMoveTarget();
    }

    private boolean isPresent(StoreId storeId) {
        return data.replicas().findReplica(storeId) != null || data.replicas().isBusy(storeId);
    }

    private static CopyState getState(Import running) {
        return switch (running.copy.getState()) {
            case RUNNING -> CopyState.RECEIVING;
            case COMPLETED -> CopyState.VERIFIED;
            case FAILED -> CopyState.FAILED;
        };
    }

    private void sendProgress(Import running) {
        running.reportedState = getState(running);
        running.requester.sendMessage(new CopyReply(
                running.move,
                data.member().getNodeId(),
                -1,
                running.copy.getCopiedBytes(),
                running.reportedState,
                running.checkpoint,
                running.copy.getSenderWaitNanos()));
    }

    private void sendInstalledReply(Peer requester, MoveIdentity move, CheckpointLocation checkpoint) {
        StoreId storeId = new StoreId(move.shardId(), move.moveId());
        ShardReplica replica = data.replicas().findReplica(storeId);
        // A blank member's former disk may return without the checkpoint.
        long sequence = replica == null || data.member().isBlank() ? -1 : replica.getCommittedSequence();
        requester.sendMessage(new CopyReply(
                move, data.member().getNodeId(), sequence, checkpoint.byteCount(), CopyState.INSTALLED, checkpoint, 0));
    }
}
