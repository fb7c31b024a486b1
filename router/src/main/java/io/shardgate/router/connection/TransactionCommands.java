package io.shardgate.router.connection;

import static io.shardgate.core.message.DataMessage.NO_SEQUENCE;

import io.shardgate.protocol.Limits;
import io.shardgate.protocol.RespValues;
import io.shardgate.protocol.RespWriter;
import io.shardgate.protocol.command.Arguments;
import io.shardgate.protocol.command.CommandException;
import io.shardgate.protocol.command.CommandTable;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.protocol.command.InternalCommands;
import io.shardgate.protocol.command.InternalCommands.Watch;
import io.shardgate.protocol.command.PoolTable;
import io.shardgate.protocol.command.RandomFieldOptions;
import io.shardgate.router.Router;
import io.shardgate.router.dispatch.CallResult;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** {@code MULTI}, {@code EXEC}, {@code DISCARD}, {@code WATCH} and {@code UNWATCH} for one connection. */
final class TransactionCommands {
    static final String ABORT_ERROR = "EXECABORT Transaction discarded because of previous errors.";

    private static final byte[] QUEUED =
            new RespWriter().writeSimpleString("QUEUED").toByteArray();

    private static final int MAX_INLINE_COMMAND_COUNT = 1024;

    /** Covers the objects around each queued command or watched key. */
    private static final int ENTRY_OVERHEAD_BYTES = 64;

    private final Router router;
    private final CommandPipeline pipeline;
    private final DataCommands dataCommands;
    private final ClientState client;
    private Transaction transaction = new Transaction();

    /** A key of {@code WATCH}. Its sequence arrives later, and stays missing if that read fails. */
    private static final class WatchedKey {
        final byte[] key;
        final PendingCommand watch;
        long sequence = NO_SEQUENCE;

        WatchedKey(byte[] key, PendingCommand watch) {
            this.watch = watch;
            this.key = key;
        }
    }

    private static final class Transaction {
        final List<WatchedKey> watchedKeys = new ArrayList<>();
        final List<DataCommand> commands = new ArrayList<>();

        /** The replies of queued commands that the router answers itself, by their index in the reply of EXEC. */
        final Map<Integer, byte[]> localReplies = new TreeMap<>();

        OptionalLong watchStartNanos = OptionalLong.empty();
        long byteCount;
        boolean isQueuing;

        boolean isAborted;

        /** The error of {@code EXEC} if an overload has aborted the transaction. */
        @Nullable
        CallResult skipError;
    }

    TransactionCommands(Router router, CommandPipeline pipeline, DataCommands dataCommands, ClientState client) {
        this.client = client;
        this.router = router;
        this.pipeline = pipeline;
        this.dataCommands = dataCommands;
    }

    /** Returns whether the connection is between {@code MULTI} and {@code EXEC}. */
    boolean isQueuing() {
        return transaction.isQueuing;
    }

    /** Takes over the state of {@code predecessor}, in which a failed {@code WATCH} may have aborted the next {@code EXEC}. */
    void inheritTransaction(TransactionCommands predecessor) {
        transaction = predecessor.transaction;
    }

    /** Returns whether the next {@code EXEC} fails because of an earlier error. */
    boolean isAborted() {
        return transaction.isAborted;
    }

    long getBufferedBytes() {
        return transaction.byteCount;
    }

    /** Makes the open {@code MULTI} end in {@code EXECABORT}, or the next one, which would run without its failed {@code WATCH}. */
    void handleFailedCommand(boolean mayBeWatch) {
        if (transaction.isQueuing || mayBeWatch) {
            Transaction failed = transaction;
            clearTransaction();
            transaction.isQueuing = failed.isQueuing;
            transaction.skipError = failed.skipError;
            transaction.isAborted = true;
        }
    }

    /** Drops the transaction. Its {@code EXEC} ends in {@code error}, and so do the writes behind that. */
    void skipTransaction(CallResult error) {
        handleFailedCommand(true);
        transaction.skipError = error;
    }

    byte[] beginTransaction() {
        if (transaction.isQueuing) {
            return RespWriter.encodeError("ERR MULTI calls can not be nested");
        }
        transaction.isQueuing = true;
        return RespValues.OK;
    }

