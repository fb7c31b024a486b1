package io.shardgate.transport;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import io.shardgate.core.codec.UnknownTagException;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.MessageCodec;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The frames of an authenticated connection: a 32-bit big-endian payload length, then one encoded message. With a flag in
 * the length, the payload is a fragment of a message instead. Whole messages may come between the fragments of one.
 */
final class MessageFrames {
    static final int HEADER_BYTES = Integer.BYTES;
    static final int MAXIMUM_PAYLOAD_BYTES = 128 << 20;

    /** The length of each fragment but the last. */
    static final int FRAGMENT_BYTES = 64 << 10;

    static final int FRAGMENT_FLAG = 1 << 30;
    static final int LAST_FRAGMENT_FLAG = 1 << 29;

    /** Later whole messages may be delivered before the message of this fragment. */
    static final int UNORDERED_FLAG = 1 << 28;

    private static final Logger LOGGER = LoggerFactory.getLogger(MessageFrames.class);
    private static final AtomicLong UNKNOWN_MESSAGE_COUNT = new AtomicLong();

    private MessageFrames() {}

    /** Appends a frame and returns its payload length, which the caller must check against the maximum. */
    static int writeFrame(ByteBuf output, Message message) {
        int headerIndex = output.writerIndex();
        output.writeInt(0);
        writePayload(output, message);
        int payloadBytes = output.writerIndex() - headerIndex - HEADER_BYTES;
        output.setInt(headerIndex, payloadBytes);
        return payloadBytes;
    }

    static void writePayload(ByteBuf output, Message message) {
        MessageCodec.writeMessage(output, message);
    }

    static void writeFragmentHeader(ByteBuf output, int fragmentBytes, boolean isLast, boolean isUnordered) {
        output.writeInt(
                fragmentBytes | FRAGMENT_FLAG | (isLast ? LAST_FRAGMENT_FLAG : 0) | (isUnordered ? UNORDERED_FLAG : 0));
    }

    /** Consumes one frame as {@link #readPayload} does, or returns null and consumes nothing if it is incomplete. */
    static @Nullable Message readFrame(ByteBuf input) {
        if (input.readableBytes() < HEADER_BYTES) {
            return null;
        }
        int payloadBytes = input.getInt(input.readerIndex());
        if (payloadBytes <= 0 || payloadBytes > MAXIMUM_PAYLOAD_BYTES) {
            throw new CorruptedFrameException(
                    "payloadBytes=" + payloadBytes + " must be from 1 to " + MAXIMUM_PAYLOAD_BYTES);
        }
        if (input.readableBytes() - HEADER_BYTES < payloadBytes) {
            return null;
        }
        int writerIndex = input.writerIndex();
        input.skipBytes(HEADER_BYTES);
        // Confines the codec to this frame without allocating a slice.
        input.writerIndex(input.readerIndex() + payloadBytes);
        try {
            return readPayload(input);
        } finally {
            input.writerIndex(writerIndex);
        }
    }

    /** Consumes all of {@code input}, which must be one message. Returns null for one that only a later release knows. */
    static @Nullable Message readPayload(ByteBuf input) {
        int payloadBytes = input.readableBytes();
        try {
            return MessageCodec.readMessage(input);
        } catch (UnknownTagException e) {
            // Every protocol tolerates a lost message, whereas closing the connection would also lose the known ones.
            long count = UNKNOWN_MESSAGE_COUNT.incrementAndGet();
            if (Long.bitCount(count) == 1) {
                LOGGER.warn("Dropped a message of a later release (count={}): {}", count, e.getMessage());
            }
            return null;
        } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
            throw new CorruptedFrameException("malformed frame of payloadBytes=" + payloadBytes + ": " + e, e);
        }
    }
}
