package io.shardgate.router.connection;

import io.shardgate.protocol.RespValues;
import io.shardgate.protocol.RespWriter;
import io.shardgate.protocol.command.UnknownPoolException;
import io.shardgate.router.PipelinedWriteWindow;
import io.shardgate.router.Router;
import io.shardgate.router.dispatch.CallResult;
import io.shardgate.router.dispatch.RequestOrigin;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Orders the commands of one connection. A command starts only after the earlier commands on its slots have completed, so
 * no retry can reorder those of one hash tag; commands on other slots run concurrently. Replies are written in arrival order.
 *
 * <p>Consecutive plain reads, plain writes or session writes that wait on one slot start together as one batch.
 *
 * <p>A write that ends in {@code TRYAGAIN}, {@code TIMEOUT} or {@code NOSPACE} will be repeated, or may still be applied.
 * The commands behind it could overtake it, so they get {@code TRYAGAIN} instead.
 */
final class CommandPipeline {
    private static final int[] NO_SLOTS = {};
    private static final int MAX_PENDING_COUNT = 1_024;

    /** Bounds the commands that wait for an earlier one, and with that the size of a batch. */
    private static final int MAX_WAITING_COUNT = 32;

    /** A connection sends more only while its commands take less than the request timeout divided by this. */
    private static final int LATENCY_LIMIT_DIVISOR = 10;

    /** After a larger reply, the next command on the key starts alone, because its reply may be as large. */
    private static final int MAX_BATCHED_REPLY_BYTES = 16 << 10;

    private static final int MIN_DISCARDED_REPLY_BYTES = 64 << 10;
    private static final int MAX_INLINE_CONVERSION_BYTES = 256 << 10;
    private static final long QUEUE_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final Router router;
    private final ClientChannel channel;
    private final ConnectionMemory memory;
    private final Runnable progressListener;
    private final PipelineFailures failures;
    private final StallGuard stallGuard;
    private final CumulativeOutputWait cumulativeWait;
    private final OutputWait outputWait;
    private final CongestionWindow congestionWindow;
    private final ArrayDeque<PendingCommand> pendingCommands = new ArrayDeque<>();
    private final ArrayDeque<PendingCommand> readyCommands = new ArrayDeque<>();
    private final Map<Integer, PendingCommand> lastCommandsBySlot = new HashMap<>();
    private @Nullable PendingCommand barrier;

    /** The last temporary error that the router has computed itself, until it is written. */
    private @Nullable PendingCommand unwrittenRefusal;

    private OptionalLong maxDeadlineNanos = OptionalLong.empty();
    private int waitingCount;
    private int unfinishedPartCount;
    private long unfinishedBytes;

    /** The number of commands since the connection was last idle. */
    private long addedCount;

    private boolean hasWrite;
    private boolean hasPlainWrite;
    private boolean isStartingCommands;
    private boolean isClosed;

    CommandPipeline(Router router, ClientChannel channel, ConnectionMemory memory, Runnable progressListener) {
        this.router = router;
        this.channel = channel;
        this.memory = memory;
        this.progressListener = progressListener;
        congestionWindow = new CongestionWindow(
                TimeUnit.MILLISECONDS.toNanos(router.getSettings().requestTimeoutMillis()) / LATENCY_LIMIT_DIVISOR);
        failures = new PipelineFailures(router, channel);
        stallGuard = new StallGuard(router, channel, this::resumeCommands);
        cumulativeWait = new CumulativeOutputWait(
                router.getEnvironment(), channel, stallGuard, this::findOldestUnansweredOffset);
        outputWait = createOutputWait();
    }

    OutputWait createOutputWait() {
        return new OutputWait(router.getEnvironment(), stallGuard, cumulativeWait);
    }

    StallGuard getStallGuard() {
        return stallGuard;
    }

    PipelineFailures getFailures() {
        return failures;
    }

