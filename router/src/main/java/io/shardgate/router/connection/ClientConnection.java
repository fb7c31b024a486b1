package io.shardgate.router.connection;

import io.shardgate.protocol.InvalidTokenException;
import io.shardgate.protocol.RespRequestException;
import io.shardgate.protocol.RespValues;
import io.shardgate.protocol.RespWriter;
import io.shardgate.protocol.command.Arguments;
import io.shardgate.protocol.command.CommandException;
import io.shardgate.protocol.command.UnknownPoolException;
import io.shardgate.router.PoolRefresher;
import io.shardgate.router.Router;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The client protocol for one connection: it takes parsed commands and writes reply bytes to a {@link ClientChannel}.
 * It runs on the thread of its {@link Router} and uses no socket, so the simulator can drive it.
 */
public final class ClientConnection {
    private static final byte[] PONG =
            new RespWriter().writeSimpleString("PONG").toByteArray();

    private final Router router;
    private final ClientChannel channel;
    private final ClientState state;
    private final ConnectionMemory memory;
    private final CommandPipeline pipeline;
    private final DataCommands dataCommands;
    private final TransactionCommands transaction;
    private @Nullable MultiplexedCalls multiplexedCalls;
    private @Nullable RefusedCommands refusedCommands;

    /** Present while a command waits for the first shard map, or for a refresh of the pools. It holds the commands that arrived after that one. */
    private @Nullable List<Runnable> deferredCommands;

    private boolean isInputEnded;
    private boolean isClosed;

    /** {@code clientId} is what {@code CLIENT ID} and {@code HELLO} report. */
    public ClientConnection(Router router, ClientChannel channel, long clientId) {
        this(router, channel, new ClientState(router.getSettings().clientPassword(), clientId, channel.getHostHash()));
    }

    private ClientConnection(Router router, ClientChannel channel, ClientState state) {
        this.router = router;
        this.channel = channel;
        memory = new ConnectionMemory(channel);
        this.state = state;
        pipeline = new CommandPipeline(router, channel, memory, this::handleProgress);
        dataCommands = new DataCommands(router, pipeline, memory, state);
        transaction = new TransactionCommands(router, pipeline, dataCommands);
    }

    /**
     * Returns a function that continues this connection on another router of its process, and runs on that router's thread. The connection
     * must be idle and not multiplexed, and is not used again.
     */
    public BiFunction<Router, ClientChannel, ClientConnection> prepareSuccessor() {
        return (newRouter, newChannel) -> {
            ClientConnection successor = new ClientConnection(newRouter, newChannel, state);
            successor.transaction.inheritTransaction(transaction);
            successor.pipeline.getFailures().inheritHistory(pipeline.getFailures());
            return successor;
        };
    }

    /** Returns whether the connection still refuses the delayed rest of a failed pipeline, which a successor would run. */
    public boolean isHoldingSlots() {
        return pipeline.getFailures().isHoldingSlots();
    }

    public boolean isAuthenticated() {
        return state.isAuthenticated();
    }

    /** Returns false while the caller should withhold commands, in order to keep the connection's memory bounded. */
    public boolean isAcceptingCommands() {
        if (isInputEnded || refusedCommands != null) {
            return !isInputEnded;
        } else if (deferredCommands != null) {
            return false;
        }
        if (multiplexedCalls == null) {
            return channel.isWritable() && pipeline.hasCapacity();
        }
        return multiplexedCalls.isAcceptingCalls() && (pipeline.isEmpty() || pipeline.hasCapacity());
    }

    /** Returns the approximate size of the requests and unwritten replies that the connection holds. */
    public long getBufferedBytes() {
        return memory.getBufferedBytes() + transaction.getBufferedBytes();
    }

    /** Returns the part of {@link #getBufferedBytes} that {@link #abortTransaction} releases. */
    public long getTransactionBytes() {
        return transaction.getBufferedBytes();
    }

    public boolean hasPendingCommands() {
        return !pipeline.isEmpty()
                || deferredCommands != null
                || (multiplexedCalls != null && !multiplexedCalls.isEmpty())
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
        return multiplexedCalls != null;
    }

    public boolean hasOpenTransaction() {
        return transaction.isQueuing() || transaction.getBufferedBytes() > 0;
    }

    /** Returns whether a close could make the client resend a pipeline in which a write without a request ID has run. */
    public boolean mayRepeatWrite() {
        return pipeline.hasPlainWrite();
    }

