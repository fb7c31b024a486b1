package io.shardgate.peers;

import static io.shardgate.bench.driver.PlayerRecords.GOLD;
import static io.shardgate.bench.driver.PlayerRecords.PURCHASES;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.toSet;

import io.shardgate.bench.driver.Dataset;
import io.shardgate.bench.driver.Driver;
import io.shardgate.bench.driver.PlayerRecords;
import io.shardgate.bench.driver.Request;
import io.shardgate.bench.driver.Request.Answer;
import io.shardgate.bench.driver.Request.Purchase;
import io.shardgate.client.ClientSettings;
import io.valkey.Connection;
import io.valkey.DefaultJedisClientConfig;
import io.valkey.HostAndPort;
import io.valkey.Jedis;
import io.valkey.Transaction;
import io.valkey.exceptions.JedisException;
import io.valkey.exceptions.JedisRedirectionException;
import io.valkey.providers.ClusterConnectionProvider;
import io.valkey.util.KeyValue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.commons.pool2.impl.GenericObjectPoolConfig;

/**
 * Runs the workload on a Valkey cluster through unpipelined connections. Reads go to primaries, because a replica
 * cannot wait for a session's writes. A write is a function of {@code game.lua}, followed by {@code WAITAOF 1 1}.
 */
public final class ValkeyDriver extends BlockingDriver {
    private static final int DEFAULT_CONNECTION_COUNT = 256;

    /**
     * A replica reports its synced offset only when the primary asks, and its answer can precede the sync. Each
     * {@code WAITAOF} asks again, so a short timeout lowers the latency when writes are rare. It costs throughput at
     * saturation, so the default is no timeout; see journal/peers.md.
     */
    private static final int WAIT_TIMEOUT_MILLIS = Integer.getInteger("peers.wait-timeout-millis", 0);

    private final ClusterConnectionProvider provider;
    private final Duration callTimeout;

    public static final class ValkeyFactory implements Factory {
        @Override
        public String getName() {
            return "valkey";
        }

        @Override
        public Driver openDriver(ClientSettings settings, int connectionCount, Dataset dataset) {
            return new ValkeyDriver(
                    settings, connectionCount == 0 ? DEFAULT_CONNECTION_COUNT : connectionCount, dataset);
        }
    }

    private ValkeyDriver(ClientSettings settings, int connectionCount, Dataset dataset) {
        super(settings, connectionCount, dataset);
        if (dataset.hasRealPlayers()) {
            throw new IllegalArgumentException(
                    "--driver valkey does not support real players, which exceed its memory");
        }
        callTimeout = settings.getCallTimeout();
        GenericObjectPoolConfig<Connection> poolConfig = new GenericObjectPoolConfig<>();
        poolConfig.setMaxTotal(-1);
        poolConfig.setMaxIdle(connectionCount);
        poolConfig.setJmxEnabled(false);
        provider = new ClusterConnectionProvider(
                settings.getRouters().stream()
                        .map(address -> new HostAndPort(address.getHostString(), address.getPort()))
                        .collect(toSet()),
                DefaultJedisClientConfig.builder()
                        .timeoutMillis((int) callTimeout.toMillis())
                        .build(),
                poolConfig);
    }

    @Override
    public DriverSession createSession() {
        return request -> executor.submitRequest(request, () -> runAttempt(request));
    }

    @Override
    public void close() {
        provider.close();
    }

    private Answer runAttempt(Request request) {
        try (Jedis client = new Jedis(provider.getConnectionFromSlot(records.computeSlot(request.playerId)))) {
            return runRequest(client, request);
        } catch (JedisRedirectionException e) {
            // Follows the redirection without a backoff, as a cluster client does.
            provider.renewSlotCache();
            try (Jedis client = new Jedis(provider.getConnection(e.getTargetNode()))) {
                return runRequest(client, request);
            }
        } catch (JedisException e) {
            provider.renewSlotCache();
            throw e;
        }
    }

    private Answer runRequest(Jedis client, Request request) {
        int playerId = request.playerId;
        return switch (request.type) {
            case CREATE -> createPlayer(client, playerId);
            case PURCHASE -> purchaseItem(client, playerId, request.getPurchase());
            case READ_PROFILE -> records.checkProfile(playerId, client.hgetAll(createKey(playerId, "profile")));
            case READ_INVENTORY -> readInventory(client, playerId);
            case READ_PLAYER -> readPlayer(client, playerId);
            case READ_ITEM -> throw new IllegalArgumentException("small players have no items");
        };
    }

    private Answer createPlayer(Jedis client, int playerId) {
        List<String> arguments = new ArrayList<>(List.of(Integer.toString(records.getItemCount())));
        records.createProfile(playerId).forEach((name, value) -> arguments.addAll(List.of(name, value.toString())));
        Object createdCount = client.fcall("create_player", listKeys(playerId), arguments);
        waitUntilDurable(client);
        return createdCount.equals(1L) ? records.createInitialAnswer() : PlayerRecords.GUARD_FAILED;
    }

    private Answer purchaseItem(Jedis client, int playerId, Purchase purchase) {
        List<String> keys = new ArrayList<>(listKeys(playerId));
        keys.add(createKey(playerId, purchase.requestId()));
        List<String> arguments =
                List.of(Long.toString(purchase.price()), PlayerRecords.getItemName(purchase.itemIndex()));
        if (!(client.fcall("purchase_item", keys, arguments) instanceof String reply)) {
            return PlayerRecords.GUARD_FAILED;
        }
        waitUntilDurable(client);
        String[] counters = reply.split(" ", 2);
        return PlayerRecords.parseCounters(Map.of(PURCHASES, counters[0], GOLD, counters[1]), Request.NO_ITEM_TOTAL);
    }

    private Answer readInventory(Jedis client, int playerId) {
        List<?> values = (List<?>) client.fcall("read_inventory", listKeys(playerId), List.of());
        if (values.get(0) == null || values.get(1) == null) {
            return PlayerRecords.MISSING;
        }
        return records.checkInventory(
                Map.of(PURCHASES, values.get(0), GOLD, values.get(1)), values.subList(2, values.size()));
    }

    private Answer readPlayer(Jedis client, int playerId) {
        try (Transaction transaction = client.multi()) {
            var hashes = listKeys(playerId).stream().map(transaction::hgetAll).toList();
            transaction.exec();
            return records.checkPlayer(
                    playerId, hashes.get(0).get(), hashes.get(1).get(), Map.of());
        }
    }

    /** {@code WAITAOF} covers only the writes of its own connection. */
    private void waitUntilDurable(Jedis client) {
        long deadlineNanos = System.nanoTime() + callTimeout.toNanos();
        do {
            KeyValue<Long, Long> syncedCounts = client.waitAOF(1, 1, WAIT_TIMEOUT_MILLIS);
            if (syncedCounts.getKey() >= 1 && syncedCounts.getValue() >= 1) {
                return;
            }
        } while (System.nanoTime() - deadlineNanos < 0);
        throw new JedisException("WAITAOF 1 1 was not satisfied within callTimeout=" + callTimeout);
    }

    private List<String> listKeys(int playerId) {
        return List.of(createKey(playerId, "profile"), createKey(playerId, "inventory"));
    }

    private String createKey(int playerId, String suffix) {
        return new String(records.dataset().createKey(playerId, suffix), US_ASCII);
    }
}
