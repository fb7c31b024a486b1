package io.shardgate.commands;

import static io.shardgate.commands.InMemoryShard.RETENTION_MILLIS;
import static io.shardgate.commands.InMemoryShard.START_MILLIS;
import static io.shardgate.commands.InMemoryShard.createTxn;
import static io.shardgate.commands.InMemoryShard.encodeArguments;

import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowReader;
import io.shardgate.core.row.RowVisitor;
import io.shardgate.protocol.RequestIds;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntFunction;

/** Prints the logged bytes, row accesses and CPU time of the engine alone. See {@code journal/record-layout.md}. */
final class RowLayoutBenchmark implements RowReader {
    private static final int PLAYER_COUNT = 200;
    private static final int OPERATION_COUNT = 50_000;

    private final CommandEngine engine = new CommandEngine(RETENTION_MILLIS);
    private final Map<ByteBuffer, byte[]> rows = new HashMap<>();
    private final TreeMap<byte[], byte[]> sortedRows = new TreeMap<>(Arrays::compareUnsigned);
    private final SplittableRandom random = new SplittableRandom(1);
    private long sequence = 1_000_000_000;
    private long loggedBytes;
    private long lookupCount;
    private long scanCount;

    private RowLayoutBenchmark() {}

    /** The argument is the number of items in each inventory. */
    public static void main(String[] arguments) {
        new RowLayoutBenchmark().runWorkloads(Integer.parseInt(arguments[0]));
    }

    @Override
    public long getSequence() {
        return sequence;
    }

    @Override
    public byte[] getRow(byte[] key) {
        lookupCount++;
        return rows.get(ByteBuffer.wrap(key));
    }

    @Override
    public void scanRows(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
        scanCount++;
        for (Map.Entry<byte[], byte[]> row : sortedRows.subMap(fromKey, toKey).entrySet()) {
            if (!visitor.visitRow(row.getKey(), row.getValue())) {
                return;
            }
        }
    }

    private void runWorkloads(int itemCount) {
        for (int player = 0; player < PLAYER_COUNT; player++) {
            runWrite(encodeArguments("HSET", formatKey(player, "profile"), "gold", "900000000"));
            for (int i = 0; i < 15; i++) {
                runWrite(encodeArguments("HSET", formatKey(player, "profile"), "field" + i, "x".repeat(60)));
            }
            for (int i = 0; i < itemCount; i++) {
                runWrite(encodeArguments("HSET", formatKey(player, "inventory"), "item" + i, "1"));
            }
        }
        measureWorkload(
                "purchase",
                true,
                player -> createTxn(
                        "REQUIRE " + formatKey(player, "profile") + " gold GE 100",
                        "HINCRBY " + formatKey(player, "profile") + " gold -100",
                        "HINCRBY " + formatKey(player, "inventory") + " item" + random.nextInt(itemCount) + " 1"));
        measureWorkload("profile read", false, player -> new String[] {"HGETALL", formatKey(player, "profile")});
        measureWorkload("field update", true, player -> new String[] {
            "HSET", formatKey(player, "profile"), "field" + random.nextInt(15), "%060d".formatted(random.nextInt())
        });
    }

    /** Runs the workload four times and reports the last run. Applying the changes is not timed. */
    private void measureWorkload(String name, boolean isWrite, IntFunction<String[]> commandFactory) {
        long engineNanos = 0;
        for (int run = 0; run < 4; run++) {
            engineNanos = 0;
            loggedBytes = 0;
            lookupCount = 0;
            scanCount = 0;
            for (int batch = 0; batch < OPERATION_COUNT / PLAYER_COUNT; batch++) {
                engineNanos += runBatch(isWrite, commandFactory);
            }
        }
        double count = OPERATION_COUNT;
        System.out.printf(
                "%s: %.0f bytes, %.1f lookups, %.1f scans, %.2f us%n",
                name, loggedBytes / count, lookupCount / count, scanCount / count, engineNanos / count / 1_000);
    }

    /** Runs one command for each player at one sequence, and returns the CPU time in nanoseconds. */
    private long runBatch(boolean isWrite, IntFunction<String[]> commandFactory) {
        byte[][][] commands = new byte[PLAYER_COUNT][][];
        byte[][] requestIds = new byte[PLAYER_COUNT][];
        Arrays.setAll(commands, player -> encodeArguments(commandFactory.apply(player)));
        Arrays.setAll(requestIds, _ -> RequestIds.generateUuidV7(START_MILLIS, random));
        Object[] results = new Object[PLAYER_COUNT];
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        for (int i = 0; i < PLAYER_COUNT; i++) {
            results[i] = isWrite
                    ? engine.executeWrite(this, requestIds[i], commands[i], START_MILLIS)
                    : engine.executeRead(this, commands[i]);
        }
        long elapsedNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
        for (Object result : results) {
            if (result instanceof WriteResult write) {
                applyChanges(write.changes());
            }
        }
        return elapsedNanos;
    }

    private void runWrite(byte[][] arguments) {
        applyChanges(engine.executeWrite(this, RequestIds.generateUuidV7(START_MILLIS, random), arguments, START_MILLIS)
                .changes());
    }

    private void applyChanges(List<RowChange> changes) {
        sequence++;
        for (RowChange change : changes) {
            loggedBytes += change.key().length + change.value().length;
            if (change.kind() != RowChange.Kind.PUT_UNCACHED) {
                byte[] value = change.kind() == RowChange.Kind.PUT ? change.value() : null;
                rows.compute(ByteBuffer.wrap(change.key()), (_, _) -> value);
                sortedRows.compute(change.key(), (_, _) -> value);
            }
        }
    }

    private static String formatKey(int player, String suffix) {
        return "{p" + (1_000_000 + player) + "}:" + suffix;
    }
}
