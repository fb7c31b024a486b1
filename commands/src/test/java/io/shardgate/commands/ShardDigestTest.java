package io.shardgate.commands;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.row.Records;
import io.shardgate.core.row.RowReader;
import io.shardgate.core.row.RowVisitor;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardDigestTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 68, 69, 136, 1000})
    void digestDoesNotDependOnTheStepSize(long stepBytes) {
        Map<String, String> rows = Map.of("Ka", "12", "Ka\0", "3", "Kb", "", "R", "45");

        assertThat(computeDigest(rows, stepBytes)).isEqualTo(computeDigest(rows, Long.MAX_VALUE));
    }

    @Test
    void digestDoesNotDependOnWhenRowsWereFolded() {
        InMemoryShard shard = new InMemoryShard();
        shard.runLine("HSET k a 1 b 2");
        shard.runLine("HDEL k a");
        TreeMap<byte[], byte[]> foldedRows = new TreeMap<>(shard.rows);
        foldedRows.replaceAll(Records::normalizeRow);

        assertThat(foldedRows).isNotEqualTo(shard.rows);
        assertThat(digestRows(foldedRows, 1)).isEqualTo(digestRows(shard.rows, 1));
    }

    @Test
    void differentRowsHaveDifferentDigests() {
        List<Map<String, String>> shards = List.of(
                Map.of(),
                Map.of("Ka", "bc"),
                Map.of("Kab", "c"),
                Map.of("Ka", "bd"),
                Map.of("Ka", "bc", "S", ""),
                Map.of("A", "", "Ka", "bc"));

        assertThat(shards.stream().map(rows -> computeDigest(rows, 1)))
                .doesNotHaveDuplicates()
                .doesNotContain(0L);
    }

    private static long computeDigest(Map<String, String> rows, long stepBytes) {
        TreeMap<byte[], byte[]> sortedRows = new TreeMap<>(Arrays::compareUnsigned);
        rows.forEach((key, value) -> sortedRows.put(key.getBytes(UTF_8), value.getBytes(UTF_8)));
        return digestRows(sortedRows, stepBytes);
    }

    private static long digestRows(SortedMap<byte[], byte[]> sortedRows, long stepBytes) {
        ShardDigest digest = new ShardDigest();
        boolean isComplete = false;
        while (!isComplete) {
            isComplete = digest.addNextRows(new SortedRows(sortedRows), stepBytes);
        }
        return digest.finishDigest();
    }

    private record SortedRows(SortedMap<byte[], byte[]> rows) implements RowReader {
        @Override
        public long getSequence() {
            return 1;
        }

        @Override
        public byte[] getRow(byte[] key) {
            return rows.get(key);
        }

        @Override
        public void scanRows(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
            for (Map.Entry<byte[], byte[]> row : rows.subMap(fromKey, toKey).entrySet()) {
                if (!visitor.visitRow(row.getKey(), row.getValue())) {
                    return;
                }
            }
        }
    }
}
