package io.shardgate.core.message;

import io.netty.buffer.ByteBuf;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.codec.RecordCodec;

/** The encoding of messages: that of {@link RecordCodec}, with direct codecs for the request path. */
public final class MessageCodec {
    private static final RecordCodec<Message> CODEC = new RecordCodec<>(Message.class);

    private MessageCodec() {}

    /** Appends the message, and returns {@code output}. */
    public static ByteBuf writeMessage(ByteBuf output, Message message) {
        if (!RequestPathCodecs.writeMessage(output, message)) {
            CODEC.writeRecord(output, message, FormatLevels.MAX_SUPPORTED);
        }
        return output;
    }

    /** Consumes all of {@code input}. Throws as RecordCodec does, or IndexOutOfBoundsException for truncated input. */
    public static Message readMessage(ByteBuf input) {
        int startIndex = input.readerIndex();
        Message message = RequestPathCodecs.readMessage(input);
        return message != null ? message : CODEC.readRecord(input.readerIndex(startIndex));
    }

    /** Consumes the start of an encoded {@code DataReply}, and returns its call ID. Returns 0 for another message. */
    public static long readReplyCallId(ByteBuf input) {
        return RequestPathCodecs.readReplyCallId(input);
    }
}
