package io.shardgate.disk.store;

import io.shardgate.core.row.RowChange;
import java.nio.ByteBuffer;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** The row in which a store records the sequence of its last batch. */
final class SequenceRow {
    /** It is above every row key, so that it does not widen a file's range downwards. */
    static final byte[] KEY = {-1, -1, -1, -1};

    private SequenceRow() {}

    static RowChange createChange(long sequence) {
        return RowChange.createChange(
                KEY, ByteBuffer.allocate(Long.BYTES).putLong(sequence).array());
    }

    static long readSequence(RocksDB database) throws RocksDBException {
        byte[] value = database.get(KEY);
        if (value != null && value.length != Long.BYTES) {
            throw new IllegalStateException(
                    "store=" + database.getName() + " has a sequence of length=" + value.length);
        }
        return value == null ? 0 : ByteBuffer.wrap(value).getLong();
    }
}
