package io.shardgate.core.row;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A row key with its hash, for use in hash tables. */
public record RowKey(byte[] bytes, long hash) implements Comparable<RowKey> {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    public RowKey(byte[] bytes) {
        this(bytes, computeHash(bytes));
    }

    public static long mixHash(long hash, long value) {
        long mixed = hash ^ value;
        return (mixed * MULTIPLIER) ^ Math.unsignedMultiplyHigh(mixed, MULTIPLIER);
    }

    public static long computeHash(byte[] bytes) {
        return computeHash(bytes, 0, bytes.length);
    }

    static long computeHash(byte[] bytes, int startOffset, int endOffset) {
        long hash = MULTIPLIER + endOffset - startOffset;
        int offset = startOffset;
        for (; offset + Long.BYTES <= endOffset; offset += Long.BYTES) {
            hash = mixHash(hash, (long) LONGS.get(bytes, offset));
        }
        if (offset > startOffset) {
            return mixHash(hash, (long) LONGS.get(bytes, endOffset - Long.BYTES));
        }
        long lastBytes = 0;
        for (; offset < endOffset; offset++) {
            lastBytes = (lastBytes << Byte.SIZE) | (bytes[offset] & 0xFF);
        }
        return mixHash(hash, lastBytes);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof RowKey key && hash == key.hash && Arrays.equals(bytes, key.bytes);
    }

    @Override
    public int hashCode() {
        return (int) hash;
    }

    @Override
    public int compareTo(RowKey other) {
        return Arrays.compareUnsigned(bytes, other.bytes);
    }
}
