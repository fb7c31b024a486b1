package io.shardgate.client;

import static io.shardgate.protocol.SessionToken.NO_SEQUENCE;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.shardgate.protocol.CallSequences;
import io.shardgate.protocol.Limits;
import io.shardgate.protocol.MalformedReplyException;
import io.shardgate.protocol.RequestIds;
import io.shardgate.protocol.RespReplyParser;
import io.shardgate.protocol.RespWriter;
import io.shardgate.protocol.SessionSummaries;
import io.shardgate.protocol.ShardIds;
import io.shardgate.protocol.admission.ReplySizeEstimator;
import io.shardgate.protocol.command.DataCommand;
import java.lang.System.Logger.Level;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a command, over all of its attempts. After construction, one I/O thread at a time owns it, but the
 * {@link TimeoutWatchdog} may finish it concurrently, so the monitor of its entries decides who finishes it. Nothing that
 * its decoder or callback throws leaves it, because that would cancel the thread's timer and strand other calls.
 */
final class Call<T extends @Nullable Object> {
    private static final System.Logger LOGGER = System.getLogger(Call.class.getName());
    private static final byte[] CALL_NAME = "CALL".getBytes(US_ASCII);
    private static final byte[] TRUE = {'1'};
    private static final byte[] FALSE = {'0'};
    private static final byte[] NO_REQUEST_ID = {};
    static final int ENVELOPE_ARGUMENT_COUNT = 6;
    private static final ThreadLocal<Boolean> IS_REFUSING = ThreadLocal.withInitial(() -> false);

    /** The application may have blocked the common pool. This pool's threads start on demand, and end when they are idle. */
    private static final Executor NESTED_REFUSAL_EXECUTOR =
            CompletableFuture.delayedExecutor(1, TimeUnit.MILLISECONDS, new ForkJoinPool(64));

    /** {@link ClusterIdentity#UNKNOWN_SHARD_ID} if the client did not know the pool when the call began. */
    final int shardId;

    final long deadlineNanos;
    int retryCount;
    boolean hasUnknownAttempt;
    volatile boolean isFinished;

    /** The {@link ReplySizeEstimator}'s shape of a read. */
    int shape;

    /** What the {@link BulkReadLimit} counts for the current attempt, or 0. */
    int bulkBytes;

    long bulkSendNanos;

    /** The router of the last attempt, which a retry avoids. */
    @Nullable
    RouterConnection lastConnection;

    private final ClusterIdentity identity;
    private final SessionEntries entries;
    private final Command<T> command;
    private final Callback<T> callback;
    private final AtomicInteger inFlightCount;
    private final long sequence;

    /** The session's entries for the participants of a transaction, and its default entry, by shard ID. */
    private final Map<Integer, Long> participantEntries;

    private final long startSummary;
    private final boolean isFresh;
    private final int invalidationCount;
    private byte[] requestId;
    private int replacementCount;
    private @Nullable Map<Integer, Long> participantSequences;

    /** The router has announced that its reply to the current attempt shows no transaction. */
    private volatile boolean isFoldExact;

    /** {@code inFlightCount} already counts this call, and is decremented when it finishes. */
    Call(
            SessionEntries entries,
            Command<T> command,
            Callback<T> callback,
            ClusterIdentity identity,
            long deadlineNanos,
            AtomicInteger inFlightCount) {
        this.entries = entries;
        this.command = command;
        this.callback = callback;
        this.identity = identity;

        this.deadlineNanos = deadlineNanos;
        this.inFlightCount = inFlightCount;
        synchronized (entries) {
            // Within the monitor, the shard is no older than that of any entry.
            shardId = identity.findShardId(command.data);
            invalidationCount = entries.beginCall();
            int entryShardId = findEntryShardId(shardId, command.data);
            sequence = entries.getSequence(entryShardId);
            isFresh = command.isFresh || (sequence != NO_SEQUENCE && !isWrite() && entries.isInherited(entryShardId));
            participantEntries = addDefaultEntry(findParticipantEntries(entryShardId));
        }
        startSummary = identity.getStartSummary();
        requestId = selectRequestId();
    }

