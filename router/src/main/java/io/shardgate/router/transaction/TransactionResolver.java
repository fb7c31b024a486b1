package io.shardgate.router.transaction;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.topology.UnresolvedTransaction;
import io.shardgate.protocol.RequestIds;
import io.shardgate.protocol.RespValues;
import io.shardgate.protocol.command.Arguments;
import io.shardgate.protocol.command.CommitCommands;
import io.shardgate.protocol.command.CommitDecision;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.protocol.command.UnknownPoolException;
import io.shardgate.router.dispatch.CallResult;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finishes attempts, of this router or of any other. Invariant: a decision is deleted only after every participant has acknowledged its
 * resolution. No step is repeated here, because the nodes report whatever remains.
 */
final class TransactionResolver {
    private static final Logger LOGGER = LoggerFactory.getLogger(TransactionResolver.class);
    private static final long FORGET_DELAY_NANOS =
            MILLISECONDS.toNanos(UnresolvedTransaction.DECISION_TIMEOUT_MILLIS / 3);
    private static final int MAX_FORGET_ARGUMENT_COUNT = 128;
    private static final int MAX_RESOLVING_COUNT = 1_024;

    /** The operator has this long to see a transaction that a forced recovery may have left incomplete. */
    private static final long INCOMPLETE_RETENTION_MILLIS = TimeUnit.DAYS.toMillis(1);

    private final TransactionContext context;
    private final CoalescedTask forgetTask;
    private final ShardLatencies latencies = new ShardLatencies();
    private final Map<Integer, List<byte[]>> forgetArgumentsByShardId = new TreeMap<>();

    /** The attempt ID and the key of each report that is being resolved. */
    private final Set<List<ByteBuffer>> resolvingReports = new HashSet<>();

    TransactionResolver(TransactionContext context) {
        this.context = context;
        forgetTask = new CoalescedTask(
                context.environment(),
                () -> List.copyOf(forgetArgumentsByShardId.keySet()).forEach(this::sendForget));
    }

    /** Returns the recent round trip of a write to the shard of {@code key}, or 0. */
    long getLatencyNanos(byte[] key) {
        return latencies.getLatencyNanos(context.computeShardId(key));
    }

    /** The attempt must be unable to commit. */
    void dropIntent(byte[] key, byte[] attemptId, Consumer<CallResult> callback) {
        resolveIntent(key, attemptId, CommitCommands.ABORT_SEQUENCE, callback);
    }

    /** Applies the intent of {@code prepareSequence}. The attempt must have committed, or have no write steps. */
    void resolveIntent(byte[] key, byte[] attemptId, long prepareSequence, Consumer<CallResult> callback) {
        submitCommand(CommitCommands.createResolve(key, attemptId, prepareSequence), callback);
    }

    void applyDecision(byte[] attemptId, CommitDecision decision, Runnable callback) {
        List<CommitDecision.Participant> participants = decision.participants();
        PartResults.collectResults(
                participants.size(),
                (receiver, index) -> commitIntent(attemptId, decision, participants.get(index), receiver),
                results -> {
                    if (results.stream().noneMatch(CallResult::isError)
                            && !reportIfIncomplete(attemptId, decision, results)) {
                        scheduleForget(decision.homeKey(), attemptId);
                    }
                    callback.run();
                });
    }

    private void commitIntent(
            byte[] attemptId,
            CommitDecision decision,
            CommitDecision.Participant participant,
            Consumer<CallResult> callback) {
        submitCommand(
                CommitCommands.createResolve(participant.key(), attemptId, participant.prepareSequence(), decision),
                callback);
    }

    /** Asks the home for the outcome, which aborts an undecided attempt, and applies it. */
    void resolveReported(UnresolvedTransaction report) {
        byte[] attemptId = report.attemptId();
        byte[] key = report.participantKeys().getFirst();
        List<ByteBuffer> reportId = List.of(ByteBuffer.wrap(attemptId), ByteBuffer.wrap(key));
        if (resolvingReports.size() >= MAX_RESOLVING_COUNT
                || !canRoute(key)
                || !canRoute(report.homeKey())
                || !resolvingReports.add(reportId)) {
            return;
        }
        context.metrics().queryCounter().accept(1);
        Runnable completion = () -> resolvingReports.remove(reportId);
        submitCommand(CommitCommands.createQuery(report.homeKey(), attemptId), result -> {
            if (Arrays.equals(result.reply(), RespValues.NULL)) {
                dropIntent(key, attemptId, _ -> completion.run());
                return;
            }
            CommitDecision decision = result.isError() ? null : CommitDecision.decodeValue(result.reply());
            if (decision != null
                    && decision.participants().stream().allMatch(participant -> canRoute(participant.key()))) {
                applyDecision(attemptId, decision.withHomeSequence(result.sequence()), completion);
            } else {
                completion.run();
            }
        });
    }

    private void submitCommand(DataCommand command, Consumer<CallResult> callback) {
        int shardId = context.computeShardId(CommitCommands.getKey(command));
        long startNanos = context.environment().getNanoTime();
        context.submitInternal(command, result -> {
            if (!result.isError()) {
                latencies.recordLatency(shardId, context.environment().getNanoTime() - startNanos);
            }
            callback.accept(result);
        });
    }

    /** Another router may have used a pool that this one does not know yet. */
    private boolean canRoute(byte[] key) {
        try {
            return context.computeShardId(key) >= 0;
        } catch (UnknownPoolException _) {
            return false;
        }
    }

    /** Returns whether the decision must stay, so that the cluster's status lists it. */
    private boolean reportIfIncomplete(byte[] attemptId, CommitDecision decision, List<CallResult> results) {
        boolean isIncomplete = false;
        for (int index = 0; index < results.size(); index++) {
            if (PartResults.hasInteger(results.get(index), CommitCommands.POSSIBLY_LOST)) {
                isIncomplete = true;
                context.metrics().incompleteCounter().accept(1);
                LOGGER.warn(
                        "The transaction of attemptId={} has committed on homeKey={}, but a forced recovery may have lost its part on key={}",
                        new String(attemptId, US_ASCII),
                        Arguments.quoteArgument(decision.homeKey()),
                        Arguments.quoteArgument(
                                decision.participants().get(index).key()));
            }
        }
        return isIncomplete
                && context.environment().getWallClockMillis()
                                - RequestIds.findTimeMillis(attemptId).orElse(0)
                        < INCOMPLETE_RETENTION_MILLIS;
    }

    private void scheduleForget(byte[] homeKey, byte[] attemptId) {
        int shardId = context.computeShardId(homeKey);
        List<byte[]> arguments = forgetArgumentsByShardId.computeIfAbsent(shardId, _ -> new ArrayList<>());
        Collections.addAll(arguments, homeKey, attemptId);
        if (arguments.size() >= MAX_FORGET_ARGUMENT_COUNT) {
            sendForget(shardId);
        } else {
            forgetTask.scheduleRun(FORGET_DELAY_NANOS);
        }
    }

    private void sendForget(int shardId) {
        submitCommand(CommitCommands.createForget(requireNonNull(forgetArgumentsByShardId.remove(shardId))), _ -> {});
    }
}
