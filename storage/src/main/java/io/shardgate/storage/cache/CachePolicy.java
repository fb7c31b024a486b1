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
    private static final double EVICTED_SHARE = 0.25;

    /** Eviction starts a little above this part of the ring. */
    private static final double FULL_SHARE = 0.875;

    /** A decoded page takes the memory of this many compressed ones, which divides its priority. */
    private static final double DECODED_SIZE_RATIO = 4;

    /** A decoded page saves each hit only about a fifth of the time of a miss, so it needs more uses to be worth its memory. */
    private static final double MIN_DECODING_PRIORITY_RATIO = 32;

    /** A preload must exceed the threshold by this factor times the refault share, because it displaces rows that are in use. */
    private static final double PRELOAD_REFAULT_PENALTY = 128;

    /** Below this refault share the active players fit, so all pages are cached decoded. */
    private static final double MAX_FITTING_REFAULT_SHARE = 0.0005;

    /** Keeps the moving average from becoming a subnormal number, whose arithmetic is slow. */
    private static final double MIN_REFAULT_SHARE = 1e-9;

    /** A preload costs as much as a few misses, so it waits for a third use. */
    private static final double MIN_PRELOAD_USE_COUNT = 1.5;

    /** A hash tag that was used once ranks below any that was used twice in the last ten half-lives. */
    private static final float FIRST_USE_WEIGHT = 1f / 1024;

    /** A use is a first one unless the previous first use was within two half-lives. */
    private static final float MIN_REUSE_COUNT = FIRST_USE_WEIGHT / 4;

    /** Bounds the unused records that one busy hash tag keeps. */
    private static final int MAX_TAG_USE_COUNT = 256;

    /** A hash tag's uses are spread over at least this many rows, as those of a typical player are, even if fewer are cached. */
    private static final int MIN_TAG_RECORD_COUNT = 32;

    /** A hash tag's next use needs each of its directories and small heads this much more often than one of its pages. */
    private static final double HEAD_PRIORITY_FACTOR = 16;

    /** A hit counts fully for a row of this size, and less for a larger one. */
    private static final double HIT_WEIGHT_BYTES = 1024;

    /** The size of any page in its priority, which must not depend on its form. */
    private static final int NOMINAL_PAGE_BYTES = 4 << 10;

    /** The half-life, in uses, is the number of cached records over this: about four uses for each cached player. */
    private static final int RECORDS_PER_HALF_LIFE_USE = 8;

    private static final int MAX_BYTES_PER_RECORD = 16 << 10;
    private static final int MIN_HALF_LIFE_USE_COUNT = 64;
    private static final int BYTES_PER_TAG_SLOT = 4 << 10;
    private static final int THRESHOLD_UPDATES_PER_LAP = 32;

    private final UseClock clock = new UseClock();
    private final EntryRing ring;
    private final HashTagTable tags;
    private final LongSupplier recordCount;

    /** By scope, the recent share of uses whose hash tag had lost such a record since its previous use. */
    private final double[] refaultShares = new double[PreloadScope.values().length];

    private double threshold;
    private int thresholdEpoch;
    private long thresholdExpiryPosition;

    /** {@code plannedBytes} sizes the table of hash tags. */
    CachePolicy(EntryRing ring, long plannedBytes, LongSupplier recordCount) {
        this.ring = ring;
        this.recordCount = recordCount;
        tags = new HashTagTable((plannedBytes - ring.getSlackBytes()) / BYTES_PER_TAG_SLOT, clock);
    }

    /** Counts one command on a hash tag, whether its rows are cached or not. First uses do not age the other tags. */
    public void recordTagUse(int replicaId, int tagPrefix) {
        long tagHash = computeTagHash(replicaId, tagPrefix);
        int slot = tags.findSlot(tagHash);
        slot = slot == HashTagTable.NO_SLOT ? tags.addTag(tagHash) : slot;
        boolean hasLostHead = tags.pollEviction(slot, PreloadScope.HEADS);
        boolean hasLostPage = tags.pollEviction(slot, PreloadScope.PAGES);
        if (tags.getUseCount(slot) < MIN_REUSE_COUNT) {
            tags.addUse(slot, FIRST_USE_WEIGHT);
            return;
        }
        tags.addUse(slot, 1);
        long fullRecordCount = Math.max(recordCount.getAsLong(), ring.getMaxUsedBytes() / MAX_BYTES_PER_RECORD);
        long halfLifeUseCount = Math.max(MIN_HALF_LIFE_USE_COUNT, fullRecordCount / RECORDS_PER_HALF_LIFE_USE);
        clock.advanceTime(halfLifeUseCount);
        updateRefaultShare(PreloadScope.HEADS, hasLostHead, halfLifeUseCount);
        updateRefaultShare(PreloadScope.PAGES, hasLostHead || hasLostPage, halfLifeUseCount);
    }

    /** Returns whether the uncached rows of a hash tag would be used more than the rows that they would displace. */
    public boolean shouldPreload(int replicaId, int tagPrefix, PreloadScope scope) {
        int slot = tags.findSlot(computeTagHash(replicaId, tagPrefix));
        return slot != HashTagTable.NO_SLOT
                && !tags.isLoaded(slot, scope)
                && tags.getUseCount(slot) >= MIN_PRELOAD_USE_COUNT
                && getTagPriority(slot) * (scope == PreloadScope.HEADS ? HEAD_PRIORITY_FACTOR : 1)
                        >= (1 + PRELOAD_REFAULT_PENALTY * refaultShares[scope.ordinal()]) * getThreshold();
    }

    /** Makes {@link #shouldPreload} false until one of the hash tag's records of {@code scope} is evicted. */
    public void recordPreload(int replicaId, int tagPrefix, PreloadScope scope) {
        int slot = tags.findSlot(computeTagHash(replicaId, tagPrefix));
        if (slot != HashTagTable.NO_SLOT) {
            tags.markLoaded(slot, scope);
        }
    }

    /** Returns whether to cache a page or chunk that a write puts. Those of a bulk load would be the next rows to leave a full cache. */
    public boolean shouldCacheWrittenPage(int replicaId, int tagPrefix) {
        int slot = tags.findSlot(computeTagHash(replicaId, tagPrefix));
        return ring.getUsedBytes() < FULL_SHARE * ring.getMaxUsedBytes()
                || (slot != HashTagTable.NO_SLOT && tags.getUseCount(slot) >= MIN_PRELOAD_USE_COUNT);
    }

    /** Returns whether a hash tag's pages should enter the cache decoded. That holds for all while the active players fit. */
    public boolean shouldDecodePages(int replicaId, int tagPrefix) {
        return shouldDecode(getTagPriority(tags.findSlot(computeTagHash(replicaId, tagPrefix))));
    }

    void recordHit(CacheEntry entry) {
        entry.setUseCounter(clock.addUse(entry.getUseCounter(), 1));
    }

    void recordAddition(int replicaId, byte[] key) {
        int slot = findSlot(replicaId, key);
        if (slot != HashTagTable.NO_SLOT) {
            tags.addRecordCount(slot, 1);
        }
    }

    /** {@code isEviction} is false for a row that was deleted or is being replaced. */
    void recordRemoval(int replicaId, byte[] key, boolean isEviction) {
        int slot = findSlot(replicaId, key);
        if (slot != HashTagTable.NO_SLOT) {
            tags.addRecordCount(slot, -1);
            if (isEviction) {
                tags.markEvicted(slot, PreloadScope.classifyRow(key));
            }
        }
    }

    boolean shouldEvict(CacheEntry entry, byte[] key) {
        return getPriority(entry, key) <= getThreshold();
    }

    boolean shouldDecodePage(CacheEntry compressedPage, byte[] key) {
        return shouldDecode(getPriority(compressedPage, key));
    }

    private void updateRefaultShare(PreloadScope scope, boolean isRefault, long halfLifeUseCount) {
        int index = scope.ordinal();
        refaultShares[index] += ((isRefault ? 1 : MIN_REFAULT_SHARE) - refaultShares[index]) / halfLifeUseCount;
    }

    private boolean shouldDecode(double priority) {
        return refaultShares[PreloadScope.PAGES.ordinal()] < MAX_FITTING_REFAULT_SHARE
                || priority >= MIN_DECODING_PRIORITY_RATIO * getThreshold();
    }

    /** A row ranks by its own hits or by its share of its hash tag's uses, so an active player keeps the pages it has yet to use. */
    private double getPriority(CacheEntry entry, byte[] key) {
        boolean isPage = key[0] == RowTables.PAGES;
        double hitWeight = HIT_WEIGHT_BYTES / (isPage ? NOMINAL_PAGE_BYTES : entry.getEntryBytes());
        boolean isPreferred = key[0] == RowTables.DIRECTORIES
                || (key[0] == RowTables.HEADS && entry.getEntryBytes() <= NOMINAL_PAGE_BYTES);
        double priority = Math.max(
                hitWeight * clock.getCount(entry.getUseCounter()),
                (isPreferred ? HEAD_PRIORITY_FACTOR : 1) * getTagPriority(findSlot(entry.getReplicaId(), key)));
        return isPage && !entry.isCompressed() ? priority / DECODED_SIZE_RATIO : priority;
    }

    private double getTagPriority(int slot) {
        return slot == HashTagTable.NO_SLOT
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
                : HashTagTable.NO_SLOT;
    }

    private static long computeTagHash(int replicaId, int tagPrefix) {
        return RowKey.mixHash(Integer.toUnsignedLong(tagPrefix), (long) replicaId << Integer.SIZE);
    }
}
