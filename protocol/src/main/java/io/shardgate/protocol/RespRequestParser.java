package io.shardgate.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Parses the requests of one connection incrementally: arrays of bulk strings, and inline commands. It consumes every
 * byte that it is given, so the caller needs no accumulation buffer. Its memory grows with the bytes received, never
 * with a length that a header declares, and a frame above a limit is refused from that header.
 */
public final class RespRequestParser {
    /** Reaches the first key of a TXN in a SESSION. */
    private static final int MAX_LEADING_ARGUMENT_COUNT = 9;

    public static final int MAX_ARGUMENT_COUNT = 1 << 20;

    private static final int MAX_RESTRICTED_ARGUMENT_COUNT = 10;
    private static final int MAX_RESTRICTED_REQUEST_BYTES = 16 << 10;

    /** A longer bulk string is not worth discarding, so its error is fatal. */
    private static final long MAX_DISCARDED_BYTES = 512 << 20;

    private static final int MAX_HEADER_DIGITS = 18;
    private static final short CRLF = 0x0D0A;
    private static final int INITIAL_ARGUMENT_CAPACITY = 32;
    private static final int ARGUMENT_OVERHEAD_BYTES = 24;

    /** The two further references that parsing a command adds. They count in advance, because no credit can be refused for them then. */
    private static final int ARGUMENT_COPY_BYTES = 16;

    private static final byte[] NO_BYTES = {};
    private static final byte[][] NO_ARGUMENTS = {};

    /** A web page can make a browser send these lines to a local port, with commands in the request's body. */
    private static final Set<String> HTTP_FIRST_WORDS = Set.of("POST", "HOST:");

    private enum State {
        REQUEST_START,
        INLINE,
        ARRAY_LENGTH,
        BULK_START,
        BULK_LENGTH,
        BULK_CONTENT,
        BULK_CR,
        BULK_LF
    }

    private State state = State.REQUEST_START;
    private boolean isRestricted;
    private boolean isDiscarding;
    private long requestBytes;

    private long headerValue;
    private int headerDigitCount;
    private boolean isHeaderNegative;
    private boolean hasHeaderCr;

    private byte[][] arguments = NO_ARGUMENTS;
    private int argumentCount;
    private int expectedArgumentCount;

    /** The bulk string or inline command being read. */
    private byte[] content = NO_BYTES;

    private int contentLength;
    private int expectedContentLength;

    /** Applies small limits, for a client that has not authenticated. */
    public void setRestricted(boolean restricted) {
        isRestricted = restricted;
    }

    /** Returns the approximate heap size of the incomplete request, once it has become a command. */
    public long getBufferedBytes() {
        long copyBytes = arguments.length > INITIAL_ARGUMENT_CAPACITY ? ARGUMENT_COPY_BYTES : 0;
        return isDiscarding
                ? 0
                : requestBytes + content.length + arguments.length * (ARGUMENT_OVERHEAD_BYTES + copyBytes);
    }

    /** Returns about how much {@link #getBufferedBytes} grows if the parser consumes {@code inputBytes} more. */
    public long estimateGrowthBytes(int inputBytes) {
        boolean isDoubling = contentLength + inputBytes > content.length;
        return inputBytes
                + (isDoubling ? Math.max(0L, Math.min(content.length, expectedContentLength - content.length)) : 0);
    }

    /** Returns how much of the current bulk string has not been consumed, or 0 outside of one. */
    public int getMissingContentBytes() {
        return state == State.BULK_CONTENT ? expectedContentLength - contentLength : 0;
    }

    /** Returns the argument at {@code index} of the incomplete request, if that argument is complete. */
    public byte @Nullable [] findArgument(int index) {
        return index < argumentCount && !isDiscarding ? arguments[index] : null;
    }

    /** Returns whether only a part of a request has been consumed. */
    public boolean isInsideRequest() {
        return state != State.REQUEST_START;
    }

    /** Returns the next non-empty request, or null after consuming all of {@code input}. */
    public byte @Nullable [][] parseRequest(ByteBuf input) throws RespRequestException {
        while (input.isReadable()) {
            byte[][] request = parseElement(input);
            if (request.length > 0) {
                return request;
            }
        }
        return null;
    }

    /** Drops the incomplete request, skips the rest of it as it arrives, and returns its error. */
    public RespRequestException discardRequest(String errorText) {
        return discardRequest(errorText, false);
    }