    private int findEntryShardId(int knownShardId, DataCommand data) {
        return entries.findEntryShardId(
                identity.getPools(),
                knownShardId,
                ClusterIdentity.getFirstStep(data).slot());
    }

    private Map<Integer, Long> findParticipantEntries(int homeShardId) {
        DataCommand data = command.data;
        if (data.steps().size() < 2
                || (data.slot() != DataCommand.MULTIPLE_SLOTS
                        && !identity.getPools().hasPools())) {
            return Map.of();
        }
        int homeSlot = ClusterIdentity.getFirstStep(data).slot();
        Map<Integer, Long> entriesByShardId = new LinkedHashMap<>();
        for (DataCommand step : data.steps()) {
            int stepShardId = findEntryShardId(identity.findShardId(step), step);
            long entry = entries.getSequence(stepShardId);
            // The router refuses a transaction with more participants.
            if ((stepShardId != homeShardId || step.slot() != homeSlot)
                    && entry != NO_SEQUENCE
                    && entriesByShardId.size() < Limits.MAX_TXN_SLOTS - 1) {
                entriesByShardId.put(stepShardId, entry);
            }
        }
        return entriesByShardId;
    }

    private Map<Integer, Long> addDefaultEntry(Map<Integer, Long> entriesByShardId) {
        boolean hasUnknownPool = shardId == ClusterIdentity.UNKNOWN_SHARD_ID
                || (identity.getPools().hasPools()
                        && command.data.steps().stream()
                                .anyMatch(step -> identity.findShardId(step) == ClusterIdentity.UNKNOWN_SHARD_ID));
        long defaultEntry = entries.getDefaultEntry(hasUnknownPool);
        if (defaultEntry == NO_SEQUENCE) {
            return entriesByShardId;
        }
        Map<Integer, Long> allEntries = new LinkedHashMap<>(entriesByShardId);
        allEntries.put(SessionSummaries.ENTRY_ID, defaultEntry);
        return allEntries;
    }

    /** The session gets the entry together with the reply, which folds its other entries. */
    void addParticipant(int participantShardId, long participantSequence) {
        if (participantShardId == ShardIds.NO_SHARD) {
            isFoldExact = true;
            return;
        }
        synchronized (entries) {
            participantSequences = participantSequences == null ? new LinkedHashMap<>() : participantSequences;
            participantSequences.merge(participantShardId, participantSequence, Math::min);
        }
    }

    boolean isWrite() {
        return command.data.isWrite();
    }

    /** Returns whether the answering node must first confirm its term. */
    boolean isFreshRead() {
        return isFresh || sequence == NO_SEQUENCE;
    }

    DataCommand getCommand() {
        return command.data;
    }

    /** {@code digits} is scratch space of at least 20 bytes. */
    void encodeRequest(int callId, RespWriter output, byte[] digits) {
        if (isFoldExact) {
            isFoldExact = false;
        }
        byte[][] arguments = command.arguments;
        output.writeArrayHeader(ENVELOPE_ARGUMENT_COUNT + (long) arguments.length)
                .writeBulkString(CALL_NAME);
        writeDecimal(callId, output, digits);
        if (!participantEntries.isEmpty()) {

            output.writeBulkString(participantEntries.entrySet().stream()
                    .map(entry -> entry.getKey() + "=" + entry.getValue())
                    .collect(Collectors.joining(",", sequence + ",", "")));
        } else {
            writeDecimal(sequence, output, digits);
        }
        if (retryCount > 0 && requestId.length == 0) {
            // With an ID, a later attempt may get the late result of this read.
            requestId = Long.toString(RequestIdRandom.getGenerator().nextLong()).getBytes(US_ASCII);
        }
        output.writeBulkString(isFresh ? TRUE : FALSE).writeBulkString(requestId);
        writeDecimal(Math.max(0, TimeUnit.NANOSECONDS.toMillis(deadlineNanos - System.nanoTime())), output, digits);
        for (byte[] argument : arguments) {
            output.writeBulkString(argument);
        }
    }

