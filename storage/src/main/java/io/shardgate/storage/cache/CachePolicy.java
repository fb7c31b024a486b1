package io.shardgate.storage.cache;

import io.shardgate.core.row.RowKey;
import io.shardgate.core.row.RowTables;
import java.util.function.LongSupplier;

/**
 * Decides which rows the {@link RecordCache} keeps, in which form, and which hash tags are preloaded. Each decision compares a
 * <em>priority</em>, which estimates the recent uses of a row, with one threshold: the priority of the least used part of the
 * cache. So a row displaces only rows that are used less. No answer depends on these decisions.
 */
public final class CachePolicy {
    /** The part of the ring that one lap frees. A smaller one makes each lap copy more, for each byte that it frees. */
    private static final double EVICTED_SHARE = tune("share", 0.2);

    /** Decoding takes about a sixth of the time of a miss, and a decoded page takes the memory of four compressed ones. */
    private static final double MIN_DECODED_PRIORITY_RATIO = tune("decoded", 8);

    /** Keeps a page whose priority fluctuates from changing its form repeatedly. */
    private static final double DECODING_HYSTERESIS = tune("hysteresis", 2);

    private static final double MIN_PRELOAD_PRIORITY_RATIO = tune("preload", 2);

    /** A preload costs as much as a few misses, so it needs evidence that as many will follow. */
    private static final double MIN_PRELOAD_USE_COUNT = tune("uses", 2.5);

    /** A hash tag that was used once ranks below any that was used twice in the last ten half-lives. */
    private static final float FIRST_USE_WEIGHT = 1f / 1024;

    /** Bounds the unused records that one busy hash tag keeps. */
    private static final int MAX_TAG_USE_COUNT = 256;

    /** A hash tag's uses are spread over at least this many rows, as those of a typical player are, even if fewer are cached. */
    private static final int MIN_TAG_RECORD_COUNT = 32;

    /** A hit counts fully for a row of this size, and less for a larger one. */
    private static final double HIT_WEIGHT_BYTES = tune("hit", 512);

    /** The size of any page in its priority, which must not depend on its form. */
    private static final int NOMINAL_PAGE_BYTES = 4 << 10;

    private static final double RECORDS_PER_HALF_LIFE_USE = tune("half", 8);
    private static final int MAX_BYTES_PER_RECORD = 16 << 10;
    private static final int MIN_HALF_LIFE_USE_COUNT = 64;
    private static final int BYTES_PER_TAG_SLOT = 4 << 10;
    private static final int THRESHOLD_UPDATES_PER_LAP = 32;

    private static double tune(String name, double value) {
        return Double.parseDouble(System.getProperty("tune." + name, "" + value));
    }

    private final UseClock clock = new UseClock();
    private final EntryRing ring;
    private final TagTable tags;
    private final LongSupplier recordCount;

    private double threshold;
    private int thresholdEpoch;
    private long thresholdExpiryPosition;

    CachePolicy(EntryRing ring, LongSupplier recordCount) {
        this.ring = ring;
        this.recordCount = recordCount;
        tags = new TagTable(ring.getMaxUsedBytes() / BYTES_PER_TAG_SLOT, clock);
    }

    /** Counts one command on a hash tag, whether its rows are cached or not. First uses do not age the other tags. */
    public void recordTagUse(int replicaId, int tagPrefix) {
        long tagHash = computeTagHash(replicaId, tagPrefix);
        int slot = tags.findSlot(tagHash);
        if (slot == TagTable.NO_SLOT) {
            tags.addUse(tags.addTag(tagHash), FIRST_USE_WEIGHT);
            return;
        }
        tags.addUse(slot, 1);
        long fullRecordCount = Math.max(recordCount.getAsLong(), ring.getMaxUsedBytes() / MAX_BYTES_PER_RECORD);
        clock.advanceTime(Math.max(MIN_HALF_LIFE_USE_COUNT, (long) (fullRecordCount / RECORDS_PER_HALF_LIFE_USE)));
    }

