package io.shardgate.bench.driver;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.shardgate.bench.driver.Request.Answer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks every byte of one read of a whole real player, whose fields may have any order. */
public final class InventoryCheck {
    private static final byte[] NAME_PREFIX = PlayerRecords.ITEM_PREFIX.getBytes(ISO_8859_1);
    private static final int MAX_ID_DIGIT_COUNT = 18;

    private final PlayerRecords records;
    private final Items items;
    private final int playerId;
    private final long[] itemIds;
    private final byte[] buffer;
    private final Map<String, String> counters = new HashMap<>();
    private final List<byte[]> namesAndValues = new ArrayList<>();
    private int itemCount;
    private long checksumTotal;
    private @Nullable String problem;

    public InventoryCheck(PlayerRecords records, int playerId) {
        this.records = records;
        this.playerId = playerId;
        items = records.dataset().getItems();
        itemIds = new long[items.countItems(playerId)];
        buffer = items.createBuffer(Items.getInitialId(0));
    }

    /** Keeps the arrays until the check has run. */
    public void addField(byte[] name, byte[] value) {
        namesAndValues.add(name);
        namesAndValues.add(value);
    }

    /** Returns an answer with a pending check of all added fields. {@code profile} is from the same read. */
    public Answer createAnswer(Answer profile, byte @Nullable [] savedGame) {
        return profile.outcome() == Outcome.OK
                ? profile.withPendingCheck(() -> checkPlayer(profile, savedGame))
                : profile;
    }

    private void checkField(byte[] name, byte[] value) {
        long itemId = parseItemId(name);
        int position = Items.getPosition(itemId);
        if (itemId < Items.ID_STEP) {
            if (counters.put(new String(name, ISO_8859_1), new String(value, ISO_8859_1)) != null) {
                problem = "inventory repeats field=" + new String(name, ISO_8859_1);
            }
        } else if (position >= itemIds.length || itemIds[position] != Items.NO_ID) {
            problem = "inventory has surplus itemId=" + itemId;
        } else {
            itemIds[position] = itemId;
            itemCount++;
            addValue(itemId, value, buffer);
        }
    }

    private Answer checkPlayer(Answer profile, byte @Nullable [] savedGame) {
        for (int index = 0; index < namesAndValues.size(); index += 2) {
            checkField(namesAndValues.get(index), namesAndValues.get(index + 1));
        }
        addValue(Items.SAVE_ID, savedGame, items.createBuffer(Items.SAVE_ID));
        if (problem == null && itemCount != itemIds.length) {
            problem = "inventory has itemCount=" + itemCount + ", expected " + itemIds.length;
        }
        return problem != null
                ? PlayerRecords.createCorruptAnswer(problem)
                : records.checkCounters(profile, counters, checksumTotal).withItemIds(itemIds);
    }

    private void addValue(long itemId, byte @Nullable [] value, byte[] valueBuffer) {
        long checksum = items.checkValue(playerId, itemId, value, valueBuffer);
        if (checksum == Items.INVALID_CHECKSUM) {
            problem = "missing or unexpected value of itemId=" + itemId;
        }
        checksumTotal += checksum;
    }

    /** Returns {@link Items#NO_ID} unless {@code name} is the prefix and a decimal without a leading zero. */
    private static long parseItemId(byte[] name) {
        int start = NAME_PREFIX.length;
        if (Arrays.mismatch(name, NAME_PREFIX) != start
                || name.length > start + MAX_ID_DIGIT_COUNT
                || name[start] == '0') {
            return Items.NO_ID;
        }
        long itemId = 0;
        for (int index = start; index < name.length; index++) {
            if (name[index] < '0' || name[index] > '9') {
                return Items.NO_ID;
            }
            itemId = 10 * itemId + name[index] - '0';
        }
        return itemId;
    }
}
