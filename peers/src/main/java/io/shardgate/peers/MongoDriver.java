package io.shardgate.peers;

import static com.mongodb.client.model.Filters.and;
import static com.mongodb.client.model.Filters.eq;
import static com.mongodb.client.model.Filters.exists;
import static com.mongodb.client.model.Filters.gte;
import static com.mongodb.client.model.Updates.combine;
import static com.mongodb.client.model.Updates.inc;
import static com.mongodb.client.model.Updates.set;
import static com.mongodb.client.model.Updates.unset;
import static io.shardgate.bench.driver.PlayerRecords.GOLD;
import static io.shardgate.bench.driver.PlayerRecords.PURCHASES;

import com.mongodb.ErrorCategory;
import com.mongodb.MongoClientSettings;
import com.mongodb.MongoException;
import com.mongodb.MongoWriteException;
import com.mongodb.ReadPreference;
import com.mongodb.ServerAddress;
import com.mongodb.WriteConcern;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.FindOneAndUpdateOptions;
import com.mongodb.client.model.Projections;
import com.mongodb.client.model.ReturnDocument;
import io.shardgate.bench.driver.Dataset;
import io.shardgate.bench.driver.Driver;
import io.shardgate.bench.driver.InventoryCheck;
import io.shardgate.bench.driver.Items;
import io.shardgate.bench.driver.Outcome;
import io.shardgate.bench.driver.PlayerRecords;
import io.shardgate.bench.driver.Request;
import io.shardgate.bench.driver.Request.Answer;
import io.shardgate.bench.driver.Request.Purchase;
import io.shardgate.client.ClientSettings;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;
import org.bson.Document;
import org.bson.conversions.Bson;
import org.jspecify.annotations.Nullable;

/**
 * Runs the workload on a MongoDB sharded cluster or replica set, with one document for each player. Retryable writes
 * cover only the official driver's own retry, so the workload needs {@code --resend-share 0}.
 */
public final class MongoDriver extends BlockingDriver {
    static final String DATABASE = "game";
    static final String COLLECTION = "players";

    private static final int DEFAULT_CONNECTION_COUNT = 128;
    private static final String INVENTORY = "inventory";
    private static final String ITEMS = "items";
    private static final String SAVE = "save";
    private static final FindOneAndUpdateOptions PURCHASE_OPTIONS = new FindOneAndUpdateOptions()
            .returnDocument(ReturnDocument.AFTER)
            .projection(Projections.include(GOLD, PURCHASES));

    private final MongoClient client;
    private final MongoCollection<Document> primaryPlayers;
    private final MongoCollection<Document> preferredPlayers;
    private final Set<String> unknownRequestIds = ConcurrentHashMap.newKeySet();

    public static final class MongoFactory implements Factory {
        @Override
        public String getName() {
            return "mongodb";
        }

        @Override
        public Driver openDriver(ClientSettings settings, int connectionCount, Dataset dataset) {
            return new MongoDriver(
                    settings, connectionCount == 0 ? DEFAULT_CONNECTION_COUNT : connectionCount, dataset);
        }
    }

    private MongoDriver(ClientSettings settings, int connectionCount, Dataset dataset) {
        super(settings, connectionCount, dataset);
        client = MongoClients.create(MongoClientSettings.builder()
                .applyToClusterSettings(cluster -> cluster.hosts(settings.getRouters().stream()
                        .map(address -> new ServerAddress(address.getHostString(), address.getPort()))
                        .toList()))
                .applyToConnectionPoolSettings(
                        pool -> pool.maxSize(connectionCount).maxConnecting(16))
                .writeConcern(WriteConcern.W2.withJournal(true))
                .retryWrites(true)
                .build());
        primaryPlayers = client.getDatabase(DATABASE).getCollection(COLLECTION);
        preferredPlayers = primaryPlayers.withReadPreference(
                ReadPreference.valueOf(System.getProperty("peers.read-preference", "primary")));
    }

    /** Returns the lowest {@code _id} of a slot. The shard key is {@code _id}, which is MongoDB's fastest lookup. */
    static String formatSlot(int slot) {
        return HexFormat.of().toHexDigits((short) slot);
    }

    @Override
    public DriverSession createSession() {
        return new CausalSession();
    }

    @Override
    public void close() {
        client.close();
    }

    private String createId(int playerId) {
        return formatSlot(records.computeSlot(playerId))
                + records.dataset().getParameters().name() + ":" + playerId;
    }

    private Answer createPlayer(ClientSession session, int playerId) {
        Document inventory = new Document();
        for (int index = 0; index < records.getItemCount(); index++) {
            inventory.put(PlayerRecords.getItemName(index), 0);
        }
        Document player = new Document("_id", createId(playerId));
        player.putAll(records.createProfile(playerId));
        player.put(INVENTORY, inventory);
        if (records.dataset().hasRealPlayers()) {
            player.put(SAVE, decodeText(records.dataset().getItems().createInitialValue(playerId, Items.SAVE_ID)));
            player.put(ITEMS, createInitialItems(playerId));
        }
        try {
            primaryPlayers.insertOne(session, player);
            return records.createInitialAnswer();
        } catch (MongoWriteException e) {
            if (e.getError().getCategory() == ErrorCategory.DUPLICATE_KEY) {
                return PlayerRecords.GUARD_FAILED;
            }
            throw e;
        }
    }

