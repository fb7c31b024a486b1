package io.shardgate.router.routing;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.shardgate.core.message.MapMessage.TrafficReport;
import io.shardgate.core.runtime.Environment;
import java.util.ArrayList;
import java.util.List;

/** Tells the coordinator how many requests this router sends to each shard, so that shards can follow their traffic's region. */
public final class TrafficReporter {
    private final Environment environment;
    private final RoutingTable routes;
    private final MapSubscription subscription;
    private long intervalStartNanos;

    public TrafficReporter(Environment environment, RoutingTable routes, MapSubscription subscription) {
        this.environment = environment;
        this.routes = routes;
        this.subscription = subscription;
        intervalStartNanos = environment.getNanoTime();
    }

    public void reportIfDue() {
        long elapsedMillis = NANOSECONDS.toMillis(environment.getNanoTime() - intervalStartNanos);
        if (elapsedMillis < TrafficReport.INTERVAL_MILLIS) {
            return;
        }
        intervalStartNanos = environment.getNanoTime();
        List<Integer> shardIds = new ArrayList<>();
        List<Integer> requestCounts = new ArrayList<>();
        for (int shardId : routes.getPools().listShardIds()) {
            Shard shard = routes.getShard(shardId);
            if (shard.requestCount > 0) {
                shardIds.add(shardId);
                requestCounts.add(shard.requestCount);
                shard.requestCount = 0;
            }
        }
        if (routes.hasSeveralRegions()) {
            subscription.sendToCoordinator(
                    new TrafficReport(environment.getLocation().region(), elapsedMillis, shardIds, requestCounts));
        }
    }
}
