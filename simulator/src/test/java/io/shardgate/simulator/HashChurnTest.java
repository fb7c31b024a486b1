package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.row.RowTables;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.cluster.StorageLimits;
import io.shardgate.simulator.disk.DiskSettings;
import io.shardgate.simulator.runtime.TimingSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares hashes with a model while concurrent writes split, merge and delete their pages. The hashes start in format 1 and
 * exceed the record cache, so loads, worker executions and conversion steps overlap with the writes.
 */
class HashChurnTest {
    private static final int HASH_COUNT = 16;
    private static final int MAX_FIELD_COUNT = 150;
    private static final int ROUND_COUNT = 60;

    private static final class ModelHash {
        final String key;
        final Map<String, String> fields = new TreeMap<>();
        /** Null if the last write has not reported it. */
        String keyVersion;

        ModelHash(int index) {
            key = "{t" + index / 2 + "}:" + index;
        }
    }

    private record Request(List<String> command, Consumer<Reply> replyCheck) {}

    private final List<ModelHash> hashes =
            IntStream.range(0, HASH_COUNT).mapToObj(ModelHash::new).toList();
    private final List<Request> failedRequests = new ArrayList<>();
    private Random random;
    private Scenario scenario;
    private int pendingCount;
    private int writeCount;

    /** In the last three seeds, a write needs more than one timeout for its reads. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 12, 42, 54})
    void everyReplyMatchesTheModelAndNoRowLeaks(int seed) {
        startScenario(seed);

        for (int round = 0; round < ROUND_COUNT; round++) {
            for (ModelHash hash : hashes) {
                switch (random.nextInt(4)) {
                    case 0 -> startRead(hash);
                    case 1, 2 -> startWriteBesideRead(hash);
                    default -> scenario.runForMillis(random.nextInt(2));
                }
            }
            injectFault(round);
            awaitRequests();
        }

        scenario.checkRecovery();
        hashes.forEach(this::startRead);
        awaitRequests();
        hashes.forEach(hash -> startRequest(new Request(List.of("DEL", hash.key), _ -> {})));
        awaitRequests();
        scenario.checkRecovery();
        for (StorageHost member :
                scenario.cluster.getGroupHosts(scenario.fetchShard(0).groupId())) {
            assertThat(member.getDisk().listRows(RowTables.PAGES)).isEmpty();
            assertThat(member.getDisk().listRows(RowTables.CHUNKS)).isEmpty();
        }
    }

    private void startScenario(int seed) {
        random = new Random(seed);
        Format1Rows rows = new Format1Rows();
        for (ModelHash hash : hashes) {
            IntStream.rangeClosed(0, random.nextInt(MAX_FIELD_COUNT))
                    .forEach(index -> hash.fields.put("f" + index, createValue()));
            hash.keyVersion = Integer.toString(1_000_000 + hashes.indexOf(hash));
            rows.addHash(hash.key, Long.parseLong(hash.keyVersion), hash.fields);
        }
        long rowCacheBytes = List.of(4_000, 30_000, 100_000).get(seed % 3);
        long logCacheBytes = seed % 2 == 0 ? 8_000 : 40_000;
        StorageLimits limits = new StorageLimits(3_600_000, 1 << 20, rowCacheBytes, logCacheBytes, 20_000, 1 << 26);
        scenario = new Scenario(
                seed,
                ClusterSettings.createDefault(2, 2, 1)
                        .withBehavior(TimingSettings.DEFAULT, DiskSettings.DEFAULT, limits),
                cluster -> cluster.listStorageHosts().forEach(host -> host.setInitialRows(_ -> rows.rows)));
    }

    private void startRead(ModelHash hash) {
        startRequest(new Request(List.of("TXN", "2", "HGETALL", hash.key, "2", "KEYVERSION", hash.key), reply -> {
            assertThat(reply.getElement(1).getElement(0).getFields()).isEqualTo(hash.fields);
            String keyVersion = reply.getElement(1).getElement(1).getText();
            assertThat(hash.keyVersion).isIn(null, keyVersion);
            hash.keyVersion = keyVersion;
        }));
    }

    private void startWriteBesideRead(ModelHash hash) {
        Map<String, String> previousFields = Map.copyOf(hash.fields);
        if (random.nextBoolean()) {
            startRequest(new Request(
                    List.of("HGETALL", hash.key),
                    reply -> assertThat(reply.getFields()).isIn(previousFields, hash.fields)));
        }
        List<String> command = new ArrayList<>(List.of("SESSION", "NEW", "REQID", "write-" + writeCount++, "TXN"));
        List<String> expectedReplies = new ArrayList<>();
        for (int stepCount = 1 + random.nextInt(3); stepCount > 0; stepCount--) {
            expectedReplies.add(Integer.toString(addRandomStep(hash, command)));
        }
        boolean reportsKeyVersion = random.nextInt(3) == 0;
        command.addAll(List.of("2", reportsKeyVersion ? "KEYVERSION" : "HLEN", hash.key));
        if (!reportsKeyVersion) {
            expectedReplies.add(Integer.toString(hash.fields.size()));
        }
        startRequest(new Request(command, reply -> {
            List<Reply> stepReplies = reply.getElement(1).getElement(1).getElements();
            assertThat(stepReplies.subList(0, expectedReplies.size()))
                    .extracting(Reply::getText)
                    .isEqualTo(expectedReplies);
            hash.keyVersion = reportsKeyVersion ? stepReplies.getLast().getText() : null;
        }));
    }

    /** Applies the step to the model, and returns its expected reply. */
    private int addRandomStep(ModelHash hash, List<String> command) {
        int previousCount = hash.fields.size();
        String commandName = random.nextInt(15) == 0 ? "DEL" : random.nextBoolean() ? "HSET" : "HDEL";
        List<String> step = new ArrayList<>(List.of(commandName, hash.key));
        int nameCount = List.of(1, 5, 30, MAX_FIELD_COUNT).get(random.nextInt(4));
        for (int index = 0; index < nameCount; index++) {
            String name = "f" + random.nextInt(MAX_FIELD_COUNT);
            switch (commandName) {
                case "HSET" -> {
                    hash.fields.put(name, createValue());
                    step.addAll(List.of(name, hash.fields.get(name)));
                }
                case "HDEL" -> {
                    hash.fields.remove(name);
                    step.add(name);
                }
                default -> hash.fields.clear();
            }
        }
        command.add(Integer.toString(step.size()));
        command.addAll(step);
        return commandName.equals("DEL") ? Integer.signum(previousCount) : Math.abs(hash.fields.size() - previousCount);
    }

