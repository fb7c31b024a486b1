package io.shardgate.core.runtime;

import io.shardgate.core.message.Message;
import io.shardgate.core.message.RelayMessage;
import io.shardgate.core.message.RelayMessage.RelayReply;
import io.shardgate.core.message.RelayMessage.RelayRequest;

/** The other end of a connection that passes through the next process on {@code link}; see {@link RelayMessage}. */
public record RelayedPeer(Peer link, long connectionId, Direction direction) implements Peer {
    /** Where the sent messages go. */
    public enum Direction {
        TO_ELECTED,
        TO_PROCESS
    }

    @Override
    public void sendMessage(Message message) {
        sendPayload(RelayMessage.encodePayload(message));
    }

    public void sendPayload(byte[] payload) {
        link.sendMessage(
                direction == Direction.TO_ELECTED
                        ? new RelayRequest(connectionId, payload)
                        : new RelayReply(connectionId, payload));
    }

    public void closeConnection() {
        sendPayload(new byte[0]);
    }

    @Override
    public boolean isWritable() {
        return link.isWritable();
    }
}
