package io.shardgate.bench.history;

import io.shardgate.protocol.ShardIds;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Reads a history once, from start to end, in constant memory. Every error names the file and the offset. */
public final class HistoryReader implements Closeable {
    private final Path path;
    private final DataInputStream input;
    private final byte[] block = new byte[HistoryFormat.MAX_BLOCK_BYTES];
    private final HistoryHeader header;
    private long blockOffset = Long.BYTES + Integer.BYTES;
    private long nextBlockOffset = blockOffset;

    public HistoryReader(Path path) throws IOException {
        this.path = path;
        if (!Files.isRegularFile(path)) {
            throw new IOException("history " + path + " does not exist or is not a regular file");
        }
        input = new DataInputStream(new BufferedInputStream(Files.newInputStream(path)));
        try {
            header = readHeader();
        } catch (IOException e) {
            input.close();
            throw e;
        }
    }

    public HistoryHeader getHeader() {
        return header;
    }

    /**
     * Visits every operation.
     *
     * @return false if the file ends early and {@code isTruncationAllowed} is set
     */
    public boolean readOperations(boolean isTruncationAllowed, Consumer<Operation> visitor) throws IOException {
        try {
            for (int length = readBlock(); length > 0; length = readBlock()) {
                ByteBuffer content = ByteBuffer.wrap(block, 0, length);
                for (long previousEndNanos = 0; content.hasRemaining(); ) {
                    Operation operation = decodeOperation(previousEndNanos, content);
                    previousEndNanos = operation.endNanos();
                    visitor.accept(operation);
                }
            }
        } catch (EOFException e) {
            if (isTruncationAllowed) {
                return false;
            }
            throw new IOException(
                    "history " + path + " is truncated at offset=" + blockOffset
                            + ": its generator did not finish, or the copy is incomplete;"
                            + " --allow-partial checks the operations before that offset",
                    e);
        }
        if (input.read() >= 0) {
            throw createMalformedError("data follows the end marker");
        }
        return true;
    }

    @Override
    public void close() throws IOException {
        input.close();
    }

    private HistoryHeader readHeader() throws IOException {
        try {
            if (input.readLong() != HistoryFormat.MAGIC) {
                throw new IOException(path + " is not a history file; record one with `bench --history FILE`");
            }
            int version = input.readInt();
            if (version < 1 || version > HistoryFormat.VERSION) {
                throw new IOException("history " + path + " has formatVersion=" + version + ", expected 1 to "
                        + HistoryFormat.VERSION);
            }
            int length = readBlock();
            return HistoryHeader.readHeader(new DataInputStream(new ByteArrayInputStream(block, 0, length)), version);
        } catch (EOFException e) {
            throw new IOException("history " + path + " is truncated: it ends inside its header", e);
        } catch (IllegalArgumentException e) {
            throw createMalformedError("invalid header: " + e.getMessage());
        }
    }

    private int readBlock() throws IOException {
        blockOffset = nextBlockOffset;
        int length = input.readInt();
        int checksum = input.readInt();
        if (length < 0 || length > block.length) {
            throw createMalformedError("block length=" + length + " must be between 0 and " + block.length);
        }
        input.readFully(block, 0, length);
        if (checksum != HistoryFormat.computeChecksum(block, length)) {
            throw createMalformedError("the block's checksum does not match");
        }
        nextBlockOffset += 2L * Integer.BYTES + length;
        return length;
    }

    private Operation decodeOperation(long previousEndNanos, ByteBuffer content) throws IOException {
        Operation operation;
        try {
            operation = HistoryFormat.decodeOperation(header.generatorIndex(), previousEndNanos, content);
        } catch (RuntimeException e) {
            throw createMalformedError("cannot decode an operation: " + e);
        }
        if (operation.shardId() < 0
                || ShardIds.getRootId(operation.shardId()) >= header.shardCount()
                || operation.playerId() < 0
                || operation.startNanos() > operation.endNanos()) {
            throw createMalformedError("invalid shard, player or times in " + operation);
        }
        return operation;
    }

    private IOException createMalformedError(String reason) {
        return new IOException(
                "history " + path + " is malformed in the block at offset=" + blockOffset + ": " + reason);
    }
}
