package io.shardgate.router.connection;

import static io.shardgate.core.message.DataMessage.NO_SEQUENCE;
import static io.shardgate.protocol.admission.AdmissionLimits.BULK_BYTES;
import static io.shardgate.protocol.admission.AdmissionLimits.CONNECTION_WINDOW_BYTES;
import static io.shardgate.protocol.admission.AdmissionLimits.MAX_QUEUE_LENGTH;
import static io.shardgate.protocol.admission.AdmissionLimits.TIME_SLICE_NANOS;

import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.protocol.RespWriter;
import io.shardgate.protocol.admission.ReplySizeEstimator;
import io.shardgate.protocol.command.Arguments;
import io.shardgate.protocol.command.CommandException;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.protocol.command.PoolTable;
import io.shardgate.protocol.command.UnknownPoolException;
import io.shardgate.router.PoolRefresher;
import io.shardgate.router.Router;
import io.shardgate.router.dispatch.CallResult;
import io.shardgate.router.dispatch.RequestOrigin;
import io.shardgate.router.dispatch.ShardRequest;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Runs {@code CALL <call-id> <sequence> <fresh> <request-id> [timeout-ms] <command> [argument ...]}. Each call is answered as soon
 * as it completes, with {@code [call-id, new-sequence, reply]}.
 *
 * <p>A read waits while the connection has no memory for its expected reply, and is refused after half of the request timeout.
 */
final class MultiplexedCalls {
    private static final int TIMEOUT_INDEX = 5;
    private static final int MAX_PENDING_COUNT = 2 * MAX_QUEUE_LENGTH;
    private static final int MAX_PENDING_COUNT_AFTER_CLOSE = 64;
    private static final int MAX_WAITING_COUNT = MAX_QUEUE_LENGTH;
    private static final long MAX_BUFFERED_BYTES = 2 * CONNECTION_WINDOW_BYTES;
    /** While other groups hold the window, each group may still reserve this much for its bulk reads. */
    private static final long GROUP_RESERVE_BYTES = CONNECTION_WINDOW_BYTES / 4;

    private static final long UPLOAD_REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long PAUSED_INPUT_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final CallResult OVERLOADED =
            CallResult.createError(CallResult.Status.TRYAGAIN, "the connection has too many unanswered calls");

    /** A call as the router took it up. {@code inputOffset} is its end in the connection's input. */
    private record Arrival(
            long callId, byte[][] arguments, CommandParser parser, long deadlineNanos, long inputOffset) {}

    private final Router router;
    private final ClientChannel channel;
    private final ConnectionMemory memory;
    private final Runnable progressListener;
    private final RespWriter prefixWriter = new RespWriter();
    private final ReplyFragments fragments;
    private final ClientState client;
    private final StallGuard stallGuard;
    private final ReplySizeEstimator replySizes;
    private final Map<Integer, GroupShare<PendingCall>> sharesByGroupId = new TreeMap<>();
    private final CoalescedTask pausedInputTask;
    private final CoalescedTask timedResumeTask;
    private int announcedPoolCount = 1;
    private boolean isFragmenting;
    private boolean hasDeadlines;
    private boolean supportsPools;

    /** When a call last began to arrive, was complete, or had its progress reported. */
    private long uploadStartNanos;

    private int pendingCount;
    private int waitingCount;
    private long smallRequestBytes;
    private long largeRequestBytes;
    private long reservedReplyBytes;
    private boolean isClosed;

    MultiplexedCalls(
            Router router,
            ClientChannel channel,
            ConnectionMemory memory,
            ClientState client,
            StallGuard stallGuard,
            Runnable progressListener) {
        this.router = router;
        this.channel = channel;
        this.memory = memory;
        this.progressListener = progressListener;
        this.client = client;
        this.stallGuard = stallGuard;
        replySizes = router.getReplySizes();
        timedResumeTask = new CoalescedTask(router.getEnvironment(), this::resumeReads);
        pausedInputTask = new CoalescedTask(router.getEnvironment(), progressListener);
        fragments = new ReplyFragments(channel, memory);
    }

