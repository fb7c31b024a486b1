package io.shardgate.storage.cache;

import io.shardgate.core.row.RowKey;
import io.shardgate.core.row.RowReader;
import io.shardgate.core.row.RowTables;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The fingerprints of all expiring request records of one replica whose IDs are recent, by their time. It proves a new ID unused
 * without reading the store. The clock only decides which IDs it covers, so a wrong clock costs reads, never an answer.
 */
public final class RequestIdFilter {
    /** Covers the retries of a client, and a game server whose clock is a few seconds behind. */
    private static final long WINDOW_MILLIS = 16_000;
    /** Opening a store reads the records of this period. */
    private static final long INITIAL_WINDOW_MILLIS = 2_000;

    private static final int BUCKET_MILLIS_SHIFT = 8;
    /** The key of a record has the ID's time in the top 48 of the 64 bits after its table. */
    private static final int BUCKET_KEY_SHIFT = Short.SIZE + BUCKET_MILLIS_SHIFT;

    private static final int MIN_SLOT_COUNT = 16;

    /** A hash set with linear probing. Without slots it has exceeded the memory limit, and contains every fingerprint. */
    private static final class Bucket {
        final long number;
        int[] slots = new int[MIN_SLOT_COUNT];
        int fingerprintCount;

        Bucket(long number) {
            this.number = number;
        }

        int findSlot(int fingerprint) {
            int slot = (fingerprint >>> 1) & (slots.length - 1);
            while (slots[slot] != 0 && slots[slot] != fingerprint) {
                slot = (slot + 1) & (slots.length - 1);
            }
            return slot;
        }
    }

    private final TreeMap<Long, Bucket> bucketsByNumber = new TreeMap<>();
    private final long maxSlotCount;
    private long slotCount;
    private long firstBucketNumber;
    /** A direct-mapped cache of {@link #bucketsByNumber}. */
    private final @Nullable Bucket[] usedBuckets = new Bucket[8];

    /** Reads the recent records of {@code rows}. */
    public RequestIdFilter(RowReader rows, long timeMillis, long maxBytes) {
        maxSlotCount = maxBytes / Integer.BYTES;
        firstBucketNumber = Math.max(0, timeMillis - INITIAL_WINDOW_MILLIS) >>> BUCKET_MILLIS_SHIFT;
        // The rest of a bucket that exceeds the limit is skipped, which bounds the work under a clock that is far
        // behind.
        for (long[] nextNumber = {firstBucketNumber}; nextNumber[0] <= -1L >>> BUCKET_KEY_SHIFT; ) {
            byte[] fromKey = ByteBuffer.allocate(1 + Long.BYTES)
                    .put(RowTables.EXPIRING_REQUESTS)
                    .putLong(nextNumber[0] << BUCKET_KEY_SHIFT)
                    .array();
            nextNumber[0] = Long.MAX_VALUE;
            rows.scanRows(fromKey, RowTables.createEndKey(RowTables.EXPIRING_REQUESTS), (key, _) -> {
                boolean isStored = addRecord(key, RowKey.computeHash(key));
                nextNumber[0] = isStored ? Long.MAX_VALUE : getBucketNumber(key) + 1;
                return isStored;
            });
        }
    }

    /** Returns false only if no record with {@code key} was added or stored. */
    public boolean mayHaveRecord(byte[] key, long keyHash) {
        long number = getBucketNumber(key);
        if (number < firstBucketNumber) {
            return true;
        }
        Bucket bucket = findBucket(number);
        return bucket != null && (bucket.slots.length == 0 || bucket.slots[bucket.findSlot((int) keyHash | 1)] != 0);
    }

    /** Returns false if the filter does not cover the record's time. */
    public boolean addRecord(byte[] key, long keyHash) {
        long number = getBucketNumber(key);
        if (number < firstBucketNumber) {
            return false;
        }
        Bucket bucket = findBucket(number);
        if (bucket == null) {
            bucket = new Bucket(number);
            bucketsByNumber.put(number, bucket);
            slotCount += bucket.slots.length;
        }
        if (bucket.slots.length > 0 && ++bucket.fingerprintCount > bucket.slots.length / 4 * 3) {
            growBucket(bucket);
        }
        if (bucket.slots.length > 0) {
            bucket.slots[bucket.findSlot((int) keyHash | 1)] = (int) keyHash | 1;
        }
        return bucket.slots.length > 0;
    }

    /** Stops covering the IDs that are no longer recent at {@code timeMillis}. */
    public void removeOldRecords(long timeMillis) {
        firstBucketNumber = Math.max(firstBucketNumber, (timeMillis - WINDOW_MILLIS) >> BUCKET_MILLIS_SHIFT);
        while (!bucketsByNumber.isEmpty() && bucketsByNumber.firstKey() < firstBucketNumber) {
            slotCount -= bucketsByNumber.pollFirstEntry().getValue().slots.length;
            Arrays.fill(usedBuckets, null);
        }
    }

    private void growBucket(Bucket bucket) {
        int[] oldSlots = bucket.slots;
        bucket.slots = new int[slotCount + oldSlots.length > maxSlotCount ? 0 : 2 * oldSlots.length];
        slotCount += bucket.slots.length - oldSlots.length;
        for (int i = 0; i < oldSlots.length && bucket.slots.length > 0; i++) {
            if (oldSlots[i] != 0) {
                bucket.slots[bucket.findSlot(oldSlots[i])] = oldSlots[i];
            }
        }
    }

    private @Nullable Bucket findBucket(long number) {
        int index = (int) number & (usedBuckets.length - 1);
        Bucket bucket = usedBuckets[index];
        if (bucket == null || bucket.number != number) {
            bucket = bucketsByNumber.get(number);
            usedBuckets[index] = bucket;
        }
        return bucket;
    }

    private static long getBucketNumber(byte[] key) {
        return ByteBuffer.wrap(key).getLong(1) >>> BUCKET_KEY_SHIFT;
    }
}
