package io.shardgate.storage.cache;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.row.FieldRecord;
import io.shardgate.core.row.Records;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowKey;
import io.shardgate.core.row.RowTables;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The recently used {@link Records} of all replicas of a node, off the heap. Only the event loop uses it.
 *
 * <p>Entries are appended to a ring. The oldest is appended again if any record of its hash tag was used recently, and is
 * otherwise evicted. So an active player keeps the pages that the player's next purchase needs, and records that are used once, as
 * by a batch job, pass through without evicting those.
 */
public final class RecordCache {
    /** Returned, and compared by identity, if the cache does not know the row. */
    public static final ByteBuffer NOT_CACHED = ByteBuffer.allocate(0);

    // An entry is its size, these fields, the key, the record, and spare capacity in which the record can grow.
    private static final int REPLICA_ID_OFFSET = 4;
    private static final int HASH_OFFSET = 8;
    private static final int RECORD_BYTES_OFFSET = 16;
    private static final int TAG_SLOT_OFFSET = 20;
    private static final int KEY_BYTES_OFFSET = 24;
    /** How often the entry was appended since its last use. */
    private static final int IDLE_LAPS_OFFSET = 26;

    private static final int KEY_OFFSET = 27;

    private static final int FREE_REPLICA_ID = -1;
    private static final int ABSENT_RECORD_BYTES = -1;
    /** Bounds how long a hash tag that is always active keeps records that it never uses. */
    private static final int MAX_IDLE_LAPS = 32;
    /** Bounds the heap size of the index. */
    private static final int MIN_BYTES_PER_RECORD = 256;

    private static final int BYTES_PER_TAG_SLOT = 1024;
    private static final int EPOCHS_PER_LAP = 1024;
    /** A hash tag that was used only just after it was loaded is not active when its entries are the oldest. */
    private static final int MAX_ACTIVE_EPOCHS = EPOCHS_PER_LAP / 2;

    private static final int ACTIVE_EPOCH_HALVINGS = 4;

    /** Whole loads shorten the laps, so a hash tag that returns within this many may have been active all the time. */
    private static final int REMEMBERED_LAPS = 16;

    /** Such a hash tag is loaded whole again only if this many hits have paid for it. */
    private static final int HITS_PER_RELOAD = 128;

    private static final int MAX_HIT_CREDIT = 256 * HITS_PER_RELOAD;
    /** Eviction starts when only this part of the ring is free. */
    private static final int RESERVE_DIVISOR = 16;
    /** Each appended byte lets the eviction examine up to this many, which spreads its work evenly. */
    private static final int MAX_EVICTION_WORK_RATIO = 32;

    /** Runs the allocation of a segment on a worker thread. */
    public interface Worker {
        void allocateInBackground(Supplier<ByteBuffer> allocation, Consumer<ByteBuffer> callback);
    }

    private final SegmentRing ring;
    private final RecordIndex index;
    private final RecordIndex.Matcher matcher = this::hasKey;
    private final long capacityBytes;
    private final long maxRecordCount;
    /** The epoch of the last use of each hash tag, or row without one. A collision only retains more. */
    private final short[] tagEpochs;
    /** The elements of {@link #tagEpochs} whose hash tag has lost a record since it was last loaded whole. */
    private final BitSet evictedTags;

    // The positions count all bytes that were ever appended, and an address is a position modulo the capacity.
    private long oldestPosition;
    private long endPosition;
    private short epoch;
    private int hitCredit = MAX_HIT_CREDIT;

    public RecordCache(long capacityBytes, IntFunction<ByteBuffer> allocator, Worker worker) {
        ring = new SegmentRing(capacityBytes, allocator, worker);
        this.capacityBytes = ring.getCapacityBytes();
        maxRecordCount = this.capacityBytes / MIN_BYTES_PER_RECORD;
        index = new RecordIndex(maxRecordCount);
        tagEpochs = new short[Integer.highestOneBit(Math.clamp(this.capacityBytes / BYTES_PER_TAG_SLOT, 1, 1 << 30))];
        evictedTags = new BitSet(tagEpochs.length);
        Arrays.fill(tagEpochs, (short) -EPOCHS_PER_LAP);
    }

