package io.shardgate.bench;

import io.shardgate.bench.driver.Dataset;
import io.shardgate.bench.driver.Driver;
import io.shardgate.bench.driver.Outcome;
import io.shardgate.bench.driver.Request;
import io.shardgate.bench.driver.Request.Answer;
import io.shardgate.bench.driver.Request.Purchase;
import io.shardgate.client.ClientSettings;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;

/** A database in memory with one selectable defect. Some of its purchases end as unknown or refused. */
public final class MemoryDatabase {
    static final Map<String, MemoryDatabase> DATABASES_BY_DATASET = new ConcurrentHashMap<>();

    private static final Answer INITIAL_STATE = Answer.createState(0, Dataset.INITIAL_GOLD, 0);

    private final Defect defect;
    private final Map<Integer, Answer> states = new HashMap<>();
    private final Map<Integer, Answer> previousStates = new HashMap<>();
    private final Map<String, Answer> repliesByRequestId = new HashMap<>();
    private final Map<Integer, MemoryInventory> inventories = new HashMap<>();
    private final SplittableRandom random = new SplittableRandom(1);

    enum Defect {
        NONE,
        DROPS_WRITES,
        FORGETS_REQUEST_IDS,
        IGNORES_TOKENS,
        IGNORES_FRESH,
        OMITS_ITEMS,
        DROPS_OVERWRITES,
        DROPS_SAVES,
        KEEPS_TRADED_ITEMS,
        READS_STALE_ITEMS
    }

    public static final class MemoryFactory implements Driver.Factory {
        @Override
        public String getName() {
            return "memory";
        }

        @Override
        public Driver openDriver(ClientSettings settings, int connectionCount, Dataset dataset) {
            return new MemoryDriver(
                    DATABASES_BY_DATASET.get(dataset.getParameters().name()), dataset);
        }
    }

    MemoryDatabase(Defect defect) {
        this.defect = defect;
    }

    synchronized void undoLastPurchases() {
        states.putAll(previousStates);
    }

    private record MemoryDriver(MemoryDatabase database, Dataset dataset) implements Driver {
        @Override
        public DriverSession createSession() {
            return request -> request.completeRequest(database.executeRequest(request, dataset));
        }

        @Override
        public int getShardCount() {
            return 4;
        }

        @Override
        public Map<String, Long> getRetryCounts() {
            return Map.of();
        }

        @Override
        public void close() {}
    }

    private synchronized Answer executeRequest(Request request, Dataset dataset) {
        Answer state = states.get(request.playerId);
        if (request.type == Request.RequestType.CREATE) {
            states.putIfAbsent(request.playerId, INITIAL_STATE);
            if (dataset.hasRealPlayers()) {
                inventories.computeIfAbsent(request.playerId, id -> new MemoryInventory(dataset, id, defect));
            }
            return state == null ? INITIAL_STATE : Answer.createWithoutState(Outcome.GUARD_FAILED, "");
        }
        if (state == null) {
            return Answer.createWithoutState(Outcome.MISSING, "");
        }
        if (request.type == Request.RequestType.PURCHASE) {
            int fault = random.nextInt(50);
            Answer reply = fault < 2 ? null : executePurchase(dataset, request.playerId, state, request.getPurchase());
            return switch (fault) {
                case 0 -> Answer.createWithoutState(Outcome.NOT_APPLIED, "TRYAGAIN injected");
                case 1, 2 -> Answer.createWithoutState(Outcome.UNKNOWN, "TIMEOUT injected");
                default -> reply;
            };
        }
        if (request.type == Request.RequestType.READ_ITEM) {
            return inventories.get(request.playerId).readItem(dataset, request.itemId);
        } else if (request.type == Request.RequestType.READ_PLAYER && dataset.hasRealPlayers()) {
            return inventories.get(request.playerId).readPlayer(dataset, state);
        }
        boolean isStale = defect == (request.isFresh ? Defect.IGNORES_FRESH : Defect.IGNORES_TOKENS);
        return isStale ? previousStates.getOrDefault(request.playerId, state) : state;
    }

    private Answer executePurchase(Dataset dataset, int playerId, Answer state, Purchase purchase) {
        Answer reply = defect == Defect.FORGETS_REQUEST_IDS ? null : repliesByRequestId.get(purchase.requestId());
        if (reply != null) {
            return reply;
        }
        MemoryInventory inventory = inventories.get(playerId);
        if (purchase.price() > state.gold() || (inventory != null && !inventory.isAllowed(purchase))) {
            reply = Answer.createWithoutState(Outcome.GUARD_FAILED, "");
        } else {
            long itemTotal = state.itemTotal() + (defect == Defect.OMITS_ITEMS ? 0 : 1);
            reply = Answer.createState(state.purchaseCount() + 1, state.gold() - purchase.price(), itemTotal);
            if (inventory != null) {
                inventory.applyPurchase(dataset, purchase);
            }
            previousStates.put(playerId, state);
            states.put(playerId, defect == Defect.DROPS_WRITES && random.nextInt(10) == 0 ? state : reply);
        }
        repliesByRequestId.put(purchase.requestId(), reply);
        return reply;
    }
}
