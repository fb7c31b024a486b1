package io.shardgate.bench.driver;

import io.shardgate.bench.driver.Driver.DriverSession;
import io.shardgate.bench.driver.Request.Answer;
import io.shardgate.client.Callback;
import io.shardgate.client.ClientSettings;
import io.shardgate.client.Command;
import io.shardgate.client.OutcomeUnknownException;
import io.shardgate.client.ReplyDecoder;
import io.shardgate.client.Session;
import io.shardgate.client.ShardgateClient;
import io.shardgate.client.ShardgateException;
import io.shardgate.protocol.RespReplyParser;
import io.shardgate.protocol.command.PoolTable;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Uses the Java client library. By default each I/O thread connects to up to eight routers. */
public final class MultiplexDriver implements Driver {
    private static final int DEFAULT_CONNECTIONS_PER_THREAD = 8;

    private final ShardgateClient client;
    private final GameCommands commands;
    private final int shardCount;
    private final KnownShards knownShards;
    private volatile @Nullable PoolTable recordedPools;

    public static final class MultiplexFactory implements Factory {
        @Override
        public String getName() {
            return "multiplex";
        }

        @Override
        public Driver openDriver(ClientSettings settings, int connectionCount, Dataset dataset) throws IOException {
            settings.setConnectionsPerThread(
                    connectionCount == 0
                            ? DEFAULT_CONNECTIONS_PER_THREAD
                            : Math.ceilDiv(connectionCount, settings.getThreadCount()));
            ShardgateClient client = connectClient(settings);
            try {
                return new MultiplexDriver(client, dataset, countShards(client, dataset));
            } catch (IllegalArgumentException e) {
                client.close();
                throw e;
            }
        }
    }

    private MultiplexDriver(ShardgateClient client, Dataset dataset, int shardCount) {
        this.knownShards = dataset.getKnownShards();
        this.shardCount = shardCount;
        this.client = client;
        this.commands = new GameCommands(dataset);
    }

    static ShardgateClient connectClient(ClientSettings settings) throws IOException {
        try {
            return ShardgateClient.connectToCluster(settings);
        } catch (ShardgateException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    /** Returns the cluster's ID of the first shard of a named pool. */
    public static int fetchFirstShardId(ClientSettings settings, String poolName) throws IOException {
        try (ShardgateClient client = connectClient(settings)) {
            return getPool(client, poolName).firstShardId();
        }
    }

    static int countShards(ShardgateClient client, Dataset dataset) {
        String poolName = dataset.getParameters().extractPoolName();
        return poolName.isEmpty()
                ? client.getShardCount()
                : getPool(client, poolName).shardCount();
    }

    private static PoolTable.Pool getPool(ShardgateClient client, String poolName) {
        PoolTable.Pool pool = client.getPools().findPoolByName(poolName);
        if (pool == null) {
            throw new IllegalArgumentException("the cluster has no pool '" + poolName + "'");
        }
        return pool;
    }

    public ShardgateClient getClient() {
        return client;
    }

    @Override
    public DriverSession createSession() {
        Session session = client.createSession();
        return request -> {
            ReplyHandler handler = new ReplyHandler(request, this);
            Command<Answer> command = Command.createCommand(commands.createArguments(request), handler);
            if (request.type == Request.RequestType.PURCHASE) {
                command = command.withRequestId(request.getPurchase().requestId());
            }
            session.submitCommand(request.isFresh ? command.withFreshRead() : command, handler);
        };
    }

    @Override
    public int getShardCount() {
        return shardCount;
    }

    @Override
    public Map<String, Long> getRetryCounts() {
        return client.getRetryCounts();
    }

    @Override
    public void close() {
        client.close();
    }

    private void recordSplits() {
        PoolTable pools = client.getPools();
        if (!pools.equals(recordedPools)) {
            pools.listShardIds().forEach(shardId -> knownShards.addShard(pools, shardId));
            recordedPools = pools;
        }
    }

    private record ReplyHandler(Request request, MultiplexDriver driver)
            implements ReplyDecoder<Answer>, Callback<Answer> {
        @Override
        public Answer decodeReply(RespReplyParser reply) {
            if (driver.knownShards.isEnabled()) {
                driver.recordSplits();
            }
            return driver.commands.decodeAnswer(request, reply);
        }

        @Override
        public void handleResult(Answer answer) {
            request.completeRequest(answer);
        }

        @Override
        public void handleFailure(ShardgateException failure) {
            Outcome outcome = failure instanceof OutcomeUnknownException ? Outcome.UNKNOWN : Outcome.NOT_APPLIED;
            request.completeRequest(Answer.createWithoutState(outcome, String.valueOf(failure.getMessage())));
        }
    }
}
