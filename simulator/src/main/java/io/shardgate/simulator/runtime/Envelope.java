package io.shardgate.simulator.runtime;

import io.shardgate.core.message.Message;
import io.shardgate.core.message.RelayMessage;
import io.shardgate.core.message.RelayMessage.RelayReply;
import io.shardgate.core.message.RelayMessage.RelayRequest;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.storage.log.ControlEntry;
import io.shardgate.storage.log.ShardWrite;
import java.util.Objects;

/** A message with its sender and receiver. */
public record Envelope(Host sender, Host receiver, long connectionId, Message message) {
    /** Between a process and its relay, observers and filters see the relayed message, as if that coordinator were the elected one. */
    public Envelope {
        byte[] payload = switch (message) {
            case RelayRequest(long relayedId, byte[] content)
            when relayedId == RelayMessage.OWN_CONNECTION_ID -> content;
            case RelayReply(long relayedId, byte[] content) when relayedId == RelayMessage.OWN_CONNECTION_ID -> content;
            default -> null;
        };
        if (payload != null) {
            message = Objects.requireNonNullElse(RelayMessage.decodePayload(payload), message);
        }
    }

    /** Returns whether the message is of {@code type}, or replicates a ControlEntry of that type. */
    public boolean hasContent(Class<?> type) {
        if (message instanceof Append append && ControlEntry.class.isAssignableFrom(type)) {
            return append.entries().stream()
                    .anyMatch(entry -> !ShardWrite.isWrite(entry.payload())
                            && type.isInstance(ControlEntry.decodePayload(entry.payload())));
        }
        return type.isInstance(message);
    }
}