    void enableOptions(MultiplexOptions options) {
        isFragmenting |= options.isFragmenting();
        hasDeadlines |= options.hasDeadlines();
        supportsPools |= options.supportsPools();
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
        RespWriter reply = new RespWriter()
                .writeArrayHeader(options.supportsPools() ? 3 : 2)
                .writeInteger(router.getClusterId())
                .writeInteger(router.getPools().getPool(0).shardCount());
        return (options.supportsPools() ? announcePools(reply) : reply).toByteArray();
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

    /**
     * Calls that wait in the socket would run after their client has abandoned them, and no other call could overtake them. So
     * reading stops only if the client reads no replies, or for large requests, which would be sent again after a refusal.
     */
    boolean isAcceptingCalls() {
        if (isClosed) {
            // The remaining writes must not be refused for their number, because no client would repeat them.
            return pendingCount < MAX_PENDING_COUNT_AFTER_CLOSE && largeRequestBytes < CONNECTION_WINDOW_BYTES;
        }
        return hasRequestMemory() && (channel.isWritable() || channel.getUnsentBytes() < MAX_BUFFERED_BYTES);
    }

    /** The large requests of stalled groups have a second window, so that the calls of other groups are still read. */
    private boolean hasRequestMemory() {
        if (largeRequestBytes < CONNECTION_WINDOW_BYTES) {
            return true;
        }
        pausedInputTask.scheduleRun(PAUSED_INPUT_CHECK_NANOS);
        long nowNanos = router.getEnvironment().getNanoTime();
        long stalledBytes = sharesByGroupId.values().stream()
                .mapToLong(share -> share.getStalledRequestBytes(nowNanos))
                .sum();
        return largeRequestBytes - Math.min(stalledBytes, CONNECTION_WINDOW_BYTES) < CONNECTION_WINDOW_BYTES;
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
        admitCall(
                new Arrival(callId, arguments, parser, router.computeDeadlineNanos(), channel.getParsedBytes()),
                PoolRefresher.Outcome.NOT_REFRESHED);
    }

    private void admitCall(Arrival arrival, PoolRefresher.Outcome refreshOutcome) {
        long callId = arrival.callId();
        ShardRequest request;
        try {
            request = parseRequest(arrival);
        } catch (UnknownPoolException error) {
            if (refreshOutcome == PoolRefresher.Outcome.NOT_REFRESHED && !isAtCallLimit()) {
                admitAfterPoolRefresh(arrival);
            } else {
                writeReply(callId, NO_SEQUENCE, RespWriter.encodeError(refreshOutcome.formatError(error)));
            }
            return;
        } catch (CommandException error) {
            writeReply(callId, NO_SEQUENCE, RespWriter.encodeError(error.getMessage()));
            return;
        }
        if (isClosed && !request.command().isWrite()) {
            return;
        }
        if (router.getPools().getPoolCount() > announcedPoolCount) {
            // The client needs the call's shard ID when the reply arrives.
            pushPools();
        }
        long requestBytes = Arguments.estimateHeapBytes(arrival.arguments());
        GroupShare<PendingCall> share =
                sharesByGroupId.computeIfAbsent(router.getShardGroupId(request.shardId()), _ -> new GroupShare<>());
        if (isAtCallLimit() || (requestBytes >= BULK_BYTES && isStalledAtRequestLimit(share))) {
            writeReply(callId, NO_SEQUENCE, OVERLOADED.reply());
            return;
        }
        PendingCall call = new PendingCall(callId, request, requestBytes, share);
        countRequest(1, requestBytes);
        if (requestBytes >= BULK_BYTES) {
            share.addLargeRequest(requestBytes, router.getEnvironment().getNanoTime());
        }
        int replyBytes = call.estimateReplyBytes();
        if ((replyBytes < BULK_BYTES || share.waitingReads.isEmpty())
                && hasReplyMemory(share, replyBytes, waitingCount == 0)) {
            call.submitRequest(replyBytes);
        } else if (waitingCount >= MAX_WAITING_COUNT) {
            call.accept(OVERLOADED);
        } else {
            share.waitingReads.add(call);
            waitingCount++;
            timedResumeTask.scheduleRun(TIME_SLICE_NANOS);
        }
    }

    private boolean isStalledAtRequestLimit(GroupShare<PendingCall> share) {
        return largeRequestBytes >= CONNECTION_WINDOW_BYTES
                && share.getStalledRequestBytes(router.getEnvironment().getNanoTime()) > 0;
    }

    private void admitAfterPoolRefresh(Arrival arrival) {
        long requestBytes = Arguments.estimateHeapBytes(arrival.arguments());
        countRequest(1, requestBytes);
        router.getPoolRefresher().refreshPools(arrival.deadlineNanos(), outcome -> {
            stallGuard.recordWait(router.computeDeadlineNanos() - arrival.deadlineNanos());
            countRequest(-1, requestBytes);
            admitCall(arrival, outcome);
            progressListener.run();
        });
    }

    private boolean isAtCallLimit() {
        return pendingCount >= MAX_PENDING_COUNT || smallRequestBytes >= CONNECTION_WINDOW_BYTES;
    }

    /** Adds a call to the connection's counts, or with {@code sign} -1 removes it. */
    private void countRequest(int sign, long requestBytes) {
        pendingCount += sign;
        memory.addBytes(sign * requestBytes);
        if (requestBytes < BULK_BYTES) {
            smallRequestBytes += sign * requestBytes;
        } else {
            largeRequestBytes += sign * requestBytes;
        }
    }

    /**
     * Bulk reads may use only a part of the memory, so that the rest is free for small ones. Only the read that {@code isOldest}
     * may exceed its group's reserve.
     */
    private boolean hasReplyMemory(GroupShare<PendingCall> share, int replyBytes, boolean isOldest) {
        long bufferedBytes = memory.getBufferedBytes() - smallRequestBytes - largeRequestBytes;
        if (replyBytes < BULK_BYTES) {
            return replyBytes == 0 || bufferedBytes + reservedReplyBytes < MAX_BUFFERED_BYTES;
        }
        long undeliveredBytes = bufferedBytes + channel.getUnsentBytes();
        long usedBytes = undeliveredBytes + reservedReplyBytes;
        boolean isWithinReserve = share.reservedReplyBytes + undeliveredBytes < GROUP_RESERVE_BYTES;
        return usedBytes < CONNECTION_WINDOW_BYTES
                ? isOldest || isWithinReserve
                : isWithinReserve && usedBytes + replyBytes < MAX_BUFFERED_BYTES - GROUP_RESERVE_BYTES;
    }

    private void resumeReads() {
        long nowNanos = router.getEnvironment().getNanoTime();
        long lateDeadlineNanos = nowNanos + (router.computeDeadlineNanos() - nowNanos) / 2;
        PriorityQueue<GroupShare<PendingCall>> shares = new PriorityQueue<>(Comparator.comparingLong(
                share -> share.waitingReads.element().request.deadlineNanos() - nowNanos));
        sharesByGroupId.values().stream()
                .filter(share -> !share.waitingReads.isEmpty())
                .forEach(shares::add);
        while (!shares.isEmpty()) {
            GroupShare<PendingCall> share = shares.remove();
            PendingCall call = share.waitingReads.element();
            int replyBytes = call.estimateReplyBytes();
            boolean isRefused = isClosed || call.request.deadlineNanos() - lateDeadlineNanos < 0;
            if (!isRefused && !hasReplyMemory(share, replyBytes, true)) {
                timedResumeTask.scheduleRun(TIME_SLICE_NANOS);
                continue;
            }
            share.waitingReads.remove();
            waitingCount--;
            if (isRefused) {
                call.accept(OVERLOADED);
            } else {
                call.submitRequest(replyBytes);
            }
            if (!share.waitingReads.isEmpty()) {
                shares.add(share);
            }
        }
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
        long sequence = Arguments.parseInteger(arguments[2]);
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
                freshFlag == 1,
                requestId,
                deadlineNanos,
                false,
                new RequestOrigin(
                        stallGuard,
                        command.isWrite() && requestId == null,
                        arrival.inputOffset(),
                        OptionalLong.empty(),
                        null),
                client.getClientHash(),
                clientDeadlineNanos);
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
        channel.writeBytes(prefixWriter
                .writeArrayHeader(3)
                .writeInteger(callId)
                .writeInteger(newSequence)
                .toByteArray());
        channel.writeBytes(reply);
    }

