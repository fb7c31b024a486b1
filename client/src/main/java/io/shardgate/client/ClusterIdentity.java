package io.shardgate.client;

import io.shardgate.protocol.MalformedReplyException;
import io.shardgate.protocol.RespReplyParser;
import io.shardgate.protocol.SessionSummaries;
import io.shardgate.protocol.ShardIds;
import io.shardgate.protocol.Slots;
import io.shardgate.protocol.command.CommandException;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.protocol.command.PoolTable;
import io.shardgate.protocol.command.UnknownPoolException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The cluster that the first router named. Sequences mean nothing on another, so its routers are refused. */
final class ClusterIdentity {
    static final int UNKNOWN_SHARD_ID = -1;

    final RequestIdClock requestIdClock = new RequestIdClock(System::currentTimeMillis);

    private volatile long clusterId;
    private volatile PoolTable pools = PoolTable.createInitial(0, 0);
    private volatile long startSummary = SessionSummaries.INITIAL;
    private String lastError = "no router replied";
    private boolean isPasswordRefused;
    private final Set<InetSocketAddress> failedRouters = new HashSet<>();

    long getClusterId() {
        return clusterId;
    }

    /** Returns the {@linkplain SessionSummaries summary} of a session that begins now. */
    long getStartSummary() {
        return startSummary;
    }

    synchronized void raiseStartSummary(long summary) {
        startSummary = Math.max(startSummary, summary);
    }

    PoolTable getPools() {
        return pools;
    }

    /** Returns {@link #UNKNOWN_SHARD_ID} unless the command is in one known pool. The router then names its pool or refuses it. */
    int findShardId(DataCommand command) {
        try {
            DataCommand first = getFirstStep(command);
            return pools.getShardId(pools.getPoolOfCommand(first), first.slot());
        } catch (UnknownPoolException | CommandException e) {
            return UNKNOWN_SHARD_ID;
        }
    }

    /** The entry of a transaction is that of its first key. */
    static DataCommand getFirstStep(DataCommand command) {
        return command.steps().isEmpty() ? command : command.steps().get(0);
    }

    /** Reads a router's list of named pools, and adopts the new ones. */
    synchronized void readPools(RespReplyParser reply) {
        int namedPoolCount = reply.readElementCount();
        for (int poolIndex = 1; poolIndex <= namedPoolCount; poolIndex++) {
            reply.readElementCount();
            String name = reply.readString();
            int shardCount = Math.toIntExact(reply.readInteger());
            if (poolIndex == pools.getPoolCount()) {
                pools = pools.withPool(name, shardCount);
            }
            PoolTable.Pool known = pools.getPool(poolIndex);
            if (!known.name().equals(name) || known.shardCount() != shardCount) {
                throw new IllegalStateException("a router has pool " + name + "=" + shardCount + ", expected " + known);
            }
        }
    }

    /** Splits are never forgotten. An entry under a smaller shard than the one that answered is still correct. */
    void learnShard(int shardId) {
        if (!ShardIds.isRoot(shardId) && !pools.isSplit(ShardIds.getParentId(shardId))) {
            synchronized (this) {
                pools = pools.withShards(List.of(shardId));
            }
        }
    }

    synchronized void checkRouter(InetSocketAddress router, long routerClusterId, long routerShardCount) {
        if (routerShardCount < 1 || routerShardCount > Slots.SLOT_COUNT) {
            throw new MalformedReplyException("MULTIPLEX returned invalid shardCount=" + routerShardCount);
        }
        if (pools.getRootCount() == 0) {
            clusterId = routerClusterId;
            pools = PoolTable.createInitial(routerClusterId, (int) routerShardCount);
            notifyAll();
        } else if (routerClusterId != clusterId) {
            throw new IllegalStateException("router " + router.getHostString() + " has clusterId=" + routerClusterId
                    + ", expected clusterId=" + clusterId);
        }
    }

    synchronized void recordConnectionError(InetSocketAddress router, String errorText) {
        failedRouters.add(router);
        notifyAll();
        if (!isPasswordRefused) {
            lastError = errorText;
            isPasswordRefused = errorText.startsWith("WRONGPASS") || errorText.startsWith("NOAUTH");
        }
    }

    /** Waits for the first handshake. During a rotation only some routers accept a password, so each of {@code routers} is tried. */
    synchronized void awaitRouter(List<InetSocketAddress> routers, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (pools.getRootCount() == 0) {
            long remainingNanos = deadlineNanos - System.nanoTime();
            if (isPasswordRefused && (remainingNanos <= 0 || failedRouters.containsAll(routers))) {
                throw new NotAppliedException(lastError).recordStackTrace();
            }
            if (remainingNanos <= 0) {
                throw new NotAppliedException(
                                ShardgateException.UNAVAILABLE + " no router accepted a connection within "
                                        + timeout.toMillis() + " ms; last error: " + lastError)
                        .recordStackTrace();
            }
            try {
                TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new NotAppliedException(ShardgateException.UNAVAILABLE + " interrupted while connecting")
                        .recordStackTrace();
            }
        }
    }
}
