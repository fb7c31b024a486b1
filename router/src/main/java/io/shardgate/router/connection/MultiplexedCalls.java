package io.shardgate.router.connection;

import static io.shardgate.core.message.DataMessage.NO_SEQUENCE;
import static io.shardgate.protocol.admission.AdmissionLimits.BULK_BYTES;
import static io.shardgate.protocol.admission.AdmissionLimits.BULK_WINDOW_BYTES;
import static io.shardgate.protocol.admission.AdmissionLimits.CONNECTION_WINDOW_BYTES;
import static io.shardgate.protocol.admission.AdmissionLimits.MAX_QUEUE_LENGTH;

import io.shardgate.protocol.CallSequences;
import io.shardgate.protocol.FoldedSequences;
import io.shardgate.protocol.RespWriter;
import io.shardgate.protocol.SessionSummaries;
import io.shardgate.protocol.ShardIds;
import io.shardgate.protocol.command.Arguments;
import io.shardgate.protocol.command.CommandException;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.protocol.command.PoolTable;
import io.shardgate.protocol.command.UnknownPoolException;
import io.shardgate.router.PoolRefresher;
import io.shardgate.router.Router;
import io.shardgate.router.dispatch.CallResult;
import io.shardgate.router.dispatch.RequestCredit;
import io.shardgate.router.dispatch.RequestOrigin;
import io.shardgate.router.dispatch.ShardRequest;
import io.shardgate.router.memory.CreditAccount;
import io.shardgate.router.memory.Priority;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@code CALL <call-id> <sequence> <fresh> <request-id> [timeout-ms] <command> [argument ...]}. Each call is answered as soon
 * as it completes, with {@code [call-id, new-sequence, reply]}.
 *
 * <p>Invariant: no call waits for credit, or behind other calls in the input. It is refused at once instead.
 */
final class MultiplexedCalls {
    /** Tells a client that the reply shows no transaction, so that it folds its other entries exactly instead of open-ended. */
    private static final CallResult.Participant EXACT_FOLD = new CallResult.Participant(ShardIds.NO_SHARD, 0);

    private static final int TIMEOUT_INDEX = 5;
    private static final int MAX_PENDING_COUNT = 2 * MAX_QUEUE_LENGTH;
    private static final int MAX_PENDING_COUNT_AFTER_CLOSE = 64;
    private static final long MAX_UNDELIVERED_BYTES = 2 * CONNECTION_WINDOW_BYTES;

    /** Once the input is older than the request timeout divided by this, the router catches up by refusing calls. */
    private static final int MAX_INPUT_AGE_DIVISOR = 5;

    private static final long UPLOAD_REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final CallResult OVERLOADED =
            CallResult.createError(CallResult.Status.TRYAGAIN, "the connection has too many unanswered calls");

    private static final CallResult LATE =
            CallResult.createError(CallResult.Status.TRYAGAIN, "the router is overloaded");

    /** A call as the router took it up. {@code inputOffset} is its end in the connection's input. */
    private record Arrival(
            long callId,
            byte[][] arguments,
            CommandParser parser,
            long deadlineNanos,
            long inputOffset,
            long requestBytes) {}

    private final Router router;
    private final ClientChannel channel;
    private final CreditAccount account;
    private final Runnable progressListener;
    private final RespWriter prefixWriter = new RespWriter();
    private final RequestCredit credit = new CallCredit();
    private final ReplyFragments fragments;
    private final ClientState client;
    private final StallGuard stallGuard;
    private final Set<Integer> announcedShardIds = new HashSet<>();
    private int announcedPoolCount = 1;
    private long announcedStartSummary = SessionSummaries.INITIAL;
    private boolean isFragmenting;
    private boolean hasDeadlines;
    private boolean supportsPools;
    private boolean supportsTransactions;
    private boolean supportsSplits;
    private boolean supportsEntries;

    /** When a call last began to arrive, was complete, or had its progress reported. */
    private long uploadStartNanos;

