package io.shardgate.disk.transfer;

import io.shardgate.core.disk.CheckpointCopy;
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
import io.shardgate.core.topology.CheckpointLocation;
import io.shardgate.disk.file.FileTask;
import io.shardgate.disk.store.Checkpoints;
import io.shardgate.disk.store.DamagedFileException;
import io.shardgate.disk.store.StoreDirectory;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pulls one checkpoint, on the transfer service's thread. Chunks are requested ahead, written in order on the LOG lane,
 * and each complete file is verified on the MAINTENANCE lane while the next one arrives.
 */
final class CopyReceiver {
    static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final Logger LOGGER = LoggerFactory.getLogger(CopyReceiver.class);
    private static final Pattern FILE_NAME_PATTERN = Pattern.compile("CURRENT|MANIFEST-[0-9]{1,20}|[0-9]{1,20}\\.sst");
    private static final int MAX_UNWRITTEN_CHUNKS = 16;
    private static final int MIN_CHUNK_BYTES = 4 << 10;
    private static final int MIN_CHUNKS_PER_SECOND = 20;
    private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private record ChunkPosition(int fileIndex, long offset) {}

    private final Environment environment;
    private final Checkpoints checkpoints;
    private final long copyId;
    private final CheckpointLocation location;
    private final IncomingCopy copy;
    private final CopyWriter writer;
    private final Peer source;
    private final ArrayDeque<ChunkRequest> pendingRequests = new ArrayDeque<>();
    private final Map<ChunkPosition, ChunkReply> earlyReplies = new HashMap<>();
    private List<CheckpointFile> files = List.of();
    private ChunkPosition nextPosition = new ChunkPosition(0, 0);
    private int unwrittenChunkCount;
    private int verifiedFileCount;
    private long nextRequestNanos;
    private long lastProgressNanos;
    private boolean isRateTimerRunning;

    record Request(long copyId, CheckpointLocation location, IncomingCopy copy) {}

    CopyReceiver(Environment environment, Checkpoints checkpoints, Request request) {
        this.environment = environment;
        this.checkpoints = checkpoints;
        copyId = request.copyId();
        location = request.location();
        copy = request.copy();
        writer = new CopyWriter(copy.getDirectory());
        source = environment.getPeer(location.nodeId(), location.address());
        lastProgressNanos = environment.getNanoTime();
        nextRequestNanos = lastProgressNanos;
    }

    void startCopy() {
        source.sendMessage(new FileListRequest(copyId, location.checkpointId()));
    }

    CopyWriter getWriter() {
        return writer;
    }

    boolean isRunning() {
        return copy.getState() == CheckpointCopy.State.RUNNING;
    }

    boolean isCompleted() {
        return copy.getState() == CheckpointCopy.State.COMPLETED;
    }

    void handleReply(Peer sender, TransferMessage message) {
        if (!isRunning() || !sender.equals(source)) {
            return;
        }
        lastProgressNanos = environment.getNanoTime();
        switch (message) {
            case FileListReply reply -> handleFileList(reply.files());
            case ChunkReply reply -> handleChunk(reply);
            case TransferRefusal refusal -> failCopy("the source refused: " + refusal.reason());
            default -> failCopy("unexpected message type=" + message.getClass().getSimpleName());
        }
    }

    void handleDisconnect(Peer peer) {
        if (peer.equals(source) && (isWaitingForSource() || nextPosition.fileIndex() < files.size())) {
            failCopy("the connection closed");
        }
    }

    void checkStall() {
        if (isWaitingForSource() && environment.getNanoTime() - lastProgressNanos > STALL_TIMEOUT_NANOS) {
            failCopy("no reply for " + TimeUnit.NANOSECONDS.toSeconds(STALL_TIMEOUT_NANOS) + " s");
        }
    }

    private boolean isWaitingForSource() {
        return files.isEmpty() || !pendingRequests.isEmpty();
    }

    private void handleFileList(List<CheckpointFile> listedFiles) {
        if (!files.isEmpty()) {
            return;
        }
        long totalBytes = 0;
        for (CheckpointFile file : listedFiles) {
            if (!FILE_NAME_PATTERN.matcher(file.name()).matches()
                    || file.byteCount() <= 0
                    || file.byteCount() > location.byteCount() - totalBytes) {
                failCopy("the file list has an invalid name or size: " + file);
                return;
            }
            totalBytes += file.byteCount();
        }
        if (listedFiles.isEmpty() || totalBytes != location.byteCount()) {
            failCopy("the files have byteCount=" + totalBytes + ", expected " + location.byteCount());
            return;
        }
        files = listedFiles;
        requestChunks();
    }

