package io.shardgate.router.connection;

import io.shardgate.protocol.RespValues;
import io.shardgate.protocol.RespWriter;
import io.shardgate.protocol.Slots;
import io.shardgate.router.Router;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Orders the commands of one connection. A command starts only after the earlier commands on its keys have completed,
 * so no retry can reorder them; commands on other keys run concurrently. Replies are written in arrival order.
 *
 * <p>Consecutive plain reads, plain writes or session writes that wait on one key start together as one batch.
 *
 * <p>A write that ends in {@code TIMEOUT} may still be applied. The commands queued behind it could overtake it, so they
 * get {@code TRYAGAIN} instead.
 */
final class CommandPipeline {
    private static final int MAX_PENDING_COUNT = 1_024;

    /** Bounds the chain of commands on one key, whose round trips must all fit in the request timeout. */
    private static final int MAX_WAITING_COUNT = 32;

    private static final int MAX_BATCH_REQUEST_BYTES = 256 << 10;

    /** After a larger reply, the next command on the key starts alone, because its reply may be as large. */
    private static final int MAX_BATCHED_REPLY_BYTES = 16 << 10;

    private static final int MAX_INLINE_CONVERSION_BYTES = 256 << 10;

    private static final byte[] PREDECESSOR_TIMEOUT_ERROR =
            RespWriter.encodeError("TRYAGAIN an earlier pipelined write on the same key has an unknown outcome");

    private final Router router;
    private final ClientChannel channel;
    private final ConnectionMemory memory;
    private final Runnable progressListener;
    private final ArrayDeque<PendingCommand> pendingCommands = new ArrayDeque<>();
    private final ArrayDeque<PendingCommand> readyCommands = new ArrayDeque<>();
    private final Map<Long, PendingCommand> lastCommandsByKeyId = new HashMap<>();
    private @Nullable PendingCommand barrier;
    private int waitingCount;
    private boolean isStartingCommands;
    private boolean isClosed;

    CommandPipeline(Router router, ClientChannel channel, ConnectionMemory memory, Runnable progressListener) {
        this.router = router;
        this.channel = channel;
        this.memory = memory;
        this.progressListener = progressListener;
    }

    boolean isEmpty() {
        return pendingCommands.isEmpty();
    }

    boolean hasCapacity() {
        return barrier == null
                && waitingCount < MAX_WAITING_COUNT
                && pendingCommands.size() < MAX_PENDING_COUNT
                && memory.hasCapacity(pendingCommands.size(), pendingCommands.size());
    }

    /** Adds a reply that the router has computed itself. */
    void addReply(byte[] reply, boolean isResp3) {
        PendingCommand command = new PendingCommand();
        command.isResp3 = isResp3;
        pendingCommands.add(command);
        completeCommand(command, null, reply);
    }

    /** Adds a command on {@code keys}. One without keys, a scan, runs after all earlier and before all later ones. */
    void addCommand(List<byte[]> keys, long requestBytes, boolean isResp3, Consumer<PendingCommand> action) {
        addCommand(new PendingCommand(), keys, requestBytes, isResp3, action);
    }

    void addCommand(
            PendingCommand command,
            List<byte[]> keys,
            long requestBytes,
            boolean isResp3,
            Consumer<PendingCommand> action) {
        command.action = action;
        command.isResp3 = isResp3;
        command.deadlineNanos = router.computeDeadlineNanos();
        command.bufferedBytes = requestBytes;
        memory.addBytes(requestBytes);
        if (barrier != null) {
            addDependency(barrier, command);
        }
        if (keys.isEmpty()) {
            pendingCommands.forEach(predecessor -> addDependency(predecessor, command));
            barrier = command;
        }
        command.keyIds = computeKeyIds(keys);
        for (long keyId : command.keyIds) {
            PendingCommand predecessor = lastCommandsByKeyId.put(keyId, command);
            if (predecessor != null && !predecessor.equals(command)) {
                addDependency(predecessor, command);
            }
        }
        pendingCommands.add(command);
        waitingCount++;
        if (command.predecessorCount == 0) {
            readyCommands.add(command);
            startReadyCommands();
        }
    }

