package io.shardgate.storage.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.shardgate.core.codec.DirectFields;
import io.shardgate.core.codec.RecordCodec;
import io.shardgate.core.codec.Tag;
import io.shardgate.core.disk.Disk;
import io.shardgate.core.topology.LogPosition;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The continuity record names every term and log entry that the member has acknowledged, and none that its disk lacks. A start
 * therefore tells whether the data directory has returned to an earlier state.
 *
 * <p>Each {@code prepare} method returns a write that the caller must submit to the log lane at once.
 */
public final class ContinuityRecorder {
    private static final Logger LOGGER = LoggerFactory.getLogger(ContinuityRecorder.class);
    private static final RecordCodec<ContinuityRecord> CODEC = new RecordCodec<>(ContinuityRecord.class);
    private static final int MAX_RECORD_BYTES = 128;
    private static final LogPosition LOG_START = new LogPosition(0, 0);
    private static final ContinuityRecord EMPTY_RECORD = new ContinuityRecord(0, 0, 0, LOG_START, LOG_START);

    /** @param missingLogEnd the last entry that an earlier start has found missing */
    record ContinuityRecord(
            @Tag(1) long clusterId,
            @Tag(2) long continuityId,
            @Tag(3) long term,
            @Tag(4) LogPosition logEnd,
            @Tag(5) LogPosition missingLogEnd) {}

    private final Disk disk;
    private long diskId;
    private long clusterId;
    private long continuityId;
    private long term;

    /** The ID of a record that this disk does not reach. That record stays unchanged for the current disk, until this log changes. */
    private long retainedContinuityId;

    /** The end of the log once the submitted tasks of the log lane have run. */
    private LogPosition logEnd = LOG_START;

    private LogPosition missingLogEnd = LOG_START;

    /** The member reports {@code newContinuityId} unless it continues the record. */
    public ContinuityRecorder(Disk disk, long diskId, long clusterId, long term, long newContinuityId) {
        this.disk = disk;
        this.diskId = diskId;
        this.clusterId = clusterId;
        this.term = term;
        this.continuityId = newContinuityId;
    }

    /** Compares the recovered {@code log} with the record, which it reads on the calling thread. */
    public void checkRecoveredLog(ReplicatedLog log) {
        logEnd = new LogPosition(log.getLastTerm(), log.getLastIndex());
        byte[] content = disk.readContinuityRecord(diskId);
        ContinuityRecord recorded = content == null ? EMPTY_RECORD : CODEC.decodeRecord(content);
        if (clusterId == 0) {
            return;
        }
        // Any record of the disk can show that it is old, but only that of its own path can prove it current.
        for (byte[] otherContent : disk.readOtherContinuityRecords(diskId)) {
            detectMissingEntry(CODEC.decodeRecord(otherContent));
        }
        detectMissingEntry(recorded);
        if (recorded.clusterId() != clusterId) {
            LOGGER.info("diskId={} has no continuity record, as after a reboot", diskId);
            return;
        }
        LogPosition recordedEnd = recorded.logEnd();
        boolean hasRecordedEntry = recordedEnd.index() <= log.getLastIndex()
                && log.getTerms().getTerm(recordedEnd.index()) == recordedEnd.term();
        if (hasRecordedEntry && term >= recorded.term() && recorded.continuityId() != 0) {
            continuityId = recorded.continuityId();
        } else {
            retainedContinuityId = recorded.continuityId();
        }
    }

    private void detectMissingEntry(ContinuityRecord recorded) {
        LogPosition recordedEnd = recorded.logEnd();
        LogPosition expectedEnd = Collections.max(List.of(recordedEnd, recorded.missingLogEnd()));
        if (recorded.clusterId() == clusterId
                && expectedEnd.compareTo(logEnd) > 0
                && expectedEnd.compareTo(missingLogEnd) > 0) {
            LOGGER.warn("The data directory is outdated: its log ends at {}, expected {}", logEnd, expectedEnd);
            missingLogEnd = expectedEnd;
        }
    }

    public long getContinuityId() {
        return continuityId;
    }

    public long getRetainedContinuityId() {
        return retainedContinuityId;
    }

    /** Returns an entry that an earlier process had made durable and the recovered log did not reach, until the log is verified. */
    public @Nullable LogPosition findMissingLogEnd() {
        return missingLogEnd.equals(LOG_START) ? null : missingLogEnd;
    }

    /** A verified log has every missing entry that had committed. */
    public void handleLogVerification() {
        missingLogEnd = LOG_START;
    }

    /** The write must follow that of the member file. */
    public Runnable prepareMemberWrite(long newDiskId, long newClusterId, long newTerm) {
        boolean isRetained = retainedContinuityId != 0 && newDiskId == diskId && newClusterId == clusterId;
        diskId = newDiskId;
        clusterId = newClusterId;
        term = newTerm;
        // Like a blank process, this one has acknowledged no entry, and the next one reads the term from its join
        // grant.
        return isRetained ? () -> {} : prepareLogEndWrite(logEnd);
    }

    /** The write must follow the sync of a longer log, and precede a truncation. */
    Runnable prepareLogEndWrite(LogPosition newLogEnd) {
        logEnd = newLogEnd;
        return prepareWrite(new ContinuityRecord(clusterId, continuityId, term, logEnd, missingLogEnd));
    }

    /** Until the next write, a start neither continues the record nor expects the present log. */
    Runnable prepareSuspension() {
        return prepareWrite(new ContinuityRecord(clusterId, 0, term, LOG_START, missingLogEnd));
    }

    private Runnable prepareWrite(ContinuityRecord changed) {
        retainedContinuityId = 0;
        long currentDiskId = diskId;
        return () -> disk.writeContinuityRecord(currentDiskId, encodeRecord(changed));
    }

    /** Writes the bytes of {@link #CODEC} without its reflection, because every log sync writes a record. */
    static byte[] encodeRecord(ContinuityRecord value) {
        ByteBuf output = Unpooled.wrappedBuffer(new byte[MAX_RECORD_BYTES]).clear();
        DirectFields.writeLong(output, 1, value.clusterId());
        DirectFields.writeLong(output, 2, value.continuityId());
        DirectFields.writeLong(output, 3, value.term());
        writePosition(output, 4, value.logEnd());
        writePosition(output, 5, value.missingLogEnd());
        return ByteBufUtil.getBytes(output);
    }

    private static void writePosition(ByteBuf output, int tag, LogPosition position) {
        DirectFields.writeStart(output, tag);
        DirectFields.writeLong(output, 1, position.term());
        DirectFields.writeLong(output, 2, position.index());
        DirectFields.writeEnd(output, tag);
    }
}
