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
 * The calls that one group's failover has delayed. Completing thousands of them at once would delay the other groups'
 * requests in this router and in the clients; see journal/failover-backlog.md.
 *
 * <p>They are released oldest first, at a multiple of the rate at which they arrived. So the rate follows the load, and no
 * call waits longer than the oldest one did. New calls do not wait for them.
 */
final class FailoverQueue {
    static final int MIN_CALLS_PER_INTERVAL = 8;
    static final int MAX_CALLS_PER_INTERVAL = DeferredCalls.RESENDS_PER_INTERVAL;
    static final int ARRIVAL_RATE_FACTOR = 4;
    private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(1);

    private final Environment environment;
    private final RoutingTable routes;
    private final ObjLongConsumer<RoutedRequest> router;
    private final CoalescedTask releaseTask;

    /** May include calls that have left the queue. */
    private final PriorityQueue<RoutedRequest> calls =
            new PriorityQueue<>((first, second) -> Long.signum(first.startNanos - second.startNanos));

    private long lastReleaseNanos;

    /** {@code router} gets a call and the time, and sends, holds or completes the call. */
    FailoverQueue(Environment environment, RoutingTable routes, ObjLongConsumer<RoutedRequest> router) {
        this.environment = environment;
        this.routes = routes;
        this.router = router;
        releaseTask = new CoalescedTask(environment, this::releaseCalls);
    }

    void addCall(RoutedRequest call, long nowNanos) {
        if (calls.isEmpty()) {
            lastReleaseNanos = nowNanos;
            releaseTask.deferRun();
        }
        call.transitionTo(State.AWAITING_FAILOVER);
        calls.add(call);
    }

    private void releaseCalls() {
        long nowNanos = environment.getNanoTime();
        long arrivalSpanNanos = ARRIVAL_RATE_FACTOR * (nowNanos - lastReleaseNanos);
        lastReleaseNanos = nowNanos;
        long oldestStartNanos = 0;
        int releasedCount = 0;
        while (!calls.isEmpty() && releasedCount < MAX_CALLS_PER_INTERVAL) {
            RoutedRequest call = calls.element();
            if (call.getState() != State.AWAITING_FAILOVER) {
                calls.remove();
                continue;
            }
            oldestStartNanos = releasedCount == 0 ? call.startNanos : oldestStartNanos;
            boolean isDue =
                    releasedCount < MIN_CALLS_PER_INTERVAL || call.startNanos - oldestStartNanos <= arrivalSpanNanos;
            if (!isDue || isBlocked(call, nowNanos)) {
                break;
            }
            calls.remove().stopWaiting();
            releasedCount++;
            router.accept(call, nowNanos);
        }
        if (!calls.isEmpty()) {
            releaseTask.scheduleRun(INTERVAL_NANOS);
        }
    }

    private boolean isBlocked(RoutedRequest call, long nowNanos) {
        Shard shard = routes.getShard(call.shardId);
        Group group = routes.findGroup(shard.groupId);
        return group != null && call.isBlockedByFailover(shard, group, nowNanos);
    }
}
