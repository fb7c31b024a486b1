package io.shardgate.storage.replication;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;
import static io.shardgate.storage.runtime.NodeContext.SECOND;

import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.Member;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.state.LocalMember;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The route that a primary publishes. No commit depends on it: routers read from the semi-synchronous follower while the
 * other one lags. Each change reaches every router, so the roles follow the faster follower only after a clear lag.
 */
final class FollowerRoles {
    private static final Logger LOGGER = LoggerFactory.getLogger(FollowerRoles.class);
    private static final long SWAP_LAG_NANOS = 20 * MILLISECOND;
    private static final long REPORTED_LAG_NANOS = 60 * MILLISECOND;
    private static final long RESPONSIVE_LAG_NANOS = 600 * MILLISECOND;
    /** For this long after a swap, the next one needs the larger {@link #REPORTED_LAG_NANOS}. */
    private static final long SWAP_HYSTERESIS_NANOS = SECOND;

    private final NodeContext context;
    private final CommitSet commitSet;

    private FollowerLink syncLink;
    private FollowerLink asyncLink;
    private GroupRoute route;
    private long swapNanos;
    private boolean isAsyncFollowerLagging = true;

    FollowerRoles(
            NodeContext context,
            LocalMember member,
            CommitSet commitSet,
            FollowerLink syncLink,
            FollowerLink asyncLink) {
        this.context = context;
        this.commitSet = commitSet;
        this.syncLink = syncLink;
        this.asyncLink = asyncLink;
        this.swapNanos = context.getNanoTime() - SWAP_HYSTERESIS_NANOS;
        this.route = new GroupRoute(
                member.getGroupId(),
                member.getTerm(),
                0,
                new Member(
                        member.getNodeId(),
                        context.settings().address(),
                        context.environment().getLocation()),
                syncLink.getMember(),
                asyncLink.getMember(),
                member.getStoredMembership().groupIdentity());
    }

    GroupRoute getRoute() {
        return route;
    }

    FollowerLink getSyncLink() {
        return syncLink;
    }

    FollowerLink getAsyncLink() {
        return asyncLink;
    }

    boolean isAsyncFollowerLagging() {
        return isAsyncFollowerLagging;
    }

    boolean isQuiescent() {
        return syncLink.isStreaming() && !isAsyncFollowerLagging;
    }

    /** Returns whether the semi-synchronous follower lacks an entry, and the other follower could take its role. */
    boolean isSwapPossible() {
        return syncLink.getLagNanos() > 0 && asyncLink.isStreaming() && commitSet.isCounted(asyncLink);
    }

    List<Member> listResponsiveFollowers() {
        return Stream.of(asyncLink, syncLink)
                .filter(link -> link.isStreaming() && link.getLagNanos() < RESPONSIVE_LAG_NANOS)
                .map(FollowerLink::getMember)
                .toList();
    }

    /** Compares the followers, and returns whether their roles were swapped. */
    boolean updateRoles(long commitIndex) {
        boolean isSwapDue = isSwapDue(commitIndex);
        if (isSwapDue) {
            FollowerLink formerSyncLink = syncLink;
            syncLink = asyncLink;
            asyncLink = formerSyncLink;
            swapNanos = context.getNanoTime();
            updateRoute();
            LOGGER.info(
                    "{} is now the semi-synchronous follower",
                    route.syncFollower().nodeId());
        }
        isAsyncFollowerLagging = !asyncLink.isStreaming()
                || !commitSet.isCounted(asyncLink)
                || Math.max(asyncLink.getLagNanos(), asyncLink.getLastLagNanos()) > REPORTED_LAG_NANOS;
        return isSwapDue;
    }

    /** Publishes the followers' roles and addresses if they have changed. */
    void updateRoute() {
        if (!route.syncFollower().equals(syncLink.getMember())
                || !route.asyncFollower().equals(asyncLink.getMember())) {
            route = new GroupRoute(
                    route.groupId(),
                    route.term(),
                    route.roleVersion() + 1,
                    route.primary(),
                    syncLink.getMember(),
                    asyncLink.getMember(),
                    route.groupIdentity());
        }
    }

    private boolean isSwapDue(long commitIndex) {
        if (!asyncLink.isStreaming() || !commitSet.isCounted(asyncLink) || asyncLink.getDurableIndex() < commitIndex) {
            return false;
        }
        long maxLagNanos =
                context.getNanoTime() - swapNanos < SWAP_HYSTERESIS_NANOS ? REPORTED_LAG_NANOS : SWAP_LAG_NANOS;
        return syncLink.isUnreachable()
                || !commitSet.isCounted(syncLink)
                || (syncLink.getLagNanos() > maxLagNanos && asyncLink.getDurableIndex() > syncLink.getDurableIndex());
    }
}
