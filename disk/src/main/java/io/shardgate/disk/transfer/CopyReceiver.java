package io.shardgate.disk.transfer;

import io.shardgate.core.codec.ChunkBuffers;
import io.shardgate.core.message.TransferMessage;
import io.shardgate.core.message.TransferMessage.CheckpointFile;
import io.shardgate.core.message.TransferMessage.ChunkReply;
import io.shardgate.core.message.TransferMessage.CorruptFileReport;
import io.shardgate.core.message.TransferMessage.FileListReply;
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
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Pulls one checkpoint from one sender, on the transfer service's thread. Every change of the directory runs on the LOG lane. Each
 * complete file is read back on the WRITE lane while the next one arrives.
 */
final class CopyReceiver {
    private static final Pattern FILE_NAME_PATTERN = Pattern.compile("CURRENT|MANIFEST-[0-9]{1,20}|[0-9]{1,20}\\.sst");
    private static final int VERIFICATION_RATE_FACTOR = 3;
    private static final long MIN_VERIFICATION_BYTES_PER_SECOND = 200_000_000;

    private final Environment environment;
    private final Checkpoints checkpoints;
    private final DescriptorBudget descriptorBudget;
    private final IncomingCopy copy;
    private final CheckpointLocation location;
    private final CopyWriter writer;
    private final ChunkFetcher fetcher;
    private final Runnable progressListener;
    private final RelayCache relayCache = new RelayCache();

    /** The indexes of the written files that await verification. The first one is being verified. */
    private final ArrayDeque<Integer> unverifiedIndexes = new ArrayDeque<>();

    private List<ReceivedFile> files = List.of();
    private @Nullable ServedFiles servedFiles;

    /** {@code progressListener} runs when this node can relay more of the checkpoint. */
    CopyReceiver(Environment environment, TransferFiles storage, IncomingCopy copy, Runnable progressListener) {
        this.environment = environment;
        this.checkpoints = storage.checkpoints();
        this.descriptorBudget = storage.descriptorBudget();
        this.copy = copy;
        this.progressListener = progressListener;
        location = copy.getLocation();
        writer = copy.getWriter();
        fetcher = new ChunkFetcher(environment, copy, this::writeChunk);
    }

    void startCopy() {
        fetcher.openConnections(1);
    }

    ChunkFetcher getFetcher() {
        return fetcher;
    }

    /** Runs after the copy has ended. */
    void releaseChunks() {
        fetcher.releaseChunks();
        relayCache.releaseChunks();
    }

    /** Returns what this copy can relay of {@code checkpointId}, or null. */
    @Nullable
    ServedFiles findServedFiles(String checkpointId) {
        return copy.ownsFiles() && location.checkpointId().equals(checkpointId) ? servedFiles : null;
    }

    boolean acceptsReplies(Peer sender) {
        return copy.isRunning() && fetcher.isSender(sender);
    }

    void handleReply(Peer sender, TransferMessage message) {
        switch (message) {
            case FileListReply reply -> handleFileList(sender, reply.files());
            case ChunkReply reply -> fetcher.handleChunk(reply);
            case TransferRefusal refusal -> copy.markFailed("the sender refused: " + refusal.reason());
            default ->
                copy.markFailed("unexpected message type=" + message.getClass().getSimpleName());
        }
    }

    private void handleFileList(Peer sender, List<CheckpointFile> listedFiles) {
        if (!fetcher.acceptFileList(sender)) {
            return;
        }
        Set<String> names = new HashSet<>();
        long totalBytes = 0;
        for (CheckpointFile file : listedFiles) {
            if (!FILE_NAME_PATTERN.matcher(file.name()).matches()
                    || !names.add(file.name())
                    || file.byteCount() <= 0
                    || file.byteCount() > location.byteCount() - totalBytes) {
                copy.markFailed("the file list has an invalid name or size: " + file);
                return;
            }
            totalBytes += file.byteCount();
        }
        if (listedFiles.isEmpty() || totalBytes != location.byteCount()) {
            copy.markFailed("the files have byteCount=" + totalBytes + ", expected " + location.byteCount());
            return;
        }
        List<ReceivedFile> preparedFiles = new ArrayList<>();
        runStep(
                WorkerLane.LOG,
                () -> {
                    descriptorBudget.admitCopy(copy, listedFiles.size());
                    preparedFiles.addAll(writer.prepareFiles(location.checkpointId(), listedFiles));
                },
                this::failCopy,
                () -> {
                    files = preparedFiles;
                    verifyKeptFiles();
                });
    }

