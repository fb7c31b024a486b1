package io.shardgate.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.commands.CommandEngine;
import io.shardgate.commands.keyspace.ChangeDecoder;
import io.shardgate.commands.keyspace.KeyChange;
import io.shardgate.core.row.Field;
import io.shardgate.core.row.RowChange;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The feed's view of writes to large hashes that are still in format 1. */
class Format1ChangeTest {
    @ParameterizedTest
    @CsvSource({
        "HDEL {t}a f1, {t}a -f1",
        "HSET {t}a f1 2, {t}a +f1",
        "TXN 3 HDEL {t}a f1 4 HSET {t}a f1 2 3 HDEL {t}a f2, {t}a +f1 -f2",
        "TXN 3 HDEL {t}a f1 3 HDEL {t}b f2, {t}a -f1 {t}b -f2",
        "TXN 3 HDEL {t}a f1 3 HDEL {t}b f2 2 DEL {t}a, {t}a deleted {t}b -f2"
    })
    void changeNamesExactlyTheWrittenFields(String commandLine, String expected) {
        Map<String, String> fields =
                IntStream.range(0, 600).boxed().collect(Collectors.toMap(index -> "f" + index, _ -> "1"));
        Format1Rows format1Rows = new Format1Rows();
        format1Rows.addHash("{t}a", 1, fields);
        format1Rows.addHash("{t}b", 2, fields);
        Format1CostTest.Shard shard = new Format1CostTest.Shard();
        shard.applyChanges(format1Rows.rows);
        byte[][] arguments = Stream.of(commandLine.split(" ", -1))
                .map(Format1Rows::encodeText)
                .toArray(byte[][]::new);

        List<RowChange> entry = new CommandEngine(60_000)
                .executeWrite(shard, new byte[] {'r'}, arguments, 0)
                .changes();

        assertThat(new ChangeDecoder(shard.rows::get)
                        .decodeEntry(shard.sequence + 1, entry).stream()
                                .map(Format1ChangeTest::formatChange)
                                .collect(Collectors.joining(" ")))
                .isEqualTo(expected);
    }

    private static String formatChange(KeyChange change) {
        return new String(change.key(), UTF_8)
                + (change instanceof KeyChange.HashFields hash
                        ? hash.fields().stream()
                                .map(field -> (field.kind() == Field.Kind.DELETION ? " -" : " +")
                                        + new String(field.name(), UTF_8))
                                .collect(Collectors.joining())
                        : change instanceof KeyChange.Deletion ? " deleted" : " unchanged");
    }
}
