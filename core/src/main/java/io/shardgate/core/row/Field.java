package io.shardgate.core.row;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** An entry of {@link FieldRows}: the name as a RESP bulk string, and the value as one whose type byte is that of its kind. */
public record Field(byte[] name, Kind kind, byte[] value) {
    /** The size of an entry with an empty name and an empty value. */
    public static final int MIN_ENCODED_BYTES = 12;

    static final int CRLF_BYTES = 2;

    private static final byte[] NO_VALUE = {};

    /** The meaning of {@link Field#value}. */
    public enum Kind {
        VALUE('$'),
        /** The value is in other rows, which these bytes name. */
        REFERENCE('&'),
        DELETION('_'),
        /**
         * Changes the value of an existing field, and occurs only in appended fragments of directories: how many bytes are kept at its
         * start and at its end (numbers), and the bytes between those.
         */
        SPLICE('~');

        final byte code;

        Kind(char code) {
            this.code = (byte) code;
        }

        static Kind fromCode(byte code) {
            return switch (code) {
                case '$' -> VALUE;
                case '&' -> REFERENCE;
                case '_' -> DELETION;
                case '~' -> SPLICE;
                default -> throw new IllegalArgumentException("code=" + code + " names no kind of field");
            };
        }
    }

    public static Field createValue(byte[] name, byte[] value) {
        return new Field(name, Kind.VALUE, value);
    }

    public static Field createDeletion(byte[] name) {
        return new Field(name, Kind.DELETION, NO_VALUE);
    }

    /** Decodes the entry at {@code offset}. */
    public static Field decodeEntry(ByteBuffer source, int offset) {
        byte[] name = decodeString(source, offset);
        int valueOffset = offset + getStringBytes(name.length);
        return new Field(name, Kind.fromCode(source.get(valueOffset)), decodeString(source, valueOffset));
    }

    /** Decodes the entries from {@code startOffset} to {@code endOffset}. */
    public static List<Field> decodeEntries(ByteBuffer source, int startOffset, int endOffset) {
        List<Field> fields = new ArrayList<>();
        for (int offset = startOffset;
                offset < endOffset;
                offset += fields.getLast().getEncodedBytes()) {
            fields.add(decodeEntry(source, offset));
        }
        return fields;
    }

    public int getEncodedBytes() {
        return getStringBytes(name.length) + getStringBytes(value.length);
    }

    /** Returns the entry that gives this field {@code newValue}, which must differ from its value. */
    public Field createSplice(byte[] newValue) {
        int prefixBytes = Arrays.mismatch(value, newValue);
        int suffixBytes = 0;
        while (prefixBytes + suffixBytes < Math.min(value.length, newValue.length)
                && value[value.length - 1 - suffixBytes] == newValue[newValue.length - 1 - suffixBytes]) {
            suffixBytes++;
        }
        int insertedBytes = newValue.length - prefixBytes - suffixBytes;
        ByteBuffer output = ByteBuffer.allocate(2 * RowNumbers.MAX_BYTES + insertedBytes);
        RowNumbers.writeNumber(output, prefixBytes);
        RowNumbers.writeNumber(output, suffixBytes);
        output.put(newValue, prefixBytes, insertedBytes);
        return new Field(name, Kind.SPLICE, RowNumbers.copyWrittenBytes(output));
    }

    /** Returns the offset after the entry. */
    int encodeEntry(byte[] output, int offset) {
        return encodeString(output, encodeString(output, offset, Kind.VALUE, name), kind, value);
    }

    /** Returns the size of the type byte, the decimal {@code length} and CRLF. */
    static int getStringHeaderBytes(int length) {
        int byteCount = 2 + CRLF_BYTES;
        for (int limit = 10; limit <= length; limit *= 10) {
            byteCount++;
        }
        return byteCount;
    }

    static int getStringBytes(int length) {
        return getStringHeaderBytes(length) + length + CRLF_BYTES;
    }

    /** Returns the offset of the content. */
    static int encodeStringHeader(byte[] output, int offset, Kind kind, int length) {
        int contentOffset = offset + getStringHeaderBytes(length);
        output[offset] = kind.code;
        for (int index = contentOffset - CRLF_BYTES - 1, rest = length; index > offset; index--, rest /= 10) {
            output[index] = (byte) ('0' + rest % 10);
        }
        output[contentOffset - 2] = '\r';
        output[contentOffset - 1] = '\n';
        return contentOffset;
    }

    static int decodeLength(ByteBuffer source, int stringOffset) {
        int length = 0;
        for (int offset = stringOffset + 1; source.get(offset) != '\r'; offset++) {
            length = length * 10 + source.get(offset) - '0';
        }
        return length;
    }

    private static int encodeString(byte[] output, int offset, Kind kind, byte[] content) {
        int contentOffset = encodeStringHeader(output, offset, kind, content.length);
        int endOffset = contentOffset + content.length + CRLF_BYTES;
        System.arraycopy(content, 0, output, contentOffset, content.length);
        output[endOffset - 2] = '\r';
        output[endOffset - 1] = '\n';
        return endOffset;
    }

    private static byte[] decodeString(ByteBuffer source, int offset) {
        byte[] content = new byte[decodeLength(source, offset)];
        source.get(offset + getStringHeaderBytes(content.length), content);
        return content;
    }
}
