package io.shardgate.router.server;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.shardgate.router.memory.CreditAccount;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects the replies of one event loop iteration, so that a connection needs one system call for all of them. A large
 * reply waits in a backlog and is copied a part at a time, as the socket accepts it, so it does not occupy the event loop.
 * The delivery of its chunks shows that a slow client is still reading. The beginning of the backlog may be in {@link SpillFiles}.
 *
 * <p>At the {@link ChannelBufferLimit}, the channel gets one small chunk at a time, so that an eviction can spill all the rest.
 */
final class ReplyBuffer {
    private static final int INITIAL_CHUNK_BYTES = 2 << 10;
    private static final int MAX_PREDICTED_CHUNK_BYTES = 16 << 10;
    private static final int MAX_CHUNK_BYTES = 64 << 10;
    private static final int MAX_COPIED_BYTES = 512 << 10;
    private static final int MAX_BACKLOG_BYTES = 1 << 20;

    /** A connection's allowance covers this much in its channel. */
    private static final int SMALL_CHUNK_BYTES = CreditAccount.ALLOWANCE_BYTES / 2;

    /** A part of the backlog. */
    private sealed interface Range {
        int length();
    }

    private record MemoryRange(ByteBuffer bytes) implements Range {
        @Override
        public int length() {
            return bytes.remaining();
        }
    }

    private record SpilledRange(SpillFiles.Spill spill, int offset, int length) implements Range {}

    private final Channel channel;
    private final ChannelBufferLimit channelLimit;
    private final ArrayDeque<Range> backlog = new ArrayDeque<>(0);

    /** The length of the ranges in the backlog, including the part of the first one that has been copied. */
    private long backlogBytes;

    /** The part of {@link #backlogBytes} that is in {@link #spills}. */
    private long spilledBytes;

    private final List<SpillFiles.Spill> spills = new ArrayList<>(0);
    private int backlogOffset;
    private @Nullable ByteBuf chunk;
    private boolean isFlushNeeded;
    private long writtenBytes;
    /** Predicts the next chunk's size, which saves growing it. */
    private int lastChunkBytes;

    /** The part of the channel's buffer that {@link #channelLimit} has counted. */
    private long countedChannelBytes;

    ReplyBuffer(Channel channel, ChannelBufferLimit channelLimit) {
        this.channelLimit = channelLimit;
        this.channel = channel;
    }

    void appendBytes(byte[] bytes) {
        appendRange(bytes, 0, bytes.length);
    }

    void appendRange(byte[] bytes, int start, int end) {
        if (start == end) {
            return;
        } else if (backlogBytes > 0 || end - start > getCopyLimitBytes()) {
            backlog.add(new MemoryRange(ByteBuffer.wrap(bytes, start, end - start)));
            backlogBytes += end - start;
        } else {
            copyBytes(bytes, start, end);
        }
    }

    void flushOutput() {
        int remainingBytes = MAX_COPIED_BYTES;
        do {
            remainingBytes -= copyBacklog(Math.min(remainingBytes, getCopyLimitBytes()));
            if (isFlushNeeded) {
                isFlushNeeded = false;
                writeChunk();
                channel.flush();
            }
            countChannelBytes(getChannelBytes());
        } while (remainingBytes > 0 && canCopyBacklog());
    }

    boolean hasUnsentBytes() {
        return isFlushNeeded || getBufferedBytes() > 0;
    }

    /** Returns whether the socket has accepted all flushed replies, and only a few have been added since. */
    boolean isNearlyEmpty() {
        return getBufferedBytes() == 0 && (chunk == null || chunk.readableBytes() < CreditAccount.ALLOWANCE_BYTES / 2);
    }

    boolean hasBacklog() {
        return backlogBytes > 0;
    }

    /** Returns whether another {@link #flushOutput} would send more. */
    boolean canCopyBacklog() {
        return backlogBytes > 0 && getCopyLimitBytes() > 0;
    }

    boolean isWritable() {
        return channelLimit.isReached()
                ? getBufferedBytes() == 0
                : backlogBytes - backlogOffset < MAX_BACKLOG_BYTES && channel.isWritable();
    }

    /** Returns the size of the flushed replies that the socket has not accepted completely. */
    long getBufferedBytes() {
        return backlogBytes + getChannelBytes();
    }

    /** Returns the memory of all replies, including those that have not been flushed. */
    long getUsedBytes() {
        return getBufferedBytes() - spilledBytes + (chunk == null ? 0 : chunk.readableBytes());
    }

    long getSpillableBytes() {
        return backlogBytes - spilledBytes;
    }

    /** Returns the ranges of the backlog that are in memory. No later call modifies them. */
    List<ByteBuffer> listSpillableRanges() {
        return backlog.stream()
                .filter(MemoryRange.class::isInstance)
                .map(range -> ((MemoryRange) range).bytes())
                .toList();
    }

