package io.shardgate.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.row.RowTables;
import io.shardgate.protocol.Limits;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CommandBudgetTest {
    private static final String LARGEST_VALUE = "v".repeat(Limits.MAX_VALUE_BYTES);

    private final InMemoryShard shard = new InMemoryShard();

    @Test
    void refusesAWriteWhoseStoredReplyIsTooLarge() {
        shard.runCommand("SET", "{p}:save", LARGEST_VALUE);
        assertThat(shard.runTxn(appendWrite("GET {p}:save", 4))).startsWith("-TOOLARGE the changes and the reply");
        assertThat(shard.lastEntryBytes).isLessThan(1024);
        assertThat(shard.runLine("EXISTS {p}:counter")).isEqualTo(":0");

        assertThat(shard.runTxn(appendWrite("GET {p}:save", 3)).length()).isGreaterThan(3 * Limits.MAX_VALUE_BYTES);
        assertThat(shard.lastEntryBytes).isLessThan(Limits.MAX_WRITE_BYTES);
    }

    @Test
    void refusesAWriteOfTooManyFields() {
        byte[][] arguments = InMemoryShard.encodeArguments(createHset(0, 300_000));
        assertThat(shard.runWrite(new byte[] {'r'}, arguments).reply())
                .asString()
                .startsWith("-TOOLARGE the changes and the reply");
        assertThat(shard.runLine("EXISTS hash")).isEqualTo(":0");
        assertThat(shard.runCommand(createHset(0, 150_000))).isEqualTo(":150000");
    }

    @Test
    void refusesToListTooManyFieldsWithoutReadingThem() {
        for (int index = 0; index <= Limits.MAX_LISTED_FIELDS; index += 150_000) {
            shard.runCommand(createHset(index, 150_000));
        }
        // Only the field count in the key's head is needed.
        shard.rows.keySet().removeIf(key -> key[0] == RowTables.PAGES);
        assertThat(Stream.of("HGETALL hash", "HKEYS hash", "HVALS hash").map(shard::runLine))
                .allMatch(reply -> reply.startsWith("-TOOLARGE hash of 1050000 fields"));
        assertThat(shard.scanCount).isZero();
    }

    @Test
    void refusesACommandThatExaminesTooMuch() {
        shard.runCommand("HSET", "{p}:save", "data", LARGEST_VALUE);
        assertThat(shard.runTxn(appendWrite("HSTRLEN {p}:save data", 8)))
                .startsWith("-TOOLARGE the data that a write examines");
        assertThat(shard.runTxn(Stream.generate(() -> "HSTRLEN {p}:save data")
                        .limit(128)
                        .toArray(String[]::new)))
                .startsWith("-TOOLARGE the data that a read examines");
    }

    @Test
    void countsARowThatIsChangedRepeatedlyOnce() {
        assertThat(shard.runTxn(IntStream.range(0, Limits.MAX_TXN_STEPS)
                        .mapToObj(index -> "SET {p}:value " + "%04000d".formatted(index))
                        .toArray(String[]::new)))
                .startsWith("*2 :1 ");
    }

    private static String[] appendWrite(String readStep, int readCount) {
        return Stream.concat(Stream.generate(() -> readStep).limit(readCount), Stream.of("INCR {p}:counter"))
                .toArray(String[]::new);
    }

    private static String[] createHset(int firstFieldIndex, int fieldCount) {
        return Stream.concat(
                        Stream.of("HSET", "hash"),
                        IntStream.range(0, 2 * fieldCount)
                                .mapToObj(index -> index % 2 == 0 ? "f" + (firstFieldIndex + index / 2) : "1"))
                .toArray(String[]::new);
    }
}
