package io.shardgate.router.transaction;

import static io.shardgate.core.message.DataMessage.NO_SEQUENCE;
import static java.util.Objects.requireNonNull;

import io.shardgate.protocol.FoldedSequences;
import io.shardgate.protocol.RespValues;
import io.shardgate.protocol.SessionSummaries;
import io.shardgate.protocol.SessionToken;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.protocol.command.CommitCommands;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.protocol.command.PoolTable.Pool;
import io.shardgate.protocol.command.StoredVote;
import io.shardgate.router.dispatch.CallResult;
import io.shardgate.router.dispatch.CallResult.Status;
import io.shardgate.router.dispatch.ShardRequest;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Adds the participants of the original attempt to a result that comes from a request record. Invariants: a participant's sequence is
 * refused if a forced recovery has lost its original vote or the session's entry; and the home's sequence is read after the participants',
 * which may follow later transactions. The router may have missed a forced recovery, so neither invariant depends on its shard map.
 */
final class StoredReplies {
    /** A participant that answers later only costs its session a refusal after a forced recovery that has kept the part. */
    private static final long CHECK_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    private static final CallResult UNKNOWN_POOL =
            CallResult.createError(Status.TIMEOUT, "the router does not know the pool of a transaction's participant");

    private final TransactionContext context;
    private final BiConsumer<Long, Runnable> poolRefresher;

    /** {@code poolRefresher} gets a deadline in nanoseconds and a callback. */
    StoredReplies(TransactionContext context, BiConsumer<Long, Runnable> poolRefresher) {
        this.context = context;
        this.poolRefresher = poolRefresher;
    }

    /** Completes {@code GETREPLY} or {@code CANCELREQUEST}, whose {@code result} may show that a transaction was executed. */
    void completeLookup(ShardRequest request, CallResult result, Consumer<CallResult> callback) {
        boolean isExecuted = request.command().type() == CommandType.GETREPLY
                ? result.reply()[0] == '*'
                : PartResults.hasInteger(result, 0);
        if (!isExecuted || result.transactionSequence() == 0) {
            callback.accept(result);
            return;
        }
        addParticipants(
                request,
                request.command().arguments()[2],
                result,
                callback,
                current -> callback.accept(completeWithoutVotes(result, current)));
    }

    /** Any shard may be a participant, unless the home shows that the record is of no transaction from before the stored votes. */
    private CallResult completeWithoutVotes(CallResult result, CallResult votesRead) {
        if (Arrays.equals(votesRead.reply(), RespValues.NULL)) {
            return result;
        }
        return votesRead.isError() ? votesRead : result.withSummary(SessionSummaries.UNKNOWN_SHARDS);
    }

    /** {@code fallback} runs instead of {@code callback} if the record's votes are unknown. It gets the result of a fresh read of the home. */
    void addParticipants(
            ShardRequest request,
            byte[] requestId,
            CallResult stored,
            Consumer<CallResult> callback,
            Consumer<CallResult> fallback) {
        DataCommand read =
                CommitCommands.createVotesRead(requireNonNull(request.command().findFirstKey()), requestId);
        context.submitPart(request, read, home -> {
            if (home.isError()
                    || Arrays.equals(home.reply(), RespValues.NULL)
                    || Arrays.equals(home.reply(), RespValues.EMPTY_ARRAY)) {
                fallback.accept(home);
                return;
            }
            List<StoredVote> votes = StoredVote.decodeVotes(RespValues.readBulkString(home.reply(), 0));
            Runnable completion = () -> completeResult(request, read, votes, home.withReply(stored.reply()), callback);
            if (knowsPools(votes)) {
                completion.run();
            } else {
                poolRefresher.accept(request.deadlineNanos(), completion);
            }
        });
    }