    /** Takes ownership of {@code spill}, which has {@code ranges}, and uses it for those that are still in the backlog. */
    @SuppressWarnings("ReferenceEquality")
    void replaceRanges(List<ByteBuffer> ranges, SpillFiles.Spill spill) {
        int rangeIndex = 0;
        int offset = 0;
        for (int remainingCount = backlog.size(); remainingCount > 0; remainingCount--) {
            Range range = backlog.remove();
            while (range instanceof MemoryRange(ByteBuffer bytes) && rangeIndex < ranges.size()) {
                ByteBuffer spilledRange = ranges.get(rangeIndex++);
                if (spilledRange == bytes) {
                    range = new SpilledRange(spill, offset, range.length());
                    spilledBytes += range.length();
                }
                offset += spilledRange.remaining();
            }
            backlog.add(range);
        }
        spills.add(spill);
        deleteUnusedSpills();
    }

    /** Returns a value that increases when the socket accepts a chunk, and never otherwise. */
    long getProgress() {
        return writtenBytes - getChannelBytes();
    }

    void releaseOutput() {
        isFlushNeeded = false;
        countChannelBytes(0);
        backlog.clear();
        backlogBytes = 0;
        spilledBytes = 0;
        deleteUnusedSpills();
        if (chunk != null) {
            chunk.release();
            chunk = null;
        }
    }

    private void deleteUnusedSpills() {
        if (spilledBytes == 0) {
            spills.forEach(SpillFiles.Spill::deleteFile);
            spills.clear();
        }
    }

    private long getChannelBytes() {
        ChannelOutboundBuffer outboundBuffer = channel.unsafe().outboundBuffer();
        return outboundBuffer == null ? 0 : outboundBuffer.totalPendingWriteBytes();
    }

    /** Returns how much may be added to the channel before the next flush. */
    private int getCopyLimitBytes() {
        if (!channelLimit.isReached()) {
            return channel.isWritable() ? MAX_COPIED_BYTES : 0;
        }
        return getChannelBytes() > 0 ? 0 : Math.max(0, SMALL_CHUNK_BYTES - (chunk == null ? 0 : chunk.readableBytes()));
    }

    private void countChannelBytes(long channelBytes) {
        long byteCount = Math.max(0, channelBytes - CreditAccount.ALLOWANCE_BYTES);
        if (byteCount != countedChannelBytes) {
            channelLimit.addBytes(byteCount - countedChannelBytes);
            countedChannelBytes = byteCount;
        }
    }

    /** Returns the number of copied bytes. */
    private int copyBacklog(int maxBytes) {
        int remainingBytes = maxBytes;
        while (remainingBytes > 0 && backlogBytes > 0) {
            Range range = backlog.element();
            int length = Math.min(remainingBytes, range.length() - backlogOffset);
            switch (range) {
                case MemoryRange(ByteBuffer bytes) -> {
                    int start = bytes.arrayOffset() + bytes.position() + backlogOffset;
                    copyBytes(bytes.array(), start, start + length);
                }
                case SpilledRange spilled ->
                    copyBytes(spilled.spill().readBytes(spilled.offset() + backlogOffset, length), 0, length);
            }
            remainingBytes -= length;
            backlogOffset += length;
            if (backlogOffset == range.length()) {
                backlogBytes -= backlog.remove().length();
                spilledBytes -= range instanceof SpilledRange ? range.length() : 0;
                backlogOffset = 0;
                deleteUnusedSpills();
            }
        }
        return maxBytes - remainingBytes;
    }

    private void copyBytes(byte[] source, int start, int end) {
        isFlushNeeded = true;
        for (int offset = start; offset < end; ) {
            int remainingLength = end - offset;
            if (chunk == null) {
                int predictedBytes = Math.clamp(lastChunkBytes, INITIAL_CHUNK_BYTES, MAX_PREDICTED_CHUNK_BYTES);
                int capacity = Math.clamp(remainingLength, predictedBytes, MAX_CHUNK_BYTES);
                chunk = channel.alloc().ioBuffer(capacity, MAX_CHUNK_BYTES);
            }
            int length = Math.min(remainingLength, chunk.maxWritableBytes());
            chunk.writeBytes(source, offset, length);
            offset += length;
            if (chunk.maxWritableBytes() == 0) {
                writeChunk();
            }
        }
    }

    private void writeChunk() {
        ByteBuf fullChunk = chunk;
        chunk = null;
        if (fullChunk != null) {
            lastChunkBytes = fullChunk.readableBytes();
            writtenBytes += lastChunkBytes;
            if (fullChunk.writableBytes() > lastChunkBytes && getChannelBytes() > 0) {
                // The chunk may wait for long, and only its content is counted.
                ByteBuf sparseChunk = fullChunk;
                fullChunk = sparseChunk.copy();
                sparseChunk.release();
            }
            var _ = channel.write(fullChunk, channel.voidPromise());
            countChannelBytes(getChannelBytes());
        }
    }
}