    RequestOrigin createOrigin(PendingCommand command) {
        return new RequestOrigin(stallGuard, command.isPlainWrite(), command.inputOffset, command.watchStartNanos);
    }

    boolean isEmpty() {
        return pendingCommands.isEmpty();
    }

    boolean isClosed() {
        return isClosed;
    }

    /** Returns whether the client has sent more than one command since the connection was last idle. */
    boolean isPipelining() {
        return addedCount > 1 || channel.hasUnparsedInput();
    }

    /** Returns whether a write was added since the connection was last idle. */
    boolean hasWrite() {
        return hasWrite;
    }

    /** Returns whether a plain write was added since the connection was last idle. */
    boolean hasPlainWrite() {
        return hasPlainWrite;
    }

    boolean hasCapacity() {
        return barrier == null
                && waitingCount < MAX_WAITING_COUNT
                && pendingCommands.size() < MAX_PENDING_COUNT
                && congestionWindow.hasCapacity()
                && router.getPipelineWindow().hasCapacity(unfinishedPartCount, unfinishedBytes)
                && memory.hasCapacity(pendingCommands.size());
    }

    /** Reports new input while all earlier input has been handled. */
    void handleNewInput(boolean wasIdle) {
        if (unwrittenRefusal == null && !channel.hasUnsentOutput()) {
            failures.clearRefusals();
        }
        if (wasIdle) {
            addedCount = 0;
            hasWrite = false;
            hasPlainWrite = false;
            failures.recordPipelineStart();
            stallGuard.recordPipelineStart();
        }
    }

    /** Adds a reply that the router has computed itself. */
    void addReply(byte[] reply, boolean isResp3) {
        addReply(reply, isResp3, List.of());
    }

    /** {@code leadingArguments} are those of a discarded request. */
    void addReply(byte[] reply, boolean isResp3, List<byte[]> leadingArguments) {
        PendingCommand command = new PendingCommand(NO_SLOTS, false, isResp3);
        if (PipelineFailures.isRetryableError(reply)) {
            // The command may have been a write on any slot.
            failures.refuseAllSlots();
            unwrittenRefusal = command;
            command.discardedSlots =
                    leadingArguments.stream().flatMapToInt(this::findSlot).toArray();
        }
        addedCount++;
        pendingCommands.add(command);
        storeReply(command, null, reply);
        advancePipeline();
    }

    /** Adds a data command. One without slots, a scan, runs after all earlier and before all later ones. */
    void addCommand(PendingCommand command, long requestBytes, Consumer<PendingCommand> action) {
        command.action = action;
        command.inputOffset = channel.getParsedBytes();
        command.deadlineNanos = router.computeDeadlineNanos();
        command.bufferedBytes = requestBytes;
        command.windowBytes = requestBytes + (command.isWrite ? 0 : memory.getEstimatedReplyBytes());
        command.isFirstInPipeline = addedCount++ == 0;
        failures.recordCommand(command, !pendingCommands.isEmpty() || channel.hasUnparsedInput());
        command.hasFailed = !failures.admitCommand(command);
        hasWrite |= command.isWrite;
        hasPlainWrite |= command.isPlainWrite();
        memory.addBytes(requestBytes);
        countUnfinished(command, 1);
        if (barrier != null) {
            barrier.addSuccessor(command);
        }
        if (command.slots.length == 0) {
            pendingCommands.forEach(predecessor -> addDependency(predecessor, command));
            barrier = command;
        }
        for (int slot : command.slots) {
            PendingCommand predecessor = lastCommandsBySlot.put(slot, command);
            if (predecessor != null && !predecessor.equals(command)) {
                addDependency(predecessor, command);
            }
        }
        pendingCommands.add(command);
        waitingCount++;
        if (command.predecessorCount == 0) {
            readyCommands.add(command);
            advancePipeline();
        }
    }

