package io.shardgate.storage.request.write;

import io.shardgate.commands.WriteResult;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.runtime.Environment;
import io.shardgate.storage.request.call.RequestPhase;
import io.shardgate.storage.request.call.Responder;
import io.shardgate.storage.request.call.StorageRequest;
import io.shardgate.storage.request.queue.ReadConfirmations;
import io.shardgate.storage.request.stall.UnloggedPlainWrites;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.shard.ShardReplica;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The replies of a primary that wait for a commit. They have a size limit of their own, because a retry adds a reply but no
 * log entry, and a primary without followers commits nothing.
 *
 * <p>Invariant: a reply is sent only once a follower has acknowledged this term after the request arrived. For a request without
 * an entry of its own, that takes a confirmation, because a later primary may have erased the stored reply.
 */
public final class PendingReplies {
    private static final int REPLY_OVERHEAD_BYTES = 256;
    /** The caller of a slower write may have given up, and its resend should not wait for a worker thread. */
    private static final long MIN_RESENT_LATENCY_NANOS = 25 * NodeContext.MILLISECOND;

    private record PendingReply(
            long index, StorageRequest call, @Nullable ShardReplica replica, WriteResult result, long sizeBytes) {}

    private final Environment environment;
    private final Responder responder;
    private final UnloggedPlainWrites plainWrites;
    private final ReadConfirmations confirmations;
    private final long maxBytes;
    private final ArrayDeque<PendingReply> replies = new ArrayDeque<>();
    private final Map<StorageRequest, PendingReply> unconfirmedReplies = new HashMap<>();
    private final WriteLatency latency = new WriteLatency();
    private long usedBytes;

    public PendingReplies(
            Environment environment,
            Responder responder,
            UnloggedPlainWrites plainWrites,
            ReadConfirmations confirmations,
            long maxBytes) {
        this.confirmations = confirmations;
        this.environment = environment;
        this.plainWrites = plainWrites;
        this.responder = responder;
        this.maxBytes = maxBytes;
    }

    public int getReplyCount() {
        return replies.size();
    }

    public WriteLatency getLatency() {
        return latency;
    }

    public boolean isFull() {
        return usedBytes >= maxBytes;
    }

    /** Holds the reply until the log entry at {@code index} has committed. */
    void addReply(long index, StorageRequest call, ShardReplica replica, WriteResult result) {
        call.transitionTo(RequestPhase.COMMITTING);
        plainWrites.recordExecution(call);
        call.hasStoredReply = result.changes().isEmpty();
        replies.add(reserveReply(index, call, replica, result));
    }

    /** Holds the committed {@code result} of an equal request, for which {@code call} has waited, until the term is confirmed. */
    public void addSharedReply(StorageRequest call, WriteResult result) {
        requestConfirmation(reserveReply(0, call, null, result));
    }

    /** Returns false if no reply of this term waits for the confirmation of {@code call}. */
    public boolean sendConfirmedReply(StorageRequest call) {
        PendingReply pending = unconfirmedReplies.remove(call);
        if (pending != null) {
            sendReply(pending, environment.getNanoTime());
        }
        return pending != null;
    }

    /** Frees the reply of a {@code call} that was refused while it waited for its confirmation. */
    public void discardReply(StorageRequest call) {
        PendingReply pending = unconfirmedReplies.isEmpty() ? null : unconfirmedReplies.remove(call);
        if (pending != null) {
            usedBytes -= pending.sizeBytes();
        }
    }

    private PendingReply reserveReply(
            long index, StorageRequest call, @Nullable ShardReplica replica, WriteResult result) {
        // The responder already limits the reserved bytes of large requests.
        long sizeBytes = REPLY_OVERHEAD_BYTES + call.requestBytes - call.reservedBytes + result.reply().length;
        usedBytes += sizeBytes;
        return new PendingReply(index, call, replica, result, sizeBytes);
    }

    public void sendCommittedReplies(long commitIndex) {
        if (replies.isEmpty() || replies.element().index() > commitIndex) {
            return;
        }
        long nowNanos = environment.getNanoTime();
        while (!replies.isEmpty() && replies.element().index() <= commitIndex) {
            PendingReply pending = replies.remove();
            if (pending.result().changes().isEmpty()) {
                requestConfirmation(pending);
            } else {
                sendReply(pending, nowNanos);
            }
        }
    }

    private void requestConfirmation(PendingReply pending) {
        pending.call().transitionTo(RequestPhase.DISPATCHING);
        discardReply(pending.call());
        unconfirmedReplies.put(pending.call(), pending);
        confirmations.addCall(pending.call());
    }

    private void sendReply(PendingReply pending, long nowNanos) {
        usedBytes -= pending.sizeBytes();
        long latencyNanos = nowNanos - pending.call().readNanos;
        latency.recordWrite(latencyNanos);
        WriteResult result = pending.result();
        if (latencyNanos >= MIN_RESENT_LATENCY_NANOS && pending.replica() != null) {
            pending.replica().cacheRequestRecords(result.changes());
        }
        responder.sendReply(pending.call(), result.reply(), result.sequence(), result.isDuplicate());
    }

    /** Ends the term; a later one commits or discards the uncommitted writes. An unconfirmed request is dispatched again. */
    public void refuseReplies() {
        replies.forEach(pending -> responder.sendRefusal(pending.call(), RefusalReason.OUTCOME_UNKNOWN));
        replies.clear();
        unconfirmedReplies.clear();
        usedBytes = 0;
    }
}