    byte[] discardTransaction() {
        return transaction.isQueuing ? clearTransaction() : RespWriter.encodeError("ERR DISCARD without MULTI");
    }

    /** Forgets the watched keys and queued commands. */
    byte[] clearTransaction() {
        transaction = new Transaction();
        return RespValues.OK;
    }

    byte[] queueCommand(byte[][] arguments) {
        DataCommand command = CommandTable.parseQueuedCommand(arguments);
        client.checkAccess(command.isWrite());
        if (router.getPools().hasPools()) {
            // An unknown pool must be reported now, while the command can be repeated after a refresh.
            var _ = streamClusterSlots(command).toArray();
        }
        reserveBytes(Arguments.estimateHeapBytes(arguments) + ENTRY_OVERHEAD_BYTES);
        transaction.commands.add(command);
        return QUEUED;
    }

    byte[] queueLocalReply(byte[] reply) {
        reserveBytes((long) reply.length + ENTRY_OVERHEAD_BYTES);
        transaction.localReplies.put(transaction.commands.size() + transaction.localReplies.size(), reply);
        return QUEUED;
    }

    void addWatch(byte[][] arguments, boolean isResp3) {
        if (transaction.isQueuing) {
            throw new CommandException("ERR WATCH inside MULTI is not allowed");
        }
        List<byte[]> keys = Arrays.asList(arguments).subList(1, arguments.length);
        // This throws for an invalid key.
        keys.forEach(InternalCommands::createWatch);
        int[] slots = keys.stream()
                .mapToInt(router.getPools()::computeClusterSlot)
                .distinct()
                .toArray();
        long requestBytes = Arguments.estimateHeapBytes(arguments);
        reserveBytes(requestBytes + (long) keys.size() * ENTRY_OVERHEAD_BYTES);
        if (transaction.watchStartNanos.isEmpty()) {
            transaction.watchStartNanos =
                    OptionalLong.of(router.getEnvironment().getNanoTime());
        }
        PendingCommand watch = new PendingCommand(slots, false, isResp3);
        watch.isWatch = true;
        List<WatchedKey> watchedKeys =
                keys.stream().map(key -> new WatchedKey(key, watch)).toList();
        transaction.watchedKeys.addAll(watchedKeys);
        pipeline.addCommand(
                watch,
                requestBytes,
                pending -> dataCommands.sendParts(pending, createWatchParts(keys), results -> {
                    for (int i = 0; i < results.length; i++) {
                        watchedKeys.get(i).sequence = RespValues.readInteger(results[i].reply(), 0);
                    }
                    pipeline.completeCommand(pending, null, RespValues.OK);
                }));
    }

    /** Returns a view that creates a part when it is accessed, because all parts together are much larger than {@code keys}. */
    private List<ShardCommand> createWatchParts(List<byte[]> keys) {
        return new AbstractList<>() {
            @Override
            public ShardCommand get(int index) {
                byte[] key = keys.get(index);
                return new ShardCommand(router.getPools().computeShardId(key), InternalCommands.createWatch(key));
            }

            @Override
            public int size() {
                return keys.size();
            }
        };
    }

    void addExec(boolean isResp3) {
        Transaction queued = transaction;
        if (!queued.isQueuing) {
            throw new CommandException("ERR EXEC without MULTI");
        }
        clearTransaction();
        if (queued.skipError != null) {
            pipeline.addSkippedCommand(queued.skipError, isResp3);
            return;
        } else if (queued.isAborted) {
            throw new CommandException(ABORT_ERROR);
        }
        if (queued.commands.isEmpty() && queued.watchedKeys.isEmpty()) {
            pipeline.addReply(insertLocalReplies(queued, RespValues.EMPTY_ARRAY), isResp3);
            return;
        }
        queued.commands.forEach(command -> DataCommands.checkPlainIncrement(router, command));

        int[] slots = IntStream.concat(
                        queued.watchedKeys.stream()
                                .mapToInt(watchedKey -> router.getPools().computeClusterSlot(watchedKey.key)),
                        queued.commands.stream().flatMapToInt(this::streamClusterSlots))
                .distinct()
                .toArray();
        boolean isWrite = queued.commands.stream().anyMatch(DataCommand::isWrite);
        client.checkAccess(isWrite);
        PendingCommand exec = new PendingCommand(slots, isWrite, isResp3);

        exec.watchStartNanos = queued.watchStartNanos;
        // The EXEC request and its steps each refer to all arguments again.
        long copyBytes = 0;
        for (DataCommand command : queued.commands) {
            copyBytes += 2 * (Arguments.estimateCopyBytes(command.arguments()) + command.estimateStepBytes());
        }
        pipeline.addCommand(exec, queued.byteCount + copyBytes, pending -> sendExec(pending, queued));
    }

