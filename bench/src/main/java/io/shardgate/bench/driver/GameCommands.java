package io.shardgate.bench.driver;

import static io.shardgate.bench.driver.PlayerRecords.createCorruptAnswer;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.shardgate.bench.driver.Request.Answer;
import io.shardgate.bench.driver.Request.Purchase;
import io.shardgate.protocol.MalformedReplyException;
import io.shardgate.protocol.RespReplyParser;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Translates requests to Shardgate commands, and checks their replies without copying them. Thread-safe. */
public final class GameCommands {
    private static final byte[] TXN = encodeText("TXN");
    private static final byte[] REQUIRE = encodeText("REQUIRE");
    private static final byte[] MISSING = encodeText("MISSING");
    private static final byte[] GE = encodeText("GE");
    private static final byte[] HSET = encodeText("HSET");
    private static final byte[] EXISTS = encodeText("EXISTS");
    private static final byte[] HGET = encodeText("HGET");
    private static final byte[] HDEL = encodeText("HDEL");
    private static final byte[] HINCRBY = encodeText("HINCRBY");
    private static final byte[] HGETALL = encodeText("HGETALL");
    private static final byte[] HMGET = encodeText("HMGET");
    private static final byte[] HVALS = encodeText("HVALS");
    private static final byte[] GOLD = encodeText(PlayerRecords.GOLD);
    private static final byte[] PURCHASES = encodeText(PlayerRecords.PURCHASES);
    private static final byte[] DATA = encodeText(PlayerRecords.SAVE_FIELD);
    private static final byte[] ZERO = encodeNumber(0);
    private static final byte[] ONE = encodeNumber(1);
    private static final byte[] TWO = encodeNumber(2);
    private static final byte[] THREE = encodeNumber(3);
    private static final byte[] FOUR = encodeNumber(4);
    private static final byte[] FIVE = encodeNumber(5);

    private static final int GOLD_INDEX = Dataset.ATTRIBUTE_COUNT;
    private static final int PURCHASES_INDEX = GOLD_INDEX + 1;
    private static final int PROFILE_FIELD_COUNT = PURCHASES_INDEX + 1;

    private final PlayerRecords records;
    private final Dataset dataset;
    private final byte[][] profileFields = new byte[PROFILE_FIELD_COUNT][];
    private final byte[][] itemFields;

    public GameCommands(Dataset dataset) {
        this.dataset = dataset;
        records = new PlayerRecords(dataset);
        Arrays.setAll(profileFields, index -> encodeText((char) ('A' + index) + "_x"));
        profileFields[GOLD_INDEX] = GOLD;
        profileFields[PURCHASES_INDEX] = PURCHASES;
        itemFields = new byte[dataset.getParameters().itemCount()][];
        Arrays.setAll(itemFields, index -> encodeText(PlayerRecords.getItemName(index)));
    }

    /** Returns the command's arguments, starting with its name. */
    public byte[][] createArguments(Request request) {
        if (request.arguments == null) {
            request.arguments = buildArguments(request);
        }
        return request.arguments;
    }

    private byte[][] buildArguments(Request request) {
        if (request.type == Request.RequestType.READ_ITEM) {
            return new byte[][] {
                HGET, dataset.createKey(request.playerId, "inventory"), Items.createName(request.itemId)
            };
        }
        byte[] profile = dataset.createKey(request.playerId, "profile");
        if (request.type == Request.RequestType.READ_PROFILE) {
            return new byte[][] {HGETALL, profile};
        }
        byte[] inventory = dataset.createKey(request.playerId, "inventory");
        return switch (request.type) {
            case CREATE -> createPlayerArguments(request.playerId, profile, inventory);
            case PURCHASE -> createPurchaseArguments(request, profile, inventory);
            case READ_PLAYER ->
                new byte[][] {
                    TXN,
                    TWO,
                    HGETALL,
                    profile,
                    TWO,
                    HGETALL,
                    inventory,
                    TWO,
                    HGETALL,
                    dataset.createKey(request.playerId, "save")
                };
            default -> new byte[][] {TXN, FOUR, HMGET, profile, PURCHASES, GOLD, TWO, HVALS, inventory};
        };
    }

