package io.shardgate.disk.transfer;

import io.shardgate.core.codec.ChunkBuffers;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.TransferMessage;
import io.shardgate.core.message.TransferMessage.ChunkReply;
import io.shardgate.core.message.TransferMessage.ChunkRequest;
import io.shardgate.core.message.TransferMessage.CorruptFileReport;
import io.shardgate.core.message.TransferMessage.FileListRequest;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.StateMachine;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.core.topology.CheckpointLocation;
import io.shardgate.disk.store.Checkpoints;
import io.shardgate.disk.store.Checkpoints.ServedCheckpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Serves this node's checkpoints, and receives and relays those of others, on an event loop that does nothing else. */
public final class TransferService implements StateMachine {
    private static final long CHECK_INTERVAL_NANOS = ChunkFetcher.STALL_TIMEOUT_NANOS / 10;

    /** No later copy adopts such a directory, because it would write to the files of another store. */
    private static final String LINK_PREFIX = "link-";

    private final Environment environment;
    private final Executor executor;
    private final TransferFiles storage;
    private final CheckpointServer server;
    private final LongConsumer linkedBytesCounter;
    private final AtomicLong lastCopyId = new AtomicLong();
    private final Map<Long, CopyReceiver> receiversById = new HashMap<>();

    /** {@code executor} runs tasks on the thread of {@code environment}. */
    public TransferService(Environment environment, Executor executor, TransferFiles storage) {
        this.environment = environment;
        this.executor = executor;
        this.storage = storage;
        linkedBytesCounter = environment
                .getMetrics()
                .createCounter(
                        "shardgate_linked_bytes_total",
                        "Checkpoint bytes that moves have linked instead of copying them");
        server = new CheckpointServer(environment, storage.checkpoints(), receiversById.values());
    }

    /** Starts a copy in the directory of {@code previous}, or in a new one. Callable from any thread. */
    public IncomingCopy startCopy(CheckpointLocation location, long bytesPerSecond, @Nullable IncomingCopy previous) {
        long copyId = lastCopyId.incrementAndGet();
        CopyWriter writer = previous != null
                ? previous.getWriter()
                : new CopyWriter(storage.temporaryDirectory().resolve(InterruptedCopies.COPY_PREFIX + copyId), storage);
        IncomingCopy copy = new IncomingCopy(this, copyId, location, writer);
        copy.setBytesPerSecond(bytesPerSecond);
        copy.setCopiedBytes(previous == null ? 0 : previous.getCopiedBytes());
        executor.execute(() -> {
            CopyReceiver receiver = new CopyReceiver(environment, storage, copy, server::serveRequests);
            receiversById.put(copyId, receiver);
            receiver.startCopy();
            checkCopy(copy, receiver);
        });
        return copy;
    }

    /** Starts to link a checkpoint of {@code source}, which is null unless its member is in this process. Callable from any thread. */
    public IncomingCopy startLink(CheckpointLocation location, @Nullable Checkpoints source) {
        long copyId = lastCopyId.incrementAndGet();
        Path directory = storage.temporaryDirectory().resolve(LINK_PREFIX + copyId);
        IncomingCopy copy = new IncomingCopy(this, copyId, location, new CopyWriter(directory, storage));
        executor.execute(() -> environment.runBlocking(
                WorkerLane.LOG,
                () -> linkFiles(copy, source, directory),
                _ -> linkedBytesCounter.accept(copy.getCopiedBytes())));
        return copy;
    }

    private IncomingCopy linkFiles(IncomingCopy copy, @Nullable Checkpoints source, Path directory) {
        String checkpointId = copy.getLocation().checkpointId();
        ServedCheckpoint checkpoint = source == null ? null : source.findCheckpoint(checkpointId);
        if (source == null || checkpoint == null) {
            copy.markFailed("no member of this process serves it");
            return copy;
        }
        try {
            storage.descriptorBudget().admitCopy(copy, checkpoint.files().size());
            source.cloneCheckpoint(checkpointId, directory);
            copy.setCopiedBytes(copy.getLocation().byteCount());
            copy.markCompleted();
        } catch (IOException e) {
            copy.markFailed("cannot link its files: " + e);
        }
        return copy;
    }

    @Override
    public void handleStart() {
        environment.scheduleTask(CHECK_INTERVAL_NANOS, this::expireInterruptedCopies);
    }

    @Override
    public void handleMessage(Peer sender, Message message) {
        switch (message) {
            case FileListRequest request ->
                server.handleRequest(sender, request.copyId(), request.checkpointId(), null);
            case ChunkRequest request ->
                server.handleRequest(sender, request.copyId(), request.checkpointId(), request);
            case CorruptFileReport report -> server.handleCorruptFileReport(report);
            case TransferMessage reply -> handleReply(sender, reply);
            default -> {} // A message for another port.
        }
    }

    @Override
    public void handleDisconnect(Peer peer) {
        server.handleDisconnect(peer);
        receiversById.values().forEach(receiver -> receiver.getFetcher().handleDisconnect(peer));
    }

    /** Runs after the last write of a cancelled copy, on the same lane. Callable from any thread. */
    void deleteFiles(CopyWriter writer) {
        executor.execute(() -> environment.runBlocking(
                WorkerLane.LOG,
                () -> {
                    writer.deleteFiles();
                    return writer;
                },
                _ -> {}));
    }

    private void handleReply(Peer sender, TransferMessage reply) {
        CopyReceiver receiver = receiversById.get(reply.copyId());
        if (receiver != null && receiver.acceptsReplies(sender)) {
            receiver.handleReply(sender, reply);
        } else if (reply instanceof ChunkReply chunk) {
            ChunkBuffers.releaseBuffer(chunk.data());
        }
    }

    private void checkCopy(IncomingCopy copy, CopyReceiver receiver) {
        if (copy.isRunning()) {
            receiver.getFetcher().checkStall();
        }
        if (copy.ownsFiles()) {
            environment.scheduleTask(CHECK_INTERVAL_NANOS, () -> checkCopy(copy, receiver));
        } else {
            receiver.releaseChunks();
            receiversById.remove(copy.getCopyId());
        }
    }

    private void expireInterruptedCopies() {
        environment.runBlocking(
                WorkerLane.LOG,
                () -> storage.interruptedCopies().deleteExpiredDirectories(storage.volumeSpace()),
                hasRemaining -> {
                    if (hasRemaining) {
                        environment.scheduleTask(CHECK_INTERVAL_NANOS, this::expireInterruptedCopies);
                    }
                });
    }
}
