package io.shardgate.router.connection;

import static io.shardgate.core.message.DataMessage.NO_SEQUENCE;

import io.shardgate.protocol.Limits;
import io.shardgate.protocol.RespValues;
import io.shardgate.protocol.RespWriter;
import io.shardgate.protocol.SessionToken;
import io.shardgate.protocol.command.CommandException;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.protocol.command.PoolTable;
import io.shardgate.protocol.command.RandomFieldOptions;
import io.shardgate.router.Router;
import io.shardgate.router.SequenceFloors;
import io.shardgate.router.dispatch.CallResult;
import io.shardgate.router.dispatch.RequestOrigin;
import io.shardgate.router.dispatch.ShardRequest;
import io.shardgate.router.memory.CreditAccount;
import io.shardgate.router.memory.RetainedReplies;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs the data commands of one connection, plain or inside {@code SESSION}, through its pipeline. */
final class DataCommands {

    /** Replaces the refusal of a node that has started after the {@code WATCH} of a transaction. */
    private static final CallResult FAILED_WATCH =
            new CallResult(CallResult.Status.EXECUTED, RespValues.NULL, NO_SEQUENCE);

    /** With more arguments in flight, the parts of one read would expire behind each other on the nodes. */
    private static final int MAX_IN_FLIGHT_ARGUMENT_COUNT = 100_000;

    /** Covers the objects of a part's result. */
    private static final int RESULT_OVERHEAD_BYTES = 96;

    /** Each part of {@code DBSIZE} reads all heads of a shard. */
    private static final int MAX_COUNTING_SHARD_COUNT = 8;

    private final Router router;
    private final CommandPipeline pipeline;
    private final CreditAccount account;
    private final ClientState client;
    private final SequenceFloors floors;
    private final CommandBatcher batcher;

    /** A stored reply has shown a transaction without the sequence of a participant, so no floor covers that part. */
    private boolean lacksFloor;

    /** The cluster slots of the transactions that have timed out. Their votes have raised no floor, so the next read is fresh, and raises it. */
    private final BitSet slotsWithoutFloor = new BitSet(0);

    DataCommands(Router router, CommandPipeline pipeline, CreditAccount account, ClientState client) {
        this.client = client;
        this.router = router;
        this.pipeline = pipeline;
        this.account = account;
        floors = router.getSequenceFloors();
        batcher = new CommandBatcher(router, pipeline, client, (result, slot) -> floors.recordResult(slot, result));
    }

    /** Takes over the reads that must be fresh. The floors themselves are shared by all event loops. */
    void inheritMissingFloors(DataCommands predecessor) {
        lacksFloor = predecessor.lacksFloor;
        slotsWithoutFloor.or(predecessor.slotsWithoutFloor);
    }

    /** Throws {@code REQIDREQUIRED} if {@code command}, which has no request ID, is unsafe for a client to resend. */
    static void checkPlainIncrement(Router router, DataCommand command) {
        if (command.isWrite() && !router.getSettings().arePlainIncrementsAllowed() && command.hasIncrement()) {
            throw new CommandException("REQIDREQUIRED an increment is applied twice if the client resends it. Send"
                    + " SESSION NEW REQID <request-id> <command> [argument ...], with TXN instead of MULTI, or start"
                    + " the router with --allow-plain-increments");
        }
    }

    void addPlainCommand(DataCommand command, boolean isResp3) {
        client.checkAccess(command.isWrite());
        checkPlainIncrement(router, command);

        addCommand(command, null, isResp3);
    }

    void addSessionCommand(byte[][] arguments, CommandParser parser, boolean isResp3) {

        SessionOptions session =
                SessionOptions.parseOptions(arguments, router.getClusterId()).startIfUnused(router.getStartSummary());
        DataCommand command = parser.parseCommand(arguments, session.commandIndex());
        client.checkAccess(command.isWrite());
        if (command.needsRequestId() && session.requestId() == null) {
            throw new CommandException("REQIDREQUIRED a write inside SESSION needs REQID <request-id>");
        }
        addCommand(command, session, isResp3);
    }

    /** Returns the reply of {@code TOKENMERGE}. */
    byte[] mergeTokens(byte[][] arguments) {
        if (arguments.length - 1 > Limits.MAX_MERGED_TOKEN_COUNT) {
            throw new CommandException("TOOLARGE TOKENMERGE has " + (arguments.length - 1)
                    + " tokens, and the limit is " + Limits.MAX_MERGED_TOKEN_COUNT + "; merge them in several steps");
        }
        SessionToken merged = SessionToken.parseToken(arguments[1], router.getClusterId());
        for (int i = 2; i < arguments.length; i++) {
            merged = merged.mergeWith(SessionToken.parseToken(arguments[i], router.getClusterId()));
        }
        return new RespWriter().writeBulkString(merged.encodeText()).toByteArray();
    }

    /**
     * Sends {@code parts} concurrently. Passes their results to {@code callback}, or completes {@code pending} with the
     * first error.
     */
    void sendParts(PendingCommand pending, List<ShardCommand> parts, Consumer<CallResult[]> callback) {

        new ResultCollector(pending, parts, callback).sendNextParts();
    }

