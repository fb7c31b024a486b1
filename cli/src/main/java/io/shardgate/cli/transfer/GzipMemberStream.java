package io.shardgate.cli.transfer;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import java.util.zip.ZipException;

/**
 * Decompresses gzip (RFC 1952), and ends only where an intact member ends with the input. {@code GZIPInputStream} instead takes
 * anything that is no member's header for the end.
 */
final class GzipMemberStream extends InputStream {
    /** The two identification bytes and the method "deflate", in little-endian order. */
    private static final int MAGIC_NUMBER = 0x088B1F;

    private static final int FLAG_HEADER_CRC = 2;
    private static final int FLAG_EXTRA = 4;
    private static final int FLAG_NAME = 8;
    private static final int FLAG_COMMENT = 16;
    private static final int RESERVED_FLAGS = 0xE0;

    /** The modification time, the extra flags and the operating system. */
    private static final int IGNORED_HEADER_BYTES = 6;

    private final InputStream input;
    private final ByteBuffer buffer;
    private final Inflater inflater = new Inflater(true);
    private final CRC32 checksum = new CRC32();
    private long memberCount;
    private boolean isInMember;

    GzipMemberStream(InputStream input, int bufferBytes) {
        this.input = input;
        buffer = ByteBuffer.allocate(bufferBytes).limit(0);
    }

    @Override
    public int read() throws IOException {
        byte[] output = new byte[1];
        return read(output, 0, 1) < 0 ? -1 : output[0] & 0xFF;
    }

    @Override
    public int read(byte[] output, int offset, int length) throws IOException {
        int byteCount = 0;
        while (byteCount == 0 && length > 0) {
            if (!isInMember) {
                if (!fillBuffer()) {
                    return -1;
                }
                readHeader();
            } else if (inflater.finished()) {
                readTrailer();
            } else {
                byteCount = inflateBytes(output, offset, length);
            }
        }
        return byteCount;
    }

    @Override
    public void close() throws IOException {
        inflater.end();
        input.close();
    }

    private int inflateBytes(byte[] output, int offset, int length) throws IOException {
        requireInput();
        inflater.setInput(buffer);
        try {
            int byteCount = inflater.inflate(output, offset, length);
            checksum.update(output, offset, byteCount);
            return byteCount;
        } catch (DataFormatException e) {
            throw new ZipException("gzip member " + memberCount + " is damaged: " + e.getMessage());
        }
    }

    private void readHeader() throws IOException {
        memberCount++;
        long magicNumber = readNumber(3);
        long flags = readNumber(1);
        if (magicNumber != MAGIC_NUMBER || (flags & RESERVED_FLAGS) != 0) {
            throw new ZipException("the data after " + (memberCount - 1) + " gzip members is no gzip member");
        }
        skipBytes(IGNORED_HEADER_BYTES);
        skipBytes((flags & FLAG_EXTRA) == 0 ? 0 : readNumber(2));
        for (int textCount = Long.bitCount(flags & (FLAG_NAME | FLAG_COMMENT)); textCount > 0; ) {
            textCount -= readNumber(1) == 0 ? 1 : 0;
        }
        skipBytes((flags & FLAG_HEADER_CRC) == 0 ? 0 : 2);
        inflater.reset();
        checksum.reset();
        isInMember = true;
    }

    private void readTrailer() throws IOException {
        if (readNumber(4) != checksum.getValue() || (int) readNumber(4) != (int) inflater.getBytesWritten()) {
            throw new ZipException("gzip member " + memberCount + " has a wrong checksum or size");
        }
        isInMember = false;
    }

    private void skipBytes(long byteCount) throws IOException {
        for (long index = 0; index < byteCount; index++) {
            long _ = readNumber(1);
        }
    }

    private long readNumber(int byteCount) throws IOException {
        long number = 0;
        for (int index = 0; index < byteCount; index++) {
            requireInput();
            number |= (buffer.get() & 0xFFL) << (Byte.SIZE * index);
        }
        return number;
    }

    private void requireInput() throws IOException {
        if (!fillBuffer()) {
            throw new EOFException("gzip member " + memberCount + " is truncated");
        }
    }

    private boolean fillBuffer() throws IOException {
        if (!buffer.hasRemaining()) {
            buffer.clear().limit(Math.max(0, input.read(buffer.array())));
        }
        return buffer.hasRemaining();
    }
}
