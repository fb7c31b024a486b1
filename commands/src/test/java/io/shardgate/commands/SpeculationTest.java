package io.shardgate.commands;

import static io.shardgate.commands.InMemoryShard.createTxn;
import static io.shardgate.commands.InMemoryShard.encodeArguments;
import static io.shardgate.commands.InMemoryShard.formatReply;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.commands.idempotency.TimeBounds;
import io.shardgate.commands.keyspace.LastDeletions;
import io.shardgate.core.row.RecordReader;
import io.shardgate.core.row.RowKey;
import io.shardgate.core.row.RowTables;
import io.shardgate.core.row.RowVisitor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpeculationTest {
    private static final int KEY_COUNT = 8;
    private static final String MANY_FIELDS =
            IntStream.range(0, 100).mapToObj(index -> "f" + index + " 1").collect(Collectors.joining(" "));

    private final InMemoryShard shard = new InMemoryShard();
    private int requestCount;

    private record PreparedWrite(
            byte[] requestId, byte[][] arguments, WriteResult result, Map<RowKey, byte[]> examinedRows) {}

    @Test
    void writeIsNotExecutedAgainAfterWritesToOtherKeys() {
        shard.runLine("HSET {p}h " + MANY_FIELDS);
        PreparedWrite write = prepareWrite(createTxn(IntStream.range(0, 100)
                .mapToObj(i -> "HINCRBY {p}h f" + i + " 1")
                .toArray(String[]::new)));
        shard.runLine("SET {p}other 1");
        shard.lookupCount = 0;

        executeWrite(write);

        assertThat(shard.lookupCount).isZero();
        assertThat(shard.runLine("KEYVERSION {p}h")).isEqualTo(":3");
        assertThat(shard.runLine("HGET {p}h f99")).isEqualTo("$1 2");
    }

    @Test
    void writeThatRepliesWithItsOwnVersionIsNotExecutedAgain() {
        PreparedWrite write = prepareWrite(createTxn("SET {p}save 1", "KEYVERSION {p}save"));
        shard.runLine("SET other 1");
        shard.lookupCount = 0;

        assertThat(executeWrite(write)).isEqualTo("*2 :1 *2 +OK :2");
        assertThat(formatReply(write.result().reply())).isEqualTo("*2 :1 *2 +OK :2");
        assertThat(shard.lookupCount).isZero();
    }

    @Test
    void guardOnTheWritesOwnVersionIsEvaluatedAtItsSequence() {
        PreparedWrite write = prepareWrite(createTxn("SET {p}save 1", "REQUIREVERSION {p}save 1"));
        shard.runLine("SET other 1");

        assertThat(executeWrite(write)).isEqualTo("*2 :0 :1");
    }

    @Test
    void speculationsAtOneSequenceGetDistinctObjects() {
        shard.runLine("SET other 1");
        PreparedWrite first = prepareWrite(("HSET a x 1 " + MANY_FIELDS).split(" "));
        PreparedWrite second = prepareWrite(("HSET b x 2 " + MANY_FIELDS).split(" "));
        shard.runLine("HSET c x 3 " + MANY_FIELDS);
        executeWrite(first);
        executeWrite(second);
        assertThat(List.of(shard.runLine("HGET a x"), shard.runLine("HGET b x"), shard.runLine("HGET c x")))
                .containsExactly("$1 1", "$1 2", "$1 3");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void delayedWritesEqualWritesWithoutSpeculation(int seed) {
        Random random = new Random(seed);
        InMemoryShard expectedShard = new InMemoryShard();
        List<PreparedWrite> pendingWrites = new ArrayList<>();
        for (int round = 0; round < 600; round++) {
            pendingWrites.add(prepareWrite(createTxn(createWriteStep(random), createStep(random), createStep(random))));
            while (random.nextInt(3) < pendingWrites.size()) {
                PreparedWrite write = pendingWrites.remove(random.nextInt(pendingWrites.size()));
                assertThat(executeWrite(write))
                        .isEqualTo(formatReply(expectedShard
                                .runWrite(write.requestId(), write.arguments())
                                .reply()));
                assertThat(listState(shard)).isEqualTo(listState(expectedShard));
            }
        }
    }

    private static String createWriteStep(Random random) {
        String key = "{p}" + random.nextInt(KEY_COUNT);
        return switch (random.nextInt(5)) {
            case 0 -> "HSET " + key + " " + MANY_FIELDS;
            case 1 -> "HINCRBY " + key + " f" + random.nextInt(3) + " 1";
            case 2 -> "SET " + key + " " + String.valueOf(random.nextInt(10)).repeat(1 + random.nextInt(2000));
            default -> "DEL " + key;
        };
    }

    private static String createStep(Random random) {
        String key = "{p}" + random.nextInt(KEY_COUNT);
        return switch (random.nextInt(10)) {
            case 0 -> "KEYVERSION " + key;
            case 1 -> "REQUIREVERSION " + key + " 0";
            case 2 -> "SCAN 0 MATCH {p}* COUNT 100";
            case 3 -> "HGETALL " + key;
            default -> createWriteStep(random);
        };
    }

    private static List<String> listState(InMemoryShard source) {
        List<String> state = new ArrayList<>(List.of("objectRowCount=" + source.countRows("@J")));
        for (int index = 0; index < KEY_COUNT; index++) {
            String key = "{p}" + index;
            List.of("KEYVERSION ", "HGETALL ", "GET ").forEach(name -> state.add(source.runLine(name + key)));

            state.add("deletionBound=" + LastDeletions.getDeletionBound(source, encodeArguments(key)[0]));
        }
        return state;
    }

    private PreparedWrite prepareWrite(String... command) {
        byte[] requestId = encodeArguments("id-" + requestCount++)[0];
        byte[][] arguments = encodeArguments(command);
        int readerNumber = requestCount;
        Map<RowKey, byte[]> examinedRows = new HashMap<>();
        RecordReader reader = new RecordReader() {
            @Override
            public long getSequence() {
                return shard.sequence;
            }

            @Override
            public int getReaderNumber() {
                return readerNumber;
            }

            @Override
            public ByteBuffer findRecord(byte[] key) {
                if (key[0] != RowTables.PAGES && key[0] != RowTables.CHUNKS) {
                    examinedRows.put(new RowKey(key), shard.rows.get(key));
                }
                return shard.findRecord(key);
            }

            @Override
            public void scanRows(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
                shard.scanRows(fromKey, toKey, visitor);
            }
        };
        int scanCount = shard.scanCount;
        WriteResult result = shard.engine.speculateWrite(
                reader, new WriteRequest(requestId, arguments), TimeBounds.createExact(shard.timeMillis));
        boolean isReusable = !result.dependsOnSequence() && shard.scanCount == scanCount;
        return new PreparedWrite(requestId, arguments, isReusable ? result : null, examinedRows);
    }

    /** Reuses the result under the conditions that a primary checks, and then sends the write again. */
    private String executeWrite(PreparedWrite write) {
        if (write.result() != null
                && write.result().isRebasableTo(shard.sequence + 1)
                && write.examinedRows().entrySet().stream()
                        .allMatch(
                                row -> Arrays.equals(shard.rows.get(row.getKey().bytes()), row.getValue()))) {
            shard.applyEntry(write.result().rebaseResult(shard.sequence + 1).changes());
        } else {
            shard.runWrite(write.requestId(), write.arguments());
        }
        int lookupCount = shard.lookupCount;
        WriteResult retry = shard.runWrite(write.requestId(), write.arguments());
        shard.lookupCount = lookupCount;
        assertThat(retry.isDuplicate()).isTrue();
        assertThat(retry.sequence()).isEqualTo(shard.sequence);
        return formatReply(retry.reply());
    }
}
