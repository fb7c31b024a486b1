package io.shardgate.disk.store;

import io.shardgate.core.row.RowChange;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/**
 * Builds the serialized form of a RocksDB WriteBatch, so that a batch of any size crosses JNI once. It is the format of
 * RocksDB's WAL, described in db/write_batch.cc, and therefore stable.
 */
final class WriteBatchEncoder {
    private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;
    private static final byte TYPE_DELETION = 0x0;
    private static final byte TYPE_VALUE = 0x1;
    private static final byte TYPE_MERGE = 0x2;
    private static final byte TYPE_RANGE_DELETION = 0xF;

    private WriteBatchEncoder() {}

    static byte[] encodeBatch(List<RowChange> changes) {
        long byteCount = HEADER_BYTES;
        for (RowChange change : changes) {
            byteCount += 1 + getFieldBytes(change.key());
            if (change.kind() != RowChange.Kind.DELETE) {
                byteCount += getFieldBytes(change.value());
            }
        }
        ByteBuffer output = ByteBuffer.allocate(Math.toIntExact(byteCount)).order(ByteOrder.LITTLE_ENDIAN);
        output.putLong(0).putInt(changes.size());
        for (RowChange change : changes) {
            output.put(
                    switch (change.kind()) {
                        case PUT, PUT_UNCACHED -> TYPE_VALUE;
                        case APPEND -> TYPE_MERGE;
                        case DELETE -> TYPE_DELETION;
                        case DISCARD_RANGE -> TYPE_RANGE_DELETION;
                    });
            putField(output, change.key());
            if (change.kind() != RowChange.Kind.DELETE) {
                putField(output, change.value());
            }
        }
        return output.array();
    }

    private static long getFieldBytes(byte[] field) {
        int lengthBits = Integer.SIZE - Integer.numberOfLeadingZeros(field.length | 1);
        return (long) Math.ceilDiv(lengthBits, 7) + field.length;
    }

    private static void putField(ByteBuffer output, byte[] field) {
        int length = field.length;
        for (; length >= 0x80; length >>>= 7) {
            output.put((byte) (length | 0x80));
        }
        output.put((byte) length).put(field);
    }
}
