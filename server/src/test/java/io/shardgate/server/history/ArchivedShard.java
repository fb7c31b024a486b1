package io.shardgate.server.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shardgate.backup.backend.ObjectStores;
import io.shardgate.backup.format.ArchivedWrite;
import io.shardgate.backup.format.CheckpointIndex;
import io.shardgate.backup.format.CheckpointName;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint;
import io.shardgate.backup.format.RestorePoint.ArchivedCheckpoint;
import io.shardgate.backup.format.RestorePoint.RetentionRule;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.backup.format.SegmentName;
import io.shardgate.commands.CommandEngine;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.BackupMessage.StoreDifference;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.row.RecordReader;
import io.shardgate.core.row.Records;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowVisitor;
import io.shardgate.protocol.ClusterIds;
import io.shardgate.storage.log.ShardWrite;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The only shard of a cluster, which archives each of its writes as a segment. */
final class ArchivedShard implements RecordReader {
    /** No reader of this release's points may depend on the uploader's clock. */
    private static final long UPLOADER_TIME_MILLIS = 777;

    final ClusterArchive archive;
    private final CommandEngine engine = new CommandEngine(60_000);
    private final TreeMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    final List<StoreDifference> differences = new ArrayList<>();
    private final List<SequenceRange> lostRanges = new ArrayList<>();
    private long sequence;
    private long firstSequence;
    private long pointNumber;
    boolean isArchiving = true;
    long backupId = 1;

    /** Further chains of each point, which have no objects. */
    List<ShardChain> otherChains = List.of();

    /** Absent in the points of release 0.3.0. */
    @Nullable
    RetentionRule retention = new RetentionRule(1, 10_000, 3_600_000);

    ArchivedShard(Path directory) throws IOException {
        archive = ClusterArchive.createArchive(
                new ObjectStores(), "file://" + directory, ClusterIds.createClusterId(1, false, 1));
        writeCheckpoint();
    }

    static byte[][] encodeArguments(String commandLine) {
        return Stream.of(commandLine.split(" ", -1))
                .map(text -> text.getBytes(UTF_8))
                .toArray(byte[][]::new);
    }

    /** The request ID is "order-" and the write's sequence. */
    void runWrite(long timeMillis, String commandLine) throws IOException {
        runWrite(timeMillis, encodeArguments(commandLine));
    }

    void runWrite(long timeMillis, byte[][] arguments) throws IOException {
        logChanges(
                timeMillis,
                engine.executeWrite(this, ("order-" + (sequence + 1)).getBytes(UTF_8), arguments, 1)
                        .changes());
    }

    void logChanges(long timeMillis, List<RowChange> changes) throws IOException {
        for (RowChange change : changes) {
            if (change.kind() == RowChange.Kind.DISCARD_RANGE) {
                rows.subMap(change.key(), change.value()).clear();
            } else {
                rows.compute(change.key(), (_, row) -> Records.applyChangeToRow(row, change));
            }
        }
        byte[] payload = new ShardWrite(0, ++sequence, changes).encodePayload(timeMillis);
        if (isArchiving) {
            archive.writeSegment(
                    new SegmentName(0, sequence - 1, sequence),
                    List.of(new ArchivedWrite(sequence, UPLOADER_TIME_MILLIS, payload)));
        }
    }

    /** A forced recovery loses writes that were never archived. */
    SequenceRange loseWrites() throws IOException {
        lostRanges.add(new SequenceRange(sequence + 1, sequence + 1, sequence + 99));
        sequence += 100;
        writeCheckpoint();
        return lostRanges.getLast();
    }

    /** Begins a chain at the present sequence, with one part for each row. */
    void writeCheckpoint() throws IOException {
        firstSequence = sequence;
        CheckpointName name = new CheckpointName(0, sequence, 1);
        int partIndex = 0;
        for (Map.Entry<byte[], byte[]> row : rows.entrySet()) {
            archive.writePart(name, partIndex++, List.of(RowChange.createChange(row.getKey(), row.getValue())));
        }
        archive.writeIndex(name, new CheckpointIndex(List.copyOf(rows.keySet())));
    }

    PointName writePoint(long timeMillis) throws IOException {
        return writePoint(pointNumber + 1, timeMillis);
    }

    PointName writeInconsistentPoint(long timeMillis) throws IOException {
        return writePoint(pointNumber + 1, timeMillis, PointName.Kind.INCONSISTENT);
    }

    PointName writePoint(long number, long timeMillis) throws IOException {
        return writePoint(number, timeMillis, PointName.Kind.CONSISTENT);
    }

    /** Writes an incomplete point with {@code chains}, which this shard's later points do not continue. */
    void writeChains(long timeMillis, ShardChain... chains) throws IOException {
        archive.writePoint(
                new PointName(++pointNumber, timeMillis, PointName.Kind.INCOMPLETE),
                new RestorePoint(backupId, FormatLevels.MAX_SUPPORTED, List.of(), List.of(chains), List.of(), 0));
    }

    PointName writePoint(long number, long timeMillis, PointName.Kind kind) throws IOException {
        pointNumber = number;
        PointName name = new PointName(number, timeMillis, kind);
        ShardChain chain =
                new ShardChain(0, firstSequence, sequence, List.copyOf(lostRanges), new ArchivedCheckpoint(1, 0, 0), 0);
        archive.writePoint(
                name,
                new RestorePoint(
                        backupId,
                        FormatLevels.MAX_SUPPORTED,
                        List.of(),
                        Stream.concat(Stream.of(chain), otherChains.stream()).toList(),
                        List.of(),
                        0,
                        retention,
                        differences,
                        List.of()));
        return name;
    }

    @Override
    public long getSequence() {
        return sequence;
    }

    @Override
    public @Nullable ByteBuffer findRecord(byte[] key) {
        return Records.decodeRow(key, rows.get(key));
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
