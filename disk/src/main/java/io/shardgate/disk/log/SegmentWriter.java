package io.shardgate.disk.log;

import static java.util.Objects.requireNonNull;

import io.shardgate.disk.file.DirectIo;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Appends batches of records to a segment. A write begins with the existing bytes of the last partial block and pads
 * its own last block with zeros, so the kernel never has to read a block in order to write it.
 *
 * <p>A block with synced records is rewritten only while {@link BlockBackups} has a durable copy of them. Small batches
 * go alternately to a copy and to the segment, so each needs one write. See journal/log-format.md.
 */
final class SegmentWriter implements AutoCloseable {
    private static final int BUFFER_BYTES = 512 << 10;
    private static final byte[] ZEROS = new byte[DirectIo.BLOCK_BYTES];

    /** Above this size, a second write of one block costs less than writing every other batch twice. */
    private static final int MAX_SINGLE_WRITE_BATCH_BYTES = 32 << 10;

    private enum Destination {
        /** The next write to the segment includes this batch. */
        BACKUP,
        /** Leaves the last partial block without a copy. */
        SEGMENT,
        /** The segment gets the batch, and a copy gets its last partial block. */
        BOTH
    }

    private final SegmentIo io;
    private final BlockBackups backups;
    private final ByteBuffer buffer = DirectIo.allocateBuffer(Arena.ofAuto(), BUFFER_BYTES);
    private final ByteBuffer header = ByteBuffer.allocate(LogRecord.HEADER_BYTES);
    private final CRC32C checksum = new CRC32C();
    private @Nullable FileChannel channel;
    private Segment segment;
    private long bufferOffset;
    private int batchOffset;
    private int nextRecordNumber;
    private Destination destination = Destination.BOTH;

    /** Whether a durable copy has the synced records in the buffer. */
    private boolean hasBackup = true;

    private volatile BlockBackups.@Nullable Backup unwrittenBytes;

    /** Continues {@code segment} at {@code endOffset}. This or an earlier writer must first call {@link #eraseTail}. */
    SegmentWriter(SegmentIo io, Segment segment, long endOffset, int nextRecordNumber) throws IOException {
        this.io = io;
        this.backups = new BlockBackups(io, segment.getDirectory());
        this.segment = segment;
        this.nextRecordNumber = nextRecordNumber;
        bufferOffset = DirectIo.alignDown(endOffset);
        batchOffset = Math.toIntExact(endOffset);
        byte[] partialBlock = new byte[(int) (endOffset - bufferOffset)];
        try (SegmentReader reader = new SegmentReader(io, segment.path(), DirectIo.BLOCK_BYTES)) {
            // Only the padding of the last record can be beyond the end of the file.
            boolean _ = reader.readBytes(bufferOffset, partialBlock);
        }
        buffer.put(partialBlock);
    }

    Segment getSegment() {
        return segment;
    }

    int getNextRecordNumber() {
        return nextRecordNumber;
    }

    long getEndOffset() {
        return bufferOffset + buffer.position();
    }

    /** Returns bytes that include the synced records which the segment lacks, or null. Callable from any thread. */
    BlockBackups.@Nullable Backup findUnwrittenBytes() {
        return unwrittenBytes;
    }

    boolean usesSingleWrites() {
        return backups.canHoldBatches();
    }

    /** No batch may be in progress. */
    void enableSingleWrites() throws IOException {
        backups.enlargeSlots(copyPartialBlock());
    }

    /** Continues in an empty segment. No batch may be in progress. */
    void switchSegment(Segment nextSegment) throws IOException {
        if (unwrittenBytes != null) {
            syncSegment(false);
        }
        close();
        hasBackup = true;
        segment = nextSegment;
        bufferOffset = Segment.FIRST_RECORD_OFFSET;
        batchOffset = Segment.FIRST_RECORD_OFFSET;
        buffer.clear();
    }

    /** Precedes the records of a batch, which take {@code batchBytes}. */
    void beginBatch(long batchBytes) throws IOException {
        if (!hasBackup) {
            if (buffer.position() + batchBytes <= backups.getMaxBackupBytes()
                    && getEndOffset() + batchBytes <= segment.capacityBytes()) {
                destination = Destination.BACKUP;
                return;
            }
            backups.writeBackup(copyPartialBlock());
            backups.syncBackups();
        }
        // The copy of a segment's first batch shows an inspection that the segment exists.
        boolean isSingleWrite = usesSingleWrites()
                && batchBytes <= MAX_SINGLE_WRITE_BATCH_BYTES
                && getEndOffset() > Segment.FIRST_RECORD_OFFSET;
        destination = isSingleWrite ? Destination.SEGMENT : Destination.BOTH;
    }

