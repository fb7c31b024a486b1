package io.shardgate.commands.keyspace;

import io.shardgate.commands.keyspace.KeyHead.Encoding;
import io.shardgate.core.row.FieldRows;
import io.shardgate.core.row.RowTables;
import io.shardgate.protocol.Slots;
import io.shardgate.protocol.command.ScanCursors;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Visits the keys of a range in the order of their cursors. */
public final class KeyScan {
    /** The former layout orders a slot's keys differently, so each pass over a slot selects this many of the next ones. */
    private static final int MAX_FORMER_KEYS_PER_PASS = 4096;

    /** Receives the keys. */
    @FunctionalInterface
    public interface Visitor {
        /** Returns false to end the scan. {@code rowBytes} is what reading the key has cost. */
        boolean visitKey(long cursor, byte[] key, Encoding encoding, int rowBytes);
    }

    private final Keyspace keyspace;
    private final Visitor visitor;
    private final byte[] toKey;
    private final int lastSlot;
    /** The next keys of the {@link FormerLayout}, by the keys that their heads would have. */
    private final TreeMap<byte[], Encoding> formerKeys = new TreeMap<>(Arrays::compareUnsigned);

    private byte[] nextFormerKey;
    private int nextFormerSlot;
    private boolean isRunning = true;

    private KeyScan(Keyspace keyspace, long firstPosition, long lastPosition, Visitor visitor) {
        this.keyspace = keyspace;
        this.visitor = visitor;
        toKey = RowKeys.createHeadRangeEnd(lastPosition);
        lastSlot = ScanCursors.getSlot(lastPosition);
        nextFormerKey = RowKeys.createHeadKey(firstPosition, KeyHead.NO_BYTES);
        nextFormerSlot = keyspace.getRows().mayHaveFormat1Rows() ? ScanCursors.getSlot(firstPosition) : lastSlot + 1;
    }

    /** Scans from the unsigned {@code firstPosition} to the end of the hash tag at {@code lastPosition}. */
    public static void scanKeys(Keyspace keyspace, long firstPosition, long lastPosition, Visitor visitor) {
        keyspace.observeShard();
        if (Long.compareUnsigned(firstPosition, lastPosition) <= 0) {
            KeyScan scan = new KeyScan(keyspace, firstPosition, lastPosition, visitor);
            keyspace.getRows().scanRows(scan.nextFormerKey, scan.toKey, scan::visitHead);
            scan.visitFormerKeysUpTo(scan.toKey);
        }
    }

    public static List<byte[]> listTagKeys(Keyspace keyspace, byte[] hashTag) {
        List<byte[]> keys = new ArrayList<>();
        scanKeys(
                keyspace,
                RowKeys.computeTagPosition(hashTag, false),
                RowKeys.computeTagPosition(hashTag, true),
                (_, key, _, _) -> {
                    if (Arrays.equals(Slots.getHashTag(key), hashTag)) {
                        keys.add(key);
                    }
                    return true;
                });
        return keys;
    }

    private boolean visitHead(byte[] headKey, byte[] row) {
        FieldRows.Fragment last = FieldRows.listFragments(row).getLast();
        KeyLock lock = KeyLock.decodeLock(headKey, ByteBuffer.wrap(row), last.headerStart());
        if (lock != null
                && (lock.changesListing() || keyspace.getRows().getBudget().isWrite())) {
            keyspace.checkLock(lock);
        }
        int headStart = last.headerStart() + (lock == null ? 0 : KeyLock.PREFIX_BYTES);
        if (headStart < last.headerEnd()) {
            keyspace.recordScannedVersion(KeyHead.readVersion(ByteBuffer.wrap(row), headStart));
            visitFormerKeysUpTo(headKey);
            visitKey(headKey, Encoding.fromCode(row[headStart]), row.length);
        }
        return isRunning;
    }

    /** Skips a former key that equals {@code headKey}, which is a partly converted hash. */
    private void visitFormerKeysUpTo(byte[] headKey) {
        while (isRunning && hasFormerKey() && Arrays.compareUnsigned(formerKeys.firstKey(), headKey) <= 0) {
            Map.Entry<byte[], Encoding> next = formerKeys.pollFirstEntry();
            if (!Arrays.equals(next.getKey(), headKey)) {
                visitKey(next.getKey(), next.getValue(), 0);
            }
        }
    }

    private void visitKey(byte[] headKey, Encoding encoding, int rowBytes) {
        keyspace.getRows().getBudget().addExaminedRow(headKey.length);
        isRunning = isRunning
                && visitor.visitKey(RowKeys.getKeyCursor(headKey), RowKeys.copyKeyName(headKey), encoding, rowBytes);
    }

    private boolean hasFormerKey() {
        while (formerKeys.isEmpty() && nextFormerSlot <= lastSlot) {
            int slot = keyspace.getFormerLayout()
                    .visitKeysOfNextSlot(keyspace.getRows(), nextFormerSlot, lastSlot, this::selectFormerKey);
            if (formerKeys.size() == MAX_FORMER_KEYS_PER_PASS) {
                nextFormerKey = RowTables.createSuccessor(formerKeys.lastKey());
                nextFormerSlot = slot;
            } else {
                nextFormerSlot = (slot < 0 ? lastSlot : slot) + 1;
            }
        }
        return !formerKeys.isEmpty();
    }

    private void selectFormerKey(byte[] key, Encoding encoding) {
        byte[] headKey = RowKeys.createHeadKey(key);
        if (Arrays.compareUnsigned(headKey, nextFormerKey) >= 0 && Arrays.compareUnsigned(headKey, toKey) < 0) {
            formerKeys.put(headKey, encoding);
            if (formerKeys.size() > MAX_FORMER_KEYS_PER_PASS) {
                formerKeys.pollLastEntry();
            }
        }
    }
}