    /** A kept file that fails may be another store's, or may have lost data in a crash, so it is received again. */
    private void verifyKeptFiles() {
        copy.setCopiedBytes(files.stream().mapToLong(file -> file.writtenBytes).sum());
        for (ReceivedFile file : files) {
            if (file.isWritten() && !file.isVerified) {
                runStep(
                        WorkerLane.WRITE,
                        () -> verifyFile(file.description),
                        _ -> {
                            file.writtenBytes = 0;
                            verifyKeptFiles();
                        },
                        () -> {
                            file.isVerified = true;
                            verifyKeptFiles();
                        });
                return;
            }
        }
        servedFiles = new ServedFiles(
                writer.getDirectory(),
                files.stream().map(file -> file.description).toList(),
                index -> files.get(index).isRejected ? 0 : files.get(index).writtenBytes,
                relayCache);
        fetcher.startFetching(files);
        progressListener.run();
    }

    private void writeChunk(ChunkReply chunk) {
        ReceivedFile file = files.get(chunk.fileIndex());
        int byteCount = chunk.data().remaining();
        environment.runBlocking(WorkerLane.LOG, () -> runTask(() -> writer.writeChunk(file, chunk.data())), failure -> {
            failure.ifPresent(this::failCopy);
            if (!copy.isRunning()) {
                ChunkBuffers.releaseBuffer(chunk.data());
            } else {
                relayCache.addChunk(chunk);
                copy.setCopiedBytes(copy.getCopiedBytes() + byteCount);
                fetcher.handleWrittenChunk();
                progressListener.run();
                if (chunk.offset() + byteCount == file.description.byteCount()) {
                    queueVerification(chunk.fileIndex());
                }
            }
        });
    }

    private void queueVerification(int fileIndex) {
        unverifiedIndexes.add(fileIndex);
        if (unverifiedIndexes.size() == 1) {
            verifyNextFile();
        }
    }

    private void verifyNextFile() {
        int fileIndex = unverifiedIndexes.element();
        ReceivedFile file = files.get(fileIndex);
        Consumer<Exception> failureHandler = cause -> {
            file.isRejected = true;
            if (cause instanceof DamagedFileException) {
                fetcher.sendMessage(new CorruptFileReport(copy.getCopyId(), location.checkpointId(), fileIndex));
            }
            failCopy(cause);
        };
        runStep(WorkerLane.WRITE, () -> verifyFile(file.description), failureHandler, () -> {
            file.isVerified = true;
            unverifiedIndexes.remove();
            if (!unverifiedIndexes.isEmpty()) {
                verifyNextFile();
            } else if (files.stream().allMatch(each -> each.isVerified)) {
                runStep(WorkerLane.LOG, this::finishDirectory, this::failCopy, copy::markCompleted);
            }
        });
    }

    /** Paces the reads, unless the copy waits only for them. */
    private void verifyFile(CheckpointFile file) throws IOException {
        long startNanos = System.nanoTime();
        checkpoints.verifyFile(writer.getDirectory(), file, verifiedBytes -> {
            if (copy.isRunning() && copy.getBytesPerSecond() > 0 && copy.getCopiedBytes() < location.byteCount()) {
                long bytesPerSecond = Math.max(
                        MIN_VERIFICATION_BYTES_PER_SECOND, VERIFICATION_RATE_FACTOR * copy.getBytesPerSecond());
                LockSupport.parkNanos(
                        startNanos + TimeUnit.SECONDS.toNanos(verifiedBytes) / bytesPerSecond - System.nanoTime());
            }
        });
    }

    private void finishDirectory() throws IOException {
        long sequence = checkpoints.readSequence(writer.getDirectory());
        if (sequence != location.sequence()) {
            throw new IOException("the copy has sequence=" + sequence + ", expected " + location.sequence());
        }
        StoreDirectory.writeFormatFile(writer.getDirectory());
    }

    /** Runs a task whose failure ends only this copy. Nothing runs once the copy has ended. */
    private void runStep(WorkerLane lane, FileTask task, Consumer<Exception> failureHandler, Runnable continuation) {
        environment.runBlocking(lane, () -> runTask(task), failure -> {
            if (copy.isRunning()) {
                failure.ifPresentOrElse(failureHandler, continuation);
            }
        });
    }

    private Optional<Exception> runTask(FileTask task) {
        try {
            if (copy.isRunning()) {
                task.runTask();
            }
            return Optional.empty();
        } catch (IOException e) {
            return Optional.of(e);
        }
    }

    private void failCopy(Exception cause) {
        copy.markFailed(cause.toString());
    }
}
