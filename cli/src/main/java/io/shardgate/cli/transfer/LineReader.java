package io.shardgate.cli.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.shardgate.cli.text.CliException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.util.Arrays;
import org.apache.commons.io.input.ReaderInputStream;

/** Splits text into UTF-8 lines. Its encoding, compression, line ends and byte order marks do not change the lines or their numbers. */
final class LineReader {
    /** A line of an export has at most one value of 8 MiB, which escapes can make six times as long. */
    static final int MAX_LINE_BYTES = 128 << 20;

    private static final int BUFFER_BYTES = 64 << 10;
    private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

    private final InputStream input;
    private final byte[] buffer = new byte[BUFFER_BYTES];
    private int position;
    private int limit;
    private long bufferOffset;
    private byte[] line = new byte[BUFFER_BYTES];
    private long lineLength;

    /** Begins at {@code offset}, which is 0 or from {@link #getOffset}. */
    LineReader(InputStream encodedInput, long offset) throws IOException {
        input = decodeInput(encodedInput);
        input.skipNBytes(offset);
        bufferOffset = offset;
    }

    /** Returns false at the end of the input. */
    boolean readLine() throws IOException {
        lineLength = 0;
        while (fillBuffer()) {
            int end = position;
            while (end < limit && buffer[end] != '\n' && buffer[end] != '\r') {
                end++;
            }
            appendBytes(end - position);
            position = end;
            if (end < limit) {
                if (buffer[position++] == '\r' && fillBuffer() && buffer[position] == '\n') {
                    position++;
                }
                return true;
            }
        }
        return lineLength > 0;
    }

    /** The bytes are valid until the next read. Concatenated files have byte order marks in later lines too; they become spaces. */
    byte[] getLine() {
        if (lineLength >= BYTE_ORDER_MARK.length
                && Arrays.equals(line, 0, BYTE_ORDER_MARK.length, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length)) {
            Arrays.fill(line, 0, BYTE_ORDER_MARK.length, (byte) ' ');
        }
        return line;
    }

    /** Throws an IllegalArgumentException if the line was too long to keep. */
    int getLineLength() {
        if (lineLength > MAX_LINE_BYTES) {
            throw new IllegalArgumentException("its " + lineLength + " bytes exceed the limit of " + MAX_LINE_BYTES
                    + "; continue a hash in further lines with \"whole\": false");
        }
        return (int) lineLength;
    }

    /** Returns the offset of the next line in the decoded input. */
    long getOffset() {
        return bufferOffset + position;
    }

    private void appendBytes(int byteCount) {
        if (lineLength + byteCount <= MAX_LINE_BYTES) {
            if (lineLength + byteCount > line.length) {
                line = Arrays.copyOf(line, 2 * line.length);
            }
            System.arraycopy(buffer, position, line, (int) lineLength, byteCount);
        }
        lineLength += byteCount;
    }

    private boolean fillBuffer() throws IOException {
        if (position == limit) {
            bufferOffset += limit;
            position = 0;
            limit = Math.max(0, input.read(buffer));
        }
        return position < limit;
    }

    private static InputStream decodeInput(InputStream encodedInput) throws IOException {
        InputStream input = new BufferedInputStream(encodedInput);
        input.mark(BUFFER_BYTES);
        String prefix = new String(input.readNBytes("VALKEY0".length()), ISO_8859_1);
        input.reset();
        if (prefix.startsWith("REDIS0") || prefix.startsWith("VALKEY0")) {
            throw new CliException(
                    "the input is an RDB file; start the Redis or Valkey version that wrote it on a copy, and import its redis:// URL");
        } else if (prefix.startsWith("\037\213")) {
            return decodeInput(new GzipMemberStream(input, BUFFER_BYTES));
        } else if (prefix.startsWith("\377\376") || prefix.startsWith("\376\377")) {
            return ReaderInputStream.builder()
                    .setReader(new InputStreamReader(input, UTF_16.newDecoder()))
                    .setCharset(UTF_8)
                    .get();
        }
        return input;
    }
}
