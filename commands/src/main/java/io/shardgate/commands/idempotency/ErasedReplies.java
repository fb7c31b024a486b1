package io.shardgate.commands.idempotency;

import io.shardgate.commands.keyspace.RowBuffer;
import io.shardgate.commands.keyspace.RowKeys;
import io.shardgate.commands.keyspace.SipHash;
import io.shardgate.core.row.RowTables;
import io.shardgate.protocol.Limits;
import io.shardgate.protocol.RequestIds;
import io.shardgate.protocol.RespWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Hides and frees the stored replies of an erased hash tag. No record of that tag with a sequence below its erasure yields its reply, and
 * every record stays, so its request ID never runs again.
 *
 * <p>An expiring record does not tell its tag. It is therefore only hidden until it expires, and the stores are then purged a second time.
 */
public final class ErasedReplies {
    private static final byte[] ERASED_REPLY =
            RespWriter.encodeError(RequestIds.EXPIRED_ERROR_PREFIX + "its hash tag was erased");
    private static final byte[] PURGE_KEY = RowTables.createStartKey(RowTables.PURGE_REQUEST);

    private ErasedReplies() {}

    public static void eraseReplies(RowBuffer rows, byte[] hashTag) {
        byte[] prefix = RequestKeys.createPermanentKey(hashTag, new byte[0]);
        // A request ID may begin with any byte.
        byte[] endKey = Arrays.copyOf(prefix, prefix.length + 2 * Limits.MAX_REQUEST_ID_BYTES);
        Arrays.fill(endKey, prefix.length, endKey.length, (byte) -1);
        rows.scanRows(prefix, endKey, (key, row) -> {
            RequestRecord record = RequestRecord.decodeRow(key, row);
            if (record.hasResult()) {
                rows.putUncachedRow(key, removeReply(record).encodeRow(key, hashTag));
                rows.getBudget().checkReplySize(0);
            }
            return true;
        });
        long sequence = rows.getSequence() + 1;
        rows.putRow(
                createTagKey(hashTag),
                ByteBuffer.allocate(Long.BYTES).putLong(sequence).array());
        NavigableSet<Long> watermarks = loadPurgeWatermarks(rows);
        Arrays.stream(RetentionState.loadState(rows).batchEndsMillis()).max().ifPresent(watermarks::add);
        if (watermarks.size() > RetentionState.MAX_BATCH_COUNT) {
            // As with the batches, the two latest become one.
            watermarks.remove(watermarks.lower(watermarks.last()));
        }
        requestPurge(rows, watermarks);
    }

    /** Returns whether {@code key} is that of a row that begins with the sequence of its write. */
    public static boolean hasSequence(byte[] key) {
        return key[0] == RowTables.ERASED_TAGS || key[0] == RowTables.PURGE_REQUEST;
    }

    public static void replaceSequence(byte[] row, long sequence) {
        ByteBuffer.wrap(row).putLong(sequence);
    }

    static RequestRecord hideErasedReply(RowBuffer rows, byte[] hashTag, RequestRecord record) {
        ByteBuffer erasure = rows.findRecord(createTagKey(hashTag));
        return erasure != null && record.sequence() < erasure.getLong(0) && record.hasResult()
                ? removeReply(record)
                : record;
    }

    /** Must accompany each advance of the watermark. */
    static void handleFreedRecords(RowBuffer rows, long newWatermarkMillis) {
        NavigableSet<Long> watermarks = loadPurgeWatermarks(rows);
        if (watermarks.removeIf(watermarkMillis -> watermarkMillis <= newWatermarkMillis)) {
            requestPurge(rows, watermarks);
        }
    }

    /** Returns the watermarks at which the last records of earlier erasures are freed. */
    private static NavigableSet<Long> loadPurgeWatermarks(RowBuffer rows) {
        NavigableSet<Long> watermarks = new TreeSet<>();
        byte[] row = rows.copyRow(PURGE_KEY);
        for (int offset = Long.BYTES; row != null && offset < row.length; offset += Long.BYTES) {
            watermarks.add(ByteBuffer.wrap(row).getLong(offset));
        }
        watermarks.remove(0L);
        return watermarks;
    }

    /** Release 0.3.0 reads exactly one watermark, so the latest comes first, or 0 without any. */
    private static void requestPurge(RowBuffer rows, NavigableSet<Long> watermarks) {
        ByteBuffer row = ByteBuffer.allocate((1 + Math.max(1, watermarks.size())) * Long.BYTES)
                .putLong(rows.getSequence() + 1);
        watermarks.reversed().forEach(row::putLong);
        rows.putRow(PURGE_KEY, row.array());
    }

    private static RequestRecord removeReply(RequestRecord record) {
        return new RequestRecord(0, record.sequence(), ERASED_REPLY);
    }

    private static byte[] createTagKey(byte[] hashTag) {
        return ByteBuffer.allocate(1 + Integer.BYTES + Long.BYTES)
                .put(RowTables.ERASED_TAGS)
                .putInt((int) (RowKeys.computeTagPosition(hashTag, false) >>> Integer.SIZE))
                .putLong(SipHash.computeHash(hashTag))
                .array();
    }
}
