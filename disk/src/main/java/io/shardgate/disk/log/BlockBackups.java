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
 * Copies of the log's last blocks. A write to a segment rewrites its last partial block, and a device that loses power
 * meanwhile may damage the synced records in it. Copies alternate between two slots, so the newest durable one is never
 * overwritten.
 */
final class BlockBackups implements AutoCloseable {
    static final String FILE_NAME = "last-blocks";

    private static final int MAGIC = 0x5347424b; // "SGBK"
    private static final FileEnvelope ENVELOPE = new FileEnvelope(MAGIC, 1);
    private static final int SLOT_COUNT = 2;
    private static final int SLOT_OVERHEAD_BYTES = Integer.BYTES + FileEnvelope.OVERHEAD_BYTES + 2 * Long.BYTES;

    /** Earlier releases read this as a slot of an unknown version, and stop before they discard a batch. */
    private static final byte[] BATCH_LAYOUT_HEADER = ByteBuffer.allocate(Integer.BYTES + FileEnvelope.OVERHEAD_BYTES)
            .putInt(FileEnvelope.OVERHEAD_BYTES)
            .put(new FileEnvelope(MAGIC, 2).encodeContent(new byte[0]))
            .array();

    private enum Layout {
        /** A slot holds one partial block, which the segment has too. */
        BLOCK(0, 2 * DirectIo.BLOCK_BYTES),
        /** From format level 6: a slot may also hold a batch that the segment lacks. */
        BATCH(DirectIo.BLOCK_BYTES, 128 << 10);

        final int headerBytes;
        final int slotBytes;

        Layout(int headerBytes, int slotBytes) {
            this.headerBytes = headerBytes;
            this.slotBytes = slotBytes;
        }

        int getSlotOffset(int slot) {
            return headerBytes + slot * slotBytes;
        }

        int getFileBytes() {
            return getSlotOffset(SLOT_COUNT);
        }
    }

    /** The bytes from the block boundary {@code offset}, in the segment with {@code salt}. */
    record Backup(long salt, long offset, byte[] bytes) {
        long getEndOffset() {
            return offset + bytes.length;
        }
    }

    private final SegmentIo io;
    private final Path path;
    private final ByteBuffer buffer = DirectIo.allocateBuffer(Arena.ofAuto(), Layout.BATCH.slotBytes);
    private final int[] usedBytesBySlot = new int[SLOT_COUNT];
    private Layout layout;
    private @Nullable FileChannel channel;
    private int nextSlot;

    BlockBackups(SegmentIo io, Path directory) throws IOException {
        this.io = io;
        this.path = directory.resolve(FILE_NAME);
        this.layout = detectLayout();
        Arrays.fill(usedBytesBySlot, layout.slotBytes);
    }

    boolean isFileComplete() throws IOException {
        return DurableFiles.isPresent(path) && Files.size(path) == layout.getFileBytes();
    }

    boolean canHoldBatches() {
        return layout == Layout.BATCH;
    }

    int getMaxBackupBytes() {
        return layout.slotBytes - SLOT_OVERHEAD_BYTES;
    }