    /** Ends {@code command} with the RESP3 value {@code reply}, which follows the bytes of {@code replyPrefix}. */
    void completeCommand(PendingCommand command, byte @Nullable [] replyPrefix, byte[] reply) {
        if (command.writeWindow != null) {
            if (!PipelineFailures.isRetryableError(reply)) {
                command.writeWindow.renewDeadlines(router.computeDeadlineNanos());
            }
            command.writeWindow.finishWrite(command.bufferedBytes);
        }
        command.action = null;
        command.batchableCommand = null;
        if (!command.isBatched) {
            stallGuard.recordWait(router.getEnvironment().getNanoTime() - command.startNanos);
        }
        if (congestionWindow.isUtilized() || channel.hasUnparsedInput()) {
            congestionWindow.recordLatency(command.bufferedBytes, measureLatencyNanos(command));
        }
        countUnfinished(command, -1);
        // A closed connection reserves no memory for a reply, so it must not keep or convert one.
        storeReply(command, replyPrefix, isClosed ? RespValues.OK : reply);
        if (command.equals(barrier)) {
            barrier = null;
        }
        boolean isRetryable = PipelineFailures.isRetryableError(reply);
        if (command.isWrite && PipelineFailures.isTemporaryWriteError(reply)) {
            command.isFailureCause = !command.hasFailed;
            command.hasFailed = true;
            failures.recordFailedWrite(command);
        }
        command.commands = List.of();
        if (command.hasFailed) {
            failures.refuseSlots(command.slots);
        }
        if (command.isSubmitted && command.slots.length == 1) {
            recordGroupReply(command, command.slots[0], reply);
        }
        for (PendingCommand successor : command.getSuccessors()) {
            successor.hasFailed |= command.hasFailed;
            if (--successor.predecessorCount == 0 && !successor.isBatched) {
                if (reply.length > MAX_BATCHED_REPLY_BYTES) {
                    successor.batchableCommand = null;
                }
                if (!isRetryable || isClosed) {
                    successor.deadlineNanos = router.computeDeadlineNanos();
                }
                readyCommands.add(successor);
            }
        }
        advancePipeline();
    }

    /** Reports that one shard has answered {@code command}, which still waits for others. */
    void releasePart(PendingCommand command) {
        if (command.partCount > 1) {
            countUnfinished(command, -1);
            command.windowBytes -= command.windowBytes / command.partCount--;
            countUnfinished(command, 1);
        }
    }

    void limitDeadlines(long deadlineNanos) {
        maxDeadlineNanos = OptionalLong.of(deadlineNanos);
    }

    /** Makes the commands that have not started end in {@code TRYAGAIN}. */
    void refuseWaitingCommands() {
        for (PendingCommand command : pendingCommands) {
            command.hasFailed |= command.predecessorCount > 0 && !command.isBatched;
        }
    }

    /** Refuses further commands for the group of {@code slot} if its {@code reply} shows that it let {@code command} time out. */
    void recordGroupReply(PendingCommand command, int slot, byte[] reply) {
        if (PipelineFailures.isRetryableError(reply) && router.isDeadlineNear(command.deadlineNanos)) {
            failures.refuseGroup(slot);
        }
    }

    boolean isRefusingAllSlots() {
        return failures.isRefusingAllSlots();
    }

    /**
     * Starts the waiting {@code command} together with its predecessor. The caller must complete the commands of a batch in
     * order, or call {@link #cancelBatch}.
     */
    void markBatched(PendingCommand command) {
        command.isBatched = true;
        waitingCount--;
    }

    /** Makes the commands of a batch that changed nothing wait again, to start one at a time. */
    void cancelBatch(List<PendingCommand> batch) {
        for (PendingCommand command : batch) {
            command.isBatched = false;
            command.batchableCommand = null;
        }
        waitingCount += batch.size();
        readyCommands.add(batch.getFirst());
        advancePipeline();
    }