    private void completeResult(
            ShardRequest request,
            DataCommand read,
            List<StoredVote> votes,
            CallResult home,
            Consumer<CallResult> callback) {
        if (!knowsPools(votes)) {
            callback.accept(UNKNOWN_POOL);
            return;
        }
        if (request.isOrdered()) {
            // The next read of the pipeline has an older token, and the participant may not have voted again.
            votes.forEach(vote -> context.resultListener()
                    .accept(
                            new CallResult(Status.DUPLICATE, RespValues.NULL, vote.prepareSequence()),
                            requireNonNull(findPool(vote)).getClusterSlot(vote.slot())));
        }
        CallResult unchecked = home.asTransactionResult(
                votes.stream().map(vote -> createUncheckedPart(request, vote)).toList());
        if (!isCheckRequired(request, votes)) {
            // The session may have begun on another router, after a recovery that has lost a part.
            callback.accept(unchecked.withSummary(SessionSummaries.INITIAL));
            return;
        }
        PartResults.collectResults(
                votes.size(), (receiver, index) -> checkPart(request, votes.get(index), receiver), checks -> {
                    boolean isChecked = checks.stream().noneMatch(CallResult::isError);
                    List<CallResult> parts = IntStream.range(0, votes.size())
                            .mapToObj(index -> checks.get(index).isError()
                                    ? createUncheckedPart(request, votes.get(index))
                                    : checks.get(index))
                            .toList();
                    context.submitPart(request, read, current -> {
                        CallResult result = current.isError()
                                ? unchecked
                                : current.withReply(home.reply()).asTransactionResult(parts);
                        // The entry of an unchecked part may be evicted, and its loss may precede the session.
                        callback.accept(
                                isChecked && !current.isError()
                                        ? result
                                        : result.withSummary(SessionSummaries.UNKNOWN_START));
                    });
                });
    }

    /** An entry without a sequence would lower the vote to 0. */
    private boolean isCheckRequired(ShardRequest request, List<StoredVote> votes) {
        return context.routes().hasHadRecovery()
                || votes.stream().anyMatch(vote -> FoldedSequences.lacksSequence(findEntry(request, vote)));
    }

    /** Returns the shard's current sequence if it accepts the vote and the entry, because it refuses an older open-ended entry; or an error. */
    private void checkPart(ShardRequest request, StoredVote vote, Consumer<CallResult> callback) {
        int shardId = findShardId(vote);
        long[] entries = LongStream.of(vote.prepareSequence(), findEntry(request, vote))
                .filter(entry -> entry != NO_SEQUENCE)
                .toArray();
        byte[] key = requireNonNull(findPool(vote)).createKey(vote.slot());
        // This read waits for no lock.
        DataCommand read = CommitCommands.createVotesRead(key, key);
        long deadlineNanos = context.environment().getNanoTime() + CHECK_TIMEOUT_NANOS;
        PartResults.collectResults(
                entries.length,
                (receiver, index) -> context.submitter()
                        .accept(
                                ShardRequest.createInternal(shardId, read, entries[index], null, deadlineNanos),
                                receiver),
                results -> callback.accept(
                        results.stream().filter(CallResult::isError).findFirst().orElse(results.getFirst())));
    }

    private CallResult createUncheckedPart(ShardRequest request, StoredVote vote) {
        long entry = FoldedSequences.mergeSequences(
                findEntry(request, vote), FoldedSequences.foldSequence(vote.prepareSequence()));
        SessionToken entries = request.participantEntries();
        if (entries != null) {
            // If this router has missed a split, the part replaces the parent's entry, which also serves the sibling.
            entry = FoldedSequences.mergeSequences(entries.getInheritedSequence(findShardId(vote)), entry);
        }
        return new CallResult(
                Status.DUPLICATE, RespValues.NULL, FoldedSequences.unfoldSequence(entry), 0, findShardId(vote));
    }

    private long findEntry(ShardRequest request, StoredVote vote) {
        return context.findParticipantEntry(request, findShardId(vote), vote.slot());
    }

    private int findShardId(StoredVote vote) {
        return context.routes().getPools().getShardId(requireNonNull(findPool(vote)), vote.slot());
    }

    private boolean knowsPools(List<StoredVote> votes) {
        return votes.stream().allMatch(vote -> findPool(vote) != null);
    }

    private @Nullable Pool findPool(StoredVote vote) {
        return context.routes().getPools().findPoolByHash(vote.poolHash());
    }
}
