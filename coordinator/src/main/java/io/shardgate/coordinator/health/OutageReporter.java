package io.shardgate.coordinator.health;

import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Shard;
import io.shardgate.coordinator.state.ShardAvailability;
import io.shardgate.core.message.MapMessage.OutageNotice;
import io.shardgate.core.runtime.Peer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;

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

    public void addRouter(Peer router) {
        routers.add(router);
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
        Function<Shard, ShardAvailability> classifier = ShardAvailability.createClassifier(state, isShardContested);
        for (Shard shard : state.getShards()) {
            ShardAvailability availability = classifier.apply(shard);
            if (state.restore.isRunning() || availability == ShardAvailability.DISPUTED) {
                shardIds.add(shard.id);
            } else if (availability == ShardAvailability.WRITABLE || availability == ShardAvailability.OUT_OF_SPACE) {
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
}
