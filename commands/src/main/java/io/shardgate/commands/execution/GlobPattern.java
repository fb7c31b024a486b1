package io.shardgate.commands.execution;

import io.shardgate.protocol.Limits;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;

/** A Redis glob: {@code *}, {@code ?}, {@code [a-z]}, {@code [^a]} and backslash escapes. */
final class GlobPattern {
    private static final int BYTE_VALUE_COUNT = 256;

    /** The pattern without its stars: the bytes that each element accepts. */
    private final List<BitSet> elements = new ArrayList<>();
    /** The indexes of the elements that follow a star; the element count for a final star. */
    private final BitSet starIndexes = new BitSet();
    /** In Redis, no other pattern matches an empty name, not even two stars. */
    private final boolean isEmptyNameMatch;

    GlobPattern(byte[] pattern) {
        isEmptyNameMatch = pattern.length == 0 || (pattern.length == 1 && pattern[0] == '*');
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
    }

    /** Backtracks only to the last star, and each time passes {@code backtrackListener} the number of bytes that it rereads. */
    boolean matchesName(byte[] name, IntConsumer backtrackListener) {
        if (name.length == 0) {
            return isEmptyNameMatch;
        }
        int elementIndex = 0;
        int nameIndex = 0;
        int starElementIndex = -1;
        int starNameIndex = 0;
        while (nameIndex < name.length) {
            if (elementIndex > starElementIndex && starIndexes.get(elementIndex)) {
                starElementIndex = elementIndex;
                starNameIndex = nameIndex;
            }
            if (elementIndex < elements.size() && elements.get(elementIndex).get(name[nameIndex] & 0xFF)) {
                elementIndex++;
                nameIndex++;
            } else if (starElementIndex >= 0) {
                backtrackListener.accept(nameIndex - starNameIndex);
                elementIndex = starElementIndex;
                nameIndex = ++starNameIndex;
            } else {
                return false;
            }
        }
        return elementIndex == elements.size();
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
