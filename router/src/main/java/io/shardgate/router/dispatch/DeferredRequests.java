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
 * Owns every unanswered request that is not in flight, and decides when each is routed again: after a backoff, in the order of
 * a {@link FailoverQueue}, or when its window has room.
 */
final class DeferredRequests {
    /**
     * A failover makes thousands of requests due at once, and sending them in one event would delay the requests of other groups.
     */
    static final int RESENDS_PER_INTERVAL = 64;

    private static final long RESEND_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

    private static final long MIN_BACKOFF_NANOS = MILLISECONDS.toNanos(1);
    private static final long MAX_BACKOFF_NANOS = MILLISECONDS.toNanos(32);

    final PendingWriteQueue pendingWrites;
    final BulkReadWindow bulkReads;

    private final Environment environment;
    private final ObjLongConsumer<RoutedRequest> router;
    private final RoutingTable routes;
    private final Map<Group, FailoverQueue> failoverQueuesByGroup = new HashMap<>();
    private final CoalescedTask timedRetryTask;
    private final CoalescedTask deferredRetryTask;

    /** The held requests, oldest first, and possibly requests that have completed since. */
    private List<RoutedRequest> heldRequests = new ArrayList<>();

    private long resendIntervalStartNanos;
    private int resendCount;

    /** {@code router} gets a request and the time, and sends, holds or completes the request; {@code admitter} does so after a window. */
    DeferredRequests(
            Environment environment,
            RoutingTable routes,
            ObjLongConsumer<RoutedRequest> router,
            ObjLongConsumer<RoutedRequest> admitter) {
        this.environment = environment;
        this.router = router;
        pendingWrites = new PendingWriteQueue(admitter);
        bulkReads = new BulkReadWindow(environment, admitter);
        this.routes = routes;
        resendIntervalStartNanos = environment.getNanoTime();
        timedRetryTask = new CoalescedTask(environment, () -> retryHeldRequests(false));
        deferredRetryTask = new CoalescedTask(environment, () -> retryHeldRequests(true));
    }

    /** Retries the held requests at the end of this event batch, whatever their backoff. */
    void scheduleImmediateRetry() {
        if (!heldRequests.isEmpty()) {
            deferredRetryTask.deferRun();
        }
    }

    void retryRequest(RoutedRequest request, long nowNanos) {
        if (nowNanos - resendIntervalStartNanos >= RESEND_INTERVAL_NANOS) {
            resendIntervalStartNanos = nowNanos;
            resendCount = 0;
        }
        if (resendCount >= RESENDS_PER_INTERVAL) {
            holdRequestUntil(request, nowNanos);
        } else {
            int formerSendCount = request.sendCount;
            router.accept(request, nowNanos);
            resendCount += request.sendCount - formerSendCount;
        }
    }

    void holdRequest(RoutedRequest request, long nowNanos) {
        request.failedRoles = 0;
        request.backoffNanos = Math.clamp(request.backoffNanos * 2, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
        holdRequestUntil(request, nowNanos + request.backoffNanos);
    }

    /** Creating a process's first queue loads classes for 10 ms, which must not happen during a failover. */
    void prepareFailoverQueue(Group group) {
        getFailoverQueue(group);
    }

    void awaitFailover(RoutedRequest request, Group group, long nowNanos) {
        getFailoverQueue(group).addRequest(request, nowNanos);
    }

    private FailoverQueue getFailoverQueue(Group group) {
        return failoverQueuesByGroup.computeIfAbsent(group, _ -> new FailoverQueue(environment, routes, router));
    }

    private void holdRequestUntil(RoutedRequest request, long retryNanos) {
        request.transitionTo(State.IN_BACKOFF);
        request.retryNanos = retryNanos;
        heldRequests.add(request);
        setBackoffTimer();
    }

    private void retryHeldRequests(boolean isBackoffIgnored) {
        long nowNanos = environment.getNanoTime();
        List<RoutedRequest> candidates = heldRequests;
        heldRequests = new ArrayList<>();
        for (RoutedRequest request : candidates) {
            if (request.getState() != State.IN_BACKOFF) {
                continue;
            }
            if (isBackoffIgnored || nowNanos - request.retryNanos >= 0) {
                request.stopWaiting();
                retryRequest(request, nowNanos);
            } else {
                heldRequests.add(request);
            }
        }
        setBackoffTimer();
    }

    private void setBackoffTimer() {
        if (!heldRequests.isEmpty()) {
            timedRetryTask.scheduleRun(MIN_BACKOFF_NANOS);
        }
    }
}
