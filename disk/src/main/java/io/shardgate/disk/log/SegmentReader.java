package io.shardgate.disk.log;

import io.shardgate.disk.file.DirectIo;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Reads and validates the records of one segment file, on one thread. */
final class SegmentReader implements AutoCloseable {
    private final SegmentIo io;
    private final Path path;
    private final FileChannel channel;
    private final long fileBytes;
    private final Arena arena = Arena.ofConfined();
    private final ByteBuffer buffer;
    private final ByteBuffer header = ByteBuffer.allocate(LogRecord.HEADER_BYTES);
    private final CRC32C checksum = new CRC32C();
    private long bufferOffset;
    private BlockBackups.@Nullable Backup overlay;

    SegmentReader(SegmentIo io, Path path, int bufferBytes) throws IOException {
        this.io = io;
        this.path = path;
        channel = io.openFile(path, StandardOpenOption.READ);
        fileBytes = channel.size();
        buffer = DirectIo.allocateBuffer(arena, bufferBytes).limit(0);
    }

    /** Makes {@code backup} replace the bytes of the file. It must precede the first read. */
    void setOverlay(BlockBackups.Backup backup) {
        overlay = backup;
    }

    /** Copies the part of {@code bytes} that overlaps {@code blocks} before its position. Offsets are in one file. */
    static void overlayBytes(ByteBuffer blocks, long blocksOffset, byte[] bytes, long bytesOffset) {
        long fromOffset = Math.max(blocksOffset, bytesOffset);
        long toOffset = Math.min(blocksOffset + blocks.position(), bytesOffset + bytes.length);
        if (fromOffset < toOffset) {
            blocks.put((int) (fromOffset - blocksOffset), bytes, (int) (fromOffset - bytesOffset), (int)
                    (toOffset - fromOffset));
        }
    }

    /** Returns the record at {@code offset}, or null if no valid record starts there. */
    @Nullable
    LogRecord readRecord(long salt, long offset) throws IOException {
        if (!readBytes(offset, header.array()) || header.clear().getLong() != salt) {
            return null;
        }
        long index = header.getLong();
        long term = header.getLong();
        int number = header.getInt();
        int batchOffset = header.getInt();
        int lengthField = header.getInt();
        long payloadOffset = offset + LogRecord.HEADER_BYTES;
        if (lengthField > fileBytes - payloadOffset) {
            return null;
        }
        byte[] payload = new byte[Math.max(lengthField, 0)];
        if (!readBytes(payloadOffset, payload)) {
            return null;
        }
        checksum.reset();
        checksum.update(header.array(), 0, LogRecord.CHECKSUM_OFFSET);
        checksum.update(payload);
        if ((int) checksum.getValue() != header.getInt()) {
            return null;
        }
        return new LogRecord(LogRecord.decodeKind(lengthField), number, batchOffset, index, term, payload);
    }

    /** Returns the first aligned offset from {@code fromOffset} that holds {@code salt}, or -1. */
    long findSalt(long salt, long fromOffset) throws IOException {
        long offset = fromOffset;
        while (fillBuffer(offset)) {
            int limit = buffer.limit() - Long.BYTES;
            for (int i = (int) (offset - bufferOffset); i <= limit; i += LogRecord.ALIGNMENT_BYTES) {
                if (buffer.getLong(i) == salt) {
                    return bufferOffset + i;
                }
            }
            offset = bufferOffset + DirectIo.alignUp(buffer.limit());
        }
        return -1;
    }

    /** Fills {@code output} from {@code offset}. Returns false if the file ends before that. */
    boolean readBytes(long offset, byte[] output) throws IOException {
        int copiedBytes = 0;
        while (copiedBytes < output.length) {
            if (!fillBuffer(offset + copiedBytes)) {
                return false;
            }
            int position = (int) (offset + copiedBytes - bufferOffset);
            int byteCount = Math.min(output.length - copiedBytes, buffer.limit() - position);
            buffer.get(position, output, copiedBytes, byteCount);
            copiedBytes += byteCount;
        }
        return true;
    }

    @Override
    public void close() throws IOException {
        try (arena) {
            channel.close();
        }
    }

    /** Makes the buffer include the byte at {@code offset}. Returns false if the file ends before it. */
    private boolean fillBuffer(long offset) throws IOException {
        if (offset < bufferOffset || offset >= bufferOffset + buffer.limit()) {
            bufferOffset = DirectIo.alignDown(offset);
            io.readBlocks(channel, path, buffer.clear(), bufferOffset);
            if (overlay != null) {
                overlayBytes(buffer, bufferOffset, overlay.bytes(), overlay.offset());
            }
            buffer.flip();
        }
        return offset < bufferOffset + buffer.limit();
    }
}
