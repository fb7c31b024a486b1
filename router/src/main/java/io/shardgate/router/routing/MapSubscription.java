package io.shardgate.router.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shardgate.core.message.MapMessage.MapSubscribe;
import io.shardgate.core.message.MapMessage.MapUpdate;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.SurveyMessage.ObservedCommit;
import io.shardgate.core.runtime.CoordinatorRoute;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.TaskScope;
import io.shardgate.core.topology.GroupRoute;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a router subscribed to the elected coordinator. Every delay has jitter, so routers that start together, or lose
 * their coordinator together, spread their requests.
 */
public final class MapSubscription {
    private static final long MIN_BACKOFF_NANOS = MILLISECONDS.toNanos(100);
    private static final long MAX_STARTUP_BACKOFF_NANOS = MILLISECONDS.toNanos(800);
    private static final long MAX_BACKOFF_NANOS = MILLISECONDS.toNanos(3_200);
    private static final long KEEP_ALIVE_INTERVAL_NANOS = MILLISECONDS.toNanos(5_000);
    private static final long ANSWER_TIMEOUT_NANOS = MILLISECONDS.toNanos(1_000);

    private final Environment environment;
    private final TaskScope.RestartableTimer timer;
    private final CoordinatorRoute coordinatorRoute;
    private final RoutingTable routes;
    private final Runnable searchListener;
    /** The routes of terms that the published map has gone back from, until it reaches them again. */
    private final Map<Integer, GroupRoute> laterRoutesByGroupId = new TreeMap<>();

    private final Map<Integer, ObservedCommit> lastCommitsByGroupId = new TreeMap<>();

    private @Nullable Peer electedCoordinator;
    private boolean isAwaitingAnswer;
    private long backoffNanos = MIN_BACKOFF_NANOS;
    private long lastUpdateNanos;
    private long streamId;
    private long version;

    /** {@code searchListener} runs whenever the router asks all coordinators, because it knows no elected one. */
    public MapSubscription(
            Environment environment, List<String> coordinatorAddresses, RoutingTable routes, Runnable searchListener) {
        this.environment = environment;
        this.timer = new TaskScope(environment).createTimer(this::sendSubscription);
        this.coordinatorRoute =
                new CoordinatorRoute(environment, coordinatorAddresses, this::startSearch, this::handleDisconnect);
        this.routes = routes;
        this.searchListener = searchListener;
    }

    public CoordinatorRoute getCoordinatorRoute() {
        return coordinatorRoute;
    }

    /** Looks for the elected coordinator, and asks it for the updates after the last recorded one. */
    public void startSearch() {
        electedCoordinator = null;
        backoffNanos = MIN_BACKOFF_NANOS;
        setTimer(MIN_BACKOFF_NANOS);
    }

    /** Records an update of the router's own cluster. Returns false if an earlier update of its stream is missing. */
    public boolean recordUpdate(Peer sender, MapUpdate update) {
        coordinatorRoute.recordAnswer(sender);
        lastUpdateNanos = environment.getNanoTime();
        boolean isSameStream = update.streamId() == streamId;
        if (update.baseVersion() != 0 && (!isSameStream || update.baseVersion() > version)) {
            // An earlier update was lost. Repeating the subscription at the recorded version fetches it.
            if (electedCoordinator != null) {
                startSearch();
            }
            return false;
        }
        version = isSameStream ? Math.max(version, update.version()) : update.version();
        streamId = update.streamId();
        routes.setStreamId(streamId);
        if (isAwaitingAnswer || !sender.equals(electedCoordinator)) {
            electedCoordinator = sender;
            isAwaitingAnswer = false;
            setTimer(KEEP_ALIVE_INTERVAL_NANOS);
        }
        update.removedGroupIds().forEach(laterRoutesByGroupId::remove);
        update.groups().forEach(this::recordLaterRoute);
        return true;
    }

    private void recordLaterRoute(GroupRoute published) {
        laterRoutesByGroupId.computeIfPresent(
                published.groupId(), (_, later) -> later.term() > published.term() ? later : null);
        Group known = routes.findGroup(published.groupId());
        if (known != null
                && known.route.term() > published.term()
                && laterRoutesByGroupId.putIfAbsent(published.groupId(), known.route) == null) {
            setTimer(MIN_BACKOFF_NANOS);
        }
    }

    public boolean isSubscribed() {
        return electedCoordinator != null;
    }

    long getStreamId() {
        return streamId;
    }

    /** Drops {@code message} while no elected coordinator is known. */
    public void sendToCoordinator(Message message) {
        if (electedCoordinator != null && electedCoordinator.isWritable()) {
            electedCoordinator.sendMessage(message);
        }
    }

    /** Sends the next keep-alive now, unless the coordinator has just been heard, so that a failed link loses only the first alerts. */
    public void confirmSubscription() {
        if (electedCoordinator != null
                && !isAwaitingAnswer
                && environment.getNanoTime() - lastUpdateNanos > ANSWER_TIMEOUT_NANOS) {
            sendSubscription();
        }
    }

    public void handleDisconnect(Peer peer) {
        coordinatorRoute.handleDisconnect(peer);
        if (peer.equals(electedCoordinator)) {
            startSearch();
        }
    }

    /** Repeats {@code commit} until the group has another term, for coordinators that lose their metadata meanwhile. */
    void recordLastCommit(int groupId, ObservedCommit commit) {
        lastCommitsByGroupId.put(groupId, commit);
    }

    private void sendSubscription() {
        lastCommitsByGroupId.entrySet().removeIf(entry -> {
            Group group = routes.findGroup(entry.getKey());
            return group == null
                    || group.route.term() != entry.getValue().position().term();
        });
        MapSubscribe subscription = new MapSubscribe(
                streamId,
                version,
                routes.listChecksums(),
                environment.getMaxFormatLevel(),
                environment.getNodeId(),
                List.copyOf(laterRoutesByGroupId.values()),
                List.copyOf(lastCommitsByGroupId.values()));
        if (electedCoordinator != null && !isAwaitingAnswer) {
            isAwaitingAnswer = true;
            electedCoordinator.sendMessage(subscription);
            coordinatorRoute.sendProbesIfDue(false);
            setTimer(ANSWER_TIMEOUT_NANOS);
            return;
        }
        electedCoordinator = null;
        searchListener.run();
        for (Peer coordinator : coordinatorRoute.listPeers()) {
            if (coordinator.isWritable()) {
                coordinator.sendMessage(subscription);
            }
        }
        coordinatorRoute.sendProbesIfDue(true);
        backoffNanos = Math.min(backoffNanos * 2, version == 0 ? MAX_STARTUP_BACKOFF_NANOS : MAX_BACKOFF_NANOS);
        setTimer(backoffNanos);
    }

    private void setTimer(long meanDelayNanos) {
        timer.restartTimer(meanDelayNanos / 2 + environment.getRandom().nextLong(meanDelayNanos));
    }
}
