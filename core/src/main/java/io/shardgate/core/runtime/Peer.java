package io.shardgate.core.runtime;

import io.shardgate.core.message.Message;

/**
 * The other end of a connection. An outbound peer connects on the first send, and again on a send after a failure. An
 * inbound peer stays closed after a failure. Safety never depends on delivery or order; performance assumes both.
 */
public interface Peer {
    /** Buffers {@code message} until the end of the event batch. Neither side may modify its arrays afterwards. */
    void sendMessage(Message message);

    /** Returns false while the send buffer is above its limit; the caller should then withhold bulk data. */
    boolean isWritable();

    /** Returns whether one more message of the largest size could exceed the send buffer, which closes the connection. */
    default boolean isNearlyFull() {
        return false;
    }
}
