package io.shardgate.router.connection;

import io.shardgate.protocol.Limits;
import io.shardgate.protocol.admission.AdmissionLimits;
import io.shardgate.protocol.command.CommandException;
import io.shardgate.router.dispatch.CallResult;

/** Counts the request and reply bytes that one connection holds, and predicts the size of its outstanding replies. */
final class ConnectionMemory {

    private final ClientChannel channel;
    private long bufferedBytes;

    /** Starts high, so that a new connection has few requests in flight until its replies have proved small. */
    private long estimatedReplyBytes = 256 << 10;

    ConnectionMemory(ClientChannel channel) {
        this.channel = channel;
    }

    /**
     * Returns {@code result}, or an error if the router has no memory for its reply.
     */
    CallResult admitResult(CallResult result, boolean isWrite) {
        int replyBytes = result.reply().length;
        if (channel.reserveReplyBytes(replyBytes, isWrite)) {
            return result;
        }
        return CallResult.createMemoryError(replyBytes, isWrite);
    }

    /** Throws unless the router may build a reply of {@code replyBytes} itself. */
    void reserveLocalReply(int replyBytes) {
        if (replyBytes > Limits.MAX_REPLY_BYTES) {
            throw new CommandException(Limits.REPLY_TOO_LARGE_ERROR);
        } else if (!channel.reserveReplyBytes(replyBytes, false)) {
            throw new CommandException("TRYAGAIN " + CallResult.describeMemoryShortage(replyBytes));
        }
    }

    void addBytes(long deltaBytes) {
        bufferedBytes += deltaBytes;
    }

    long getBufferedBytes() {
        return bufferedBytes;
    }

    long getEstimatedReplyBytes() {
        return estimatedReplyBytes;
    }

    void recordReplySize(int replyBytes) {
        estimatedReplyBytes += (replyBytes - estimatedReplyBytes) / 8;
    }

    /**
     * Returns whether the connection may start another command beside {@code pendingCount} unanswered ones.
     */
    boolean hasCapacity(int pendingCount) {
        return pendingCount == 0
                || bufferedBytes + pendingCount * estimatedReplyBytes < AdmissionLimits.CONNECTION_WINDOW_BYTES;
    }
}
