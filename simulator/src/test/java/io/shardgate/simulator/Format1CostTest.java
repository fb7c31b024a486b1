package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.commands.CommandEngine;
import io.shardgate.commands.idempotency.RequestRecord;
import io.shardgate.commands.migration.Format1Conversion.Cursor;
import io.shardgate.commands.migration.Format1Conversion.Step;
import io.shardgate.core.row.RecordReader;
import io.shardgate.core.row.Records;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowTables;
import io.shardgate.core.row.RowVisitor;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What the rows of format 1 cost the conversion and a client's write. */
class Format1CostTest {
    private final CommandEngine engine = new CommandEngine(3_600_000);
    private final Format1Rows format1Rows = new Format1Rows();

    static final class Shard implements RecordReader {
        final TreeMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
        long sequence = 1_000_000;
        int scannedRowCount;

        void applyChanges(List<RowChange> changes) {
            sequence++;
            changes.stream()
                    .filter(change -> change.kind() != RowChange.Kind.DISCARD_RANGE)
                    .forEach(change -> rows.compute(change.key(), (_, row) -> Records.applyChangeToRow(row, change)));
        }

        @Override
        public long getSequence() {
            return sequence;
        }

        @Override
        public boolean mayHaveFormat1Rows() {
            return true;
        }

        @Override
        public @Nullable ByteBuffer findRecord(byte[] key) {
            return Records.decodeRow(key, rows.get(key));
        }

        @Override
        public void scanRows(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
            for (Map.Entry<byte[], byte[]> row : rows.subMap(fromKey, toKey).entrySet()) {
                scannedRowCount++;
                if (!visitor.visitRow(row.getKey(), row.getValue())) {
                    return;
                }
            }
        }
    }

    @Test
    void conversionScansThePermanentRecordsOfAHashTagOnce() {
        int orderCount = 2_000;
        for (int index = 0; index < orderCount; index++) {
            format1Rows.addString("{shop}:" + index, index + 1L, "open");
            format1Rows.addPermanentRecord("shop", "order-" + index, 1, "+OK\r\n");
        }
        Shard shard = new Shard();
        shard.applyChanges(format1Rows.rows);

        for (Cursor cursor = Cursor.START; cursor != null; ) {
            Step step = engine.convertNextRows(shard, cursor, 16 << 10);
            shard.applyChanges(step.changes());
            cursor = step.nextCursor();
        }

        assertThat(shard.scannedRowCount).isLessThan(3 * orderCount);
        assertThat(shard.rows.entrySet())
                .filteredOn(row -> row.getKey()[0] == RowTables.PERMANENT_REQUESTS)
                .hasSize(orderCount)
                .allMatch(row -> RequestRecord.hasHashTag(row.getValue()));
    }

    @Test
    void writeToAnUnconvertedHashHasTheUsualLimit() {
        Map<String, String> fields =
                IntStream.range(0, 200_000).boxed().collect(Collectors.toMap(index -> "f" + index, _ -> "1"));
        format1Rows.addHash("scores", 1, fields);
        Shard shard = new Shard();
        shard.applyChanges(format1Rows.rows);
        byte[][] arguments = Stream.concat(
                        Stream.of("HSET", "scores"), fields.keySet().stream().flatMap(name -> Stream.of(name, "2")))
                .map(Format1Rows::encodeText)
                .toArray(byte[][]::new);

        assertThat(engine.executeWrite(shard, new byte[] {'r'}, arguments, 0).reply())
                .asString()
                .isEqualTo(":0\r\n");
    }
}
