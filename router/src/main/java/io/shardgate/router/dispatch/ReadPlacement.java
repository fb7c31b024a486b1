package io.shardgate.router.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.message.DataMessage.RoutingHints;
import io.shardgate.core.runtime.Environment;
import io.shardgate.router.routing.Distance;
import io.shardgate.router.routing.Group;
import io.shardgate.router.routing.Node;
import io.shardgate.router.routing.Role;
import io.shardgate.router.routing.Shard;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the member that gets a read; see journal/read-placement.md. A wrong choice costs a second hop, never a stale
 * answer, because the storage node checks the token.
 */
final class ReadPlacement {
    private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
    private static final long UNAVAILABLE_BACKOFF_NANOS = MILLISECONDS.toNanos(100);
    private static final long OVERLOADED_BACKOFF_NANOS = MILLISECONDS.toNanos(2);
    private static final long BEHIND_BACKOFF_NANOS = MILLISECONDS.toNanos(100);
    private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(1_000);
    /** Bounds the share of reads that risk a second hop as a sample, whatever the rate of this router. */
    private static final int MIN_READS_PER_SAMPLE = 128;

    private static final int PRIMARY_LIMIT_DIVISOR = 4;
    private static final Role[] ROLES = Role.values();

    /** The preference for a near member falls to zero over this range, so that routers do not all leave it at once. */
    private static final int PREFERENCE_RANGE_PERCENT = 30;

    private static final int MAX_NEAR_FOLLOWER_UTILIZATION_PERCENT = 80;
    private static final int MAX_PREFERRED_FOLLOWER_UTILIZATION_PERCENT = 60;
    private static final int MAX_NEAR_PRIMARY_UTILIZATION_PERCENT = 60;
    private static final int MAX_PREFERRED_PRIMARY_UTILIZATION_PERCENT = 70;

    /** Bounds the reads that wait for a primary with a slow disk or a paused process. */
    private static final int MAX_PREFERRED_PRIMARY_EXCESS_READ_COUNT = 32;

    /** A busy near primary still gets one read in this many, whose reply refreshes its utilization. */
    private static final int READS_PER_PRIMARY_SAMPLE = 128;

    /** A longer queue shows a follower that is slow although its event loop is not busy, as with a slow disk. */
    private static final int MAX_NEAR_EXCESS_READ_COUNT = 16;

    private final RouterSettings settings;
    private final RandomGenerator random;

    /** The token reads, of all groups, that a lagging follower had not reached since the last sample. */
    private long unsampledReadCount;

    ReadPlacement(RouterSettings settings, Environment environment) {
        this.settings = settings;
        this.random = environment.getRandom();
    }

    /** Returns the member for the next send of {@code request}, or null if none can take it now. */
    @Nullable
    Node selectNode(RoutedRequest request, Shard shard, Group group, long nowNanos) {
        Node syncFollower = group.getNode(Role.SYNC_FOLLOWER);
        Node asyncFollower = group.getNode(Role.ASYNC_FOLLOWER);
        Node primary = group.getNode(Role.PRIMARY);
        boolean isSyncUsable = checkUsable(syncFollower, request, nowNanos);
        boolean isAsyncUsable = checkUsable(asyncFollower, request, nowNanos);
        if (isAsyncUsable && checkAsyncCanAnswer(request, shard, group, nowNanos)) {
            Node follower = isSyncUsable ? selectFollower(syncFollower, asyncFollower, nowNanos) : asyncFollower;
            return preferNearPrimary(follower, primary, request, nowNanos);
        }
        if (isSyncUsable) {
            return preferNearPrimary(syncFollower, primary, request, nowNanos);
        }
        if (checkUsable(primary, request, nowNanos)) {
            return primary;
        }
        return isAsyncUsable && !isOverloaded(group, nowNanos) ? asyncFollower : null;
    }

    /** Returns whether a responsive member is at an admission limit, in which case waiting would only add load. */
    boolean isOverloaded(Group group, long nowNanos) {
        for (Role role : ROLES) {
            Node node = group.getNode(role);
            if (node.health == Node.Health.RESPONSIVE && isAtLimit(node, false, nowNanos)) {
                return true;
            }
        }
        return false;
    }

    void recordHints(Node node, Shard shard, RoutingHints hints) {
        if (node.role == Role.ASYNC_FOLLOWER) {
            // A follower that receives the log late cannot know that it lags, so its report is ignored.
            shard.recordPosition(node, hints.committedSequence());
        } else {
            node.group.isAsyncLagReported = hints.isAsyncFollowerLagging();
        }
    }

    void recordRefusal(Node node, RefusalReason reason, long nowNanos) {
        if (reason == RefusalReason.UNAVAILABLE) {
            node.unavailableUntilNanos = nowNanos + UNAVAILABLE_BACKOFF_NANOS;
        } else if (reason == RefusalReason.OVERLOADED) {
            node.overloadedUntilNanos = nowNanos + OVERLOADED_BACKOFF_NANOS;
        } else if (reason == RefusalReason.BEHIND && node.role == Role.ASYNC_FOLLOWER) {
            node.group.asyncBehindUntilNanos = nowNanos + BEHIND_BACKOFF_NANOS;
        }
    }

