package io.shardgate.core.row;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A row key with its hash, which the tail index and the row cache share. */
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
        long hash = MULTIPLIER + bytes.length;
        int offset = 0;
        for (; offset + Long.BYTES <= bytes.length; offset += Long.BYTES) {
            hash = mixHash(hash, (long) LONGS.get(bytes, offset));
        }
        if (offset > 0) {
            return mixHash(hash, (long) LONGS.get(bytes, bytes.length - Long.BYTES));
        }
        long lastBytes = 0;
        for (; offset < bytes.length; offset++) {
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