    private String createValue() {
        return Integer.toString(random.nextInt(100, 1000)).repeat(random.nextInt(100) == 0 ? 300 : random.nextInt(8));
    }

    private void injectFault(int round) {
        if (round % 10 != 9) {
            return;
        }
        int groupId = scenario.fetchShard(0).groupId();
        if (round == 29) {
            scenario.startMove(0, 1 - groupId);
        } else {
            scenario.cluster.waitUntilHealthy();
            StorageHost member = scenario.cluster.getGroupHosts(groupId).get(random.nextInt(3));
            member.cutPower();
            member.startProcess();
        }
    }

    private void startRequest(Request request) {
        pendingCount++;
        RouterConnection.sendSingleCommand(scenario.router, request.command(), reply -> {
            pendingCount--;
            if (reply.equals(Reply.DISCONNECTED) || reply.hasErrorPrefix("TIMEOUT")) {
                failedRequests.add(request);
            } else {
                request.replyCheck().accept(reply);
            }
        });
    }

    private void awaitRequests() {
        scenario.runUntil(() -> pendingCount == 0);
        for (int retryCount = 0; !failedRequests.isEmpty(); retryCount++) {
            assertThat(retryCount).as("the retries of one round").isLessThan(100);
            List<Request> retries = List.copyOf(failedRequests);
            failedRequests.clear();
            scenario.runForMillis(20);
            retries.forEach(this::startRequest);
            scenario.runUntil(() -> pendingCount == 0);
        }
    }
}
