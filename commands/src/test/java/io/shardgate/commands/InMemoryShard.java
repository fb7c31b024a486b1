package io.shardgate.commands;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.commands.idempotency.RequestKeys;
import io.shardgate.commands.idempotency.TimeBounds;
import io.shardgate.commands.keyspace.DirectoryAudit;
import io.shardgate.commands.keyspace.LayoutLimits;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.row.RecordReader;
import io.shardgate.core.row.Records;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowReader;
import io.shardgate.core.row.RowTables;
import io.shardgate.core.row.RowVisitor;
import io.shardgate.protocol.RequestIds;
import io.shardgate.protocol.command.CommandTable;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A shard in a sorted map. It fails a test that reads or writes a discarded range, or leaves a page that differs from its summary. */
final class InMemoryShard implements RecordReader, RowReader {
    static final long RETENTION_MILLIS = 60_000;
    static final long START_MILLIS = 1_800_000_000_000L;

    CommandEngine engine = new CommandEngine(RETENTION_MILLIS);
    final TreeMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    final List<RowChange> discardedRanges = new ArrayList<>();
    final Set<Byte> lookedUpTables = new HashSet<>();
    long timeMillis = START_MILLIS;
    int formatLevel = FormatLevels.MAX_SUPPORTED;
    long sequence;
    int lookupCount;
    int scanCount;
    long peakUsedBytes;
    Runnable lookupListener = () -> {};
    Consumer<List<RowChange>> entryListener = _ -> {};
    /** The bytes of keys and values in the last entry. */
    int lastEntryBytes;

    List<RowChange> lastEntry;

    private final boolean isDiscardDelayed;
    private final Random cancellations;
    private int requestCount;
    private int attemptCount;

    private static final class CancelledException extends RuntimeException {}

    InMemoryShard() {
        this(false, null);
    }

    /** {@code cancellations}, unless null, decides which reads cancel their command. */
    InMemoryShard(boolean isDiscardDelayed, Random cancellations) {
        this.isDiscardDelayed = isDiscardDelayed;
        this.cancellations = cancellations;
    }

    InMemoryShard useLimits(int pageBytes, int chunkBytes) {
        engine = new CommandEngine(RETENTION_MILLIS, new LayoutLimits(pageBytes, chunkBytes));
        return this;
    }

    static byte[][] encodeArguments(String... arguments) {
        return Arrays.stream(arguments).map(text -> text.getBytes(ISO_8859_1)).toArray(byte[][]::new);
    }

    /** Returns the arguments of a {@code TXN}; each step is split at spaces. */
    static String[] createTxn(String... steps) {
        List<String> arguments = new ArrayList<>(List.of("TXN"));
        for (String step : steps) {
            List<String> stepArguments = List.of(step.split(" "));
            arguments.add(String.valueOf(stepArguments.size()));
            arguments.addAll(stepArguments);
        }
        return arguments.toArray(String[]::new);
    }

    /** Returns the RESP lines of {@code reply}, joined by spaces. */
    static String formatReply(byte[] reply) {
        return new String(reply, 0, reply.length - 2, ISO_8859_1).replace("\r\n", " ");
    }

    String runLine(String commandLine) {
        return runCommand(commandLine.split(" "));
    }

    String runTxn(String... steps) {
        return runCommand(createTxn(steps));
    }

    String runCommand(String... arguments) {
        return runCommand(encodeArguments(arguments));
    }

    /** Runs a read, or a write with a new request ID. */
    String runCommand(byte[][] arguments) {
        boolean isWrite = CommandTable.parseRouterCommand(arguments).isWrite();
        byte[] requestId = RequestIds.generateUuidV7(timeMillis, new SplittableRandom(requestCount++));
        return formatReply(
                isWrite
                        ? runWrite(requestId, arguments).reply()
                        : runRead(arguments).reply());
    }

    ReadResult runRead(byte[][] arguments) {
        return retryCancelled(() -> engine.executeRead(this, arguments));
    }

    WriteResult runWrite(byte[] requestId, byte[][] arguments) {
        WriteRequest request = new WriteRequest(requestId, arguments);
        request.setFormatLevel(formatLevel);
        WriteResult result =
                retryCancelled(() -> engine.executeWrite(this, request, TimeBounds.createExact(timeMillis)));
        applyEntry(result.changes());
        return result;
    }