    private int pendingCount;
    private boolean isClosed;

    MultiplexedCalls(
            Router router,
            ClientChannel channel,
            CreditAccount account,
            ClientState client,
            StallGuard stallGuard,
            Runnable progressListener) {
        this.router = router;
        this.channel = channel;
        this.account = account;
        this.progressListener = progressListener;
        this.client = client;
        this.stallGuard = stallGuard;
        fragments = new ReplyFragments(channel, account);
    }

    void enableOptions(MultiplexOptions options) {
        isFragmenting |= options.isFragmenting();
        hasDeadlines |= options.hasDeadlines();
        supportsPools |= options.supportsPools();
        supportsTransactions |= options.supportsTransactions();
        supportsSplits |= options.supportsSplits();
        supportsEntries |= options.supportsEntries();
        uploadStartNanos = router.getEnvironment().getNanoTime();
    }

    /** Repeats the list of pools while a call arrives slowly, because its client cannot tell that from a silent router. */
    void handleInputArrival() {
        long nowNanos = router.getEnvironment().getNanoTime();
        if (!channel.hasUnparsedInput()) {
            uploadStartNanos = nowNanos;
        } else if (supportsPools && nowNanos - uploadStartNanos >= UPLOAD_REPORT_INTERVAL_NANOS) {
            uploadStartNanos = nowNanos;
            pushPools();
        }
    }

    private void pushPools() {
        channel.writeBytes(announcePools(new RespWriter().writePushHeader(2).writeBulkString("pools"))
                .toByteArray());
    }

    /** Returns the reply of {@code MULTIPLEX}. */
    byte[] encodeHandshake(MultiplexOptions options) {
        RespWriter reply = announceStartSummary(new RespWriter())
                .writeArrayHeader(options.supportsPools() ? 3 : 2)
                .writeInteger(router.getClusterId())
                .writeInteger(router.getPools().getPool(0).shardCount());
        return (options.supportsPools() ? announcePools(reply) : reply).toByteArray();
    }

    /** Writes a push if the summary of a new session has risen. A client needs it before its first call, and after {@code BADTOKEN}. */
    private RespWriter announceStartSummary(RespWriter output) {
        if (supportsEntries && router.getStartSummary() > announcedStartSummary) {
            announcedStartSummary = router.getStartSummary();
            output.writePushHeader(2).writeBulkString("start").writeInteger(announcedStartSummary);
        }
        return output;
    }

    private RespWriter announcePools(RespWriter output) {
        PoolTable pools = router.getPools();
        announcedPoolCount = pools.getPoolCount();
        output.writeArrayHeader(announcedPoolCount - 1L);
        pools.listPools().stream()
                .skip(1)
                .forEach(pool ->
                        output.writeArrayHeader(2).writeBulkString(pool.name()).writeInteger(pool.shardCount()));
        return output;
    }

    boolean hasFragments() {
        return fragments.getReplyCount() > 0;
    }

    void writeFragment() {
        fragments.writeFragment();
        progressListener.run();
    }

    boolean isEmpty() {
        return pendingCount == 0 && !hasFragments();
    }

    /** Calls that wait in the socket would be late, and no other call could overtake them. So only unread replies stop the input. */
    boolean isAcceptingCalls() {
        if (isClosed) {
            // The remaining writes must not be refused, because no client would repeat them.
            return pendingCount == 0
                    || (pendingCount < MAX_PENDING_COUNT_AFTER_CLOSE && account.getCommandBytes() < BULK_WINDOW_BYTES);
        }
        return channel.isWritable() || channel.getUnsentBytes() < MAX_UNDELIVERED_BYTES;
    }

    int getCommandIndex() {
        return hasDeadlines ? TIMEOUT_INDEX + 1 : TIMEOUT_INDEX;
    }

    void closeCalls() {
        isClosed = true;
        fragments.clearReplies();
    }

