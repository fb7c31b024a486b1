package io.shardgate.server.fleet;

import io.shardgate.core.message.MapMessage.MapSubscribe;
import io.shardgate.core.message.MapMessage.MapUpdate;
import io.shardgate.core.message.MapMessage.RouterHeartbeat;
import io.shardgate.core.message.Message;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.StateMachine;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.MapChecksums;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Sends the coordinators the messages of one event loop of a router. */
final class SyntheticRouterLoop implements StateMachine {
    private final Environment environment;
    private final List<String> coordinatorAddresses;
    private long streamId;
    private long version;
    private long tickCount;
    private final MapChecksums checksums = new MapChecksums();
    private final Map<Integer, GroupRoute> groupRoutes = new HashMap<>();
    private final BitSet knownShardIds = new BitSet();

    SyntheticRouterLoop(Environment environment, List<String> coordinatorAddresses) {
        this.environment = environment;
        this.coordinatorAddresses = coordinatorAddresses;
    }

    @Override
    public void handleStart() {
        environment.scheduleTask(TimeUnit.SECONDS.toNanos(1), this::handleStart);
        for (String address : coordinatorAddresses) {
            Peer coordinator = environment.getCoordinatorPeer(address);
            coordinator.sendMessage(new RouterHeartbeat(environment.getNodeId(), false, "", ""));
            if (tickCount % 5 == 0) {
                coordinator.sendMessage(new MapSubscribe(streamId, version, checksums.listChecksums()));
            }
        }
        tickCount++;
    }

    /** No shard moves or splits in the measurement. */
    @Override
    public void handleMessage(Peer sender, Message message) {
        if (message instanceof MapUpdate update) {
            streamId = update.streamId();
            version = update.version();
            update.groups()
                    .forEach(route ->
                            checksums.replaceGroup(route.groupId(), groupRoutes.put(route.groupId(), route), route));
            update.shards().stream()
                    .filter(route -> !knownShardIds.get(route.shardId()))
                    .forEach(route -> {
                        knownShardIds.set(route.shardId());
                        checksums.replaceShard(null, route);
                    });
        }
    }

    @Override
    public void handleDisconnect(Peer peer) {}
}
