package io.shardgate.storage.shard;

import io.shardgate.core.row.LostHistory;
import java.util.BitSet;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Finds whether the writes after a {@link StoreView} have changed a row that it has read, without retaining those writes. */
public final class ConflictDetector {
    /** Bounds the memory of a detector whose command is still running. Further changes only set a bit, which is less exact. */
    private static final int MAX_PENDING_HASH_COUNT = 1 << 19;

    private static final int OVERFLOW_BIT_COUNT = 1 << 26;

    private final ShardReplica replica;
    private final LostHistory lostHistory;
    private final LongConsumer hashConsumer = this::addHash;
    private LongStream.Builder pendingHashes = LongStream.builder();
    private int pendingHashCount;
    private BitSet overflowBits = new BitSet(0);
    private @Nullable ReadSet readSet;
    private boolean hasConflict;

    ConflictDetector(ShardReplica replica, LostHistory lostHistory) {
        this.replica = replica;
        this.lostHistory = lostHistory;
    }

    /** Returns whether the command would have the same result on the committed rows of {@code current}. */
    public boolean isResultValidIn(ShardReplica current) {
        return isInHistoryOf(current) && !hasConflict();
    }

    /** Returns whether the rows of the command are those of {@code current} at some sequence. */
    public boolean isInHistoryOf(ShardReplica current) {
        return current == replica
                && !current.isDamaged()
                && current.getLostHistory().equals(lostHistory);
    }

    public void closeDetector() {
        replica.getRows().tail().removeDetector(this);
    }

    boolean hasConflict() {
        return hasConflict;
    }

    /** Sets the rows of the finished command, and compares the writes so far with them. */
    void setReadSet(ReadSet rows) {
        readSet = rows;
        hasConflict |= pendingHashCount > 0 && pendingHashes.build().anyMatch(rows::hasHash);
        hasConflict |=
                !overflowBits.isEmpty() && rows.streamHashes().anyMatch(hash -> overflowBits.get(getBitIndex(hash)));
        pendingHashes = LongStream.builder();
        overflowBits = new BitSet(0);
    }

    void addWrite(TailWrite write) {
        for (int i = 0; i < write.changes.size() && !hasConflict; i++) {
            ReadSet.visitHashes(write.changes.get(i), hashConsumer);
        }
    }

    private void addHash(long hash) {
        if (readSet != null) {
            hasConflict |= readSet.hasHash(hash);
        } else if (pendingHashCount < MAX_PENDING_HASH_COUNT) {
            pendingHashes.add(hash);
            if (++pendingHashCount == MAX_PENDING_HASH_COUNT) {
                overflowBits = new BitSet(OVERFLOW_BIT_COUNT);
            }
        } else {
            overflowBits.set(getBitIndex(hash));
        }
    }

    private static int getBitIndex(long hash) {
        return (int) hash & (OVERFLOW_BIT_COUNT - 1);
    }
}