    /** Decodes a RESP2 or RESP3 reply that is not an error. */
    public Answer decodeAnswer(Request request, RespReplyParser reply) {
        try {
            if (request.type == Request.RequestType.READ_PROFILE) {
                return decodeProfile(request.playerId, reply);
            } else if (request.type == Request.RequestType.READ_ITEM) {
                return dataset.getItems().checkItem(request.playerId, request.itemId, reply.readBytes());
            }
            reply.readElementCount();
            if (reply.readInteger() == 0) {
                return PlayerRecords.GUARD_FAILED;
            }
            reply.readElementCount();
            return switch (request.type) {
                case CREATE -> records.createInitialAnswer();
                case READ_PLAYER ->
                    dataset.hasRealPlayers()
                            ? decodeRealPlayer(request.playerId, reply)
                            : records.checkPlayer(
                                    request.playerId, readFields(reply), readFields(reply), readFields(reply));
                case PURCHASE -> decodePurchase(reply);
                default -> decodeInventory(reply);
            };
        } catch (MalformedReplyException e) {
            return createCorruptAnswer(e.toString());
        }
    }

    private byte[][] createPlayerArguments(int playerId, byte[] profile, byte[] inventory) {
        List<byte[]> arguments = new ArrayList<>(List.of(TXN, FOUR, REQUIRE, profile, GOLD, MISSING));
        arguments.addAll(List.of(encodeNumber(2 + 2 * PROFILE_FIELD_COUNT), HSET, profile));
        arguments.addAll(List.of(GOLD, encodeNumber(Dataset.INITIAL_GOLD), PURCHASES, ZERO));
        for (int index = 0; index < Dataset.ATTRIBUTE_COUNT; index++) {
            arguments.add(profileFields[index]);
            arguments.add(copyContent(playerId, index, dataset.getAttributeBytes()));
        }
        Items items = dataset.getItems();
        int itemCount = dataset.hasRealPlayers() ? items.countItems(playerId) : 0;
        arguments.addAll(List.of(encodeNumber(2 + 2L * (itemFields.length + itemCount)), HSET, inventory));
        for (byte[] itemField : itemFields) {
            arguments.add(itemField);
            arguments.add(ZERO);
        }
        for (int position = 0; position < itemCount; position++) {
            arguments.add(Items.createName(Items.getInitialId(position)));
            arguments.add(items.createInitialValue(playerId, Items.getInitialId(position)));
        }
        if (dataset.hasRealPlayers()) {
            Collections.addAll(arguments, createSaveStep(playerId, items.createInitialValue(playerId, Items.SAVE_ID)));
        }
        return arguments.toArray(byte[][]::new);
    }

    private byte[][] createPurchaseArguments(Request request, byte[] profile, byte[] inventory) {
        Purchase purchase = request.getPurchase();
        byte[][][] steps = {
            {FIVE, REQUIRE, profile, GOLD, GE, encodeNumber(purchase.price())},
            {FOUR, HINCRBY, profile, GOLD, encodeNumber(-purchase.price())},
            {FOUR, HINCRBY, profile, PURCHASES, ONE},
            {FOUR, HINCRBY, inventory, itemFields[purchase.itemIndex()], ONE},
            createValueSteps(request, inventory)
        };
        int argumentCount = 1;
        for (byte[][] step : steps) {
            argumentCount += step.length;
        }
        byte[][] arguments = new byte[argumentCount][];
        arguments[0] = TXN;
        int offset = 1;
        for (byte[][] step : steps) {
            System.arraycopy(step, 0, arguments, offset, step.length);
            offset += step.length;
        }
        return arguments;
    }

    /** Returns the steps of a purchase that write its item or its saved game. */
    private byte[][] createValueSteps(Request request, byte[] inventory) {
        long price = request.getPurchase().price();
        if (request.itemId == Items.NO_ID) {
            int saveBytes = dataset.getParameters().saveBytes();
            return saveBytes == 0 || dataset.hasRealPlayers()
                    ? new byte[0][]
                    : createSaveStep(request.playerId, copyContent(request.playerId, price, saveBytes));
        }
        byte[] value = dataset.getItems().createValue(request.playerId, request.itemId, price);
        if (request.itemId == Items.SAVE_ID) {
            return createSaveStep(request.playerId, value);
        }
        byte[] name = Items.createName(request.itemId);
        if (!Items.isTrade(request.itemId)) {
            return new byte[][] {FOUR, HSET, inventory, name, value};
        }
        byte[] oldName = Items.createName(request.itemId - Items.ID_STEP);
        return new byte[][] {
            FOUR, REQUIRE, inventory, oldName, EXISTS, THREE, HDEL, inventory, oldName, FOUR, HSET, inventory, name,
            value
        };
    }

