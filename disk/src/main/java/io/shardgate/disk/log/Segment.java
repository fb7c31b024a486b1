package io.shardgate.disk.log;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.file.FileEnvelope;
import io.shardgate.disk.file.DirectIo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * A log file. Its first block holds only the header, and is never written while the file is part of the log.
 *
 * @param salt a random value that starts each record, which distinguishes the records from those of the file's earlier
 *     uses and from the content of entries
 * @param capacityBytes the size of the file before any record was written
 */
record Segment(Path path, long number, long salt, long capacityBytes) {
    static final int FIRST_RECORD_OFFSET = DirectIo.BLOCK_BYTES;

    /** No record ends after this offset, because a record stores the offset of its batch in 32 bits. */
    static final int MAX_END_OFFSET = Integer.MAX_VALUE;

    static final int HEADER_BYTES = FileEnvelope.OVERHEAD_BYTES + 3 * Long.BYTES;

    private static final FileEnvelope ENVELOPE = new FileEnvelope(0x53474c47, 1); // "SGLG"

    static Segment decodeHeader(byte[] header, Path path) throws IOException {
        ByteBuffer content = ByteBuffer.wrap(ENVELOPE.decodeContent(header, path));
        return new Segment(path, content.getLong(), content.getLong(), content.getLong());
    }

    Path getDirectory() {
        return requireNonNull(path.getParent());
    }

    byte[] encodeHeader() {
        return ENVELOPE.encodeContent(ByteBuffer.allocate(3 * Long.BYTES)
                .putLong(number)
                .putLong(salt)
                .putLong(capacityBytes)
                .array());
    }
}
