package io.shardgate.core.message;

import io.shardgate.core.codec.Tag;
import java.nio.ByteBuffer;
import java.util.List;

/** Messages that copy checkpoint files, on connections of their own. The receiver pulls, and chooses the copy ID. */
public sealed interface TransferMessage extends Message {
    long copyId();

    @Tag(140)
    record FileListRequest(@Tag(1) long copyId, @Tag(2) String checkpointId) implements TransferMessage {}

    @Tag(141)
    record FileListReply(@Tag(1) long copyId, @Tag(2) List<CheckpointFile> files) implements TransferMessage {}

    /** {@code fileIndex} is a position in the file list. Replies may come in any order. */
    @Tag(142)
    record ChunkRequest(
            @Tag(1) long copyId,
            @Tag(2) String checkpointId,
            @Tag(3) int fileIndex,
            @Tag(4) long offset,
            @Tag(5) int byteCount)
            implements TransferMessage {}

    /** {@code checksum} is the CRC32C of {@code data}. That is a pooled buffer, which the transport copies within the send call. */
    @Tag(143)
    record ChunkReply(
            @Tag(1) long copyId,
            @Tag(2) int fileIndex,
            @Tag(3) long offset,
            @Tag(4) ByteBuffer data,
            @Tag(5) int checksum)
            implements TransferMessage {}

    /** Source to receiver: a request cannot be served. */
    @Tag(144)
    record TransferRefusal(@Tag(1) long copyId, @Tag(2) String reason) implements TransferMessage {}

    /** Receiver to source: a file arrived intact but fails its verification, so the source verifies its own. */
    @Tag(145)
    record CorruptFileReport(
            @Tag(1) long copyId,
            @Tag(2) String checkpointId,
            @Tag(3) int fileIndex) implements TransferMessage {}

    /**
     * {@code checksum} is the CRC32C that RocksDB computed while it wrote a table file. A file with {@link #NO_CHECKSUM}
     * is verified by the checksums inside it.
     */
    record CheckpointFile(
            @Tag(1) String name,
            @Tag(2) long byteCount,
            @Tag(3) int checksum) {
        public static final int NO_CHECKSUM = 0;

        public boolean isTable() {
            return name.endsWith(".sst");
        }

        public boolean hasChecksum() {
            return checksum != NO_CHECKSUM;
        }
    }
}
