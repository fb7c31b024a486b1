package io.shardgate.simulator;

import static io.shardgate.simulator.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.RouterHost;
import java.util.List;

/** An open loop of writes to one shard, through each router in turn. Every write must succeed. */
final class HotShardLoad {
    private static final int KEY_COUNT = 50;
    private static final int VALUE_LENGTH = 450;

    private final Scenario scenario;
    private final String keyPrefix;
    private final long intervalNanos;
    private int sentCount;
    private int replyCount;
    private long maxLatencyNanos;
    private boolean isStopped;

    /** Starts the load. */
    HotShardLoad(Scenario scenario, int shardId, int writesPerSecond) {
        this.scenario = scenario;
        this.keyPrefix = scenario.players.getShardPlayers(shardId).getFirst().getProfileKey() + ":hot:";
        this.intervalNanos = SECOND / writesPerSecond;
        sendWrite();
    }

    /** Waits for the remaining replies, and returns the latency of the slowest write in nanoseconds. */
    long stopLoad() {
        isStopped = true;
        scenario.runUntil(() -> replyCount == sentCount);
        return maxLatencyNanos;
    }

    private void sendWrite() {
        if (isStopped) {
            return;
        }
        long startNanos = scenario.context.scheduler().getNowNanos();
        List<RouterHost> routers = scenario.cluster.getRouters();
        String value = Character.toString('a' + sentCount % 23).repeat(VALUE_LENGTH);
        RouterConnection.sendSingleCommand(
                routers.get(sentCount % routers.size()),
                List.of("SET", keyPrefix + sentCount % KEY_COUNT, value),
                reply -> {
                    assertThat(reply.isError()).as("%s", reply).isFalse();
                    maxLatencyNanos = Math.max(
                            maxLatencyNanos, scenario.context.scheduler().getNowNanos() - startNanos);
                    replyCount++;
                });
        sentCount++;
        scenario.context.scheduler().scheduleAction(intervalNanos, this::sendWrite);
    }
}
