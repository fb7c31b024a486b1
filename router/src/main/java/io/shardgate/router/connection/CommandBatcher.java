package io.shardgate.router.connection;

import static io.shardgate.core.message.DataMessage.NO_SEQUENCE;

import io.shardgate.protocol.ErrorCode;
import io.shardgate.protocol.RespValues;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.protocol.command.InternalCommands;
import io.shardgate.protocol.command.RandomFieldOptions;
import io.shardgate.router.Router;
import io.shardgate.router.dispatch.CallResult;
import io.shardgate.router.dispatch.ShardRequest;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Sends consecutive commands of one connection that wait on the same slot in one round trip. */
final class CommandBatcher {
    /** The errors of a batch that has changed nothing, and that its commands may not get by themselves. */
    private static final Set<ErrorCode> UNBATCH_CODES =
            EnumSet.of(ErrorCode.TOO_LARGE, ErrorCode.UNBATCH, ErrorCode.REQUEST_ID_EXPIRED);

    private static final int MAX_BATCHED_STEP_COUNT = 64;
    private static final int MAX_BATCH_REQUEST_BYTES = 256 << 10;

    /** The later replies of a batch may have to wait for other slots, although the first one's credit could not be refused. */
    private static final int MAX_BATCH_REPLY_BYTES = 1 << 20;

    private final Router router;
    private final CommandPipeline pipeline;
    private final ClientState client;
    private final ObjIntConsumer<CallResult> resultListener;

    /** {@code resultListener} gets the result and the slot of each batch, before its commands complete. */
    CommandBatcher(
            Router router, CommandPipeline pipeline, ClientState client, ObjIntConsumer<CallResult> resultListener) {

        this.router = router;
        this.pipeline = pipeline;
        this.client = client;
        this.resultListener = resultListener;
    }

    /** The writes of a batch share one key version, so a write that reports a version is not batched. */
    static boolean isBatchable(DataCommand command) {
        if (RandomFieldOptions.hasNestedPairs(command)) {
            return false;
        }
        return command.steps().isEmpty()
                ? command.getKeys().size() == 1 && !command.type().isRequestIdCommand()
                : command.findFirstKey() != null
                        && command.steps().size() <= MAX_BATCHED_STEP_COUNT
                        && command.steps().stream().noneMatch(step -> step.type() == CommandType.KEYVERSION);
    }

    /** Returns the next command on the slot of {@code command}, if both are batchable and of the same kind. */
    static @Nullable PendingCommand findBatchableSuccessor(PendingCommand command) {
        if (command.batchableCommand == null || command.getSuccessors().isEmpty()) {
            return null;
        }
        PendingCommand next = command.getSuccessors().getFirst();
        return next.batchableCommand != null
                        && next.batchableCommand.isWrite() == command.batchableCommand.isWrite()
                        && (next.session == null) == (command.session == null)
                        && next.tokenSequence == command.tokenSequence
                        && next.predecessorCount == 1
                ? next
                : null;
    }

    /** Sends {@code first} and its batchable successors as one {@code EXEC}, in which each succeeds or fails by itself. */
    void sendBatch(PendingCommand first, int shardId) {
        List<PendingCommand> batch = collectBatch(first);

        DataCommand exec = createExec(batch);
        // A batch of reads is fresh, so no batch needs a floor.
        long sequence = first.session == null ? NO_SEQUENCE : first.tokenSequence;
        ShardRequest request = new ShardRequest(
                shardId,
                exec,
                sequence,
                NO_SEQUENCE,
                false,
                null,
                first.deadlineNanos,
                true,
                pipeline.createOrigin(first, MAX_BATCH_REPLY_BYTES),
                client.getClientHash(),
                first.deadlineNanos);
        router.submitRequest(request, result -> {
            resultListener.accept(
                    result, router.getPools().getPoolOfShard(shardId).getClusterSlot(exec.slot()));
            if (result.status() == CallResult.Status.NOSPACE
                    || UNBATCH_CODES.contains(ErrorCode.findCode(result.reply()))) {
                pipeline.cancelBatch(batch);
                return;
            }
            List<byte[]> replies = result.isError() ? List.of(result.reply()) : RespValues.splitArray(result.reply());
            if (first.session != null
                    && replies.stream()
                            .anyMatch(reply -> SessionReplies.revealsNewerState(first.session, result, reply))) {
                router.announceFloors(result, () -> completeBatch(batch, exec, result, replies));
            } else {
                completeBatch(batch, exec, result, replies);
            }
        });
    }

    private void completeBatch(List<PendingCommand> batch, DataCommand exec, CallResult result, List<byte[]> replies) {
        if (result.isError()) {
            batch.forEach(pending -> pipeline.failCommand(
                    pending, result, SessionReplies.appendToken(pending.session, result, result.reply())));
            return;
        }
        if (!exec.isWrite()) {
            pipeline.getCredit().recordReadReply(result.reply().length);
        }
        for (int i = 0; i < batch.size(); i++) {
            PendingCommand pending = batch.get(i);
            byte[] reply = replies.get(i);
            SessionOptions session = pending.session;
            byte[] prefix = session == null || reply[0] == '-'
                    ? null
                    : SessionReplies.encodeTokenPrefix(session.token(), new CallResult[] {result});
            pipeline.completeCommand(
                    pending, prefix, reply[0] == '-' ? SessionReplies.appendToken(session, result, reply) : reply);
        }
    }

    private List<PendingCommand> collectBatch(PendingCommand first) {
        List<PendingCommand> batch = new ArrayList<>();
        batch.add(first);
        long requestBytes = first.bufferedBytes;
        for (PendingCommand next = findBatchableSuccessor(first); next != null; next = findBatchableSuccessor(next)) {
            requestBytes += next.bufferedBytes;
            if (requestBytes > MAX_BATCH_REQUEST_BYTES) {
                break;
            }
            pipeline.markBatched(next);
            batch.add(next);
        }
        return batch;
    }

    private static DataCommand createExec(List<PendingCommand> batch) {
        List<DataCommand> commands = new ArrayList<>();
        List<byte[]> requestIds = new ArrayList<>();
        for (PendingCommand pending : batch) {
            commands.add(Objects.requireNonNull(pending.batchableCommand));
            if (pending.session != null) {
                requestIds.add(Objects.requireNonNull(pending.session.requestId()));
            }
        }
        return requestIds.isEmpty()
                ? InternalCommands.createExec(List.of(), commands)
                : InternalCommands.createBatch(requestIds, commands);
    }
}