    private Answer purchaseItem(ClientSession session, int playerId, Purchase purchase) {
        if (unknownRequestIds.contains(purchase.requestId())) {
            // This code ends the resends with which the generator resolves unknown outcomes.
            return Answer.createWithoutState(Outcome.UNKNOWN, "REQIDEXPIRED MongoDB cannot deduplicate a resend");
        }
        Bson guard = and(eq(createId(playerId)), gte(GOLD, purchase.price()));
        Bson update = combine(
                inc(GOLD, -purchase.price()),
                inc(PURCHASES, 1L),
                inc(INVENTORY + "." + PlayerRecords.getItemName(purchase.itemIndex()), 1));
        long itemId = purchase.itemId();
        if (itemId != Items.NO_ID) {
            String value = decodeText(records.dataset().getItems().createValue(playerId, itemId, purchase.price()));
            update = combine(update, set(itemId == Items.SAVE_ID ? SAVE : createItemPath(itemId), value));
        }
        if (Items.isTrade(itemId)) {
            guard = and(guard, exists(createItemPath(itemId - Items.ID_STEP)));
            update = combine(update, unset(createItemPath(itemId - Items.ID_STEP)));
        }
        try {
            Document player = primaryPlayers.findOneAndUpdate(session, guard, update, PURCHASE_OPTIONS);
            return player == null
                    ? PlayerRecords.GUARD_FAILED
                    : PlayerRecords.parseCounters(player, Request.NO_ITEM_TOTAL);
        } catch (MongoException e) {
            unknownRequestIds.add(purchase.requestId());
            return Answer.createWithoutState(Outcome.UNKNOWN, e.getClass().getSimpleName() + " " + e.getMessage());
        }
    }

    private static String createItemPath(long itemId) {
        return ITEMS + "." + decodeText(Items.createName(itemId));
    }

    /** A small player is read whole, because a projection costs the servers more than sending its inventory. */
    private @Nullable Bson selectProjection(Request request) {
        if (!records.dataset().hasRealPlayers() || request.type == Request.RequestType.READ_PLAYER) {
            return null;
        }
        return request.type == Request.RequestType.READ_ITEM
                ? Projections.include(createItemPath(request.itemId))
                : Projections.exclude(ITEMS, SAVE);
    }

    private Answer checkRealPlayer(int playerId, Document profile, Document inventory, Document items) {
        byte[] savedGame = encodeValue(profile.remove(SAVE));
        InventoryCheck check = new InventoryCheck(records, playerId);
        for (Document fields : List.of(inventory, items)) {
            fields.forEach((name, value) -> check.addField(encodeValue(name), encodeValue(value)));
        }
        return check.createAnswer(records.checkProfile(playerId, profile), savedGame);
    }

    /** A missing value becomes a text that no check accepts. */
    private static byte[] encodeValue(@Nullable Object value) {
        return String.valueOf(value).getBytes(StandardCharsets.US_ASCII);
    }

    private Answer readPlayer(ClientSession session, Request request, boolean isPrimaryRequired) {
        Document player = (isPrimaryRequired ? primaryPlayers : preferredPlayers)
                .find(session, eq(createId(request.playerId)))
                .projection(selectProjection(request))
                .first();
        if (player == null) {
            return PlayerRecords.MISSING;
        }
        player.remove("_id");
        Document inventory = player.remove(INVENTORY) instanceof Document document ? document : new Document();
        Document items = player.remove(ITEMS) instanceof Document document ? document : new Document();
        return switch (request.type) {
            case READ_ITEM -> {
                byte[] value = encodeValue(items.get(decodeText(Items.createName(request.itemId))));
                yield records.dataset().getItems().checkItem(request.playerId, request.itemId, value);
            }
            case READ_PROFILE -> records.checkProfile(request.playerId, player);
            case READ_PLAYER ->
                records.dataset().hasRealPlayers()
                        ? checkRealPlayer(request.playerId, player, inventory, items)
                        : records.checkPlayer(request.playerId, player, inventory, Map.of());
            default -> records.checkInventory(player, inventory.values());
        };
    }

    /**
     * Holds the times of a causally consistent session. A {@link ClientSession} runs one operation at a time, so each
     * request takes a pooled one and advances it. As in Shardgate, the first use of a shard goes to its primary.
     */
    private final class CausalSession implements DriverSession {
        private final BitSet usedShardIds = new BitSet();
        private @Nullable BsonTimestamp operationTime;
        private @Nullable BsonDocument clusterTime;

        @Override
        public void submitRequest(Request request) {
            executor.submitRequest(request, () -> runAttempt(request));
        }

        private Answer runAttempt(Request request) {
            int shardId = records.dataset().computeShardId(request.playerId, getShardCount());
            try (ClientSession session = client.startSession()) {
                boolean isShardUsed = restoreTimes(session, shardId);
                Answer answer = switch (request.type) {
                    case CREATE -> createPlayer(session, request.playerId);
                    case PURCHASE -> purchaseItem(session, request.playerId, request.getPurchase());
                    case READ_PROFILE, READ_INVENTORY, READ_ITEM, READ_PLAYER ->
                        readPlayer(session, request, request.isFresh || !isShardUsed);
                };
                if (!answer.outcome().isError()) {
                    saveTimes(session, shardId);
                }
                return answer;
            }
        }

        /** Advances {@code session} to the saved times, and returns whether they cover the shard. */
        private synchronized boolean restoreTimes(ClientSession session, int shardId) {
            session.advanceOperationTime(operationTime);
            session.advanceClusterTime(clusterTime);
            return usedShardIds.get(shardId);
        }

        private synchronized void saveTimes(ClientSession session, int shardId) {
            // A concurrent request may have saved later times.
            restoreTimes(session, shardId);
            operationTime = session.getOperationTime();
            clusterTime = session.getClusterTime();
            usedShardIds.set(shardId);
        }
    }
}
