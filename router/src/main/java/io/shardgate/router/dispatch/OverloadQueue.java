package io.shardgate.router.dispatch;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Environment;
import io.shardgate.protocol.RequestIds;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.protocol.command.CommitCommands;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.router.routing.Group;
import io.shardgate.router.routing.QueueDelayLimit;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds the small calls that exceed their {@link QueueDelayLimit}, and releases the newest first. An overloaded group thus
 * executes only attempts whose callers still wait, and answers them before they are resent. The others cost no node anything,
 * and are refused after half of their timeout, because a client would retry an immediate refusal many times.
 *
 * <p>The limit applies to a call with a short timeout, and to each call of a flow that resends its writes. Invariant: no held
 * call has been sent, so its refusal is always true. See journal/queue-delay.md.
 */
final class OverloadQueue {
    // A write passes the queues of two members, and its group needs large batches for its full rate.
    private static final int WRITE_DELAY_DIVISOR = 4;
    private static final int READ_DELAY_DIVISOR = 16;

    /** The timeout that a resending flow is assumed to have. Its writes then end before a resend after 100 ms. */
    private static final long RESENDING_TIMEOUT_NANOS = MILLISECONDS.toNanos(200);

    private static final long RESEND_EVIDENCE_NANOS = SECONDS.toNanos(2);

    /** A write whose request ID is older is no first attempt, and a first attempt that has waited longer has lost its precedence. */
    private static final long FIRST_ATTEMPT_MILLIS = 50;

    /** Leaves most of the router's credit to the calls of other groups. */
    private static final int MAX_HELD_BYTES = 8 << 20;

    private static final int CALL_OVERHEAD_BYTES = 512;
    private static final int REQUEST_ID_BUCKET_COUNT = 1 << 18;
    private static final int HELD_BIT = Integer.MIN_VALUE;

    /** The held calls of one limit, each deque oldest first. */
    private static final class Backlog {
        final ArrayDeque<RoutedRequest> firstAttempts = new ArrayDeque<>();
        final ArrayDeque<RoutedRequest> resends = new ArrayDeque<>();

        boolean isEmpty() {
            return firstAttempts.isEmpty() && resends.isEmpty();
        }

        /** Returns the deque whose last call is next. New operations thus do not wait for the resends that a burst has left. */
        ArrayDeque<RoutedRequest> selectNext(long nowNanos) {
            if (firstAttempts.isEmpty() || resends.isEmpty()) {
                return resends.isEmpty() ? firstAttempts : resends;
            }
            long arrivalNanos = firstAttempts.getLast().startNanos;
            return nowNanos - arrivalNanos < MILLISECONDS.toNanos(FIRST_ATTEMPT_MILLIS)
                            || arrivalNanos - resends.getLast().startNanos > 0
                    ? firstAttempts
                    : resends;
        }
    }

    private final Environment environment;
    private final ObjLongConsumer<RoutedRequest> admitter;
    private final ObjLongConsumer<RoutedRequest> refuser;
    private final CoalescedTask releaseTask;
    private final CoalescedTask timedReleaseTask;
    private final LongConsumer holdCounter;
    private final Map<QueueDelayLimit, Backlog> backlogsByLimit = new LinkedHashMap<>();
    private final long[] evidenceEndNanosByFlowBucket = new long[1 << RequestTable.FLOW_BUCKET_BITS];

    /** The hashes of the request IDs of recently held writes, each with {@link #HELD_BIT} until its hold ends. A collision only hides a resend. */
    private int[] recentIdHashes = {};

    private int heldCount;
    private long heldBytes;

    /** {@code admitter} or {@code refuser} gets each held call, with the time. */
    OverloadQueue(
            Environment environment, ObjLongConsumer<RoutedRequest> admitter, ObjLongConsumer<RoutedRequest> refuser) {
        this.environment = environment;
        this.admitter = admitter;
        this.refuser = refuser;
        releaseTask = new CoalescedTask(environment, this::releaseCalls);
        timedReleaseTask = new CoalescedTask(environment, this::releaseCalls);
        holdCounter = environment
                .getMetrics()
                .createCounter(
                        "shardgate_router_held_calls_total", "Calls that waited in the router for a saturated group");
        Arrays.fill(evidenceEndNanosByFlowBucket, environment.getNanoTime());
    }

    /** Records that the client of {@code write} has sent it again without an answer. */
    void recordResend(RoutedRequest write, long nowNanos) {
        evidenceEndNanosByFlowBucket[computeFlowBucket(write)] = nowNanos + RESEND_EVIDENCE_NANOS;
    }

    /** Returns true if the caller should route the small {@code call} now. Otherwise it is held or has been refused. */
    boolean admitCall(RoutedRequest call, Group group, boolean isSparseFlow, long nowNanos) {
        QueueDelayLimit limit = group.getDelayLimit(call.isWrite, isSparseFlow, call.hasShortTimeout());
        call.delayLimit = limit;
        call.allowedDelayNanos = computeAllowedDelayNanos(call, nowNanos);
        if (call.allowedDelayNanos == 0
                || !(backlogsByLimit.containsKey(limit) || limit.isExceeded(call.allowedDelayNanos, nowNanos))
                || limit.isSparseShard(call.shardId)) {
            return true;
        }
        DataCommand command = call.shardRequest.command();
        if (command.type() == CommandType.TXNPREPARE && CommitCommands.hasOtherLocks(command)) {
            // Its transaction would keep those locks meanwhile.
            refuser.accept(call, nowNanos);
        } else {
            holdCall(call, backlogsByLimit.computeIfAbsent(limit, _ -> new Backlog()), nowNanos);
        }
        return false;
    }

