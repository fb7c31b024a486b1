package io.shardgate.bench.wide;

import static io.shardgate.bench.wide.Step.createCheckedStep;
import static io.shardgate.bench.wide.Step.createStep;
import static io.shardgate.bench.wide.Step.encodeArguments;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A round runs every data command once, on a hash and a string of given sizes, and deletes its keys. */
final class CommandRounds {
    private final Inventory inventory;
    private final String text;

    CommandRounds(int itemCount, String text) {
        inventory = new Inventory(itemCount);
        this.text = text;
    }

    List<Step> createRound(String tag) {
        String hash = tag + ":hash";
        String string = tag + ":string";
        String counter = tag + ":counter";
        List<String> names = inventory.listNames();
        List<String> values = inventory.listValues();
        long itemCount = names.size();
        return List.of(
                createStep(itemCount, "HSET", hash, inventory.listPairs()),
                createStep("OK", "HMSET", hash, inventory.listPairs()),
                createStep(values.getFirst(), "HGET", hash, names.getFirst()),
                createStep(values, "HMGET", hash, names),
                createCheckedStep(inventory::hasAllPairs, "HGETALL", hash),
                createCheckedStep(reply -> hasElements(reply, names), "HKEYS", hash),
                createCheckedStep(reply -> hasElements(reply, values), "HVALS", hash),
                createCheckedStep(
                        reply -> inventory.countMatchingPairs(getPage(reply)) > 0, "HSCAN", hash, 0, "COUNT", 100),
                createStep(1L, "HEXISTS", hash, names.getLast()),
                createStep(itemCount, "HLEN", hash),
                createStep(1L, "HSETNX", hash, "gold", 500),
                createStep(400L, "HINCRBY", hash, "gold", -100),
                createStep(
                        List.of(1L, List.of("OK", 300L)),
                        "TXN",
                        List.of(5, "REQUIRE", hash, "gold", "GE", 100),
                        List.of(4, "HINCRBY", hash, "gold", -100)),
                createStep(1L, "HDELIFEQ", hash, "gold", 300),
                createStep(1L, "HDEL", hash, names.getFirst()),
                createStep("OK", "SET", string, text),
                createStep(text, "GET", string),
                createStep(1L, "INCR", counter),
                createStep(11L, "INCRBY", counter, 10),
                createStep(10L, "DECR", counter),
                createStep(5L, "DECRBY", counter, 5),
                createStep(List.of(text, "5"), "MGET", string, counter),
                new Step(
                        "WATCH to EXEC",
                        List.of(
                                encodeArguments("WATCH", hash),
                                encodeArguments("MULTI"),
                                encodeArguments("SET", counter, 6),
                                encodeArguments("EXEC")),
                        List.of("OK", "OK", "QUEUED", List.of("OK"))::equals,
                        true),
                createStep(2L, "EXISTS", hash, string),
                createStep("string", "TYPE", string),
                createCheckedStep(reply -> reply instanceof Long version && version > 0, "KEYVERSION", hash),
                createCheckedStep(
                        reply -> hasElements(getPage(reply), List.of(hash, string, counter)),
                        "SCAN",
                        List.of(0, "MATCH", tag + ":*", "COUNT", 10_000)),
                createStep(3L, "DEL", hash, string, counter));
    }

    private static @Nullable Object getPage(@Nullable Object scanReply) {
        return scanReply instanceof List<?> parts && parts.size() == 2 ? parts.getLast() : null;
    }

    private static boolean hasElements(@Nullable Object reply, List<String> expected) {
        return reply instanceof List<?> elements
                && elements.size() == expected.size()
                && new HashSet<Object>(elements).equals(Set.<Object>copyOf(expected));
    }
}