    private RespRequestException discardRequest(String errorText, boolean isFatal) {
        List<byte[]> leadingArguments = isDiscarding
                ? List.of()
                : List.of(Arrays.copyOf(arguments, Math.min(argumentCount, MAX_LEADING_ARGUMENT_COUNT)));
        boolean isRepeated = isDiscarding;
        isDiscarding = true;
        arguments = NO_ARGUMENTS;
        content = NO_BYTES;
        return new RespRequestException(errorText, isFatal, true, isRepeated, leadingArguments);
    }

    private byte[][] parseElement(ByteBuf input) throws RespRequestException {
        switch (state) {
            case REQUEST_START -> {
                boolean isArray = input.getByte(input.readerIndex()) == '*';
                input.skipBytes(isArray ? 1 : 0);
                state = isArray ? State.ARRAY_LENGTH : State.INLINE;
            }
            case INLINE -> {
                return readInlineCommand(input);
            }
            case ARRAY_LENGTH -> {
                if (readHeader(input, "invalid multibulk length")) {
                    startArray(takeHeaderValue());
                }
            }
            case BULK_START -> {
                if (readShortBulkString(input)) {
                    return finishBulkString();
                }
                readDelimiter(input, '$', State.BULK_LENGTH);
            }
            case BULK_LENGTH -> {
                if (readHeader(input, "invalid bulk length")) {
                    startBulkString(takeHeaderValue());
                }
            }
            case BULK_CONTENT -> readBulkContent(input);
            case BULK_CR -> readDelimiter(input, '\r', State.BULK_LF);
            case BULK_LF -> {
                readDelimiter(input, '\n', State.BULK_START);
                return finishBulkString();
            }
        }
        return NO_ARGUMENTS;
    }

    /** The fast path: reads a whole, well-formed bulk string of up to 99 bytes, or consumes nothing. */
    private boolean readShortBulkString(ByteBuf input) {
        int start = input.readerIndex();
        if (isRestricted || isDiscarding || input.readableBytes() < Long.BYTES) {
            return false;
        }
        long header = input.getLong(start);
        int length = (int) ((header >>> 48) & 0xFF) - '0';
        int secondDigit = (int) ((header >>> 40) & 0xFF) - '0';
        boolean hasTwoDigits = secondDigit >= 0 && secondDigit <= 9;
        if (header >>> 56 != '$' || length < 0 || length > 9 || (short) (header >>> (hasTwoDigits ? 24 : 32)) != CRLF) {
            return false;
        }
        length = hasTwoDigits ? length * 10 + secondDigit : length;
        int contentStart = start + (hasTwoDigits ? 5 : 4);
        if (input.writerIndex() - contentStart < length + 2
                || input.getShort(contentStart + length) != CRLF
                || requestBytes + length > Limits.MAX_REQUEST_BYTES) {
            return false;
        }
        content = new byte[length];
        contentLength = length;
        input.getBytes(contentStart, content).readerIndex(contentStart + length + 2);
        return true;
    }

    /** Returns whether the header's line is complete. */
    private boolean readHeader(ByteBuf input, String errorDescription) throws RespRequestException {
        while (input.isReadable()) {
            byte next = input.readByte();
            if (hasHeaderCr && next == '\n') {
                return true;
            } else if (!hasHeaderCr && next >= '0' && next <= '9' && headerDigitCount < MAX_HEADER_DIGITS) {
                headerValue = headerValue * 10 + (next - '0');
                headerDigitCount++;
            } else if (!hasHeaderCr && next == '\r' && headerDigitCount > 0) {
                hasHeaderCr = true;
            } else if (next == '-' && headerDigitCount == 0 && !isHeaderNegative) {
                isHeaderNegative = true;
            } else {
                throw RespRequestException.createProtocolError(errorDescription);
            }
        }
        return false;
    }

    private long takeHeaderValue() {
        long value = isHeaderNegative ? -headerValue : headerValue;
        headerValue = 0;
        headerDigitCount = 0;
        isHeaderNegative = false;
        hasHeaderCr = false;
        return value;
    }

    private void startArray(long length) throws RespRequestException {
        if (isRestricted && length > MAX_RESTRICTED_ARGUMENT_COUNT) {
            throw RespRequestException.createProtocolError("unauthenticated multibulk length");
        }
        state = length > 0 ? State.BULK_START : State.REQUEST_START;
        expectedArgumentCount = (int) Math.max(length, 0);
        if (length > MAX_ARGUMENT_COUNT) {
            throw refuseFrame(
                    "TOOLARGE request of " + length + " arguments exceeds the limit of " + MAX_ARGUMENT_COUNT
                            + " arguments",
                    length,
                    true);
        }
        arguments = new byte[Math.min(expectedArgumentCount, INITIAL_ARGUMENT_CAPACITY)][];
    }

