package io.shardgate.storage.cache;

import java.util.BitSet;

/**
 * The recently used hash tags, cached or not, in a set-associative table. A new tag replaces the least used one of its set, so tags
 * that are used once replace each other. A collision of fingerprints only makes a priority inexact.
 */
final class HashTagTable {
    static final int NO_SLOT = -1;

    private static final int SET_SIZE = 4;

    private static final int SCOPE_COUNT = PreloadScope.values().length;

    private final UseClock clock;

    /** Each element is a use counter below a fingerprint, which is never 0. */
    private final long[] counters;

    private final int[] recordCounts;

    // Each has a bit for each scope of each slot.
    private final BitSet loadedSlots;
    private final BitSet evictedSlots;

    HashTagTable(long minSlotCount, UseClock clock) {
        this.clock = clock;
        counters = new long[Integer.highestOneBit(Math.clamp(2 * minSlotCount, 16 * SET_SIZE, 1 << 29))];
        recordCounts = new int[counters.length];
        loadedSlots = new BitSet(SCOPE_COUNT * counters.length);
        evictedSlots = new BitSet(SCOPE_COUNT * counters.length);
    }

    int findSlot(long tagHash) {
        int firstSlot = getFirstSlot(tagHash);
        for (int slot = firstSlot; slot < firstSlot + SET_SIZE; slot++) {
            if (counters[slot] >>> UseClock.COUNTER_BITS == getFingerprint(tagHash)) {
                return slot;
            }
        }
        return NO_SLOT;
    }

    /** Adds a tag that {@link #findSlot} does not find, and returns its slot. */
    int addTag(long tagHash) {
        int firstSlot = getFirstSlot(tagHash);
        int leastUsedSlot = firstSlot;
        for (int slot = firstSlot + 1; slot < firstSlot + SET_SIZE; slot++) {
            leastUsedSlot = getUseCount(slot) < getUseCount(leastUsedSlot) ? slot : leastUsedSlot;
        }
        counters[leastUsedSlot] = getFingerprint(tagHash) << UseClock.COUNTER_BITS;
        recordCounts[leastUsedSlot] = 0;
        loadedSlots.clear(SCOPE_COUNT * leastUsedSlot, SCOPE_COUNT * (leastUsedSlot + 1));
        evictedSlots.clear(SCOPE_COUNT * leastUsedSlot, SCOPE_COUNT * (leastUsedSlot + 1));
        return leastUsedSlot;
    }

    void addUse(int slot, float weight) {
        counters[slot] = (counters[slot] & (-1L << UseClock.COUNTER_BITS)) | clock.addUse(counters[slot], weight);
    }

    float getUseCount(int slot) {
        return clock.getCount(counters[slot]);
    }

    /** Returns the number of cached records, without those that are older than the slot. */
    int getRecordCount(int slot) {
        return recordCounts[slot];
    }

    void addRecordCount(int slot, int difference) {
        recordCounts[slot] = Math.max(0, recordCounts[slot] + difference);
    }

    /** Returns whether the tag's rows of {@code scope} were preloaded, and none of them was evicted since. */
    boolean isLoaded(int slot, PreloadScope scope) {
        return loadedSlots.get(getBitIndex(slot, scope));
    }

    void markLoaded(int slot, PreloadScope scope) {
        loadedSlots.set(getBitIndex(slot, scope));
    }

    void markEvicted(int slot, PreloadScope scope) {
        loadedSlots.clear(getBitIndex(slot, scope));
        evictedSlots.set(getBitIndex(slot, scope));
    }

    /** Returns whether one of the tag's records of {@code scope} was evicted since the last call. */
    boolean pollEviction(int slot, PreloadScope scope) {
        boolean wasEvicted = evictedSlots.get(getBitIndex(slot, scope));
        if (wasEvicted) {
            evictedSlots.clear(getBitIndex(slot, scope));
        }
        return wasEvicted;
    }

    private static int getBitIndex(int slot, PreloadScope scope) {
        return SCOPE_COUNT * slot + scope.ordinal();
    }

    private int getFirstSlot(long tagHash) {
        return (int) tagHash & (counters.length - SET_SIZE);
    }

    private static long getFingerprint(long tagHash) {
        return Math.max(1, tagHash >>> UseClock.COUNTER_BITS);
    }
}
