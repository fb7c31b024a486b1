package io.shardgate.commands.keyspace;

import io.shardgate.core.row.FieldRecord;
import io.shardgate.protocol.Slots;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.protocol.command.DataCommand;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The locks that one read has ignored. Invariant: its reply is a state that each slot had, namely the one at the slot's earliest such lock.
 * The transaction may have been acknowledged since, so the reply must not have a later write of that slot without it.
 */
final class IgnoredLocks {
    private final Map<Integer, KeyLock> earliestLocksBySlot = new HashMap<>();

    void addLock(KeyLock lock) {
        earliestLocksBySlot.merge(
                lock.computeSlot(),
                lock,
                (first, second) -> first.prepareSequence() <= second.prepareSequence() ? first : second);
    }

    /**
     * Throws {@link KeyLockedException} if a key of {@code read} may have changed after a lock of its slot was set.
     *
     * @param scannedVersion the largest version of the keys that its scans have visited
     */
    void checkLaterChanges(RowBuffer rows, DataCommand read, long scannedVersion) {
        for (byte[] key : read.getKeys()) {
            KeyLock lock = earliestLocksBySlot.get(Slots.computeSlot(key));
            if (lock != null && computeChangeBound(rows, key) > lock.prepareSequence()) {
                throw new KeyLockedException(lock);
            }
        }
        KeyLock lock = earliestLocksBySlot.get(read.slot());
        if (lock != null
                && Stream.concat(Stream.of(read), read.steps().stream())
                        .anyMatch(step -> step.type() == CommandType.SCAN)
                && Math.max(scannedVersion, LastDeletions.getSlotDeletionBound(rows, read.slot()))
                        > lock.prepareSequence()) {
            throw new KeyLockedException(lock);
        }
    }

    /** Returns a sequence that is at least that of the last change of {@code key}. */
    private static long computeChangeBound(RowBuffer rows, byte[] key) {
        byte[] headKey = RowKeys.createHeadKey(key);
        ByteBuffer record = rows.findRecord(headKey);
        if (record == null) {
            return LastDeletions.getDeletionBound(rows, key);
        }
        KeyLock lock = KeyLock.decodeLock(headKey, record, FieldRecord.HEADER_OFFSET);
        return lock != null && KeyLock.isPlaceholder(record)
                ? Math.min(lock.prepareSequence(), LastDeletions.getDeletionBound(rows, key))
                : KeyHead.readVersion(record, KeyLock.skipLock(record, FieldRecord.HEADER_OFFSET));
    }
}
