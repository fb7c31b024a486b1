package io.shardgate.storage.shard;

import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowTables;
import io.shardgate.storage.cache.HeadFilter;
import io.shardgate.storage.log.ShardWrite;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The writes of one replica that the oldest open snapshot of its store lacks, and their index. */
final class ShardTail {
    private final TailUsage usage;
    // A write passes through these queues from the last to the first.
    private final ArrayDeque<TailWrite> storedWrites = new ArrayDeque<>();
    private final ArrayDeque<TailWrite> appliedWrites = new ArrayDeque<>();
    private final ArrayDeque<TailWrite> unappliedWrites = new ArrayDeque<>();

    private final List<ConflictDetector> detectors = new ArrayList<>();

    private TailIndex index = new TailIndex();
    private long appliedBytes;

    ShardTail(TailUsage usage) {
        this.usage = usage;
    }

    TailIndex getIndex() {
        return index;
    }

    @Nullable
    TailWrite findFirstUnapplied() {
        return unappliedWrites.peek();
    }

    @Nullable
    TailWrite findFirstUnstored() {
        return appliedWrites.isEmpty() ? unappliedWrites.peek() : appliedWrites.peek();
    }

    /** Returns the writes that are applied and not stored, oldest first. */
    Collection<TailWrite> listAppliedWrites() {
        return appliedWrites;
    }

    /** Returns whether the tails of all replicas together exceed {@code fractionOfLimit}. */
    boolean isUsageAbove(double fractionOfLimit) {
        return usage.isAbove(fractionOfLimit);
    }

    /** Gives {@code detector} the present and future writes after {@code sequence}, for which a snapshot must retain the tail. */
    void addDetector(ConflictDetector detector, long sequence) {
        for (ArrayDeque<TailWrite> writes : List.of(unappliedWrites, appliedWrites, storedWrites)) {
            for (TailWrite write : writes.reversed()) {
                if (write.sequence <= sequence) {
                    break;
                }
                detector.addWrite(write);
            }
        }
        detectors.add(detector);
    }

    void removeDetector(ConflictDetector detector) {
        detectors.remove(detector);
    }

    long getAppliedBytes() {
        return appliedBytes;
    }

    Collection<TailWrite> listUnappliedWrites() {
        return unappliedWrites;
    }

    TailWrite addWrite(ShardWrite write, long logIndex, long nowNanos) {
        TailWrite added = new TailWrite(
                write.sequence(), logIndex, nowNanos, write.changes().size());
        for (int i = 0; i < write.changes().size(); i++) {
            RowChange change = write.changes().get(i);
            byte[] key = change.key();
            if (key[0] == RowTables.ANNOTATIONS) {
                continue;
            } else if (key[0] == RowTables.HEADS && change.kind() == RowChange.Kind.PUT) {
                added.changes.add(
                        index.addChange(HeadFilter.createKey(RowTables.getTagPrefix(key)), write.sequence(), change));
            }
            added.changes.add(index.addChange(key, write.sequence(), change));
            added.sizeBytes += TailWrite.CHANGE_OVERHEAD_BYTES + key.length + change.value().length;
        }
        unappliedWrites.add(added);
        for (int i = 0; i < detectors.size(); i++) {
            detectors.get(i).addWrite(added);
        }
        usage.addBytes(added.sizeBytes);
        return added;
    }

    /** Records that the first unapplied write also holds {@code byteCount} bytes of folded rows for the store. */
    void addRewrittenBytes(int byteCount) {
        unappliedWrites.element().sizeBytes += byteCount;
        usage.addBytes(byteCount);
    }

    void markFirstApplied() {
        appliedWrites.add(unappliedWrites.remove());
        appliedBytes += appliedWrites.getLast().sizeBytes;
    }

    void markStored(long sequence) {
        while (!appliedWrites.isEmpty() && appliedWrites.element().sequence <= sequence) {
            storedWrites.add(appliedWrites.remove());
            appliedBytes -= storedWrites.getLast().sizeBytes;
        }
    }

    /** Frees the stored writes up to {@code sequence}, which every open snapshot has. */
    void removeStoredWrites(long sequence) {
        long byteCount = 0;
        while (!storedWrites.isEmpty() && storedWrites.element().sequence <= sequence) {
            byteCount += storedWrites.remove().sizeBytes;
        }
        index.removeChangesUpTo(sequence);
        usage.addBytes(-byteCount);
    }

    /** Removes the writes after {@code sequence}. Running readers keep the former index, and so a consistent state. */
    void removeWritesAfter(long sequence) {
        while (!unappliedWrites.isEmpty() && unappliedWrites.getLast().sequence > sequence) {
            usage.addBytes(-unappliedWrites.removeLast().sizeBytes);
        }
        index = new TailIndex();
        listAllWrites()
                .forEach(write -> write.changes.replaceAll(former -> {
                    TailChange added = index.addChange(former.key, former.sequence, former.change);
                    added.isApplied = former.isApplied;
                    return added;
                }));
    }

    void clearWrites() {
        listAllWrites().forEach(write -> usage.addBytes(-write.sizeBytes));
        storedWrites.clear();
        appliedWrites.clear();
        unappliedWrites.clear();
        appliedBytes = 0;
        index = new TailIndex();
    }

    private List<TailWrite> listAllWrites() {
        return Stream.of(storedWrites, appliedWrites, unappliedWrites)
                .flatMap(Collection::stream)
                .toList();
    }
}