    /** Releases calls at the end of this event batch, as far as their limits allow. */
    void scheduleRelease() {
        if (!backlogsByLimit.isEmpty()) {
            releaseTask.deferRun();
        }
    }

    /** Returns 0 if the call may wait on a node for as long as it takes. A write without a request ID is never resent. */
    private long computeAllowedDelayNanos(RoutedRequest call, long nowNanos) {
        boolean isResending = evidenceEndNanosByFlowBucket[computeFlowBucket(call)] - nowNanos > 0
                && !call.getOrigin().isPlainWrite();
        if (!isResending && !call.hasShortTimeout()) {
            return 0;
        }
        long timeoutNanos = call.shardRequest.clientDeadlineNanos() - nowNanos;
        return Math.max(
                1,
                (isResending ? Math.min(timeoutNanos, RESENDING_TIMEOUT_NANOS) : timeoutNanos)
                        / (call.isWrite ? WRITE_DELAY_DIVISOR : READ_DELAY_DIVISOR));
    }

    private void holdCall(RoutedRequest call, Backlog backlog, long nowNanos) {
        boolean isResend = hasClientRequestId(call) && recordRequestId(call, nowNanos);
        (isResend || hasOldRequestId(call.requestId) ? backlog.resends : backlog.firstAttempts).add(call);
        heldCount++;
        heldBytes += CALL_OVERHEAD_BYTES + call.requestBytes;
        holdCounter.accept(1);
        releaseTask.deferRun();
    }

    /** Returns whether an earlier attempt of {@code write} was held. */
    private boolean recordRequestId(RoutedRequest write, long nowNanos) {
        if (recentIdHashes.length == 0) {
            recentIdHashes = new int[REQUEST_ID_BUCKET_COUNT];
        }
        int hash = Arrays.hashCode(write.requestId) | HELD_BIT;
        int formerHash = recentIdHashes[computeIdBucket(hash)];
        recentIdHashes[computeIdBucket(hash)] = hash;
        if (formerHash == hash) {
            recordResend(write, nowNanos);
        }
        return (formerHash | HELD_BIT) == hash;
    }

    private boolean hasOldRequestId(byte @Nullable [] requestId) {
        return requestId != null
                && RequestIds.findTimeMillis(requestId).orElse(Long.MAX_VALUE)
                        < environment.getWallClockMillis() - FIRST_ATTEMPT_MILLIS;
    }

    private void releaseCalls() {
        long nowNanos = environment.getNanoTime();
        // A result may start a duplicate, which can add a backlog.
        for (QueueDelayLimit limit : List.copyOf(backlogsByLimit.keySet())) {
            Backlog backlog = requireNonNull(backlogsByLimit.get(limit));
            while (!backlog.isEmpty()) {
                ArrayDeque<RoutedRequest> calls = backlog.selectNext(nowNanos);
                boolean isLate = calls.getLast().isPastHalfOfTimeout(nowNanos);
                if (!isLate && limit.isFull(calls.getLast().allowedDelayNanos)) {
                    break;
                }
                endHold(calls.removeLast(), isLate ? refuser : admitter, nowNanos);
            }
            refuseOldCalls(backlog.resends, nowNanos);
            refuseOldCalls(backlog.firstAttempts, nowNanos);
            if (backlog.isEmpty()) {
                backlogsByLimit.remove(limit);
            }
        }
        if (!backlogsByLimit.isEmpty()) {
            timedReleaseTask.scheduleRun(RequestDispatcher.TIMEOUT_CHECK_INTERVAL_NANOS);
        }
    }

    /** Beyond {@link #MAX_HELD_BYTES}, each deque keeps an equal share. */
    private void refuseOldCalls(ArrayDeque<RoutedRequest> calls, long nowNanos) {
        while (!calls.isEmpty()
                && (calls.getFirst().isPastHalfOfTimeout(nowNanos)
                        || (heldBytes > MAX_HELD_BYTES && exceedsEqualShare(calls)))) {
            endHold(calls.removeFirst(), refuser, nowNanos);
        }
    }

    private boolean exceedsEqualShare(ArrayDeque<RoutedRequest> calls) {
        return 2L * backlogsByLimit.size() * calls.size() >= heldCount;
    }

    private void endHold(RoutedRequest call, ObjLongConsumer<RoutedRequest> receiver, long nowNanos) {
        heldCount--;
        heldBytes -= CALL_OVERHEAD_BYTES + call.requestBytes;
        if (hasClientRequestId(call)) {
            recentIdHashes[computeIdBucket(Arrays.hashCode(call.requestId))] &= ~HELD_BIT;
        }
        receiver.accept(call, nowNanos);
    }

    private static boolean hasClientRequestId(RoutedRequest call) {
        return call.isWrite && !call.hasOwnRequestId;
    }

    private static int computeFlowBucket(RoutedRequest call) {
        return RequestTable.computeFlowBucket(call.flowId);
    }

    private static int computeIdBucket(int hash) {
        return hash & (REQUEST_ID_BUCKET_COUNT - 1);
    }
}
