package io.shardgate.router.transaction;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.shardgate.core.runtime.Environment;
import io.shardgate.protocol.Limits;
import io.shardgate.protocol.RequestIds;
import io.shardgate.protocol.RespValues;
import io.shardgate.protocol.RespWriter;
import io.shardgate.protocol.command.CommitCommands;
import io.shardgate.protocol.command.CommitCommands.Attempt;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.router.dispatch.CallResult;
import io.shardgate.router.dispatch.RequestOrigin;
import io.shardgate.router.dispatch.ShardRequest;
import io.shardgate.router.memory.CreditAccount;
import io.shardgate.router.memory.RetainedReplies;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Creates and prepares the attempts of one transaction. Invariant: all attempts have one priority, so the transaction eventually is the
 * oldest and wins every conflict.
 */
final class Attempts {
    private static final int MIN_TIMEOUT_MILLIS = 250;
    private static final int MAX_TIMEOUT_MILLIS = 16_000;
    private static final int PRIORITY_RANDOM_BITS = 12;
    private static final int MAX_BACKOFF_SHIFT = 5;
    private static final long SHARE_CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(50);
    private static final CallResult KEY_CONTENDED =
            CallResult.createError(CallResult.Status.TRYAGAIN, "too many transactions wait for one of its keys");

    /**
     * The outcome of the first phase.
     *
     * @param votes for each prepared part, its reply and its prepare sequence
     * @param failure the result of a part that has not voted. The router has then released all locks
     */
    record Votes(
            Attempt attempt,
            List<CallResult> votes,
            @Nullable CallResult failure) {}

    final TransactionContext context;
    final TransactionResolver resolver;
    final ShardRequest request;
    final TransactionPlan plan;
    final RetainedReplies retained;
    private final long startNanos;
    private final long priority;

    private long minTimeMillis;
    private int timeoutMillis = MIN_TIMEOUT_MILLIS;
    private int retryCount;

    Attempts(TransactionContext context, TransactionResolver resolver, ShardRequest request, TransactionPlan plan) {
        this.context = context;
        this.resolver = resolver;
        this.request = request;
        this.plan = plan;
        Environment environment = context.environment();
        startNanos = environment.getNanoTime();
        RequestOrigin origin = request.origin();
        retained = new RetainedReplies(
                environment,
                origin == null
                        ? CreditAccount.createUnlimited()
                        : origin.credit().getAccount());

        // The time of the request ID keeps the priority over the retries of a client.
        long nowMillis = environment.getWallClockMillis();
        byte[] requestId = request.requestId();
        long beginMillis = requestId == null
                ? nowMillis
                : Math.min(nowMillis, RequestIds.findTimeMillis(requestId).orElse(nowMillis));
        priority = beginMillis << PRIORITY_RANDOM_BITS | environment.getRandom().nextInt(1 << PRIORITY_RANDOM_BITS);
    }

    int getRetryCount() {
        return retryCount;
    }

    /** Starts an attempt in its turn, and prepares the parts from {@code firstPartIndex} on in parallel. */
    void prepareParts(int firstPartIndex, Consumer<Votes> callback) {
        List<List<ByteBuffer>> keysByPart = plan.parts().stream()
                .skip(firstPartIndex)
                .map(PrepareQueues::listCountedKeys)
                .toList();
        context.prepareQueues().awaitTurn(keysByPart, new PendingAttempt(keysByPart, callback));
    }

    private Attempt createAttempt() {
        Environment environment = context.environment();
        byte[] attemptId = RequestIds.generateUuidV7(
                Math.max(environment.getWallClockMillis(), minTimeMillis), environment.getRandom());
        timeoutMillis = Math.clamp(2 * estimateDurationMillis(), timeoutMillis, MAX_TIMEOUT_MILLIS);
        return new Attempt(attemptId, plan.getKey(0), priority, timeoutMillis);
    }