    public long getCapacityBytes() {
        return capacityBytes;
    }

    public long getUsedBytes() {
        return endPosition - oldestPosition;
    }

    /**
     * Returns the record, null if the row is absent, or {@link #NOT_CACHED}. The buffer is valid until the cache is changed.
     *
     * @param keyHash {@link RowKey#computeHash} of {@code key}
     * @param isUse whether the lookup protects the record from eviction
     */
    public @Nullable ByteBuffer findRecord(int replicaId, byte[] key, long keyHash, boolean isUse) {
        long address = index.findAddress(RowKey.mixHash(keyHash, replicaId), replicaId, key, matcher);
        return address == RecordIndex.NO_ADDRESS ? NOT_CACHED : getRecord(address, isUse);
    }

    /**
     * Notes that a head or a page was missing, and returns whether its hash tag has lost records while it stayed in use. The active
     * players then do not fit, and loading more of one than a command needs would only evict another.
     */
    public boolean recordMiss(int replicaId, byte[] key) {
        int tagSlot = getTagSlot(replicaId, key, 0);
        int idleEpochs = getIdleEpochs(tagSlot);
        if (idleEpochs >= REMEMBERED_LAPS * EPOCHS_PER_LAP) {
            evictedTags.clear(tagSlot);
        } else if (idleEpochs >= EPOCHS_PER_LAP && evictedTags.get(tagSlot) && hitCredit >= HITS_PER_RELOAD) {
            hitCredit -= HITS_PER_RELOAD;
            evictedTags.clear(tagSlot);
        }
        tagEpochs[tagSlot] = epoch;
        return evictedTags.get(tagSlot);
    }

    /** Returns a prefetcher, which the caller can reuse. */
    public CpuCachePrefetcher createPrefetcher() {
        return new CpuCachePrefetcher(index, ring);
    }

    /** Returns the size of the entry at {@code offset} without its spare capacity. */
    static int getFilledBytes(ByteBuffer segment, int offset) {
        return KEY_OFFSET + segment.getShort(offset + KEY_BYTES_OFFSET) + segment.getInt(offset + RECORD_BYTES_OFFSET);
    }

    /** Adds or replaces a record, which must not be in the cache's memory. Null means that the row is absent. */
    public void putRecord(int replicaId, byte[] key, long keyHash, @Nullable ByteBuffer record) {
        boolean wasCached = removeRecord(replicaId, key, keyHash);
        long address = addEntry(replicaId, key, keyHash, record, 0);
        if (wasCached && address != RecordIndex.NO_ADDRESS) {
            markUsed(ring.getSegment(address), ring.getOffset(address));
        }
    }

    /** Returns whether the row was cached. */
    public boolean removeRecord(int replicaId, byte[] key, long keyHash) {
        long address = index.findAddress(RowKey.mixHash(keyHash, replicaId), replicaId, key, matcher);
        if (address != RecordIndex.NO_ADDRESS) {
            freeEntry(address);
        }
        return address != RecordIndex.NO_ADDRESS;
    }

    /** Applies an {@code APPEND}, in place if the entry has the capacity. Returns the record, or null if it is not cached. */
    public @Nullable FieldRecord appendToRecord(int replicaId, RowChange change, long keyHash) {
        long address = index.findAddress(RowKey.mixHash(keyHash, replicaId), replicaId, change.key(), matcher);
        if (address == RecordIndex.NO_ADDRESS) {
            return null;
        }
        ByteBuffer record = requireNonNull(Records.applyChange(getRecord(address, true), true, change));
        if (record.isDirect()) {
            ring.getSegment(address).putInt(ring.getOffset(address) + RECORD_BYTES_OFFSET, record.limit());
            return new FieldRecord(record);
        }
        freeEntry(address);
        address = addEntry(replicaId, change.key(), keyHash, record, FieldRecord.getMaxGrowthBytes(change.value()));
        return address == RecordIndex.NO_ADDRESS ? null : new FieldRecord(requireNonNull(getRecord(address, false)));
    }

