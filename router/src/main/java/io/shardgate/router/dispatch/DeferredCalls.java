package io.shardgate.router.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Environment;
import io.shardgate.router.dispatch.RoutedRequest.State;
import io.shardgate.router.routing.Group;
import io.shardgate.router.routing.RoutingTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;

/**
 * Owns every unanswered call that is not in flight, and decides when each is routed again: after a backoff, in the order of
 * a {@link FailoverQueue}, or when its window has room.
 */
final class DeferredCalls {
    /**
     * A failover makes thousands of calls due at once, and sending them in one event would delay the requests of other groups.
     */
    static final int RESENDS_PER_INTERVAL = 64;

    private static final long RESEND_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

    private static final long MIN_BACKOFF_NANOS = MILLISECONDS.toNanos(1);
    private static final long MAX_BACKOFF_NANOS = MILLISECONDS.toNanos(32);

    final ExcessWrites excessWrites;
    final BulkReadWindow bulkReads;

    private final Environment environment;
    private final ObjLongConsumer<RoutedRequest> router;
    private final RoutingTable routes;
    private final Map<Group, FailoverQueue> failoverQueuesByGroup = new HashMap<>();
    private final CoalescedTask timedRetryTask;
    private final CoalescedTask deferredRetryTask;

    /** The held calls, oldest first, and possibly calls that have completed since. */
    private List<RoutedRequest> heldCalls = new ArrayList<>();

    private long resendIntervalStartNanos;
    private int resendCount;

    /** {@code router} gets a call and the time, and sends, holds or completes the call; {@code admitter} does so after a window. */
    DeferredCalls(
            Environment environment,
            RoutingTable routes,
            ObjLongConsumer<RoutedRequest> router,
            ObjLongConsumer<RoutedRequest> admitter) {
        this.environment = environment;
        this.router = router;
        excessWrites = new ExcessWrites(admitter);
        bulkReads = new BulkReadWindow(environment, admitter);
        this.routes = routes;
        resendIntervalStartNanos = environment.getNanoTime();
        timedRetryTask = new CoalescedTask(environment, () -> retryHeldCalls(false));
        deferredRetryTask = new CoalescedTask(environment, () -> retryHeldCalls(true));
    }

    /** Retries the held calls at the end of this event batch, whatever their backoff. */
    void scheduleImmediateRetry() {
        if (!heldCalls.isEmpty()) {
            deferredRetryTask.deferRun();
        }
    }

    void retryCall(RoutedRequest call, long nowNanos) {
        if (nowNanos - resendIntervalStartNanos >= RESEND_INTERVAL_NANOS) {
            resendIntervalStartNanos = nowNanos;
            resendCount = 0;
        }
        if (resendCount >= RESENDS_PER_INTERVAL) {
            holdCallUntil(call, nowNanos);
        } else {
            int formerSendCount = call.sendCount;
            router.accept(call, nowNanos);
            resendCount += call.sendCount - formerSendCount;
        }
    }

    void holdCall(RoutedRequest call, long nowNanos) {
        call.failedRoles = 0;
        call.backoffNanos = Math.clamp(call.backoffNanos * 2, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
        holdCallUntil(call, nowNanos + call.backoffNanos);
    }

    /** Creating a process's first queue loads classes for 10 ms, which must not happen during a failover. */
    void prepareFailoverQueue(Group group) {
        getFailoverQueue(group);
    }

    void awaitFailover(RoutedRequest call, Group group, long nowNanos) {
        getFailoverQueue(group).addCall(call, nowNanos);
    }

    private FailoverQueue getFailoverQueue(Group group) {
        return failoverQueuesByGroup.computeIfAbsent(group, _ -> new FailoverQueue(environment, routes, router));
    }

    private void holdCallUntil(RoutedRequest call, long retryNanos) {
        call.transitionTo(State.IN_BACKOFF);
        call.retryNanos = retryNanos;
        heldCalls.add(call);
        setBackoffTimer();
    }

    private void retryHeldCalls(boolean isBackoffIgnored) {
        long nowNanos = environment.getNanoTime();
        List<RoutedRequest> candidates = heldCalls;
        heldCalls = new ArrayList<>();
        for (RoutedRequest call : candidates) {
            if (call.getState() != State.IN_BACKOFF) {
                continue;
            }
            if (isBackoffIgnored || nowNanos - call.retryNanos >= 0) {
                call.stopWaiting();
                retryCall(call, nowNanos);
            } else {
                heldCalls.add(call);
            }
        }
        setBackoffTimer();
    }

    private void setBackoffTimer() {
        if (!heldCalls.isEmpty()) {
            timedRetryTask.scheduleRun(MIN_BACKOFF_NANOS);
        }
    }
}
