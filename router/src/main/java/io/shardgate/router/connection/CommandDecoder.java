package io.shardgate.router.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shardgate.protocol.InvalidTokenException;
import io.shardgate.protocol.RespValues;
import io.shardgate.protocol.command.Arguments;
import io.shardgate.protocol.command.CommandException;
import io.shardgate.protocol.command.UnknownPoolException;
import io.shardgate.router.PoolRefresher;
import io.shardgate.router.Router;
import io.shardgate.router.dispatch.CallResult;
import io.shardgate.router.memory.CreditAccount;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Passes each command of a connection to its handler, in order. A command that needs the first shard map or credit for its own reply, or names an unknown pool, is
 * deferred together with all commands behind it.
 */
final class CommandDecoder {
    private static final long MAP_POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(20);
    private static final String NO_MAP_REASON = "the router has not received the shard map yet";
    private static final CallResult NO_MAP = CallResult.createError(CallResult.Status.CLUSTERDOWN, NO_MAP_REASON);
    private static final CallResult NO_GROUP =
            CallResult.createError(CallResult.Status.CLUSTERDOWN, "no group answers, so the list of pools is unknown");
    private static final CallResult DEFERRAL_TIMEOUT = CallResult.createError(
            CallResult.Status.TIMEOUT,
            "not executed, because the router lacks the shard map or cannot confirm the list of pools");

    private record Deferral(
            byte[][] arguments,
            CommandParser parser,
            long startNanos,
            long deadlineNanos,
            List<Runnable> laterCommands) {}

    private final Router router;
    private final ClientChannel channel;
    private final ClientState state;
    private final CreditAccount account;
    private final CommandPipeline pipeline;
    private final Runnable progressListener;
    private final Runnable quitListener;
    private final DataCommands dataCommands;
    private final TransactionCommands transaction;
    private final DiagnosisCommands diagnosis;
    private @Nullable MultiplexedCalls multiplexedCalls;
    private @Nullable Deferral deferral;
    private boolean isAwaitingCredit;

    CommandDecoder(
            Router router,
            ClientChannel channel,
            ClientState state,
            CreditAccount account,
            CommandPipeline pipeline,
            Runnable progressListener,
            Runnable quitListener) {
        this.router = router;
        this.channel = channel;
        this.state = state;
        this.account = account;
        this.pipeline = pipeline;
        this.progressListener = progressListener;
        this.quitListener = quitListener;
        dataCommands = new DataCommands(router, pipeline, account, state);
        transaction = new TransactionCommands(router, pipeline, dataCommands, state);
        diagnosis = new DiagnosisCommands(router, channel, state, pipeline);
    }

    /** Takes over what earlier commands of the idle {@code predecessor} have left for later ones. */
    void inheritState(CommandDecoder predecessor) {
        transaction.inheritTransaction(predecessor.transaction);
        dataCommands.inheritMissingFloors(predecessor.dataCommands);
    }

    TransactionCommands getTransaction() {
        return transaction;
    }

    /** Returns null until {@code MULTIPLEX}. */
    @Nullable
    MultiplexedCalls findMultiplexedCalls() {
        return multiplexedCalls;
    }

    boolean isDeferring() {
        return deferral != null;
    }

    void decodeCommand(byte[][] arguments, CommandParser parser) {
        if (deferral != null) {
            deferral.laterCommands().add(() -> decodeCommand(arguments, parser));
        } else if (!tryCommand(arguments, parser, false)) {
            deferral = new Deferral(
                    arguments,
                    parser,
                    router.getEnvironment().getNanoTime(),
                    router.computeOrderedDeadlineNanos(),
                    new ArrayList<>());
            account.addBytes(Arguments.estimateHeapBytes(arguments));
            scheduleRetry(deferral);
        }
    }

