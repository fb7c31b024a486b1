package io.shardgate.storage.runtime;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The space that each member of a process has taken or promised, and that the measurements of their volume do not show yet.
 * Thread-safe.
 */
final class VolumeBudget {
    /** Keeps the elements of two members out of one cache line, because each commit writes one. */
    private static final int ELEMENTS_PER_MEMBER = 16;

    private static final int WRITE_OFFSET = 0;
    private static final int COPY_OFFSET = 1;

    private final AtomicLongArray byteCounts;

    VolumeBudget(int memberCount) {
        byteCounts = new AtomicLongArray(memberCount * ELEMENTS_PER_MEMBER);
    }

    /** Sets the unmeasured writes of {@code memberIndex}, and returns those of all members. */
    long updateWriteBytes(int memberIndex, long byteCount) {
        return updateBytes(memberIndex, WRITE_OFFSET, byteCount);
    }

    /** Sets what the copies of {@code memberIndex} have yet to write, and returns that of all members. */
    synchronized long updateCopyBytes(int memberIndex, long byteCount) {
        return updateBytes(memberIndex, COPY_OFFSET, byteCount);
    }

    private long updateBytes(int memberIndex, int offset, long byteCount) {
        byteCounts.setRelease(memberIndex * ELEMENTS_PER_MEMBER + offset, byteCount);
        long totalBytes = 0;
        for (int index = offset; index < byteCounts.length(); index += ELEMENTS_PER_MEMBER) {
            totalBytes += byteCounts.getAcquire(index);
        }
        return totalBytes;
    }
}
