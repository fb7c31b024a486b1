package io.shardgate.disk.store;

import io.shardgate.core.row.RowReader;
import io.shardgate.disk.file.FileDeleter;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Properties;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.FlushOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import org.rocksdb.SstPartitionerFixedPrefixFactory;
import org.rocksdb.StringAppendOperator;
import org.rocksdb.WriteBufferManager;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The cache, thread pools, limits and options that the RocksDB instances of a process share. */
final class RocksResources implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RocksResources.class);
    private static final long MAX_MEMTABLE_BYTES = 64 << 20;
    private static final long TABLE_FILE_BYTES = 64 << 20;
    private static final long RATE_LIMITER_REFILL_MICROS = 1_000;
    private static final int BYTES_PER_SYNC = 128 << 10;
    private static final long UNREACHABLE_BYTES = 1L << 60;

    private final Deque<AbstractNativeReference> references = new ArrayDeque<>();
    private final long memoryBytes;
    private final long memtableBudgetBytes;
    private final long stepBytes;
    private final RateLimiter rateLimiter;
    private final SstFileManager fileManager;
    private final RocksEventListener eventListener;
    private final BackgroundRates rates;
    private final Options openOptions;
    private final Options createOptions;
    private final Options deferredOptions;
    private final Options inspectOptions;
    private final WriteOptions writeOptions;
    private final FlushOptions flushOptions;
    private volatile Runnable errorListener = () -> {};
    private volatile long compactionLimitBytes = UNREACHABLE_BYTES;

    RocksResources(long memoryBytes, long volumeBytes) throws IOException {
        this(memoryBytes, volumeBytes, 1);
    }

    /** {@code volumeBytes} limits the sizes of flushes and compactions, which has an effect below about 17 GB. */
    RocksResources(long memoryBytes, long volumeBytes, int memberCount) throws IOException {
        NativeLibrary.loadLibrary();
        this.memoryBytes = memoryBytes;
        memtableBudgetBytes = Math.min(memoryBytes / 2, Math.max(volumeBytes / 48, 1 << 20));
        stepBytes = Math.max(volumeBytes / 128, 512 << 10);
        int coreCount = Runtime.getRuntime().availableProcessors();
        Env.getDefault().setBackgroundThreads(Math.clamp(coreCount / 2, 1, 3 * memberCount), Priority.LOW);
        Env.getDefault().setBackgroundThreads(Math.clamp(coreCount / 2, 1, memberCount), Priority.HIGH);

        // Index and filter blocks may take half of the cache before data blocks can evict them.
        Cache cache = registerReference(new LRUCache(memoryBytes, memoryBytes < 64 << 20 ? 1 : 4, false, 0.5));
        org.rocksdb.Logger logger = registerReference(new ForwardingLogger());
        rateLimiter =
                registerReference(new RateLimiter(CompactionRate.MIN_BYTES_PER_SECOND, RATE_LIMITER_REFILL_MICROS));
        inspectOptions = createReadOptions(cache, logger).setMaxOpenFiles(20).setSkipStatsUpdateOnDbOpen(true);
        openOptions = createReadOptions(cache, logger);
        configureWrites(openOptions, cache, memoryBytes);
        limitCompactionSizes(openOptions);
        eventListener = registerReference(new RocksEventListener());
        openOptions.setListeners(List.of(eventListener));
        try {
            // No logger: this JNI constructor casts its handle to the wrong base class, and the JVM crashes.
            // The ratio is high because RocksDB deletes without any limit while the trash exceeds it.
            fileManager = registerReference(new SstFileManager(
                    Env.getDefault(), null, FileDeleter.BYTES_PER_SECOND, 100, FileDeleter.STEP_BYTES));
            openOptions.setSstFileManager(fileManager);
        } catch (RocksDBException e) {
            throw new IOException("cannot create RocksDB's file manager: " + e.getMessage(), e);
        }
        rates = new BackgroundRates(rateLimiter, fileManager);
        createOptions = registerReference(new Options(openOptions)).setCreateIfMissing(true);
        deferredOptions = registerReference(new Options(openOptions))
                .setDisableAutoCompactions(true)
                .setLevel0SlowdownWritesTrigger(
                        CompactionDeferral.SLOWDOWN_FILE_COUNT + CompactionDeferral.EXTRA_FILE_COUNT);
        writeOptions = registerReference(new WriteOptions()).setDisableWAL(true);
        flushOptions =
                registerReference(new FlushOptions()).setWaitForFlush(true).setAllowWriteStall(true);
    }

    long getMemoryBytes() {
        return memoryBytes;
    }

    /** Returns the size of all active memtables above which the largest should be flushed. */
    long getMemtableBudgetBytes() {
        return memtableBudgetBytes;
    }

    /** A memtable exceeds its size by up to one batch, and a flush writes up to four memtables into one file. */
    long getMaxBatchBytes() {
        return stepBytes / 4;
    }

    /** Makes the stores that are opened from now on read only the blocks that a caller asks for. */
    void disableBackgroundReads() {
        openOptions
                .setDisableAutoCompactions(true)
                .setMaxOpenFiles(inspectOptions.maxOpenFiles())
                .setSkipStatsUpdateOnDbOpen(true);
    }

    BackgroundRates getRates() {
        return rates;
    }

    RocksEventListener getEventListener() {
        return eventListener;
    }

    /**
     * Postpones a compaction while its input and that of the running ones exceed {@code byteCount}. RocksDB's own space limit
     * would also fail flushes, so that limit is unreachable, and the buffer that only compactions must leave below it varies.
     */
    void setCompactionLimit(long byteCount) {
        compactionLimitBytes = byteCount;
        fileManager.setCompactionBufferSize(Math.max(1, UNREACHABLE_BYTES - fileManager.getTotalSize() - byteCount));
        fileManager.setMaxAllowedSpaceUsage(UNREACHABLE_BYTES);
    }

    long getCompactionLimitBytes() {
        return compactionLimitBytes;
    }

    /**
     * {@code listener} runs on RocksDB's threads after any instance has logged an error, such as a failed compaction.
     * The event listener cannot report that: its Java binding throws on the failed flush of a store without a WAL.
     */
    void setErrorListener(Runnable listener) {
        errorListener = listener;
    }

    /** Returns what all flushes and compactions have written. */
    long getBackgroundWriteBytes() {
        return rateLimiter.getTotalBytesThrough();
    }

    Options getOpenOptions() {
        return openOptions;
    }

    /** Returns the options of a store whose {@link CompactionDeferral} starts with its opening. */
    Options getDeferredOptions() {
        return deferredOptions;
    }

    Options getCreateOptions() {
        return createOptions;
    }

    /** Returns the options for reading a checkpoint or one of its files. They use the shared block cache. */
    Options getInspectOptions() {
        return inspectOptions;
    }

    WriteOptions getWriteOptions() {
        return writeOptions;
    }

    FlushOptions getFlushOptions() {
        return flushOptions;
    }

    @Override
    public void close() {
        while (!references.isEmpty()) {
            references.pop().close();
        }
    }

    private Options createReadOptions(Cache cache, org.rocksdb.Logger logger) {
        BlockBasedTableConfig tableConfig = new BlockBasedTableConfig()
                .setBlockCache(cache)
                // A miss reads whole blocks. With this deviation, a block has one compressed page instead of two.
                .setBlockSize(4 << 10)
                .setBlockSizeDeviation(60)
                // Delta-encodes the index, which small blocks enlarge.
                .setIndexBlockRestartInterval(8)
                .setFilterPolicy(registerReference(new BloomFilter(10)))
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setPartitionFilters(true)
                .setCacheIndexAndFilterBlocks(true)
                .setCacheIndexAndFilterBlocksWithHighPriority(true)
                .setPinTopLevelIndexAndFilter(true);
        // The Java API has no setter for this option, which records a CRC32C of each table file in the manifest.
        Properties properties = new Properties();
        properties.setProperty("file_checksum_gen_factory", "FileChecksumGenCrc32cFactory");
        DBOptions databaseOptions = registerReference(DBOptions.getDBOptionsFromProps(properties));
        Options options = registerReference(new Options(databaseOptions, createFamilyOptions()))
                .setTableFormatConfig(tableConfig)
                .setMergeOperator(registerReference(new StringAppendOperator("")))
                .useFixedLengthPrefixExtractor(RowReader.SCAN_PREFIX_BYTES)
                .setMaxFileOpeningThreads(1)
                .setTableCacheNumshardbits(1)
                .setArenaBlockSize(32 << 10)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0);
        options.setLogger(logger);
        return options;
    }

    /**
     * Whenever a snapshot is released, which follows each batch, RocksDB would rewrite the files that have moved to the last
     * level, only to clear their sequence numbers. The Java API has no setter for the delay, within which request records expire.
     */
    private ColumnFamilyOptions createFamilyOptions() {
        Properties properties = new Properties();
        properties.setProperty(
                "bottommost_file_compaction_delay",
                Long.toString(Duration.ofDays(2).toSeconds()));
        return registerReference(ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties));
    }

    private void configureWrites(Options options, Cache cache, long memoryBytes) {
        long memtableBytes = Math.min(MAX_MEMTABLE_BYTES, memtableBudgetBytes);
        options.setWriteBufferManager(registerReference(new WriteBufferManager(memoryBytes / 4 * 3, cache)))
                .setWriteBufferSize(memtableBytes)
                .setMaxWriteBufferNumber(4)
                // One thread writes. Without concurrent inserts, the skip list resumes from the previous position.
                .setAllowConcurrentMemtableWrite(false)
                // The first read after a range deletion sorts all range tombstones of the memtable.
                .setMemtableMaxRangeDeletions(512)
                .setAvoidFlushDuringShutdown(true)
                // Otherwise a read on the event loop could be the one that deletes obsolete files.
                .setAvoidUnnecessaryBlockingIO(true)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                // Small files in the first level limit what each compaction of new rows rewrites.
                .setTargetFileSizeBase(TABLE_FILE_BYTES / 8)
                .setTargetFileSizeMultiplier(2)
                // Each compaction of level 0 rewrites the whole next level, so that level holds only a few flushes.
                .setMaxBytesForLevelBase(Math.clamp(memtableBudgetBytes, TABLE_FILE_BYTES / 8, 4 * MAX_MEMTABLE_BYTES))
                // A file below level 0 holds one table, so files of ascending keys change level without a rewrite.
                .setSstPartitionerFactory(registerReference(new SstPartitionerFixedPrefixFactory(1)))
                .setMaxBackgroundJobs(3)
                // Each cold read visits every file of level 0, and allowing more of them does not load data faster.
                .setLevel0SlowdownWritesTrigger(CompactionDeferral.SLOWDOWN_FILE_COUNT)
                .setRateLimiter(rateLimiter)
                .setWritableFileMaxBufferSize(BYTES_PER_SYNC)
                .setBytesPerSync(BYTES_PER_SYNC)
                .setStrictBytesPerSync(true)
                .setAllowFAllocate(false)
                // The cancelled timer of a closed instance stays allocated until it is due, by default for 12 hours.
                .setMaxCompactionTriggerWakeupSeconds(300)
                .setMaxManifestFileSize(4 << 20)
                .setMaxBgErrorResumeCount(0);
    }

    /** Makes one compaction fit into a quarter of the reserve, because deletions and other programs may have taken all other space. */
    private void limitCompactionSizes(Options options) {
        options.setWriteBufferSize(Math.min(options.writeBufferSize(), stepBytes))
                .setMaxBytesForLevelBase(Math.min(options.maxBytesForLevelBase(), 2 * stepBytes))
                .setTargetFileSizeBase(Math.min(options.targetFileSizeBase(), stepBytes / 2));
        options.setMaxCompactionBytes(Math.min(25 * options.targetFileSizeBase(), stepBytes / 2 * 3));
        if (stepBytes <= 4 * options.targetFileSizeBase()) {
            // A compaction takes whole files of the last level, which is usually the third.
            options.setTargetFileSizeMultiplier(1);
        }
    }

    private <T extends AbstractNativeReference> T registerReference(T reference) {
        references.push(reference);
        return reference;
    }

    /** Replaces the LOG file of each instance. Of the warnings, only write stalls matter to an operator. */
    private final class ForwardingLogger extends org.rocksdb.Logger {
        ForwardingLogger() {
            super(InfoLogLevel.WARN_LEVEL);
        }

        @Override
        protected void log(InfoLogLevel level, String message) {
            // A compaction that setCompactionLimit postpones is logged as an error each second.
            boolean isError = (level == InfoLogLevel.ERROR_LEVEL || level == InfoLogLevel.FATAL_LEVEL)
                    && !message.contains("Compaction too large");
            if (isError) {
                errorListener.run();
            }
            if (isError || message.contains(" writes because ")) {
                LOGGER.warn("RocksDB: {}", message);
            } else {
                LOGGER.debug("RocksDB: {}", message);
            }
        }
    }
}
