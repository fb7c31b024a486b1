package io.shardgate.core.message;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.shardgate.core.codec.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Messages by which a router or storage node reaches the elected coordinator through another coordinator, its relay.
 */
public sealed interface RelayMessage extends Message {
    /** The connection ID between a process and its relay. The relay gives that connection another ID towards the elected coordinator. */
    long OWN_CONNECTION_ID = 0;

    /** From a process to every coordinator. The elected one answers it, and the others forward it to that one. */
    @Tag(800)
    record RouteProbe(@Tag(1) String nodeId, @Tag(2) long probeId) implements RelayMessage {}

    @Tag(801)
    record RouteProbeReply(@Tag(1) long probeId) implements RelayMessage {}

    /** An encoded message towards the elected coordinator. An empty {@code payload} closes the relayed connection. */
    @Tag(802)
    record RelayRequest(@Tag(1) long connectionId, @Tag(2) byte[] payload) implements RelayMessage {}

    /** Like {@link RelayRequest}, in the other direction. */
    @Tag(803)
    record RelayReply(@Tag(1) long connectionId, @Tag(2) byte[] payload) implements RelayMessage {}

    /**
     * From each coordinator to each other one, once a second. It has no answer.
     *
     * @param isReachableLeader the sender is elected, and a majority of the coordinators can connect to it
     * @param heardNodeIds the coordinators whose pings the sender has just received
     */
    @Tag(804)
    record CoordinatorPing(
            @Tag(1) String nodeId,
            @Tag(2) boolean isReachableLeader,
            @Tag(3) List<String> heardNodeIds,
            @Tag(4) String version)
            implements RelayMessage {}

    static byte[] encodePayload(Message message) {
        return ByteBufUtil.getBytes(MessageCodec.writeMessage(Unpooled.buffer(), message));
    }

    /** Returns null for an empty or malformed payload, a message of a later release, and one that needs the administrator secret. */
    static @Nullable Message decodePayload(byte[] payload) {
        try {
            Message message = payload.length == 0 ? null : MessageCodec.readMessage(Unpooled.wrappedBuffer(payload));
            return message instanceof AdminMessage ? null : message;
        } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
            return null;
        }
    }
}