    /** Returns whether {@code node} may get the read. An unresponsive node is probed instead. */
    private boolean checkUsable(Node node, RoutedRequest request, long nowNanos) {
        if (node.health != Node.Health.RESPONSIVE) {
            node.requestRoute(nowNanos, PROBE_INTERVAL_NANOS);
            return false;
        }
        // A read that every member has failed ignores earlier refusals, so that it is answered right after a failover.
        boolean isAvoided = request.backoffNanos == 0 && node.unavailableUntilNanos - nowNanos > 0;
        return (request.failedRoles & node.role.getBit()) == 0
                && !isAvoided
                && !isAtLimit(node, request.isInSparseFlow, nowNanos);
    }

    private boolean isAtLimit(Node node, boolean isSparseFlow, long nowNanos) {
        int limit = settings.maxReadsPerNode() / (node.role == Role.PRIMARY ? PRIMARY_LIMIT_DIVISOR : 1);
        return node.isAtReadLimit(limit, isSparseFlow) || (!isSparseFlow && node.overloadedUntilNanos - nowNanos > 0);
    }

    /** Under lag, only token reads with a reached entry qualify, and rarely one more to refresh the position. */
    private boolean checkAsyncCanAnswer(RoutedRequest request, Shard shard, Group group, long nowNanos) {
        if (!group.isAsyncLagging(nowNanos)) {
            return true;
        }
        ShardRequest shardRequest = request.shardRequest;
        if (request.isFreshRead) {
            return false;
        }
        if (shard.hasReached(
                group.getNode(Role.ASYNC_FOLLOWER),
                Math.max(shardRequest.tokenSequence(), shardRequest.floorSequence()))) {
            return true;
        }
        if (request.sendCount > 0
                || ++unsampledReadCount < MIN_READS_PER_SAMPLE
                || nowNanos - group.nextAsyncSampleNanos < 0) {
            return false;
        }
        unsampledReadCount = 0;
        group.nextAsyncSampleNanos = nowNanos + SAMPLE_INTERVAL_NANOS;
        return true;
    }

    /** Avoids an ejected follower unless the other one is nearly saturated, and prefers the nearer one, or else the first, while it has spare capacity. */
    private Node selectFollower(Node first, Node second, long nowNanos) {
        boolean isFirstEjected = first.readEjection.isEjected(nowNanos);
        Node prompt = isFirstEjected ? second : first;
        if (isFirstEjected != second.readEjection.isEjected(nowNanos)
                && prompt.utilizationPercent < MAX_NEAR_FOLLOWER_UTILIZATION_PERCENT) {
            return prompt;
        }
        if (first.distance == second.distance && first.readEjection.seemsSlowerThan(second.readEjection)) {
            return selectByLoad(first, second);
        }
        // Each commit wakes the semi-synchronous follower anyway, whereas the other one gets its log in batches.
        boolean isFirstNearer = first.distance.compareTo(second.distance) <= 0;
        Node near = isFirstNearer ? first : second;
        Node far = isFirstNearer ? second : first;
        // A queue within the admission limit usually costs less than a round trip to another region.
        boolean isQueued =
                far.distance != Distance.OTHER_REGION && near.readCount > far.readCount + MAX_NEAR_EXCESS_READ_COUNT;
        int maxUtilizationPercent = first.distance == second.distance
                ? MAX_PREFERRED_FOLLOWER_UTILIZATION_PERCENT
                : MAX_NEAR_FOLLOWER_UTILIZATION_PERCENT;
        return !isQueued && drawPreference(near, maxUtilizationPercent) ? near : selectByLoad(first, second);
    }

    /** A primary takes a follower's read only while it has spare capacity, and by default only to save a round trip to another region. */
    private Node preferNearPrimary(Node follower, Node primary, RoutedRequest request, long nowNanos) {
        boolean isConfigured = settings.arePrimaryReadsPreferred()
                && primary.readCount <= follower.readCount + MAX_PREFERRED_PRIMARY_EXCESS_READ_COUNT;
        boolean isPreferred = (isConfigured || follower.distance == Distance.OTHER_REGION)
                && primary.distance != Distance.OTHER_REGION
                && checkUsable(primary, request, nowNanos)
                && (drawPreference(
                                primary,
                                isConfigured
                                        ? MAX_PREFERRED_PRIMARY_UTILIZATION_PERCENT
                                        : MAX_NEAR_PRIMARY_UTILIZATION_PERCENT)
                        || random.nextInt(READS_PER_PRIMARY_SAMPLE) == 0);
        return isPreferred ? primary : follower;
    }

    private boolean drawPreference(Node near, int maxUtilizationPercent) {
        return random.nextInt(PREFERENCE_RANGE_PERCENT) < maxUtilizationPercent - near.utilizationPercent;
    }

    /** Chooses at random, in inverse proportion to the cost. Always taking the cheaper node would make routers oscillate. */
    private Node selectByLoad(Node first, Node second) {
        int firstCost = estimateCost(first);
        return random.nextInt(firstCost + estimateCost(second)) < firstCost ? second : first;
    }

    /** The expected wait: this router's queue on the node, divided by the node's spare capacity. */
    private static int estimateCost(Node node) {
        return (node.readCount + 1) * 1_000 / (110 - node.utilizationPercent);
    }
}