    /** Writes the bytes that {@code segments} lack, and that have a copy. */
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
        if (!isFileComplete()) {
            replaceFile(layout, backup);
            return;
        }
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
            writeBackup(backup);
        }
        syncBackups();
    }

    /** Like {@link #resetBackups}, and makes {@link #canHoldBatches} true for this and every later process. */
    void enlargeSlots(Backup backup) throws IOException {
        replaceFile(Layout.BATCH, backup);
    }

    static int getMaxFileBytes() {
        return Layout.BATCH.getFileBytes();
    }

    void writeBackup(Backup backup) throws IOException {
        putBackup(buffer.clear(), backup);
        // Zeros replace the rest of every earlier copy, which may hold values that have been erased since.
        int usedBytes = (int) DirectIo.alignUp(buffer.position());
        buffer.limit(Math.max(usedBytes, usedBytesBySlot[nextSlot]));
        MemorySegment.ofBuffer(buffer).fill((byte) 0);
        usedBytesBySlot[nextSlot] = usedBytes;
        buffer.rewind();
        io.writeBlocks(getChannel(), buffer, layout.getSlotOffset(nextSlot));
        nextSlot = (nextSlot + 1) % SLOT_COUNT;
    }

    void syncBackups() throws IOException {
        io.syncFile(getChannel());
    }

    List<Backup> readBackups() throws IOException {
        List<Backup> backups = new ArrayList<>();
        if (DurableFiles.isPresent(path)) {
            try (SegmentReader reader = new SegmentReader(io, path, layout.slotBytes)) {
                byte[] content = new byte[layout.slotBytes];
                for (int slot = 0; slot < SLOT_COUNT && reader.readBytes(layout.getSlotOffset(slot), content); slot++) {
                    decodeSlot(content).ifPresent(backups::add);
                }
            }
        }
        return backups;
    }

    @Override
    public void close() throws IOException {
        if (channel != null) {
            channel.close();
            channel = null;
        }
    }

    /** Either the size or the header identifies the layout, so damage to one of them hides no batch. */
    private Layout detectLayout() throws IOException {
        if (!DurableFiles.isPresent(path)) {
            return Layout.BLOCK;
        }
        long fileBytes = Files.size(path);
        if (fileBytes == Layout.BATCH.getFileBytes()) {
            return Layout.BATCH;
        }
        try (SegmentReader reader = new SegmentReader(io, path, DirectIo.BLOCK_BYTES)) {
            byte[] header = new byte[BATCH_LAYOUT_HEADER.length];
            if (reader.readBytes(0, header) && Arrays.equals(header, BATCH_LAYOUT_HEADER)) {
                throw new CorruptionException(
                        "file=" + path + " has fileBytes=" + fileBytes + ", expected " + Layout.BATCH.getFileBytes());
            }
        }
        return Layout.BLOCK;
    }

    private void replaceFile(Layout newLayout, Backup backup) throws IOException {
        close();
        ByteBuffer content = ByteBuffer.allocate(newLayout.getFileBytes());
        if (newLayout == Layout.BATCH) {
            content.put(BATCH_LAYOUT_HEADER);
        }
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
            putBackup(content.position(newLayout.getSlotOffset(slot)), backup);
            usedBytesBySlot[slot] = (int) DirectIo.alignUp(SLOT_OVERHEAD_BYTES + (long) backup.bytes().length);
        }
        DurableFiles.replaceFile(path, content.array());
        layout = newLayout;
    }

    private static void putBackup(ByteBuffer output, Backup backup) {
        byte[] encoded = ENVELOPE.encodeContent(ByteBuffer.allocate(2 * Long.BYTES + backup.bytes().length)
                .putLong(backup.salt())
                .putLong(backup.offset())
                .put(backup.bytes())
                .array());
        output.putInt(encoded.length).put(encoded);
    }

    private FileChannel getChannel() throws IOException {
        if (channel == null) {
            channel = io.openFile(path, StandardOpenOption.WRITE);
        }
        return channel;
    }

    /** Returns no backup for a slot that is unused, or whose write was torn. */
    private Optional<Backup> decodeSlot(byte[] slot) throws IOException {
        int byteCount = Math.clamp(ByteBuffer.wrap(slot).getInt(), 0, slot.length - Integer.BYTES);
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
        byte[] blocks = new byte[(int) DirectIo.alignUp(backup.bytes().length)];
        try (SegmentReader reader = new SegmentReader(io, segment.path(), SegmentScan.BUFFER_BYTES)) {
            boolean _ = reader.readBytes(backup.offset(), blocks);
            int mismatchIndex =
                    Arrays.mismatch(blocks, 0, backup.bytes().length, backup.bytes(), 0, backup.bytes().length);
            // Valid records that differ come from an earlier release, which does not update the copies.
            if (mismatchIndex < 0 || backup.offset() + mismatchIndex < findValidEnd(reader, segment)) {
                return;
            }
        }
        // A killed process may have left the copy in the device's cache, and the next write may damage the block.
        io.syncPath(path);
        io.restoreBlock(
                segment.path(),
                buffer.clear().put(blocks).put(0, backup.bytes()).flip(),
                backup.offset());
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
