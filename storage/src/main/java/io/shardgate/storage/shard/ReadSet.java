package io.shardgate.storage.shard;

import io.shardgate.core.row.RowKey;
import io.shardgate.core.row.RowTables;
import io.shardgate.storage.cache.HeadFilter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/** The rows on which a command's result depends, as hashes. A collision only reports a conflict that does not exist. */
final class ReadSet {
    private long[] hashes = new long[8];
    private int hashCount;
    private boolean hasAllRows;
    private boolean hasHeadRange;

    /** A bit for the low six bits of each hash, which saves most searches for a small command. */
    private long hashBits;

    /** Passes {@code consumer} each hash with which a read set may cover {@code change}. */
    static void visitHashes(TailChange change, LongConsumer consumer) {
        if (!changesWithItsHead(change.key)) {
            consumer.accept(change.keyHash);
        }
        if (change.key[0] == RowTables.HEADS) {
            consumer.accept(RowTables.getTagPrefix(change.key));
        } else if (change.key[0] == RowTables.PERMANENT_REQUESTS) {
            consumer.accept(readTagHash(change.key));
        }
    }

    void addRow(RowKey key) {
        if (!changesWithItsHead(key.bytes())) {
            addHash(key.hash());
        }
    }

    /** Adds the heads from {@code fromKey}, inclusive, to {@code toKey}, exclusive, whether they exist or not. */
    void addHeadRange(byte[] fromKey, byte[] toKey) {
        int tagPrefix = RowTables.getTagPrefix(fromKey);
        addHash(tagPrefix);
        hasHeadRange = true;
        hasAllRows |= Arrays.compareUnsigned(toKey, RowTables.createPrefixEnd(HeadFilter.createKey(tagPrefix))) > 0;
    }

    /** Adds the permanent request records of the hash tag of {@code key}, whether they exist or not. */
    void addPermanentRecords(byte[] key) {
        addHash(readTagHash(key));
    }

    void addAllRows() {
        hasAllRows = true;
    }

    /** Must follow the last addition, and precede {@link #hasHash}. */
    void sortHashes() {
        Arrays.sort(hashes, 0, hashCount);
    }

    LongStream streamHashes() {
        return Arrays.stream(hashes, 0, hashCount);
    }

    boolean hasOnlySingleRows() {
        return !hasAllRows && !hasHeadRange;
    }

    /** Returns whether {@code tail} changes one of the rows after {@code sequence}. Requires {@link #hasOnlySingleRows}. */
    boolean isChangedIn(TailIndex tail, long sequence) {
        for (int index = 0; index < hashCount; index++) {
            if (tail.hasChange(hashes[index], sequence)) {
                return true;
            }
        }
        return false;
    }

    boolean hasHash(long hash) {
        return hasAllRows || ((hashBits & 1L << hash) != 0 && Arrays.binarySearch(hashes, 0, hashCount, hash) >= 0);
    }

    private static long readTagHash(byte[] permanentKey) {
        return permanentKey.length > Long.BYTES ? ByteBuffer.wrap(permanentKey).getLong(1) : 0;
    }

    private static boolean changesWithItsHead(byte[] key) {
        return RowTables.isObjectRow(key);
    }

    private void addHash(long hash) {
        if (hashCount == hashes.length) {
            hashes = Arrays.copyOf(hashes, 2 * hashCount);
        }
        hashes[hashCount++] = hash;
        hashBits |= 1L << hash;
    }
}
