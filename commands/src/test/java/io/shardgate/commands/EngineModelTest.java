package io.shardgate.commands;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.commands.keyspace.ChangeDecoder;
import io.shardgate.commands.keyspace.KeyChange;
import io.shardgate.core.row.Field;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.Tuple;

/** Compares the engine with plain maps, on values whose sizes cross every change of encoding. */
class EngineModelTest {
    private static final List<String> KEYS = List.of("{t}a", "{t}b");
    private static final String FAILING_GUARD = "REQUIREVERSION {t}absent 1";

    @Property(tries = 300, seed = "1")
    void matchesModel(@ForAll("generateTransactions") List<List<String>> transactions, @ForAll long seed) {
        // Tiny pages make a hash of 70 fields as deep as one of megabytes.
        InMemoryShard shard = seed % 2 == 0 ? new InMemoryShard() : new InMemoryShard().useLimits(40, 256);
        InMemoryShard unreliableShard = new InMemoryShard(true, new Random(seed)).useLimits(400, 4096);
        Model model = new Model();
        for (List<String> steps : transactions) {
            String reply = shard.runTxn(steps.toArray(String[]::new));
            assertThat(unreliableShard.runTxn(steps.toArray(String[]::new))).isEqualTo(reply);
            Model changedModel = model.copyModel();
            assertThat(reply).isEqualTo(changedModel.runTxn(steps));
            model = reply.startsWith("*2 :1") ? changedModel : model;
            for (String key : KEYS) {
                assertSameValue(shard, model, key);
            }
        }
        shard.runLine("DEL " + String.join(" ", KEYS));
        assertThat(shard.countRows("@HIJ"))
                .as("rows left after deleting every key")
                .isZero();
    }

    @Property(tries = 200, seed = "1")
    void transactionScansSeeEarlierSteps(@ForAll("generateTransactions") List<List<String>> transactions) {
        InMemoryShard shard = new InMemoryShard();
        for (List<String> steps : transactions) {
            for (String read : List.of("HGETALL {t}a", "SCAN 0 MATCH {t}*")) {
                List<String> stepsAndRead = new ArrayList<>(steps);
                stepsAndRead.add(read);
                String reply = shard.runTxn(stepsAndRead.toArray(String[]::new));
                if (reply.startsWith("*2 :1")) {
                    assertThat(reply).endsWith(shard.runLine(read));
                }
            }
        }
    }

    @Property(tries = 300, seed = "1")
    void decodedChangesGiveTheKeys(
            @ForAll("generateTransactions") List<List<String>> transactions, @ForAll boolean hasTinyPages) {
        InMemoryShard shard = hasTinyPages ? new InMemoryShard().useLimits(40, 256) : new InMemoryShard();
        ChangeDecoder decoder = new ChangeDecoder(_ -> null);
        Model replayed = new Model();
        shard.entryListener =
                changes -> decoder.decodeEntry(shard.sequence + 1, changes).forEach(replayed::applyChange);
        for (List<String> steps : transactions) {
            shard.runTxn(steps.toArray(String[]::new));
            Model read = new Model();
            TagContent.readKeys(shard, new byte[] {'t'}).forEach(read::applyChange);
            for (String key : KEYS) {
                assertSameValue(shard, replayed, key);
                assertSameValue(shard, read, key);
            }
        }
    }

    @Provide
    Arbitrary<List<List<String>>> generateTransactions() {
        Arbitrary<String> keys = Arbitraries.of(KEYS);
        Arbitrary<String> fields = Arbitraries.integers().between(0, 12).map(index -> "f" + index);
        Arbitrary<String> values = Combinators.combine(
                        Arbitraries.chars().range('a', 'c'),
                        Arbitraries.of(1, 1, 1, 2, 9, 10, 30, 100, 300, 1025, 4097, 16_385))
                .as((character, length) -> String.valueOf(character).repeat(length));
        Arbitrary<Integer> fieldCounts = Arbitraries.of(2, 8, 16, 63, 70);
        Arbitrary<String> steps = Arbitraries.frequencyOf(
                Tuple.of(
                        30,
                        Combinators.combine(keys, fields, values)
                                .as((key, field, value) -> "HSET " + key + " " + field + " " + value)),
                Tuple.of(
                        4,
                        Combinators.combine(keys, fieldCounts)
                                .as((key, count) -> "HSET " + key + joinFields(count, " v"))),
                Tuple.of(10, Combinators.combine(keys, fields).as((key, field) -> "HDEL " + key + " " + field)),
                Tuple.of(
                        2,
                        Combinators.combine(keys, fieldCounts)
                                .as((key, count) -> "HDEL " + key + joinFields(count, ""))),
                Tuple.of(8, Combinators.combine(keys, fields).as((key, field) -> "HGET " + key + " " + field)),
                Tuple.of(1, Combinators.combine(keys, values).as((key, value) -> "SET " + key + " " + value)),
                Tuple.of(3, keys.map(key -> "DEL " + key)),
                Tuple.of(2, Arbitraries.just(FAILING_GUARD)));
        return steps.list().ofMinSize(1).ofMaxSize(5).list().ofMaxSize(60);
    }