    /** Returns false if the command has to wait. */
    private boolean tryCommand(byte[][] arguments, CommandParser parser, boolean arePoolsConfirmed) {
        try {
            if (router.isReady() || !needsShardMap(arguments, parser)) {
                dispatchCommand(arguments, parser);
                return !isAwaitingCredit;
            }
        } catch (UnknownPoolException error) {
            if (arePoolsConfirmed) {
                refuseCommand(arguments, PoolRefresher.Outcome.CONFIRMED.formatError(error));
                return true;
            } else if (router.getPoolRefresher().isEveryGroupDown()) {
                skipCommand(arguments, NO_GROUP);
                return true;
            }
        } catch (CommandException error) {
            refuseCommand(arguments, error.getMessage());
            return true;
        } catch (InvalidTokenException error) {
            refuseCommand(arguments, "BADTOKEN " + error.getMessage());
            return true;
        }
        CallResult error = router.isReady() || router.isExpectingShardMap() ? pipeline.findErrorForAllSlots() : NO_MAP;
        if (error != null) {
            skipCommand(arguments, error);
        }
        return error != null;
    }

    /** Throws for a command that is invalid with any map. */
    private boolean needsShardMap(byte[][] arguments, CommandParser parser) {
        RouterCommand command = RouterCommand.findCommand(arguments[0]);
        if (!state.isAuthenticated()) {
            return false;
        } else if (command == null) {
            var _ = parser.parseCommand(arguments, 0);
            return true;
        }
        command.checkArity(arguments);
        return command == RouterCommand.SESSION
                || command == RouterCommand.WATCH
                || command == RouterCommand.TOKENMERGE;
    }

    private void scheduleRetry(Deferral waiting) {
        if (isAwaitingCredit) {
            pipeline.getCredit().awaitLocalReplyCredit(() -> retryWithCredit(waiting));
        } else if (router.isReady()) {
            long deadlineNanos = router.computeDeadlineNanos();
            router.getPoolRefresher()
                    .refreshPools(
                            deadlineNanos + Math.min(0, waiting.deadlineNanos() - deadlineNanos),
                            outcome -> retryCommand(waiting, outcome == PoolRefresher.Outcome.CONFIRMED));
        } else {
            router.getEnvironment().scheduleTask(MAP_POLL_INTERVAL_NANOS, () -> retryCommand(waiting, false));
        }
    }

    private void retryCommand(Deferral waiting, boolean arePoolsConfirmed) {
        StallGuard stallGuard = pipeline.getStallGuard();
        stallGuard.recordWait(router.getEnvironment().getNanoTime() - waiting.startNanos());
        if (stallGuard.isAbandoned(waiting.startNanos())) {
            skipCommand(waiting.arguments(), CallResult.DROPPED);
        } else if (router.isDeadlineNear(waiting.deadlineNanos())) {
            skipCommand(waiting.arguments(), DEFERRAL_TIMEOUT);
        } else if (!tryCommand(waiting.arguments(), waiting.parser(), arePoolsConfirmed)) {
            scheduleRetry(waiting);
            return;
        }
        endDeferral(waiting);
    }

    private boolean retryWithCredit(Deferral waiting) {
        boolean isAnswered = tryCommand(waiting.arguments(), waiting.parser(), false);
        if (isAnswered) {
            pipeline.getStallGuard().recordInputWait(waiting.startNanos());
            endDeferral(waiting);
        }
        return isAnswered;
    }

    private void endDeferral(Deferral waiting) {
        deferral = null;
        account.addBytes(-Arguments.estimateHeapBytes(waiting.arguments()));
        waiting.laterCommands().forEach(Runnable::run);
        progressListener.run();
    }

    private void skipCommand(byte[][] arguments, CallResult error) {
        router.countError(error.status());
        transaction.handleFailedCommand(RouterCommand.findCommand(arguments[0]) == RouterCommand.WATCH);
        pipeline.addSkippedCommand(error, state.isResp3());
    }

    private void refuseCommand(byte[][] arguments, String errorText) {
        transaction.handleFailedCommand(RouterCommand.findCommand(arguments[0]) == RouterCommand.WATCH);
        pipeline.addError(errorText, state.isResp3());
    }