    void addRecord(LogRecord.Kind kind, long index, long term, byte[] payload) throws IOException {
        header.clear()
                .putLong(segment.salt())
                .putLong(index)
                .putLong(term)
                .putInt(nextRecordNumber++)
                .putInt(batchOffset)
                .putInt(LogRecord.encodeLength(kind, payload.length));
        checksum.reset();
        checksum.update(header.array(), 0, LogRecord.CHECKSUM_OFFSET);
        checksum.update(payload);
        header.putInt((int) checksum.getValue());
        addBytes(header.array(), LogRecord.HEADER_BYTES);
        addBytes(payload, payload.length);
        addBytes(ZEROS, -payload.length & (LogRecord.ALIGNMENT_BYTES - 1));
    }

    /** Makes the added records durable. */
    void syncBatch() throws IOException {
        batchOffset = Math.toIntExact(getEndOffset());
        if (destination == Destination.BACKUP) {
            BlockBackups.Backup backup = copyBuffer(0);
            backups.writeBackup(backup);
            backups.syncBackups();
            unwrittenBytes = backup;
        } else {
            syncSegment(destination == Destination.BOTH);
        }
        hasBackup = destination != Destination.SEGMENT;
    }

    /**
     * Overwrites the bytes from the end offset to {@code toOffset} with zeros, and makes the segment durable. The last
     * partial block is always written, in case a failed sync of an earlier process left it only in a cache.
     */
    void eraseTail(long toOffset) throws IOException {
        if (!io.isDirect()) {
            rewriteCachedBlocks();
        }
        io.syncFile(getChannel());
        backups.resetBackups(copyPartialBlock());
        try (Arena arena = Arena.ofConfined()) {
            ByteBuffer zeros = DirectIo.allocateBuffer(arena, BUFFER_BYTES);
            for (long offset = DirectIo.alignUp(getEndOffset()); offset < toOffset; offset += BUFFER_BYTES) {
                int byteCount = (int) Math.min(BUFFER_BYTES, DirectIo.alignUp(toOffset - offset));
                io.writeBlocks(getChannel(), zeros.clear().limit(byteCount), offset);
            }
        }
        syncSegment(true);
    }

    @Override
    public void close() throws IOException {
        backups.close();
        if (channel != null) {
            channel.close();
            channel = null;
        }
    }

    /** After a failed writeback, Linux keeps the pages in its cache but marks them clean, so no later sync writes them. */
    private void rewriteCachedBlocks() throws IOException {
        try (SegmentReader reader = new SegmentReader(io, segment.path(), BUFFER_BYTES)) {
            for (long offset = Segment.FIRST_RECORD_OFFSET; offset < bufferOffset; offset += BUFFER_BYTES) {
                byte[] blocks = new byte[(int) Math.min(BUFFER_BYTES, bufferOffset - offset)];
                boolean _ = reader.readBytes(offset, blocks);
                io.writeBlocks(getChannel(), ByteBuffer.wrap(blocks), offset);
            }
        }
    }

    private void syncSegment(boolean writesBackup) throws IOException {
        int endPosition = buffer.position();
        if (writesBackup) {
            backups.writeBackup(copyPartialBlock());
            // The segment's sync flushes the device's cache, and with it a direct write to the allocated slot.
            if (!io.isDirect()) {
                backups.syncBackups();
            }
        }
        writeBuffer();
        io.syncFile(getChannel());
        unwrittenBytes = null;
        int partialBlockPosition = (int) DirectIo.alignDown(endPosition);
        buffer.limit(endPosition).position(partialBlockPosition).compact();
        bufferOffset += partialBlockPosition;
    }

    private BlockBackups.Backup copyPartialBlock() {
        return copyBuffer((int) DirectIo.alignDown(buffer.position()));
    }

    private BlockBackups.Backup copyBuffer(int blockPosition) {
        byte[] bytes = new byte[buffer.position() - blockPosition];
        buffer.get(blockPosition, bytes);
        return new BlockBackups.Backup(segment.salt(), bufferOffset + blockPosition, bytes);
    }

    private FileChannel getChannel() throws IOException {
        if (channel == null) {
            channel = io.openFile(segment.path(), StandardOpenOption.WRITE);
        }
        return requireNonNull(channel);
    }

    private void addBytes(byte[] bytes, int length) throws IOException {
        int copiedBytes = 0;
        while (copiedBytes < length) {
            if (!buffer.hasRemaining()) {
                writeBuffer();
                bufferOffset += BUFFER_BYTES;
                buffer.clear();
            }
            int byteCount = Math.min(length - copiedBytes, buffer.remaining());
            buffer.put(bytes, copiedBytes, byteCount);
            copiedBytes += byteCount;
        }
    }

    private void writeBuffer() throws IOException {
        buffer.put(ZEROS, 0, -buffer.position() & (DirectIo.BLOCK_BYTES - 1));
        io.writeBlocks(getChannel(), buffer.flip(), bufferOffset);
    }
}
