package io.shardgate.storage.shard;

import io.shardgate.core.row.RowKey;

/**
 * Decides whether an absent row enters the {@link RowCache}, so that rows which are used once do not evict rows which
 * are used often. A row is admitted if it was offered recently too, or against a credit that hits earn. So a cache that
 * mostly hits admits every row, and one that mostly misses changes slowly. See journal/cold-data.md.
 */
final class CacheAdmission {
    enum Source {
        READ,
        /** A write usually follows a read of the same row, so the two do not count as a repetition. */
        WRITE,
        /** The rows of a shard that is about to take traffic. They are always admitted. */
        PRELOAD
    }

    /** The hits that earn one row, so the average row is used this often before it is overwritten. */
    private static final int HITS_PER_ADMISSION = 16;

    /** A burst of new rows overwrites at most this part of the cache. */
    private static final int MAX_CREDIT_DIVISOR = 4;

    /** The history is about as long as the number of rows of this size that fit in the cache. */
    private static final int BYTES_PER_HISTORY_ENTRY = 1024;

    /** A direct-mapped table of the hashes of refused rows. */
    private final int[] history;

    private final long maxCredit;
    /** In bytes of hits. */
    private long credit;

    CacheAdmission(int capacityBytes) {
        history = new int[Integer.highestOneBit(Math.max(1, capacityBytes / BYTES_PER_HISTORY_ENTRY))];
        credit = (long) capacityBytes * HITS_PER_ADMISSION;
        maxCredit = credit / MAX_CREDIT_DIVISOR;
    }

    void recordHit(int rowBytes) {
        if (credit < maxCredit) {
            credit += rowBytes;
        }
    }

    boolean admitRow(long hash, int rowBytes, Source source) {
        long cost = (long) rowBytes * HITS_PER_ADMISSION;
        if (source == Source.PRELOAD) {
            return true;
        } else if (credit >= cost) {
            credit -= cost;
            return true;
        }
        long sourceHash = RowKey.mixHash(hash, source == Source.READ ? 0 : 1);
        int index = (int) sourceHash & (history.length - 1);
        int fingerprint = (int) (sourceHash >>> Integer.SIZE);
        boolean isRepeated = history[index] == fingerprint;
        history[index] = fingerprint;
        return isRepeated;
    }
}
