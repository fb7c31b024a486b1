package io.shardgate.disk.transfer;

import io.shardgate.core.codec.ChunkBuffers;
import io.shardgate.core.message.TransferMessage.CheckpointFile;
import io.shardgate.core.message.TransferMessage.ChunkRequest;
import io.shardgate.disk.file.DirectIo;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntToLongFunction;

/** The files of a checkpoint that this node has created or is receiving. {@code availableBytes} maps a file's index to its readable prefix. */
record ServedFiles(Path directory, List<CheckpointFile> files, IntToLongFunction availableBytes, RelayCache cache) {
    boolean hasFile(int fileIndex) {
        return fileIndex >= 0 && fileIndex < files.size();
    }

    Path getPath(int fileIndex) {
        return directory.resolve(files.get(fileIndex).name());
    }

    boolean isValidRange(ChunkRequest request) {
        return hasFile(request.fileIndex())
                && request.byteCount() > 0
                && request.byteCount() <= ChunkBuffers.CAPACITY_BYTES
                && request.offset() >= 0
                && request.offset() == DirectIo.alignDown(request.offset())
                && request.offset() <= files.get(request.fileIndex()).byteCount() - request.byteCount();
    }

    boolean isAvailable(ChunkRequest request) {
        return request.offset() + request.byteCount() <= availableBytes.applyAsLong(request.fileIndex());
    }
}
