package io.shardgate.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.CorruptedFrameException;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.MessageCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns received bytes into messages. It holds memory in proportion to the bytes received, never to a frame's declared
 * length. Netty's ByteToMessageDecoder is unsuitable: it keeps reading while reads are paused, and grows linearly.
 */
final class FrameDecoder {
    /**
     * Holds a value of the maximum size. The buffer pool frees its empty chunks, so each message would otherwise cost the
     * event loop milliseconds of page faults. Further fragments come from the pool, to spare a small heap.
     */
    private static final int MAX_HEAP_FRAGMENT_COUNT = (9 << 20) / MessageFrames.FRAGMENT_BYTES;

    private final List<ByteBuf> fragments = new ArrayList<>();
    private final Consumer<ByteBuf> unorderedPayloadHandler;
    private final Supplier<ReplyMemory> memory;
    private @Nullable ByteBuf input;

    /** The length so far of the unordered message that is arriving. */
    private int arrivedBytes;

    private boolean isDiscarding;

    private long callId;

    FrameDecoder(Consumer<ByteBuf> unorderedPayloadHandler) {
        this(unorderedPayloadHandler, () -> ReplyMemory.UNLIMITED);
    }

    /**
     * {@code unorderedPayloadHandler} takes ownership of each large payload that need not be decoded in order.
     */
    FrameDecoder(Consumer<ByteBuf> unorderedPayloadHandler, Supplier<ReplyMemory> memory) {
        this.unorderedPayloadHandler = unorderedPayloadHandler;
        this.memory = memory;
    }

    /** Takes ownership of {@code bytes}. */
    void appendBytes(ByteBuf bytes) {
        if (input == null) {
            input = bytes;
            return;
        }
        try {
            if (input.writableBytes() < bytes.readableBytes() || input.refCnt() > 1) {
                int unreadBytes = input.readableBytes();
                int spareBytes = Math.clamp(MessageFrames.MAXIMUM_PAYLOAD_BYTES - unreadBytes, 0, unreadBytes);
                ByteBuf expanded = bytes.alloc().ioBuffer(unreadBytes + bytes.readableBytes() + spareBytes);
                expanded.writeBytes(input);
                input.release();
                input = expanded;
            }
            input.writeBytes(bytes);
        } finally {
            bytes.release();
        }
    }

    /** Returns the next complete message, or null. Malformed input throws CorruptedFrameException. */
    @Nullable
    Message readMessage() {
        Message message = null;
        while (message == null && input != null && input.readableBytes() >= MessageFrames.HEADER_BYTES) {
            int readerIndex = input.readerIndex();
            boolean isFragment = (input.getInt(readerIndex) & MessageFrames.FRAGMENT_FLAG) != 0;
            message = isFragment ? readFragment(input) : MessageFrames.readFrame(input);
            if (input.readerIndex() == readerIndex) {
                break;
            } else if (!input.isReadable()) {
                input.release();
                input = null;
            }
        }
        return message;
    }

    /** Consumes nothing if the fragment is incomplete. Returns an ordered message after its last fragment, otherwise null. */
    private @Nullable Message readFragment(ByteBuf frames) {
        int header = frames.getInt(frames.readerIndex());
        boolean isLast = (header & MessageFrames.LAST_FRAGMENT_FLAG) != 0;
        int length = header
                & ~(MessageFrames.FRAGMENT_FLAG | MessageFrames.LAST_FRAGMENT_FLAG | MessageFrames.UNORDERED_FLAG);
        if (length < (isLast ? 1 : MessageFrames.FRAGMENT_BYTES)
                || length > MessageFrames.FRAGMENT_BYTES
                || fragments.size() == MessageFrames.MAXIMUM_PAYLOAD_BYTES / MessageFrames.FRAGMENT_BYTES) {
            throw new CorruptedFrameException("invalid fragment of length=" + length + " at index=" + fragments.size());
        } else if (frames.readableBytes() - MessageFrames.HEADER_BYTES < length) {
            return null;
        }
        ByteBuf content = frames.skipBytes(MessageFrames.HEADER_BYTES).readSlice(length);
        boolean isUnordered = (header & MessageFrames.UNORDERED_FLAG) != 0;
        if (isUnordered && !admitFragment(content, isLast)) {
            return null;
        }
        ByteBuf fragment = fragments.size() < MAX_HEAP_FRAGMENT_COUNT
                ? Unpooled.wrappedBuffer(new byte[length]).clear()
                : frames.alloc().ioBuffer(length);
        fragments.add(fragment.writeBytes(content));
        if (!isLast) {
            return null;
        }
        ByteBuf payload = Unpooled.wrappedBuffer(fragments.size(), fragments.toArray(ByteBuf[]::new));
        fragments.clear();
        if (isUnordered) {
            unorderedPayloadHandler.accept(payload);
            return null;
        }
        return decodePayload(payload);
    }

    /** Returns false for each fragment of a reply that is discarded. Pausing the connection instead would delay its small replies. */
    private boolean admitFragment(ByteBuf content, boolean isLast) {
        if (arrivedBytes == 0) {
            callId = MessageCodec.readReplyCallId(content.slice());
            isDiscarding = false;
        }
        isDiscarding = isDiscarding || !memory.get().reserveFragment(callId, arrivedBytes, content.readableBytes());
        arrivedBytes += content.readableBytes();
        if (isDiscarding) {
            releaseFragments();
            if (isLast) {
                memory.get().handleDiscardedReply(callId, arrivedBytes);
            }
        }
        arrivedBytes = isLast ? 0 : arrivedBytes;
        return !isDiscarding;
    }

    private void releaseFragments() {
        fragments.forEach(ByteBuf::release);
        fragments.clear();
    }

    /** Releases {@code payload}. Callable from any thread. */
    static @Nullable Message decodePayload(ByteBuf payload) {
        try {
            return MessageFrames.readPayload(payload);
        } finally {
            payload.release();
        }
    }

    void releaseInput() {
        releaseFragments();
        if (input != null) {
            input.release();
            input = null;
        }
    }
}