    void completeCall(long encodedSequence, RespReplyParser reply) {
        long newSequence = CallSequences.decodeSequence(encodedSequence);
        T result;
        try {
            result = command.decoder.decodeReply(reply);
        } catch (Throwable e) {
            failCall(ShardgateException.BADREPLY + " " + e, encodedSequence);
            return;
        }
        // A duplicate write without a sequence needs a folded entry, although a concurrent call may have raised it.
        if (!finishCall(encodedSequence, newSequence == NO_SEQUENCE && isWrite())) {
            return;
        }
        try {
            callback.handleResult(result);
        } catch (Throwable e) {
            logCallbackFailure("handleResult", e);
        }
    }

    /** {@code replyParts} together are one reply that is not an error. */
    void completeLargeCall(long newSequence, byte[][] replyParts) {
        RespReplyParser reply = new RespReplyParser();
        try {
            reply.appendBytes(Unpooled.wrappedBuffer(replyParts));
            if (!reply.parseNextReply()) {
                throw new MalformedReplyException("the fragments end before their reply does");
            }
        } catch (MalformedReplyException e) {
            failCall(ShardgateException.BADREPLY + " " + e, newSequence);
            return;
        }
        completeCall(newSequence, reply);
    }

    /**
     * Replaces a generated request ID if {@code errorText} refuses its time and no attempt can have been applied. Returns
     * whether it did.
     */
    boolean replaceRequestId(String errorText) {
        OptionalLong suggestedMillis = RequestIds.findSuggestedTime(errorText);
        if (suggestedMillis.isEmpty()
                || command.requestId != null
                || hasUnknownAttempt
                || replacementCount++ >= RequestIds.MAX_REPLACEMENT_COUNT) {
            return false;
        }
        identity.requestIdClock.adoptTime(shardId, suggestedMillis.getAsLong());
        synchronized (entries) {
            // The exception of a finished call has named its ID, which the application may already be repeating.
            if (isFinished) {
                return false;
            }
            requestId = RequestIds.generateUuidV7(suggestedMillis.getAsLong(), RequestIdRandom.getGenerator());
            return true;
        }
    }

    /** Fails the call if its deadline has passed, and returns whether it has passed. Callable from any thread. */
    boolean failIfOverdue(long nowNanos, String reason) {
        boolean isOverdue = nowNanos - deadlineNanos >= 0;
        if (isOverdue && !isFinished) {
            failCall(RetryPolicy.TIMEOUT + " " + reason);
        }
        return isOverdue;
    }

    /**
     * Fails a call on the thread that submits it. A future, or a callback inside that of another refusal, gets the failure
     * later, because code that repeats its call would otherwise recurse until the stack overflows.
     */
    void refuseCall(String errorText) {
        if (callback instanceof BlockingCallback) {
            failCall(errorText);
            return;
        } else if (IS_REFUSING.get() || callback instanceof CallFuture) {
            failCall(errorText, NO_SEQUENCE, NESTED_REFUSAL_EXECUTOR);
            return;
        }
        IS_REFUSING.set(true);
        try {
            failCall(errorText);
        } finally {
            IS_REFUSING.remove();
        }
    }

    void failCall(String errorText) {
        failCall(errorText, NO_SEQUENCE);
    }

    void failCall(String errorText, long newSequence) {
        failCall(errorText, newSequence, Runnable::run);
    }