    private void sendPart(ResultCollector collector, int partIndex) {
        PendingCommand pending = collector.pending;
        SessionOptions session = pending.session;
        ShardCommand part = collector.parts.get(partIndex);
        int[] slots = part.listClusterSlots(router.getPools());
        ShardRequest request = new ShardRequest(
                part.shardId(),
                part.command(),
                session == null ? NO_SEQUENCE : part.findTokenSequence(session.token(), router.getPools()),
                session == null || pending.isWrite ? NO_SEQUENCE : computeFloor(part.shardId(), slots),
                session != null
                        && (session.isFresh()
                                || lacksFloor
                                || (!slotsWithoutFloor.isEmpty()
                                        && Arrays.stream(slots).anyMatch(slotsWithoutFloor::get))
                                || slots.length == 0
                                || (!pending.isWrite && !session.token().allowsTokenRead(part.shardId()))),
                session == null ? null : session.requestId(),
                pending.deadlineNanos,
                pipeline.isPipelining() || collector.isPaced,
                collector.origin,
                client.getClientHash(),
                pending.deadlineNanos,
                session == null ? null : session.token(),
                0);
        router.submitRequest(request, received -> {
            CallResult result = pending.watchStartNanos.isPresent() && received.status() == CallResult.Status.BADTOKEN
                    ? FAILED_WATCH
                    : received;
            if (!part.spansShards(router.getPools())) {
                for (int slot : slots) {
                    floors.recordResult(slot, result);
                    if (!pending.isWrite && request.isFresh() && !result.isError()) {
                        slotsWithoutFloor.clear(slot);
                    }
                }
            } else if (result.status() == CallResult.Status.TIMEOUT) {
                Arrays.stream(slots).forEach(slotsWithoutFloor::set);
            }
            lacksFloor |= result.hasUnknownParticipant();
            if (slots.length == 0) {
                floors.raiseShardFloor(part.shardId(), result.sequence());
            }
            if (SessionReplies.revealsNewerState(session, result, result.reply())) {
                router.announceFloors(result, () -> collector.addResult(partIndex, result));
            } else {
                collector.addResult(partIndex, result);
            }
        });
    }

    private long computeFloor(int shardId, int[] slots) {
        long floorSequence = floors.getShardFloor(shardId);
        for (int slot : slots) {
            floorSequence = Math.max(floorSequence, floors.getFloor(slot));
        }
        return floorSequence;
    }

    private void addCommand(DataCommand command, @Nullable SessionOptions session, boolean isResp3) {
        if (pipeline.isClosed() && !command.isWrite()) {
            return;
        }
        PoolTable pools = router.getPools();
        List<ShardCommand> parts = ShardCommand.splitCommand(command, pools);
        long requestBytes = command.estimateHeapBytes();
        PendingCommand added =
                new PendingCommand(ShardCommand.listClusterSlots(parts, router.getPools()), command.isWrite(), isResp3);
        added.partCount = parts.size();

        // Nothing would bound the values in the reply of a batch of plain writes.
        boolean mayBeBatched = command.isWrite() ? session != null || !command.mayReturnValues() : session == null;
        added.batchableCommand = mayBeBatched
                        && CommandBatcher.isBatchable(command)
                        && !parts.getFirst().spansShards(router.getPools())
                ? command
                : null;
        if (session != null) {
            added.session = session;
            added.tokenSequence = parts.getFirst().findTokenSequence(session.token(), router.getPools());
        }
        pipeline.addCommand(added, requestBytes, pending -> {
            if (CommandBatcher.findBatchableSuccessor(pending) != null) {
                batcher.sendBatch(pending, parts.getFirst().shardId());
                return;
            }
            sendCommand(pending, command, pools, parts);
        });
    }

    /** {@code parts} are those of {@code command} in {@code pools}. */
    private void sendCommand(PendingCommand pending, DataCommand command, PoolTable pools, List<ShardCommand> parts) {
        SessionOptions session = pending.session;
        Consumer<CallResult[]> completion = results -> {
            byte[] prefix = session == null ? null : SessionReplies.encodeTokenPrefix(session.token(), results);
            byte[] reply = results.length == 1 ? results[0].reply() : combineReplies(command, pools, parts, results);
            // The parts must be unreachable before a conversion to RESP2 copies the reply again.
            Arrays.fill(results, null);
            pipeline.completeCommand(
                    pending, prefix, pending.isResp3 ? reply : RandomFieldOptions.flattenPairs(command, reply));
        };
        ResultCollector collector = new ResultCollector(
                pending,
                parts,
                command.type() == CommandType.DBSIZE && pools.hasPools()
                        ? results -> confirmPools(pending, command, pools, () -> completion.accept(results))
                        : completion);
        collector.replanner = () -> replanCommand(pending, command);
        collector.sendNextParts();
    }

    private void replanCommand(PendingCommand pending, DataCommand command) {
        sendCommand(pending, command, router.getPools(), ShardCommand.splitCommand(command, router.getPools()));
    }

