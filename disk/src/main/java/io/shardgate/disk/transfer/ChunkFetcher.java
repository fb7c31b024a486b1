package io.shardgate.disk.transfer;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.codec.ChunkBuffers;
import io.shardgate.core.message.TransferMessage;
import io.shardgate.core.message.TransferMessage.ChunkReply;
import io.shardgate.core.message.TransferMessage.ChunkRequest;
import io.shardgate.core.message.TransferMessage.FileListRequest;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.CheckpointLocation;
import io.shardgate.disk.file.DirectIo;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Requests the missing chunks of a copy from one sender at the copy's rate, and delivers them in order. Its window and its number of
 * connections follow the bandwidth-delay product.
 */
final class ChunkFetcher {
    static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final int MIN_CHUNKS_PER_SECOND = 20;
    private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final int MIN_WINDOW_CHUNKS = 16;

    /** Received chunks wait in direct memory while the disk is slower than the link. */
    static final int MAX_WINDOW_CHUNKS =
            Math.clamp(Runtime.getRuntime().maxMemory() / 12 / ChunkBuffers.CAPACITY_BYTES, MIN_WINDOW_CHUNKS, 256);

    /** With Linux's default socket buffers, one connection keeps 2 to 3 MB in flight. */
    private static final int IN_FLIGHT_BYTES_PER_CONNECTION = 1_500_000;

    private static final int MAX_CONNECTION_COUNT = 16;

    private static final int MAX_PROBED_CONNECTION_COUNT = 8;

    private static final long SENDER_WAIT_NANOS_PER_CONNECTION = TimeUnit.MILLISECONDS.toNanos(200);

    private record ChunkPosition(int fileIndex, long offset) {}

    private static final class PendingChunk {
        final int byteCount;
        final long requestNanos;

        @Nullable
        ChunkReply reply;

        PendingChunk(int byteCount, long requestNanos) {
            this.byteCount = byteCount;
            this.requestNanos = requestNanos;
        }
    }

    private final Environment environment;
    private final IncomingCopy copy;
    private final Consumer<ChunkReply> chunkConsumer;
    private final CoalescedTask requestTask;
    private final List<Peer> connections = new ArrayList<>();

    /** The connections that have answered a request for the file list. A chunk on any other could delay the whole window. */
    private final List<Peer> readyConnections = new ArrayList<>();

    private final LinkedHashMap<ChunkPosition, PendingChunk> pendingChunks = new LinkedHashMap<>();
    private List<ReceivedFile> files = List.of();
    private ChunkPosition nextPosition = new ChunkPosition(0, 0);
    private int unwrittenChunkCount;
    private long requestCount;

    /** The shortest time from a chunk's request to its reply, or 0 before the first. */
    private long roundTripNanos;

    private long nextRequestNanos;
    private long lastProgressNanos;
    private long lastAccountingNanos;
    private boolean isLimitedBySender;

    /** {@code chunkConsumer} calls {@link #handleWrittenChunk} for each chunk that it gets. */
    ChunkFetcher(Environment environment, IncomingCopy copy, Consumer<ChunkReply> chunkConsumer) {
        this.environment = environment;
        this.copy = copy;
        this.chunkConsumer = chunkConsumer;
        requestTask = new CoalescedTask(environment, this::requestChunks);
        lastProgressNanos = environment.getNanoTime();
        nextRequestNanos = lastProgressNanos - MAX_BURST_NANOS;
    }

    void sendMessage(TransferMessage message) {
        connections.getFirst().sendMessage(message);
    }

    boolean isSender(Peer peer) {
        return connections.contains(peer);
    }

    /** Returns whether this is the first file list. */
    boolean acceptFileList(Peer connection) {
        readyConnections.add(connection);
        return readyConnections.size() == 1;
    }

    void startFetching(List<ReceivedFile> preparedFiles) {
        files = preparedFiles;
        nextPosition = findMissingPosition(0);
        requestChunks();
    }

    void handleChunk(ChunkReply reply) {
        ChunkPosition position = new ChunkPosition(reply.fileIndex(), reply.offset());
        PendingChunk chunk = pendingChunks.get(position);
        if (chunk == null
                || chunk.byteCount != reply.data().remaining()
                || ChunkBuffers.computeChecksum(reply.data()) != reply.checksum()) {
            ChunkBuffers.releaseBuffer(reply.data());
            copy.markFailed("the chunk at " + position + " was not requested or has an invalid checksum");
            return;
        }
        chunk.reply = reply;
        lastProgressNanos = environment.getNanoTime();
        long latencyNanos = lastProgressNanos - chunk.requestNanos;
        roundTripNanos = roundTripNanos == 0 ? latencyNanos : Math.min(roundTripNanos, latencyNanos);
        while (!pendingChunks.isEmpty() && pendingChunks.firstEntry().getValue().reply != null) {
            chunkConsumer.accept(requireNonNull(pendingChunks.pollFirstEntry().getValue().reply));
        }
    }

    void handleWrittenChunk() {
        unwrittenChunkCount--;
        requestChunks();
    }

