package io.shardgate.disk.log;

import io.shardgate.core.disk.CorruptionException;
import io.shardgate.core.file.DurableFiles;
import io.shardgate.core.file.FileEnvelope;
import io.shardgate.disk.file.DirectIo;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Copies of the log's last partial block. The next batch rewrites that block, and a device that loses power meanwhile may damage
 * the synced records in it. Batches alternate between two slots, so a block and its copy are never written together.
 */
final class BlockBackups implements AutoCloseable {
    static final String FILE_NAME = "last-blocks";

    private static final FileEnvelope ENVELOPE = new FileEnvelope(0x5347424b, 1); // "SGBK"
    private static final int SLOT_COUNT = 2;
    private static final int SLOT_BYTES = 2 * DirectIo.BLOCK_BYTES;
    static final int FILE_BYTES = SLOT_COUNT * SLOT_BYTES;

    /** The first bytes of the block at {@code offset}, in the segment with {@code salt}. */
    record Backup(long salt, long offset, byte[] bytes) {
        long getEndOffset() {
            return offset + bytes.length;
        }
    }

    private final SegmentIo io;
    private final Path path;
    private final ByteBuffer buffer = DirectIo.allocateBuffer(Arena.ofAuto(), SLOT_BYTES);
    private final int[] usedBytesBySlot = {SLOT_BYTES, SLOT_BYTES};
    private @Nullable FileChannel channel;
    private int nextSlot;

    BlockBackups(SegmentIo io, Segment segment) {
        this.io = io;
        this.path = segment.path().resolveSibling(FILE_NAME);
    }

    /** Restores the damaged bytes of {@code segments} that have a copy. */
    void restoreBlocks(List<Segment> segments) throws IOException {
        for (Backup backup : readBackups()) {
            for (Segment segment : segments) {
                if (segment.salt() == backup.salt()) {
                    restoreBlock(segment, backup);
                }
            }
        }
    }

    /** Durably replaces both copies, because one may be of a torn batch. The block of {@code backup} must be durable. */
    void resetBackups(Backup backup) throws IOException {
        if (!DurableFiles.isPresent(path) || Files.size(path) != FILE_BYTES) {
            DurableFiles.replaceFile(path, new byte[FILE_BYTES]);
        }
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
            writeBackup(backup);
        }
        io.syncFile(getChannel());
    }

    /** The caller must then sync the segment. That flushes the device's cache, and with it a direct write to these allocated blocks. */
    void writeBackup(Backup backup) throws IOException {
        byte[] encoded = ENVELOPE.encodeContent(ByteBuffer.allocate(2 * Long.BYTES + backup.bytes().length)
                .putLong(backup.salt())
                .putLong(backup.offset())
                .put(backup.bytes())
                .array());
        buffer.clear().putInt(encoded.length).put(encoded);
        // Zeros replace the rest of every earlier copy, which may hold values that have been erased since.
        int usedBytes = (int) DirectIo.alignUp(buffer.position());
        buffer.limit(Math.max(usedBytes, usedBytesBySlot[nextSlot]));
        MemorySegment.ofBuffer(buffer).fill((byte) 0);
        usedBytesBySlot[nextSlot] = usedBytes;
        buffer.rewind();
        io.writeBlocks(getChannel(), buffer, (long) nextSlot * SLOT_BYTES);
        nextSlot = (nextSlot + 1) % SLOT_COUNT;
        if (!io.isDirect()) {
            io.syncFile(getChannel());
        }
    }

    @Override
    public void close() throws IOException {
        if (channel != null) {
            channel.close();
            channel = null;
        }
    }

    private FileChannel getChannel() throws IOException {
        if (channel == null) {
            channel = io.openFile(path, StandardOpenOption.WRITE);
        }
        return channel;
    }

    List<Backup> readBackups() throws IOException {
        List<Backup> backups = new ArrayList<>();
        if (DurableFiles.isPresent(path)) {
            try (SegmentReader reader = new SegmentReader(io, path, SLOT_BYTES)) {
                byte[] content = new byte[SLOT_BYTES];
                for (int slot = 0; slot < SLOT_COUNT && reader.readBytes((long) slot * SLOT_BYTES, content); slot++) {
                    decodeSlot(content).ifPresent(backups::add);
                }
            }
        }
        return backups;
    }

    /** Returns no backup for a slot that is unused, or whose write was torn. */
    private Optional<Backup> decodeSlot(byte[] slot) throws IOException {
        int byteCount = Math.clamp(ByteBuffer.wrap(slot).getInt(), 0, SLOT_BYTES - Integer.BYTES);
        try {
            byte[] content =
                    ENVELOPE.decodeContent(Arrays.copyOfRange(slot, Integer.BYTES, Integer.BYTES + byteCount), path);
            ByteBuffer header = ByteBuffer.wrap(content);
            return Optional.of(new Backup(
                    header.getLong(),
                    header.getLong(),
                    Arrays.copyOfRange(content, header.position(), content.length)));
        } catch (CorruptionException e) {
            return Optional.empty();
        }
    }

    private void restoreBlock(Segment segment, Backup backup) throws IOException {
        byte[] block = new byte[DirectIo.BLOCK_BYTES];
        try (SegmentReader reader = new SegmentReader(io, segment.path(), SegmentScan.BUFFER_BYTES)) {
            boolean _ = reader.readBytes(backup.offset(), block);
            int mismatchIndex = Arrays.mismatch(block, backup.bytes());
            // Valid records that differ come from an earlier release, which does not update the copies.
            if (mismatchIndex == backup.bytes().length
                    || backup.offset() + mismatchIndex < findValidEnd(reader, segment)) {
                return;
            }
        }
        io.restoreBlock(
                segment.path(), buffer.clear().put(block).put(0, backup.bytes()).flip(), backup.offset());
    }

    /** Returns the end of the last valid payload. No checksum covers the padding after it. */
    private static long findValidEnd(SegmentReader reader, Segment segment) throws IOException {
        long offset = Segment.FIRST_RECORD_OFFSET;
        long endOffset = offset;
        for (LogRecord record; (record = reader.readRecord(segment.salt(), offset)) != null; ) {
            endOffset = offset + LogRecord.HEADER_BYTES + record.payload().length;
            offset += LogRecord.getEncodedBytes(record.payload().length);
        }
        return endOffset;
    }
}
