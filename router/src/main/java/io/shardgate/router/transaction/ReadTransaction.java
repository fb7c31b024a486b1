package io.shardgate.router.transaction;

import static io.shardgate.core.message.DataMessage.NO_SEQUENCE;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shardgate.core.runtime.Environment;
import io.shardgate.protocol.RespValues;
import io.shardgate.protocol.command.CommitCommands;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.protocol.command.InternalCommands;
import io.shardgate.protocol.command.TransactionReplies;
import io.shardgate.router.dispatch.CallResult;
import io.shardgate.router.dispatch.RequestCredit;
import io.shardgate.router.dispatch.RequestOrigin;
import io.shardgate.router.memory.CreditAccount;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Reads several slots. Invariant: there is an instant during the request at which all keys had the returned values.
 *
 * <p>An attempt reads every part, and afterwards checks that no key has changed. After repeated conflicts it locks the keys instead, and
 * then checks that no lock was released before all were taken.
 */
final class ReadTransaction {
    private static final int OPTIMISTIC_ATTEMPT_COUNT = 3;

    /** The objects and the encoding of the step that validates one key, without that key. */
    private static final int VALIDATION_STEP_BYTES = 320;

    /** One timer for the deadline would keep the transaction reachable until then. */
    private static final long DEADLINE_CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

    private static final CallResult NO_CREDIT = CallResult.createError(
            CallResult.Status.TRYAGAIN, "the router has no free memory to validate the keys of the transaction");

    private final Attempts attempts;
    private final TransactionPlan plan;
    private final Consumer<CallResult> callback;

    /** The credit for the validation commands of the present attempt. */
    private long reservedBytes;

    private boolean isAwaitingCredit;

    /** Rises when a group refuses the locks, for its space or its format level. */
    private int firstLockingRetry = OPTIMISTIC_ATTEMPT_COUNT;

    ReadTransaction(Attempts attempts, Consumer<CallResult> callback) {
        this.attempts = attempts;
        this.callback = result -> {
            releaseCredit();
            callback.accept(result);
        };
        plan = attempts.plan;
        if (plan.command().isWrite()) {
            throw new IllegalArgumentException("the release of the locks would apply the write steps of the command");
        }
    }

    void startAttempt() {
        if (attempts.getRetryCount() >= firstLockingRetry) {
            attempts.prepareParts(0, this::handleVotes);
        } else {
            readParts(plan.parts()::get, true, this::validateWithCredit);
        }
    }

    private void retryAttempt() {
        releaseCredit();
        attempts.scheduleRetry(false, this::startAttempt);
    }

    /**
     * The credit counts for no group, so it is reserved only after every part has answered. Without it, the transaction frees the replies,
     * and reads again once it has the credit. A {@code CALL} cannot wait for that.
     */
    private void validateWithCredit(List<CallResult> reads) {
        RequestOrigin origin = attempts.request.origin();
        long validationBytes = plan.parts().stream()
                .flatMap(ReadTransaction::streamDistinctKeys)
                .mapToLong(key -> VALIDATION_STEP_BYTES + key.length)
                .sum();
        if (origin == null
                || validationBytes <= CreditAccount.ALLOWANCE_BYTES
                || reservedBytes > 0
                || reserveCredit(origin.credit(), validationBytes)) {
            validateReads(reads);
            return;
        }
        // The listener refers to the replies.
        attempts.retained.setDropListener(() -> {});
        attempts.releaseResults();
        if (startWithCredit(origin.credit(), validationBytes)) {
            return;
        }
        if (attempts.request.isOrdered()) {
            isAwaitingCredit = true;
            scheduleDeadlineCheck();
            origin.credit().awaitAdmission(() -> {
                attempts.recordWait();
                return !isAwaitingCredit || startWithCredit(origin.credit(), validationBytes);
            });
        } else {
            callback.accept(NO_CREDIT);
        }
    }

    /** Ends the wait for credit once the transaction is overdue, with an attempt whose parts the dispatcher answers with the error. */
    private void scheduleDeadlineCheck() {
        Environment environment = attempts.context.environment();
        long remainingNanos = attempts.request.deadlineNanos() - environment.getNanoTime();
        environment.scheduleTask(Math.clamp(remainingNanos, 0, DEADLINE_CHECK_INTERVAL_NANOS), () -> {
            if (!isAwaitingCredit) {
                return;
            }
            if (attempts.isOverdue()) {
                isAwaitingCredit = false;
                startAttempt();
            } else {
                scheduleDeadlineCheck();
            }
        });
    }

    private boolean startWithCredit(RequestCredit credit, long validationBytes) {
        boolean isReserved = reserveCredit(credit, validationBytes);
        if (isReserved) {
            isAwaitingCredit = false;
            startAttempt();
        }
        return isReserved;
    }

