package io.shardgate.bench.driver;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.shardgate.bench.driver.Driver.DriverSession;
import io.shardgate.client.ClientSettings;
import io.shardgate.client.RetryCounts;
import io.shardgate.client.ShardgateClient;
import io.shardgate.protocol.SessionToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Speaks the protocol without the Java client, and so without its pacing of bulk reads and of retries. */
public final class RespDriver implements Driver {
    private final EventLoopGroup eventLoops;
    private final List<RespConnectionPool> pools = new ArrayList<>();
    private final RetryCounts retryCounts = new RetryCounts();
    private final int shardCount;
    private final Supplier<SessionProtocol> sessionFactory;

    /** Behaves as a pooled stock Redis client: RESP2, one request at a time on each connection, and text tokens. */
    public static final class RespFactory implements Factory {
        private static final int DEFAULT_CONNECTION_COUNT = 256;

        @Override
        public String getName() {
            return "resp";
        }

        @Override
        public Driver openDriver(ClientSettings settings, int connectionCount, Dataset dataset) throws IOException {
            try (ShardgateClient client = MultiplexDriver.connectClient(settings)) {
                int count = connectionCount == 0 ? DEFAULT_CONNECTION_COUNT : connectionCount;
                KnownShards knownShards = dataset.getKnownShards();
                SessionToken.EntryVisitor entryListener = (shardId, _) -> {
                    if (knownShards.isEnabled()) {
                        knownShards.addShard(client.getPools(), shardId);
                    }
                };
                int shardCount = MultiplexDriver.countShards(client, dataset);
                return new RespDriver(
                        settings,
                        count,
                        false,
                        new GameCommands(dataset),
                        shardCount,
                        () -> new TextToken(entryListener));
            }
        }
    }

    /** Behaves as the simplest library of a third party: {@code MULTIPLEX} without options. */
    public static final class PlainFactory implements Factory {
        private static final int DEFAULT_CONNECTION_COUNT = 8;

        @Override
        public String getName() {
            return "plain";
        }

        @Override
        public Driver openDriver(ClientSettings settings, int connectionCount, Dataset dataset) throws IOException {
            if (!dataset.getParameters().extractPoolName().isEmpty()) {
                throw new IllegalArgumentException("--driver plain and --pool exclude each other");
            }
            try (ShardgateClient client = MultiplexDriver.connectClient(settings)) {
                int count = connectionCount == 0 ? DEFAULT_CONNECTION_COUNT : connectionCount;
                int shardCount = client.getShardCount();
                return new RespDriver(
                        settings,
                        count,
                        true,
                        new GameCommands(dataset),
                        shardCount,
                        () -> new PlainEntries(playerId -> dataset.computeShardId(playerId, shardCount)));
            }
        }
    }

    private RespDriver(
            ClientSettings settings,
            int connectionCount,
            boolean isMultiplexed,
            GameCommands commands,
            int shardCount,
            Supplier<SessionProtocol> sessionFactory) {
        this.sessionFactory = sessionFactory;
        this.shardCount = shardCount;
        int threadCount = settings.getThreadCount();
        eventLoops = new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory("bench-resp", true), NioIoHandler.newFactory());
        eventLoops.forEach(eventLoop -> pools.add(new RespConnectionPool(
                (EventLoop) eventLoop,
                settings,
                Math.ceilDiv(connectionCount, threadCount),
                isMultiplexed,
                commands,
                retryCounts)));
        pools.forEach(RespConnectionPool::startTimer);
    }

    @Override
    public DriverSession createSession() {
        SessionProtocol session = sessionFactory.get();
        return request ->
                pools.get(ThreadLocalRandom.current().nextInt(pools.size())).submitRequest(request, session);
    }

    @Override
    public int getShardCount() {
        return shardCount;
    }

    @Override
    public Map<String, Long> getRetryCounts() {
        return retryCounts.getCounts();
    }

    @Override
    public void close() {
        eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
