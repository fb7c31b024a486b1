package io.shardgate.router.connection;

import io.shardgate.protocol.RespRequestException;
import io.shardgate.protocol.RespRequestParser;
import io.shardgate.router.Router;
import io.shardgate.router.diagnosis.ClientInfo;
import io.shardgate.router.dispatch.CallResult;
import io.shardgate.router.memory.CreditAccount;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The client protocol for one connection: it takes parsed commands and writes reply bytes to a {@link ClientChannel}.
 * It runs on the thread of its {@link Router} and uses no socket, so the simulator can drive it.
 */
public final class ClientConnection {
    private static final CallResult EVICTED = CallResult.createError(
            CallResult.Status.CLUSTERDOWN,
            "not executed, because its client has paused, and other clients needed the memory");

    private final Router router;
    private final ClientChannel channel;
    private final ClientState state;
    private final CreditAccount account;
    private final CommandPipeline pipeline;
    private final CommandDecoder decoder;
    private final TransactionCommands transaction;

    private @Nullable RefusedCommands refusedCommands;

    private boolean isInputEnded;
    private boolean isClosed;

    /** {@code clientId} is what {@code CLIENT ID} and {@code HELLO} report. */
    public ClientConnection(Router router, ClientChannel channel, long clientId) {
        this(
                router,
                channel,
                new ClientState(
                        router.getSettings().users(),
                        new ClientInfo(
                                clientId,
                                channel.getAddress(),
                                router.getEnvironment().getNanoTime()),
                        channel.getHostHash()));
    }

    private ClientConnection(Router router, ClientChannel channel, ClientState state) {
        this.router = router;
        this.channel = channel;
        account = channel.getCreditAccount();
        this.state = state;
        pipeline = new CommandPipeline(router, channel, account, state.getInfo(), this::handleProgress);
        decoder = new CommandDecoder(router, channel, state, account, pipeline, this::handleProgress, this::endInput);
        transaction = decoder.getTransaction();
    }

    /**
     * Returns a function that continues this connection on another router of its process, and runs on that router's thread. The connection
     * must be idle and not multiplexed, and is not used again.
     */
    public BiFunction<Router, ClientChannel, ClientConnection> prepareSuccessor() {
        return (newRouter, newChannel) -> {
            ClientConnection successor = new ClientConnection(newRouter, newChannel, state);
            successor.decoder.inheritState(decoder);
            successor.pipeline.inheritWrites(pipeline);
            return successor;
        };
    }

    /** Returns whether a failed write still affects later commands, which a successor would run. */
    public boolean hasFailedWrites() {
        return pipeline.hasFailedWrites();
    }

    public ClientInfo getInfo() {
        return state.getInfo();
    }

    public boolean isAuthenticated() {
        return state.isAuthenticated();
    }

    /** Returns false while the caller should withhold commands, in order to keep the connection's memory bounded. */
    public boolean isAcceptingCommands() {
        MultiplexedCalls calls = decoder.findMultiplexedCalls();
        if (isInputEnded || refusedCommands != null) {
            return !isInputEnded;
        } else if (decoder.isDeferring()) {
            return false;
        }
        if (calls == null) {
            return channel.isWritable() && pipeline.hasCapacity();
        }
        return calls.isAcceptingCalls() && (pipeline.isEmpty() || pipeline.hasCapacity());
    }

    /** Returns the approximate size of the requests and unwritten replies that the connection holds. */
    public long getBufferedBytes() {
        return account.getCommandBytes() + transaction.getBufferedBytes();
    }

    /** Returns the size of the queued commands and watched keys. */
    public long getTransactionBytes() {
        return transaction.getBufferedBytes();
    }

    public boolean hasOrderedCommands() {
        return !pipeline.isEmpty();
    }

    public boolean hasPendingCommands() {
        MultiplexedCalls calls = decoder.findMultiplexedCalls();
        return !pipeline.isEmpty()
                || decoder.isDeferring()
                || (calls != null && !calls.isEmpty())
                || (refusedCommands != null && !refusedCommands.isEmpty());
    }

    /** Returns whether everything received has been answered, so that the client may be between two pipelines. */
    public boolean isIdle() {
        return !hasPendingCommands() && !channel.hasUnparsedInput() && !channel.hasUnsentOutput();
    }

    /** Returns whether the connection should start only a few commands at a time, because other clients wait meanwhile. */
    public boolean shouldYield() {
        return router.hasSparseTraffic();
    }

