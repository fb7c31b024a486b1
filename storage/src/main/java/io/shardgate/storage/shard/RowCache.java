package io.shardgate.storage.shard;

import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowKey;
import io.shardgate.storage.shard.CacheAdmission.Source;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Recently used rows of all stores of a node, as their stores hold them. The rows are records in one ring buffer, which
 * overwrites the oldest; a row that is read shortly before that is appended again. The index is set-associative. So the
 * garbage collector sees two arrays, a lookup touches two memory locations, and nothing ever resizes.
 */
final class RowCache {
    static final int MAX_PREFETCH_COUNT = 64;
    private static final int MAX_PREFETCH_BYTES = 2048;
    private static final int CACHE_LINE_BYTES = 64;
    private static final int WAY_COUNT = 8;
    private static final int BYTES_PER_SLOT = 96;
    private static final int MAX_ROW_BYTES = 64 << 10;
    private static final int LARGE_ROW_SLOT_COUNT = 1 << 12;
    private static final int MAX_RING_BYTES = Integer.MAX_VALUE - 64;
    // A record is the replica ID, the key length, the value length, the key and the value.
    private static final int KEY_LENGTH_OFFSET = 4;
    private static final int VALUE_LENGTH_OFFSET = 8;
    private static final int HEADER_BYTES = 12;
    // A slot is 12 bits of the hash and the record's position in all bytes ever appended; 0 is an empty slot.
    private static final long POSITION_MASK = (1L << 52) - 1;

    private final byte[] ring;
    private final ByteBuffer ringView;
    private final long[] slots;
    private final CacheAdmission admission;
    /** The length of each row that is too large to cache, by hash. A collision only makes an estimate wrong. */
    private final @Nullable LargeRow[] largeRows = new LargeRow[LARGE_ROW_SLOT_COUNT];

    private final long[] prefetchHashes = new long[MAX_PREFETCH_COUNT];
    private final int[] prefetchOffsets = new int[MAX_PREFETCH_COUNT];
    private int prefetchCount;
    /** Keeps the compiler from removing the loads of {@link #prefetchRows}; Java has no prefetch instruction. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchChecksum;

    private boolean hasLargeRows;
    private long endPosition;

    private record LargeRow(long hash, int valueBytes) {}

    RowCache(long capacityBytes) {
        slots = new long[Integer.highestOneBit(Math.clamp(capacityBytes / BYTES_PER_SLOT, WAY_COUNT, 1 << 25))];
        ring = new byte[Math.clamp(capacityBytes - (long) slots.length * Long.BYTES, 1, MAX_RING_BYTES)];
        ringView = ByteBuffer.wrap(ring).order(ByteOrder.nativeOrder());
        admission = new CacheAdmission(ring.length);
        endPosition = 2L * ring.length;
    }

    byte @Nullable [] getRow(int replicaId, RowKey key) {
        long hash = RowKey.mixHash(key.hash(), replicaId);
        int slot = findSlot(replicaId, key.bytes(), hash);
        if (slot < 0) {
            return null;
        }
        int offset = getOffset(slots[slot]);
        int valueOffset = offset + HEADER_BYTES + key.bytes().length;
        byte[] value =
                Arrays.copyOfRange(ring, valueOffset, valueOffset + ringView.getInt(offset + VALUE_LENGTH_OFFSET));
        admission.recordHit(getChargedBytes(value));
        if (getAgeBytes(slots[slot]) > ring.length - ring.length / 4) {
            slots[slot] = appendRecord(replicaId, key.bytes(), value, hash);
        }
        return value;
    }

    /** Returns the last known length of a row that is too large to copy on the event loop, and otherwise 0. */
    int getLargeRowBytes(int replicaId, RowKey key) {
        return findLargeRowBytes(RowKey.mixHash(key.hash(), replicaId));
    }

