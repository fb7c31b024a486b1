package io.shardgate.core.row;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;

/**
 * Converts rows to and from their <em>stored values</em>, which may be compressed. Concatenating the stored values of a page and
 * of its appended fragments gives a stored value of the changed page. Methods are thread-safe and do not block.
 */
public interface RowCodec {
    /** Stores each row unchanged. */
    RowCodec IDENTITY = new RowCodec() {
        @Override
        public byte[] encodeValue(byte[] key, byte[] row) {
            return row;
        }

        @Override
        public ByteBuffer decodeRecord(byte[] key, byte[] storedValue) {
            return requireNonNull(Records.decodeRow(key, storedValue));
        }

        @Override
        public int countAppendedBytes(byte[] storedValue) {
            return storedValue.length
                    - FieldRows.Fragment.parseFragment(storedValue, 0).bodyEnd();
        }
    };

    byte[] encodeValue(byte[] key, byte[] row);

    /** Returns the row in the form of {@link Records}. */
    ByteBuffer decodeRecord(byte[] key, byte[] storedValue);

    /** Returns about how much of the stored value of a page was appended after its last put. */
    int countAppendedBytes(byte[] storedValue);
}