    public boolean isMultiplexed() {
        return decoder.findMultiplexedCalls() != null;
    }

    public boolean hasOpenTransaction() {
        return transaction.isQueuing() || transaction.getBufferedBytes() > 0;
    }

    /**
     * Returns whether a stock client's reconnection could change data wrongly. It may resend a pipeline, which repeats a plain write and moves
     * a read behind a write with a request ID. Or it may continue a transaction without its {@code WATCH} or {@code MULTI}.
     */
    public boolean isUnsafeToClose() {
        return pipeline.hasEverWritten() || hasOpenTransaction() || transaction.isAborted();
    }

    /** Returns whether a write has arrived since the connection was last idle. */
    public boolean hasPipelinedWrite() {
        return pipeline.hasWrite();
    }

    /** Returns whether the connection needs to know if a close follows its input, so the channel should keep reading. */
    public boolean isCheckingForClose() {
        return pipeline.getStallGuard().isReadingAhead();
    }

    /** Returns the offset up to which the channel must read before the oldest command can run, or 0. */
    public long getRequiredInputOffset() {
        return pipeline.getStallGuard().getRequiredInputOffset();
    }

    /** Returns the measurement for input that the channel withholds from this connection. */
    public OutputWait createOutputWait() {
        return pipeline.createOutputWait();
    }

    /** Reports, before any input, that the connection may have waited in the accept queue through a stall. */
    public void handleStalledAccept() {
        pipeline.getStallGuard().recordStalledAccept();
    }

    /** Reports new input, before {@link ClientChannel#hasUnparsedInput} includes it. */
    public void handleInputArrival() {
        MultiplexedCalls calls = decoder.findMultiplexedCalls();
        pipeline.handleInputArrival();
        if (isIdle()) {
            pipeline.handlePipelineStart();
        }
        if (calls != null) {
            calls.handleInputArrival();
        }
    }

    /** Reports that a read has just emptied the socket. */
    public void handleEmptySocket() {
        pipeline.handleEmptySocket();
    }

    /** Reports that the channel has passed its output to the socket, as far as that accepts it. */
    public void handleFlush() {
        pipeline.limitSkippedWrites();
    }

    /** Reports that the next command has waited for memory since {@code startNanos}. */
    public void handleInputWait(long startNanos) {
        pipeline.getStallGuard().recordInputWait(startNanos);
    }

    /** Reports that the client has closed its side. Commands that it sent before may still follow. */
    public void handleClientShutdown() {
        pipeline.getStallGuard().recordClientClose();
    }

    /** Answers every further command with {@code errorText}, in constant memory. */
    public void refuseFurtherCommands(String errorText) {
        transaction.clearTransaction();
        refusedCommands = new RefusedCommands(errorText);
    }

    public boolean isRefusingCommands() {
        return refusedCommands != null;
    }

    /** Returns whether a large reply waits for {@link #writeFragment}. */
    public boolean hasFragments() {
        MultiplexedCalls calls = decoder.findMultiplexedCalls();
        return calls != null && calls.hasFragments();
    }

    /** Writes the next fragment of a large reply, if there is one. Later small replies queue behind it. */
    public void writeFragment() {
        MultiplexedCalls calls = decoder.findMultiplexedCalls();
        if (calls != null && calls.hasFragments()) {
            calls.writeFragment();
        }
    }

    /** Returns whether the incomplete request of {@code parser} is a {@code CALL} whose ID has arrived. */
    public boolean isReceivingCall(RespRequestParser parser) {
        byte[] name = parser.findArgument(0);
        return isMultiplexed()
                && name != null
                && parser.findArgument(1) != null
                && RouterCommand.findCommand(name) == RouterCommand.CALL;
    }

    /** See {@link IncompleteRequests#estimateGroupId}. */
    public OptionalInt estimateGroupId(RespRequestParser parser) {
        return IncompleteRequests.estimateGroupId(router, parser);
    }

    /** Starts the commands that have waited for credit, as far as there is some now. */
    public void retryWaitingCommands() {
        pipeline.getCredit().retryWaiters();
    }

    /** Handles one command; {@code arguments} starts with its name and is not empty. */
    public void handleCommand(byte[][] arguments) {
        handleCommand(arguments, CommandParser.INLINE);
    }

