package io.shardgate.protocol;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Operates on well-formed encoded replies without decoding their strings. */
public final class RespValues {
    public static final byte[] OK = "+OK\r\n".getBytes(US_ASCII);
    public static final byte[] EMPTY_ARRAY = "*0\r\n".getBytes(US_ASCII);
    public static final byte[] NULL = "_\r\n".getBytes(US_ASCII);
    public static final byte[] RESP2_NULL_ARRAY = "*-1\r\n".getBytes(US_ASCII);
    private static final byte[] RESP2_NULL_STRING = "$-1\r\n".getBytes(US_ASCII);

    private RespValues() {}

    /** Turns maps into flat arrays and nulls into null strings. Returns {@code value} itself if it has neither. */
    public static byte[] convertToResp2(byte[] value) {
        RespWriter output = null;
        int copiedEnd = 0;
        for (int offset = 0; offset < value.length; ) {
            byte type = value[offset];
            int nextOffset = skipHeaderAndString(value, offset);
            if (type == '%' || type == '_') {
                if (output == null) {
                    output = new RespWriter(value.length + 32);
                }
                output.writeEncoded(value, copiedEnd, offset - copiedEnd);
                copiedEnd = nextOffset;
                if (type == '%') {
                    output.writeArrayHeader(2 * readInteger(value, offset));
                } else {
                    output.writeEncoded(RESP2_NULL_STRING);
                }
            }
            offset = nextOffset;
        }
        return output == null
                ? value
                : output.writeEncoded(value, copiedEnd, value.length - copiedEnd)
                        .takeBytes();
    }

    /** Returns the encoded elements of an array. */
    public static List<byte[]> splitArray(byte[] array) {
        List<byte[]> elements = new ArrayList<>();
        for (int start = skipHeaderAndString(array, 0); start < array.length; ) {
            int end = start;
            for (long remainingCount = 1; remainingCount > 0; remainingCount--) {
                if (array[end] == '*' || array[end] == '%') {
                    remainingCount += readInteger(array, end) * (array[end] == '%' ? 2 : 1);
                }
                end = skipHeaderAndString(array, end);
            }
            elements.add(Arrays.copyOfRange(array, start, end));
            start = end;
        }
        return elements;
    }

    public static byte[] joinArray(List<byte[]> elements) {
        RespWriter output = new RespWriter().writeArrayHeader(elements.size());
        elements.forEach(output::writeEncoded);
        return output.toByteArray();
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

    /** Returns the content of the bulk string {@code value}. */
    public static byte[] readBulkString(byte[] value) {
        int end = value.length - 2;
        return Arrays.copyOfRange(value, end - (int) readInteger(value, 0), end);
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
