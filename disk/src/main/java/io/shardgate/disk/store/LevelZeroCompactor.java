package io.shardgate.disk.store;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.rocksdb.CompactionOptions;
import org.rocksdb.LevelMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.Status;

/**
 * Splits a compaction of level 0 that exceeds the free space. RocksDB compacts all of level 0 with all of the base level at
 * once, and keeps picking that compaction while it is postponed, so its input would never shrink.
 */
final class LevelZeroCompactor {
    /** A smaller file has one block, which cannot be split. */
    private static final long MIN_SPLIT_FILE_BYTES = 6 << 10;

    private LevelZeroCompactor() {}

    /** Compacts one file into a lower level. Returns false if the remaining input fits, or if the step cannot run now. */
    static boolean compactNextFile(RocksDB database, RocksResources resources) throws RocksDBException {
        List<LevelMetaData> levels = database.getColumnFamilyMetaData().levels();
        LevelMetaData levelZero = levels.getFirst();
        LevelMetaData baseLevel = levels.get((int) database.getLongProperty("rocksdb.base-level"));
        if (levelZero.files().isEmpty() || levelZero.size() + baseLevel.size() <= resources.getCompactionLimitBytes()) {
            return false;
        }
        long limitBytes = resources.getCompactionLimitBytes();
        long outputFileBytes = resources.getOpenOptions().targetFileSizeBase();
        SstFileMetaData file = findOldestFile(levelZero);
        int level = baseLevel.level();
        // A file of level 0 can overlap a whole level, and so can its output, which must be compacted in turn.
        long mergedBytes = file.size() + baseLevel.size();
        long lowerBytes = level + 1 < levels.size() ? levels.get(level + 1).size() : 0;
        if (level > 1 && mergedBytes + lowerBytes > limitBytes) {
            // RocksDB's own compaction into the empty level between the two cuts its output to fit the level below.
            return compactFile(database, resources, file, Math.max(1, level - 2), outputFileBytes);
        } else if (mergedBytes > limitBytes && !baseLevel.files().isEmpty()) {
            return compactFile(database, resources, findOldestFile(baseLevel), level + 1, outputFileBytes);
        }
        return compactFile(database, resources, file, level, outputFileBytes);
    }

    private static SstFileMetaData findOldestFile(LevelMetaData level) {
        return Collections.min(level.files(), Comparator.comparingLong(SstFileMetaData::largestSeqno));
    }

    /**
     * Splits each file whose compaction into the next level exceeds the limit. Unlike RocksDB's own compactions, {@link #compactNextFile} does not
     * bound the overlap of its output with the level below.
     */
    static void splitWideFiles(RocksDB database, RocksResources resources) throws RocksDBException {
        List<LevelMetaData> levels = database.getColumnFamilyMetaData().levels();
        for (int level = 1; level < levels.size() - 1; level++) {
            if (levels.get(level).size() + levels.get(level + 1).size() <= resources.getCompactionLimitBytes()) {
                continue;
            }
            List<SstFileMetaData> lowerFiles = levels.get(level + 1).files();
            for (SstFileMetaData file : levels.get(level).files()) {
                LongSummaryStatistics overlap = lowerFiles.stream()
                        .filter(lower -> Arrays.compareUnsigned(lower.smallestKey(), file.largestKey()) <= 0
                                && Arrays.compareUnsigned(file.smallestKey(), lower.largestKey()) <= 0)
                        .mapToLong(SstFileMetaData::size)
                        .summaryStatistics();
                if (overlap.getCount() > 2
                        && file.size() > MIN_SPLIT_FILE_BYTES
                        && file.size() + overlap.getSum() > resources.getCompactionLimitBytes()) {
                    boolean _ = compactFile(database, resources, file, level, file.size() / overlap.getCount());
                }
            }
        }
    }

    private static boolean compactFile(
            RocksDB database, RocksResources resources, SstFileMetaData file, int outputLevel, long outputFileBytes)
            throws RocksDBException {
        try (CompactionOptions options = new CompactionOptions()
                .setCompression(resources.getOpenOptions().compressionType())
                .setOutputFileSizeLimit(outputFileBytes)) {
            database.compactFiles(options, List.of(file.fileName()), outputLevel, 0, null);
            return true;
        } catch (RocksDBException e) {
            // The last two codes mean that a concurrent compaction holds an input file, or has deleted it.
            if (RocksErrors.isCompactionTooLarge(e)
                    || RocksErrors.hasCode(e, Status.Code.Aborted)
                    || RocksErrors.hasCode(e, Status.Code.InvalidArgument)) {
                return false;
            }
            throw e;
        }
    }
}
