package io.shardgate.disk.store;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the key ranges of a store that are mostly garbage, without a flush. It reads rows at random offsets of the table files,
 * and looks up whether the store still has them. Counting tombstones would not do: they do not tell the size of what they
 * delete, and a value that shrinks leaves none (journal/store-garbage.md).
 */
final class GarbageSampler {
    private static final Logger LOGGER = LoggerFactory.getLogger(GarbageSampler.class);

    /** Most stores have little garbage, and cost only these samples. */
    private static final int INITIAL_SAMPLE_COUNT = 6;

    /** The standard error of the garbage ratio is then at most 0.06, so a ratio of 1/2 is rarely estimated below 1/3. */
    private static final int SAMPLE_COUNT = 64;

    private static final double MAX_GARBAGE_RATIO = 1.0 / 3;
    private static final int ROWS_PER_SAMPLE = 8;
    private static final int SEARCHED_KEY_BYTES = 24;

    /** The keys from {@code fromKey} to {@code toKey}. */
    record KeyRange(byte[] fromKey, byte[] toKey) {}

    /** {@code garbageRatio} is the share of the bytes of a few rows, from {@code key} on, that the store no longer needs. */
    private record Sample(byte[] key, double garbageRatio) {}

    /** Returns the stored size that the row of {@code key} needs now, or {@link RocksDB#NOT_FOUND}. */
    interface RowSizer {
        int measureRow(ReadOptions options, byte[] key) throws RocksDBException;
    }

    private final RocksDB database;
    private final RowSizer sizer;
    private final Options fileOptions;

    GarbageSampler(RocksDB database, Options fileOptions) {
        this(database, fileOptions, (options, key) -> database.get(options, key, new byte[0]));
    }

    GarbageSampler(RocksDB database, Options fileOptions, RowSizer sizer) {
        this.sizer = sizer;
        this.database = database;
        this.fileOptions = fileOptions;
    }

    double estimateGarbageRatio() {
        return computeGarbageRatio(takeSamples(SAMPLE_COUNT));
    }

    /** Returns at most one range for each table, and none unless a third of the store's files is garbage. */
    List<KeyRange> findGarbageRanges() {
        if (computeGarbageRatio(takeSamples(INITIAL_SAMPLE_COUNT)) < MAX_GARBAGE_RATIO / 3) {
            return List.of();
        }
        List<Sample> samples = takeSamples(SAMPLE_COUNT);
        if (computeGarbageRatio(samples) < MAX_GARBAGE_RATIO) {
            return List.of();
        }
        samples.sort(Comparator.comparing(Sample::key, Arrays::compareUnsigned));
        return samples.stream().collect(Collectors.groupingBy(sample -> sample.key()[0])).values().stream()
                .filter(tableSamples -> computeGarbageRatio(tableSamples) >= MAX_GARBAGE_RATIO)
                .map(GarbageSampler::computeGarbageRange)
                .toList();
    }

    /** Omits the live rows at both ends of a table, such as the request records that have not expired. */
    private static KeyRange computeGarbageRange(List<Sample> tableSamples) {
        IntSummaryStatistics indexes = IntStream.range(0, tableSamples.size())
                .filter(index -> tableSamples.get(index).garbageRatio() > 0)
                .summaryStatistics();
        byte[] tableEnd = new byte[SEARCHED_KEY_BYTES];
        Arrays.fill(tableEnd, (byte) -1);
        tableEnd[0] = tableSamples.getFirst().key()[0];
        return new KeyRange(
                indexes.getMin() == 0
                        ? Arrays.copyOf(tableEnd, 1)
                        : tableSamples.get(indexes.getMin() - 1).key(),
                indexes.getMax() == tableSamples.size() - 1
                        ? tableEnd
                        : tableSamples.get(indexes.getMax() + 1).key());
    }

    private static double computeGarbageRatio(List<Sample> samples) {
        return samples.stream().mapToDouble(Sample::garbageRatio).average().orElse(0);
    }

    /** Samples the concatenation of all files at equal distances. */
    private List<Sample> takeSamples(int sampleCount) {
        List<LiveFileMetaData> files = database.getLiveFilesMetaData();
        double stepBytes =
                (double) files.stream().mapToLong(LiveFileMetaData::size).sum() / sampleCount;
        double offset = ThreadLocalRandom.current().nextDouble() * stepBytes;
        List<Sample> samples = new ArrayList<>();
        try (ReadOptions options = new ReadOptions().setTotalOrderSeek(true)) {
            for (LiveFileMetaData file : files) {
                for (; offset < file.size(); offset += stepBytes) {
                    readSample(file, findKey(file, offset / file.size()), options)
                            .ifPresent(samples::add);
                }
                offset -= file.size();
            }
        }
        return samples;
    }

    /** A row that was overwritten with as many bytes is no garbage here, because RocksDB's own compactions bound those. */
    private Optional<Sample> readSample(LiveFileMetaData file, byte[] fromKey, ReadOptions options) {
        try (SstFileReader reader = new SstFileReader(fileOptions)) {
            reader.open(file.path() + file.fileName());
            try (SstFileReaderIterator iterator = reader.newIterator(options)) {
                iterator.seek(fromKey);
                if (!iterator.isValid()) {
                    return Optional.empty();
                }
                byte[] firstKey = iterator.key();
                long storedBytes = 0;
                long liveBytes = 0;
                for (int i = 0; i < ROWS_PER_SAMPLE && iterator.isValid(); i++, iterator.next()) {
                    byte[] key = iterator.key();
                    int valueBytes = iterator.value().length;
                    int currentBytes = sizer.measureRow(options, key);
                    storedBytes += key.length + valueBytes;
                    liveBytes +=
                            currentBytes == RocksDB.NOT_FOUND ? 0 : key.length + Math.min(valueBytes, currentBytes);
                }
                return Optional.of(new Sample(firstKey, 1 - (double) liveBytes / storedBytes));
            }
        } catch (RocksDBException e) {
            // Usually a compaction has deleted the file. Damage is left to reads and the scrub, which diagnose it.
            LOGGER.debug("cannot sample store={}: {}", database.getName(), e.toString());
            return Optional.empty();
        }
    }

    /** Bisects the key range of {@code file} for a key that has about {@code fraction} of the range's bytes before it. */
    private byte[] findKey(LiveFileMetaData file, double fraction) {
        BigInteger low = new BigInteger(1, Arrays.copyOf(file.smallestKey(), SEARCHED_KEY_BYTES));
        BigInteger high = new BigInteger(1, Arrays.copyOf(file.largestKey(), SEARCHED_KEY_BYTES));
        long rangeBytes = GarbageEstimator.estimateRangeBytes(database, file.smallestKey(), file.largestKey());
        byte[] lowKey = file.smallestKey();
        long lowOffset = 0;
        long highOffset = rangeBytes;
        while (highOffset - lowOffset > rangeBytes / SAMPLE_COUNT
                && high.subtract(low).bitLength() > 1) {
            BigInteger middle = low.add(high).shiftRight(1);
            // The extra bit keeps leading zero bytes.
            byte[] key = Arrays.copyOfRange(
                    middle.setBit(Byte.SIZE * SEARCHED_KEY_BYTES).toByteArray(), 1, 1 + SEARCHED_KEY_BYTES);
            long offset = GarbageEstimator.estimateRangeBytes(database, file.smallestKey(), key);
            if (offset <= fraction * rangeBytes) {
                low = middle;
                lowKey = key;
                lowOffset = offset;
            } else {
                high = middle;
                highOffset = offset;
            }
        }
        return lowKey;
    }
}
