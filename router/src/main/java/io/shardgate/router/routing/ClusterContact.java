package io.shardgate.router.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Environment;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a router that has a shard map reaches its cluster. A router serves without a coordinator, so while it
 * has none, it asks a group for its route instead.
 */
public final class ClusterContact {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterContact.class);
    private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

    /** Checks are counted instead of time, so that a pause of the router does not count as silence. */
    private static final int CHECKS_PER_CHANGE = 4;

    private final Environment environment;
    private final RoutingTable routes;
    private final MapSubscription subscription;
    private final CoalescedTask checkTask;
    private @Nullable Group probedGroup;
    private long probeNanos;
    private boolean isUnreachable;

    /** The consecutive checks whose result contradicts {@link #isUnreachable}. */
    private int contraryCheckCount;

    public ClusterContact(Environment environment, RoutingTable routes, MapSubscription subscription) {
        this.environment = environment;
        this.routes = routes;
        this.subscription = subscription;
        this.checkTask = new CoalescedTask(environment, () -> {
            if (!subscription.isSubscribed()) {
                checkProbe();
                scheduleCheck();
            }
        });
    }

    /** The checks continue until the router is subscribed again. */
    public void scheduleCheck() {
        checkTask.scheduleRun(CHECK_INTERVAL_NANOS);
    }

    public boolean isUnreachable() {
        return isUnreachable;
    }

    public void recordMapUpdate() {
        probedGroup = null;
        setUnreachable(false, "a coordinator has sent the shard map");
    }

    /**
     * A cluster that answers again may have been restored from a backup. The end of a loss is therefore delayed too, while
     * the router asks the coordinators for their map.
     */
    private void checkProbe() {
        boolean isAnswered = probedGroup != null && probedGroup.hasAnsweredSince(probeNanos);
        contraryCheckCount = isAnswered == isUnreachable ? contraryCheckCount + 1 : 0;
        if (contraryCheckCount == CHECKS_PER_CHANGE) {
            setUnreachable(
                    !isAnswered, isAnswered ? "a storage group answers" : "no coordinator or storage group answers");
        } else if (isUnreachable && contraryCheckCount == 1) {
            subscription.startSearch();
        }
        if (!isAnswered) {
            probedGroup = routes.findNextGroup(probedGroup);
        }
        probeNanos = environment.getNanoTime();
        if (probedGroup != null) {
            probedGroup.requestRoutes(probeNanos, 0);
        }
    }

    private void setUnreachable(boolean isNowUnreachable, String reason) {
        if (isNowUnreachable != isUnreachable) {
            LOGGER.warn("The router is {}: {}", isNowUnreachable ? "not ready" : "ready again", reason);
        }
        isUnreachable = isNowUnreachable;
        contraryCheckCount = 0;
    }
}