    /** Starts the commands that waited for the client to read, or after a stall. That wait does not count toward their timeout. */
    void resumeCommands() {
        if (!readyCommands.isEmpty()) {
            long deadlineNanos = router.computeDeadlineNanos();
            pendingCommands.forEach(command -> command.deadlineNanos = deadlineNanos);
            advancePipeline();
        } else if (!pendingCommands.isEmpty() && isDiscardable(pendingCommands.element())) {
            advancePipeline();
        }
    }

    /** Replaces the large replies of reads that wait for the client with {@code TRYAGAIN}. */
    void discardWaitingReplies() {
        for (PendingCommand command : pendingCommands) {
            if (isDiscardable(command)) {
                storeReply(
                        command,
                        null,
                        CallResult.createMemoryError((int) command.bufferedBytes, false)
                                .reply());
            }
        }
        advancePipeline();
    }

    /** Drops all further replies. The commands still run. */
    void closePipeline() {
        isClosed = true;
        stallGuard.recordClientClose();
        resumeCommands();
    }

    /** Returns {@link Long#MAX_VALUE} if all input has its reply. */
    private long findOldestUnansweredOffset() {
        for (PendingCommand command : pendingCommands) {
            if (command.reply == null) {
                return command.inputOffset;
            }
        }
        return channel.hasUnparsedInput() ? channel.getParsedBytes() + 1 : Long.MAX_VALUE;
    }

    /** Returns the time since the timeout of {@code command} began. */
    private long measureLatencyNanos(PendingCommand command) {
        return router.computeDeadlineNanos() - command.deadlineNanos;
    }

    private IntStream findSlot(byte[] key) {
        try {
            return router.isReady() ? IntStream.of(router.getPools().computeClusterSlot(key)) : IntStream.empty();
        } catch (UnknownPoolException _) {
            return IntStream.empty();
        }
    }

    private void countUnfinished(PendingCommand command, int delta) {
        long deltaBytes = delta * command.windowBytes;
        unfinishedPartCount += delta * command.partCount;
        unfinishedBytes += deltaBytes;
        congestionWindow.addRequests(delta, command.bufferedBytes);
        router.getPipelineWindow().addCommands(delta, delta * command.partCount, deltaBytes);
    }

    private void storeReply(PendingCommand command, byte @Nullable [] replyPrefix, byte[] reply) {
        command.replyPrefix = replyPrefix;
        boolean needsConversion = !command.isResp3 && !isFieldMap(command, reply);
        command.isConverting = needsConversion && reply.length > MAX_INLINE_CONVERSION_BYTES && reply[0] != '$';
        command.reply = !needsConversion || command.isConverting ? reply : RespValues.convertToResp2(reply);
        if (command.isConverting) {
            router.runOnWorker(() -> RespValues.convertToResp2(reply), converted -> {
                command.reply = converted;
                command.isConverting = false;
                advancePipeline();
            });
        }
        memory.addBytes(reply.length - command.bufferedBytes);
        command.bufferedBytes = reply.length;
    }

    /** The only map that a data command returns is that of {@code HGETALL}. It has only strings, so RESP2 changes only its header. */
    private static boolean isFieldMap(PendingCommand command, byte[] reply) {
        return reply[0] == '%' && command.slots.length > 0;
    }

    private static void addDependency(PendingCommand predecessor, PendingCommand command) {
        if (predecessor.reply == null) {
            predecessor.addSuccessor(command);
        } else {
            command.hasFailed |= predecessor.hasFailed;
        }
    }

    /** Starts the ready commands, which may complete at once, and then writes the replies that are due. */
    private void advancePipeline() {
        if (isStartingCommands) {
            return;
        }
        isStartingCommands = true;
        startReadyCommands();
        isStartingCommands = false;
        writeCompletedReplies();
        progressListener.run();
    }

