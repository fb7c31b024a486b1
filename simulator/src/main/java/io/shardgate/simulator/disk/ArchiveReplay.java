package io.shardgate.simulator.disk;

import io.shardgate.backup.ChainReader;
import io.shardgate.backup.format.ArchivedWrite;
import io.shardgate.backup.format.CheckpointName;
import io.shardgate.core.row.RecordReader;
import io.shardgate.core.row.RowTables;
import io.shardgate.storage.log.ShardWrite;
import java.io.IOException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Restores a chain of the archive into simulated rows. */
public final class ArchiveReplay {
    private ArchiveReplay() {}

    /** Returns the digest of the rows at the checkpoint and after each write, by sequence. */
    public static NavigableMap<Long, Long> computeDigests(ChainReader reader) throws IOException {
        return replayChain(reader, new Rows());
    }

    /** Returns the rows at the end of the chain. */
    public static RecordReader restoreRows(ChainReader reader) throws IOException {
        Rows rows = new Rows();
        replayChain(reader, rows);
        return RecordReader.wrapRows(rows);
    }

    /** Returns whether the checkpoint is of a store that {@link DiskHost#alterStore} has changed, which no digest here shows. */
    public static boolean hasAlteredCheckpoint(ChainReader reader) throws IOException {
        Rows rows = new Rows();
        readCheckpoint(reader, rows);
        return rows.hasExtraRow();
    }

    private static void readCheckpoint(ChainReader reader, Rows rows) throws IOException {
        CheckpointName checkpoint = reader.getCheckpointName();
        int partCount = reader.archive().readIndex(checkpoint).firstKeys().size();
        for (int partIndex = 0; partIndex < partCount; partIndex++) {
            rows.applyBatch(reader.archive().readPart(checkpoint, partIndex), 0);
        }
    }

    private static NavigableMap<Long, Long> replayChain(ChainReader reader, Rows rows) throws IOException {
        CheckpointName checkpoint = reader.getCheckpointName();
        readCheckpoint(reader, rows);
        if (rows.hasExtraRow()) {
            rows.putExtraRow((byte) 0);
        }
        NavigableMap<Long, Long> digests = new TreeMap<>(Map.of(checkpoint.sequence(), rows.getDigest()));
        for (ChainReader.SegmentSlice slice : reader.listSlices(checkpoint.sequence())) {
            for (ArchivedWrite write : reader.readSlice(slice)) {
                rows.applyBatch(
                        ShardWrite.decodePayload(write.payload()).changes().stream()
                                .filter(change -> change.key()[0] != RowTables.ANNOTATIONS)
                                .toList(),
                        write.sequence());
                digests.put(write.sequence(), rows.getDigest());
            }
        }
        return digests;
    }
}
