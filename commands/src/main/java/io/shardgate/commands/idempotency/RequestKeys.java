package io.shardgate.commands.idempotency;

import io.shardgate.commands.keyspace.SipHash;
import io.shardgate.core.row.RowTables;
import io.shardgate.protocol.Slots;
import java.nio.ByteBuffer;

/** The keys of request records. The scope of a request ID is a hash tag. */
public final class RequestKeys {
    /** The table, the ID's time in 6 bytes, the slot in 2, and a hash of the ID and its scope. */
    static final int EXPIRING_KEY_BYTES = 1 + 2 * Long.BYTES;

    private RequestKeys() {}

    public static byte[] createPermanentKey(byte[] hashTag, byte[] requestId) {
        return ByteBuffer.allocate(1 + Long.BYTES + requestId.length)
                .put(RowTables.PERMANENT_REQUESTS)
                .putLong(SipHash.computeHash(hashTag))
                .put(requestId)
                .array();
    }

    /** The hash has to distinguish only the IDs of one millisecond and slot, so its 64 bits replace the 138 of both parts. */
    static byte[] createExpiringKey(Uuid requestId, byte[] hashTag, long tagHash) {
        return ByteBuffer.allocate(EXPIRING_KEY_BYTES)
                .put(RowTables.EXPIRING_REQUESTS)
                .putLong(requestId.getTimeMillis() << Uuid.TIME_SHIFT | Slots.computeTagSlot(hashTag))
                .putLong(SipHash.computeHash(tagHash, createAnnotationKey(requestId)))
                .array();
    }

    /** Returns the bits of the ID after its time. It follows the record in the log, whose readers can then tell the whole ID. */
    static byte[] createAnnotationKey(Uuid requestId) {
        return ByteBuffer.allocate(1 + Short.BYTES + Long.BYTES)
                .put(RowTables.ANNOTATIONS)
                .putShort((short) requestId.highBits())
                .putLong(requestId.lowBits())
                .array();
    }

    /** The expiring records of format 1 are not converted, and are found under this key until they expire. */
    static byte[] createFormat1Key(Uuid requestId, long tagHash) {
        return ByteBuffer.allocate(1 + 3 * Long.BYTES)
                .put(RowTables.EXPIRING_REQUESTS)
                .putLong(requestId.highBits())
                .putLong(requestId.lowBits())
                .putLong(tagHash)
                .array();
    }

    /** Returns a key that is above the records of exactly the IDs older than {@code timeMillis}. */
    public static byte[] createExpiringBound(long timeMillis) {
        return timeMillis > Uuid.MAX_TIME_MILLIS
                ? RowTables.createEndKey(RowTables.EXPIRING_REQUESTS)
                : ByteBuffer.allocate(1 + Long.BYTES)
                        .put(RowTables.EXPIRING_REQUESTS)
                        .putLong(timeMillis << Uuid.TIME_SHIFT)
                        .array();
    }
}
