package io.shardgate.disk.transfer;

import io.shardgate.core.codec.ChunkBuffers;
import io.shardgate.core.message.TransferMessage.ChunkReply;
import io.shardgate.core.message.TransferMessage.ChunkRequest;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The chunks that a relay has written and not yet sent on. Only a receiver that is further behind makes the relay read
 * its disk.
 */
final class RelayCache {
    /** The chunks are in direct memory, like those of the fetcher's window. */
    private static final int MAX_CHUNK_COUNT = ChunkFetcher.MAX_WINDOW_CHUNKS;

    private record Range(int fileIndex, long offset, int byteCount) {}

    private record Chunk(ByteBuffer data, int checksum) {}

    private final LinkedHashMap<Range, Chunk> chunks = new LinkedHashMap<>();
    private boolean isEnabled;

    /** Runs at a receiver's request, so that the last member of a chain and a rebuild retain nothing. */
    void enableCache() {
        isEnabled = true;
    }

    /** Takes ownership of the buffer of {@code chunk}. */
    void addChunk(ChunkReply chunk) {
        if (!isEnabled) {
            ChunkBuffers.releaseBuffer(chunk.data());
            return;
        }
        chunks.put(
                new Range(chunk.fileIndex(), chunk.offset(), chunk.data().remaining()),
                new Chunk(chunk.data(), chunk.checksum()));
        if (chunks.size() > MAX_CHUNK_COUNT) {
            releaseOldestChunk();
        }
    }

    /** Returns the reply to {@code request}, whose buffer the caller must release, or null if it is not cached. */
    @Nullable
    ChunkReply removeChunk(ChunkRequest request) {
        Chunk chunk = chunks.remove(new Range(request.fileIndex(), request.offset(), request.byteCount()));
        return chunk == null
                ? null
                : new ChunkReply(request.copyId(), request.fileIndex(), request.offset(), chunk.data, chunk.checksum);
    }

    void releaseChunks() {
        while (!chunks.isEmpty()) {
            releaseOldestChunk();
        }
    }

    private void releaseOldestChunk() {
        ChunkBuffers.releaseBuffer(chunks.pollFirstEntry().getValue().data);
    }
}