    private void requestChunks() {
        while (isRunning() && unwrittenChunkCount < MAX_UNWRITTEN_CHUNKS && nextPosition.fileIndex() < files.size()) {
            long nowNanos = environment.getNanoTime();
            if (nextRequestNanos - nowNanos > 0) {
                startRateTimer(nextRequestNanos - nowNanos);
                return;
            }
            if (pendingRequests.isEmpty()) {
                lastProgressNanos = nowNanos;
            }
            long bytesPerSecond = copy.getBytesPerSecond();
            int byteCount = requestNextChunk(bytesPerSecond);
            if (bytesPerSecond > 0) {
                long creditNanos = Math.min(nowNanos - nextRequestNanos, MAX_BURST_NANOS);
                nextRequestNanos = nowNanos - creditNanos + TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
            }
        }
    }

    private int requestNextChunk(long bytesPerSecond) {
        int fileIndex = nextPosition.fileIndex();
        long offset = nextPosition.offset();
        long remainingBytes = files.get(fileIndex).byteCount() - offset;
        int chunkBytes = bytesPerSecond > 0
                ? Math.clamp(bytesPerSecond / MIN_CHUNKS_PER_SECOND, MIN_CHUNK_BYTES, Chunks.MAX_CHUNK_BYTES)
                : Chunks.MAX_CHUNK_BYTES;
        int byteCount = (int) Math.min(chunkBytes, remainingBytes);
        ChunkRequest request = new ChunkRequest(copyId, location.checkpointId(), fileIndex, offset, byteCount);
        nextPosition = byteCount == remainingBytes
                ? new ChunkPosition(fileIndex + 1, 0)
                : new ChunkPosition(fileIndex, offset + byteCount);
        pendingRequests.add(request);
        unwrittenChunkCount++;
        source.sendMessage(request);
        return byteCount;
    }

    private void startRateTimer(long delayNanos) {
        if (!isRateTimerRunning) {
            isRateTimerRunning = true;
            environment.scheduleTask(delayNanos, () -> {
                isRateTimerRunning = false;
                requestChunks();
            });
        }
    }

    private void handleChunk(ChunkReply reply) {
        ChunkPosition position = new ChunkPosition(reply.fileIndex(), reply.offset());
        boolean isRequested = pendingRequests.stream()
                .anyMatch(
                        request -> getPosition(request).equals(position) && request.byteCount() == reply.data().length);
        if (!isRequested || Chunks.computeChecksum(reply.data()) != reply.checksum()) {
            failCopy("the chunk at " + position + " was not requested or has an invalid checksum");
            return;
        }
        earlyReplies.put(position, reply);
        while (!pendingRequests.isEmpty()) {
            ChunkReply next = earlyReplies.remove(getPosition(pendingRequests.element()));
            if (next == null) {
                return;
            }
            pendingRequests.remove();
            writeChunk(next.fileIndex(), next.offset(), next.data());
        }
    }

    private void writeChunk(int fileIndex, long offset, byte[] data) {
        CheckpointFile file = files.get(fileIndex);
        runStep(WorkerLane.LOG, () -> writer.writeChunk(file, offset, data), this::failCopy, () -> {
            unwrittenChunkCount--;
            copy.addCopiedBytes(data.length);
            requestChunks();
            if (offset + data.length == file.byteCount()) {
                verifyFile(fileIndex);
            }
        });
    }

    private void verifyFile(int fileIndex) {
        Consumer<Exception> failureHandler = cause -> {
            if (cause instanceof DamagedFileException) {
                source.sendMessage(new CorruptFileReport(copyId, location.checkpointId(), fileIndex));
            }
            failCopy(cause);
        };
        runStep(
                WorkerLane.MAINTENANCE,
                () -> checkpoints.verifyFile(copy.getDirectory(), files.get(fileIndex)),
                failureHandler,
                () -> {
                    if (++verifiedFileCount == files.size()) {
                        runStep(WorkerLane.MAINTENANCE, this::finishDirectory, this::failCopy, copy::markCompleted);
                    }
                });
    }

    private void finishDirectory() throws IOException {
        long sequence = checkpoints.readSequence(copy.getDirectory());
        if (sequence != location.sequence()) {
            throw new IOException("the copy has sequence=" + sequence + ", expected " + location.sequence());
        }
        StoreDirectory.writeFormatFile(copy.getDirectory());
    }

    /** Runs a task whose failure ends only this copy. Nothing runs once the copy has ended. */
    private void runStep(WorkerLane lane, FileTask task, Consumer<Exception> failureHandler, Runnable continuation) {
        environment.runBlocking(lane, () -> runTask(task), failure -> {
            if (isRunning()) {
                failure.ifPresentOrElse(failureHandler, continuation);
            }
        });
    }

    private Optional<Exception> runTask(FileTask task) {
        try {
            if (isRunning()) {
                task.runTask();
            }
            return Optional.empty();
        } catch (IOException e) {
            return Optional.of(e);
        }
    }

    private void failCopy(Exception cause) {
        failCopy(cause.toString());
    }

    private void failCopy(String reason) {
        if (isRunning()) {
            LOGGER.warn(
                    "copy of checkpoint={} from {} failed: {}", location.checkpointId(), location.address(), reason);
            copy.cancelCopy();
        }
    }

    private static ChunkPosition getPosition(ChunkRequest request) {
        return new ChunkPosition(request.fileIndex(), request.offset());
    }
}
