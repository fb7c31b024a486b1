package io.shardgate.router.server;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.shardgate.core.runtime.Environment;
import io.shardgate.router.memory.CreditAccount;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The input of one connection that the parser has not seen. Its beginning may be in {@link SpillFiles}. */
final class InputQueue {
    /** A chunk cannot be spilled again, so a connection's allowance covers it. */
    private static final int SPILL_CHUNK_BYTES = CreditAccount.ALLOWANCE_BYTES / 2;

    private final ArrayDeque<ByteBuf> buffers = new ArrayDeque<>(2);
    private final ArrayDeque<SpillFiles.Spill> spills = new ArrayDeque<>(0);

    /** The copy of the spilled input that precedes {@link #spillOffset} of the first file. */
    private @Nullable ByteBuf spillChunk;

    private int spillOffset;
    private long memoryBytes;
    private boolean isSpilling;

    long getMemoryBytes() {
        return memoryBytes;
    }

    boolean isEmpty() {
        return buffers.isEmpty() && spills.isEmpty() && spillChunk == null;
    }

    /** Returns whether {@link #getFirstBuffer} has to wait for {@link #spillBuffers}. */
    boolean isSpilling() {
        return isSpilling;
    }

    /** Takes ownership of {@code input}. It first fills the previous buffer, so that a long queue wastes no memory. */
    void appendBuffer(ByteBuf input) {
        ByteBuf last = buffers.peekLast();
        if (last != null && last.isWritable() && !isSpilling) {
            last.writeBytes(input, Math.min(last.writableBytes(), input.readableBytes()));
            input.discardReadBytes();
        }
        if (input.isReadable()) {
            buffers.add(input);
            memoryBytes += input.capacity();
        } else {
            input.release();
        }
    }

    ByteBuf getFirstBuffer() {
        if (spillChunk == null && !spills.isEmpty()) {
            SpillFiles.Spill spill = spills.element();
            byte[] bytes = spill.readBytes(spillOffset, Math.min(SPILL_CHUNK_BYTES, spill.getSize() - spillOffset));
            spillChunk = Unpooled.wrappedBuffer(bytes);
            memoryBytes += bytes.length;
            spillOffset += bytes.length;
            if (spillOffset == spill.getSize()) {
                spills.remove().deleteFile();
                spillOffset = 0;
            }
        }
        return spillChunk != null ? spillChunk : buffers.element();
    }

    /** Removes the result of {@link #getFirstBuffer}. */
    void removeFirstBuffer() {
        ByteBuf first = spillChunk != null ? spillChunk : buffers.remove();
        spillChunk = null;
        memoryBytes -= first.capacity();
        first.release();
    }

    /** Moves the buffers, of which there must be one, to a file, and tells {@code callback} whether that has succeeded. */
    void spillBuffers(Environment environment, SpillFiles files, Consumer<Boolean> callback) {
        List<ByteBuf> spilled = buffers.stream().map(ByteBuf::retain).toList();
        isSpilling = true;
        files.spillRanges(environment, spilled.stream().map(ByteBuf::nioBuffer).toList(), spill -> {
            isSpilling = false;
            if (isEmpty()) {
                // The connection has been released.
                spill.ifPresent(SpillFiles.Spill::deleteFile);
            } else if (spill.isPresent()) {
                spills.add(spill.get());
                for (ByteBuf buffer : spilled) {
                    memoryBytes -= buffer.capacity();
                    buffers.remove().release();
                }
            }
            spilled.forEach(ByteBuf::release);
            callback.accept(spill.isPresent());
        });
    }

    void releaseBuffers() {
        buffers.forEach(ByteBuf::release);
        buffers.clear();
        spills.forEach(SpillFiles.Spill::deleteFile);
        spills.clear();
        spillChunk = null;
        memoryBytes = 0;
    }
}