    /** Returns the round trips of both phases. A {@code CALL} may end before the doubling of its timeout has reached that. */
    private long estimateDurationMillis() {
        long prepareNanos = 0;
        for (int partIndex = 1; partIndex < plan.parts().size(); partIndex++) {
            prepareNanos = Math.max(prepareNanos, resolver.getLatencyNanos(plan.getKey(partIndex)));
        }
        return NANOSECONDS.toMillis(prepareNanos + resolver.getLatencyNanos(plan.getKey(0)));
    }

    /** Like the other method, for an attempt that a node has ended with the error {@code reply}. */
    void scheduleRetry(byte[] reply, Runnable nextAttempt) {
        long suggestedMillis = CommitCommands.isRetryError(reply) ? CommitCommands.getMinTimeMillis(reply) : 0;
        minTimeMillis = Math.max(minTimeMillis, suggestedMillis);
        scheduleRetry(suggestedMillis > 0, nextAttempt);
    }

    /** Runs {@code nextAttempt} after a random delay, and not while its replies would be dropped again. {@code wasReported} is false after a mere conflict. */
    void scheduleRetry(boolean wasReported, Runnable nextAttempt) {
        Environment environment = context.environment();
        long waitEndNanos = request.deadlineNanos() - SHARE_CHECK_INTERVAL_NANOS;
        if (retained.isShareUsedUp() && environment.getNanoTime() - waitEndNanos < 0) {
            environment.scheduleTask(SHARE_CHECK_INTERVAL_NANOS, () -> scheduleRetry(wasReported, nextAttempt));
            return;
        }
        if (wasReported) {
            // With a fixed timeout, every attempt between distant or slow groups would be aborted.
            timeoutMillis = Math.min(MAX_TIMEOUT_MILLIS, 2 * timeoutMillis);
        }
        releaseResults();
        context.metrics().retryCounter().accept(1);
        long maxDelayNanos = MILLISECONDS.toNanos(1) << Math.min(retryCount++, MAX_BACKOFF_SHIFT);
        environment.scheduleTask(environment.getRandom().nextLong(maxDelayNanos), () -> {
            recordWait();
            nextAttempt.run();
        });
    }

    /** Lets the connection judge the age of the whole transaction. The dispatcher knows only that of each part, and applies the verdict. */
    void recordWait() {
        RequestOrigin origin = request.origin();
        if (origin != null) {
            origin.stallObserver().recordWait(context.environment().getNanoTime() - startNanos);
            origin.stallObserver().isAbandoned(startNanos);
        }
    }

    /** Returns whether the deadline has passed, or the connection is abandoned. */
    boolean isOverdue() {
        RequestOrigin origin = request.origin();
        return context.environment().getNanoTime() - request.deadlineNanos() >= 0
                || (origin != null && origin.stallObserver().isAbandoned(startNanos));
    }

    /** Charges the connection for the reply of a part until {@link #releaseResults}. A reply above the limit becomes an error. */
    CallResult retainResult(CallResult result) {
        int byteCount = result.reply().length;
        if (byteCount > Limits.MAX_TXN_PART_REPLY_BYTES) {
            return result.withReply(RespWriter.encodeError(Limits.formatSizeError(
                    "one slot's reply in a transaction", byteCount, Limits.MAX_TXN_PART_REPLY_BYTES)));
        }
        retained.addBytes(byteCount);
        return result;
    }

    void releaseResults() {
        retained.endRound();
    }

    /** Counts the retained replies for the group of the part at {@code partIndex}, which may drop them. */
    void awaitPart(int partIndex) {
        retained.awaitGroup(() -> getGroupId(partIndex));
    }

    int getGroupId(int partIndex) {
        return context.routes().getShard(context.computeShardId(plan.getKey(partIndex))).groupId;
    }

    private final class PendingAttempt implements PrepareQueues.Waiter {
        private final List<List<ByteBuffer>> keysByPart;
        private final Consumer<Votes> callback;
        private final boolean isOrdered = request.isOrdered();
        private final long halfTimeoutNanos = startNanos + (request.clientDeadlineNanos() - startNanos) / 2;

