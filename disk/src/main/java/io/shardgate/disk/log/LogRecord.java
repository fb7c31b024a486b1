package io.shardgate.disk.log;

/**
 * A record of a segment: an entry, or a change of the log's end. Records are only appended, so a truncation is a record
 * too. docs/internals/storage-format.md describes the encoding.
 *
 * @param number consecutive over all segments, modulo 2^32
 * @param batchOffset the offset of the first record that was synced together with this one; all bytes before it were
 *     durable when this record was written
 * @param index the index of the entry; for other kinds, the index of the next entry
 */
record LogRecord(Kind kind, int number, int batchOffset, long index, long term, byte[] payload) {
    static final int HEADER_BYTES = 40;
    static final int ALIGNMENT_BYTES = 8;

    /** The checksum is the last field of the header. It covers the other fields and the payload. */
    static final int CHECKSUM_OFFSET = HEADER_BYTES - Integer.BYTES;

    enum Kind {
        ENTRY,
        /** Removes the entries from {@code index}. */
        TRUNCATE,
        /** Removes all entries. */
        RESET
    }

    static long getEncodedBytes(int payloadBytes) {
        return ((long) HEADER_BYTES + payloadBytes + ALIGNMENT_BYTES - 1) & -ALIGNMENT_BYTES;
    }

    /** Returns the header field that holds the payload length of an entry, or a negative code for another kind. */
    static int encodeLength(Kind kind, int payloadBytes) {
        return switch (kind) {
            case ENTRY -> payloadBytes;
            case TRUNCATE -> -1;
            case RESET -> -2;
        };
    }

    static Kind decodeKind(int lengthField) {
        return lengthField >= 0 ? Kind.ENTRY : lengthField == -1 ? Kind.TRUNCATE : Kind.RESET;
    }
}