    private @Nullable ByteBuffer getRecord(long address, boolean isUse) {
        ByteBuffer segment = ring.getSegment(address);
        int offset = ring.getOffset(address);
        if (isUse) {
            markUsed(segment, offset);
        }
        int recordBytes = segment.getInt(offset + RECORD_BYTES_OFFSET);
        int prefixBytes = KEY_OFFSET + segment.getShort(offset + KEY_BYTES_OFFSET);
        return recordBytes == ABSENT_RECORD_BYTES
                ? null
                : segment.slice(offset + prefixBytes, segment.getInt(offset) - prefixBytes)
                        .limit(recordBytes);
    }

    private int getTagSlot(int replicaId, byte[] key, long keyHash) {
        long tagHash = RowTables.hasTagPrefix(key) ? RowTables.getTagPrefix(key) : keyHash;
        return (int) RowKey.mixHash(tagHash, (long) replicaId << Integer.SIZE) & (tagEpochs.length - 1);
    }

    private int getIdleEpochs(int tagSlot) {
        return (epoch - tagEpochs[tagSlot]) & 0xFFFF;
    }

    private void markUsed(ByteBuffer segment, int offset) {
        hitCredit = Math.min(hitCredit + 1, MAX_HIT_CREDIT);
        segment.put(offset + IDLE_LAPS_OFFSET, (byte) 0);
        tagEpochs[segment.getInt(offset + TAG_SLOT_OFFSET)] = epoch;
    }

    private boolean hasKey(long address, int replicaId, byte[] key) {
        ByteBuffer segment = ring.getSegment(address);
        int offset = ring.getOffset(address);
        if (segment.getInt(offset + REPLICA_ID_OFFSET) != replicaId
                || segment.getShort(offset + KEY_BYTES_OFFSET) != key.length) {
            return false;
        }
        ByteBuffer expected = ByteBuffer.wrap(key);
        int length = 0;
        while (length + Long.BYTES <= key.length
                && segment.getLong(offset + KEY_OFFSET + length) == expected.getLong(length)) {
            length += Long.BYTES;
        }
        while (length < key.length && segment.get(offset + KEY_OFFSET + length) == key[length]) {
            length++;
        }
        return length == key.length;
    }

    /** Returns the entry's address, or {@link RecordIndex#NO_ADDRESS} if the record is too large. */
    private long addEntry(int replicaId, byte[] key, long keyHash, @Nullable ByteBuffer record, int minSpareBytes) {
        int recordBytes = record == null ? 0 : record.limit();
        int spareBytes = minSpareBytes + (record != null && RowTables.hasFields(key) ? 96 + recordBytes / 32 : 0);
        int entryBytes = (KEY_OFFSET + key.length + recordBytes + spareBytes + Long.BYTES - 1) & -Long.BYTES;
        if (entryBytes > ring.getSegmentBytes()) {
            return RecordIndex.NO_ADDRESS;
        }
        evictEntries(entryBytes);
        long address = reserveBytes(entryBytes);
        long hash = RowKey.mixHash(keyHash, replicaId);
        int offset = ring.getOffset(address);
        ByteBuffer segment = ring.getSegment(address)
                .putInt(offset, entryBytes)
                .putInt(offset + REPLICA_ID_OFFSET, replicaId)
                .putLong(offset + HASH_OFFSET, hash)
                .putInt(offset + RECORD_BYTES_OFFSET, record == null ? ABSENT_RECORD_BYTES : recordBytes)
                .putInt(offset + TAG_SLOT_OFFSET, getTagSlot(replicaId, key, keyHash))
                .putShort(offset + KEY_BYTES_OFFSET, (short) key.length)
                .put(offset + IDLE_LAPS_OFFSET, (byte) 0)
                .put(offset + KEY_OFFSET, key);
        if (record != null) {
            segment.put(offset + KEY_OFFSET + key.length, record, 0, recordBytes);
        }
        index.addAddress(hash, address);
        return address;
    }

