package io.shardgate.storage.shard;

import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowKey;
import io.shardgate.storage.cache.HeadFilter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the changes of a row among the writes of a {@link ShardTail}. It is a list of small hash tables to which changes are only
 * added, and which are dropped whole. So a {@link #createView view} stays valid on any thread while the event loop continues.
 */
final class TailIndex {
    private static final int BUCKET_COUNT = 4096;
    private static final int HASH_BIT_COUNT = 8 * BUCKET_COUNT;
    /** A segment retains its changes until the last of them is stored. */
    private static final int MAX_SEGMENT_BYTES = 1 << 20;

    private static final class Segment {
        final @Nullable TailChange[] buckets = new TailChange[BUCKET_COUNT];

        /** A bit for each change, so that the lookup of an unchanged row usually follows no pointer. */
        final long[] hashBits = new long[HASH_BIT_COUNT / Long.SIZE];

        @Nullable
        TailChange newest;

        long lastSequence;
        int changeCount;
        long byteCount;
        boolean isSealed;
    }

    /** Oldest first. Each array is immutable. */
    private Segment[] segments = {};

    /** Returns an index with at least the changes that this one has now. */
    TailIndex createView() {
        TailIndex view = new TailIndex();
        view.segments = segments;
        return view;
    }

    TailChange addChange(byte[] key, long sequence, RowChange change) {
        Segment segment = segments.length == 0 ? null : segments[segments.length - 1];
        if (segment == null
                || segment.isSealed
                || segment.changeCount == BUCKET_COUNT
                || segment.byteCount >= MAX_SEGMENT_BYTES) {
            segment = new Segment();
            segments = Arrays.copyOf(segments, segments.length + 1);
            segments[segments.length - 1] = segment;
        }
        long keyHash = RowKey.computeHash(key);
        int bucket = (int) keyHash & (BUCKET_COUNT - 1);
        TailChange added = new TailChange(key, keyHash, sequence, change, segment.buckets[bucket], segment.newest);
        if (change.kind() != RowChange.Kind.DISCARD_RANGE) {
            segment.buckets[bucket] = added;
            segment.hashBits[getHashBit(keyHash) / Long.SIZE] |= 1L << getHashBit(keyHash);
        }
        segment.newest = added;
        segment.lastSequence = sequence;
        segment.changeCount++;
        segment.byteCount += change.value().length;
        return added;
    }

    /** Puts later changes into a new segment, so that the present ones are freed, and cost no collection, once they are stored. */
    void sealSegment() {
        if (segments.length > 0) {
            segments[segments.length - 1].isSealed = true;
        }
    }

    /** Frees some of the changes up to {@code sequence}. */
    void removeChangesUpTo(long sequence) {
        int removedCount = 0;
        while (removedCount < segments.length && segments[removedCount].lastSequence <= sequence) {
            removedCount++;
        }
        segments = Arrays.copyOfRange(segments, removedCount, segments.length);
    }

    /**
     * Returns the changes of a row after {@code afterSequence} and up to {@code sequence}, newest first. The list ends early with
     * a change for which {@code isLast} holds.
     */
    List<TailChange> listChanges(
            byte[] key, long keyHash, long afterSequence, long sequence, Predicate<TailChange> isLast) {
        List<TailChange> changes = List.of();
        for (int i = segments.length - 1; i >= 0 && segments[i].lastSequence > afterSequence; i--) {
            if ((segments[i].hashBits[getHashBit(keyHash) / Long.SIZE] & 1L << getHashBit(keyHash)) == 0) {
                continue;
            }
            TailChange next = segments[i].buckets[(int) keyHash & (BUCKET_COUNT - 1)];
            for (; next != null && next.sequence > afterSequence; next = next.olderInBucket) {
                if (next.keyHash == keyHash && next.sequence <= sequence && Arrays.equals(next.key, key)) {
                    changes = changes.isEmpty() ? new ArrayList<>(2) : changes;
                    changes.add(next);
                    if (isLast.test(next)) {
                        return changes;
                    }
                }
            }
        }
        return changes;
    }

    /** Returns whether a row with {@code keyHash} has changed after {@code afterSequence}, other than by a discard of its range. */
    boolean hasChange(long keyHash, long afterSequence) {
        for (int i = segments.length - 1; i >= 0 && segments[i].lastSequence > afterSequence; i--) {
            TailChange change = segments[i].buckets[(int) keyHash & (BUCKET_COUNT - 1)];
            for (; change != null && change.sequence > afterSequence; change = change.olderInBucket) {
                if (change.keyHash == keyHash) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns the applied changes of a row after {@code afterSequence}, newest first. Only the event loop may call it. */
    List<TailChange> listAppliedChanges(RowKey key, long afterSequence) {
        List<TailChange> changes = listChanges(key.bytes(), key.hash(), afterSequence, Long.MAX_VALUE, _ -> false);
        int unappliedCount = 0;
        while (unappliedCount < changes.size() && !changes.get(unappliedCount).isApplied) {
            unappliedCount++;
        }
        return changes.subList(unappliedCount, changes.size());
    }

    /** Returns the changes of a key range after {@code afterSequence} and up to {@code sequence}, oldest first. */
    List<RowChange> listChangesInRange(byte[] fromKey, byte[] toKey, long afterSequence, long sequence) {
        List<RowChange> changes = new ArrayList<>();
        for (int i = segments.length - 1; i >= 0; i--) {
            TailChange next = segments[i].newest;
            for (; next != null && next.sequence > afterSequence; next = next.olderInSegment) {
                if (next.sequence <= sequence
                        && next.change.isWithin(fromKey, toKey)
                        && !HeadFilter.isFilterKey(next.key)) {
                    changes.add(next.change);
                }
            }
        }
        Collections.reverse(changes);
        return changes;
    }

    private static int getHashBit(long keyHash) {
        return (int) (keyHash >>> Integer.SIZE) & (HASH_BIT_COUNT - 1);
    }
}
