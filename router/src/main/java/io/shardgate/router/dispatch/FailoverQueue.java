package io.shardgate.router.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Environment;
import io.shardgate.router.dispatch.RoutedRequest.State;
import io.shardgate.router.routing.Group;
import io.shardgate.router.routing.RoutingTable;
import io.shardgate.router.routing.Shard;
import java.util.PriorityQueue;
import java.util.function.ObjLongConsumer;

/**
 * The requests that one group's failover has delayed. Completing thousands of them at once would delay the other groups'
 * requests in this router and in the clients; see journal/failover-backlog.md.
 *
 * <p>They are released oldest first, at a multiple of the rate at which they arrived. So the rate follows the load, and no
 * request waits longer than the oldest one did. New requests do not wait for them.
 */
final class FailoverQueue {
    static final int MIN_REQUESTS_PER_INTERVAL = 8;
    static final int MAX_REQUESTS_PER_INTERVAL = DeferredRequests.RESENDS_PER_INTERVAL;
    static final int ARRIVAL_RATE_FACTOR = 4;
    private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(1);

    private final Environment environment;
    private final RoutingTable routes;
    private final ObjLongConsumer<RoutedRequest> router;
    private final CoalescedTask releaseTask;

    /** May include requests that have left the queue. */
    private final PriorityQueue<RoutedRequest> requests =
            new PriorityQueue<>((first, second) -> Long.signum(first.startNanos - second.startNanos));

    private long lastReleaseNanos;

    /** {@code router} gets a request and the time, and sends, holds or completes the request. */
    FailoverQueue(Environment environment, RoutingTable routes, ObjLongConsumer<RoutedRequest> router) {
        this.environment = environment;
        this.routes = routes;
        this.router = router;
        releaseTask = new CoalescedTask(environment, this::releaseRequests);
    }

    void addRequest(RoutedRequest request, long nowNanos) {
        if (requests.isEmpty()) {
            lastReleaseNanos = nowNanos;
            releaseTask.deferRun();
        }
        request.transitionTo(State.AWAITING_FAILOVER);
        requests.add(request);
    }

    private void releaseRequests() {
        long nowNanos = environment.getNanoTime();
        long arrivalSpanNanos = ARRIVAL_RATE_FACTOR * (nowNanos - lastReleaseNanos);
        lastReleaseNanos = nowNanos;
        long oldestStartNanos = 0;
        int releasedCount = 0;
        while (!requests.isEmpty() && releasedCount < MAX_REQUESTS_PER_INTERVAL) {
            RoutedRequest request = requests.element();
            if (request.getState() != State.AWAITING_FAILOVER) {
                requests.remove();
                continue;
            }
            oldestStartNanos = releasedCount == 0 ? request.startNanos : oldestStartNanos;
            boolean isDue = releasedCount < MIN_REQUESTS_PER_INTERVAL
                    || request.startNanos - oldestStartNanos <= arrivalSpanNanos;
            if (!isDue || isBlocked(request, nowNanos)) {
                break;
            }
            requests.remove().stopWaiting();
            releasedCount++;
            router.accept(request, nowNanos);
        }
        if (!requests.isEmpty()) {
            releaseTask.scheduleRun(INTERVAL_NANOS);
        }
    }

    private boolean isBlocked(RoutedRequest request, long nowNanos) {
        Shard shard = routes.getShard(request.shardId);
        Group group = routes.findGroup(shard.groupId);
        return group != null && request.isBlockedByFailover(shard, group, nowNanos);
    }
}