    private IntStream streamClusterSlots(DataCommand command) {
        PoolTable pools = router.getPools();
        return command.slot() == DataCommand.MULTIPLE_SLOTS
                ? command.getKeys().stream().mapToInt(pools::computeClusterSlot)
                : IntStream.of(pools.getPoolOfCommand(command).getClusterSlot(command.slot()));
    }

    /** Runs after every {@code WATCH} of the transaction has completed, because they share slots. */
    private void sendExec(PendingCommand pending, Transaction queued) {
        byte[] abortReply = pending.isResp3 ? RespValues.NULL : RespValues.RESP2_NULL_ARRAY;
        List<Watch> watches = new ArrayList<>();
        for (WatchedKey watchedKey : queued.watchedKeys) {
            CallResult watchError = watchedKey.watch.error;
            if (watchError != null) {
                // Null would be silent for the next user of a pooled connection, who has watched nothing.
                pipeline.failCommand(pending, watchError, RespWriter.encodeError(ABORT_ERROR));
                return;
            }
            watches.add(new Watch(watchedKey.key, watchedKey.sequence));
        }
        if (pending.slots.length > 1) {
            // The command table does not distinguish the equal slots of different pools.
            pipeline.completeCommand(pending, null, RespWriter.encodeError(CommandTable.CROSS_SLOT_ERROR));
        } else if (queued.commands.size() > MAX_INLINE_COMMAND_COUNT) {
            router.runOnWorker(() -> prepareExec(pending, queued, watches, abortReply), Runnable::run);
        } else {
            prepareExec(pending, queued, watches, abortReply).run();
        }
    }

    /** Callable from any thread. Returns the task that sends or refuses the transaction on the router's thread. */
    private Runnable prepareExec(PendingCommand pending, Transaction queued, List<Watch> watches, byte[] abortReply) {
        DataCommand exec;
        try {
            exec = InternalCommands.createExec(watches, queued.commands);
        } catch (CommandException error) {
            return () -> pipeline.completeCommand(pending, null, RespWriter.encodeError(error.getMessage()));
        }
        return () -> dataCommands.sendParts(pending, ShardCommand.splitCommand(exec, router.getPools()), results -> {
            byte[] reply =
                    pending.isResp3 ? results[0].reply() : RandomFieldOptions.flattenPairs(exec, results[0].reply());
            // The original must be unreachable before a later step copies the reply again.
            Arrays.fill(results, null);
            boolean isAborted = Arrays.equals(reply, RespValues.NULL);
            pipeline.completeCommand(pending, null, isAborted ? abortReply : insertLocalReplies(queued, reply));
        });
    }

    private static byte[] insertLocalReplies(Transaction queued, byte[] reply) {
        if (queued.localReplies.isEmpty()) {
            return reply;
        }
        return RespValues.interleaveArrays(
                List.of(reply, RespValues.joinArray(List.copyOf(queued.localReplies.values()))),
                index -> queued.localReplies.containsKey(index) ? 1 : 0);
    }

    private void reserveBytes(long byteCount) {
        long totalBytes = transaction.byteCount + byteCount;
        if (totalBytes > Limits.MAX_REQUEST_BYTES) {
            throw new CommandException(Limits.formatSizeError("transaction", totalBytes, Limits.MAX_REQUEST_BYTES));
        }
        transaction.byteCount = totalBytes;
    }
}
