package io.shardgate.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetDecoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream into the RESP2 or RESP3 replies of a router, and reads their values in place. After
 * {@link #parseNextReply} has returned true, the {@code read} methods consume that reply's values in order; they throw
 * {@link MalformedReplyException} on another type. Not thread-safe.
 */
public final class RespReplyParser {
    private static final int INITIAL_CAPACITY = 4 << 10;
    private static final int RETAINED_CAPACITY = 1 << 20;
    private static final int MAX_LINE_BYTES = 64 << 10;
    private static final int MAX_FRAME_BYTES = Limits.MAX_REPLY_BYTES + MAX_LINE_BYTES;
    private static final int MAX_DEPTH = 32;

    private final CharsetDecoder textDecoder = UTF_8.newDecoder();
    private byte[] buffer = new byte[INITIAL_CAPACITY];
    private int size;
    private int position;

    /** The end of the current reply, and the start of the next one. */
    private int replyEnd;

    /** The search for the next reply's end resumes here, so that a reply in many fragments is scanned once. */
    private int scanPosition;

    private long missingValueCount = 1;

    /** An error reply, as an element of {@link #readValue}. */
    public record ErrorReply(String message) {}

    /** Consumes the readable bytes of {@code input}, and discards the current reply. */
    public void appendBytes(ByteBuf input) {
        int length = input.readableBytes();
        int keptLength = size - replyEnd;
        byte[] source = buffer;
        if (keptLength + length > buffer.length) {
            buffer = new byte[Math.max(keptLength + length, 2 * buffer.length)];
        } else if (buffer.length > RETAINED_CAPACITY && keptLength + length < RETAINED_CAPACITY) {
            buffer = new byte[RETAINED_CAPACITY];
        }
        if (replyEnd > 0 || buffer.length != source.length) {
            System.arraycopy(source, replyEnd, buffer, 0, keptLength);
        }
        input.readBytes(buffer, keptLength, length);
        size = keptLength + length;
        scanPosition -= replyEnd;
        replyEnd = 0;
        position = 0;
    }

    /** Advances to the next reply; returns false if it has not arrived completely. */
    public boolean parseNextReply() {
        while (missingValueCount > 0) {
            int lineEnd = findLineEnd(scanPosition);
            if (lineEnd < 0) {
                return false;
            }
            long valueEnd = lineEnd + 2L;
            long elementCount = 0;
            switch (buffer[scanPosition]) {
                case '$' -> {
                    int length = parseLength(scanPosition, lineEnd);
                    valueEnd += length < 0 ? 0 : length + 2;
                }
                case '*', '>' -> elementCount = Math.max(0, parseLength(scanPosition, lineEnd));
                case '%' -> elementCount = 2L * Math.max(0, parseLength(scanPosition, lineEnd));
                case '+', '-', ':', '_' -> {}
                default -> throw new MalformedReplyException("unknown RESP type byte=" + buffer[scanPosition]);
            }
            if (valueEnd - replyEnd > MAX_FRAME_BYTES) {
                throw new MalformedReplyException("reply exceeds limit=" + MAX_FRAME_BYTES + " bytes");
            }
            if (valueEnd > size) {
                return false;
            }
            if (buffer[(int) valueEnd - 2] != '\r' || buffer[(int) valueEnd - 1] != '\n') {
                throw new MalformedReplyException("value does not end in CRLF at offset=" + (valueEnd - replyEnd));
            }
            scanPosition = (int) valueEnd;
            missingValueCount += elementCount - 1;
        }
        position = replyEnd;
        replyEnd = scanPosition;
        missingValueCount = 1;
        return true;
    }

    /** Returns the size of the part of the current reply that has not been read. */
    public int getRemainingBytes() {
        return replyEnd - position;
    }

    public boolean isError() {
        return peekType() == '-';
    }

    public boolean isPush() {
        return peekType() == '>';
    }

    public boolean isNull() {
        byte type = peekType();
        return type == '_' || ((type == '$' || type == '*') && buffer[position + 1] == '-');
    }

    /** Reads an integer, or a bulk string that holds a decimal integer. */
    public long readInteger() {
        if (peekType() == '$') {
            int start = consumeBulkString();
            return parseDecimal(start, position - 2);
        }
        int start = consumeLine(':');
        return parseDecimal(start + 1, position - 2);
    }

    /** Reads the header of an array, a push or a map, and returns the number of values that follow: two for each pair. */
    public int readElementCount() {
        boolean isMap = peekType() == '%';
        int start = consumeLine(isMap ? '%' : isPush() ? '>' : '*');
        return Math.max(0, parseLength(start, position - 2)) * (isMap ? 2 : 1);
    }

    /** Reads a bulk string, a simple string or a null. */
    public byte @Nullable [] readBytes() {
        if (isNull()) {
            skipValue();
            return null;
        }
        int start = peekType() == '+' ? consumeLine('+') + 1 : consumeBulkString();
        return Arrays.copyOfRange(buffer, start, position - 2);
    }

    /** Reads a bulk string or a simple string, and refuses bytes that are not UTF-8. */
    public String readString() {
        int start = peekType() == '+' ? consumeLine('+') + 1 : consumeBulkString();
        int length = position - 2 - start;
        String text = new String(buffer, start, length, UTF_8);
        // The constructor is much faster than a decoder, but turns malformed input into this character.
        if (text.indexOf('\uFFFD') < 0) {
            return text;
        }
        try {
            return textDecoder.decode(ByteBuffer.wrap(buffer, start, length)).toString();
        } catch (CharacterCodingException e) {
            throw new MalformedReplyException(
                    "a string of length=" + length + " is not UTF-8; read it as a binary value");
        }
    }

    /** Reads a bulk string without copying it, and returns whether it equals that range of {@code expected}. */
    public boolean compareBytes(byte[] expected, int offset, int length) {
        int start = consumeBulkString();
        return Arrays.equals(buffer, start, position - 2, expected, offset, offset + length);
    }

    /** Reads a bulk string without copying it, and returns its index in {@code candidates}, or -1. */
    public int matchBytes(byte[][] candidates) {
        int start = consumeBulkString();
        int length = position - 2 - start;
        for (int index = 0; index < candidates.length; index++) {
            byte[] candidate = candidates[index];
            if (candidate.length == length
                    && (length == 0 || candidate[0] == buffer[start])
                    && Arrays.equals(buffer, start, start + length, candidate, 0, length)) {
                return index;
            }
        }
        return -1;
    }

    /** Reads an error's text, which starts with its prefix. */
    public String readError() {
        int start = consumeLine('-') + 1;
        return new String(buffer, start, position - 2 - start, UTF_8);
    }

    /** Reads any value: null, {@link Long}, {@link String}, {@link ErrorReply} or {@link List}. A map is flattened. */
    public @Nullable Object readValue() {
        return readNestedValue(0, RespReplyParser::readString);
    }

    /** Like {@link #readValue}, with a byte array for each bulk string. */
    public @Nullable Object readBinaryValue() {
        return readNestedValue(0, RespReplyParser::readBytes);
    }

    /** Consumes exactly one value, however much of it {@code decoder} reads. The decoder cannot read beyond it. */
    public <T extends @Nullable Object> T decodeValue(Function<RespReplyParser, T> decoder) {
        int valueStart = position;
        int outerEnd = replyEnd;
        skipValue();
        replyEnd = position;
        position = valueStart;
        try {
            return decoder.apply(this);
        } finally {
            position = replyEnd;
            replyEnd = outerEnd;
        }
    }

    public void skipValue() {
        for (long remainingCount = 1; remainingCount > 0; remainingCount--) {
            byte type = peekType();
            if (type == '*' || type == '%' || type == '>') {
                remainingCount += readElementCount();
            } else if (type == '$' && !isNull()) {
                consumeBulkString();
            } else {
                consumeLine((char) type);
            }
        }
    }

    private @Nullable Object readNestedValue(int depth, Function<RespReplyParser, @Nullable Object> bulkDecoder) {
        if (depth > MAX_DEPTH) {
            throw new MalformedReplyException("reply is nested deeper than limit=" + MAX_DEPTH);
        }
        if (isNull()) {
            skipValue();
            return null;
        }
        return switch (peekType()) {
            case ':' -> readInteger();
            case '-' -> new ErrorReply(readError());
            case '+' -> readString();
            case '$' -> bulkDecoder.apply(this);
            default -> {
                List<@Nullable Object> elements = new ArrayList<>();
                for (int remainingCount = readElementCount(); remainingCount > 0; remainingCount--) {
                    elements.add(readNestedValue(depth + 1, bulkDecoder));
                }
                yield elements;
            }
        };
    }

    private byte peekType() {
        if (position >= replyEnd) {
            throw new MalformedReplyException("reply has fewer values than expected");
        }
        return buffer[position];
    }

    /** Returns the offset of the line's type byte. */
    private int consumeLine(char expectedType) {
        if (peekType() != expectedType) {
            throw new MalformedReplyException(
                    "expected RESP type '" + expectedType + "', found '" + (char) buffer[position] + "'");
        }
        int start = position;
        position = findLineEnd(start) + 2;
        return start;
    }

    /** Returns the offset of the content, which ends two bytes before the new position. */
    private int consumeBulkString() {
        int lineStart = consumeLine('$');
        int start = position;
        int length = parseLength(lineStart, start - 2);
        if (length < 0) {
            throw new MalformedReplyException("expected a string, found null");
        }
        position += length + 2;
        return start;
    }

    /** Returns the offset of the line's CR, or -1 if the line is incomplete. */
    private int findLineEnd(int start) {
        for (int index = start + 1; index < size - 1; index++) {
            if (buffer[index] == '\r') {
                return index;
            }
        }
        if (size - start > MAX_LINE_BYTES) {
            throw new MalformedReplyException("line exceeds limit=" + MAX_LINE_BYTES + " bytes");
        }
        return -1;
    }

    private int parseLength(int lineStart, int lineEnd) {
        long length = parseDecimal(lineStart + 1, lineEnd);
        if (length < -1 || length > MAX_FRAME_BYTES) {
            throw new MalformedReplyException("length=" + length + " must be between -1 and " + MAX_FRAME_BYTES);
        }
        return (int) length;
    }

    private long parseDecimal(int start, int end) {
        boolean isNegative = buffer[start] == '-';
        int firstDigit = isNegative ? start + 1 : start;
        boolean isValid = firstDigit < end && end - firstDigit <= 19;
        long magnitude = 0;
        for (int index = firstDigit; isValid && index < end; index++) {
            int digit = buffer[index] - '0';
            isValid = digit >= 0 && digit <= 9;
            magnitude = magnitude * 10 + digit;
        }
        // Nineteen digits always fit an unsigned long, so an overflow shows in the sign.
        if (!isValid || (magnitude < 0 && !(isNegative && magnitude == Long.MIN_VALUE))) {
            throw new MalformedReplyException(
                    "expected an integer, found '" + new String(buffer, start, Math.min(end - start, 32), UTF_8) + "'");
        }
        return isNegative ? -magnitude : magnitude;
    }
}
