package io.shardgate.commands;

import static io.shardgate.commands.InMemoryShard.createTxn;
import static io.shardgate.commands.InMemoryShard.encodeArguments;
import static io.shardgate.commands.InMemoryShard.formatReply;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.commands.idempotency.TimeBounds;
import io.shardgate.commands.keyspace.ChunkedValue;
import io.shardgate.core.row.RowChange;
import io.shardgate.protocol.Limits;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChunkedValueTest {
    private static final int CHUNK_BYTES = 512;
    private static final String VALUE =
            IntStream.range(1000, 1500).mapToObj(String::valueOf).collect(Collectors.joining());
    private static final String VALUE_REPLY = "$2000 " + VALUE;
    private static final int CHUNK_COUNT = 4;

    private final InMemoryShard shard = new InMemoryShard().useLimits(1024, CHUNK_BYTES);

    private record StagedWrite(WriteRequest request, List<ChunkedValue> values) {}

    @Test
    void valueIsInvisibleUntilItsSmallEntry() {
        shard.runLine("SET k old");
        StagedWrite write = stageWrite("SET", "k", VALUE, "GET");
        assertThat(shard.countRows("J")).isEqualTo(CHUNK_COUNT);
        assertThat(shard.runLine("GET k")).isEqualTo("$3 old");

        assertThat(executeWrite(write)).isEqualTo("$3 old");

        assertThat(shard.lastEntryBytes).isLessThan(CHUNK_BYTES);
        assertThat(discardValues()).isEmpty();
        assertThat(shard.runLine("GET k")).isEqualTo(VALUE_REPLY);
        assertThat(shard.runLine("MGET k k")).isEqualTo("*2 " + VALUE_REPLY + " " + VALUE_REPLY);
        assertThat(shard.runLine("TYPE k")).isEqualTo("+string");
        assertThat(shard.runLine("INCR k")).startsWith("-ERR value is not an integer");
        assertThat(shard.runLine("HLEN k")).startsWith("-WRONGTYPE");
    }

    @Test
    void replacingOrDeletingTheKeyFreesItsChunks() {
        executeWrite(stageWrite("SET", "k", VALUE));
        executeWrite(stageWrite("SET", "k", VALUE));
        assertThat(shard.countRows("JT")).isEqualTo(CHUNK_COUNT);
        shard.runCommand("SET", "k", VALUE);
        assertThat(shard.countRows("JT")).isEqualTo(CHUNK_COUNT);
        executeWrite(stageWrite("SET", "k", VALUE));
        assertThat(shard.countRows("T")).isZero();
        shard.runLine("DEL k");
        assertThat(shard.countRows("HJT")).isZero();
    }

    @Test
    void everyHashCommandSeesAStagedFieldValue() {
        createHashWithFieldRows();
        assertThat(executeWrite(stageWrite("HSET", "h", "save", VALUE, "empty", "")))
                .isEqualTo(":2");
        assertThat(shard.lastEntryBytes).isLessThan(CHUNK_BYTES);
        shard.runLine("HINCRBY h gold 1");

        assertThat(shard.runLine("HMGET h save empty")).isEqualTo("*2 " + VALUE_REPLY + " $0 ");
        for (String command : List.of("HGETALL h", "HVALS h", "HSCAN h 0 COUNT 100")) {
            assertThat(shard.runLine(command)).as(command).contains(VALUE_REPLY);
        }
        assertThat(shard.runLine("HLEN h")).isEqualTo(":4");
        assertThat(shard.runLine("HINCRBY h save 1")).isEqualTo("-ERR hash value is not an integer");
        assertThat(shard.runCommand("HDELIFEQ", "h", "save", VALUE)).isEqualTo(":1");
        assertThat(shard.countRows("JT")).isZero();
    }

    @ParameterizedTest
    @CsvSource({"HSET h save 1, 1", "HDEL h save, 1", "HDEL h save padding, 0", "DEL h, 0", "SET h 1, 0"})
    void replacingOrDeletingAFieldFreesItsChunks(String command, int expectedRowCount) {
        createHashWithFieldRows();
        executeWrite(stageWrite("HSET", "h", "save", VALUE));
        executeWrite(stageWrite("HSET", "h", "save", VALUE));
        assertThat(shard.countRows("@JT")).isEqualTo(1 + CHUNK_COUNT);
        shard.runLine(command);
        assertThat(shard.countRows("@JT")).isEqualTo(expectedRowCount);
    }

    @Test
    void writeDoesNotLogTheListOfChunkedFields() {
        createHashWithFieldRows();
        for (int index = 0; index < 400; index++) {
            executeWrite(stageWrite("HSET", "h", "save" + index, VALUE));
            discardValues();
        }
        shard.runLine("HINCRBY h gold 1");
        assertThat(shard.lastEntryBytes).isLessThan(4096);
        assertThat(shard.runLine("HMGET h save0 save399")).isEqualTo("*2 " + VALUE_REPLY + " " + VALUE_REPLY);
    }

    @Test
    void laterStepsReadTheValuesOfEarlierOnes() {
        StagedWrite write = stageWrite(createTxn("SET {p}a " + VALUE, "SET {p}b x" + VALUE, "MGET {p}a {p}b"));
        assertThat(write.values()).hasSize(2);
        assertThat(executeWrite(write)).isEqualTo("*2 :1 *3 +OK +OK *2 " + VALUE_REPLY + " $2001 x" + VALUE);
        assertThat(shard.countRows("T")).isZero();
    }

    @Test
    void cleanupFreesOnlyValuesWhoseWriteHasEnded() {
        StagedWrite failing = stageWrite(createTxn("SET {p}a " + VALUE, "REQUIREVERSION {p}b 0"));
        StagedWrite pending = stageWrite("SET", "{p}c", VALUE);
        shard.runLine("SET {p}b 1");
        assertThat(executeWrite(failing)).isEqualTo("*2 :0 :1");
        assertThat(shard.countRows("J")).isEqualTo(2 * CHUNK_COUNT);

        discardValues(pending.values().getFirst().getSequence());

        assertThat(shard.countRows("J")).isEqualTo(CHUNK_COUNT);
        executeWrite(pending);
        assertThat(shard.countRows("T")).isZero();
        assertThat(shard.runLine("MGET {p}a {p}c")).isEqualTo("*2 _ " + VALUE_REPLY);
    }

    @Test
    void writeWhoseChunksWereFreedLogsTheWholeValue() {
        StagedWrite write = stageWrite("SET", "k", VALUE);
        discardValues();
        executeWrite(write);
        assertThat(shard.countRows("JT")).isEqualTo(CHUNK_COUNT);
        assertThat(shard.runLine("GET k")).isEqualTo(VALUE_REPLY);
    }

    @Test
    void writeThatWouldStoreNothingStagesNothing() {
        shard.runLine("SET k old");
        assertThat(stageWrite("SET", "k", VALUE, "NX").values()).isEmpty();
        String[] steps = IntStream.rangeClosed(0, Limits.MAX_WRITE_BYTES / Limits.MAX_VALUE_BYTES)
                .mapToObj(index -> "SET {p}" + index + " " + "x".repeat(Limits.MAX_VALUE_BYTES))
                .toArray(String[]::new);
        StagedWrite oversized = stageWrite(createTxn(steps));
        assertThat(oversized.values()).isEmpty();
        assertThat(executeWrite(oversized)).startsWith("-TOOLARGE");
    }

    private void createHashWithFieldRows() {
        shard.runCommand("HSET", "h", "padding", VALUE);
        shard.runLine("HSET h padding 1");
    }

    private StagedWrite stageWrite(String... command) {
        byte[][] arguments = encodeArguments(command);
        WriteRequest request = new WriteRequest(encodeArguments("id-" + shard.sequence)[0], arguments);
        shard.engine.speculateWrite(shard, request, TimeBounds.createExact(shard.timeMillis));
        List<ChunkedValue> values = request.getChunkedValues();
        for (ChunkedValue value : values) {
            while (!value.isComplete()) {
                shard.applyEntry(value.createNextEntry(shard));
            }
        }
        return new StagedWrite(request, values);
    }

    private String executeWrite(StagedWrite write) {
        WriteResult result =
                shard.engine.executeWrite(shard, write.request(), TimeBounds.createExact(shard.timeMillis));
        shard.applyEntry(result.changes());
        return formatReply(result.reply());
    }

    private List<RowChange> discardValues(Long... usedSequences) {
        List<RowChange> changes = shard.engine.discardUnreferencedChunks(shard, List.of(usedSequences));
        shard.applyEntry(changes);
        return changes;
    }
}
