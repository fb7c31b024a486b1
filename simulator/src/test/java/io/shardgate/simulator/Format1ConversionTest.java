package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.commands.idempotency.RequestDigests;
import io.shardgate.commands.idempotency.RequestRecord;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowTables;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.protocol.command.CommandTable;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.cluster.StorageLimits;
import io.shardgate.simulator.disk.DiskSettings;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.TimingSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares a shard with a model while it is converted from format 1 in tiny steps, under writes, crashes and moves. */
class Format1ConversionTest {
    private static final int TAG_COUNT = 40;
    private static final int KEY_COUNT = 4 * TAG_COUNT;
    private static final int MAX_FIELD_COUNT = 120;
    private static final String CONVERTED_KEYS_COUNTER = "shardgate_converted_keys_total";

    private final Map<String, String> strings = new TreeMap<>();
    private final Map<String, Map<String, String>> hashes = new TreeMap<>();
    /** The versions of the keys that no write has changed. */
    private final Map<String, Long> versions = new TreeMap<>();

    private Random random;
    private Scenario scenario;
    private int requestCount;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void keepsValuesVersionsAndRepliesThroughout(int seed) {
        startScenario(seed);

        int stepCount = 0;
        for (; !listRows(RowTables.FORMAT_1_HEADS).isEmpty(); stepCount++) {
            assertThat(stepCount).as("the steps until the conversion ends").isLessThan(200);
            for (int i = 0; i < 20; i++) {
                String key = formatKey(random.nextInt(KEY_COUNT));
                changeKey(key);
                checkKey(key);
            }
            checkKeyScan(random.nextBoolean() ? "" : "{t" + random.nextInt(TAG_COUNT) + "}");
            injectFault(stepCount);
        }
        scenario.checkRecovery();

        assertThat(stepCount).as("the steps during the conversion").isGreaterThan(3);
        assertThat(scenario.context.coverage().getCount(CONVERTED_KEYS_COUNTER)).isGreaterThanOrEqualTo(KEY_COUNT);
        IntStream.range(0, KEY_COUNT).forEach(index -> checkKey(formatKey(index)));
        assertThat(listRows(RowTables.FORMAT_1_FIELDS)).isEmpty();
        assertThat(listRows(RowTables.FORMAT_1_BODIES)).isEmpty();
        assertThat(listRows(RowTables.PERMANENT_REQUESTS)).allMatch(RequestRecord::hasHashTag);
        for (int tag = 0; tag < TAG_COUNT; tag++) {
            Reply reply = sendCommand("SESSION", "NEW", "REQID", "order-" + tag + "-0", "INCR", "{t" + tag + "}");
            assertThat(reply.getElement(1).getText()).isEqualTo("77");
        }
    }

    @Test
    void stepDoesNotOverwriteTheWritesSinceItsStart() {
        startScenario(1);
        Fault stall = scenario.getPrimary(0).getProcess().stallLane(WorkerLane.WRITE);
        scenario.runForMillis(2_000);
        assertThat(listRows(RowTables.FORMAT_1_HEADS)).isNotEmpty();
        IntStream.range(0, KEY_COUNT).forEach(index -> sendWrite(List.of("SET", formatKey(index), "new")));

        stall.endFault();
        scenario.runForMillis(10_000);

        assertThat(listRows(RowTables.FORMAT_1_HEADS)).isEmpty();
        assertThat(IntStream.range(0, KEY_COUNT))
                .allMatch(index ->
                        "new".equals(sendCommand("GET", formatKey(index)).text()));
    }

    private void startScenario(int seed) {
        random = new Random(seed);
        List<RowChange> rows = createRows();
        StorageLimits limits =
                new StorageLimits(3_600_000, 1 << 20, seed % 2 == 0 ? 4_000 : 1 << 20, 8_000, 20_000, 1 << 26);
        scenario = new Scenario(
                seed,
                ClusterSettings.createDefault(2, 2, 1)
                        .withBehavior(TimingSettings.DEFAULT, DiskSettings.DEFAULT, limits),
                cluster -> listMembers(cluster).forEach(host -> host.setInitialRows(_ -> rows)));
    }

    private List<RowChange> createRows() {
        Format1Rows rows = new Format1Rows();
        for (int index = 0; index < KEY_COUNT; index++) {
            String key = formatKey(index);
            versions.put(key, 1_000_000L + index);
            if (index % 4 == 0) {
                strings.put(key, createValue(4));
                rows.addString(key, versions.get(key), strings.get(key));
            } else {
                Map<String, String> fields = hashes.computeIfAbsent(key, _ -> new TreeMap<>());
                IntStream.rangeClosed(0, random.nextInt(index % 4 == 1 ? 12 : MAX_FIELD_COUNT))
                        .forEach(fieldIndex -> fields.put("f" + fieldIndex, createValue(30)));
                rows.addHash(key, versions.get(key), fields);
            }
        }
        for (int tag = 0; tag < TAG_COUNT; tag++) {
            byte[][] command = {Format1Rows.encodeText("INCR"), Format1Rows.encodeText("{t" + tag + "}")};
            long digest = RequestDigests.computeDigest(CommandTable.parseCommand(command));
            for (int index = 0; index < (tag == 0 ? 100 : 2); index++) {
                rows.addPermanentRecord("t" + tag, "order-" + tag + "-" + index, digest, ":77\r\n");
            }
        }
        return rows.rows;
    }