    /** Throws only if the call ID is not an integer; every other error is the call's reply. */
    void startCall(byte[][] arguments, CommandParser parser) {
        long callId = Arguments.parseInteger(arguments[1], "ERR call-id must be a 64-bit integer");
        uploadStartNanos = router.getEnvironment().getNanoTime();
        long requestBytes = Arguments.estimateHeapBytes(arguments);
        // The age of a large request would include its own transfer.
        long ageNanos = requestBytes >= BULK_BYTES || stallGuard.isClientClosed() ? 0 : channel.getInputAgeNanos();
        if (ageNanos > 0 && hasInputBacklog() && isLate(arguments, ageNanos)) {
            refuseCall(callId, LATE);
        } else if (pendingCount >= MAX_PENDING_COUNT || !account.ensureCredit(requestBytes, Priority.CALL)) {
            refuseCall(callId, OVERLOADED);
        } else {
            long deadlineNanos = router.computeDeadlineNanos() - ageNanos;
            admitCall(
                    new Arrival(callId, arguments, parser, deadlineNanos, channel.getParsedBytes(), requestBytes),
                    PoolRefresher.Outcome.NOT_REFRESHED);
        }
    }

    /** Without the limit of half its own timeout, the backlog would grow until each admitted call has no time left. */
    private boolean isLate(byte[][] arguments, long ageNanos) {
        long timeoutNanos = router.getSettings().getRequestTimeoutNanos();
        if (ageNanos > timeoutNanos / MAX_INPUT_AGE_DIVISOR) {
            return true;
        }
        try {
            return hasDeadlines
                    && arguments.length > TIMEOUT_INDEX
                    && ageNanos > parseDeadline(arguments[TIMEOUT_INDEX], timeoutNanos) / 2;
        } catch (CommandException _) {
            // The admission reports the invalid timeout.
            return false;
        }
    }

    /** After a stall, the router reads ahead, so the backlog can be in its memory while the socket is empty. */
    private boolean hasInputBacklog() {
        return channel.hasUnreadInput() || channel.getReceivedBytes() - channel.getParsedBytes() > BULK_WINDOW_BYTES;
    }

    private void refuseCall(long callId, CallResult error) {
        router.countError(error.status());
        writeReply(callId, NO_SEQUENCE, error.reply());
    }

    private void admitCall(Arrival arrival, PoolRefresher.Outcome refreshOutcome) {
        long callId = arrival.callId();
        ShardRequest request;
        try {
            request = parseRequest(arrival);
        } catch (UnknownPoolException error) {
            if (refreshOutcome == PoolRefresher.Outcome.NOT_REFRESHED) {
                admitAfterPoolRefresh(arrival);
            } else {
                writeReply(callId, NO_SEQUENCE, RespWriter.encodeError(refreshOutcome.formatError(error)));
            }
            return;
        } catch (CommandException error) {
            writeReply(callId, findUnchangedEntry(arrival), RespWriter.encodeError(error.getMessage()));
            return;
        }
        if (isClosed && !request.command().isWrite()) {
            return;
        }
        if (router.getPools().getPoolCount() > announcedPoolCount) {
            // The client needs the call's shard ID when the reply arrives.
            pushPools();
        }
        PendingCall call = new PendingCall(arrival, request);
        countCall(1, call.requestBytes);
        router.submitRequest(request, call);
    }

    /** Returns the unfolded entry of an invalid call, because a client folds its own after an error without one. */
    private long findUnchangedEntry(Arrival arrival) {
        if (arrival.arguments().length <= getCommandIndex()) {
            return NO_SEQUENCE;
        }
        try {
            long sequence = CallEntries.parseEntries(arrival.arguments()[2], supportsEntries, router.getClusterId())
                    .sequence();
            return Math.max(NO_SEQUENCE, FoldedSequences.discardIfFolded(sequence));
        } catch (CommandException _) {
            return NO_SEQUENCE;
        }
    }