    /** Ends {@code command} with the RESP3 value {@code reply}, which follows the bytes of {@code replyPrefix}. */
    void completeCommand(PendingCommand command, byte @Nullable [] replyPrefix, byte[] reply) {
        if (isClosed) {
            return;
        }
        command.action = null;
        command.batchableCommand = null;
        command.replyPrefix = replyPrefix;
        command.isConverting = !command.isResp3 && reply.length > MAX_INLINE_CONVERSION_BYTES && reply[0] != '$';
        command.reply = command.isResp3 || command.isConverting ? reply : RespValues.convertToResp2(reply);
        if (command.isConverting) {
            convertOnWorker(command, reply);
        }
        memory.addBytes(reply.length - command.bufferedBytes);
        command.bufferedBytes = reply.length;
        if (command.equals(barrier)) {
            barrier = null;
        }
        for (PendingCommand successor : command.getSuccessors()) {
            successor.hasUnknownOutcome |= command.hasUnknownOutcome;
            if (--successor.predecessorCount == 0 && !successor.isBatched) {
                if (reply.length > MAX_BATCHED_REPLY_BYTES) {
                    successor.batchableCommand = null;
                }
                readyCommands.add(successor);
            }
        }
        writeCompletedReplies();
        startReadyCommands();
        progressListener.run();
    }

    /**
     * Returns {@code first}, which is starting, and the waiting commands that start with it. The caller must complete
     * them in order, or call {@link #cancelBatch}.
     */
    List<PendingCommand> collectBatch(PendingCommand first) {
        List<PendingCommand> batch = new ArrayList<>();
        batch.add(first);
        long requestBytes = first.bufferedBytes;
        for (PendingCommand next = first.findBatchableSuccessor(); next != null; next = next.findBatchableSuccessor()) {
            requestBytes += next.bufferedBytes;
            if (requestBytes > MAX_BATCH_REQUEST_BYTES) {
                break;
            }
            next.isBatched = true;
            waitingCount--;
            batch.add(next);
        }
        return batch;
    }

    /** Makes the commands of a batch that changed nothing wait again, to start one at a time. */
    void cancelBatch(List<PendingCommand> batch) {
        if (isClosed) {
            return;
        }
        for (PendingCommand command : batch) {
            command.isBatched = false;
            command.batchableCommand = null;
        }
        waitingCount += batch.size();
        readyCommands.add(batch.getFirst());
        startReadyCommands();
    }

    /** Starts the commands that waited for the client to read. That wait does not count toward their timeout. */
    void handleWritable() {
        if (!readyCommands.isEmpty()) {
            long deadlineNanos = router.computeDeadlineNanos();
            pendingCommands.forEach(command -> command.deadlineNanos = deadlineNanos);
            startReadyCommands();
        }
    }

    /** Drops the commands that have not started, and all replies. */
    void closePipeline() {
        isClosed = true;
        pendingCommands.clear();
        readyCommands.clear();
        lastCommandsByKeyId.clear();
    }

    private void convertOnWorker(PendingCommand command, byte[] reply) {
        router.runOnWorker(() -> RespValues.convertToResp2(reply), converted -> {
            command.reply = converted;
            command.isConverting = false;
            writeCompletedReplies();
            progressListener.run();
        });
    }

    private static void addDependency(PendingCommand predecessor, PendingCommand command) {
        if (predecessor.reply == null) {
            predecessor.addSuccessor(command);
        } else {
            command.hasUnknownOutcome |= predecessor.hasUnknownOutcome;
        }
    }

    private void startReadyCommands() {
        if (isStartingCommands) {
            return;
        }
        isStartingCommands = true;
        while (!readyCommands.isEmpty() && channel.isWritable()) {
            PendingCommand command = readyCommands.remove();
            Consumer<PendingCommand> action = command.action;
            waitingCount--;
            if (command.hasUnknownOutcome) {
                completeCommand(command, null, PREDECESSOR_TIMEOUT_ERROR);
            } else if (action != null) {
                action.accept(command);
            }
        }
        isStartingCommands = false;
    }

    private void writeCompletedReplies() {
        for (PendingCommand command = pendingCommands.peek();
                command != null && command.reply != null && !command.isConverting;
                command = pendingCommands.peek()) {
            pendingCommands.remove();
            memory.addBytes(-command.bufferedBytes);
            for (long keyId : command.keyIds) {
                lastCommandsByKeyId.remove(keyId, command);
            }
            byte[] reply = command.reply;
            if (command.replyPrefix != null) {
                channel.writeBytes(command.replyPrefix);
            }
            channel.writeBytes(reply);
        }
    }

    /** Omits consecutive repetitions, of which a long transaction has thousands. */
    private static long[] computeKeyIds(List<byte[]> keys) {
        long[] keyIds = new long[keys.size()];
        int count = 0;
        for (int i = 0; i < keyIds.length; i++) {
            if (i == 0 || !Arrays.equals(keys.get(i), keys.get(i - 1))) {
                keyIds[count++] = computeKeyId(keys.get(i));
            }
        }
        return count == keyIds.length ? keyIds : Arrays.copyOf(keyIds, count);
    }

    /** Keys with the same ID are ordered as one key, which costs only concurrency. */
    private static long computeKeyId(byte[] key) {
        return ((long) Slots.computeSlot(key) << Integer.SIZE) | Integer.toUnsignedLong(Arrays.hashCode(key));
    }
}
