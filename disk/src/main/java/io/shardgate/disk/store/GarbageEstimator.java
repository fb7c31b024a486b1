package io.shardgate.disk.store;

import java.util.List;
import java.util.LongSummaryStatistics;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;

/** Estimates how many bytes of table files a full compaction would free. */
final class GarbageEstimator {
    private GarbageEstimator() {}

    /** Adds up overwritten, deleted and discarded rows. A row may be counted more than once. */
    static long estimateGarbageBytes(RocksDB database, DiscardedRanges discardedRanges) throws RocksDBException {
        long tableBytes = 0;
        long entryCount = 0;
        long deletionCount = 0;
        for (LiveFileMetaData file : database.getLiveFilesMetaData()) {
            tableBytes += file.size();
            entryCount += file.numEntries();
            deletionCount += file.numDeletions();
        }
        long garbageBytes = tableBytes - database.getLongProperty("rocksdb.estimate-live-data-size");
        garbageBytes += 2 * deletionCount * (tableBytes / Math.max(entryCount, 1));
        LongSummaryStatistics ranges = discardedRanges.getEndsByStart().entrySet().stream()
                .mapToLong(range -> estimateRangeBytes(database, range.getKey(), range.getValue()))
                .summaryStatistics();
        // The largest range is usually that of the request records, which says nothing about the deleted hashes.
        long meanRangeBytes = ranges.getCount() < 2 ? 0 : (ranges.getSum() - ranges.getMax()) / (ranges.getCount() - 1);
        return garbageBytes + ranges.getSum() + discardedRanges.getForgottenCount() * meanRangeBytes;
    }

    /** Returns the bytes that all table files have between the two keys, to the nearest block. */
    static long estimateRangeBytes(RocksDB database, byte[] fromKey, byte[] toKey) {
        try (Slice start = new Slice(fromKey);
                Slice end = new Slice(toKey)) {
            return database.getApproximateSizes(List.of(new Range(start, end)), SizeApproximationFlag.INCLUDE_FILES)[0];
        }
    }
}
