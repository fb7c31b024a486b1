package io.shardgate.transport;

/** Limits the large replies that a router is receiving or decoding. All methods run on the event loop. */
public interface ReplyMemory {
    /** For a process that receives no replies. */
    ReplyMemory UNLIMITED = new ReplyMemory() {
        @Override
        public boolean reserveFragment(int fragmentBytes, int reservedBytes) {
            return true;
        }

        @Override
        public void releaseBytes(int byteCount) {}

        @Override
        public void handleDiscardedReply(long callId, int replyBytes) {}
    };

    /** Returns false if a reply that already holds {@code reservedBytes} must be discarded. */
    boolean reserveFragment(int fragmentBytes, int reservedBytes);

    void releaseBytes(int byteCount);

    void handleDiscardedReply(long callId, int replyBytes);
}