    /** An error such as {@code WRONGTYPE} reveals the state of a key, so later reads must not see an older one. */
    private void failCall(String errorText, long encodedSequence, Executor callbackExecutor) {
        long newSequence = CallSequences.decodeSequence(encodedSequence);
        String errorCode = ShardgateException.parseErrorCode(errorText);
        boolean hasRevealedState =
                RetryPolicy.isCommandError(errorCode) || errorCode.equals(ShardgateException.BADREPLY);
        // After a future's cancellation or timeout, the entries must stay, so that the application's next call gets the
        // error.
        boolean isBadToken =
                errorCode.equals("BADTOKEN") && !(callback instanceof CallFuture<?> future && future.isDone());
        if (isBadToken) {
            synchronized (entries) {
                entries.invalidateAllEntries();
            }
        }
        if (!finishCall(encodedSequence, isBadToken || (hasRevealedState && newSequence == NO_SEQUENCE))) {
            return;
        }
        // An earlier call, perhaps of another process, may have used the caller's ID.
        boolean mayHaveOtherAttempt = hasUnknownAttempt || command.requestId != null;
        boolean isOutcomeUnknown = RetryPolicy.isOutcomeUnknown(errorCode, mayHaveOtherAttempt)
                || (mayHaveOtherAttempt && RetryPolicy.isTemporaryRefusal(errorText));
        ShardgateException failure = isWrite() && isOutcomeUnknown
                ? new OutcomeUnknownException(errorText, new String(requestId, UTF_8))
                : new NotAppliedException(errorText);
        callbackExecutor.execute(() -> deliverFailure(failure));
    }

    private void deliverFailure(ShardgateException failure) {
        try {
            callback.handleFailure(failure);
        } catch (Throwable e) {
            logCallbackFailure("handleFailure", e);
        }
    }

    private static void logCallbackFailure(String methodName, Throwable failure) {
        try {
            LOGGER.log(Level.ERROR, "Callback." + methodName + " threw an exception", failure);
        } catch (RuntimeException | Error loggingFailure) {
            // A logger without a free file descriptor cannot initialize, and nothing else could report that.
        }
    }

    /** Returns false if the call has finished before. */
    private boolean finishCall(long encodedSequence, boolean isEntryInvalid) {
        synchronized (entries) {
            if (isFinished) {
                return false;
            }
            isFinished = true;
            updateEntry(encodedSequence, isEntryInvalid);
            entries.endCall();
        }
        inFlightCount.decrementAndGet();
        return true;
    }

    /** A router announces a new pool or child before its first reply from it. */
    private void updateEntry(long encodedSequence, boolean isEntryInvalid) {
        long newSequence = CallSequences.decodeSequence(encodedSequence);
        int knownShardId = shardId == ClusterIdentity.UNKNOWN_SHARD_ID
                        || identity.getPools().isSplit(shardId)
                ? identity.findShardId(command.data)
                : shardId;
        if (knownShardId == ClusterIdentity.UNKNOWN_SHARD_ID) {
            return;
        }
        int entryShardId = findEntryShardId(knownShardId, command.data);
        if (isEntryInvalid) {
            entries.foldEntry(entryShardId);
        } else if (newSequence != NO_SEQUENCE) {
            entries.raiseEntry(entryShardId, newSequence, sequence, invalidationCount);
        }
        if (encodedSequence != NO_SEQUENCE) {
            entries.recordReply(
                    entryShardId,
                    startSummary,
                    participantEntries.getOrDefault(SessionSummaries.ENTRY_ID, NO_SEQUENCE));
        }
        if (CallSequences.dropsOtherEntries(encodedSequence)) {
            if (participantSequences != null) {
                participantSequences.forEach((id, participantSequence) -> {
                    if (id == SessionSummaries.ENTRY_ID) {
                        entries.addSummary(participantSequence, entryShardId);
                    } else {
                        entries.addParticipant(
                                id, participantSequence, participantEntries.getOrDefault(id, NO_SEQUENCE));
                    }
                });
            }
            entries.invalidateOtherEntries(entryShardId, isFoldExact);
        }
    }

    private byte[] selectRequestId() {
        if (!command.data.isWrite()) {
            return NO_REQUEST_ID;
        }
        return command.requestId != null
                ? command.requestId
                : RequestIds.generateUuidV7(
                        identity.requestIdClock.getTimeMillis(shardId), RequestIdRandom.getGenerator());
    }

    private static void writeDecimal(long value, RespWriter output, byte[] digits) {
        int start = digits.length;
        long rest = Math.abs(value);
        do {
            digits[--start] = (byte) ('0' + rest % 10);
            rest /= 10;
        } while (rest != 0);
        if (value < 0) {
            digits[--start] = '-';
        }
        output.writeBulkString(digits, start, digits.length - start);
    }
}
