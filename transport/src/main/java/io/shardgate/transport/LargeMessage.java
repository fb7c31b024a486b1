package io.shardgate.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.shardgate.core.message.DataMessage;
import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.protocol.admission.AdmissionLimits;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/**
 * A message that is sent in fragments. Its long arrays are not copied until their fragment is written, so no step needs a
 * large buffer, whose page faults would occupy the event loop for milliseconds.
 */
final class LargeMessage {
    /**
     * Above an ordinary full batch of the log, and above the reply of an ordinary login. Copying this much takes the event loop
     * about as long as passing it to a worker thread and back.
     */
    private static final int MAX_WHOLE_BYTES = 512 << 10;

    private static final int MIN_UNCOPIED_BYTES = 16 << 10;

    private final ArrayDeque<ByteBuffer> segments = new ArrayDeque<>();
    private final long payloadBytes;
    private final boolean isUnordered;
    private long remainingBytes;

    LargeMessage(Message message) {
        SegmentCollector collector = new SegmentCollector();
        MessageFrames.writePayload(collector, message);
        collector.endSegment();
        payloadBytes = remainingBytes;
        isUnordered = message instanceof DataMessage;
    }

    static boolean isLarge(Message message) {
        long byteCount = 0;
        if (message instanceof DataReply reply) {
            byteCount = reply.reply().length;
        } else if (message instanceof DataRequest request) {
            for (byte[] argument : request.arguments()) {
                byteCount += 1 + argument.length;
            }
        } else if (message instanceof Append append) {
            for (int index = 0; index < append.entries().size(); index++) {
                byteCount += append.entries().get(index).payload().length;
            }
        }
        return byteCount > MAX_WHOLE_BYTES;
    }

    /** Returns whether encoding {@code message} would occupy the event loop for too long. */
    static boolean hasManyArguments(Message message) {
        return message instanceof DataRequest request
                && request.arguments().length > AdmissionLimits.MAX_INLINE_ARGUMENT_COUNT;
    }

    /** Returns whether later messages may overtake this one. */
    boolean isUnordered() {
        return isUnordered;
    }

    long getPayloadBytes() {
        return payloadBytes;
    }

    long getRemainingBytes() {
        return remainingBytes;
    }

    /** Appends the next fragment's frame, and returns the length of its content. */
    int writeFragment(ByteBuf output) {
        int fragmentBytes = (int) Math.min(remainingBytes, MessageFrames.FRAGMENT_BYTES);
        remainingBytes -= fragmentBytes;
        output.ensureWritable(MessageFrames.HEADER_BYTES + fragmentBytes);
        MessageFrames.writeFragmentHeader(output, fragmentBytes, remainingBytes == 0, isUnordered);
        for (int missingBytes = fragmentBytes; missingBytes > 0; ) {
            ByteBuffer segment = segments.element();
            int length = Math.min(missingBytes, segment.remaining());
            output.writeBytes(segment.array(), segment.arrayOffset() + segment.position(), length);
            missingBytes -= length;
            if (!segment.position(segment.position() + length).hasRemaining()) {
                segments.remove();
            }
        }
        return fragmentBytes;
    }

    private void addSegment(byte[] bytes, int start, int end) {
        segments.add(ByteBuffer.wrap(bytes, start, end - start));
        remainingBytes += end - start;
    }

    /** Takes the codec's output, in which each long array becomes a segment of its own. */
    private final class SegmentCollector extends UnpooledHeapByteBuf {
        SegmentCollector() {
            super(UnpooledByteBufAllocator.DEFAULT, 256, Integer.MAX_VALUE);
        }

        @Override
        public ByteBuf writeBytes(byte[] bytes) {
            if (bytes.length < MIN_UNCOPIED_BYTES) {
                return super.writeBytes(bytes);
            }
            endSegment();
            addSegment(bytes, 0, bytes.length);
            return this;
        }

        /** Growth replaces the array and leaves the former one intact, so earlier segments stay valid. */
        void endSegment() {
            addSegment(array(), readerIndex(), writerIndex());
            readerIndex(writerIndex());
        }
    }
}
