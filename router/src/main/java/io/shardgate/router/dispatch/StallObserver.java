package io.shardgate.router.dispatch;

import io.shardgate.core.runtime.StallDetector;

/** Collects the stalls of all requests of one client connection, and decides before each send of its plain writes. */
public interface StallObserver {
    enum Decision {
        RUN,
        WAIT,
        REFUSE
    }

    /** Reports that a stall is delaying a request, and with it everything that the client has sent so far. */
    void recordStall();

    /** Reports that a request has been unanswered for {@code waitNanos}, wherever it has waited. */
    default void recordWait(long waitNanos) {
        if (waitNanos >= StallDetector.MIN_STALL_NANOS) {
            recordStall();
        }
    }

    /** Returns whether a stall has delayed the request that ends at {@code inputOffset} of the connection's input. */
    boolean hasWaitedThroughStall(long inputOffset);

    /** Decides about the plain write that ends at {@code inputOffset}. */
    Decision checkWrite(long inputOffset);

    /**
     * Decides about the send of a write that a close behind unread input would stop. {@link Decision#REFUSE} means that only a reply can reveal
     * such a close, and is returned only for the connection's oldest command.
     */
    Decision checkHiddenClose(boolean isPlainWrite, boolean isOldest);

    boolean isClientClosed();

    /**
     * Returns whether nothing may be sent for the connection any more, given a request that has waited since {@code startNanos}.
     * Once true, it stays true.
     */
    boolean isAbandoned(long startNanos);
}
