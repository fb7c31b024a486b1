package io.shardgate.router.transaction;

import static io.shardgate.core.message.DataMessage.NO_SEQUENCE;
import static java.util.Objects.requireNonNull;

import io.shardgate.core.runtime.Environment;
import io.shardgate.protocol.SessionToken;
import io.shardgate.protocol.Slots;
import io.shardgate.protocol.admission.AdmissionLimits;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.protocol.command.CommitCommands;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.protocol.command.PoolTable;
import io.shardgate.router.dispatch.CallResult;
import io.shardgate.router.dispatch.RequestOrigin;
import io.shardgate.router.dispatch.ShardRequest;
import io.shardgate.router.routing.RoutingTable;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/**
 * What the transactions of one router share.
 *
 * @param submitter routes a request of one slot
 * @param resultListener gets the result and the cluster slot of each part
 */
record TransactionContext(
        Environment environment,
        RoutingTable routes,
        BiConsumer<ShardRequest, Consumer<CallResult>> submitter,
        ObjIntConsumer<CallResult> resultListener,
        PrepareQueues prepareQueues,
        TransactionMetrics metrics) {
    private static final long INTERNAL_TIMEOUT_NANOS = AdmissionLimits.REQUEST_TIMEOUT_NANOS;

    int computeShardId(byte[] key) {
        return routes.getPools().computeShardId(key);
    }

    /** Sends a write for which no client waits. */
    void submitInternal(DataCommand command, Consumer<CallResult> callback) {
        int shardId = computeShardId(CommitCommands.getKey(command));
        long deadlineNanos = environment.getNanoTime() + INTERNAL_TIMEOUT_NANOS;
        submitter.accept(ShardRequest.createInternal(shardId, command, NO_SEQUENCE, null, deadlineNanos), callback);
    }

    /** Sends {@code command} as a fresh part of {@code transaction}. Only a decide command takes effect, so only it gets the request ID. */
    void submitPart(ShardRequest transaction, DataCommand command, Consumer<CallResult> callback) {
        byte[] key = requireNonNull(command.findFirstKey());
        int shardId = computeShardId(key);
        boolean isDecide = command.type() == CommandType.TXNDECIDE;
        RequestOrigin origin = transaction.origin();
        ShardRequest request = new ShardRequest(
                shardId,
                command,
                findTokenSequence(transaction, key),
                NO_SEQUENCE,
                !command.isWrite(),
                isDecide ? transaction.requestId() : null,
                transaction.deadlineNanos(),
                transaction.isPipelined(),
                origin == null || isDecide ? origin : origin.withoutPlainWrite(),
                // The flow of the router's own requests never has a backlog on a node.
                isDecide ? 0 : transaction.clientHash(),
                transaction.clientDeadlineNanos());
        submitter.accept(request, result -> {
            if (transaction.isOrdered() && command.type() != CommandType.TXNPREPARE) {
                resultListener.accept(result, routes.getPools().computeClusterSlot(key));
            }
            callback.accept(result);
        });
    }

    /**
     * Passes the {@code votes} of the last parts of {@code plan} to the result listener. That must wait for the outcome, because a floor
     * makes the token reads of all connections wait for the vote's locks.
     */
    void recordVotes(ShardRequest transaction, TransactionPlan plan, List<CallResult> votes) {
        int firstPartIndex = plan.parts().size() - votes.size();
        for (int index = 0; transaction.isOrdered() && index < votes.size(); index++) {
            resultListener.accept(
                    votes.get(index), routes.getPools().computeClusterSlot(plan.getKey(firstPartIndex + index)));
        }
    }

    /** Each part carries the session's entry for its slot, so that its shard can refuse it after a forced recovery. */
    private long findTokenSequence(ShardRequest transaction, byte[] key) {
        PoolTable pools = routes.getPools();
        byte[] homeKey = requireNonNull(transaction.command().findFirstKey());
        if (pools.computeClusterSlot(key) == pools.computeClusterSlot(homeKey)) {
            return transaction.tokenSequence();
        }
        return findParticipantEntry(transaction, computeShardId(key), Slots.computeSlot(key));
    }

    long findParticipantEntry(ShardRequest transaction, int shardId, int slot) {
        SessionToken entries = transaction.participantEntries();
        return entries == null ? NO_SEQUENCE : routes.getPools().findTokenSequence(entries, shardId, slot);
    }
}