    private static String joinFields(int count, String suffix) {
        return IntStream.range(0, count)
                .mapToObj(index -> " f" + index + suffix)
                .collect(Collectors.joining());
    }

    private static void assertSameValue(InMemoryShard shard, Model model, String key) {
        if (model.strings.containsKey(key)) {
            assertThat(shard.runLine("GET " + key)).isEqualTo(formatValue(model.strings.get(key)));
            return;
        }
        Map<String, String> expectedFields = model.hashes.getOrDefault(key, Map.of());
        List<String> tokens = List.of(shard.runLine("HGETALL " + key).split(" "));
        Map<String, String> fields = new HashMap<>();
        for (int i = 1; i < tokens.size(); i += 4) {
            assertThat(fields.put(tokens.get(i + 1), tokens.get(i + 3))).isNull();
        }
        assertThat(fields).isEqualTo(expectedFields);
        assertThat(tokens.getFirst()).isEqualTo("%" + expectedFields.size());
        assertThat(shard.runLine("EXISTS " + key)).isEqualTo(expectedFields.isEmpty() ? ":0" : ":1");
    }

    private static String formatValue(String value) {
        return value == null ? "_" : "$" + value.length() + " " + value;
    }

    private static final class Model {
        final Map<String, String> strings = new TreeMap<>();
        final Map<String, Map<String, String>> hashes = new TreeMap<>();

        void applyChange(KeyChange change) {
            if (change instanceof KeyChange.Deadline) {
                return;
            }
            String key = new String(change.key(), ISO_8859_1);
            strings.remove(key);
            Map<String, String> formerFields = hashes.remove(key);
            if (change instanceof KeyChange.StringValue string) {
                strings.put(key, new String(string.value(), ISO_8859_1));
            } else if (change instanceof KeyChange.HashFields hash) {
                hashes.put(key, hash.isWhole() ? new HashMap<>() : formerFields);
                hash.fields()
                        .forEach(field -> hashes.get(key)
                                .compute(
                                        new String(field.name(), ISO_8859_1),
                                        (_, _) -> field.kind() == Field.Kind.DELETION
                                                ? null
                                                : new String(field.value(), ISO_8859_1)));
            }
        }

        Model copyModel() {
            Model copy = new Model();
            copy.strings.putAll(strings);
            hashes.forEach((key, fields) -> copy.hashes.put(key, new HashMap<>(fields)));
            return copy;
        }

        String runTxn(List<String> steps) {
            StringBuilder reply = new StringBuilder("*2 :1 *" + steps.size());
            for (int index = 0; index < steps.size(); index++) {
                List<String> step = List.of(steps.get(index).split(" "));
                if (steps.get(index).equals(FAILING_GUARD)) {
                    return "*2 :0 :" + index;
                }
                if (step.getFirst().startsWith("H") && strings.containsKey(step.get(1))) {
                    return "-TXNABORT " + index + " WRONGTYPE Operation against a key holding the wrong kind of value";
                }
                reply.append(' ').append(runStep(step.getFirst(), step.get(1), step.subList(2, step.size())));
            }
            return reply.toString();
        }

        private String runStep(String name, String key, List<String> operands) {
            Map<String, String> fields = hashes.computeIfAbsent(key, _ -> new HashMap<>());
            int previousCount = fields.size();
            return switch (name) {
                case "HSET" -> {
                    for (int i = 0; i < operands.size(); i += 2) {
                        fields.put(operands.get(i), operands.get(i + 1));
                    }
                    yield ":" + (fields.size() - previousCount);
                }
                case "HDEL" -> {
                    operands.forEach(fields::remove);
                    yield ":" + (previousCount - fields.size());
                }
                case "HGET" -> formatValue(fields.get(operands.getFirst()));
                case "SET" -> {
                    fields.clear();
                    strings.put(key, operands.getFirst());
                    yield "+OK";
                }
                default -> {
                    fields.clear();
                    yield strings.remove(key) != null || previousCount > 0 ? ":1" : ":0";
                }
            };
        }
    }
}
