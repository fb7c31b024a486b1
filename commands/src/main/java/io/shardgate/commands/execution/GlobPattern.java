package io.shardgate.commands.execution;

import io.shardgate.protocol.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;

/** A Redis glob: {@code *}, {@code ?}, {@code [a-z]}, {@code [^a]} and backslash escapes. */
final class GlobPattern {
    private static final int BYTE_VALUE_COUNT = 256;

    /** The pattern without its stars: the bytes that each element accepts. */
    private final List<BitSet> elements = new ArrayList<>();
    /** A bit for each element that follows a star, and one at the element count for a final star. */
    private final long[] starMask;
    /** For each byte value that has occurred, a bit for each element that accepts it. */
    private final long[][] acceptingMasks = new long[BYTE_VALUE_COUNT][];
    /** In Redis, no other pattern matches an empty name, not even two stars. */
    private final boolean isEmptyNameMatch;

    GlobPattern(byte[] pattern) {
        isEmptyNameMatch = pattern.length == 0 || (pattern.length == 1 && pattern[0] == '*');
        BitSet starIndexes = new BitSet();
        int offset = 0;
        // More elements than a name has bytes match nothing, whatever follows.
        while (offset < pattern.length && elements.size() <= Limits.MAX_NAME_BYTES) {
            if (pattern[offset] == '*') {
                starIndexes.set(elements.size());
                offset++;
            } else {
                offset = parseElement(pattern, offset);
            }
        }
        starMask = Arrays.copyOf(starIndexes.toLongArray(), elements.size() / Long.SIZE + 1);
    }

    /**
     * Tracks all partial matches at once, so it never backtracks: bit {@code i} of the state is set if the name so far matches the
     * first {@code i} elements. {@code extraStepListener} gets the number of steps beyond one for each byte.
     */
    boolean matchesName(byte[] name, IntConsumer extraStepListener) {
        if (name.length == 0) {
            return isEmptyNameMatch;
        }
        long[] state = new long[starMask.length];
        state[0] = 1;
        // The words outside this range are 0.
        int startIndex = 0;
        int endIndex = 1;
        int extraStepCount = 0;
        for (int nameIndex = 0; nameIndex < name.length && startIndex < endIndex; nameIndex++) {
            long[] acceptingMask = getAcceptingMask(name[nameIndex] & 0xFF);
            long carryBit = 0;
            extraStepCount += endIndex - startIndex - 1;
            for (int i = startIndex; i < endIndex; i++) {
                long advancedBits = state[i] & acceptingMask[i];
                state[i] = (advancedBits << 1) | carryBit | (state[i] & starMask[i]);
                carryBit = advancedBits >>> (Long.SIZE - 1);
            }
            if (carryBit != 0) {
                state[endIndex++] = carryBit;
            }
            while (startIndex < endIndex && state[startIndex] == 0) {
                startIndex++;
            }
        }
        extraStepListener.accept(extraStepCount);
        return (state[state.length - 1] & (1L << (elements.size() % Long.SIZE))) != 0;
    }

    private long[] getAcceptingMask(int byteValue) {
        if (acceptingMasks[byteValue] == null) {
            long[] mask = new long[starMask.length];
            for (int i = 0; i < elements.size(); i++) {
                mask[i / Long.SIZE] |= elements.get(i).get(byteValue) ? 1L << (i % Long.SIZE) : 0;
            }
            acceptingMasks[byteValue] = mask;
        }
        return acceptingMasks[byteValue];
    }

    /** Adds the element at {@code offset} and returns the offset after it. */
    private int parseElement(byte[] pattern, int offset) {
        BitSet acceptedBytes = new BitSet(BYTE_VALUE_COUNT);
        elements.add(acceptedBytes);
        if (pattern[offset] == '?') {
            acceptedBytes.set(0, BYTE_VALUE_COUNT);
            return offset + 1;
        }
        return pattern[offset] == '['
                ? parseClass(pattern, offset + 1, acceptedBytes)
                : parseLiteral(pattern, offset, acceptedBytes);
    }

    private static int parseClass(byte[] pattern, int startOffset, BitSet acceptedBytes) {
        boolean isNegated = startOffset < pattern.length && pattern[startOffset] == '^';
        int offset = isNegated ? startOffset + 1 : startOffset;
        while (offset < pattern.length && pattern[offset] != ']') {
            if (pattern[offset] != '\\' && offset + 2 < pattern.length && pattern[offset + 1] == '-') {
                int firstByte = pattern[offset] & 0xFF;
                int lastByte = pattern[offset + 2] & 0xFF;
                acceptedBytes.set(Math.min(firstByte, lastByte), Math.max(firstByte, lastByte) + 1);
                offset += 3;
            } else {
                offset = parseLiteral(pattern, offset, acceptedBytes);
            }
        }
        if (isNegated) {
            acceptedBytes.flip(0, BYTE_VALUE_COUNT);
        }
        return offset + 1;
    }

    private static int parseLiteral(byte[] pattern, int offset, BitSet acceptedBytes) {
        int literalOffset = pattern[offset] == '\\' && offset + 1 < pattern.length ? offset + 1 : offset;
        acceptedBytes.set(pattern[literalOffset] & 0xFF);
        return literalOffset + 1;
    }
}
