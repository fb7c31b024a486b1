package io.shardgate.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.sun.management.ThreadMXBean;
import io.shardgate.commands.CommandEngine;
import io.shardgate.commands.WriteRequest;
import io.shardgate.commands.WriteResult;
import io.shardgate.commands.idempotency.TimeBounds;
import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.disk.StoreSnapshot;
import io.shardgate.core.row.FieldRecord;
import io.shardgate.core.row.RecordReader;
import io.shardgate.core.row.Records;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowCodec;
import io.shardgate.core.row.RowKey;
import io.shardgate.core.row.RowTables;
import io.shardgate.core.row.RowVisitor;
import io.shardgate.disk.file.FileDeleter;
import io.shardgate.disk.store.StoreCatalog;
import io.shardgate.disk.store.StoreEngine;
import io.shardgate.protocol.RequestIds;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * Prints what each operation on 300 KB players costs the engine and a RocksDB store, on one thread. An LRU cache of records stands in for
 * the node's. See journal/page-directory.md.
 */
final class RowLayoutBenchmark implements RecordReader {
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private static final long TIME_MILLIS = 1_800_000_000_000L;
    private static final int COUNTER_COUNT = 16;
    private static final ByteBuffer ABSENT = ByteBuffer.allocate(0);
    private static final String[] WORDS = {"iron", "steel", "oak", "bone", "jade", "silver", "ember", "frost"};

    /** The inventory of a player. */
    private enum Shape {
        NUMBERED(1800, 150),
        WORD_NAMES(1700, 150),
        UUID_NAMES(1600, 150),
        INCOMPRESSIBLE(1800, 150),
        LARGE_VALUES(100, 3000),
        TINY_FIELDS(12_000, 0);

        final int fieldCount;
        final int valueBytes;

        Shape(int fieldCount, int valueBytes) {
            this.fieldCount = fieldCount;
            this.valueBytes = valueBytes;
        }
    }

    private enum Operation {
        LOGIN,
        PURCHASE,
        UPDATE,
        INSERT,
        DELETE,
        COUNTER,
        ITEM_READ
    }

    private final CommandEngine engine = new CommandEngine(3_600_000);
    private final SplittableRandom random = new SplittableRandom(1);
    private final LinkedHashMap<RowKey, ByteBuffer> cache = new LinkedHashMap<>(16, 0.75f, true);
    private final List<RowChange> batch = new ArrayList<>();
    private final ShardStore store;
    private final RowCodec codec;
    private final Shape shape;
    private final int formatLevel;

    /** By player, the indexes of its items are from the first to before the end. */
    private final int[] firstIndexes;

    private final int[] endIndexes;
    private StoreSnapshot snapshot;
    private long sequence;
    private long cachedBytes;
    private long readCount;
    private long readBytes;
    private long loggedBytes;

    private RowLayoutBenchmark(StoreCatalog catalog, Shape shape, int formatLevel, int playerCount) throws IOException {
        store = catalog.openStore(new StoreId(0, 0));
        codec = catalog.getRowCodec();
        snapshot = store.openSnapshot();
        this.shape = shape;
        this.formatLevel = formatLevel;
        firstIndexes = new int[playerCount];
        endIndexes = new int[playerCount];
    }

