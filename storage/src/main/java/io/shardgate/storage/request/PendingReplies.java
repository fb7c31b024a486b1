package io.shardgate.storage.request;

import io.shardgate.commands.WriteResult;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.runtime.Environment;
import java.util.ArrayDeque;

/**
 * The replies of a primary that wait for a commit. They have a size limit of their own, because a retry adds a reply but no
 * log entry, and a primary without followers commits nothing.
 */
final class PendingReplies {
    private static final int REPLY_OVERHEAD_BYTES = 256;

    private record PendingReply(long index, StorageRequest call, WriteResult result, long sizeBytes) {}

    private final Environment environment;
    private final Responder responder;
    private final UnloggedPlainWrites plainWrites;
    private final long maxBytes;
    private final ArrayDeque<PendingReply> replies = new ArrayDeque<>();
    private final WriteLatency latency = new WriteLatency();
    private long usedBytes;

    PendingReplies(Environment environment, Responder responder, UnloggedPlainWrites plainWrites, long maxBytes) {
        this.environment = environment;
        this.plainWrites = plainWrites;
        this.responder = responder;
        this.maxBytes = maxBytes;
    }

    int getReplyCount() {
        return replies.size();
    }

    WriteLatency getLatency() {
        return latency;
    }

    boolean isFull() {
        return usedBytes >= maxBytes;
    }

    /** Holds the reply until the log entry at {@code index} has committed. */
    void addReply(long index, StorageRequest call, WriteResult result) {
        plainWrites.recordExecution(call);
        // The responder already limits the reserved bytes of large requests.
        long sizeBytes = REPLY_OVERHEAD_BYTES + call.requestBytes - call.reservedBytes + result.reply().length;
        usedBytes += sizeBytes;
        replies.add(new PendingReply(index, call, result, sizeBytes));
    }

    void sendCommittedReplies(long commitIndex) {
        if (replies.isEmpty() || replies.element().index() > commitIndex) {
            return;
        }
        long nowNanos = environment.getNanoTime();
        while (!replies.isEmpty() && replies.element().index() <= commitIndex) {
            PendingReply pending = replies.remove();
            usedBytes -= pending.sizeBytes();
            latency.recordWrite(nowNanos - pending.call().readNanos);
            WriteResult result = pending.result();
            responder.sendReply(pending.call(), result.reply(), result.sequence(), result.isDuplicate());
        }
    }

    /** Ends the term; a later one commits or discards the uncommitted writes. */
    void refuseReplies() {
        replies.forEach(pending -> responder.sendRefusal(pending.call(), RefusalReason.OUTCOME_UNKNOWN));
        replies.clear();
        usedBytes = 0;
    }
}
