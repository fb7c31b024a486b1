package io.shardgate.storage.runtime;

/**
 * The space that each member of a process has taken or promised, and that the measurements of their volume do not show yet.
 * Thread-safe.
 */
final class VolumeBudget {
    private final long[] writeBytes;
    private final long[] copyBytes;

    VolumeBudget(int memberCount) {
        writeBytes = new long[memberCount];
        copyBytes = new long[memberCount];
    }

    /** Sets the unmeasured writes of {@code memberIndex}, and returns those of all members. */
    long updateWriteBytes(int memberIndex, long byteCount) {
        return updateBytes(writeBytes, memberIndex, byteCount);
    }

    /** Sets what the copies of {@code memberIndex} have yet to write, and returns that of all members. */
    long updateCopyBytes(int memberIndex, long byteCount) {
        return updateBytes(copyBytes, memberIndex, byteCount);
    }

    private synchronized long updateBytes(long[] byteCounts, int memberIndex, long byteCount) {
        byteCounts[memberIndex] = byteCount;
        long totalBytes = 0;
        for (long memberBytes : byteCounts) {
            totalBytes += memberBytes;
        }
        return totalBytes;
    }
}
