package io.shardgate.router.connection;

import io.shardgate.protocol.RequestIds;
import io.shardgate.protocol.RespWriter;
import io.shardgate.router.Router;
import io.shardgate.router.diagnosis.ClientInfo;
import io.shardgate.router.dispatch.CallResult;
import io.shardgate.router.dispatch.RequestOrigin;
import io.shardgate.router.dispatch.SlotFence;
import io.shardgate.router.memory.CreditAccount;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Orders the commands of one connection. Invariant: the writes on one slot take effect in the order sent, and none runs behind one that a
 * fault has skipped, unless it arrived after {@code NOSPACE} or {@code CLUSTERDOWN} was sent.
 *
 * <p>A command starts once the earlier commands on its slots have completed, so each slot has at most one request in flight. A command that
 * completes without a node's reply becomes a cause of {@link SkippedWrites}, and a write that may still be applied blocks its slot.
 */
final class CommandPipeline {
    private static final int[] NO_SLOTS = {};
    private static final int MAX_PENDING_COUNT = 1_024;

    /** Bounds the commands that wait for an earlier one, and with that the size of a batch. */
    private static final int MAX_WAITING_COUNT = 32;

    /** After a larger reply, the next command on the key starts alone, because its reply may be as large. */
    private static final int MAX_BATCHED_REPLY_BYTES = 16 << 10;

    private static final CallResult BEHIND_EXPIRED_WRITE = CallResult.createError(
            CallResult.Status.CLUSTERDOWN,
            "not executed, because the request ID of an earlier write on its slot expired while it waited");

    private final Router router;
    private final ClientChannel channel;
    private final CreditAccount account;
    private final ClientInfo client;
    private final Runnable progressListener;
    private final StallGuard stallGuard;
    private final CumulativeOutputWait cumulativeWait;
    private final OutputWait outputWait;
    private final ReplyQueue replies;
    private final PipelineCredit credit;
    private final SlotQueues slotQueues = new SlotQueues();
    private final SkippedWrites skippedWrites = new SkippedWrites();
    private final CommandDeadlines deadlines;
    private final BitSet blockedSlots = new BitSet(0);

    /** The slots whose last error is the {@code TIMEOUT} of a plain write, which its resolution may cancel. Their next write is refused. */
    private final BitSet timedOutSlots = new BitSet(0);

    private final ArrayDeque<PendingCommand> readyCommands = new ArrayDeque<>();
    private int waitingCount;
    private long nextIndex;
    private long nextInputOffset;

    /** The index of the first command since the connection was last idle. */
    private long pipelineStartIndex;

    private boolean hasWrite;
    private boolean hasEverWritten;
    private boolean isStartingCommands;

    CommandPipeline(
            Router router, ClientChannel channel, CreditAccount account, ClientInfo client, Runnable progressListener) {
        this.client = client;
        this.router = router;
        this.channel = channel;
        this.account = account;
        this.progressListener = progressListener;
        replies = new ReplyQueue(router, channel, account, this::advancePipeline, skippedWrites::handleWrittenReply);
        credit = new PipelineCredit(channel, account, replies);
        stallGuard = new StallGuard(router, channel, this::resumeCommands);
        cumulativeWait = new CumulativeOutputWait(
                router.getEnvironment(), channel, stallGuard, this::findOldestUnansweredOffset);
        outputWait = createOutputWait();
        deadlines = new CommandDeadlines(router, channel);
    }

    OutputWait createOutputWait() {
        return new OutputWait(router.getEnvironment(), stallGuard, cumulativeWait);
    }

    StallGuard getStallGuard() {
        return stallGuard;
    }

    PipelineCredit getCredit() {
        return credit;
    }

    /** A read ends in {@code TOOLARGE} once the replies to the requests with the returned origin exceed {@code maxReplyBytes}. */
    RequestOrigin createOrigin(PendingCommand command, long maxReplyBytes) {
        return new RequestOrigin(
                stallGuard,
                command.isPlainWrite(),
                command.inputEndOffset,
                command.watchStartNanos,
                new CommandFence(command.slots, command.bufferedBytes),
                credit.createCredit(command, command.isWrite ? Long.MAX_VALUE : maxReplyBytes),
                client);
    }

