package io.shardgate.router.connection;

import io.shardgate.protocol.admission.AdmissionLimits;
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
     * Returns {@code result}, or an error if the router has no memory for its reply. A write has executed by then, so its
     * error is {@code TIMEOUT}, and a retry with its request ID returns the stored reply.
     */
    CallResult admitResult(CallResult result, boolean isWrite) {
        int replyBytes = result.reply().length;
        if (channel.reserveReplyBytes(replyBytes, isWrite)) {
            return result;
        }
        return CallResult.createError(
                isWrite ? CallResult.Status.TIMEOUT : CallResult.Status.TRYAGAIN,
                "the router has no free memory for a reply of " + replyBytes + " bytes");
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
