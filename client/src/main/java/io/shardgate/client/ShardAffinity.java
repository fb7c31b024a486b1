package io.shardgate.client;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Divides the routers, by their index in the configured list, and the shards into the same partitions. An I/O thread
 * has one connection in each partition.
 */
final class ShardAffinity {
    /** Above this, the calls of a hot shard or a slow router go to other routers. */
    private static final int MAX_PENDING_COUNT = 256;

    private final Map<InetSocketAddress, Integer> partitionsByRouter = new HashMap<>();
    private final @Nullable RouterConnection[] connectionsByPartition;

    ShardAffinity(ClientSettings settings) {
        List<InetSocketAddress> routers = settings.getRouters();
        connectionsByPartition = new RouterConnection[Math.min(settings.getConnectionsPerThread(), routers.size())];
        for (int index = 0; index < routers.size(); index++) {
            partitionsByRouter.putIfAbsent(routers.get(index), index % connectionsByPartition.length);
        }
    }

    /** Returns null if the partition of {@code shardId} has no connection that can take a call now. */
    @Nullable
    RouterConnection findConnection(int shardId) {
        RouterConnection connection = connectionsByPartition[Math.floorMod(shardId, connectionsByPartition.length)];
        return connection != null
                        && connection.canSendCall()
                        && !connection.isAvoided()
                        && connection.getPendingCount() < MAX_PENDING_COUNT
                ? connection
                : null;
    }

    boolean hasConnectionInPartitionOf(InetSocketAddress router) {
        return connectionsByPartition[getPartition(router)] != null;
    }

    void addConnection(RouterConnection connection) {
        connectionsByPartition[getPartition(connection.getAddress())] = connection;
    }

    void removeConnection(RouterConnection connection) {
        int partition = getPartition(connection.getAddress());
        if (connection.equals(connectionsByPartition[partition])) {
            connectionsByPartition[partition] = null;
        }
    }

    private int getPartition(InetSocketAddress router) {
        return partitionsByRouter.getOrDefault(router, 0);
    }
}
