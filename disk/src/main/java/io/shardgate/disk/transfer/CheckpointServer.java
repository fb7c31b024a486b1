package io.shardgate.disk.transfer;

import io.shardgate.core.codec.ChunkBuffers;
import io.shardgate.core.message.TransferMessage;
import io.shardgate.core.message.TransferMessage.ChunkReply;
import io.shardgate.core.message.TransferMessage.ChunkRequest;
import io.shardgate.core.message.TransferMessage.CorruptFileReport;
import io.shardgate.core.message.TransferMessage.FileListReply;
import io.shardgate.core.message.TransferMessage.TransferRefusal;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.disk.file.DirectIo;
import io.shardgate.disk.store.Checkpoints;
import io.shardgate.disk.store.Checkpoints.ServedCheckpoint;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sending side of a transfer. A request for data that a relay has yet to receive waits here. The server never uses a path that a
 * peer supplied.
 */
final class CheckpointServer {
    private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointServer.class);
    private static final int MAX_RUNNING_READS = 4;
    private static final int MAX_QUEUED_REQUESTS = 4096;

    /** A relay and its receiver start at the same time, so a request may precede the relay's own file list. */
    private static final long UNKNOWN_CHECKPOINT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** No event announces free space in a send buffer. */
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** {@code chunk} is absent in a request for the file list. */
    private record QueuedRequest(
            Peer receiver,
            long copyId,
            String checkpointId,
            @Nullable ChunkRequest chunk,
            long arrivalNanos) {}

    private final Environment environment;
    private final Checkpoints checkpoints;
    private final Collection<CopyReceiver> relays;
    private final LongConsumer sentBytesCounter;
    private final CoalescedTask pollTask;
    private final List<QueuedRequest> queuedRequests = new ArrayList<>();
    private final Set<Path> filesInVerification = new HashSet<>();
    private final RelayCache emptyCache = new RelayCache();
    private int runningReadCount;

    /** {@code relays} is a live view of this node's copies. */
    CheckpointServer(Environment environment, Checkpoints checkpoints, Collection<CopyReceiver> relays) {
        this.environment = environment;
        this.checkpoints = checkpoints;
        this.relays = relays;
        pollTask = new CoalescedTask(environment, this::serveRequests);
        sentBytesCounter = environment
                .getMetrics()
                .createCounter("shardgate_checkpoint_sent_bytes_total", "Checkpoint bytes sent to other nodes");
    }

    void handleRequest(Peer receiver, long copyId, String checkpointId, @Nullable ChunkRequest chunk) {
        if (queuedRequests.size() >= MAX_QUEUED_REQUESTS) {
            receiver.sendMessage(new TransferRefusal(copyId, MAX_QUEUED_REQUESTS + " requests are already queued"));
        } else {
            queuedRequests.add(new QueuedRequest(receiver, copyId, checkpointId, chunk, environment.getNanoTime()));
            serveRequests();
        }
    }

    void handleCorruptFileReport(CorruptFileReport report) {
        startVerification(report.checkpointId(), report.fileIndex());
    }

    void handleDisconnect(Peer receiver) {
        queuedRequests.removeIf(request -> request.receiver().equals(receiver));
    }

    void serveRequests() {
        queuedRequests.removeIf(this::tryServeRequest);
        if (!queuedRequests.isEmpty()) {
            pollTask.scheduleRun(POLL_INTERVAL_NANOS);
        }
    }

    private boolean tryServeRequest(QueuedRequest request) {
        ServedFiles files = findFiles(request.checkpointId());
        ChunkRequest chunk = request.chunk();
        Peer receiver = request.receiver();
        if (files == null) {
            if (environment.getNanoTime() - request.arrivalNanos() < UNKNOWN_CHECKPOINT_TIMEOUT_NANOS) {
                return false;
            }
            receiver.sendMessage(new TransferRefusal(request.copyId(), "the checkpoint does not exist"));
        } else if (chunk == null) {
            files.cache().enableCache();
            receiver.sendMessage(new FileListReply(request.copyId(), files.files()));
        } else if (!files.isValidRange(chunk)) {
            receiver.sendMessage(new TransferRefusal(request.copyId(), "invalid range in " + chunk));
        } else {
            return receiver.isWritable() && files.isAvailable(chunk) && trySendChunk(receiver, files, chunk);
        }
        return true;
    }

    private boolean trySendChunk(Peer receiver, ServedFiles files, ChunkRequest request) {
        ChunkReply cachedReply = files.cache().removeChunk(request);
        if (cachedReply != null) {
            receiver.sendMessage(cachedReply);
            ChunkBuffers.releaseBuffer(cachedReply.data());
            sentBytesCounter.accept(request.byteCount());
        } else if (runningReadCount < MAX_RUNNING_READS) {
            startRead(receiver, files.getPath(request.fileIndex()), request);
        } else {
            return false;
        }
        return true;
    }

    private @Nullable ServedFiles findFiles(String checkpointId) {
        ServedCheckpoint checkpoint = checkpoints.findCheckpoint(checkpointId);
        if (checkpoint != null) {
            return new ServedFiles(checkpoint.directory(), checkpoint.files(), _ -> Long.MAX_VALUE, emptyCache);
        }
        for (CopyReceiver relay : relays) {
            ServedFiles files = relay.findServedFiles(checkpointId);
            if (files != null) {
                return files;
            }
        }
        return null;
    }

    /** Without this, the store would not learn of its damage, and receivers would request the file forever. */
    private void startVerification(String checkpointId, int fileIndex) {
        ServedFiles files = findFiles(checkpointId);
        // A relay verifies each of its files anyway.
        if (files == null || !files.hasFile(fileIndex) || checkpoints.findCheckpoint(checkpointId) == null) {
            return;
        }
        Path path = files.getPath(fileIndex);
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

    private void startRead(Peer receiver, Path path, ChunkRequest request) {
        runningReadCount++;
        ByteBuffer buffer = ChunkBuffers.acquireBuffer();
        environment.runBlocking(WorkerLane.READ, () -> readChunk(path, request, buffer), reply -> {
            runningReadCount--;
            receiver.sendMessage(reply);
            ChunkBuffers.releaseBuffer(buffer);
            if (reply instanceof TransferRefusal) {
                startVerification(request.checkpointId(), request.fileIndex());
            } else {
                sentBytesCounter.accept(request.byteCount());
            }
            serveRequests();
        });
    }

    /** Reads past the page cache, which would evict the tables that serve requests, and read ahead in bursts. */
    private TransferMessage readChunk(Path path, ChunkRequest request, ByteBuffer buffer) {
        try (FileChannel channel = checkpoints.getDirectIo().openFile(path, StandardOpenOption.READ)) {
            int byteCount = channel.read(buffer.limit((int) DirectIo.alignUp(request.byteCount())), request.offset());
            if (byteCount < request.byteCount()) {
                throw new EOFException("read byteCount=" + byteCount + " for " + request);
            }
            buffer.flip().limit(request.byteCount());
            return new ChunkReply(
                    request.copyId(),
                    request.fileIndex(),
                    request.offset(),
                    buffer,
                    ChunkBuffers.computeChecksum(buffer));
        } catch (IOException e) {
            return new TransferRefusal(request.copyId(), "cannot read file=" + path.getFileName() + ": " + e);
        }
    }
}
