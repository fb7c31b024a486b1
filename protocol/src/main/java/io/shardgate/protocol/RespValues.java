package io.shardgate.protocol;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.IntUnaryOperator;

/** Operates on well-formed encoded replies without decoding their strings. A result is allocated once, at its exact size. */
public final class RespValues {
    public static final byte[] OK = "+OK\r\n".getBytes(US_ASCII);
    public static final byte[] EMPTY_ARRAY = "*0\r\n".getBytes(US_ASCII);
    public static final byte[] NULL = "_\r\n".getBytes(US_ASCII);
    public static final byte[] RESP2_NULL_ARRAY = "*-1\r\n".getBytes(US_ASCII);
    private static final byte[] RESP2_NULL_STRING = "$-1\r\n".getBytes(US_ASCII);
    private static final int PAIR_HEADER_BYTES = "*2\r\n".length();

    private RespValues() {}

    /** Turns maps into flat arrays and nulls into null strings. Returns {@code value} itself if it has neither. */
    public static byte[] convertToResp2(byte[] value) {
        int convertedLength = value.length;
        boolean isChanged = false;
        for (int offset = 0; offset < value.length; ) {
            int nextOffset = skipHeaderAndString(value, offset);
            if (isResp3Only(value[offset])) {
                convertedLength += convertHeader(value, offset).length - (nextOffset - offset);
                isChanged = true;
            }
            offset = nextOffset;
        }
        if (!isChanged) {
            return value;
        }
        ByteBuffer output = ByteBuffer.allocate(convertedLength);
        int copiedEnd = 0;
        for (int offset = 0; offset < value.length; ) {
            int nextOffset = skipHeaderAndString(value, offset);
            if (isResp3Only(value[offset])) {
                output.put(value, copiedEnd, offset - copiedEnd).put(convertHeader(value, offset));
                copiedEnd = nextOffset;
            }
            offset = nextOffset;
        }
        return output.put(value, copiedEnd, value.length - copiedEnd).array();
    }

    private static boolean isResp3Only(byte type) {
        return type == '%' || type == '_';
    }

    private static byte[] convertHeader(byte[] value, int offset) {
        return value[offset] == '_' ? RESP2_NULL_STRING : encodeArrayHeader(2 * readInteger(value, offset));
    }

    /** Returns the encoded elements of an array. */
    public static List<byte[]> splitArray(byte[] array) {
        List<byte[]> elements = new ArrayList<>();
        for (int start = skipHeaderAndString(array, 0); start < array.length; ) {
            int end = skipValue(array, start);
            elements.add(Arrays.copyOfRange(array, start, end));
            start = end;
        }
        return elements;
    }

    @SuppressWarnings("ByteBufferBackingArray")
    public static byte[] joinArray(List<byte[]> elements) {
        ByteBuffer output = allocateArray(
                elements.size(),
                elements.stream().mapToInt(element -> element.length).sum());
        elements.forEach(output::put);
        return output.array();
    }

    /**
     * Returns an array with all elements of {@code arrays}. For each index of the result, {@code arraySelector} returns the index of
     * the array whose next element goes there.
     */
    @SuppressWarnings("ByteBufferBackingArray")
    public static byte[] interleaveArrays(List<byte[]> arrays, IntUnaryOperator arraySelector) {
        int[] offsets = new int[arrays.size()];
        int elementCount = 0;
        int elementBytes = 0;
        for (int i = 0; i < offsets.length; i++) {
            offsets[i] = skipHeaderAndString(arrays.get(i), 0);
            elementCount += (int) readInteger(arrays.get(i), 0);
            elementBytes += arrays.get(i).length - offsets[i];
        }
        ByteBuffer output = allocateArray(elementCount, elementBytes);
        for (int elementIndex = 0; elementIndex < elementCount; elementIndex++) {
            int arrayIndex = arraySelector.applyAsInt(elementIndex);
            int start = offsets[arrayIndex];
            offsets[arrayIndex] = skipValue(arrays.get(arrayIndex), start);
            output.put(arrays.get(arrayIndex), start, offsets[arrayIndex] - start);
        }
        return output.array();
    }