    /** Adds a call to the connection's counts, or with {@code sign} -1 removes it. */
    private void countCall(int sign, long requestBytes) {
        pendingCount += sign;
        account.addBytes(sign * requestBytes);
    }

    private void admitAfterPoolRefresh(Arrival arrival) {
        countCall(1, arrival.requestBytes());
        router.getPoolRefresher().refreshPools(arrival.deadlineNanos(), outcome -> {
            stallGuard.recordWait(router.computeDeadlineNanos() - arrival.deadlineNanos());
            countCall(-1, arrival.requestBytes());
            admitCall(arrival, outcome);
            progressListener.run();
        });
    }

    /** Answers a call whose frame was discarded. Returns false if {@code callIdText} is not an integer. */
    boolean refuseCall(byte[] callIdText, String errorText) {
        try {
            writeReply(Arguments.parseInteger(callIdText), NO_SEQUENCE, RespWriter.encodeError(errorText));
            return true;
        } catch (CommandException _) {
            return false;
        }
    }

    private ShardRequest parseRequest(Arrival arrival) {
        byte[][] arguments = arrival.arguments();
        long deadlineNanos = arrival.deadlineNanos();
        if (arguments.length <= getCommandIndex()) {
            throw new CommandException(Arguments.formatArityError("call"));
        }
        CallEntries entries = CallEntries.parseEntries(arguments[2], supportsEntries, router.getClusterId());
        long sequence = supportsEntries ? entries.sequence() : FoldedSequences.widenIfExact(entries.sequence());
        long freshFlag = Arguments.parseInteger(arguments[3]);
        if (sequence < NO_SEQUENCE || freshFlag < 0 || freshFlag > 1) {
            throw new CommandException(
                    "ERR sequence=" + sequence + " must be at least -1, and fresh=" + freshFlag + " must be 0 or 1");
        }
        byte[] requestId = arguments[4].length == 0 ? null : arguments[4];
        if (requestId != null) {
            Arguments.checkRequestId(requestId);
        }

        long clientDeadlineNanos =
                hasDeadlines ? parseDeadline(arguments[TIMEOUT_INDEX], deadlineNanos) : deadlineNanos;
        DataCommand command = arrival.parser().parseCall(arguments, getCommandIndex());
        client.checkAccess(command.isWrite());
        List<ShardCommand> parts = ShardCommand.splitCommand(command, router.getPools());
        if (parts.size() > 1) {
            throw new CommandException("CROSSSLOT the keys of a CALL must be in one shard, not in " + parts.size());
        }
        ShardCommand part = parts.getFirst();
        return new ShardRequest(
                part.shardId(),
                part.command(),
                sequence,
                NO_SEQUENCE,
                freshFlag == 1 || (!command.isWrite() && !allowsTokenRead(part)),
                requestId,
                deadlineNanos,
                false,
                new RequestOrigin(
                        stallGuard,
                        command.isWrite() && requestId == null,
                        arrival.inputOffset(),
                        OptionalLong.empty(),
                        null,
                        credit,
                        client.getInfo()),
                client.getClientHash(),
                clientDeadlineNanos,
                entries.participantEntries(),
                supportsEntries && requestId != null && !command.isWrite() ? parseReadId(requestId) : 0);
    }

    private static long parseReadId(byte[] requestId) {
        return Arguments.parseInteger(requestId, "ERR the request-id of a read must be empty or a 64-bit integer");
    }

    /** A call's entry covers only the slot of its first key, and only if the client folds it after a transaction, or on import, and follows splits. */
    private boolean allowsTokenRead(ShardCommand part) {
        return part.command().hasSingleSlot() && supportsEntries && replacesFoldedEntry(part.shardId());
    }

    /** Any other client keeps the higher of its entry and the new one. */
    private boolean replacesFoldedEntry(int shardId) {
        return supportsTransactions && !isFolding(shardId);
    }

