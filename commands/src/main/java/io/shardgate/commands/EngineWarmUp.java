package io.shardgate.commands;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.shardgate.commands.idempotency.TimeBounds;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.row.RecordReader;
import io.shardgate.core.row.Records;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowReader;
import io.shardgate.core.row.RowVisitor;
import io.shardgate.protocol.RequestIds;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Executes sample writes on rows in memory until the JVM compiles their code. A follower executes no write, so it would
 * otherwise interpret the backlog of its first failover (journal/planned-maintenance.md).
 */
public final class EngineWarmUp implements RowReader {
    /** Above the JVM's threshold for the first compiler. */
    private static final int ROUND_COUNT = 300;

    private static final long TIME_MILLIS = 1L << 40;
    private static final String LONG_VALUE = "v".repeat(200);
    private static final List<String> COMMANDS = List.of(
            "HSET {p}a name " + LONG_VALUE + " gold 1000",
            "TXN 5 REQUIRE {p}a gold GE 1 4 HINCRBY {p}a gold -1 4 HINCRBY {p}b item 1",
            "HINCRBY {p}a level 1",
            "HSET {p}b"
                    + IntStream.range(0, 70)
                            .mapToObj(index -> " f" + index + " " + (index % 2 == 0 ? LONG_VALUE : "1"))
                            .collect(Collectors.joining()),
            "TXN 4 HSET {p}b sword " + LONG_VALUE + " 3 HDEL {p}b f1",
            "SET {p}c " + LONG_VALUE,
            "INCR {p}d",
            "HDEL {p}a level",
            "DEL {p}c");

    private final TreeMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    private long sequence;

    private EngineWarmUp() {}

    /** Throws if a sample is refused, since it would then skip the code that it is meant to run. */
    public static void executeSamples() {
        EngineWarmUp shard = new EngineWarmUp();
        CommandEngine engine = new CommandEngine(1_000);
        // Request IDs need only be distinct. The generator discards the low bits.
        RandomGenerator idSource = () -> shard.sequence << Byte.SIZE;
        List<byte[][]> commands = COMMANDS.stream()
                .map(command -> Stream.of(command.split(" ", -1))
                        .map(word -> word.getBytes(US_ASCII))
                        .toArray(byte[][]::new))
                .toList();
        for (int round = 0; round < ROUND_COUNT; round++) {
            for (byte[][] arguments : commands) {
                WriteRequest request = new WriteRequest(RequestIds.generateUuidV7(TIME_MILLIS, idSource), arguments);
                request.setFormatLevel(FormatLevels.MAX_SUPPORTED);
                WriteResult result =
                        engine.executeWrite(RecordReader.wrapRows(shard), request, TimeBounds.createExact(TIME_MILLIS));
                if (result.reply()[0] == '-') {
                    throw new IllegalStateException("a sample write got reply=" + new String(result.reply(), US_ASCII));
                }
                for (RowChange change : result.changes()) {
                    shard.rows.compute(change.key(), (key, row) -> {
                        byte[] changedRow = Records.applyChangeToRow(row, change);
                        return changedRow == null ? null : Records.normalizeRow(key, changedRow);
                    });
                }
                shard.sequence++;
            }
        }
    }

    @Override
    public long getSequence() {
        return sequence;
    }

    @Override
    public byte @Nullable [] getRow(byte[] key) {
        return rows.get(key);
    }

    @Override
    public void scanRows(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
        throw new IllegalStateException("no sample command scans rows");
    }
}
