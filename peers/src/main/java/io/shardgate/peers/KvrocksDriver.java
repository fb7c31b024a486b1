package io.shardgate.peers;

import static io.shardgate.bench.driver.PlayerRecords.GOLD;
import static io.shardgate.bench.driver.PlayerRecords.PURCHASES;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.shardgate.bench.driver.Dataset;
import io.shardgate.bench.driver.Driver;
import io.shardgate.bench.driver.InventoryCheck;
import io.shardgate.bench.driver.Items;
import io.shardgate.bench.driver.PlayerRecords;
import io.shardgate.bench.driver.Request;
import io.shardgate.bench.driver.Request.Answer;
import io.shardgate.bench.driver.Request.Purchase;
import io.shardgate.client.ClientSettings;
import io.valkey.Jedis;
import io.valkey.JedisPool;
import io.valkey.Pipeline;
import io.valkey.Protocol;
import io.valkey.Response;
import io.valkey.exceptions.JedisException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.pool2.impl.GenericObjectPoolConfig;

/**
 * Runs real players on the primary of one Kvrocks group, with one round trip for each operation. A login is not atomic,
 * because {@code EXEC} would lock the whole server; that is correct as long as nobody writes to the player meanwhile.
 */
public final class KvrocksDriver extends BlockingDriver {
    private static final int DEFAULT_CONNECTION_COUNT = 512;
    private static final byte[] SAVE_FIELD = encodeText(PlayerRecords.SAVE_FIELD);
    private static final byte[] NO_FIELD = {};

    /** The replicas that must acknowledge a write: 1 as in Shardgate, or 0 for asynchronous replication. */
    private static final int WAIT_REPLICA_COUNT = Integer.getInteger("peers.wait-replicas", 1);

    private final JedisPool pool;
    private final Dataset dataset;
    private final Items items;
    private final byte[] purchaseDigest;

    public static final class KvrocksFactory implements Factory {
        @Override
        public String getName() {
            return "kvrocks";
        }

        @Override
        public Driver openDriver(ClientSettings settings, int connectionCount, Dataset dataset) throws IOException {
            return new KvrocksDriver(
                    settings, connectionCount == 0 ? DEFAULT_CONNECTION_COUNT : connectionCount, dataset);
        }
    }

    private KvrocksDriver(ClientSettings settings, int connectionCount, Dataset dataset) throws IOException {
        super(settings, connectionCount, dataset);
        if (!dataset.hasRealPlayers()) {
            throw new IllegalArgumentException("--driver kvrocks needs real players: pass --player-size");
        }
        this.dataset = dataset;
        items = dataset.getItems();
        GenericObjectPoolConfig<Jedis> poolConfig = new GenericObjectPoolConfig<>();
        poolConfig.setMaxTotal(-1);
        poolConfig.setMaxIdle(connectionCount);
        poolConfig.setJmxEnabled(false);
        InetSocketAddress primary = settings.getRouters().getFirst();
        int timeoutMillis = (int) settings.getCallTimeout().toMillis();
        pool = new JedisPool(poolConfig, primary.getHostString(), primary.getPort(), timeoutMillis);
        try (Jedis client = pool.getResource();
                InputStream script = requireNonNull(KvrocksDriver.class.getResourceAsStream("real_purchase.lua"))) {
            purchaseDigest = client.scriptLoad(script.readAllBytes());
        }
    }

    @Override
    public DriverSession createSession() {
        return request -> executor.submitRequest(request, () -> runAttempt(request));
    }

    @Override
    public void close() {
        pool.close();
    }

    private Answer runAttempt(Request request) {
        int playerId = request.playerId;
        try (Jedis client = pool.getResource()) {
            return switch (request.type) {
                case CREATE -> createPlayer(client, playerId);
                case PURCHASE -> purchaseItem(client, playerId, request.getPurchase());
                case READ_PROFILE -> records.checkProfile(playerId, client.hgetAll(createProfileKey(playerId)));
                case READ_ITEM ->
                    items.checkItem(
                            playerId,
                            request.itemId,
                            client.hget(dataset.createKey(playerId, "inventory"), Items.createName(request.itemId)));
                case READ_INVENTORY, READ_PLAYER -> readPlayer(client, playerId);
            };
        }
    }

