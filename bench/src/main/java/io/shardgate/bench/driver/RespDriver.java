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

/** Behaves as a pooled stock Redis client: RESP2, one request at a time on each connection, and text tokens. */
public final class RespDriver implements Driver {
    private static final int DEFAULT_CONNECTION_COUNT = 256;

    private final EventLoopGroup eventLoops;
    private final List<RespConnectionPool> pools = new ArrayList<>();
    private final RetryCounts retryCounts = new RetryCounts();
    private final int shardCount;
    private final SessionToken.EntryVisitor entryListener;

    public static final class RespFactory implements Factory {
        @Override
        public String getName() {
            return "resp";
        }

        @Override
        public Driver openDriver(ClientSettings settings, int connectionCount, Dataset dataset) throws IOException {
            try (ShardgateClient client = MultiplexDriver.connectClient(settings)) {
                int count = connectionCount == 0 ? DEFAULT_CONNECTION_COUNT : connectionCount;
                return new RespDriver(
                        settings,
                        count,
                        new GameCommands(dataset),
                        MultiplexDriver.countShards(client, dataset),
                        (shardId, _) -> {
                            if (dataset.getKnownShards().isEnabled()) {
                                dataset.getKnownShards().addShard(client.getPools(), shardId);
                            }
                        });
            }
        }
    }

    private RespDriver(
            ClientSettings settings,
            int connectionCount,
            GameCommands commands,
            int shardCount,
            SessionToken.EntryVisitor entryListener) {
        this.entryListener = entryListener;
        this.shardCount = shardCount;
        int threadCount = settings.getThreadCount();
        eventLoops = new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory("bench-resp", true), NioIoHandler.newFactory());
        eventLoops.forEach(eventLoop -> pools.add(new RespConnectionPool(
                (EventLoop) eventLoop, settings, Math.ceilDiv(connectionCount, threadCount), commands, retryCounts)));
        pools.forEach(RespConnectionPool::startTimer);
    }

    @Override
    public DriverSession createSession() {
        TextToken token = new TextToken(entryListener);
        return request ->
                pools.get(ThreadLocalRandom.current().nextInt(pools.size())).submitRequest(request, token);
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