    /** Returns a task for any thread, whose result saves {@link #handleCommand} the parsing of {@code arguments}. */
    public Callable<CommandParser> createParseTask(byte[][] arguments) {
        MultiplexedCalls calls = decoder.findMultiplexedCalls();
        long clusterId = router.getClusterId();
        int callCommandIndex = calls == null ? 0 : calls.getCommandIndex();
        return () -> CommandParser.parseInAdvance(arguments, clusterId, callCommandIndex);
    }

    public void handleCommand(byte[][] arguments, CommandParser parser) {
        if (!isInputEnded && !countRefusedCommand()) {
            decoder.decodeCommand(arguments, parser);
        }
    }

    /** Answers a frame that the parser refused, and ends the connection if the error is fatal. */
    public void handleRefusedFrame(RespRequestException error) {
        MultiplexedCalls calls = decoder.findMultiplexedCalls();
        if (isInputEnded) {
            return;
        }
        boolean isFatal = error.isFatal() && !(error.isDiscarding() && isUnsafeToClose());
        if (error.isRepeated()) {
            if (isFatal) {
                endInput();
            }
            return;
        }
        if (countRefusedCommand()) {
            if (!error.isDiscarding()) {
                endInput();
            }
            return;
        }
        List<byte[]> arguments = error.getLeadingArguments();
        RouterCommand command = arguments.isEmpty() ? null : RouterCommand.findCommand(arguments.getFirst());

        boolean isCallAnswered = calls != null
                && command == RouterCommand.CALL
                && arguments.size() > 1
                && calls.refuseCall(arguments.get(1), error.getMessage());
        if (!isCallAnswered) {
            // A frame without a known name may have been a WATCH too.
            transaction.handleFailedCommand(command == RouterCommand.WATCH || arguments.isEmpty());
            pipeline.addError(error.getMessage(), state.isResp3());
        }
        // A multiplexing client cannot match a plain error to a call.
        if (isFatal || (calls != null && !isCallAnswered)) {
            endInput();
        }
    }

    /** Answers a request whose memory other clients needed before it was complete. It begins with {@code leadingArguments}. */
    public void handleEvictedRequest(List<byte[]> leadingArguments) {
        if (!isInputEnded && !countRefusedCommand()) {
            if (transaction.isQueuing()
                    || leadingArguments.isEmpty()
                    || RouterCommand.findCommand(leadingArguments.getFirst()) == RouterCommand.WATCH) {
                transaction.skipTransaction(EVICTED);
            }
            router.countError(EVICTED.status());
            pipeline.addSkippedCommand(EVICTED, state.isResp3());
        }
    }

    /** Drops the queued commands and watched keys, whose memory other clients need. */
    public void evictTransaction() {
        transaction.skipTransaction(EVICTED);
    }

    /** Fails the commands that wait for the client to read, whose memory other clients need. */
    public void evictWaitingCommands() {
        pipeline.evictWaitingCommands(EVICTED);
    }

    /** Sends {@code errorText} and ends the connection. */
    public void refuseClient(String errorText) {
        pipeline.addError(errorText, state.isResp3());
        endInput();
    }

    /** Reports that {@link ClientChannel#isWritable} has become true. */
    public void handleWritable() {
        pipeline.resumeCommands();
        handleProgress();
    }

    /** Takes no further command, and closes the channel once the accepted ones are answered. */
    public void endInput() {
        isInputEnded = true;
        closeIfDrained();
    }

    /** Reports that no reply can be delivered any more. The writes that were received still run, in order. */
    public void handleClose() {
        MultiplexedCalls calls = decoder.findMultiplexedCalls();
        pipeline.closePipeline();
        if (calls != null) {
            calls.closeCalls();
            closeIfDrained();
        }
    }

    /**
     * Sends no further request or reply, and closes the channel. After an error, a client would resend only the commands behind it, such as
     * an unlock without its save.
     */
    public void abortConnection() {
        pipeline.getStallGuard().abandonConnection();
        handleClose();
        endInput();
    }

    private boolean countRefusedCommand() {
        if (refusedCommands == null) {
            return false;
        }
        refusedCommands.addCommand();
        handleProgress();
        return true;
    }

    private void handleProgress() {
        if (refusedCommands != null && pipeline.isEmpty() && !decoder.isDeferring()) {
            refusedCommands.writeReplies(channel);
        }
        closeIfDrained();
        channel.handleProgress();
    }

    private void closeIfDrained() {
        if (isInputEnded && !isClosed && !hasPendingCommands()) {
            isClosed = true;
            channel.closeChannel();
        }
    }
}