    private Answer createPlayer(Jedis client, int playerId) {
        if (client.exists(createProfileKey(playerId))) {
            return PlayerRecords.GUARD_FAILED;
        }
        Map<String, String> profile = new LinkedHashMap<>();
        records.createProfile(playerId).forEach((name, value) -> profile.put(name, value.toString()));
        Map<String, String> inventory = new HashMap<>(createInitialItems(playerId));
        for (int index = 0; index < records.getItemCount(); index++) {
            inventory.put(PlayerRecords.getItemName(index), "0");
        }
        Pipeline pipeline = client.pipelined();
        List<Response<Long>> replies = List.of(
                pipeline.hset(decodeText(dataset.createKey(playerId, "inventory")), inventory),
                pipeline.hset(
                        dataset.createKey(playerId, "save"),
                        SAVE_FIELD,
                        items.createInitialValue(playerId, Items.SAVE_ID)),
                pipeline.hset(createProfileKey(playerId), profile));
        waitUntilReplicated(pipeline);
        // Reading a reply throws if it is an error.
        replies.forEach(Response::get);
        return records.createInitialAnswer();
    }

    private Answer purchaseItem(Jedis client, int playerId, Purchase purchase) {
        long itemId = purchase.itemId();
        List<byte[]> keys = Stream.of("profile", "inventory", "save", purchase.requestId())
                .map(suffix -> dataset.createKey(playerId, suffix))
                .toList();
        List<byte[]> arguments = List.of(
                encodeText(Long.toString(purchase.price())),
                encodeText(PlayerRecords.getItemName(purchase.itemIndex())),
                items.createValue(playerId, itemId, purchase.price()),
                itemId == Items.SAVE_ID ? NO_FIELD : Items.createName(itemId),
                Items.isTrade(itemId) ? Items.createName(itemId - Items.ID_STEP) : NO_FIELD);
        Pipeline pipeline = client.pipelined();
        Response<Object> response = pipeline.evalsha(purchaseDigest, keys, arguments);
        waitUntilReplicated(pipeline);
        if (!(response.get() instanceof byte[] reply)) {
            return PlayerRecords.GUARD_FAILED;
        }
        String[] counters = decodeText(reply).split(" ", 2);
        return PlayerRecords.parseCounters(Map.of(PURCHASES, counters[0], GOLD, counters[1]), Request.NO_ITEM_TOTAL);
    }

    private Answer readPlayer(Jedis client, int playerId) {
        Pipeline pipeline = client.pipelined();
        Response<Map<String, String>> profile = pipeline.hgetAll(createProfileKey(playerId));
        // The raw reply spares the client a map of thousands of items.
        Response<Object> inventory =
                pipeline.sendCommand(Protocol.Command.HGETALL, dataset.createKey(playerId, "inventory"));
        Response<byte[]> savedGame = pipeline.hget(dataset.createKey(playerId, "save"), SAVE_FIELD);
        pipeline.sync();
        InventoryCheck check = new InventoryCheck(records, playerId);
        List<?> pairs = (List<?>) inventory.get();
        for (int index = 0; index < pairs.size(); index += 2) {
            check.addField((byte[]) pairs.get(index), (byte[]) pairs.get(index + 1));
        }
        return check.createAnswer(records.checkProfile(playerId, profile.get()), savedGame.get());
    }

    /** Sends the pipeline. The {@code WAIT} of Kvrocks covers all earlier writes. */
    private static void waitUntilReplicated(Pipeline pipeline) {
        Response<Long> replicaCount = WAIT_REPLICA_COUNT == 0 ? null : pipeline.waitReplicas(WAIT_REPLICA_COUNT, 0);
        pipeline.sync();
        if (replicaCount != null && replicaCount.get() < WAIT_REPLICA_COUNT) {
            throw new JedisException("WAIT returned replicaCount=" + replicaCount.get());
        }
    }

    private String createProfileKey(int playerId) {
        return decodeText(dataset.createKey(playerId, "profile"));
    }

    private static byte[] encodeText(String text) {
        return text.getBytes(US_ASCII);
    }
}