    private boolean reserveCredit(RequestCredit credit, long validationBytes) {
        boolean isReserved = credit.reserveForGroup(validationBytes, attempts.getGroupId(0), false);
        reservedBytes = isReserved ? validationBytes : 0;
        return isReserved;
    }

    private void releaseCredit() {
        if (reservedBytes > 0) {
            requireNonNull(attempts.request.origin()).credit().getAccount().addBytes(-reservedBytes);
            reservedBytes = 0;
        }
    }

    private static Stream<byte[]> streamDistinctKeys(DataCommand part) {
        Set<ByteBuffer> seenKeys = new HashSet<>();
        return part.getKeys().stream().filter(key -> seenKeys.add(ByteBuffer.wrap(key)));
    }

    private void validateReads(List<CallResult> reads) {
        readParts(partIndex -> createValidation(partIndex, reads.get(partIndex).sequence()), false, validations -> {
            if (validations.stream().allMatch(result -> Arrays.equals(result.reply(), RespValues.EMPTY_ARRAY))) {
                completeTransaction(reads, validations.getFirst());
            } else {
                retryAttempt();
            }
        });
    }

    private DataCommand createValidation(int partIndex, long sequence) {
        return InternalCommands.createExec(
                streamDistinctKeys(plan.parts().get(partIndex))
                        .map(key -> new InternalCommands.Watch(key, sequence))
                        .toList(),
                List.of());
    }

    /** Ends the transaction instead of calling {@code resultHandler} if a part gets no reply from a node. */
    private void readParts(
            IntFunction<DataCommand> commands, boolean mayDrop, Consumer<List<CallResult>> resultHandler) {
        CallResult[] results = new CallResult[plan.parts().size()];
        attempts.retained.setDropListener(() -> Arrays.fill(results, null));
        PartResults.collectResults(
                results.length,
                (receiver, partIndex) ->
                        attempts.context.submitPart(attempts.request, commands.apply(partIndex), result -> {
                            retainPart(results, partIndex, result, mayDrop);
                            receiver.accept(
                                    result.sequence() == NO_SEQUENCE ? result : result.withReply(RespValues.OK));
                        }),
                outcomes -> outcomes.stream()
                        .filter(outcome -> outcome.sequence() == NO_SEQUENCE)
                        .findFirst()
                        .ifPresentOrElse(callback, () -> {
                            attempts.retained.endWait();
                            if (attempts.retained.isDropped()) {
                                retryAttempt();
                            } else {
                                resultHandler.accept(List.of(results));
                            }
                        }));
    }

    private void retainPart(CallResult[] results, int partIndex, CallResult result, boolean mayDrop) {
        if (!attempts.retained.isDropped()) {
            results[partIndex] = attempts.retainResult(result);
            int awaitedIndex = Arrays.asList(results).indexOf(null);
            if (mayDrop && awaitedIndex >= 0) {
                attempts.awaitPart(awaitedIndex);
            }
        }
    }

    private void handleVotes(Attempts.Votes outcome) {
        CallResult failure = outcome.failure();
        if (failure == null) {
            releaseLocks(outcome);
        } else if (failure.sequence() != NO_SEQUENCE || failure.status() == CallResult.Status.NOSPACE) {
            if (!CommitCommands.isRetryError(failure.reply())) {
                firstLockingRetry = attempts.getRetryCount() + 1 + OPTIMISTIC_ATTEMPT_COUNT;
            }
            attempts.scheduleRetry(failure.reply(), this::startAttempt);
        } else {
            callback.accept(failure);
        }
    }

    /** Each release names its vote, because the resend of a prepare command may have locked the keys a second time. */
    private void releaseLocks(Attempts.Votes outcome) {
        PartResults.collectResults(
                plan.parts().size(),
                (receiver, partIndex) -> attempts.resolver.resolveIntent(
                        plan.getKey(partIndex),
                        outcome.attempt().attemptId(),
                        outcome.votes().get(partIndex).sequence(),
                        receiver),
                releases -> {
                    if (releases.stream().allMatch(result -> PartResults.hasInteger(result, CommitCommands.RESOLVED))) {
                        attempts.context.recordVotes(attempts.request, plan, outcome.votes());
                        completeTransaction(outcome.votes(), releases.getFirst());
                    } else {
                        attempts.scheduleRetry(true, this::startAttempt);
                    }
                });
    }

    private void completeTransaction(List<CallResult> results, CallResult homeResult) {
        List<byte[]> replies = results.stream().map(CallResult::reply).toList();

        byte[] reply = TransactionReplies.mergeReplies(plan.partIndexes(), replies);
        callback.accept(new CallResult(
                        CallResult.Status.EXECUTED,
                        reply,
                        homeResult.sequence(),
                        homeResult.transactionSequence(),
                        homeResult.shardId())
                .asReadTransactionResult(results));
    }
}
