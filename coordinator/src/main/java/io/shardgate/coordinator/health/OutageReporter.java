package io.shardgate.coordinator.health;

import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.coordinator.state.ReportedHealth;
import io.shardgate.coordinator.state.Shard;
import io.shardgate.core.message.MapMessage.OutageNotice;
import io.shardgate.core.runtime.Peer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** Tells the routers which shards need an operator or have not served for a long time, so that ordered commands stop waiting for them. */
public final class OutageReporter {
    private final CoordinatorContext context;
    private final ClusterState state;
    private final IntPredicate isShardContested;
    private final Set<Peer> routers = new LinkedHashSet<>();
    private final Map<Integer, Long> outageStartMillisByShardId = new HashMap<>();
    private long nextReportMillis;
    private boolean hasReportedOutage;

    public OutageReporter(CoordinatorContext context, ClusterState state, IntPredicate isShardContested) {
        this.isShardContested = isShardContested;
        this.context = context;
        this.state = state;
    }

    public void addRouter(Peer router, int maxFormatLevel) {
        if (maxFormatLevel >= OutageNotice.FORMAT_LEVEL) {
            routers.add(router);
        }
    }

    public void handleDisconnect(Peer peer) {
        routers.remove(peer);
    }

    public void reportIfDue() {
        long nowMillis = context.getMillis();
        if (nowMillis < nextReportMillis) {
            return;
        }
        nextReportMillis = nowMillis + OutageNotice.INTERVAL_MILLIS;
        List<Integer> shardIds = new ArrayList<>();
        Set<Integer> intactGroupIds = state.getGroups().values().stream()
                .filter(OutageReporter::isIntact)
                .map(group -> group.id)
                .collect(Collectors.toSet());
        for (Shard shard : state.getShards()) {
            boolean isOwnerIntact = intactGroupIds.contains(shard.getRoute().groupId());
            Group impairedOwner = isOwnerIntact
                    ? null
                    : state.getGroups().get(shard.getRoute().groupId());
            if (state.restore.isRunning()
                    || isShardContested.test(shard.id)
                    || (impairedOwner != null && isDisputed(shard, impairedOwner))) {
                shardIds.add(shard.id);
            } else if (isOwnerIntact ? shard.isActivated() : impairedOwner != null && isServed(shard, impairedOwner)) {
                outageStartMillisByShardId.remove(shard.id);
            } else if (nowMillis - outageStartMillisByShardId.computeIfAbsent(shard.id, _ -> nowMillis)
                    >= OutageNotice.MIN_OUTAGE_MILLIS) {
                shardIds.add(shard.id);
            }
        }
        if (hasReportedOutage || !shardIds.isEmpty()) {
            OutageNotice notice = new OutageNotice(state.getClusterId(), shardIds);
            routers.stream().filter(Peer::isWritable).forEach(router -> router.sendMessage(notice));
        }
        hasReportedOutage = !shardIds.isEmpty();
    }

    /** Returns whether {@code group} serves all of its activated shards, which then need no check of their own. */
    private static boolean isIntact(Group group) {
        return ReportedHealth.isCommitting(group)
                && group.listNodes(node ->
                                        node.isRunning() && node.getHeartbeat().storeHealth() == null)
                                .size()
                        == 3;
    }

    private static boolean isDisputed(Shard shard, Group owner) {
        Node primary = owner.findServingPrimary();
        return primary != null && primary.getStoreHealth().mismatchedShardIds().contains(shard.id);
    }

    /** A primary holds the writes of a shard that has fewer than two intact stores. */
    private static boolean isServed(Shard shard, Group owner) {
        return shard.isActivated()
                && ReportedHealth.isCommitting(owner)
                && owner.listNodes(node -> node.isRunning()
                                        && !node.getStoreHealth().isDamaged(shard.id))
                                .size()
                        >= 2;
    }
}
