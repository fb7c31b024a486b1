package io.shardgate.disk.transfer;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.file.DurableFiles;
import io.shardgate.core.message.TransferMessage.CheckpointFile;
import io.shardgate.disk.file.DirectIo;
import io.shardgate.disk.file.FileAllocator;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The directory of a copy and of the copies that resume it. It writes past the page cache, so that a log sync never waits behind
 * dirty pages, and no cached table is evicted. All calls run on one serial lane.
 */
final class CopyWriter {
    private final Path directory;
    private final TransferFiles storage;
    private final Map<CheckpointFile, ReceivedFile> filesByDescription = new HashMap<>();
    private String checkpointId = "";
    private @Nullable FileChannel channel;

    CopyWriter(Path directory, TransferFiles storage) {
        this.directory = directory;
        this.storage = storage;
    }

    Path getDirectory() {
        return directory;
    }

    /** Deletes what the checkpoint with the files {@code descriptions} cannot use, and returns the progress of each file. */
    List<ReceivedFile> prepareFiles(String newCheckpointId, List<CheckpointFile> descriptions) throws IOException {
        closeChannel();
        Files.createDirectories(directory);
        Set<CheckpointFile> neededFiles = Set.copyOf(descriptions);
        for (ReceivedFile file : List.copyOf(filesByDescription.values())) {
            CheckpointFile description = file.description;
            boolean hasSameContent = neededFiles.contains(description)
                    && (description.hasChecksum() || newCheckpointId.equals(checkpointId));
            if (!hasSameContent || !description.isTable() || file.isRejected) {
                file.isRejected = true;
                storage.deleter().deleteIfExists(directory.resolve(description.name()));
                filesByDescription.remove(description);
            }
        }
        checkpointId = newCheckpointId;
        List<CheckpointFile> newFiles = descriptions.stream()
                .filter(description -> !filesByDescription.containsKey(description))
                .toList();
        Set<CheckpointFile> adoptedFiles = storage.interruptedCopies().moveFiles(newFiles, directory);
        for (CheckpointFile description : newFiles) {
            ReceivedFile file = new ReceivedFile(description);
            file.writtenBytes = adoptedFiles.contains(description) ? description.byteCount() : 0;
            filesByDescription.put(description, file);
        }
        return descriptions.stream()
                .map(description -> requireNonNull(filesByDescription.get(description)))
                .toList();
    }

    /** Appends {@code data}, an aligned buffer, and consumes none of it. The file is durable after its last chunk, but its name is not. */
    void writeChunk(ReceivedFile file, ByteBuffer data) throws IOException {
        long offset = file.writtenBytes;
        long endOffset = offset + data.remaining();
        try {
            FileChannel output = channel != null ? channel : openFile(file);
            channel = output;
            DurableFiles.writeFully(output, data.duplicate().limit((int) DirectIo.alignUp(data.limit())), offset);
            if (endOffset == file.description.byteCount()) {
                output.truncate(endOffset);
                output.force(false);
                closeChannel();
            }
        } catch (IOException e) {
            file.isRejected = true;
            throw e;
        }
        file.writtenBytes = endOffset;
    }

    void deleteFiles() throws IOException {
        closeChannel();
        storage.deleter().deleteIfExists(directory);
    }

    private FileChannel openFile(ReceivedFile file) throws IOException {
        Path path = directory.resolve(file.description.name());
        if (file.writtenBytes == 0) {
            Files.deleteIfExists(path);
            try (RandomAccessFile newFile = new RandomAccessFile(path.toFile(), "rw")) {
                // The further byte marks the file as incomplete for a restart.
                newFile.setLength(file.description.byteCount() + 1);
            }
            // If the allocation fails, the writes extend the file or report the cause.
            boolean _ = FileAllocator.allocateBlocks(path, file.description.byteCount() + 1);
        }
        return storage.checkpoints().getDirectIo().openFile(path, StandardOpenOption.WRITE);
    }

    private void closeChannel() throws IOException {
        try (FileChannel _ = channel) {
            channel = null;
        }
    }
}