    /** One unanswered call. It copies what its result needs from the request, which has left the CPU cache by then. */
    private final class PendingCall implements Consumer<CallResult> {
        private final long callId;
        private final ShardRequest request;
        private final long tokenSequence;
        private final long requestBytes;
        private final boolean isWrite;
        private final boolean hasScan;
        private final GroupShare<PendingCall> share;
        private int reservedBytes;

        PendingCall(long callId, ShardRequest request, long requestBytes, GroupShare<PendingCall> share) {
            this.share = share;
            this.callId = callId;
            this.request = request;
            this.tokenSequence = request.tokenSequence();
            this.requestBytes = requestBytes;
            this.isWrite = request.command().isWrite();
            this.hasScan = CallCursors.hasScan(request.command());
        }

        int estimateReplyBytes() {
            if (isWrite) {
                return 0;
            }
            int replyBytes = replySizes.estimateBytes(replySizes.getShape(request.command()));
            return replyBytes == ReplySizeEstimator.UNKNOWN_BYTES ? (int) memory.getEstimatedReplyBytes() : replyBytes;
        }

        void submitRequest(int replyBytes) {
            reservedBytes = replyBytes;
            reservedReplyBytes += replyBytes;
            share.reservedReplyBytes += replyBytes;
            router.submitRequest(request, this);
        }

        @Override
        public void accept(CallResult received) {
            CallResult result = memory.admitResult(received, isWrite);
            countRequest(-1, requestBytes);
            reservedReplyBytes -= reservedBytes;
            share.reservedReplyBytes -= reservedBytes;
            if (requestBytes >= BULK_BYTES) {
                share.removeLargeRequest(
                        requestBytes,
                        received.sequence() != NO_SEQUENCE,
                        router.getEnvironment().getNanoTime());
            }
            if (!received.isError()) {
                memory.recordReplySize(received.reply().length);
            }
            if (!isClosed) {
                byte[] reply = hasScan ? CallCursors.convertReply(request.command(), result.reply()) : result.reply();
                writeReply(callId, result.computeTokenEntry(tokenSequence), reply);
            }
            progressListener.run();
        }
    }
}
