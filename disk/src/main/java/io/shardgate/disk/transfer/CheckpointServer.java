package io.shardgate.disk.transfer;

import io.shardgate.core.message.TransferMessage;
import io.shardgate.core.message.TransferMessage.CheckpointFile;
import io.shardgate.core.message.TransferMessage.ChunkReply;
import io.shardgate.core.message.TransferMessage.ChunkRequest;
import io.shardgate.core.message.TransferMessage.CorruptFileReport;
import io.shardgate.core.message.TransferMessage.FileListReply;
import io.shardgate.core.message.TransferMessage.FileListRequest;
import io.shardgate.core.message.TransferMessage.TransferRefusal;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.disk.store.Checkpoints;
import io.shardgate.disk.store.Checkpoints.ServedCheckpoint;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The source side of a transfer. It keeps no state for a copy, and never uses a path that a peer supplied. */
final class CheckpointServer {
    private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointServer.class);
    private static final int MAX_RUNNING_READS = 4;
    private static final int MAX_QUEUED_READS = 4096;

    private record QueuedRead(Peer receiver, Path path, ChunkRequest request) {}

    private final Environment environment;
    private final Checkpoints checkpoints;
    private final LongConsumer sentBytesCounter;
    private final ArrayDeque<QueuedRead> queuedReads = new ArrayDeque<>();
    private final Set<Path> filesInVerification = new HashSet<>();
    private int runningReadCount;

    CheckpointServer(Environment environment, Checkpoints checkpoints) {
        this.environment = environment;
        this.checkpoints = checkpoints;
        sentBytesCounter = environment
                .getMetrics()
                .createCounter("shardgate_checkpoint_sent_bytes_total", "Checkpoint bytes sent to other nodes");
    }

    void handleFileListRequest(Peer receiver, FileListRequest request) {
        ServedCheckpoint checkpoint = checkpoints.findCheckpoint(request.checkpointId());
        receiver.sendMessage(
                checkpoint == null
                        ? new TransferRefusal(request.copyId(), "the checkpoint does not exist")
                        : new FileListReply(request.copyId(), checkpoint.files()));
    }

    void handleChunkRequest(Peer receiver, ChunkRequest request) {
        ServedCheckpoint checkpoint = checkpoints.findCheckpoint(request.checkpointId());
        if (checkpoint == null) {
            receiver.sendMessage(new TransferRefusal(request.copyId(), "the checkpoint does not exist"));
        } else if (!isValidRange(checkpoint, request)) {
            receiver.sendMessage(new TransferRefusal(request.copyId(), "invalid range in " + request));
        } else if (queuedReads.size() >= MAX_QUEUED_READS) {
            receiver.sendMessage(new TransferRefusal(request.copyId(), MAX_QUEUED_READS + " reads are already queued"));
        } else {
            queuedReads.add(new QueuedRead(receiver, getFilePath(checkpoint, request.fileIndex()), request));
            startReads();
        }
    }

    void handleCorruptFileReport(CorruptFileReport report) {
        startVerification(report.checkpointId(), report.fileIndex());
    }

    void handleDisconnect(Peer receiver) {
        queuedReads.removeIf(read -> read.receiver().equals(receiver));
    }

    /** Without this, the store would not learn of its damage, and receivers would request the file forever. */
    private void startVerification(String checkpointId, int fileIndex) {
        ServedCheckpoint checkpoint = checkpoints.findCheckpoint(checkpointId);
        if (checkpoint == null || !hasFile(checkpoint, fileIndex)) {
            return;
        }
        Path path = getFilePath(checkpoint, fileIndex);
        if (filesInVerification.add(path)) {
            environment.runBlocking(
                    WorkerLane.MAINTENANCE,
                    () -> verifyOwnFile(checkpointId, fileIndex, path),
                    filesInVerification::remove);
        }
    }

    private Path verifyOwnFile(String checkpointId, int fileIndex, Path path) {
        LOGGER.warn("verifying file={}, which failed in a transfer", path);
        try {
            checkpoints.verifyServedFile(checkpointId, fileIndex);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot verify file=" + path + ": " + e, e);
        }
        return path;
    }

    private void startReads() {
        while (runningReadCount < MAX_RUNNING_READS && !queuedReads.isEmpty()) {
            QueuedRead read = queuedReads.remove();
            runningReadCount++;
            environment.runBlocking(WorkerLane.READ, () -> readChunk(read.path(), read.request()), reply -> {
                runningReadCount--;
                sentBytesCounter.accept(reply instanceof ChunkReply chunk ? chunk.data().length : 0);
                read.receiver().sendMessage(reply);
                if (reply instanceof TransferRefusal) {
                    startVerification(
                            read.request().checkpointId(), read.request().fileIndex());
                }
                startReads();
            });
        }
    }

    private static TransferMessage readChunk(Path path, ChunkRequest request) {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
            byte[] data = new byte[request.byteCount()];
            file.seek(request.offset());
            file.readFully(data);
            return new ChunkReply(
                    request.copyId(), request.fileIndex(), request.offset(), data, Chunks.computeChecksum(data));
        } catch (IOException e) {
            return new TransferRefusal(request.copyId(), "cannot read file=" + path.getFileName() + ": " + e);
        }
    }

    private static boolean isValidRange(ServedCheckpoint checkpoint, ChunkRequest request) {
        if (!hasFile(checkpoint, request.fileIndex())) {
            return false;
        }
        CheckpointFile file = checkpoint.files().get(request.fileIndex());
        return request.byteCount() > 0
                && request.byteCount() <= Chunks.MAX_CHUNK_BYTES
                && request.offset() >= 0
                && request.offset() <= file.byteCount() - request.byteCount();
    }

    private static boolean hasFile(ServedCheckpoint checkpoint, int fileIndex) {
        return fileIndex >= 0 && fileIndex < checkpoint.files().size();
    }

    private static Path getFilePath(ServedCheckpoint checkpoint, int fileIndex) {
        return checkpoint.directory().resolve(checkpoint.files().get(fileIndex).name());
    }
}
