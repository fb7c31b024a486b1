package io.shardgate.storage.move;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;
import static io.shardgate.storage.runtime.NodeContext.SECOND;

import io.shardgate.core.disk.CheckpointCopy;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.MoveMessage.CopyReply;
import io.shardgate.core.message.MoveMessage.CopyRequest;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.CheckpointLocation;
import io.shardgate.core.topology.MoveIdentity;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.shard.CacheWarmer;
import io.shardgate.storage.shard.ShardReplica;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.ShardPhase;
import io.shardgate.storage.state.ShardState;
import java.util.TreeMap;

/** The checkpoints that this member copies for moves into its group, on its primary's request. */
public final class CheckpointImports {
    private static final long POLL_INTERVAL_NANOS = 5 * MILLISECOND;
    private static final long REQUEST_TIMEOUT_NANOS = 30 * SECOND;
    private static final long RETRY_DELAY_NANOS = 200 * MILLISECOND;

    private static final class Import {
        final MoveIdentity move;
        final CheckpointLocation checkpoint;
        final CheckpointCopy copy;
        final long startNanos;
        Peer requester;
        long requestedNanos;

        Import(CopyRequest request, CheckpointCopy copy, Peer requester, long startNanos) {
            this.move = request.move();
            this.checkpoint = request.checkpoint();
            this.copy = copy;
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
            sendReply(sender, request.move(), request.checkpoint().byteCount());
            return;
        }
        Import running = imports.get(storeId);
        if (running == null || !running.checkpoint.equals(request.checkpoint())) {
            if (running != null) {
                running.copy.cancelCopy();
            }
            CheckpointCopy copy = context.space().startCopy(request.checkpoint(), request.bytesPerSecond());
            running = new Import(request, copy, sender, context.getNanoTime());
            imports.put(storeId, running);
            pollTask.scheduleRun(POLL_INTERVAL_NANOS);
        }
        running.requester = sender;
        running.requestedNanos = context.getNanoTime();
        sendReply(sender, request.move(), running.copy.getCopiedBytes());
    }

    private void pollImports() {
        imports.entrySet().removeIf(entry -> finishImport(entry.getKey(), entry.getValue()));
        if (!imports.isEmpty()) {
            pollTask.scheduleRun(POLL_INTERVAL_NANOS);
        }
    }

    /** Returns whether the copy has ended. The next request starts a failed one again. */
    private boolean finishImport(StoreId storeId, Import running) {
        long nowNanos = context.getNanoTime();
        CheckpointCopy.State state = running.copy.getState();
        if ((state == CheckpointCopy.State.FAILED && nowNanos - running.startNanos > RETRY_DELAY_NANOS)
                || nowNanos - running.requestedNanos > REQUEST_TIMEOUT_NANOS
                || !isExpected(storeId)
                || isPresent(storeId)) {
            running.copy.cancelCopy();
            return true;
        } else if (state == CheckpointCopy.State.COMPLETED) {
            data.replicas().installCopy(storeId, running.copy, () -> {
                ShardReplica replica = data.replicas().findReplica(storeId);
                if (replica != null) {
                    CacheWarmer.startWarming(data.replicas(), replica, () -> isOwned(storeId));
                }
                // The move may have been aborted meanwhile.
                data.compactor().requestSave();
                sendReply(running.requester, running.move, running.checkpoint.byteCount());
            });
            return true;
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

    private boolean isOwned(StoreId storeId) {
        ShardState shard = data.state().findShard(storeId.shardId());
        return shard != null && shard.getPhase().isOwner();
    }

    private boolean isPresent(StoreId storeId) {
        return data.replicas().findReplica(storeId) != null || data.replicas().isBusy(storeId);
    }

    private void sendReply(Peer requester, MoveIdentity move, long copiedBytes) {
        StoreId storeId = new StoreId(move.shardId(), move.moveId());
        ShardReplica replica = data.replicas().findReplica(storeId);
        // A blank member's former disk may return without the checkpoint. If both followers lacked it, neither could
        // append MoveInBegin, and the primary could not commit a snapshot that includes it.
        long sequence = replica == null || data.member().isBlank() ? -1 : replica.getCommittedSequence();
        requester.sendMessage(new CopyReply(move, data.member().getNodeId(), sequence, copiedBytes));
    }
}
