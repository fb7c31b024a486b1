package io.shardgate.coordinator.zookeeper;

import io.shardgate.core.codec.RecordCodec;
import io.shardgate.core.codec.Tag;
import io.shardgate.core.file.FileEnvelope;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.jspecify.annotations.Nullable;

/**
 * What a member has made durable. ZooKeeper takes a damaged log record for the end of that log, skips a damaged snapshot,
 * and stores its epochs without a checksum. A start compares its files with this record to detect all three.
 *
 * @param snapshotZxid that of the newest snapshot, or -1
 * @param logEndZxids the last logged transaction of each epoch that has one after the snapshot, in ascending order
 */
record DurableProgress(
        @Tag(1) long acceptedEpoch,
        @Tag(2) long currentEpoch,
        @Tag(3) long snapshotZxid,
        @Tag(4) List<Long> logEndZxids) {
    static final DurableProgress EMPTY = new DurableProgress(0, 0, -1, List.of());
    static final String FILE_NAME = "progress";

    private static final FileEnvelope ENVELOPE = new FileEnvelope(0x53475052, 1); // "SGPR"
    private static final RecordCodec<DurableProgress> CODEC = new RecordCodec<>(DurableProgress.class);

    /** Returns null if {@code databaseDirectory} has no such file, as in format 1. */
    static @Nullable DurableProgress readFile(Path databaseDirectory) throws IOException {
        byte[] content = ENVELOPE.readFile(databaseDirectory.resolve(FILE_NAME));
        return content == null ? null : CODEC.decodeRecord(content);
    }

    byte[] encodeFile() {
        return ENVELOPE.encodeContent(CODEC.encodeRecord(this));
    }

    long getLastZxid() {
        return logEndZxids.isEmpty() ? snapshotZxid : logEndZxids.getLast();
    }

    DurableProgress withEpochs(long newAcceptedEpoch, long newCurrentEpoch) {
        return new DurableProgress(newAcceptedEpoch, newCurrentEpoch, snapshotZxid, logEndZxids);
    }

    DurableProgress withSnapshot(long zxid) {
        return new DurableProgress(
                acceptedEpoch,
                currentEpoch,
                zxid,
                logEndZxids.stream().filter(end -> end > zxid).toList());
    }

    DurableProgress withTransaction(long zxid) {
        List<Long> ends = new ArrayList<>(logEndZxids);
        ends.removeIf(end -> isSameEpoch(end, zxid) && end < zxid);
        if (zxid > snapshotZxid && (ends.isEmpty() || zxid > ends.getLast())) {
            ends.add(zxid);
        }
        return new DurableProgress(acceptedEpoch, currentEpoch, snapshotZxid, ends);
    }

    DurableProgress withoutTransactionsAfter(long zxid) {
        List<Long> ends = logEndZxids.stream()
                .filter(end -> end <= zxid || isSameEpoch(end, zxid))
                .map(end -> Math.min(end, zxid))
                .filter(end -> ZxidUtils.getCounterFromZxid(end) > 0)
                .toList();
        return new DurableProgress(acceptedEpoch, currentEpoch, snapshotZxid, ends);
    }

    private static boolean isSameEpoch(long firstZxid, long secondZxid) {
        return ZxidUtils.getEpochFromZxid(firstZxid) == ZxidUtils.getEpochFromZxid(secondZxid);
    }
}
