package io.shardgate.router.dispatch;

import io.shardgate.router.diagnosis.ClientInfo;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * What each send of a request needs from its client connection.
 *
 * @param isPlainWrite whether the request is a write for which the client has sent no request ID
 * @param inputOffset the end of the request in the connection's input
 * @param watchStartNanos for an {@code EXEC} with watched keys, when the first {@code WATCH} arrived
 * @param slotFence present exactly for an ordered request, which is one outside {@code CALL}
 */
public record RequestOrigin(
        StallObserver stallObserver,
        boolean isPlainWrite,
        long inputOffset,
        OptionalLong watchStartNanos,
        @Nullable SlotFence slotFence,
        RequestCredit credit,
        ClientInfo client) {
    /** Returns the origin of a request that only prepares the write of this one. */
    public RequestOrigin withoutPlainWrite() {
        return isPlainWrite
                ? new RequestOrigin(stallObserver, false, inputOffset, watchStartNanos, slotFence, credit, client)
                : this;
    }
}
