package io.shardgate.storage.cache;

import io.shardgate.core.row.RowKey;
import java.nio.ByteBuffer;

/**
 * Loads several cached records into the processor's cache before the first of them is used. A lookup by itself waits for three
 * memory accesses in sequence: the index, the entry's start and the directory of its fields. Here those of all records overlap.
 */
public final class CpuCachePrefetcher {
    private static final int MAX_RECORD_COUNT = 64;
    private static final int CACHE_LINE_BYTES = 64;
    /** The end of a record covers the directory of a page, and a whole profile. */
    private static final int PAGE_END_BYTES = 384;

    private static final int MAX_WHOLE_BYTES = 1536;

    private final RecordIndex index;
    private final SegmentRing ring;
    /** Each element is first a hash and then an address. */
    private final long[] records = new long[MAX_RECORD_COUNT];

    private int recordCount;

    /** Keeps the compiler from removing the loads; Java has no prefetch instruction. */
    @SuppressWarnings("UnusedVariable")
    private long checksum;

    CpuCachePrefetcher(RecordIndex index, SegmentRing ring) {
        this.index = index;
        this.ring = ring;
    }

    /** Returns false, and ignores the record, if there are enough for one {@link #prefetchRecords}. */
    public boolean addRecord(int replicaId, long keyHash) {
        if (recordCount == MAX_RECORD_COUNT) {
            return false;
        }
        records[recordCount++] = RowKey.mixHash(keyHash, replicaId);
        return true;
    }

    /** Prefetches the records that were added since the last call. The loads of each loop are independent. */
    public void prefetchRecords() {
        long sum = 0;
        for (int i = 0; i < recordCount; i++) {
            sum += index.readHomeSlot(records[i]);
        }
        int foundCount = 0;
        for (int i = 0; i < recordCount; i++) {
            records[foundCount] = index.guessAddress(records[i]);
            foundCount += records[foundCount] == RecordIndex.NO_ADDRESS ? 0 : 1;
        }
        for (int i = 0; i < foundCount; i++) {
            sum += ring.getSegment(records[i]).get(ring.getOffset(records[i]));
        }
        for (int i = 0; i < foundCount; i++) {
            ByteBuffer segment = ring.getSegment(records[i]);
            int offset = ring.getOffset(records[i]);
            int filledBytes = ring.getEntry(records[i]).getFilledBytes();
            int startOffset = offset + (filledBytes <= MAX_WHOLE_BYTES ? 0 : filledBytes - PAGE_END_BYTES);
            sum += segment.get(offset + Math.min(CACHE_LINE_BYTES, filledBytes - 1));
            for (int next = offset + filledBytes - 1; next > startOffset; next -= CACHE_LINE_BYTES) {
                sum += segment.get(next);
            }
        }
        checksum = sum;
        recordCount = 0;
    }
}