    /** Returns whether a write has arrived since the connection was last idle. */
    public boolean hasPipelinedWrite() {
        return pipeline.hasWrite();
    }

    /** Returns whether the connection needs to know if a close follows its input, so the channel should keep reading. */
    public boolean isCheckingForClose() {
        return pipeline.getStallGuard().isReadingAhead();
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
        if (!channel.hasUnparsedInput() && deferredCommands == null) {
            pipeline.handleNewInput(isIdle());
        }
        if (multiplexedCalls != null) {
            multiplexedCalls.handleInputArrival();
        }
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

    /** Makes the ordered commands that start from now on time out by {@code deadlineNanos}. */
    public void limitDeadlines(long deadlineNanos) {
        pipeline.limitDeadlines(deadlineNanos);
    }

    /** Answers the commands that have not started with {@code TRYAGAIN}, because the process is about to exit. */
    public void refuseUnstartedCommands() {
        if (multiplexedCalls == null && refusedCommands == null) {
            refuseFurtherCommands("TRYAGAIN not executed, because the router is stopping");
        }
        pipeline.refuseWaitingCommands();
    }

    /** Releases the large replies of reads that have not begun to be written. Those reads get {@code TRYAGAIN}. */
    public void discardWaitingReplies() {
        pipeline.discardWaitingReplies();
    }

    public boolean isRefusingCommands() {
        return refusedCommands != null;
    }

    /** Returns whether a large reply waits for {@link #writeFragment}. */
    public boolean hasFragments() {
        return multiplexedCalls != null && multiplexedCalls.hasFragments();
    }

    /** Writes the next fragment of a large reply, if there is one. Later small replies queue behind it. */
    public void writeFragment() {
        if (multiplexedCalls != null && multiplexedCalls.hasFragments()) {
            multiplexedCalls.writeFragment();
        }
    }

    /** Drops the queued commands and watched keys; {@code EXEC} then fails with {@code errorText}. */
    public void abortTransaction(String errorText) {
        transaction.abortTransaction(errorText);
    }

    /** Handles one command; {@code arguments} starts with its name and is not empty. */
    public void handleCommand(byte[][] arguments) {
        handleCommand(arguments, CommandParser.INLINE);
    }

    /** Returns a task for any thread, whose result saves {@link #handleCommand} the parsing of {@code arguments}. */
    public Callable<CommandParser> createParseTask(byte[][] arguments) {
        long clusterId = router.getClusterId();
        int callCommandIndex = multiplexedCalls == null ? 0 : multiplexedCalls.getCommandIndex();
        return () -> CommandParser.parseInAdvance(arguments, clusterId, callCommandIndex);
    }

    public void handleCommand(byte[][] arguments, CommandParser parser) {
        if (!isInputEnded) {
            executeCommand(arguments, parser, PoolRefresher.Outcome.NOT_REFRESHED);
        }
    }

    /** Holds a command, and those behind it, until {@code operation} has passed its outcome to the callback. */
    private void deferCommand(
            byte[][] arguments, CommandParser parser, Consumer<Consumer<PoolRefresher.Outcome>> operation) {
        List<Runnable> laterCommands = new ArrayList<>();
        deferredCommands = laterCommands;
        long requestBytes = Arguments.estimateHeapBytes(arguments);
        memory.addBytes(requestBytes);
        long startNanos = router.getEnvironment().getNanoTime();
        operation.accept(outcome -> {
            pipeline.getStallGuard().recordWait(router.getEnvironment().getNanoTime() - startNanos);
            deferredCommands = null;
            memory.addBytes(-requestBytes);
            executeCommand(arguments, parser, outcome);
            laterCommands.forEach(Runnable::run);
            handleProgress();
        });
    }

    private void executeCommand(byte[][] arguments, CommandParser parser, PoolRefresher.Outcome refreshOutcome) {
        if (countRefusedCommand()) {
            return;
        } else if (deferredCommands != null) {
            deferredCommands.add(() -> executeCommand(arguments, parser, refreshOutcome));
            return;
        } else if (refreshOutcome == PoolRefresher.Outcome.NOT_REFRESHED && shouldAwaitShardMap(arguments)) {
            deferCommand(arguments, parser, this::awaitShardMap);
            return;
        }
        try {
            dispatchCommand(arguments, parser);
        } catch (UnknownPoolException error) {
            // EXEC has already ended its transaction. It meets an unknown pool only if it was queued before the first
            // map.
            if (refreshOutcome == PoolRefresher.Outcome.NOT_REFRESHED
                    && !pipeline.isRefusingAllSlots()
                    && RouterCommand.findCommand(arguments[0]) != RouterCommand.EXEC) {
                deferCommand(
                        arguments,
                        parser,
                        callback -> router.getPoolRefresher().refreshPools(router.computeDeadlineNanos(), callback));
            } else {
                refuseCommand(arguments, refreshOutcome.formatError(error));
            }
        } catch (CommandException error) {
            refuseCommand(arguments, error.getMessage());
        } catch (InvalidTokenException error) {
            refuseCommand(arguments, "BADTOKEN " + error.getMessage());
        }
    }

    /** The client of a refused {@code MULTIPLEX} tries another router, so that command does not wait. */
    private boolean shouldAwaitShardMap(byte[][] arguments) {
        if (!router.isExpectingShardMap() || !state.isAuthenticated() || pipeline.isRefusingAllSlots()) {
            return false;
        }
        RouterCommand command = RouterCommand.findCommand(arguments[0]);
        return switch (command) {
            case EXEC, TOKENMERGE -> true;
            case SESSION, WATCH -> !transaction.isQueuing();
            case null -> !transaction.isQueuing() && isDataCommand(arguments);
            default -> false;
        };
    }

    private static boolean isDataCommand(byte[][] arguments) {
        try {
            var _ = CommandParser.INLINE.parseCommand(arguments, 0);
            return true;
        } catch (CommandException _) {
            return false;
        }
    }

    private void awaitShardMap(Consumer<PoolRefresher.Outcome> callback) {
        router.awaitShardMap(() -> callback.accept(
                router.isReady() ? PoolRefresher.Outcome.NOT_REFRESHED : PoolRefresher.Outcome.UNCONFIRMED));
    }

    private void refuseCommand(byte[][] arguments, String errorText) {
        if (RouterCommand.findCommand(arguments[0]) == RouterCommand.WATCH) {
            // A pipelined EXEC must not run unguarded.
            transaction.abortTransaction(TransactionCommands.ABORT_ERROR);
        }
        addError(errorText);
    }

    /** Answers a frame that the parser refused, and ends the connection if the error is fatal. */
    public void handleRefusedFrame(RespRequestException error) {
        if (isInputEnded) {
            return;
        }
        boolean isFatal = error.isFatal() && !(error.isDiscarding() && mayRepeatWrite());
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
        if (command == RouterCommand.WATCH || arguments.isEmpty()) {
            // A frame without a known name may have been a WATCH too.
            transaction.abortTransaction(TransactionCommands.ABORT_ERROR);
        }
        boolean isCallAnswered = multiplexedCalls != null
                && command == RouterCommand.CALL
                && arguments.size() > 1
                && multiplexedCalls.refuseCall(arguments.get(1), error.getMessage());
        if (!isCallAnswered) {
            transaction.recordQueueError();
            pipeline.addReply(RespWriter.encodeError(error.getMessage()), state.isResp3(), arguments);
        }
        // A multiplexing client cannot match a plain error to a call.
        if (isFatal || (multiplexedCalls != null && !isCallAnswered)) {
            endInput();
        }
    }

    /** Sends {@code errorText} and ends the connection. */
    public void refuseClient(String errorText) {
        addError(errorText);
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
        pipeline.closePipeline();
        if (multiplexedCalls != null) {
            multiplexedCalls.closeCalls();
            closeIfDrained();
        }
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
        if (refusedCommands != null && pipeline.isEmpty()) {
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

    private void dispatchCommand(byte[][] arguments, CommandParser parser) {
        RouterCommand command = RouterCommand.findCommand(arguments[0]);
        if (!state.isAuthenticated()
                && command != RouterCommand.AUTH
                && command != RouterCommand.HELLO
                && command != RouterCommand.QUIT) {
            throw new CommandException("NOAUTH Authentication required.");
        }
        if (command == null) {
            if (transaction.isQueuing()) {
                addReply(transaction.queueCommand(arguments));
            } else {
                dataCommands.addPlainCommand(parser.parseCommand(arguments, 0), state.isResp3());
            }
            return;
        }
        command.checkArity(arguments);
        switch (command) {
            case MULTI -> addReply(transaction.beginTransaction());
            case EXEC -> transaction.addExec(state.isResp3());
            case DISCARD -> addReply(transaction.discardTransaction());
            case WATCH -> transaction.addWatch(arguments, state.isResp3());
            case UNWATCH ->
                addReply(
                        transaction.isQueuing()
                                ? transaction.queueLocalReply(RespValues.OK)
                                : transaction.clearTransaction());
            case QUIT -> {
                addReply(RespValues.OK);
                endInput();
            }
            case PING -> addOrQueueReply(executePing(arguments));
            case ECHO -> addOrQueueReply(encodeBulkString(arguments[1]));
            case SELECT -> addOrQueueReply(executeSelect(arguments));
            case INFO -> addOrQueueReply(ServerDescription.executeInfo(arguments, router));
            case COMMAND -> addOrQueueReply(ServerDescription.executeCommand(arguments, memory));
            case CONFIG -> addOrQueueReply(ServerDescription.executeConfig(arguments));
            case TOKENMERGE -> addOrQueueReply(dataCommands.mergeTokens(arguments));
            default -> dispatchOutsideTransaction(command, arguments, parser);
        }
    }

    private void dispatchOutsideTransaction(RouterCommand command, byte[][] arguments, CommandParser parser) {
        if (transaction.isQueuing()) {
            throw new CommandException("ERR " + command + " inside MULTI is not allowed");
        }
        switch (command) {
            case SESSION -> dataCommands.addSessionCommand(arguments, parser, state.isResp3());
            case CALL -> {
                if (multiplexedCalls == null) {
                    throw new CommandException("ERR CALL needs MULTIPLEX first");
                }
                multiplexedCalls.startCall(arguments, parser);
            }
            case HELLO -> addReply(state.executeHello(arguments));
            case AUTH -> addReply(state.executeAuth(arguments));
            case CLIENT -> addReply(state.executeClient(arguments));
            case MULTIPLEX -> addReply(executeMultiplex(arguments));
            case FAULT -> addReply(executeFault(arguments));
            default -> throw new IllegalStateException("command=" + command + " has no handler");
        }
    }

    private byte[] executeMultiplex(byte[][] arguments) {
        MultiplexOptions options = MultiplexOptions.parseOptions(arguments);
        DataCommands.checkReady(router);
        if (router.getPools().hasPools() && !options.supportsPools()) {
            throw new CommandException(
                    "ERR this cluster has pools, so MULTIPLEX needs the option POOLS; upgrade the client");
        } else if (!pipeline.isEmpty()) {
            throw new CommandException("ERR MULTIPLEX must wait for the replies of earlier data commands");
        }
        if (multiplexedCalls == null) {
            multiplexedCalls = new MultiplexedCalls(
                    router, channel, memory, state, pipeline.getStallGuard(), this::handleProgress);
        }
        multiplexedCalls.enableOptions(options);
        if (options.clientName() != null) {
            state.setName(options.clientName());
        }
        state.switchToResp3();
        return multiplexedCalls.encodeHandshake(options);
    }

    private byte[] executeFault(byte[][] arguments) {
        if (!router.getSettings().isFaultInjectionEnabled()) {
            throw new CommandException("ERR FAULT needs a router that was started with --enable-fault-injection");
        }
        boolean isIgnoring = Arguments.isKeyword(arguments[2], "ON");
        if (!Arguments.isKeyword(arguments[1], "HOLDMAP")
                || !(isIgnoring || Arguments.isKeyword(arguments[2], "OFF"))) {
            throw new CommandException("ERR syntax error; expected FAULT HOLDMAP ON|OFF");
        }
        router.setIgnoringMapUpdates(isIgnoring);
        channel.broadcastIgnoringMapUpdates(isIgnoring);
        return RespValues.OK;
    }

    private static byte[] executePing(byte[][] arguments) {
        if (arguments.length > 2) {
            return RespWriter.encodeError(Arguments.formatArityError("ping"));
        }
        return arguments.length == 1 ? PONG : encodeBulkString(arguments[1]);
    }

    private static byte[] executeSelect(byte[][] arguments) {
        return Arguments.parseInteger(arguments[1]) == 0
                ? RespValues.OK
                : RespWriter.encodeError("ERR DB index is out of range");
    }

    private static byte[] encodeBulkString(byte[] value) {
        return new RespWriter().writeBulkString(value).toByteArray();
    }

    private void addOrQueueReply(byte[] reply) {
        addReply(transaction.isQueuing() ? transaction.queueLocalReply(reply) : reply);
    }

    private void addError(String errorText) {
        transaction.recordQueueError();
        addReply(RespWriter.encodeError(errorText));
    }

    private void addReply(byte[] reply) {
        pipeline.addReply(reply, state.isResp3());
    }
}
