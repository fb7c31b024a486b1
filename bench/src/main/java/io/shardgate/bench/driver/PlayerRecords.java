package io.shardgate.bench.driver;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.shardgate.bench.driver.Request.Answer;
import io.shardgate.protocol.Slots;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Creates the content of players, and checks hashes that a driver has decoded into maps. */
public record PlayerRecords(Dataset dataset) {
    public static final String GOLD = "gold";
    public static final String PURCHASES = "purchases";
    public static final String SAVE_FIELD = "data";
    public static final Answer GUARD_FAILED = Answer.createWithoutState(Outcome.GUARD_FAILED, "");
    public static final Answer MISSING = Answer.createWithoutState(Outcome.MISSING, "MISSING no such player");

    static final String ITEM_PREFIX = "item:";

    private static final List<String> ATTRIBUTE_NAMES = IntStream.range(0, Dataset.ATTRIBUTE_COUNT)
            .mapToObj(index -> (char) ('A' + index) + "_x")
            .toList();

    public static String getItemName(int itemIndex) {
        return ITEM_PREFIX + itemIndex;
    }

    /** Returns the answer of a request that has created a player. */
    public Answer createInitialAnswer() {
        long valueChecksum = dataset.hasRealPlayers() ? 0 : ContentSummary.NO_SAVE;
        return Answer.createState(0, Dataset.INITIAL_GOLD, 0).withContent(new ContentSummary(0, valueChecksum));
    }

    public int getItemCount() {
        return dataset.getParameters().itemCount();
    }

    public int computeSlot(int playerId) {
        return Slots.computeSlot(dataset.createKey(playerId, ""));
    }

    /** The counters are {@link Long}s, and the attributes are strings. */
    public Map<String, Object> createProfile(int playerId) {
        Map<String, Object> profile = new LinkedHashMap<>();
        profile.put(GOLD, Dataset.INITIAL_GOLD);
        profile.put(PURCHASES, 0L);
        for (int index = 0; index < Dataset.ATTRIBUTE_COUNT; index++) {
            profile.put(ATTRIBUTE_NAMES.get(index), createAttribute(playerId, index));
        }
        return profile;
    }

    /** The counters may be numbers or decimal strings. */
    public Answer checkProfile(int playerId, Map<String, ?> profile) {
        if (profile.isEmpty()) {
            return MISSING;
        }
        if (profile.size() != Dataset.ATTRIBUTE_COUNT + 2) {
            return createCorruptAnswer("profile has unexpected fields=" + profile.keySet());
        }
        for (int index = 0; index < Dataset.ATTRIBUTE_COUNT; index++) {
            if (!createAttribute(playerId, index).equals(profile.get(ATTRIBUTE_NAMES.get(index)))) {
                return createCorruptAnswer("unexpected value of attribute index=" + index);
            }
        }
        return parseCounters(profile, Request.NO_ITEM_TOTAL);
    }

    public Answer checkInventory(Map<String, ?> counters, Collection<?> itemValues) {
        if (itemValues.size() != getItemCount()) {
            return createCorruptAnswer("inventory has itemCount=" + itemValues.size() + ", expected " + getItemCount());
        }
        long itemTotal = 0;
        for (Object value : itemValues) {
            if (!value.toString().matches("[0-9]{1,12}")) {
                return createCorruptAnswer("inventory has invalid value=" + value);
            }
            itemTotal += Long.parseLong(value.toString());
        }
        return parseCounters(counters, itemTotal);
    }

    /** Checks every field of a player's three hashes. Each character of the saved game stands for one byte. */
    public Answer checkPlayer(
            int playerId, Map<String, ?> profile, Map<String, ?> inventory, Map<String, String> save) {
        Answer answer = checkProfile(playerId, profile);
        if (answer.outcome() != Outcome.OK) {
            return answer;
        }
        String data = save.get(SAVE_FIELD);
        if (save.size() != (data == null ? 0 : 1)) {
            return createCorruptAnswer("saved game has unexpected fields=" + save.keySet());
        }
        long checksum = data == null ? ContentSummary.NO_SAVE : Dataset.computeChecksum(ISO_8859_1.encode(data));
        return checkCounters(answer, inventory, checksum);
    }

    /** Adds the total of the inventory's counters and the content summary to the checked {@code profile}. */
    Answer checkCounters(Answer profile, Map<String, ?> inventory, long valueChecksum) {
        Answer answer =
                checkInventory(Map.of(PURCHASES, profile.purchaseCount(), GOLD, profile.gold()), inventory.values());
        if (answer.outcome() != Outcome.OK) {
            return answer;
        }
        long residue = Dataset.INITIAL_GOLD - answer.gold();
        for (int index = 0; index < getItemCount(); index++) {
            Object count = inventory.get(getItemName(index));
            if (count == null) {
                return createCorruptAnswer("inventory lacks field=" + getItemName(index));
            }
            residue = Math.floorMod(residue - index * Long.parseLong(count.toString()), Dataset.PRICE_MODULUS);
        }
        return answer.withContent(new ContentSummary(residue, valueChecksum));
    }

    public static Answer parseCounters(Map<String, ?> fields, long itemTotal) {
        try {
            return Answer.createState(
                    Long.parseLong(String.valueOf(fields.get(PURCHASES))),
                    Long.parseLong(String.valueOf(fields.get(GOLD))),
                    itemTotal);
        } catch (NumberFormatException e) {
            return createCorruptAnswer("purchases=" + fields.get(PURCHASES) + " gold=" + fields.get(GOLD));
        }
    }

    private String createAttribute(int playerId, int index) {
        int offset = dataset.computeContentOffset(playerId, index);
        return new String(dataset.getContent(), offset, dataset.getAttributeBytes(), US_ASCII);
    }

    static Answer createCorruptAnswer(String reason) {
        return Answer.createWithoutState(Outcome.CORRUPT, "CORRUPT " + reason);
    }
}
