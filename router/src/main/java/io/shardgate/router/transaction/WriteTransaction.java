package io.shardgate.router.transaction;

import static io.shardgate.core.message.DataMessage.NO_SEQUENCE;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.shardgate.protocol.ErrorCode;
import io.shardgate.protocol.RespValues;
import io.shardgate.protocol.RespWriter;
import io.shardgate.protocol.SessionSummaries;
import io.shardgate.protocol.command.CommitCommands;
import io.shardgate.protocol.command.CommitCommands.Attempt;
import io.shardgate.protocol.command.CommitDecision;
import io.shardgate.protocol.command.CommitDecision.Participant;
import io.shardgate.router.dispatch.CallResult;
import io.shardgate.router.dispatch.CallResult.Status;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/**
 * Drives the two-phase commit of one transaction. Invariants: only the home's reply becomes a successful or failed {@code TXN} reply, and
 * the router drops intents only of an attempt that can no longer commit.
 */
final class WriteTransaction {
    private static final byte[] COMMIT_PREFIX = "*1\r\n".getBytes(US_ASCII);
    private static final byte[] ERASED_REPLY_ERROR =
            RespWriter.encodeError("TIMEOUT the transaction has committed, but ERASETAG has erased its reply");

    private final Attempts attempts;
    private final StoredReplies storedReplies;
    private final TransactionPlan plan;
    private final Consumer<CallResult> callback;

    WriteTransaction(Attempts attempts, StoredReplies storedReplies, Consumer<CallResult> callback) {
        this.storedReplies = storedReplies;
        this.attempts = attempts;
        this.callback = callback;
        plan = attempts.plan;
    }

    void startAttempt() {
        attempts.prepareParts(1, this::handleVotes);
    }

    private void handleVotes(Attempts.Votes outcome) {
        CallResult failure = outcome.failure();
        if (failure == null) {
            decideAttempt(outcome.attempt(), outcome.votes());
        } else if (CommitCommands.isRetryError(failure.reply())) {
            attempts.scheduleRetry(failure.reply(), this::startAttempt);
        } else if (attempts.request.requestId() != null && ErrorCode.findCode(failure.reply()) == ErrorCode.TOO_LARGE) {
            storeRefusal(outcome.attempt(), failure.reply());
        } else {
            failUnlessDuplicate(outcome.attempt(), new CallResult(failure.status(), failure.reply(), NO_SEQUENCE));
        }
    }

    /** The client takes {@code error} for the result of every attempt, so the home stores it, unless another attempt has stored a result. */
    private void storeRefusal(Attempt attempt, byte[] error) {
        CommitDecision decision = new CommitDecision(attempt.homeKey(), List.of());
        sendDecide(
                attempt,
                decision,
                Collections.nCopies(plan.parts().size() - 1, error),
                result -> handleDecideResult(attempt.attemptId(), decision, List.of(), result));
    }

    /** The retry of a finished transaction gets its stored reply, even if a participant is out of space or down. */
    private void failUnlessDuplicate(Attempt attempt, CallResult failure) {
        if (attempts.request.requestId() == null
                || (failure.status() != Status.NOSPACE && failure.status() != Status.CLUSTERDOWN)) {
            callback.accept(failure);
            return;
        }
        sendDecide(attempt, new CommitDecision(attempt.homeKey(), List.of()), List.of(), result -> {
            if (CommitCommands.isRetryError(result.reply())) {
                callback.accept(failure);
            } else if (result.status() == Status.DUPLICATE) {
                completeDuplicate(result, List.of());
            } else {
                callback.accept(result.asTransactionResult(List.of()));
            }
        });
    }

    private void decideAttempt(Attempt attempt, List<CallResult> votes) {
        List<Participant> participants = new ArrayList<>();
        List<byte[]> replies = new ArrayList<>();
        for (CallResult vote : votes) {
            participants.add(new Participant(plan.getKey(1 + participants.size()), vote.sequence()));
            replies.add(vote.reply());
        }
        CommitDecision decision = new CommitDecision(attempt.homeKey(), participants);
        sendDecide(
                attempt, decision, replies, result -> handleDecideResult(attempt.attemptId(), decision, votes, result));
    }

    private void sendDecide(
            Attempt attempt, CommitDecision decision, List<byte[]> votes, Consumer<CallResult> resultHandler) {
        attempts.recordWait();
        attempts.context.submitPart(
                attempts.request,
                CommitCommands.createDecide(
                        attempt, plan.command(), plan.parts().getFirst(), plan.partIndexes(), decision, votes),
                resultHandler);
    }

    private void handleDecideResult(
            byte[] attemptId, CommitDecision decision, List<CallResult> votes, CallResult result) {
        byte[] reply = result.reply();
        if (result.sequence() != NO_SEQUENCE && !CommitCommands.isRetryError(reply)) {
            attempts.context.recordVotes(attempts.request, plan, votes);
        }
        boolean isCommitted = RespValues.hasPrefix(reply, COMMIT_PREFIX);
        if (isCommitted) {
            int readerMask = CommitCommands.computeReaderMask(plan.command(), plan.partIndexes());
            attempts.resolver.applyDecision(
                    attemptId, decision.withReaderMask(readerMask).withHomeSequence(result.sequence()), () -> {});
            reply = Arrays.copyOfRange(reply, COMMIT_PREFIX.length, reply.length);
            if (reply[0] == '-') {
                // An erasure has replaced the stored reply with an error that means "not executed".
                callback.accept(new CallResult(Status.TIMEOUT, ERASED_REPLY_ERROR, NO_SEQUENCE));
                return;
            }
        } else if (result.status() != Status.TIMEOUT) {
            // After an unknown outcome, the participants report their intents instead.
            decision.participants()
                    .forEach(participant -> attempts.resolver.dropIntent(participant.key(), attemptId, _ -> {}));
        }
        if (CommitCommands.isRetryError(reply)) {
            attempts.scheduleRetry(reply, this::startAttempt);
        } else if (result.status() == Status.DUPLICATE) {
            completeDuplicate(result.withReply(reply), isCommitted ? votes : List.of());
        } else {
            callback.accept(result.withReply(reply).asTransactionResult(votes));
        }
    }

    /**
     * A record from below format level 5 lacks the original votes. A retry's own would hide a forced recovery between the two, so
     * {@code originalVotes} is empty unless this attempt is the one that has committed.
     */
    private void completeDuplicate(CallResult stored, List<CallResult> originalVotes) {
        storedReplies.addParticipants(
                attempts.request,
                requireNonNull(attempts.request.requestId()),
                stored,
                callback,
                _ -> callback.accept(
                        originalVotes.isEmpty()
                                ? addUnknownParticipants(stored)
                                : stored.asTransactionResult(originalVotes)));
    }

    /**
     * Returns the home's {@code result} as that of the transaction. A stored reply names each participant with sequence 0, which precedes
     * the original vote, so that the participant refuses the session after any forced recovery.
     */
    private CallResult addUnknownParticipants(CallResult result) {
        List<CallResult> votes = new ArrayList<>();
        for (int partIndex = 1;
                result.isDuplicateResult() && partIndex < plan.parts().size();
                partIndex++) {
            int shardId = attempts.context.computeShardId(plan.getKey(partIndex));
            votes.add(new CallResult(Status.DUPLICATE, result.reply(), 0, 0, shardId));
        }
        return result.asTransactionResult(votes).withSummary(SessionSummaries.UNKNOWN_START);
    }
}