    List<RowChange> expireRequestIds() {
        List<RowChange> changes = retryCancelled(() -> engine.expireRequestIds(this, timeMillis));
        applyEntry(changes);
        return changes;
    }

    /** Stores a record under exactly {@code requestId}, as format 1 did for every ID but a UUIDv7. */
    void storePermanentRecord(String hashTag, String requestId, long digest, String reply) {
        byte[] replyBytes = (reply + "\r\n").getBytes(ISO_8859_1);
        rows.put(
                RequestKeys.createPermanentKey(hashTag.getBytes(ISO_8859_1), requestId.getBytes(ISO_8859_1)),
                ByteBuffer.allocate(Long.BYTES + 1 + replyBytes.length)
                        .putLong(digest)
                        .put((byte) 1)
                        .put(replyBytes)
                        .array());
    }

    /** Counts the rows of the tables named in {@code tables}. */
    long countRows(String tables) {
        return rows.keySet().stream().filter(key -> tables.indexOf(key[0]) >= 0).count();
    }

    @Override
    public long getSequence() {
        return sequence;
    }

    @Override
    public ByteBuffer findRecord(byte[] key) {
        lookupCount++;
        lookedUpTables.add(key[0]);
        lookupListener.run();
        cancelAtRandom();
        checkNotDiscarded(key);
        return Records.decodeRow(key, rows.get(key));
    }

    @Override
    public byte[] getRow(byte[] key) {
        return rows.get(key);
    }

    @Override
    public void scanRows(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
        scanCount++;
        for (Map.Entry<byte[], byte[]> row : rows.subMap(fromKey, toKey).entrySet()) {
            cancelAtRandom();
            checkNotDiscarded(row.getKey());
            if (!visitor.visitRow(row.getKey(), row.getValue())) {
                return;
            }
        }
    }

    @Override
    public void checkUsage(long usedBytes) {
        peakUsedBytes = Math.max(peakUsedBytes, usedBytes);
    }

    void applyEntry(List<RowChange> changes) {
        entryListener.accept(changes);
        if (changes.isEmpty()) {
            return;
        }
        sequence++;
        lastEntryBytes = 0;
        lastEntry = changes;
        for (RowChange change : changes) {
            lastEntryBytes += change.key().length + change.value().length;
            if (change.kind() == RowChange.Kind.DISCARD_RANGE) {
                discardedRanges.add(change);
                if (!isDiscardDelayed) {
                    rows.subMap(change.key(), change.value()).clear();
                }
                continue;
            }
            checkNotDiscarded(change.key());
            rows.compute(change.key(), (key, row) -> {
                assertThat(row != null || change.kind() != RowChange.Kind.APPEND)
                        .as("the appended row exists")
                        .isTrue();
                byte[] changedRow = Records.applyChangeToRow(row, change);
                // As in a replica, a row is folded now and then.
                return changedRow != null && sequence % 5 == 0 ? Records.normalizeRow(key, changedRow) : changedRow;
            });
        }
        changes.stream()
                .filter(change -> change.key()[0] == RowTables.PAGES && change.kind() != RowChange.Kind.DISCARD_RANGE)
                .filter(change -> !isDiscarded(change.key()))
                .forEach(change -> assertThat(DirectoryAudit.findDifference(this, change.key()))
                        .isEmpty());
    }

    private <T> T retryCancelled(Supplier<T> execution) {
        for (attemptCount = 0; ; attemptCount++) {
            try {
                return execution.get();
            } catch (CancelledException cancelled) {
                assertThat(attemptCount).as("attemptCount").isLessThan(3);
            }
        }
    }

    private void cancelAtRandom() {
        if (cancellations != null && attemptCount < 3 && cancellations.nextInt(6) == 0) {
            throw new CancelledException();
        }
    }

    private void checkNotDiscarded(byte[] key) {
        if (isDiscarded(key)) {
            throw new AssertionError("row " + Arrays.toString(key) + " is in a discarded range");
        }
    }

    private boolean isDiscarded(byte[] key) {
        return discardedRanges.stream()
                .anyMatch(range -> Arrays.compareUnsigned(key, range.key()) >= 0
                        && Arrays.compareUnsigned(key, range.value()) < 0);
    }
}