    /**
     * The arguments are an empty directory, the shape, the format level, the player count, the operation count of a phase, and the phases.
     * The phase {@code PURCHASE:15} has a cache of 15 KB for each player.
     */
    public static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        StoreCatalog.Settings settings = new StoreCatalog.Settings(
                directory.resolve("stores"),
                Files.createDirectories(directory.resolve("temporary")),
                directory.resolve("state"),
                "storage-0-0",
                "127.0.0.1:1");
        try (FileDeleter deleter = new FileDeleter(directory.resolve("trash"));
                StoreEngine engine = new StoreEngine(24 << 20, 1, deleter.getReserve(), Duration.ofHours(1));
                StoreCatalog catalog = new StoreCatalog(settings, deleter, engine)) {
            RowLayoutBenchmark benchmark = new RowLayoutBenchmark(
                    catalog,
                    Shape.valueOf(arguments[1]),
                    Integer.parseInt(arguments[2]),
                    Integer.parseInt(arguments[3]));
            benchmark.loadPlayers();
            for (String phase : Arrays.asList(arguments).subList(5, arguments.length)) {
                String[] parts = phase.split(":", -1);
                benchmark.measureOperation(
                        Operation.valueOf(parts[0]), Integer.parseInt(parts[1]), Integer.parseInt(arguments[4]));
            }
            benchmark.printTableBytes();
            System.out.printf("backgroundWriteBytes=%d%n", catalog.getBackgroundWriteBytes());
            benchmark.store.closeStore();
        }
    }

    private void loadPlayers() {
        long cpuNanos = 0;
        for (int player = 0; player < endIndexes.length; player++) {
            List<String> profile = new ArrayList<>(List.of("HSET", createKey(player, "profile"), "gold", "1000000000"));
            List<String> inventory = new ArrayList<>(List.of("HSET", createKey(player, "inventory")));
            for (int index = 0; index < COUNTER_COUNT; index++) {
                Collections.addAll(profile, "attribute" + index, createJson(60).substring(0, 60));
                Collections.addAll(inventory, "count:" + index, "0");
            }
            while (endIndexes[player] < shape.fieldCount) {
                Collections.addAll(inventory, createName(player, endIndexes[player]++), createValue());
            }
            byte[][] command = createTxn(profile, inventory);
            long startNanos = THREADS.getCurrentThreadCpuTime();
            executeWrite(command);
            storeBatch(0);
            cpuNanos += THREADS.getCurrentThreadCpuTime() - startNanos;
        }
        System.out.printf("load cpuMicros=%d%n", cpuNanos / 1000 / endIndexes.length);
        printTableBytes();
    }

    private void printTableBytes() {
        store.flushStore();
        System.out.printf("tableBytesPerPlayer=%d%n", store.getSizeBytes() / endIndexes.length);
    }

    /** Each batch has one operation on each of several players, so no operation reads a row that is missing in the store. */
    private void measureOperation(Operation operation, int cacheKilobytesPerPlayer, int operationCount) {
        int playerCount = endIndexes.length;
        int count = operation == Operation.LOGIN ? 2 * playerCount : operationCount;
        long cacheBytes = 1000L * cacheKilobytesPerPlayer * playerCount;
        long executionNanos = 0;
        long storeNanos = 0;
        for (int doneCount = -count; doneCount < count; doneCount += 200) {
            if (doneCount <= 0) {
                executionNanos = storeNanos = readCount = readBytes = loggedBytes = 0;
            }
            List<byte[][]> commands = random.ints(0, playerCount)
                    .distinct()
                    .limit(200)
                    .mapToObj(player -> createCommand(operation, player))
                    .toList();
            long startNanos = THREADS.getCurrentThreadCpuTime();
            for (byte[][] command : commands) {
                if (operation == Operation.LOGIN || operation == Operation.ITEM_READ) {
                    checkReply(engine.executeRead(this, command).reply(), "*2\r\n:1");
                } else {
                    executeWrite(command);
                }
            }
            long executedNanos = THREADS.getCurrentThreadCpuTime();
            storeBatch(cacheBytes);
            executionNanos += executedNanos - startNanos;
            storeNanos += THREADS.getCurrentThreadCpuTime() - executedNanos;
        }
        System.out.printf(
                "%s cacheKilobytes=%d executeMicros=%.1f storeMicros=%.1f reads=%.2f readBytes=%d loggedBytes=%d%n",
                operation,
                cacheKilobytesPerPlayer,
                executionNanos / 1e3 / count,
                storeNanos / 1e3 / count,
                (double) readCount / count,
                readBytes / count,
                loggedBytes / count);
    }

    private byte[][] createCommand(Operation operation, int player) {
        String profile = createKey(player, "profile");
        String inventory = createKey(player, "inventory");
        List<String> payment = List.of("HINCRBY", profile, "gold", "-1");
        List<String> increment = List.of("HINCRBY", inventory, "count:" + random.nextInt(COUNTER_COUNT), "1");
        String item = createName(player, random.nextInt(firstIndexes[player], endIndexes[player]));
        return switch (operation) {
            case PURCHASE -> createTxn(payment, increment, List.of("HSET", inventory, item, createValue()));
            case UPDATE -> createTxn(payment, List.of("HSET", inventory, item, createValue()));
            case INSERT ->
                createTxn(payment, List.of("HSET", inventory, createName(player, endIndexes[player]++), createValue()));
            case DELETE -> createTxn(payment, List.of("HDEL", inventory, createName(player, firstIndexes[player]++)));
            case COUNTER -> createTxn(payment, increment);
            case ITEM_READ -> createTxn(List.of("HGET", inventory, item));
            case LOGIN -> createTxn(List.of("HGETALL", profile), List.of("HGETALL", inventory));
        };
    }

    private void executeWrite(byte[][] command) {
        WriteRequest request = new WriteRequest(RequestIds.generateUuidV7(TIME_MILLIS + sequence / 8, random), command);
        request.setFormatLevel(formatLevel);
        WriteResult result = engine.executeWrite(this, request, TimeBounds.createExact(TIME_MILLIS + sequence / 8));
        checkReply(result.reply(), "*2\r\n:1");
        sequence++;
        for (RowChange change : result.changes()) {
            loggedBytes += change.key().length + change.value().length;
            if (change.key()[0] != RowTables.ANNOTATIONS) {
                batch.add(applyToCache(change));
            }
        }
    }

    /** Returns the change for the store. */
    @SuppressWarnings("ReferenceEquality")
    private RowChange applyToCache(RowChange change) {
        RowKey key = new RowKey(change.key());
        ByteBuffer cached = cache.get(key);
        boolean isAppend = change.kind() == RowChange.Kind.APPEND;
        if (RowTables.isRequestRecord(change.key()) || (isAppend && cached == null)) {
            return change;
        }
        cachedBytes -= cached == null ? 0 : measureEntry(cached);
        ByteBuffer record = Records.applyChange(cached == ABSENT ? null : cached, true, change);
        cacheRecord(key, record);
        return isAppend && new FieldRecord(record).isRewriteDue()
                ? new FieldRecord(record).createRewrite(change.key())
                : change;
    }

    private void cacheRecord(RowKey key, ByteBuffer record) {
        cache.put(key, record == null ? ABSENT : record);
        cachedBytes += measureEntry(record == null ? ABSENT : record);
    }

    private void storeBatch(long cacheBytes) {
        if (!batch.isEmpty()) {
            store.applyBatch(batch, sequence);
            batch.clear();
            snapshot.closeSnapshot();
            snapshot = store.openSnapshot();
        }
        while (cachedBytes > cacheBytes) {
            cachedBytes -= measureEntry(cache.pollFirstEntry().getValue());
        }
    }

    @Override
    public long getSequence() {
        return sequence;
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public ByteBuffer findRecord(byte[] key) {
        if (RowTables.isRequestRecord(key)) {
            return null;
        }
        ByteBuffer record = cache.get(new RowKey(key));
        if (record != null) {
            return record == ABSENT ? null : record;
        }
        readCount++;
        return loadRecord(key, snapshot.getStoredValue(key, _ -> {}));
    }

    @Override
    public void prefetchRows(byte[] prefix, boolean needsAllRows) {
        if (needsAllRows && cache.get(new RowKey(prefix)) == null) {
            readCount++;
            cacheRecord(new RowKey(prefix), null);
            snapshot.scanStoredValues(prefix, RowTables.createPrefixEnd(prefix), (key, storedValue) -> {
                if (!cache.containsKey(new RowKey(key))) {
                    loadRecord(key, storedValue);
                }
                return true;
            });
        }
    }

    @Override
    public void scanRows(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
        readCount++;
        snapshot.scanRows(fromKey, toKey, (key, row) -> {
            readBytes += row.length;
            return visitor.visitRow(key, row);
        });
    }

    private ByteBuffer loadRecord(byte[] key, byte[] storedValue) {
        ByteBuffer record = storedValue == null ? null : codec.decodeRecord(key, storedValue);
        readBytes += storedValue == null ? 0 : storedValue.length;
        cacheRecord(new RowKey(key), record);
        if (record != null && RowTables.hasFields(key) && new FieldRecord(record).isRewriteDue()) {
            batch.add(new FieldRecord(record).createRewrite(key));
        }
        return record;
    }

    private static int measureEntry(ByteBuffer record) {
        return 80 + record.limit();
    }

    private static void checkReply(byte[] reply, String expectedPrefix) {
        String prefix = new String(reply, 0, Math.min(reply.length, 200), ISO_8859_1);
        if (!prefix.startsWith(expectedPrefix)) {
            throw new IllegalStateException("unexpected reply=" + prefix);
        }
    }

    private static String createKey(int player, String suffix) {
        return "{player" + player + "}:" + suffix;
    }

    private String createName(int player, int index) {
        SplittableRandom source = new SplittableRandom((long) player << Integer.SIZE | index);
        return switch (shape) {
            case UUID_NAMES -> new UUID(source.nextLong(), source.nextLong()).toString();
            case WORD_NAMES -> WORDS[source.nextInt(8)] + "_" + WORDS[source.nextInt(8)] + "_sword_" + index;
            default -> "item:" + (1_000_000 + index);
        };
    }

    private String createValue() {
        if (shape == Shape.INCOMPRESSIBLE) {
            byte[] value = new byte[shape.valueBytes];
            random.nextBytes(value);
            return new String(value, ISO_8859_1);
        }
        return shape == Shape.TINY_FIELDS ? Integer.toString(random.nextInt(100_000)) : createJson(shape.valueBytes);
    }

    private String createJson(int byteCount) {
        StringBuilder json = new StringBuilder();
        while (json.length() < byteCount - 75) {
            json.append("{\"uid\":\"" + Integer.toHexString(random.nextInt()) + "\",\"type\":\""
                    + WORDS[random.nextInt(8)]
                    + "_sword\",\"level\":" + random.nextInt(64) + ",\"wear\":" + random.nextInt(1024) + ",\"gems\":["
                    + random.nextInt(64) + "," + random.nextInt(64) + "],\"stats\":{\"attack\":" + random.nextInt(512)
                    + ",\"defense\":" + random.nextInt(256) + "},\"rarity\":\"rare\",\"acquired\":"
                    + (1_720_000_000 + random.nextInt(30_000_000)) + "}");
        }
        return json.isEmpty() ? createJson(150) : json.toString();
    }

    @SafeVarargs
    private static byte[][] createTxn(List<String>... steps) {
        List<String> arguments = new ArrayList<>(List.of("TXN"));
        for (List<String> step : steps) {
            arguments.add(Integer.toString(step.size()));
            arguments.addAll(step);
        }
        byte[][] command = new byte[arguments.size()][];
        Arrays.setAll(command, index -> arguments.get(index).getBytes(ISO_8859_1));
        return command;
    }
}