    /** Returns whether the client keeps the entry of {@code shardId} under the ID of its root. */
    private boolean isFolding(int shardId) {
        return !supportsSplits && !ShardIds.isRoot(shardId);
    }

    private long computeEntry(CallResult result, long tokenSequence, long minRecoveryTimeMillis) {
        if (replacesFoldedEntry(result.shardId())) {
            return Math.max(
                    result.computeTokenEntry(FoldedSequences.discardIfFolded(tokenSequence)),
                    supportsEntries ? result.computeFoldedEntry(tokenSequence) : NO_SEQUENCE);
        }
        long entry = result.isDuplicateResult() && tokenSequence == NO_SEQUENCE
                ? FoldedSequences.foldSequence(result.committedSequence())
                : result.computeTokenEntry(tokenSequence);
        return entry != NO_SEQUENCE && isFolding(result.shardId())
                ? FoldedSequences.foldSequence(tokenSequence, minRecoveryTimeMillis)
                : entry;
    }

    /** The client must know a child before it records that child's first sequence. */
    private void announceShard(int shardId) {
        if (supportsSplits && !ShardIds.isRoot(shardId) && announcedShardIds.add(shardId)) {
            channel.writeBytes(new RespWriter()
                    .writePushHeader(2)
                    .writeBulkString("shard")
                    .writeInteger(shardId)
                    .toByteArray());
        }
    }

    /** The numbers are bulk strings, because some parsers round a large integer in a push. */
    private void announceParticipants(long callId, List<CallResult.Participant> allParticipants) {
        if (!supportsTransactions || allParticipants.isEmpty()) {
            return;
        }
        List<CallResult.Participant> participants = allParticipants.stream()
                .filter(participant -> supportsEntries || participant.shardId() != SessionSummaries.ENTRY_ID)
                .toList();
        RespWriter push = new RespWriter()
                .writePushHeader(2)
                .writeBulkString("participants")
                .writeArrayHeader(1 + 2L * participants.size())
                .writeBulkString(Long.toString(callId));
        for (CallResult.Participant participant : participants) {
            int shardId = participant.shardId();
            boolean isShard = shardId != SessionSummaries.ENTRY_ID && shardId != ShardIds.NO_SHARD;
            if (isShard) {
                announceShard(shardId);
            }
            push.writeBulkString(
                            Integer.toString(isShard && isFolding(shardId) ? ShardIds.getRootId(shardId) : shardId))
                    .writeBulkString(Long.toString(
                            supportsEntries
                                    ? participant.sequence()
                                    : FoldedSequences.unfoldSequence(participant.sequence())));
        }
        channel.writeBytes(push.toByteArray());
    }

    private long parseDeadline(byte[] timeoutText, long routerDeadlineNanos) {
        long timeoutMillis = Arguments.parseInteger(timeoutText, "ERR timeout-ms must be an integer");
        if (timeoutMillis < 0) {
            throw new CommandException("ERR timeout-ms=" + timeoutMillis + " must not be negative");
        }
        return routerDeadlineNanos
                - TimeUnit.MILLISECONDS.toNanos(
                        Math.max(0, router.getSettings().requestTimeoutMillis() - timeoutMillis));
    }

    private void writeReply(long callId, long newSequence, byte[] reply) {
        if (isFragmenting && reply.length > ReplyFragments.MAX_FRAGMENT_BYTES) {
            fragments.addReply(callId, newSequence, reply);
            return;
        }
        prefixWriter.truncateOutput(0);
        channel.writeBytes(announceStartSummary(prefixWriter)
                .writeArrayHeader(3)
                .writeInteger(callId)
                .writeInteger(newSequence)
                .toByteArray());
        channel.writeBytes(reply);
    }

    private final class CallCredit implements RequestCredit {
        @Override
        public CreditAccount getAccount() {
            return account;
        }

        @Override
        public Priority getPriority() {
            return Priority.CALL;
        }