    private void startReadyCommands() {
        while (!readyCommands.isEmpty() && (isClosed || channel.isWritable())) {
            outputWait.setWaiting(false);
            PendingCommand command = readyCommands.element();
            // Waiting here instead of in the dispatcher does not use up the write's timeout.
            if (command.isPlainWrite() && stallGuard.shouldDelayWrites()) {
                return;
            }
            readyCommands.remove();
            waitingCount--;
            command.startNanos = router.getEnvironment().getNanoTime();
            if (command.hasFailed) {
                completeCommand(command, null, PipelineFailures.PREDECESSOR_ERROR);
            } else if (command.isWrite
                    && command.bufferedBytes >= PipelinedWriteWindow.MIN_WRITE_BYTES
                    && command.writeWindow == null
                    && isPipelining()) {
                command.writeWindow = router.getPipelineWindow().getWriteWindow(router.getGroupId(command.slots[0]));
                command.writeWindow.addWrite(command.bufferedBytes, command.deadlineNanos, deadlineNanos -> {
                    long windowWaitNanos = router.getEnvironment().getNanoTime() - command.startNanos;
                    stallGuard.recordWait(windowWaitNanos);
                    startCommand(command, deadlineNanos);
                });
                scheduleQueueCheck(command);
            } else {
                startCommand(command, command.deadlineNanos);
            }
        }
        outputWait.setWaiting(!readyCommands.isEmpty());
    }

    /** Reports the wait of a queued {@code write} periodically, as the dispatcher does for a submitted one. */
    private void scheduleQueueCheck(PendingCommand write) {
        if (!write.isSubmitted && write.reply == null) {
            stallGuard.recordWait(router.getEnvironment().getNanoTime() - write.startNanos);
            router.getEnvironment().scheduleTask(QUEUE_CHECK_INTERVAL_NANOS, () -> scheduleQueueCheck(write));
        }
    }

    private void startCommand(PendingCommand command, long deadlineNanos) {
        boolean isLimited = maxDeadlineNanos.isPresent() && maxDeadlineNanos.getAsLong() - deadlineNanos < 0;
        command.deadlineNanos = isLimited ? maxDeadlineNanos.getAsLong() : deadlineNanos;
        Objects.requireNonNull(command.action).accept(command);
    }

    /** A large reply that waits here instead of in the channel can still be discarded. */
    private boolean shouldKeepReply(PendingCommand command) {
        return isDiscardable(command) && !isClosed && !channel.isWritable();
    }

    private static boolean isDiscardable(PendingCommand command) {
        return command.isSubmitted
                && !command.isWrite
                && command.reply != null
                && !command.isConverting
                && command.reply.length > MIN_DISCARDED_REPLY_BYTES;
    }

    private void writeCompletedReplies() {
        for (PendingCommand command = pendingCommands.peek();
                command != null && command.reply != null && !command.isConverting && !shouldKeepReply(command);
                command = pendingCommands.peek()) {
            pendingCommands.remove();
            if (command.equals(unwrittenRefusal)) {
                unwrittenRefusal = null;
            }
            if (command.isWrite && command.hasFailed) {
                failures.recordWrittenError(command);
            } else if (command.discardedSlots != null) {
                failures.recordWrittenDiscard(command.discardedSlots);
            }
            memory.addBytes(-command.bufferedBytes);
            for (int slot : command.slots) {
                lastCommandsBySlot.remove(slot, command);
            }
            if (isClosed) {
                continue;
            }
            byte[] reply = command.reply;
            if (command.replyPrefix != null) {
                channel.writeBytes(command.replyPrefix);
            }
            if (!command.isResp3 && isFieldMap(command, reply)) {
                channel.writeBytes(new RespWriter()
                        .writeArrayHeader(2 * RespValues.readInteger(reply, 0))
                        .takeBytes());
                channel.writeRange(reply, RespValues.skipHeaderAndString(reply, 0), reply.length);
            } else {
                channel.writeBytes(
                        command.isFirstInPipeline ? failures.preventResend(command, reply, pendingCommands) : reply);
            }
        }
    }
}
