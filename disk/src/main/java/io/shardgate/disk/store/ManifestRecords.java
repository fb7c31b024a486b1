package io.shardgate.disk.store;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Verifies the record checksums of a RocksDB manifest, whose framing db/log_format.h describes. RocksDB's own reader
 * must not see a damaged manifest: it trusts a header before it has checked the checksum, so a wrong type makes it loop
 * forever, and a wrong length or a zeroed header makes it skip records without an error.
 */
final class ManifestRecords {
    private static final int BLOCK_BYTES = 32 << 10;
    private static final int SECTOR_BYTES = 512;
    private static final int LENGTH_OFFSET = 4;
    private static final int TYPE_OFFSET = 6;
    private static final int HEADER_BYTES = 7;

    /** A flush appends one record for each of up to four memtables and one more, of which one may span two blocks. */
    private static final int MAX_RECORDS_PER_APPEND = 6;

    private final Path path;
    private final byte[] content;
    private final ByteBuffer buffer;

    ManifestRecords(Path path, byte[] content) {
        this.path = path;
        this.content = content;
        buffer = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Throws unless the content consists of valid records. */
    void verifyRecords() throws DamagedFileException {
        int endOffset = skipValidRecords();
        if (endOffset < content.length) {
            throw createException(endOffset);
        }
    }

    /** Returns the end of the valid records. Throws unless a crash during an append explains the bytes after it. */
    int findValidEnd() throws DamagedFileException {
        int endOffset = skipValidRecords();
        if (!isTornAppend(endOffset)) {
            throw createException(endOffset);
        }
        return endOffset;
    }

    private int skipValidRecords() {
        int offset = 0;
        while (isValidRecord(offset)) {
            offset = getRecordEnd(offset);
            int remainingBlockBytes = Math.floorMod(-offset, BLOCK_BYTES);
            if (remainingBlockBytes < HEADER_BYTES) {
                offset += remainingBlockBytes;
            }
        }
        return Math.min(offset, content.length);
    }

    private boolean isValidRecord(int offset) {
        if (offset + HEADER_BYTES > content.length || getRecordEnd(offset) > getBlockEnd(offset)) {
            return false;
        }
        CRC32C checksum = new CRC32C();
        checksum.update(content, offset + TYPE_OFFSET, getRecordEnd(offset) - offset - TYPE_OFFSET);
        return hasChecksum(offset, checksum);
    }

    /** A crash cuts the file short, or leaves zeros in a sector while later records of the same append are stored. */
    private boolean isTornAppend(int offset) {
        if (offset + HEADER_BYTES > content.length) {
            return true;
        } else if (isValidWithOtherLength(offset)) {
            return false;
        }
        long laterRecordCount = IntStream.range(offset, content.length)
                .filter(this::isValidRecord)
                .limit(MAX_RECORDS_PER_APPEND)
                .count();
        return hasUnwrittenSector(offset)
                ? laterRecordCount < MAX_RECORDS_PER_APPEND
                : laterRecordCount == 0 && getRecordEnd(offset) > content.length;
    }

    private boolean hasUnwrittenSector(int offset) {
        for (int start = offset; start < Math.min(getRecordEnd(offset), content.length); ) {
            int end = Math.min(content.length, (start / SECTOR_BYTES + 1) * SECTOR_BYTES);
            if (IntStream.range(start, end).allMatch(i -> content[i] == 0)) {
                return true;
            }
            start = end;
        }
        return false;
    }

    private boolean isValidWithOtherLength(int offset) {
        CRC32C checksum = new CRC32C();
        for (int i = offset + TYPE_OFFSET; i < getBlockEnd(offset); i++) {
            checksum.update(content[i]);
            if (hasChecksum(offset, checksum)) {
                return true;
            }
        }
        return false;
    }

    /** RocksDB stores each checksum with the mask of util/crc32c.h. */
    private boolean hasChecksum(int offset, CRC32C checksum) {
        return buffer.getInt(offset) == Integer.rotateRight((int) checksum.getValue(), 15) + 0xa282ead8;
    }

    private int getRecordEnd(int offset) {
        return offset + HEADER_BYTES + Short.toUnsignedInt(buffer.getShort(offset + LENGTH_OFFSET));
    }

    private int getBlockEnd(int offset) {
        return Math.min(content.length, (offset / BLOCK_BYTES + 1) * BLOCK_BYTES);
    }

    private DamagedFileException createException(int offset) {
        return new DamagedFileException("manifest=" + path + " has an invalid record at offset=" + offset);
    }
}
