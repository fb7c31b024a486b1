package io.shardgate.commands;

import io.shardgate.core.row.Records;
import io.shardgate.core.row.RowReader;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;

/**
 * A hash of a shard's logical content, computed in steps. Replicas apply the same after-images, so that content is exactly
 * the folded rows outside the discarded ranges. One thread at a time may use it.
 */
public final class ShardDigest {
    /** Visiting a row takes about as long as reading this many further bytes. */
    private static final int ROW_COST_BYTES = 64;
    /** It is above every row key, whose first byte is an ASCII character. */
    private static final byte[] END_KEY = {-1};

    private final MessageDigest hash;
    private final ByteBuffer lengths = ByteBuffer.allocate(2 * Integer.BYTES);
    private byte[] nextKey = {0};
    private long remainingBytes;
    private long rowCount;

    public ShardDigest() {
        try {
            hash = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK lacks SHA-256", e);
        }
    }

    /** Adds about {@code maxBytes} further rows of a store's snapshot, and returns whether it has added the last one. */
    public boolean addNextRows(RowReader snapshot, long maxBytes) {
        remainingBytes = maxBytes;
        snapshot.scanRows(nextKey, END_KEY, this::visitRow);
        return remainingBytes >= 0;
    }

    /** Returns the digest, which is never 0. It may be called once. */
    public long finishDigest() {
        return ByteBuffer.wrap(hash.digest()).getLong() | 1;
    }

    public long getRowCount() {
        return rowCount;
    }

    /** Adds a row of a caller that scans the snapshot itself, in key order. Returns the row's size. */
    public int addRow(byte[] key, byte[] storedRow) {
        byte[] value = Records.normalizeRow(key, storedRow);
        hash.update(lengths.putInt(0, key.length)
                .putInt(Integer.BYTES, value.length)
                .array());
        hash.update(key);
        hash.update(value);
        rowCount++;
        return key.length + value.length;
    }

    private boolean visitRow(byte[] key, byte[] storedRow) {
        remainingBytes -= ROW_COST_BYTES + addRow(key, storedRow);
        if (remainingBytes < 0) {
            nextKey = Arrays.copyOf(key, key.length + 1);
        }
        return remainingBytes >= 0;
    }
}
