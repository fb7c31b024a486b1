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
import io.valkey.Pipeline;
import io.valkey.Response;
import io.valkey.exceptions.JedisException;
import io.valkey.exceptions.JedisRedirectionException;
import io.valkey.providers.ClusterConnectionProvider;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.commons.pool2.impl.GenericObjectPoolConfig;
import org.jspecify.annotations.Nullable;

/**
 * Runs the workload on a Valkey cluster. Reads go to primaries, because a replica cannot wait for a session's writes. A
 * write is a function of {@code game.lua}, followed by {@code WAITAOF 1 1}.
 */
public final class ValkeyDriver extends BlockingDriver {
    private static final int DEFAULT_CONNECTION_COUNT = 256;

    private final ClusterConnectionProvider provider;
    private final ValkeyPipelines pipelines;
    private final boolean isPipelined;

    /** Each connection has one request at a time. */
    public static final class ValkeyFactory implements Factory {
        @Override
        public String getName() {
            return "valkey";
        }

        @Override
        public Driver openDriver(ClientSettings settings, int connectionCount, Dataset dataset) {
            return new ValkeyDriver(
                    settings, connectionCount == 0 ? DEFAULT_CONNECTION_COUNT : connectionCount, dataset, false);
        }
    }

    /** Concurrent requests share a few connections to each node. {@code --connections} limits the requests in flight. */
    public static final class PipelinedFactory implements Factory {
        private static final int DEFAULT_IN_FLIGHT_COUNT = 16_384;

        @Override
        public String getName() {
            return "valkey-pipelined";
        }

        @Override
        public Driver openDriver(ClientSettings settings, int connectionCount, Dataset dataset) {
            return new ValkeyDriver(
                    settings, connectionCount == 0 ? DEFAULT_IN_FLIGHT_COUNT : connectionCount, dataset, true);
        }
    }

    private ValkeyDriver(ClientSettings settings, int connectionCount, Dataset dataset, boolean isPipelined) {
        super(settings, connectionCount, dataset);
        if (dataset.hasRealPlayers()) {
            throw new IllegalArgumentException(
                    "--driver valkey does not support real players, which exceed its memory");
        }
        this.isPipelined = isPipelined;
        Duration callTimeout = settings.getCallTimeout();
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
        pipelines = new ValkeyPipelines(provider, callTimeout);
    }

    @Override
    public DriverSession createSession() {
        return request -> executor.submitRequest(request, () -> runAttempt(request));
    }

    @Override
    public void close() {
        pipelines.close();
        provider.close();
    }

    private Answer runAttempt(Request request) {
        try {
            return runRequest(provider.getNode(records.computeSlot(request.playerId)), request);
        } catch (JedisRedirectionException e) {
            // Follows the redirection without a backoff, as a cluster client does.
            provider.renewSlotCache();
            return runRequest(e.getTargetNode(), request);
        } catch (JedisException e) {
            provider.renewSlotCache();
            throw e;
        }
    }

    private Answer runRequest(@Nullable HostAndPort node, Request request) {
        if (node == null) {
            throw new JedisException("no node serves the slot of playerId=" + request.playerId);
        }
        ValkeyPipelines.Command command = pipeline -> appendRequest(pipeline, request);
        return isPipelined
                ? pipelines.executeBatched(node, request.isWrite(), command)
                : pipelines.executeAlone(node, request.isWrite(), command);
    }

    private Supplier<Answer> appendRequest(Pipeline pipeline, Request request) {
        int playerId = request.playerId;
        return switch (request.type) {
            case CREATE -> createPlayer(pipeline, playerId);
            case PURCHASE -> purchaseItem(pipeline, playerId, request.getPurchase());
            case READ_PROFILE -> readProfile(pipeline, playerId);
            case READ_INVENTORY -> readInventory(pipeline, playerId);
            case READ_PLAYER -> readPlayer(pipeline, playerId);
            case READ_ITEM -> throw new IllegalArgumentException("small players have no items");
        };
    }

    private Supplier<Answer> createPlayer(Pipeline pipeline, int playerId) {
        List<String> arguments = new ArrayList<>(List.of(Integer.toString(records.getItemCount())));
        records.createProfile(playerId).forEach((name, value) -> arguments.addAll(List.of(name, value.toString())));
        Response<Object> createdCount = pipeline.fcall("create_player", listKeys(playerId), arguments);
        return () -> createdCount.get().equals(1L) ? records.createInitialAnswer() : PlayerRecords.GUARD_FAILED;
    }

    private Supplier<Answer> purchaseItem(Pipeline pipeline, int playerId, Purchase purchase) {
        List<String> keys = new ArrayList<>(listKeys(playerId));
        keys.add(createKey(playerId, purchase.requestId()));
        List<String> arguments =
                List.of(Long.toString(purchase.price()), PlayerRecords.getItemName(purchase.itemIndex()));
        Response<Object> response = pipeline.fcall("purchase_item", keys, arguments);
        return () -> {
            if (!(response.get() instanceof String reply)) {
                return PlayerRecords.GUARD_FAILED;
            }
            String[] counters = reply.split(" ", 2);
            return PlayerRecords.parseCounters(
                    Map.of(PURCHASES, counters[0], GOLD, counters[1]), Request.NO_ITEM_TOTAL);
        };
    }

    private Supplier<Answer> readProfile(Pipeline pipeline, int playerId) {
        Response<Map<String, String>> profile = pipeline.hgetAll(createKey(playerId, "profile"));
        return () -> records.checkProfile(playerId, profile.get());
    }

    private Supplier<Answer> readInventory(Pipeline pipeline, int playerId) {
        Response<Object> response = pipeline.fcall("read_inventory", listKeys(playerId), List.of());
        return () -> {
            List<?> values = (List<?>) response.get();
            if (values.get(0) == null || values.get(1) == null) {
                return PlayerRecords.MISSING;
            }
            return records.checkInventory(
                    Map.of(PURCHASES, values.get(0), GOLD, values.get(1)), values.subList(2, values.size()));
        };
    }

    private Supplier<Answer> readPlayer(Pipeline pipeline, int playerId) {
        Response<Object> response = pipeline.fcall("read_player", listKeys(playerId), List.of());
        return () -> {
            List<?> hashes = (List<?>) response.get();
            return records.checkPlayer(
                    playerId, convertToMap((List<?>) hashes.get(0)), convertToMap((List<?>) hashes.get(1)), Map.of());
        };
    }

    private static Map<String, Object> convertToMap(List<?> namesAndValues) {
        Map<String, Object> fields = new HashMap<>();
        for (int index = 0; index < namesAndValues.size(); index += 2) {
            fields.put((String) namesAndValues.get(index), namesAndValues.get(index + 1));
        }
        return fields;
    }

    private List<String> listKeys(int playerId) {
        return List.of(createKey(playerId, "profile"), createKey(playerId, "inventory"));
    }

    private String createKey(int playerId, String suffix) {
        return new String(records.dataset().createKey(playerId, suffix), US_ASCII);
    }
}
