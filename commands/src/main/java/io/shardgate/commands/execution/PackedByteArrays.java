package io.shardgate.commands.execution;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A list of byte arrays, concatenated in chunks. With an object for each of a million elements, garbage collection would dominate a command. */
final class PackedByteArrays {
    private static final int CHUNK_BYTES = 4 << 10;

    private final List<byte[]> chunks = new ArrayList<>();

    /** Element {@code i} occupies the bytes from {@code offsets[i]} to {@code offsets[i + 1]}. */
    private int[] offsets = new int[16];

    private int size;

    int getSize() {
        return size;
    }

    void addArray(byte[] element) {
        for (int copiedBytes = 0; copiedBytes < element.length; ) {
            int chunkOffset = (offsets[size] + copiedBytes) % CHUNK_BYTES;
            if (chunkOffset == 0) {
                chunks.add(new byte[CHUNK_BYTES]);
            }
            int byteCount = Math.min(element.length - copiedBytes, CHUNK_BYTES - chunkOffset);
            System.arraycopy(element, copiedBytes, chunks.getLast(), chunkOffset, byteCount);
            copiedBytes += byteCount;
        }
        if (size + 1 == offsets.length) {
            offsets = Arrays.copyOf(offsets, 2 * offsets.length);
        }
        offsets[size + 1] = offsets[size] + element.length;
        size++;
    }

    byte[] copyArray(int index) {
        byte[] element = new byte[offsets[index + 1] - offsets[index]];
        for (int copiedBytes = 0; copiedBytes < element.length; ) {
            int offset = offsets[index] + copiedBytes;
            int byteCount = Math.min(element.length - copiedBytes, CHUNK_BYTES - offset % CHUNK_BYTES);
            System.arraycopy(chunks.get(offset / CHUNK_BYTES), offset % CHUNK_BYTES, element, copiedBytes, byteCount);
            copiedBytes += byteCount;
        }
        return element;
    }
}