    private int findLargeRowBytes(long hash) {
        LargeRow row = hasLargeRows ? largeRows[getLargeRowSlot(hash)] : null;
        return row != null && row.hash == hash ? row.valueBytes : 0;
    }

    /** Replaces a cached row. An absent one is added if {@link CacheAdmission} admits it. */
    void putRow(int replicaId, RowKey key, byte[] value, Source source) {
        byte[] keyBytes = key.bytes();
        long hash = RowKey.mixHash(key.hash(), replicaId);
        if (HEADER_BYTES + keyBytes.length + value.length > Math.min(MAX_ROW_BYTES, ring.length / 8)) {
            removeRow(replicaId, key);
            if (value.length > MAX_ROW_BYTES) {
                largeRows[getLargeRowSlot(hash)] = new LargeRow(hash, value.length);
                hasLargeRows = true;
            }
            return;
        }
        removeLargeRow(hash);
        int slot = findSlot(replicaId, keyBytes, hash);
        if (slot >= 0) {
            admission.recordHit(getChargedBytes(value));
        } else if (!admission.admitRow(hash, getChargedBytes(value), source)) {
            return;
        }
        if (slot >= 0 && ringView.getInt(getOffset(slots[slot]) + VALUE_LENGTH_OFFSET) == value.length) {
            System.arraycopy(value, 0, ring, getOffset(slots[slot]) + HEADER_BYTES + keyBytes.length, value.length);
        } else {
            slots[slot >= 0 ? slot : findOldestSlot(hash)] = appendRecord(replicaId, keyBytes, value, hash);
        }
    }

    /** Follows the store. The rows of a discarded range may stay, since nothing reads them again. */
    void applyChanges(int replicaId, List<RowChange> changes, Source source) {
        for (int start = 0; start < changes.size(); start += MAX_PREFETCH_COUNT) {
            List<RowChange> group = changes.subList(start, Math.min(changes.size(), start + MAX_PREFETCH_COUNT));
            for (RowChange change : group) {
                if (change.kind() == RowChange.Kind.PUT) {
                    addPrefetch(replicaId, new RowKey(change.key()));
                }
            }
            prefetchRows();
            for (RowChange change : group) {
                if (change.kind() == RowChange.Kind.PUT) {
                    putRow(replicaId, new RowKey(change.key()), change.value(), source);
                } else if (change.kind() == RowChange.Kind.DELETE) {
                    removeRow(replicaId, new RowKey(change.key()));
                }
            }
        }
    }

    void removeRow(int replicaId, RowKey key) {
        long hash = RowKey.mixHash(key.hash(), replicaId);
        int slot = findSlot(replicaId, key.bytes(), hash);
        if (slot >= 0) {
            slots[slot] = 0;
        }
        removeLargeRow(hash);
    }

    private void removeLargeRow(long hash) {
        if (findLargeRowBytes(hash) > 0) {
            largeRows[getLargeRowSlot(hash)] = null;
        }
    }

    /** Adds a row to the next {@link #prefetchRows}, which runs at once if it has enough rows. */
    void addPrefetch(int replicaId, RowKey key) {
        prefetchHashes[prefetchCount++] = RowKey.mixHash(key.hash(), replicaId);
        if (prefetchCount == MAX_PREFETCH_COUNT) {
            prefetchRows();
        }
    }