    boolean isEmpty() {
        return replies.getSize() == 0;
    }

    boolean isClosed() {
        return replies.isClosed();
    }

    /** Returns whether a failed write still affects later commands. */
    boolean hasFailedWrites() {
        return !skippedWrites.isEmpty() || !blockedSlots.isEmpty() || !timedOutSlots.isEmpty();
    }

    /** Returns whether the client has sent more than one command since the connection was last idle. */
    boolean isPipelining() {
        return nextIndex - pipelineStartIndex > 1 || channel.hasUnparsedInput();
    }

    /** Returns whether a write was added since the connection was last idle. */
    boolean hasWrite() {
        return hasWrite;
    }

    /** Returns whether a write was ever added. An idle moment does not prove that the client has finished that pipeline. */
    boolean hasEverWritten() {
        return hasEverWritten;
    }

    void inheritWrites(CommandPipeline predecessor) {
        hasEverWritten = predecessor.hasEverWritten;
    }

    boolean hasCapacity() {
        return !slotQueues.hasScan()
                && waitingCount < MAX_WAITING_COUNT
                && replies.getSize() < MAX_PENDING_COUNT
                && credit.hasCapacity();
    }

    /** Reports input on an idle connection. */
    void handlePipelineStart() {
        pipelineStartIndex = nextIndex;
        hasWrite = false;
        stallGuard.recordPipelineStart();
    }

    void handleInputArrival() {
        deadlines.handleInputArrival();
        limitSkippedWrites();
    }

    /** Lets further input run behind the errors that were sent before, even if the connection always has unparsed input. */
    void handleEmptySocket() {
        if (!skippedWrites.isEmpty() && !stallGuard.isClientClosed()) {
            skippedWrites.handleDrainedInput(channel.getReceivedBytes());
        }
    }

    /** Lets further input run behind the failed writes whose errors have been sent. A closed client has sent all of its input before. */
    void limitSkippedWrites() {
        if (skippedWrites.isEmpty() || channel.hasUnsentOutput() || stallGuard.isClientClosed()) {
            return;
        }
        boolean isSocketEmpty = !channel.isInputPaused() && !channel.hasUnreadInput();
        boolean hasFurtherInput = channel.hasUnparsedInput() || !isSocketEmpty;
        boolean hasSentErrors = skippedWrites.hasWrittenErrors();
        skippedWrites.handleSentReplies(
                nextIndex,
                hasFurtherInput ? channel.getReceivedBytes() : 0,
                isSocketEmpty,
                () -> hasFurtherInput ? channel.estimateArrivedBytes() : 0);
        if (!hasFurtherInput) {
            skippedWrites.handleDrainedInput(channel.getReceivedBytes());
        }
        PendingCommand oldest = replies.findOldestUnanswered();
        if (oldest != null) {
            skippedWrites.removeCausesBefore(oldest.index, oldest.inputStartOffset);
        } else {
            skippedWrites.removeCausesBefore(nextIndex, hasFurtherInput ? nextInputOffset : Long.MAX_VALUE);
        }
        if (isSocketEmpty && isEmpty() && !channel.hasQueuedInput()) {
            skippedWrites.endDrain();
        } else if (isSocketEmpty && hasSentErrors) {
            // With a backlog in the socket, draining could refuse the whole rest of a stream.
            skippedWrites.drainIfChainIsOverdue(
                    router.getEnvironment().getNanoTime(),
                    router.getSettings().getRequestTimeoutNanos(),
                    router::isSlotDown);
        }
    }

    /** Adds a reply that the router has computed itself. */
    void addReply(byte[] reply, boolean isResp3) {
        PendingCommand command = new PendingCommand(NO_SLOTS, false, isResp3);
        enqueueCommand(command);
        replies.storeReply(command, null, reply);
        advancePipeline();
    }