    private void startBulkString(long length) throws RespRequestException {
        if (length < 0) {
            throw RespRequestException.createProtocolError("invalid bulk length");
        }
        if (isRestricted && requestBytes + length > MAX_RESTRICTED_REQUEST_BYTES) {
            throw RespRequestException.createProtocolError("unauthenticated bulk length");
        }
        state = State.BULK_CONTENT;
        expectedContentLength = (int) length;
        boolean isValueTooLarge = length > Limits.MAX_VALUE_BYTES;
        boolean isFatal = length > MAX_DISCARDED_BYTES;
        if (isFatal || (!isDiscarding && (isValueTooLarge || requestBytes + length > Limits.MAX_REQUEST_BYTES))) {
            throw refuseFrame(
                    isValueTooLarge
                            ? Limits.formatSizeError("value", length, Limits.MAX_VALUE_BYTES)
                            : Limits.formatSizeError("request", requestBytes + length, Limits.MAX_REQUEST_BYTES),
                    length,
                    isFatal);
        }
    }

    private RespRequestException refuseFrame(String errorText, long declaredLength, boolean isFatal) {
        return declaredLength > Integer.MAX_VALUE
                ? new RespRequestException(errorText, true)
                : discardRequest(errorText, isFatal);
    }

    private void readBulkContent(ByteBuf input) {
        int byteCount = Math.min(input.readableBytes(), expectedContentLength - contentLength);
        if (isDiscarding) {
            input.skipBytes(byteCount);
            contentLength += byteCount;
        } else {
            appendContent(input, byteCount, expectedContentLength);
        }
        if (contentLength == expectedContentLength) {
            state = State.BULK_CR;
        }
    }

    private byte[][] finishBulkString() {
        if (!isDiscarding) {
            if (argumentCount == arguments.length) {
                arguments = Arrays.copyOf(arguments, Math.min(expectedArgumentCount, argumentCount * 2));
            }
            arguments[argumentCount] = content;
            requestBytes += contentLength;
        }
        content = NO_BYTES;
        contentLength = 0;
        if (++argumentCount < expectedArgumentCount) {
            return NO_ARGUMENTS;
        }
        byte[][] request = arguments;
        arguments = NO_ARGUMENTS;
        argumentCount = 0;
        requestBytes = 0;
        isDiscarding = false;
        state = State.REQUEST_START;
        return request;
    }

    private byte[][] readInlineCommand(ByteBuf input) throws RespRequestException {
        int lineLength = input.bytesBefore((byte) '\n');
        int byteCount = lineLength < 0 ? input.readableBytes() : lineLength;
        if (isDiscarding) {
            input.skipBytes(lineLength < 0 ? byteCount : byteCount + 1);
            isDiscarding = lineLength < 0;
            state = isDiscarding ? State.INLINE : State.REQUEST_START;
            contentLength = 0;
            return NO_ARGUMENTS;
        }
        int limit = isRestricted ? MAX_RESTRICTED_REQUEST_BYTES : Limits.MAX_INLINE_REQUEST_BYTES;
        if (byteCount > limit - contentLength) {
            throw discardRequest("TOOLARGE inline request exceeds the limit of " + limit + " bytes", true);
        }
        appendContent(input, byteCount, limit);
        if (lineLength < 0) {
            return NO_ARGUMENTS;
        }
        input.skipBytes(1);
        byte[][] request = InlineCommands.splitLine(content, contentLength);
        content = NO_BYTES;
        contentLength = 0;
        state = State.REQUEST_START;
        if (request.length > 0
                && HTTP_FIRST_WORDS.contains(new String(request[0], ISO_8859_1).toUpperCase(Locale.ROOT))) {
            throw RespRequestException.createProtocolError("this port speaks RESP, not HTTP");
        }
        return request;
    }

    private void appendContent(ByteBuf input, int byteCount, int maxLength) {
        int newLength = contentLength + byteCount;
        if (newLength > content.length) {
            content = Arrays.copyOf(content, Math.min(maxLength, Math.max(newLength, content.length * 2)));
        }
        input.readBytes(content, contentLength, byteCount);
        contentLength = newLength;
    }

    private void readDelimiter(ByteBuf input, char expected, State nextState) throws RespRequestException {
        int actual = input.readUnsignedByte();
        if (actual != expected) {
            throw RespRequestException.createProtocolError(
                    expected == '$'
                            ? "expected '$', got '" + (char) actual + "'"
                            : "bulk string of length=" + contentLength + " is not followed by CRLF");
        }
        state = nextState;
    }
}
