package io.shardgate.storage.shard;

import io.shardgate.core.row.RowKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A Bloom filter of key hashes that grows by adding layers. A key sets eight bits in two adjacent words of the newest layer, so a lookup
 * costs one cache miss for each layer. Without memory for another layer, the last one fills further, which only adds false positives.
 */
final class KeyHashFilter {
    /** At 16 bits for each key, a layer has about 0.2% of false positives. */
    private static final int KEYS_PER_WORD = 4;

    private static final int FIRST_WORD_COUNT = 64;
    /** Layers are allocated in pages, because clearing a large one at once would stall the event loop. */
    private static final int PAGE_WORD_COUNT = 4 << 10;
    /** Smaller layers are followed by one of four times their size, and others by one of twice that size. */
    private static final int FAST_GROWTH_WORD_COUNT = 256 << 10;

    private static final int MAX_WORD_COUNT = 1 << 30;
    private static final long[] UNALLOCATED_PAGE = {};

    private final MemoryBudget budget;
    private final List<long[][]> layers = new ArrayList<>();
    private int lastWordCount;
    private long freeKeyCount;
    private long reservedBytes;

    KeyHashFilter(MemoryBudget budget) {
        this.budget = budget;
    }

    /** Returns false only if {@code keyHash} was not added. */
    boolean mayHaveHash(long keyHash) {
        long bits = RowKey.mixHash(keyHash, 1);
        long firstMask = createMask(bits);
        long secondMask = createMask(bits >>> Integer.SIZE);
        for (int layerIndex = 0; layerIndex < layers.size(); layerIndex++) {
            long[][] pages = layers.get(layerIndex);
            long[] page = pages[getPageIndex(keyHash, pages)];
            int wordIndex = getWordIndex(keyHash, page);
            if (page.length > 0 && ((firstMask & ~page[wordIndex]) | (secondMask & ~page[wordIndex + 1])) == 0) {
                return true;
            }
        }
        return false;
    }

    void addHash(long keyHash) {
        if (freeKeyCount-- == 0) {
            addLayer();
        }
        long[][] pages = layers.getLast();
        int pageIndex = getPageIndex(keyHash, pages);
        if (pages[pageIndex].length == 0) {
            pages[pageIndex] = new long[Math.min(lastWordCount, PAGE_WORD_COUNT)];
        }
        long[] page = pages[pageIndex];
        long bits = RowKey.mixHash(keyHash, 1);
        page[getWordIndex(keyHash, page)] |= createMask(bits);
        page[getWordIndex(keyHash, page) + 1] |= createMask(bits >>> Integer.SIZE);
    }

    /** The filter must not be used afterwards. */
    void releaseMemory() {
        budget.releaseBytes(reservedBytes);
        reservedBytes = 0;
    }

    private void addLayer() {
        int wordCount =
                layers.isEmpty() ? FIRST_WORD_COUNT : lastWordCount * (lastWordCount < FAST_GROWTH_WORD_COUNT ? 4 : 2);
        long layerBytes = (long) wordCount * Long.BYTES;
        if (!layers.isEmpty()) {
            if (lastWordCount == MAX_WORD_COUNT || !budget.tryReserveBytes(layerBytes)) {
                // Another replica may release its memory meanwhile.
                freeKeyCount = lastWordCount;
                return;
            }
            reservedBytes += layerBytes;
        }
        long[][] pages = new long[Math.max(1, wordCount / PAGE_WORD_COUNT)][];
        Arrays.fill(pages, UNALLOCATED_PAGE);
        layers.add(pages);
        lastWordCount = wordCount;
        freeKeyCount = (long) wordCount * KEYS_PER_WORD - 1;
    }

    private static int getPageIndex(long keyHash, long[][] pages) {
        return (int) (keyHash >>> Integer.SIZE) & (pages.length - 1);
    }

    private static int getWordIndex(long keyHash, long[] page) {
        return (int) keyHash & (page.length - 2);
    }

    /** A shift uses the low six bits of its distance. */
    private static long createMask(long bits) {
        return 1L << bits | 1L << (bits >>> 6) | 1L << (bits >>> 12) | 1L << (bits >>> 18);
    }
}
