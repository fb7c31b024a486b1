package io.shardgate.coordinator.state;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.core.message.MapMessage.MapSubscribe;
import io.shardgate.core.message.MapMessage.MapUpdate;
import io.shardgate.core.message.Message;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.MapChecksums;
import io.shardgate.core.topology.PoolCatalog;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.protocol.ClusterIds;
import io.shardgate.protocol.ShardIds;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.IntPredicate;

/**
 * Sends the shard map to subscribed routers: after an election the buckets in which a router's map differs, then batched
 * deltas. The cost of a delta is proportional to its changes, not to the map.
 */
public final class MapPublisher {
    private static final long MIN_INTERVAL_MILLIS = 5;
    /** The batch interval grows with the fleet, which caps deltas at 20,000 messages a second. */
    private static final int SUBSCRIBERS_PER_MILLISECOND = 20;
    /** Spreads the comparisons after an election over time, so that heartbeats are handled in between. */
    private static final int RESYNC_ROUTES_PER_BATCH = 50_000;

    private record Versioned<T>(long version, T value) {}

    private final CoordinatorContext context;
    private final CoalescedTask flushTask;
    private final CoalescedTask resyncTask;
    // Ordered by version, so that a delta reads only the end.
    private final LinkedHashMap<Integer, Versioned<ShardRoute>> shardRoutes = new LinkedHashMap<>();
    private final LinkedHashMap<Integer, Versioned<GroupRoute>> groupRoutes = new LinkedHashMap<>();
    private final LinkedHashMap<Integer, Versioned<Integer>> removals = new LinkedHashMap<>();
    private final Map<Peer, Long> sentVersions = new LinkedHashMap<>();
    private final MapChecksums checksums = new MapChecksums();
    /** The routers without a version of this stream, and their checksums. */
    private final LinkedHashMap<Peer, List<Integer>> resyncQueue = new LinkedHashMap<>();

    private final Map<Long, MapUpdate> updatesByBaseVersion = new HashMap<>();
    private Versioned<PoolCatalog> pools = new Versioned<>(0, PoolCatalog.EMPTY);
    private final long streamId;
    private long clusterId;
    private long version = 1;
    private long minRecoveryTimeMillis = MapUpdate.NO_RECOVERY_TIME_MILLIS;
    private long flushedAtMillis = CoordinatorContext.NEVER;

    public MapPublisher(CoordinatorContext context) {
        this.context = context;
        this.streamId = context.createRandomId();
        this.flushTask = context.createCoalescedTask(this::flushUpdates);
        this.resyncTask = context.createCoalescedTask(this::resyncRouters);
    }

    void publishClusterId(long newClusterId) {
        if (newClusterId != clusterId) {
            clusterId = newClusterId;
            advanceVersion();
            // Routes that were sent without a shard count are sent again.
            List.copyOf(sentVersions.keySet()).forEach(router -> enqueueResync(router, List.of()));
        }
    }

    void publishPools(PoolCatalog catalog) {
        int formerCount = pools.value().pools().size();
        if (catalog.pools().size() != formerCount) {
            pools = new Versioned<>(advanceVersion(), catalog.withoutProposal());
            // Routers have ignored the routes of the shards that they did not know.
            catalog.pools().stream()
                    .skip(formerCount)
                    .findFirst()
                    .ifPresent(firstNewPool -> List.copyOf(shardRoutes.values()).stream()
                            .map(Versioned::value)
                            .filter(route -> ShardIds.getRootId(route.shardId()) >= firstNewPool.firstShardId())
                            .forEach(this::publishShard));
        }
    }

    void publishMinRecoveryTime(long timeMillis) {
        minRecoveryTimeMillis = timeMillis;
        advanceVersion();
    }

    void publishShard(ShardRoute route) {
        Versioned<ShardRoute> replaced = shardRoutes.putLast(route.shardId(), new Versioned<>(advanceVersion(), route));
        checksums.replaceShard(replaced == null ? null : replaced.value(), route);
    }

    void publishGroup(GroupRoute route) {
        Versioned<GroupRoute> replaced = groupRoutes.putLast(route.groupId(), new Versioned<>(advanceVersion(), route));
        checksums.replaceGroup(route.groupId(), replaced == null ? null : replaced.value(), route);
    }

    void publishRemoval(int groupId) {
        Versioned<GroupRoute> removed = groupRoutes.remove(groupId);
        checksums.replaceGroup(groupId, removed == null ? null : removed.value(), null);
        removals.putLast(groupId, new Versioned<>(advanceVersion(), groupId));
    }