    /**
     * Works ahead of the need, so that it can pass a long run of active entries without evicting any of them. As the reserve
     * shrinks, it works faster and requires a more recent use, so the players that left longest ago go first.
     */
    private void evictEntries(int entryBytes) {
        // An entry and the padding before it take less than two segments.
        long maxUsedBytes = capacityBytes - 2L * ring.getSegmentBytes();
        for (long workBytes = 0; oldestPosition < endPosition; ) {
            double freeShare = 1
                    - Math.max(
                            (double) getUsedBytes() / maxUsedBytes, (double) index.getRecordCount() / maxRecordCount);
            double reserveShare = freeShare * RESERVE_DIVISOR;
            if (reserveShare > 0 && workBytes >= (1 - reserveShare) * MAX_EVICTION_WORK_RATIO * entryBytes) {
                return;
            }
            workBytes += removeOldestEntry(
                    reserveShare <= 0 ? 0 : MAX_ACTIVE_EPOCHS >> (int) ((1 - reserveShare) * ACTIVE_EPOCH_HALVINGS));
        }
    }

    /** Appends the entry again if its hash tag was used in the last {@code activeEpochs}. Returns its size. */
    private int removeOldestEntry(int activeEpochs) {
        long address = oldestPosition % capacityBytes;
        ByteBuffer segment = ring.getSegment(address);
        int offset = ring.getOffset(address);
        int entryBytes = segment.getInt(offset);
        if (segment.getInt(offset + REPLICA_ID_OFFSET) != FREE_REPLICA_ID) {
            int idleLaps = segment.get(offset + IDLE_LAPS_OFFSET);
            int tagSlot = segment.getInt(offset + TAG_SLOT_OFFSET);
            if (getIdleEpochs(tagSlot) < activeEpochs && idleLaps < MAX_IDLE_LAPS) {
                long newAddress = reserveBytes(entryBytes);
                ring.getSegment(newAddress)
                        .put(ring.getOffset(newAddress), segment, offset, entryBytes)
                        .put(ring.getOffset(newAddress) + IDLE_LAPS_OFFSET, (byte) (idleLaps + 1));
                index.addAddress(segment.getLong(offset + HASH_OFFSET), newAddress);
            } else {
                evictedTags.set(tagSlot);
            }
            freeEntry(address);
        }
        oldestPosition += entryBytes;
        return entryBytes;
    }

    private void freeEntry(long address) {
        ByteBuffer segment = ring.getSegment(address);
        index.removeAddress(segment.getLong(ring.getOffset(address) + HASH_OFFSET), address);
        segment.putInt(ring.getOffset(address) + REPLICA_ID_OFFSET, FREE_REPLICA_ID);
    }

    /** Returns the address of {@code entryBytes} within one segment. */
    private long reserveBytes(int entryBytes) {
        int offset = ring.getOffset(endPosition);
        int remainingBytes = ring.getSegmentBytes() - offset;
        if (entryBytes > remainingBytes) {
            ring.getSegment(endPosition % capacityBytes)
                    .putInt(offset, remainingBytes)
                    .putInt(offset + REPLICA_ID_OFFSET, FREE_REPLICA_ID);
            endPosition += remainingBytes;
        }
        long address = endPosition % capacityBytes;
        ring.prepareSegment(address);
        endPosition += entryBytes;
        epoch = (short) (endPosition / Math.ceilDiv(capacityBytes, EPOCHS_PER_LAP));
        if (getUsedBytes() > capacityBytes) {
            throw new IllegalStateException("usedBytes=" + getUsedBytes() + " exceeds capacityBytes=" + capacityBytes);
        }
        return address;
    }
}
