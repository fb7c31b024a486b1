package io.shardgate.core.codec;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.zip.CRC32C;

/**
 * The process's pool of buffers for the chunks of checkpoints. They are aligned for direct I/O and lie outside the heap, so that a
 * copy causes no garbage collection. A buffer that is never released is collected. Thread-safe.
 */
public final class ChunkBuffers {
    /** A log sync may have to wait for the read or write of one chunk. */
    public static final int CAPACITY_BYTES = 256 << 10;

    private static final int ALIGNMENT_BYTES = 4096;
    private static final ArrayDeque<ByteBuffer> FREE_BUFFERS = new ArrayDeque<>();

    private ChunkBuffers() {}

    public static synchronized ByteBuffer acquireBuffer() {
        return FREE_BUFFERS.isEmpty()
                ? ByteBuffer.allocateDirect(CAPACITY_BYTES + ALIGNMENT_BYTES - 1)
                        .alignedSlice(ALIGNMENT_BYTES)
                : FREE_BUFFERS.pop().clear();
    }

    /** Returns a buffer with the remaining bytes of {@code source}. Throws IllegalArgumentException if they do not fit. */
    static ByteBuffer copyBytes(ByteBuffer source) {
        return acquireBuffer().limit(source.remaining()).put(source).flip();
    }

    public static synchronized void releaseBuffer(ByteBuffer buffer) {
        // A message without data has an empty heap buffer.
        if (buffer.isDirect()) {
            FREE_BUFFERS.push(buffer);
        }
    }

    /** Returns the CRC32C of the remaining bytes, and consumes none. */
    public static int computeChecksum(ByteBuffer buffer) {
        CRC32C checksum = new CRC32C();
        checksum.update(buffer.duplicate());
        return (int) checksum.getValue();
    }
}