    /** Runs {@code completion} only if the cluster has no pool beyond {@code countedPools}. */
    private void confirmPools(
            PendingCommand pending, DataCommand command, PoolTable countedPools, Runnable completion) {
        router.getPoolRefresher().checkPoolCount(countedPools.getPoolCount(), pending.deadlineNanos, true, error -> {
            if (error == null) {
                completion.run();
            } else if (error.status() == CallResult.Status.SPLIT) {
                replanCommand(pending, command);
            } else {
                pipeline.failCommand(pending, error, error.reply());
            }
        });
    }

    /** Combines the replies of a {@code DBSIZE}, {@code EXISTS} or {@code MGET} that spans shards. */
    private static byte[] combineReplies(
            DataCommand command, PoolTable pools, List<ShardCommand> parts, CallResult[] results) {
        if (command.type() != CommandType.MGET) {
            long keyCount = 0;
            for (CallResult result : results) {
                keyCount += RespValues.readInteger(result.reply(), 0);
            }
            return new RespWriter().writeInteger(keyCount).toByteArray();
        }
        Map<Integer, Integer> partIndexesByShardId = new HashMap<>();
        parts.forEach(part -> partIndexesByShardId.put(part.shardId(), partIndexesByShardId.size()));
        List<byte[]> keys = command.getKeys();
        return RespValues.interleaveArrays(
                Arrays.stream(results).map(CallResult::reply).toList(),
                keyIndex -> Objects.requireNonNull(partIndexesByShardId.get(pools.computeShardId(keys.get(keyIndex)))));
    }

    /** Sends the parts of one command, and waits for them. At most one part waits for credit. After an error it sends no further part, and keeps no further reply. */
    private final class ResultCollector {
        private final PendingCommand pending;
        private final List<ShardCommand> parts;
        private final CallResult[] results;
        private final Consumer<CallResult[]> callback;
        private final boolean isPaced;
        private final RetainedReplies retained = new RetainedReplies(router.getEnvironment(), account);
        private final BitSet answeredParts = new BitSet(0);
        private RequestOrigin origin;

        /** Starts the command again after a split. Absent if each part has a single slot. */
        private @Nullable Runnable replanner;

        private int sentCount;
        private int inFlightArgumentCount;
        private long replyBytes;
        private @Nullable CallResult error;

        ResultCollector(PendingCommand pending, List<ShardCommand> parts, Consumer<CallResult[]> callback) {
            this.parts = parts;
            this.pending = pending;
            this.callback = callback;
            results = new CallResult[parts.size()];
            origin = createOrigin();
            retained.setDropListener(() -> Arrays.fill(results, null));
            isPaced = parts.size() > 1
                    && IntStream.range(0, parts.size())
                                    .map(this::countArguments)
                                    .sum()
                            > MAX_IN_FLIGHT_ARGUMENT_COUNT;
        }

        private RequestOrigin createOrigin() {
            return pipeline.createOrigin(pending, parts.size() > 1 ? Limits.MAX_REPLY_BYTES : Long.MAX_VALUE);
        }

        void sendNextParts() {
            while (canSendPart()) {
                inFlightArgumentCount += countArguments(sentCount);
                sendPart(this, sentCount++);
            }
        }

        private boolean canSendPart() {
            return error == null
                    && sentCount < parts.size()
                    && inFlightArgumentCount < MAX_IN_FLIGHT_ARGUMENT_COUNT
                    && !origin.credit().hasWaitingRequest();
        }

        private int countArguments(int partIndex) {
            DataCommand command = parts.get(partIndex).command();
            return command.type() == CommandType.SHARDCOUNT
                    ? MAX_IN_FLIGHT_ARGUMENT_COUNT / MAX_COUNTING_SHARD_COUNT
                    : command.arguments().length;
        }

        void addResult(int partIndex, CallResult result) {
            if (error == null && result.isError()) {
                error = result.withReply(SessionReplies.appendToken(pending.session, result, result.reply()));
            } else if (error == null && !retained.isDropped()) {
                results[partIndex] = result;
                replyBytes += result.reply().length;
                // Combining the parts copies them.
                retained.addBytes(2L * result.reply().length + RESULT_OVERHEAD_BYTES);
            }
            inFlightArgumentCount -= countArguments(partIndex);
            if (inFlightArgumentCount > 0 || canSendPart()) {
                answeredParts.set(partIndex);
                retained.awaitGroup(() -> router.getShardGroupId(
                        parts.get(answeredParts.nextClearBit(0)).shardId()));
                retained.dropAfterStall();
                sendNextParts();
                return;
            }
            boolean isIncomplete = retained.isDropped();
            retained.endRound();
            if (isIncomplete && error == null) {
                sendAllPartsAgain();
                return;
            }
            if (!pending.isWrite) {
                pipeline.getCredit().recordReadReply((int) replyBytes);
            }
            if (error == null) {
                callback.accept(results);
            } else if (error.status() == CallResult.Status.SPLIT) {
                Objects.requireNonNull(replanner).run();
            } else {
                pipeline.failCommand(pending, error, error.reply());
            }
        }

        private void sendAllPartsAgain() {
            answeredParts.clear();
            sentCount = 0;
            replyBytes = 0;
            origin = createOrigin();
            sendNextParts();
        }
    }
}
