package io.shardgate.storage.backup;

import io.shardgate.backup.format.ArchivedWrite;
import io.shardgate.backup.format.SegmentName;
import io.shardgate.core.message.BackupMessage.LogContent;
import io.shardgate.core.message.BackupMessage.UploadRequest;
import io.shardgate.core.message.BackupMessage.UploadState;
import io.shardgate.core.message.BackupMessage.UploadedRange;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.core.row.RowTables;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.RecoveryPoint;
import io.shardgate.storage.log.LogCursor;
import io.shardgate.storage.log.ReplicatedLog;
import io.shardgate.storage.log.ShardWrite;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Uploads every write in a committed range of the log, one bounded batch at a time, as a segment for each shard. */
final class LogUpload extends Upload {
    private static final long MAX_BATCH_BYTES = 8 << 20;

    /** Leaves threads of the archive's lane to a checkpoint, and cores to requests. */
    private static final int MAX_CONCURRENT_WRITE_COUNT = 4;

    private static final class Segment {
        final int shardId;
        final long previousSequence;
        final List<ArchivedWrite> writes = new ArrayList<>();
        long byteCount;
        long erasureSequence;

        Segment(int shardId, long previousSequence) {
            this.shardId = shardId;
            this.previousSequence = previousSequence;
        }

        long getLastSequence() {
            return writes.getLast().sequence();
        }

        /**
         * A trim removes the rows of a sibling, which does not tell this shard of their erasure. The erased bytes may be in this
         * segment, so only a checkpoint at or after its end replaces them.
         */
        void findErasure() {
            for (ArchivedWrite write : writes) {
                if (ShardWrite.decodePayload(write.payload()).changes().stream()
                        .map(change -> change.key()[0])
                        .anyMatch(table -> table == RowTables.PURGE_REQUEST || table == RowTables.TRIM_PROGRESS)) {
                    erasureSequence = getLastSequence();
                }
            }
        }
    }

    private final LogCursor cursor;
    private final long lastIndex;
    private final ArrayDeque<Segment> unwrittenSegments = new ArrayDeque<>();
    private final Map<Integer, Segment> openSegments = new HashMap<>();
    private final List<UploadedRange> ranges = new ArrayList<>();
    private final Map<Integer, Long> erasureSequences = new HashMap<>();
    private long nextIndex;
    private long batchBytes;
    private int runningWriteCount;

    LogUpload(UploadContext context, Peer requester, UploadRequest request, LogContent content) {
        super(context, requester, request);
        this.cursor = new LogCursor(context.data().log(), this::readContent);
        this.nextIndex = content.firstIndex();
        this.lastIndex = content.lastIndex();
    }

    @Override
    void readContent() {
        if (!checkMember()) {
            return;
        } else if (context.data().state().getCommitIndex() < lastIndex) {
            waitForCommit();
            return;
        } else if (nextIndex < findFirstUsableIndex()) {
            endUpload(UploadState.LOG_MISSING, "the log no longer has index=" + nextIndex);
            return;
        }
        long maxBatchBytes = Math.min(MAX_BATCH_BYTES, context.node().settings().logCacheBytes());
        for (; nextIndex <= lastIndex && batchBytes < maxBatchBytes; nextIndex++) {
            LogEntry entry = cursor.findEntry(nextIndex, lastIndex);
            if (entry == null) {
                return;
            } else if (ShardWrite.isWrite(entry.payload()) && !ShardWrite.isRestartSkip(entry.payload())) {
                addWrite(entry.payload());
                batchBytes += ReplicatedLog.getSizeBytes(entry);
            }
        }
        openSegments.clear();
        batchBytes = 0;
        unwrittenSegments.forEach(this::addRange);
        writeSegments();
    }

    /** The entries that a forced recovery has kept may differ from archived writes with the same sequences. */
    private long findFirstUsableIndex() {
        List<RecoveryPoint> recoveries = context.data().state().listRecoveries();
        return Math.max(
                context.data().log().getFirstIndex(),
                recoveries.isEmpty() ? 0 : recoveries.getLast().keptEnd().index() + 1);
    }

    private void addWrite(byte[] payload) {
        int shardId = ShardWrite.readShardId(payload);
        long previousSequence = ShardWrite.readPreviousSequence(payload);
        Segment segment = openSegments.get(shardId);
        // A restart skip leaves a gap, as does a move away and back.
        if (segment == null || segment.getLastSequence() != previousSequence) {
            segment = new Segment(shardId, previousSequence);
            openSegments.put(shardId, segment);
            unwrittenSegments.add(segment);
        }
        segment.writes.add(new ArchivedWrite(
                ShardWrite.readSequence(payload), context.commitTimes().getTimeMillis(nextIndex), payload));
        segment.byteCount += payload.length;
    }

    /** Each segment has its own range, from which the coordinator derives its name. */
    private void addRange(Segment segment) {
        ranges.add(new UploadedRange(
                segment.shardId, segment.previousSequence, segment.getLastSequence(), segment.byteCount));
    }

    private void writeSegments() {
        while (!unwrittenSegments.isEmpty() && runningWriteCount < MAX_CONCURRENT_WRITE_COUNT) {
            Segment segment = unwrittenSegments.remove();
            SegmentName name = new SegmentName(segment.shardId, segment.previousSequence, segment.getLastSequence());
            runningWriteCount++;
            writeObject(
                    archive -> {
                        segment.findErasure();
                        archive.writeSegment(name, segment.writes);
                    },
                    segment.byteCount,
                    () -> {
                        erasureSequences.merge(segment.shardId, segment.erasureSequence, Math::max);
                        runningWriteCount--;
                        writeSegments();
                    });
        }
        if (runningWriteCount == 0 && nextIndex > lastIndex) {
            completeUpload(ranges.stream()
                    .map(range -> new UploadedRange(
                            range.shardId(),
                            range.previousSequence(),
                            range.lastSequence(),
                            range.byteCount(),
                            erasureSequences.getOrDefault(range.shardId(), 0L)))
                    .toList());
        } else if (runningWriteCount == 0) {
            readContent();
        }
    }
}