    private void dispatchCommand(byte[][] arguments, CommandParser parser) {
        isAwaitingCredit = false;
        if (state.isUserRemoved()) {
            quitListener.run();
            return;
        }
        RouterCommand command = RouterCommand.findCommand(arguments[0]);
        if (!state.isAuthenticated()
                && command != RouterCommand.AUTH
                && command != RouterCommand.HELLO
                && command != RouterCommand.RESET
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
            case RESET -> {
                if (multiplexedCalls != null) {
                    throw new CommandException("ERR RESET after MULTIPLEX is not allowed; reconnect instead");
                }
                transaction.clearTransaction();
                addReply(state.executeReset());
            }
            case QUIT -> {
                addReply(RespValues.OK);
                quitListener.run();
            }
            case PING -> addOrQueueReply(LocalCommands.executePing(arguments));
            case ECHO -> addOrQueueReply(LocalCommands.encodeBulkString(arguments[1]));
            case TIME ->
                addOrQueueReply(LocalCommands.encodeTime(router.getEnvironment().getWallClockMillis()));
            case SELECT -> addOrQueueReply(LocalCommands.executeSelect(arguments));
            // valkey-cli --bigkeys continues only after this exact error of a standalone server.
            case READONLY -> throw new CommandException("ERR This instance has cluster support disabled");
            case INFO -> addOrQueueReply(ServerDescription.executeInfo(arguments, router));
            case COMMAND -> describeCommands(arguments);
            case ACL -> addOrQueueReply(state.executeAcl(arguments));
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
            case CLIENT -> dispatchClientCommand(arguments);
            case SLOWLOG -> addLargeReply(diagnosis.executeSlowLog(arguments));
            case HOTTAGS -> addLargeReply(diagnosis.executeHotTags(arguments));
            case MULTIPLEX -> addReply(executeMultiplex(arguments));
            case FAULT -> {
                state.checkAccess(true);
                addReply(LocalCommands.executeFault(arguments, router, channel));
            }
            default -> throw new IllegalStateException("command=" + command + " has no handler");
        }
    }

    private void dispatchClientCommand(byte[][] arguments) {
        if (Arguments.isKeyword(arguments[1], "LIST")) {
            diagnosis.addClientList(arguments);
        } else if (Arguments.isKeyword(arguments[1], "KILL")) {
            diagnosis.addClientKill(arguments);
        } else {
            addReply(state.executeClient(arguments, router.getEnvironment().getNanoTime()));
        }
    }

    /** Without credit for {@code reply}, its command runs again later. */
    private void addLargeReply(byte[] reply) {
        isAwaitingCredit = !pipeline.getCredit().ensureLocalReplyCredit(reply.length);
        if (!isAwaitingCredit) {
            addReply(reply);
        }
    }

    private byte[] executeMultiplex(byte[][] arguments) {
        MultiplexOptions options = MultiplexOptions.parseOptions(arguments);
        if (!router.isReady()) {
            // The client tries another router.
            router.countError(CallResult.Status.TRYAGAIN);
            throw new CommandException("TRYAGAIN " + NO_MAP_REASON);
        }
        if (router.getPools().hasPools() && !options.supportsPools()) {
            throw new CommandException(
                    "ERR this cluster has pools, so MULTIPLEX needs the option POOLS; upgrade the client");
        } else if (!pipeline.isEmpty()) {
            throw new CommandException("ERR MULTIPLEX must wait for the replies of earlier data commands");
        }
        if (multiplexedCalls == null) {
            multiplexedCalls =
                    new MultiplexedCalls(router, channel, account, state, pipeline.getStallGuard(), progressListener);
        }
        multiplexedCalls.enableOptions(options);
        if (options.clientName() != null) {
            state.setName(options.clientName());
        }
        state.switchToResp3();
        return multiplexedCalls.encodeHandshake(options);
    }

    private void describeCommands(byte[][] arguments) {
        byte[] reply = ServerDescription.executeCommand(arguments, pipeline.getCredit()::ensureLocalReplyCredit);
        isAwaitingCredit = reply == null;
        if (reply != null) {
            addOrQueueReply(reply);
        }
    }

    private void addOrQueueReply(byte[] reply) {
        addReply(transaction.isQueuing() ? transaction.queueLocalReply(reply) : reply);
    }

    private void addReply(byte[] reply) {
        pipeline.addReply(reply, state.isResp3());
    }
}
