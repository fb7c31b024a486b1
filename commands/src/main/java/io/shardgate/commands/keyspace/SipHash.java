package io.shardgate.commands.keyspace;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * SipHash-1-3. Its values are stored in rows and given to clients as cursors, so the function must never change. Unlike
 * with a simple hash, a user cannot cheaply construct many names with one value.
 */
public final class SipHash {
    private static final VarHandle LITTLE_ENDIAN_LONGS =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int FINALIZATION_ROUNDS = 3;

    private SipHash() {}

    public static long computeHash(byte[] data) {
        return computeHash(0, data);
    }

    /** {@code seed} is the first half of the SipHash key, and the second half is 0. It can chain several arrays. */
    public static long computeHash(long seed, byte[] data) {
        long v0 = seed ^ 0x736f6d6570736575L;
        long v1 = 0x646f72616e646f6dL;
        long v2 = seed ^ 0x6c7967656e657261L;
        long v3 = 0x7465646279746573L;
        int wordCount = data.length / Long.BYTES + 1;
        for (int round = 0; round < wordCount + FINALIZATION_ROUNDS; round++) {
            long word = round < wordCount ? readWord(data, round * Long.BYTES) : 0;
            v2 ^= round == wordCount ? 0xFF : 0;
            v3 ^= word;
            v0 += v1;
            v2 += v3;
            v1 = Long.rotateLeft(v1, 13) ^ v0;
            v3 = Long.rotateLeft(v3, 16) ^ v2;
            v0 = Long.rotateLeft(v0, 32) + v3;
            v2 += v1;
            v1 = Long.rotateLeft(v1, 17) ^ v2;
            v3 = Long.rotateLeft(v3, 21) ^ v0;
            v2 = Long.rotateLeft(v2, 32);
            v0 ^= word;
        }
        return v0 ^ v1 ^ v2 ^ v3;
    }

    /** The last word holds the remaining bytes and the length. */
    private static long readWord(byte[] data, int offset) {
        if (data.length - offset >= Long.BYTES) {
            return (long) LITTLE_ENDIAN_LONGS.get(data, offset);
        }
        long word = (long) data.length << 56;
        for (int i = offset; i < data.length; i++) {
            word |= (data[i] & 0xFFL) << (8 * (i - offset));
        }
        return word;
    }
}
