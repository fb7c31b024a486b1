package io.shardgate.disk.transfer;

import io.shardgate.core.message.Message;
import io.shardgate.core.message.TransferMessage;
import io.shardgate.core.message.TransferMessage.ChunkRequest;
import io.shardgate.core.message.TransferMessage.CorruptFileReport;
import io.shardgate.core.message.TransferMessage.FileListRequest;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.StateMachine;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.core.topology.CheckpointLocation;
import io.shardgate.disk.file.FileDeleter;
import io.shardgate.disk.store.Checkpoints;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** Serves this node's checkpoints and receives those of others, on an event loop that does nothing else. */
public final class TransferService implements StateMachine {
    private static final long CHECK_INTERVAL_NANOS = CopyReceiver.STALL_TIMEOUT_NANOS / 10;

    private final Environment environment;
    private final Executor executor;
    private final Checkpoints checkpoints;
    private final Path temporaryDirectory;
    private final FileDeleter deleter;
    private final CheckpointServer server;
    private final AtomicLong lastCopyId = new AtomicLong();
    private final Map<Long, CopyReceiver> receiversById = new HashMap<>();

    /** {@code executor} runs tasks on the thread of {@code environment}. */
    public TransferService(
            Environment environment,
            Executor executor,
            Checkpoints checkpoints,
            Path temporaryDirectory,
            FileDeleter deleter) {
        this.environment = environment;
        this.executor = executor;
        this.checkpoints = checkpoints;
        this.temporaryDirectory = temporaryDirectory;
        this.deleter = deleter;
        server = new CheckpointServer(environment, checkpoints);
    }

    /** Callable from any thread. */
    public IncomingCopy startCopy(CheckpointLocation location, long bytesPerSecond) {
        long copyId = lastCopyId.incrementAndGet();
        Path directory = temporaryDirectory.resolve("copy-" + copyId);
        IncomingCopy copy = new IncomingCopy(directory, () -> executor.execute(() -> deleteCopy(copyId, directory)));
        copy.setBytesPerSecond(bytesPerSecond);
        executor.execute(() -> {
            CopyReceiver receiver =
                    new CopyReceiver(environment, checkpoints, new CopyReceiver.Request(copyId, location, copy));
            receiversById.put(copyId, receiver);
            receiver.startCopy();
            checkCopy(copyId);
        });
        return copy;
    }

    @Override
    public void handleStart() {}

    @Override
    public void handleMessage(Peer sender, Message message) {
        switch (message) {
            case FileListRequest request -> server.handleFileListRequest(sender, request);
            case ChunkRequest request -> server.handleChunkRequest(sender, request);
            case CorruptFileReport report -> server.handleCorruptFileReport(report);
            case TransferMessage reply
            when receiversById.containsKey(reply.copyId()) ->
                receiversById.get(reply.copyId()).handleReply(sender, reply);
            default -> {} // A reply for a copy that has ended, or a message for another port.
        }
    }

    @Override
    public void handleDisconnect(Peer peer) {
        server.handleDisconnect(peer);
        Map.copyOf(receiversById).values().forEach(receiver -> receiver.handleDisconnect(peer));
    }

    private void checkCopy(long copyId) {
        CopyReceiver receiver = receiversById.get(copyId);
        if (receiver == null) {
            return;
        }
        if (receiver.isRunning()) {
            receiver.checkStall();
            environment.scheduleTask(CHECK_INTERVAL_NANOS, () -> checkCopy(copyId));
        } else if (receiver.isCompleted()) {
            receiversById.remove(copyId);
        }
    }

    /** Runs after the copy's last verification, on the same lane. A closed writer creates no further file. */
    private void deleteCopy(long copyId, Path directory) {
        CopyReceiver receiver = receiversById.remove(copyId);
        environment.runBlocking(
                WorkerLane.MAINTENANCE,
                () -> {
                    if (receiver != null) {
                        receiver.getWriter().closeWriter();
                    }
                    deleter.deleteIfExists(directory);
                    return directory;
                },
                _ -> {});
    }
}