    private byte[][] createSaveStep(int playerId, byte[] savedGame) {
        return new byte[][] {FOUR, HSET, dataset.createKey(playerId, "save"), DATA, savedGame};
    }

    /** Decodes the three hashes of a real player. */
    private Answer decodeRealPlayer(int playerId, RespReplyParser reply) {
        Answer profile = decodeProfile(playerId, reply);
        if (profile.outcome() != Outcome.OK) {
            return profile;
        }
        InventoryCheck check = new InventoryCheck(records, playerId);
        for (int remainingCount = reply.readElementCount() / 2; remainingCount > 0; remainingCount--) {
            byte[] name = reply.readBytes();
            byte[] value = reply.readBytes();
            if (name == null || value == null) {
                return createCorruptAnswer("inventory has a null name or value");
            }
            check.addField(name, value);
        }
        boolean hasSave = reply.readElementCount() == 2 && reply.compareBytes(DATA, 0, DATA.length);
        return check.createAnswer(profile, hasSave ? reply.readBytes() : null);
    }

    private Answer decodeProfile(int playerId, RespReplyParser reply) {
        int fieldCount = reply.readElementCount() / 2;
        if (fieldCount == 0) {
            return PlayerRecords.MISSING;
        }
        long gold = 0;
        long purchaseCount = 0;
        int seenFields = 0;
        for (int remainingCount = fieldCount; remainingCount > 0; remainingCount--) {
            int index = reply.matchBytes(profileFields);
            if (index == GOLD_INDEX) {
                gold = reply.readInteger();
            } else if (index == PURCHASES_INDEX) {
                purchaseCount = reply.readInteger();
            } else if (index < 0
                    || !reply.compareBytes(
                            dataset.getContent(),
                            dataset.computeContentOffset(playerId, index),
                            dataset.getAttributeBytes())) {
                return createCorruptAnswer("unexpected name or value of attribute index=" + index);
            }
            seenFields |= 1 << index;
        }
        return fieldCount == PROFILE_FIELD_COUNT && Integer.bitCount(seenFields) == PROFILE_FIELD_COUNT
                ? Answer.createState(purchaseCount, gold, Request.NO_ITEM_TOTAL)
                : createCorruptAnswer("profile has " + Integer.bitCount(seenFields) + " distinct of " + fieldCount
                        + " fields, expected " + PROFILE_FIELD_COUNT);
    }

    private static Map<String, String> readFields(RespReplyParser reply) {
        Map<String, String> fields = new HashMap<>();
        for (int remainingCount = reply.readElementCount() / 2; remainingCount > 0; remainingCount--) {
            String name = readText(reply);
            // A repeated field gets a value that no check accepts.
            fields.merge(name, readText(reply), (_, _) -> "repeated field");
        }
        return fields;
    }

    private static String readText(RespReplyParser reply) {
        byte[] bytes = reply.readBytes();
        return bytes == null ? "nil" : new String(bytes, ISO_8859_1);
    }

    private static Answer decodePurchase(RespReplyParser reply) {
        reply.skipValue();
        long gold = reply.readInteger();
        return Answer.createState(reply.readInteger(), gold, Request.NO_ITEM_TOTAL);
    }

    private Answer decodeInventory(RespReplyParser reply) {
        reply.readElementCount();
        if (reply.isNull()) {
            return PlayerRecords.MISSING;
        }
        long purchaseCount = reply.readInteger();
        long gold = reply.readInteger();
        int itemCount = reply.readElementCount();
        if (itemCount != itemFields.length) {
            return createCorruptAnswer("inventory has itemCount=" + itemCount + ", expected " + itemFields.length);
        }
        long itemTotal = 0;
        for (int index = 0; index < itemCount; index++) {
            itemTotal += reply.readInteger();
        }
        return itemTotal < 0
                ? createCorruptAnswer("inventory has negative itemTotal=" + itemTotal)
                : Answer.createState(purchaseCount, gold, itemTotal);
    }

    private byte[] copyContent(int playerId, long index, int length) {
        int offset = dataset.computeContentOffset(playerId, index);
        return Arrays.copyOfRange(dataset.getContent(), offset, offset + length);
    }

    private static byte[] encodeNumber(long value) {
        return encodeText(Long.toString(value));
    }

    private static byte[] encodeText(String text) {
        return text.getBytes(US_ASCII);
    }
}
