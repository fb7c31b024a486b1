package io.shardgate.commands.keyspace;

import io.shardgate.core.row.RecordReader;
import io.shardgate.protocol.Limits;

/**
 * Bounds the memory and the log entry of one command. The size of a request does not: a short transaction can read
 * gigabytes, and a write's log entry also holds its reply. It counts keys, fields and values, not the pages around them, so
 * that a caller can predict it. Every method may throw {@link LimitExceededException}.
 *
 * <p>It also reports the command's real work, which has no fixed limit, to {@link RecordReader#checkUsage}.
 */
public final class CommandBudget {
    private static final int USAGE_REPORT_INTERVAL_BYTES = 32 << 10;

    private final RecordReader reader;
    private final boolean isWrite;
    private boolean hasLimits = true;
    private long examinedBytes;
    private long changedBytes;
    /** The unchanged fields that the write logs because it splits or merges their pages. */
    private long carriedBytes;

    private long workBytes;
    private long peakResultBytes;
    private long nextReportBytes = USAGE_REPORT_INTERVAL_BYTES;

    CommandBudget(RecordReader reader, boolean isWrite) {
        this.reader = reader;
        this.isWrite = isWrite;
    }

    public boolean isWrite() {
        return isWrite;
    }

    /** Exempts the rest of a write that must not fail, and whose size was checked before. */
    public void removeLimits() {
        hasLimits = false;
    }

    public long getChangedBytes() {
        return changedBytes;
    }

    public void addExaminedRow(int rowBytes) {
        addExaminedBytes(rowBytes + Limits.ROW_OVERHEAD_BYTES);
    }

    /** Counts bytes that the command processes, each time that it does so. */
    public void addWork(int byteCount) {
        workBytes += byteCount;
        reportUsage();
    }

    public void addExaminedBytes(int byteCount) {
        examinedBytes += byteCount;
        long limitBytes = isWrite ? Limits.MAX_WRITE_EXAMINED_BYTES : Limits.MAX_READ_EXAMINED_BYTES;
        if (hasLimits && examinedBytes > limitBytes) {
            throw new LimitExceededException("TOOLARGE the data that a " + (isWrite ? "write" : "read")
                    + " examines exceeds the limit of " + limitBytes + " bytes; split the command");
        }
    }

    /** {@code deltaBytes} is negative when a change is undone or shrinks. */
    void addChangedBytes(long deltaBytes) {
        changedBytes += deltaBytes;
    }

    /** Returns false if the entry has no space for {@code byteCount}; a later write then reorganizes the page. */
    boolean reserveCarriedBytes(int byteCount) {
        boolean hasSpace = byteCount == 0 || changedBytes + 2 * (carriedBytes + byteCount) <= Limits.MAX_WRITE_BYTES;
        carriedBytes += hasSpace ? byteCount : 0;
        return hasSpace;
    }

    public void checkReplySize(long replyBytes) {
        if (hasLimits && isWrite && changedBytes + replyBytes > Limits.MAX_WRITE_BYTES) {
            throw new LimitExceededException(Limits.WRITE_TOO_LARGE_ERROR);
        } else if (replyBytes > Limits.MAX_REPLY_BYTES) {
            throw new LimitExceededException(Limits.REPLY_TOO_LARGE_ERROR);
        }
        peakResultBytes = Math.max(peakResultBytes, changedBytes + carriedBytes + replyBytes);
        reportUsage();
    }

    private void reportUsage() {
        if (workBytes + peakResultBytes >= nextReportBytes) {
            nextReportBytes = workBytes + peakResultBytes + USAGE_REPORT_INTERVAL_BYTES;
            // An ordinary command processes each record up to twice.
            reader.checkUsage(Math.max(peakResultBytes, workBytes / 2));
        }
    }
}