    void addError(String errorText, boolean isResp3) {
        addReply(RespWriter.encodeError(errorText), isResp3);
    }

    /** Adds the {@code error} of a command that a fault has skipped before its slots were known. */
    void addSkippedCommand(CallResult error, boolean isResp3) {
        PendingCommand command = new PendingCommand(NO_SLOTS, false, isResp3);
        enqueueCommand(command);
        addCause(command, error);
        replies.storeReply(command, null, error.reply());
        advancePipeline();
    }

    /** Returns the error of an {@link #addSkippedCommand} that applies to the next command. */
    @Nullable
    CallResult findErrorForAllSlots() {
        return skippedWrites.findErrorForAllSlots(nextIndex, nextInputOffset);
    }

    /** Adds a data command. One without slots, a scan, runs after all earlier and before all later ones. */
    void addCommand(PendingCommand command, long requestBytes, Consumer<PendingCommand> action) {
        command.error = command.isWrite ? findErrorForAllSlots() : null;
        if (command.error == null) {
            command.error = skippedWrites.findDrainError();
        }
        if (command.error != null) {
            command.batchableCommand = null;
        }
        command.action = action;
        command.deadlineNanos = deadlines.computeDeadlineNanos();
        command.bufferedBytes = requestBytes;
        hasWrite |= command.isWrite;
        hasEverWritten |= command.isWrite;
        enqueueCommand(command);
        waitingCount++;
        if (slotQueues.addCommand(command)) {
            readyCommands.add(command);
            advancePipeline();
        }
    }

    /** Ends {@code command} with a definite result: the RESP3 value {@code reply}, which follows the bytes of {@code replyPrefix}. */
    void completeCommand(PendingCommand command, byte @Nullable [] replyPrefix, byte[] reply) {
        if (!command.isBatched) {
            stallGuard.recordCompletion(command.startNanos);
        }
        finishCommand(command, replyPrefix, reply);
    }

