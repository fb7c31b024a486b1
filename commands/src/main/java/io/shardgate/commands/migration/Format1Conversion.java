package io.shardgate.commands.migration;

import io.shardgate.commands.idempotency.RequestKeys;
import io.shardgate.commands.idempotency.RequestRecord;
import io.shardgate.commands.keyspace.KeyEntry;
import io.shardgate.commands.keyspace.KeyLock;
import io.shardgate.commands.keyspace.Keyspace;
import io.shardgate.commands.keyspace.LayoutLimits;
import io.shardgate.commands.keyspace.RowBuffer;
import io.shardgate.commands.keyspace.RowKeys;
import io.shardgate.commands.keyspace.StoredHash;
import io.shardgate.commands.keyspace.StoredString;
import io.shardgate.core.row.Field;
import io.shardgate.core.row.RecordReader;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowKey;
import io.shardgate.core.row.RowTables;
import io.shardgate.protocol.Limits;
import io.shardgate.protocol.Slots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One step of the conversion of a shard's keys from format 1. Its changes are an ordinary write that alters no value, version or
 * stored reply. A key's former head is deleted last, so the remaining heads are the remaining work, and a conversion can always
 * start again from {@link Cursor#START}.
 */
public final class Format1Conversion {
    /** What converting a key or a field costs in addition to its bytes. */
    private static final int ROW_COST_BYTES = 64;

    /** A hash tag with fewer permanent records is scanned again for each of its keys. */
    private static final int MIN_REMEMBERED_RECORD_COUNT = 16;
    /** The rows that only format 1 used: its list of unreferenced chunks, and the sequence of its speculative object IDs. */
    private static final List<byte[]> OBSOLETE_KEYS = List.of(new byte[] {'S'}, new byte[] {'O'});

    /**
     * Where the next step continues. It only saves that step from skipping finished rows.
     *
     * @param requestId the first permanent request ID of the key at {@code headKey} that may lack its hash tag
     * @param fieldPosition the first position at which that key may have a former field
     * @param finishedTags the hash tags of the last visited slot that have many permanent records, all of them converted
     */
    public record Cursor(byte[] headKey, byte[] requestId, long fieldPosition, Set<RowKey> finishedTags) {
        public static final Cursor START = createAtKey(RowTables.createStartKey(RowTables.FORMAT_1_HEADS), Set.of());

        private static Cursor createAtKey(byte[] headKey, Set<RowKey> finishedTags) {
            return new Cursor(headKey, new byte[0], 0, finishedTags);
        }
    }

    /**
     * The result of a step.
     *
     * @param nextCursor is valid once {@code changes}, which may be empty, are logged; null if they complete the conversion
     */
    public record Step(List<RowChange> changes, @Nullable Cursor nextCursor, int convertedKeyCount) {}

    private final RowBuffer rows;
    private final Format1Layout layout = new Format1Layout();
    private final Keyspace keyspace;
    private long remainingBytes;
    private Set<RowKey> finishedTags = Set.of();

    private Format1Conversion(RecordReader reader, LayoutLimits limits, int maxBytes) {
        // A stored reply alone may reach the limit of a write, so only maxBytes bounds the changes.
        rows = new RowBuffer(reader, false);
        keyspace = new Keyspace(rows, limits, layout);
        keyspace.keepVersions();
        remainingBytes = maxBytes;
    }

    /** Converts about {@code maxBytes}, and at least one value. */
    public static Step convertNextRows(RecordReader reader, LayoutLimits limits, Cursor cursor, int maxBytes) {
        return new Format1Conversion(reader, limits, maxBytes).runStep(cursor);
    }

    private Step runStep(Cursor cursor) {
        finishedTags = cursor.finishedTags();
        List<byte[]> headKeys = listHeadKeys(cursor.headKey());
        if (headKeys.isEmpty()) {
            // Discarding the tables is irreversible, so it does not rely on the cursor.
            headKeys = listHeadKeys(Cursor.START.headKey());
        }
        if (headKeys.isEmpty()) {
            discardFormerTables();
            return new Step(rows.collectChanges(), null, 0);
        }
        int keyCount = 0;
        for (; keyCount < headKeys.size() && remainingBytes > 0; keyCount++) {
            byte[] headKey = headKeys.get(keyCount);
            Cursor unfinished = convertKey(
                    Arrays.equals(headKey, cursor.headKey()) ? cursor : Cursor.createAtKey(headKey, finishedTags),
                    keyCount == 0);
            if (unfinished != null) {
                return new Step(rows.collectChanges(), unfinished, keyCount);
            }
        }
        Cursor next = Cursor.createAtKey(RowTables.createSuccessor(headKeys.get(keyCount - 1)), finishedTags);
        return new Step(rows.collectChanges(), next, keyCount);
    }

    private List<byte[]> listHeadKeys(byte[] fromKey) {
        long maxCount = Math.clamp(remainingBytes / (16 * ROW_COST_BYTES), 1, 256);
        List<byte[]> headKeys = new ArrayList<>();
        rows.scanRows(fromKey, RowTables.createEndKey(RowTables.FORMAT_1_HEADS), (key, _) -> {
            headKeys.add(key);
            return headKeys.size() < maxCount;
        });
        return headKeys;
    }

    /** Returns where to continue with the key at {@code cursor}, or null if it is converted. */
    private @Nullable Cursor convertKey(Cursor cursor, boolean isFirstKey) {
        byte[] key = Format1Head.copyKeyName(cursor.headKey());
        if (KeyLock.findLock(rows, RowKeys.createHeadKey(key)) != null) {
            return cursor;
        }
        byte[] nextRequestId = addHashTagToRecords(Slots.getHashTag(key), cursor.requestId());
        if (nextRequestId != null) {
            return new Cursor(cursor.headKey(), nextRequestId, cursor.fieldPosition(), finishedTags);
        }
        KeyEntry entry = keyspace.loadKey(key);
        remainingBytes -= ROW_COST_BYTES + key.length + entry.headRecord().getBodyBytes();
        if (entry.hasFormerRows() && !entry.isHash()) {
            byte[] value = StoredString.joinChunks(StoredString.loadChunks(keyspace, entry));
            StoredString.saveValue(keyspace, entry, value);
            remainingBytes -= value.length;
        } else if (entry.hasFormerRows()) {
            long nextPosition = convertFields(entry, cursor.fieldPosition(), isFirstKey);
            if (nextPosition >= 0) {
                return new Cursor(cursor.headKey(), cursor.requestId(), nextPosition, finishedTags);
            }
        }
        rows.deleteRow(cursor.headKey());
        return null;
    }

    /** Returns the position of the first field that remains, or -1 if the hash is converted. */
    private long convertFields(KeyEntry entry, long firstPosition, boolean isFirstKey) {
        StoredHash hash = new StoredHash(keyspace, entry);
        List<Field> fields = new ArrayList<>();
        long[] nextPosition = {-1};
        if (hash.isPaged()) {
            layout.scanFields(rows, entry.key(), firstPosition, (position, name, value) -> {
                if (remainingBytes <= 0 && !fields.isEmpty()) {
                    nextPosition[0] = position;
                    return false;
                }
                fields.add(Field.createValue(name, value.get()));
                remainingBytes -= ROW_COST_BYTES + fields.getLast().getEncodedBytes();
                return true;
            });
        }
        if (nextPosition[0] < 0) {
            hash.finishConversion(fields);
        } else if (!isFirstKey) {
            // A partial conversion deletes each field's row, so the next step tries to convert the whole hash.
            return firstPosition;
        } else {
            fields.forEach(field -> hash.putField(field.name(), field.value()));
            hash.saveChanges();
        }
        return nextPosition[0];
    }

    /** Returns the request ID at which to continue, or null if all permanent records of {@code hashTag} now store it. */
    private byte @Nullable [] addHashTagToRecords(byte[] hashTag, byte[] firstRequestId) {
        if (finishedTags.contains(new RowKey(hashTag))) {
            return null;
        }
        int[] recordCount = {0};
        byte[] endId = new byte[Limits.MAX_REQUEST_ID_BYTES + 1];
        Arrays.fill(endId, (byte) -1);
        List<byte[]> nextIds = new ArrayList<>();
        byte[] fromKey = RequestKeys.createPermanentKey(hashTag, firstRequestId);
        rows.scanRows(fromKey, RequestKeys.createPermanentKey(hashTag, endId), (key, row) -> {
            if (remainingBytes <= 0) {
                nextIds.add(Arrays.copyOfRange(key, fromKey.length - firstRequestId.length, key.length));
                return false;
            }
            recordCount[0]++;
            remainingBytes -= ROW_COST_BYTES + hashTag.length + row.length;
            if (!RequestRecord.hasHashTag(row)) {
                rows.putRow(key, RequestRecord.decodeRow(key, row).encodeRow(key, hashTag));
            }
            return true;
        });
        if (nextIds.isEmpty()
                && (firstRequestId.length > 0
                        || remainingBytes <= 0
                        || recordCount[0] >= MIN_REMEMBERED_RECORD_COUNT)) {
            markTagFinished(hashTag);
        }
        return nextIds.isEmpty() ? null : nextIds.getFirst();
    }

    /** The keys are converted in the order of their slots, so the hash tags of other slots do not occur again. */
    private void markTagFinished(byte[] hashTag) {
        int slot = Slots.computeTagSlot(hashTag);
        finishedTags = Stream.concat(finishedTags.stream(), Stream.of(new RowKey(hashTag)))
                .filter(tag -> Slots.computeTagSlot(tag.bytes()) == slot)
                .collect(Collectors.toUnmodifiableSet());
    }

    private void discardFormerTables() {
        OBSOLETE_KEYS.forEach(rows::deleteRow);
        for (byte table : new byte[] {RowTables.FORMAT_1_BODIES, RowTables.FORMAT_1_FIELDS, RowTables.FORMAT_1_HEADS}) {
            rows.discardRange(RowTables.createStartKey(table), RowTables.createEndKey(table));
        }
    }
}