    /** Loads the added rows into the processor's cache. The loads of each loop are independent, so they overlap. */
    void prefetchRows() {
        long checksum = 0;
        for (int i = 0; i < prefetchCount; i++) {
            int firstSlot = getFirstSlot(prefetchHashes[i]);
            checksum += slots[firstSlot] + slots[firstSlot + WAY_COUNT - 1];
        }
        int recordCount = 0;
        for (int i = 0; i < prefetchCount; i++) {
            int firstSlot = getFirstSlot(prefetchHashes[i]);
            for (int slot = firstSlot; slot < firstSlot + WAY_COUNT; slot++) {
                if (isCandidate(slots[slot], prefetchHashes[i])) {
                    prefetchOffsets[recordCount++] = getOffset(slots[slot]);
                    break;
                }
            }
        }
        for (int i = 0; i < recordCount; i++) {
            checksum +=
                    ring[prefetchOffsets[i]] + ring[Math.min(prefetchOffsets[i] + CACHE_LINE_BYTES, ring.length - 1)];
        }
        for (int i = 0; i < recordCount; i++) {
            int offset = prefetchOffsets[i];
            int recordBytes = HEADER_BYTES
                    + ringView.getInt(offset + KEY_LENGTH_OFFSET)
                    + ringView.getInt(offset + VALUE_LENGTH_OFFSET);
            for (int index = Math.min(recordBytes, MAX_PREFETCH_BYTES) - 1;
                    index > CACHE_LINE_BYTES;
                    index -= CACHE_LINE_BYTES) {
                checksum += ring[offset + index];
            }
        }
        prefetchChecksum = checksum;
        prefetchCount = 0;
    }

    private boolean isCandidate(long slotContent, long hash) {
        return ((slotContent ^ hash) & ~POSITION_MASK) == 0
                && slotContent != 0
                && getAgeBytes(slotContent) <= ring.length;
    }

    /** A short row costs its share of the index. */
    private static int getChargedBytes(byte[] value) {
        return BYTES_PER_SLOT + value.length;
    }

    private static int getLargeRowSlot(long hash) {
        return (int) hash & (LARGE_ROW_SLOT_COUNT - 1);
    }

    private int findSlot(int replicaId, byte[] key, long hash) {
        int firstSlot = getFirstSlot(hash);
        for (int slot = firstSlot; slot < firstSlot + WAY_COUNT; slot++) {
            long content = slots[slot];
            if (isCandidate(content, hash)) {
                int offset = getOffset(content);
                int keyOffset = offset + HEADER_BYTES;
                if (ringView.getInt(offset) == replicaId
                        && ringView.getInt(offset + KEY_LENGTH_OFFSET) == key.length
                        && Arrays.equals(ring, keyOffset, keyOffset + key.length, key, 0, key.length)) {
                    return slot;
                }
            }
        }
        return -1;
    }

    private int findOldestSlot(long hash) {
        int firstSlot = getFirstSlot(hash);
        int oldestSlot = firstSlot;
        for (int slot = firstSlot + 1; slot < firstSlot + WAY_COUNT; slot++) {
            if ((slots[slot] & POSITION_MASK) < (slots[oldestSlot] & POSITION_MASK)) {
                oldestSlot = slot;
            }
        }
        return oldestSlot;
    }

    /** Returns the content of the record's slot. */
    private long appendRecord(int replicaId, byte[] key, byte[] value, long hash) {
        if (endPosition > POSITION_MASK - 2L * ring.length) {
            Arrays.fill(slots, 0);
            endPosition = 2L * ring.length;
        }
        int recordBytes = HEADER_BYTES + key.length + value.length;
        int offset = getOffset(endPosition);
        if (recordBytes > ring.length - offset) {
            endPosition += ring.length - offset;
            offset = 0;
        }
        ringView.putInt(offset, replicaId)
                .putInt(offset + KEY_LENGTH_OFFSET, key.length)
                .putInt(offset + VALUE_LENGTH_OFFSET, value.length);
        System.arraycopy(key, 0, ring, offset + HEADER_BYTES, key.length);
        System.arraycopy(value, 0, ring, offset + HEADER_BYTES + key.length, value.length);
        endPosition += recordBytes;
        return (hash & ~POSITION_MASK) | (endPosition - recordBytes);
    }

    private long getAgeBytes(long slotContent) {
        return endPosition - (slotContent & POSITION_MASK);
    }

    private int getOffset(long slotContent) {
        return (int) ((slotContent & POSITION_MASK) % ring.length);
    }

    private int getFirstSlot(long hash) {
        return (int) hash & (slots.length - WAY_COUNT);
    }
}