        @Override
        public boolean reserveBytes(long byteCount, boolean isReplyArriving) {
            boolean isClientBehind = !isReplyArriving
                    && byteCount >= BULK_BYTES
                    && fragments.getBufferedBytes() + channel.getUnsentBytes() >= CONNECTION_WINDOW_BYTES;
            return !isClientBehind && account.reserveBytes(byteCount, Priority.CALL);
        }
    }

    /** One unanswered call. It copies what its result needs from the request, which has left the CPU cache by then. */
    private final class PendingCall implements Consumer<CallResult> {
        private final Arrival arrival;
        private final long callId;
        private final int shardId;
        private final long tokenSequence;
        private final long requestBytes;

        /** A recovery that the router learns of later may lose this call's write. */
        private final long minRecoveryTimeMillis = router.getMinRecoveryTimeMillis();

        /** The client records the reply under the shard of the first key, although a split may have separated the others meanwhile. */
        private final boolean readsSeveralSlots;

        private final @Nullable DataCommand scanCommand;

        PendingCall(Arrival arrival, ShardRequest request) {
            this.arrival = arrival;
            this.callId = arrival.callId();
            this.requestBytes = arrival.requestBytes()
                    + Arguments.estimateCopyBytes(request.command().arguments())
                    + request.command().estimateStepBytes();
            shardId = request.shardId();
            tokenSequence = request.tokenSequence();
            readsSeveralSlots = !request.command().hasSingleSlot();
            scanCommand = CallCursors.hasScan(request.command()) ? request.command() : null;
        }

        @Override
        public void accept(CallResult result) {
            countCall(-1, requestBytes);
            if (result.status() == CallResult.Status.SPLIT) {
                admitCall(arrival, PoolRefresher.Outcome.NOT_REFRESHED);
            } else if (!isClosed) {
                byte[] reply =
                        scanCommand == null ? result.reply() : CallCursors.convertReply(scanCommand, result.reply());
                writeResult(result, reply);
            }
            progressListener.run();
        }

        private void writeResult(CallResult result, byte[] reply) {
            long entry = computeEntry(result, tokenSequence, minRecoveryTimeMillis);
            boolean dropsEntries =
                    result.dropsOtherEntries(tokenSequence) || (readsSeveralSlots && result.sequence() != NO_SEQUENCE);
            boolean mayShowTransaction = result.mayShowTransaction(tokenSequence);
            List<CallResult.Participant> participants = result.participants();
            if (entry == NO_SEQUENCE && (result.isDuplicateResult() || isCommandErrorOnEntry(result))) {
                // A client may discard its entry after a reply without a sequence. As a participant, the shard gets a
                // folded one.
                boolean isNewEntry = tokenSequence == NO_SEQUENCE || isDefaultEntry();
                participants = new ArrayList<>(participants);
                participants.add(new CallResult.Participant(
                        Math.max(shardId, result.shardId()),
                        isNewEntry ? result.committedSequence() : FoldedSequences.unfoldSequence(tokenSequence)));
                dropsEntries = true;
                mayShowTransaction |= isNewEntry;
                entry = supportsTransactions ? NO_SEQUENCE : tokenSequence;
            }
            if (supportsEntries && dropsEntries && !mayShowTransaction) {
                participants = new ArrayList<>(participants);
                participants.add(EXACT_FOLD);
            }
            announceParticipants(callId, participants);
            announceShard(result.shardId());
            writeReply(callId, CallSequences.encodeSequence(entry, supportsTransactions && dropsEntries), reply);
        }

        /** A client keeps its summary whatever the reply. */
        private boolean isDefaultEntry() {
            return supportsEntries && FoldedSequences.lacksSequence(tokenSequence);
        }

        private boolean isCommandErrorOnEntry(CallResult result) {
            return tokenSequence != NO_SEQUENCE
                    && !isDefaultEntry()
                    && result.isError()
                    && (result.sequence() != NO_SEQUENCE || result.status() == CallResult.Status.EXECUTED);
        }
    }
}