    /** Returns {@code reply} with other values in place of the nested ones that start at the given offsets. */
    public static byte[] replaceValues(byte[] reply, SortedMap<Integer, byte[]> valuesByOffset) {
        int length = reply.length;
        for (Map.Entry<Integer, byte[]> entry : valuesByOffset.entrySet()) {
            length += entry.getValue().length - (skipValue(reply, entry.getKey()) - entry.getKey());
        }
        ByteBuffer output = ByteBuffer.allocate(length);
        int copiedEnd = 0;
        for (Map.Entry<Integer, byte[]> entry : valuesByOffset.entrySet()) {
            output.put(reply, copiedEnd, entry.getKey() - copiedEnd).put(entry.getValue());
            copiedEnd = skipValue(reply, entry.getKey());
        }
        return output.put(reply, copiedEnd, reply.length - copiedEnd).array();
    }

    /** Returns {@code reply} with flat arrays in place of the arrays of pairs that start at the ascending {@code offsets}. */
    public static byte[] flattenPairArrays(byte[] reply, List<Integer> offsets) {
        int length = reply.length;
        for (int offset : offsets) {
            length += convertHeader(reply, offset).length
                    - (skipHeaderAndString(reply, offset) - offset)
                    - PAIR_HEADER_BYTES * (int) readInteger(reply, offset);
        }
        ByteBuffer output = ByteBuffer.allocate(length);
        int copiedEnd = 0;
        for (int offset : offsets) {
            output.put(reply, copiedEnd, offset - copiedEnd).put(convertHeader(reply, offset));
            copiedEnd = skipHeaderAndString(reply, offset);
            for (long pairCount = readInteger(reply, offset); pairCount > 0; pairCount--) {
                int start = copiedEnd + PAIR_HEADER_BYTES;
                copiedEnd = skipValue(reply, copiedEnd);
                output.put(reply, start, copiedEnd - start);
            }
        }
        return output.put(reply, copiedEnd, reply.length - copiedEnd).array();
    }

    /** Returns the offset after the value at {@code offset} and all of its elements. */
    public static int skipValue(byte[] value, int offset) {
        int end = offset;
        for (long remainingCount = 1; remainingCount > 0; remainingCount--) {
            if (value[end] == '*' || value[end] == '%') {
                remainingCount += readInteger(value, end) * (value[end] == '%' ? 2 : 1);
            }
            end = skipHeaderAndString(value, end);
        }
        return end;
    }

    private static ByteBuffer allocateArray(int elementCount, int elementBytes) {
        byte[] header = encodeArrayHeader(elementCount);
        return ByteBuffer.allocate(header.length + elementBytes).put(header);
    }

    private static byte[] encodeArrayHeader(long elementCount) {
        return new RespWriter().writeArrayHeader(elementCount).toByteArray();
    }

    /** Returns the integer, length or count in the header at {@code offset}. */
    public static long readInteger(byte[] value, int offset) {
        boolean isNegative = value[offset + 1] == '-';
        long magnitude = 0;
        for (int index = offset + (isNegative ? 2 : 1); value[index] != '\r'; index++) {
            magnitude = magnitude * 10 + value[index] - '0';
        }
        return isNegative ? -magnitude : magnitude;
    }

    /** Returns the content of the bulk string at {@code offset}. */
    public static byte[] readBulkString(byte[] value, int offset) {
        int end = skipHeaderAndString(value, offset) - 2;
        return Arrays.copyOfRange(value, end - (int) readInteger(value, offset), end);
    }

    public static boolean hasPrefix(byte[] value, byte[] prefix) {
        return value[0] == prefix[0] && Arrays.mismatch(value, prefix) == prefix.length;
    }

    /** Returns the offset after the line at {@code offset}, and after the content if that line starts a bulk string. */
    public static int skipHeaderAndString(byte[] value, int offset) {
        int index = offset;
        while (value[index] != '\n') {
            index++;
        }
        return value[offset] == '$' ? index + 3 + (int) readInteger(value, offset) : index + 1;
    }
}