        PendingAttempt(List<List<ByteBuffer>> keysByPart, Consumer<Votes> callback) {
            this.keysByPart = keysByPart;
            this.callback = callback;
        }

        @Override
        public @Nullable ByteBuffer findRequestId() {
            byte[] requestId = request.requestId();
            return requestId == null ? null : ByteBuffer.wrap(requestId);
        }

        @Override
        public boolean isRetry() {
            return retryCount > 0;
        }

        @Override
        public boolean isOrdered() {
            return isOrdered;
        }

        /** A {@code CALL} needs the second half of its timeout for its two phases. Thousands are checked together, so that reads one field. */
        @Override
        public boolean isLate(long nowNanos) {
            return isOrdered ? isOverdue() : nowNanos - halfTimeoutNanos > 0;
        }

        @Override
        public void endWait(boolean isRefused) {
            if (isRefused) {
                context.metrics().refusalCounter().accept(1);
                callback.accept(new Votes(createAttempt(), List.of(), KEY_CONTENDED));
            } else {
                recordWait();
                new VoteCollector(createAttempt(), keysByPart, callback).sendPrepares();
            }
        }
    }

    private final class VoteCollector {
        private final Attempt attempt;
        private final int firstPartIndex;
        private final List<List<ByteBuffer>> keysByPart;
        private final Consumer<Votes> callback;
        private final CallResult[] votes;
        private final List<byte[]> lockedKeys = new ArrayList<>();
        private int resultCount;
        private @Nullable CallResult failure;

        VoteCollector(Attempt attempt, List<List<ByteBuffer>> keysByPart, Consumer<Votes> callback) {
            this.attempt = attempt;
            this.keysByPart = keysByPart;
            firstPartIndex = plan.parts().size() - keysByPart.size();
            this.callback = callback;
            votes = new CallResult[keysByPart.size()];
            retained.setDropListener(() -> Arrays.fill(votes, null));
        }

        void sendPrepares() {
            for (int index = 0; index < votes.length; index++) {
                int voteIndex = index;
                DataCommand prepare = CommitCommands.createPrepare(
                        attempt, plan.parts().get(firstPartIndex + index), votes.length > 1);
                context.prepareQueues().recordPrepare(keysByPart.get(index));
                context.submitPart(request, prepare, result -> addResult(voteIndex, result));
            }
        }

        private void addResult(int voteIndex, CallResult result) {
            context.prepareQueues().recordResult(keysByPart.get(voteIndex));
            // The resend of a prepare command gets a retry error if an earlier send has stored the intent.
            if (!result.isError() || CommitCommands.isRetryError(result.reply())) {
                lockedKeys.add(plan.getKey(firstPartIndex + voteIndex));
            }
            if (result.isError() && (failure == null || CommitCommands.isRetryError(failure.reply()))) {
                failure = result;
            } else if (failure == null) {
                retainVote(voteIndex, result);
            }
            if (failure != null) {
                lockedKeys.forEach(key -> resolver.dropIntent(key, attempt.attemptId(), _ -> {}));
                lockedKeys.clear();
            }
            if (++resultCount == votes.length) {
                callback.accept(new Votes(attempt, failure == null ? List.of(votes) : List.of(), failure));
            }
        }

        /** The votes wait for the next participant, and then for the home. Dropping them ends the attempt like a conflict. */
        private void retainVote(int voteIndex, CallResult result) {
            votes[voteIndex] = retainResult(
                    result.withReply(RespValues.splitArray(result.reply()).getFirst()));
            int awaitedIndex = Arrays.asList(votes).indexOf(null);
            awaitPart(awaitedIndex < 0 ? 0 : firstPartIndex + awaitedIndex);
            if (retained.isDropped()) {
                failure = result.withReply(CommitCommands.encodeRetryError(0));
            }
        }
    }
}