    /** Ends {@code command} with {@code reply}, because its request, or one that it depends on, has ended in {@code error}. */
    void failCommand(PendingCommand command, CallResult error, byte[] reply) {
        CallResult successorError = switch (error.status()) {
            case EXECUTED, DUPLICATE -> hasExpiredInStall(command, reply) ? BEHIND_EXPIRED_WRITE : null;
            case BADTOKEN -> null;
            case NOSPACE, CLUSTERDOWN, DROPPED -> error;
            case TRYAGAIN, SPLIT ->
                throw new IllegalStateException("the ordered command at index=" + command.index + " got TRYAGAIN");
            case TIMEOUT -> router.getSettings().hasOrderedTimeout() ? null : CallResult.BEHIND_UNRESOLVED_WRITE;
        };
        command.error = error;
        if (successorError != null) {
            addCause(command, successorError);
            if (error.status() == CallResult.Status.TIMEOUT && command.isPlainWrite()) {
                Arrays.stream(command.slots).forEach(timedOutSlots::set);
            }
        }
        completeCommand(command, null, reply);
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
            command.isStarted = false;
            command.batchableCommand = null;
        }
        waitingCount += batch.size();
        readyCommands.add(batch.getFirst());
        advancePipeline();
    }

    /** Starts the commands that waited for the client to read, or after a stall. */
    void resumeCommands() {
        if (!readyCommands.isEmpty()) {
            advancePipeline();
        }
    }

    /** Fails the commands that have not started with {@code error}. The writes behind them on their slots do not run either. */
    void evictWaitingCommands(CallResult error) {
        replies.evictWaitingCommands(error);
        resumeCommands();
    }

    /** Drops all further replies. The commands still run. */
    void closePipeline() {
        replies.closeQueue();
        stallGuard.recordClientClose();
        resumeCommands();
    }

    private boolean hasExpiredInStall(PendingCommand command, byte[] reply) {
        return stallGuard.hasWaitedThroughStall(command.inputEndOffset) && RequestIds.findTimeRefusal(reply) != null;
    }

    private void addCause(PendingCommand command, CallResult successorError) {
        if (!command.isWatch) {
            Arrays.stream(command.slots).forEach(timedOutSlots::clear);
            skippedWrites.addCause(
                    command, successorError, router.getEnvironment().getNanoTime());
        }
    }

    private void enqueueCommand(PendingCommand command) {
        command.index = nextIndex++;
        command.inputStartOffset = nextInputOffset;
        nextInputOffset = channel.getParsedBytes();
        command.inputEndOffset = nextInputOffset;
        replies.addCommand(command);
    }

    private void finishCommand(PendingCommand command, byte @Nullable [] replyPrefix, byte[] reply) {
        command.action = null;
        command.batchableCommand = null;
        replies.storeReply(command, replyPrefix, reply);
        slotQueues.removeCommand(command, successor -> {
            if (reply.length > MAX_BATCHED_REPLY_BYTES) {
                successor.batchableCommand = null;
            }
            readyCommands.add(successor);
        });
        advancePipeline();
    }

    /** Returns {@link Long#MAX_VALUE} if all input has its reply. */
    private long findOldestUnansweredOffset() {
        PendingCommand oldest = replies.findOldestUnanswered();
        if (oldest != null) {
            return oldest.inputEndOffset;
        }
        return channel.hasUnparsedInput() ? channel.getParsedBytes() + 1 : Long.MAX_VALUE;
    }

    /** Starts the ready commands, which may complete at once, and then writes the replies that are due. */
    private void advancePipeline() {
        if (isStartingCommands) {
            return;
        }
        isStartingCommands = true;
        startReadyCommands();
        isStartingCommands = false;
        replies.writeDueReplies();
        credit.retryWaiters();
        progressListener.run();
    }

    private void startReadyCommands() {
        while (!readyCommands.isEmpty() && (isClosed() || readyCommands.element().isEvicted || channel.isWritable())) {
            outputWait.setWaiting(false);
            PendingCommand command = readyCommands.element();
            if (!command.isEvicted
                    && (command.isPlainWrite() || stallGuard.isInputOverdue())
                    && stallGuard.shouldDelayWrites()) {
                return;
            }
            readyCommands.remove();
            waitingCount--;
            command.startNanos = router.getEnvironment().getNanoTime();
            CallResult error = command.isWrite && command.error == null ? findWriteError(command) : command.error;
            if (error != null) {
                command.error = error;
                addCause(command, error);
                finishCommand(command, null, error.reply());
            } else {
                command.isStarted = true;
                Objects.requireNonNull(command.action).accept(command);
            }
        }
        outputWait.setWaiting(!readyCommands.isEmpty());
    }

    private @Nullable CallResult findWriteError(PendingCommand write) {
        boolean followsTimeout =
                !timedOutSlots.isEmpty() && Arrays.stream(write.slots).anyMatch(timedOutSlots::get);
        return followsTimeout ? CallResult.BEHIND_UNRESOLVED_WRITE : skippedWrites.findError(write);
    }

    private final class CommandFence implements SlotFence {
        private final int[] slots;

        /** The size of the write, which the router keeps while it blocks the slot. */
        private final long requestBytes;

        CommandFence(int[] slots, long requestBytes) {
            this.requestBytes = requestBytes;
            this.slots = slots;
        }

        @Override
        public boolean isBlocked() {
            return !blockedSlots.isEmpty()
                    && (slots.length == 0 || Arrays.stream(slots).anyMatch(blockedSlots::get));
        }

        @Override
        public void raiseFloor(CallResult result) {
            // The sequence is that of the first slot's shard. DataCommands covers the other slots of a transaction.
            router.getSequenceFloors().recordResult(slots[0], result);
        }

        @Override
        public void setBlocked(boolean isBlocked) {
            account.addBytes(isBlocked ? requestBytes : -requestBytes);
            for (int slot : slots) {
                blockedSlots.set(slot, isBlocked);
            }
        }
    }
}
