package io.shardgate.transport;

/** Limits the large replies that a router is receiving. All methods run on the event loop. */
public interface ReplyMemory {
    /** For a process that receives no replies. */
    ReplyMemory UNLIMITED = (_, _, _) -> true;

    /** Returns false if the reply to {@code callId}, of which {@code offset} bytes have arrived, must be discarded. */
    boolean reserveFragment(long callId, int offset, int fragmentBytes);

    /** Reports that the complete reply to {@code callId} begins or ceases to wait for a worker thread. */
    default void setDecoding(long callId, boolean isDecoding) {}

    /** Reports the end of a discarded reply. */
    default void handleDiscardedReply(long callId, int replyBytes) {}
}
