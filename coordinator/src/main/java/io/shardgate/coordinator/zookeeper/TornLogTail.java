package io.shardgate.coordinator.zookeeper;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.Adler32;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.Util;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes what a power loss left of the last unsynced write. Sectors reach the disk in any order, and ZooKeeper fails on a
 * record without its middle, or a log without its header, as it does on damage.
 */
final class TornLogTail {
    private static final Logger LOGGER = LoggerFactory.getLogger(TornLogTail.class);
    private static final int FILE_HEADER_BYTES = 16;

    // A record is a checksum, a length, the transaction and an end marker.
    private static final int RECORD_HEADER_BYTES = Long.BYTES + Integer.BYTES;
    private static final int ZXID_OFFSET = 12;
    private static final byte END_MARKER = 'B';

    private TornLogTail() {}

    /** Changes nothing if the invalid part may hold a transaction up to {@code durableZxid}. */
    static void removeTail(Path databaseDirectory, long durableZxid) throws IOException {
        List<File> logs = DurableSnapshotLog.listNewestFirst(databaseDirectory, "log");
        if (logs.isEmpty()) {
            return;
        }
        Path file = logs.getFirst().toPath();
        ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
        long nextZxid = Util.getZxidFromName(logs.getFirst().getName(), "log");
        int offset = FILE_HEADER_BYTES;
        if (content.limit() >= FILE_HEADER_BYTES && content.getInt(0) == FileTxnLog.TXNLOG_MAGIC) {
            while (isValidRecord(content, offset)) {
                nextZxid = content.getLong(offset + RECORD_HEADER_BYTES + ZXID_OFFSET) + 1;
                offset += RECORD_HEADER_BYTES + content.getInt(offset + Long.BYTES) + 1;
            }
        }
        if (nextZxid <= durableZxid) {
            return;
        }
        if (offset == FILE_HEADER_BYTES) {
            Files.delete(file);
        } else if (IntStream.range(offset, content.limit()).anyMatch(index -> content.get(index) != 0)) {
            LOGGER.info("Removing an incomplete write at offset={} of file={}", offset, file);
            try (RandomAccessFile log = new RandomAccessFile(file.toFile(), "rw")) {
                log.setLength(offset);
            }
        }
    }

    private static boolean isValidRecord(ByteBuffer content, int offset) {
        int start = offset + RECORD_HEADER_BYTES;
        int length = start > content.limit() ? 0 : content.getInt(offset + Long.BYTES);
        if (length < ZXID_OFFSET + Long.BYTES || length >= content.limit() - start) {
            return false;
        }
        Adler32 checksum = new Adler32();
        checksum.update(content.slice(start, length));
        return checksum.getValue() == content.getLong(offset) && content.get(start + length) == END_MARKER;
    }
}
