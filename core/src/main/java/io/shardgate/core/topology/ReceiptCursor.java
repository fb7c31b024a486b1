package io.shardgate.core.topology;

import io.shardgate.core.codec.Tag;

/** The position from which the receipts of a shard are read. {@code fromKey} is empty at their start. */
public record ReceiptCursor(@Tag(1) int shardId, @Tag(2) byte[] fromKey) {
    public ReceiptCursor(int shardId) {
        this(shardId, new byte[0]);
    }
}
