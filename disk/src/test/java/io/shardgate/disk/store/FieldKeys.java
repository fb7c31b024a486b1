package io.shardgate.disk.store;

import io.shardgate.core.row.RowReader;
import java.nio.ByteBuffer;

/** Keys of the field table. Those of one object share a scan prefix. */
final class FieldKeys {
    private FieldKeys() {}

    static byte[] createFieldKey(long objectId, int position) {
        return ByteBuffer.allocate(RowReader.SCAN_PREFIX_BYTES + 1)
                .put((byte) 'F')
                .putLong(objectId)
                .put((byte) position)
                .array();
    }
}
