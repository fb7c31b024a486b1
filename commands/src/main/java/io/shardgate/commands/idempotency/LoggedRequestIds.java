package io.shardgate.commands.idempotency;

import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowTables;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** Recovers the request IDs of a write from the request records in its log entry. */
public final class LoggedRequestIds {
    private LoggedRequestIds() {}

    /** An entry has several IDs if a router has combined pipelined writes of one slot. An erasure also rewrites the records of earlier sequences. */
    public static List<byte[]> listRequestIds(long sequence, List<RowChange> changes) {
        SortedSet<byte[]> requestIds = new TreeSet<>(Arrays::compareUnsigned);
        long timeBits = 0;
        for (RowChange change : changes) {
            byte[] key = change.key();
            ByteBuffer input = ByteBuffer.wrap(key).position(1);
            if (change.kind() != RowChange.Kind.PUT_UNCACHED) {
                continue;
            }
            if (key[0] == RowTables.PERMANENT_REQUESTS) {
                if (RequestRecord.decodeRow(key, change.value()).sequence() == sequence) {
                    requestIds.add(Arrays.copyOfRange(key, 1 + Long.BYTES, key.length));
                }
            } else if (key[0] == RowTables.EXPIRING_REQUESTS) {
                timeBits = input.getLong() >>> Uuid.TIME_SHIFT << Uuid.TIME_SHIFT;
            } else if (key[0] == RowTables.ANNOTATIONS) {
                requestIds.add(new Uuid(timeBits | input.getChar(), input.getLong()).encodeText());
            }
        }
        return List.copyOf(requestIds);
    }
}