    private void changeKey(String key) {
        int choice = random.nextInt(20);
        String name = "f" + random.nextInt(MAX_FIELD_COUNT);
        if (choice <= 1) {
            hashes.remove(key);
            versions.remove(key);
            String value = strings.compute(key, (_, _) -> choice == 0 ? null : createValue(4));
            sendWrite(value == null ? List.of("DEL", key) : List.of("SET", key, value));
        } else if (choice <= 10 && !strings.containsKey(key)) {
            Map<String, String> fields = hashes.computeIfAbsent(key, _ -> new TreeMap<>());
            String value = choice % 2 == 0 ? null : createValue(8);
            boolean hasExisted = (value == null ? fields.remove(name) : fields.put(name, value)) != null;
            Reply reply = sendWrite(value == null ? List.of("HDEL", key, name) : List.of("HSET", key, name, value));
            assertThat(reply.getText()).isEqualTo(hasExisted == (value == null) ? "1" : "0");
            if (hasExisted || value != null) {
                versions.remove(key);
            }
            hashes.values().removeIf(Map::isEmpty);
        }
    }

    private void checkKey(String key) {
        if (versions.containsKey(key)) {
            assertThat(sendCommand("KEYVERSION", key).getText())
                    .isEqualTo(versions.get(key).toString());
        }
        if (!hashes.containsKey(key)) {
            assertThat(sendCommand("GET", key).text()).isEqualTo(strings.get(key));
            return;
        }
        assertThat(sendCommand("HGETALL", key).getFields()).isEqualTo(hashes.get(key));
        assertThat(scanAllPages(cursor -> sendCommand("HSCAN", key, cursor, "COUNT", "40", "NOVALUES")))
                .containsExactlyInAnyOrderElementsOf(hashes.get(key).keySet());
    }

    private void checkKeyScan(String prefix) {
        assertThat(scanAllPages(cursor -> sendCommand("SCAN", cursor, "MATCH", prefix + "*", "COUNT", "30")))
                .containsExactlyInAnyOrderElementsOf(Stream.concat(strings.keySet().stream(), hashes.keySet().stream())
                        .filter(key -> key.startsWith(prefix))
                        .toList());
    }

    private void injectFault(int stepIndex) {
        int groupId = scenario.fetchShard(0).groupId();
        if (stepIndex == 0) {
            scenario.startMove(0, 1 - groupId);
        } else if (stepIndex <= 3) {
            StorageHost host = stepIndex == 3 ? scenario.getAsyncFollower(groupId) : scenario.getPrimary(groupId);
            host.killProcess();
            host.startProcess();
        }
    }

    private List<byte[]> listRows(byte table) {
        return scenario.getPrimary(scenario.fetchShard(0).groupId()).getDisk().listRows(table);
    }

    /** One in {@code rarity} values has a row of its own in format 1, and one has chunks. */
    private String createValue(int rarity) {
        int choice = random.nextInt(rarity);
        return random.ints(choice == 0 ? 300 : choice == 1 ? 50 : random.nextInt(8), 100, 1000)
                .mapToObj(Integer::toString)
                .collect(Collectors.joining());
    }

    private Reply sendWrite(List<String> command) {
        Stream<String> session = Stream.of("SESSION", "NEW", "REQID", "write-" + requestCount++);
        return sendCommand(Stream.concat(session, command.stream()).toArray(String[]::new))
                .getElement(1);
    }

    private Reply sendCommand(String... command) {
        return scenario.retryUntilSuccess(
                callback -> RouterConnection.sendSingleCommand(scenario.router, List.of(command), callback));
    }

    private static List<String> scanAllPages(Function<String, Reply> pageReader) {
        List<String> elements = new ArrayList<>();
        String cursor = "0";
        do {
            Reply page = pageReader.apply(cursor);
            page.getElement(1).getElements().forEach(element -> elements.add(element.getText()));
            cursor = page.getElement(0).getText();
        } while (!cursor.equals("0"));
        return elements;
    }

    private static Stream<StorageHost> listMembers(SimulatedCluster cluster) {
        return Stream.of(0, 1).flatMap(groupId -> cluster.getGroupHosts(groupId).stream());
    }

    private static String formatKey(int index) {
        return "{t" + index / 4 + "}:" + index % 4;
    }
}