    public void handleSubscribe(Peer router, MapSubscribe request) {
        // A router with every update may still have taken routes from a deposed coordinator that answered first.
        boolean hasOtherRoutes = request.version() == version
                && !checksums.findDifferentBuckets(request.checksums()).isEmpty();

        if (request.streamId() != streamId || request.version() <= 0 || request.version() > version || hasOtherRoutes) {
            enqueueResync(router, request.checksums());
        } else if (!resyncQueue.containsKey(router)) {
            sendDelta(router, request.version());
        }
    }

    public void handleDisconnect(Peer peer) {
        sentVersions.remove(peer);
        resyncQueue.remove(peer);
    }

    public void sendToSubscribers(Message message) {
        sentVersions.keySet().stream().filter(Peer::isWritable).forEach(router -> router.sendMessage(message));
    }

    public void sendToRandomSubscriber(Message message) {
        List<Peer> routers =
                sentVersions.keySet().stream().filter(Peer::isWritable).toList();
        if (!routers.isEmpty()) {
            routers.get(Math.floorMod(context.createRandomId(), routers.size())).sendMessage(message);
        }
    }

    public int getSubscriberCount() {
        return sentVersions.size() + resyncQueue.size();
    }

    private long advanceVersion() {
        updatesByBaseVersion.clear();
        long intervalMillis = Math.max(MIN_INTERVAL_MILLIS, sentVersions.size() / SUBSCRIBERS_PER_MILLISECOND);
        flushTask.scheduleRun(
                MILLISECONDS.toNanos(Math.max(0, flushedAtMillis + intervalMillis - context.getMillis())));
        return ++version;
    }

    private void flushUpdates() {
        flushedAtMillis = context.getMillis();
        for (Peer router : List.copyOf(sentVersions.keySet())) {
            long sentVersion = sentVersions.getOrDefault(router, version);
            if (sentVersion < version) {
                sendDelta(router, sentVersion);
            }
        }
    }

    private void enqueueResync(Peer router, List<Integer> routerChecksums) {
        sentVersions.remove(router);
        resyncQueue.put(router, routerChecksums);
        resyncTask.deferRun();
    }

    private void resyncRouters() {
        int routeCount = 0;
        while (!resyncQueue.isEmpty() && routeCount < RESYNC_ROUTES_PER_BATCH) {
            Map.Entry<Peer, List<Integer>> subscriber = resyncQueue.pollFirstEntry();
            BitSet bucketIndexes = checksums.findDifferentBuckets(subscriber.getValue());
            sendUpdate(subscriber.getKey(), createUpdate(0, id -> bucketIndexes.get(MapChecksums.getBucketIndex(id))));
            routeCount += 1 + shardRoutes.size() + groupRoutes.size();
        }
        if (!resyncQueue.isEmpty()) {
            resyncTask.scheduleRun(MILLISECONDS.toNanos(MIN_INTERVAL_MILLIS));
        }
    }

    private void sendDelta(Peer router, long baseVersion) {
        sendUpdate(
                router, updatesByBaseVersion.computeIfAbsent(baseVersion, _ -> createUpdate(baseVersion, _ -> true)));
    }

    /** A router that does not read its connection is skipped; its next subscription brings it up to date. */
    private void sendUpdate(Peer router, MapUpdate update) {
        if (!router.isWritable()) {
            return;
        }
        sentVersions.put(router, version);
        context.metrics.publishedRoutes.accept(
                (long) update.shards().size() + update.groups().size());
        router.sendMessage(update);
    }

    private MapUpdate createUpdate(long baseVersion, IntPredicate isIdIncluded) {
        return new MapUpdate(
                clusterId,
                ClusterIds.getDefaultShardCount(clusterId),
                streamId,
                baseVersion,
                version,
                clusterId == 0 ? List.of() : listChanges(shardRoutes, baseVersion, isIdIncluded),
                listChanges(groupRoutes, baseVersion, isIdIncluded),
                listChanges(removals, baseVersion, isIdIncluded),
                pools.version() > baseVersion ? pools.value() : PoolCatalog.EMPTY,
                minRecoveryTimeMillis);
    }

    private static <T> List<T> listChanges(
            SequencedMap<Integer, Versioned<T>> entries, long baseVersion, IntPredicate isIdIncluded) {
        return entries.reversed().entrySet().stream()
                .takeWhile(entry -> entry.getValue().version() > baseVersion)
                .filter(entry -> isIdIncluded.test(entry.getKey()))
                .map(entry -> entry.getValue().value())
                .toList();
    }
}