    void handleDisconnect(Peer peer) {
        if (isSender(peer) && (isWaitingForSender() || nextPosition.fileIndex() < files.size())) {
            copy.markFailed("the connection closed");
        }
    }

    void checkStall() {
        accountSenderWait();
        if (isWaitingForSender() && environment.getNanoTime() - lastProgressNanos > STALL_TIMEOUT_NANOS) {
            copy.markFailed("no reply for " + TimeUnit.NANOSECONDS.toSeconds(STALL_TIMEOUT_NANOS) + " s");
        }
    }

    /** Releases the chunks that arrived out of order, after the copy has ended. */
    void releaseChunks() {
        for (PendingChunk chunk : pendingChunks.values()) {
            if (chunk.reply != null) {
                ChunkBuffers.releaseBuffer(chunk.reply.data());
            }
        }
        pendingChunks.clear();
    }

    private boolean isWaitingForSender() {
        return readyConnections.isEmpty() || !pendingChunks.isEmpty();
    }

    private void requestChunks() {
        accountSenderWait();
        long bytesPerSecond = copy.getBytesPerSecond();
        // Without a limit, the window suffices for a byte in each nanosecond.
        long inFlightBytes = bytesPerSecond == 0 ? roundTripNanos : (long) (bytesPerSecond / 1e9 * roundTripNanos);
        // Jitter, loss and limits on each flow make a link slower than its shortest round trip predicts.
        long probedConnectionCount =
                Math.min(MAX_PROBED_CONNECTION_COUNT, copy.getSenderWaitNanos() / SENDER_WAIT_NANOS_PER_CONNECTION);
        inFlightBytes = Math.max(inFlightBytes, probedConnectionCount * IN_FLIGHT_BYTES_PER_CONNECTION);
        int windowChunkCount =
                Math.clamp(2 * inFlightBytes / ChunkBuffers.CAPACITY_BYTES, MIN_WINDOW_CHUNKS, MAX_WINDOW_CHUNKS);
        int connectionCount = Math.clamp(1 + inFlightBytes / IN_FLIGHT_BYTES_PER_CONNECTION, 1, MAX_CONNECTION_COUNT);
        openConnections(connectionCount);
        while (copy.isRunning() && unwrittenChunkCount < windowChunkCount && nextPosition.fileIndex() < files.size()) {
            long nowNanos = environment.getNanoTime();
            if (nextRequestNanos - nowNanos > 0) {
                requestTask.scheduleRun(nextRequestNanos - nowNanos);
                break;
            }
            int byteCount = requestNextChunk(
                    readyConnections.get((int) (requestCount++ % readyConnections.size())), bytesPerSecond);
            if (bytesPerSecond > 0) {
                long creditNanos = Math.min(nowNanos - nextRequestNanos, MAX_BURST_NANOS);
                nextRequestNanos = nowNanos - creditNanos + TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
            }
        }
        isLimitedBySender = pendingChunks.size() > windowChunkCount * 2 / 3;
    }

    private void accountSenderWait() {
        long nowNanos = environment.getNanoTime();
        if (isLimitedBySender) {
            copy.addSenderWaitNanos(nowNanos - lastAccountingNanos);
        }
        lastAccountingNanos = nowNanos;
    }

    private int requestNextChunk(Peer connection, long bytesPerSecond) {
        ChunkPosition position = nextPosition;
        long remainingBytes = files.get(position.fileIndex()).description.byteCount() - position.offset();
        int chunkBytes = bytesPerSecond > 0
                ? Math.clamp(
                        DirectIo.alignDown(bytesPerSecond / MIN_CHUNKS_PER_SECOND),
                        DirectIo.BLOCK_BYTES,
                        ChunkBuffers.CAPACITY_BYTES)
                : ChunkBuffers.CAPACITY_BYTES;
        int byteCount = (int) Math.min(chunkBytes, remainingBytes);
        nextPosition = byteCount == remainingBytes
                ? findMissingPosition(position.fileIndex() + 1)
                : new ChunkPosition(position.fileIndex(), position.offset() + byteCount);
        if (pendingChunks.isEmpty()) {
            lastProgressNanos = environment.getNanoTime();
        }
        pendingChunks.put(position, new PendingChunk(byteCount, environment.getNanoTime()));
        unwrittenChunkCount++;
        connection.sendMessage(new ChunkRequest(
                copy.getCopyId(),
                copy.getLocation().checkpointId(),
                position.fileIndex(),
                position.offset(),
                byteCount));
        return byteCount;
    }

    private ChunkPosition findMissingPosition(int firstFileIndex) {
        for (int index = firstFileIndex; index < files.size(); index++) {
            if (!files.get(index).isWritten()) {
                return new ChunkPosition(index, files.get(index).writtenBytes);
            }
        }
        return new ChunkPosition(files.size(), 0);
    }

    /** Extends the connections to {@code connectionCount}, and requests the file list on each new one. */
    void openConnections(int connectionCount) {
        CheckpointLocation location = copy.getLocation();
        while (connections.size() < connectionCount) {
            connections.add(environment.getParallelPeer(location.nodeId(), location.address(), connections.size()));
            connections.getLast().sendMessage(new FileListRequest(copy.getCopyId(), location.checkpointId()));
        }
    }
}