    /** Returns whether the uncached rows of a hash tag would be used more than the rows that they would displace. */
    public boolean shouldPreload(int replicaId, int tagPrefix) {
        int slot = tags.findSlot(computeTagHash(replicaId, tagPrefix));
        return slot != TagTable.NO_SLOT
                && !tags.isLoaded(slot)
                && tags.getUseCount(slot) >= MIN_PRELOAD_USE_COUNT
                && getTagPriority(slot) >= MIN_PRELOAD_PRIORITY_RATIO * getThreshold();
    }

    /** Makes {@link #shouldPreload} false until one of the hash tag's records is evicted. */
    public void recordPreload(int replicaId, int tagPrefix) {
        int slot = tags.findSlot(computeTagHash(replicaId, tagPrefix));
        if (slot != TagTable.NO_SLOT) {
            tags.setLoaded(slot, true);
        }
    }

    /** Returns whether a hash tag's pages should enter the cache decoded. That holds for all while the cache has free space. */
    public boolean shouldDecodePages(int replicaId, int tagPrefix) {
        return reachesDecodingPriority(getTagPriority(tags.findSlot(computeTagHash(replicaId, tagPrefix))));
    }

    void recordHit(CacheEntry entry) {
        entry.setUseCounter(clock.addUse(entry.getUseCounter(), 1));
    }

    void recordAddition(int replicaId, byte[] key) {
        int slot = findSlot(replicaId, key);
        if (slot != TagTable.NO_SLOT) {
            tags.addRecordCount(slot, 1);
        }
    }

    /** {@code isEviction} is false for a row that was deleted or is being replaced. */
    void recordRemoval(int replicaId, byte[] key, boolean isEviction) {
        int slot = findSlot(replicaId, key);
        if (slot != TagTable.NO_SLOT) {
            tags.addRecordCount(slot, -1);
            tags.setLoaded(slot, tags.isLoaded(slot) && !isEviction);
        }
    }

    /** A row ranks by its own hits or by its share of its hash tag's uses, so an active player keeps the pages it has yet to use. */
    double getPriority(CacheEntry entry, byte[] key) {
        int entryBytes = key[0] == RowTables.PAGES ? NOMINAL_PAGE_BYTES : entry.getEntryBytes();
        return Math.max(
                clock.getCount(entry.getUseCounter()) * HIT_WEIGHT_BYTES / entryBytes,
                getTagPriority(findSlot(entry.getReplicaId(), key)));
    }

    boolean shouldEvict(double priority) {
        return priority <= getThreshold();
    }

    boolean shouldCompress(double priority) {
        return priority < MIN_DECODED_PRIORITY_RATIO * getThreshold();
    }

    boolean reachesDecodingPriority(double priority) {
        return !shouldCompress(priority / DECODING_HYSTERESIS);
    }

    private double getTagPriority(int slot) {
        return slot == TagTable.NO_SLOT
                ? 0
                : Math.min(tags.getUseCount(slot), MAX_TAG_USE_COUNT)
                        / Math.max(tags.getRecordCount(slot), MIN_TAG_RECORD_COUNT);
    }

    private double getThreshold() {
        if (thresholdEpoch != clock.getEpoch() || ring.getEndPosition() >= thresholdExpiryPosition) {
            threshold = ring.estimateQuantile(EVICTED_SHARE, entry -> getPriority(entry, entry.copyKey()));
            thresholdEpoch = clock.getEpoch();
            thresholdExpiryPosition = ring.getEndPosition() + ring.getMaxUsedBytes() / THRESHOLD_UPDATES_PER_LAP;
        }
        return threshold;
    }

    private int findSlot(int replicaId, byte[] key) {
        return RowTables.hasTagPrefix(key)
                ? tags.findSlot(computeTagHash(replicaId, RowTables.getTagPrefix(key)))
                : TagTable.NO_SLOT;
    }

    private static long computeTagHash(int replicaId, int tagPrefix) {
        return RowKey.mixHash(Integer.toUnsignedLong(tagPrefix), (long) replicaId << Integer.SIZE);
    }
}
