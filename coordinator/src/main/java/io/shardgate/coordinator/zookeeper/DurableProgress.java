package io.shardgate.coordinator.zookeeper;

import io.shardgate.core.codec.RecordCodec;
import io.shardgate.core.codec.Tag;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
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

    private static final RecordCodec<DurableProgress> CODEC = new RecordCodec<>(DurableProgress.class);

    /** Returns null if {@code databaseDirectory} has no such file, as in format 1. */
    static @Nullable DurableProgress readFile(Path databaseDirectory) throws IOException {
        Path path = databaseDirectory.resolve(FILE_NAME);
        byte[] bytes;
        try {
            bytes = Files.readAllBytes(path);
        } catch (NoSuchFileException e) {
            return null;
        }
        byte[] content = Arrays.copyOf(bytes, Math.max(0, bytes.length - Integer.BYTES));
        if (!Arrays.equals(bytes, appendChecksum(content))) {
            throw new IOException("file=" + path + " has an invalid checksum");
        }
        return CODEC.decodeRecord(content);
    }

    /** Replaces the file atomically. The new name is durable after the next sync of the directory. */
    void writeFile(Path databaseDirectory) throws IOException {
        byte[] bytes = appendChecksum(CODEC.encodeRecord(this));
        Path temporaryFile = Files.write(databaseDirectory.resolve(FILE_NAME + ".tmp"), bytes);
        DurableSnapshotLog.syncFile(temporaryFile);
        Files.move(temporaryFile, databaseDirectory.resolve(FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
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

    private static byte[] appendChecksum(byte[] content) {
        CRC32C checksum = new CRC32C();
        checksum.update(content);
        return ByteBuffer.allocate(content.length + Integer.BYTES)
                .put(content)
                .putInt((int) checksum.getValue())
                .array();
    }
}
