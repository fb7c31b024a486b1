package io.shardgate.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.shardgate.bench.MemoryDatabase.Defect;
import io.shardgate.bench.driver.Dataset;
import io.shardgate.bench.driver.InventoryCheck;
import io.shardgate.bench.driver.Items;
import io.shardgate.bench.driver.PlayerRecords;
import io.shardgate.bench.driver.Request.Answer;
import io.shardgate.bench.driver.Request.Purchase;
import java.util.HashMap;
import java.util.Map;

/** The counters, items and saved game of one real player in a {@link MemoryDatabase}. */
final class MemoryInventory {
    private final int playerId;
    private final Defect defect;
    private final long[] counters;
    private final Map<Long, byte[]> valuesById = new HashMap<>();

    MemoryInventory(Dataset dataset, int playerId, Defect defect) {
        this.playerId = playerId;
        this.defect = defect;
        counters = new long[dataset.getParameters().itemCount()];
        Items items = dataset.getItems();
        valuesById.put(Items.SAVE_ID, items.createInitialValue(playerId, Items.SAVE_ID));
        for (int position = 0; position < items.countItems(playerId); position++) {
            long itemId = Items.getInitialId(position);
            valuesById.put(itemId, items.createInitialValue(playerId, itemId));
        }
    }

    boolean isAllowed(Purchase purchase) {
        return !Items.isTrade(purchase.itemId()) || valuesById.containsKey(purchase.itemId() - Items.ID_STEP);
    }

    void applyPurchase(Dataset dataset, Purchase purchase) {
        long itemId = purchase.itemId();
        counters[purchase.itemIndex()]++;
        if (Items.isTrade(itemId) && defect != Defect.KEEPS_TRADED_ITEMS) {
            valuesById.remove(itemId - Items.ID_STEP);
        }
        if (Items.isTrade(itemId)
                || defect != (itemId == Items.SAVE_ID ? Defect.DROPS_SAVES : Defect.DROPS_OVERWRITES)) {
            valuesById.put(itemId, dataset.getItems().createValue(playerId, itemId, purchase.price()));
        }
    }

    Answer readItem(Dataset dataset, long itemId) {
        Items items = dataset.getItems();
        byte[] value = defect == Defect.READS_STALE_ITEMS
                ? items.createInitialValue(playerId, itemId)
                : valuesById.get(itemId);
        return items.checkItem(playerId, itemId, value);
    }

    Answer readPlayer(Dataset dataset, Answer profile) {
        InventoryCheck check = new InventoryCheck(new PlayerRecords(dataset), playerId);
        for (int index = 0; index < counters.length; index++) {
            check.addField(
                    Items.createName(index), Long.toString(counters[index]).getBytes(US_ASCII));
        }
        valuesById.forEach((itemId, value) -> {
            if (itemId != Items.SAVE_ID) {
                check.addField(Items.createName(itemId), value);
            }
        });
        return check.createAnswer(profile, valuesById.get(Items.SAVE_ID));
    }
}
