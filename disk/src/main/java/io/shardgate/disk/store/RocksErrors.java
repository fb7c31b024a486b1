package io.shardgate.disk.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Interprets RocksDB's errors. */
final class RocksErrors {
    private static final Pattern TABLE_NAME_PATTERN = Pattern.compile("/([0-9]+\\.sst)\\b(?!/)");

    private RocksErrors() {}

    /** Returns a {@link DamagedFileException} if {@link #isCorruption}. */
    static IOException convertException(RocksDBException cause, String operation, Path path) {
        String message = "cannot " + operation + " path=" + path + ": " + cause.getMessage();
        return isCorruption(cause) ? new DamagedFileException(message, cause) : new IOException(message, cause);
    }

    /** While it opens a store, RocksDB wraps some I/O errors in the status Corruption. Those are excluded. */
    static boolean isCorruption(RocksDBException failure) {
        return hasCode(failure, Status.Code.Corruption)
                && !String.valueOf(failure.getMessage()).contains("IO error");
    }

    /** Returns whether a manual compaction lacked space. The Java binding has no code for the status CompactionTooLarge. */
    static boolean isCompactionTooLarge(RocksDBException failure) {
        Status status = failure.getStatus();
        return status != null
                && (status.getCode() == Status.Code.Undefined || status.getSubCode() == Status.SubCode.NoSpace);
    }

    /** Returns whether a write stop has refused a write, without any effect, and quoted an earlier compaction's ENOSPC. A failed flush has the code IOError. */
    static boolean isWriteStoppedAfterFullVolume(RocksDBException failure) {
        return hasCode(failure, Status.Code.Incomplete)
                && String.valueOf(failure.getMessage()).contains("No space left on device");
    }

    static boolean hasCode(RocksDBException failure, Status.Code code) {
        Status status = failure.getStatus();
        return status != null && status.getCode() == code;
    }

    /** Returns the names of the table files that the message of {@code failure} mentions. */
    static List<String> listTableNames(RocksDBException failure) {
        return TABLE_NAME_PATTERN
                .matcher(String.valueOf(failure.getMessage()))
                .results()
                .map(result -> result.group(1))
                .distinct()
                .toList();
    }
}
