package io.shardgate.commands.keyspace;

import io.shardgate.core.row.Field;
import io.shardgate.core.row.FieldRecord;
import io.shardgate.core.row.FieldRows;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowNumbers;
import io.shardgate.core.row.RowTables;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the changes of keys from one shard's log entries, in their order, without the shard's rows. Applying the results gives
 * the shard's keys: page splits, trims, conversions and request records yield none, and a long value appears with the write that uses it.
 */
public final class ChangeDecoder {
    private final UnaryOperator<byte[]> earlierChunks;

    /** The chunks that were logged ahead of their writes, and those of the current entry. */
    private final NavigableMap<byte[], byte[]> chunks = new TreeMap<>(Arrays::compareUnsigned);

    /** The last head of one key in an entry, and the fields that its steps have changed. */
    private static final class ChangedKey {
        final NavigableMap<byte[], Field> fields = new TreeMap<>(Arrays::compareUnsigned);

        @Nullable
        KeyHead head;

        @Nullable
        ValueRows valueRows;

        boolean isWhole;

        /** Whether a change has replaced the row of the head. */
        boolean isReplaced;
    }

    /** {@code earlierChunks} returns the row of a chunk that was logged before the first decoded entry. */
    public ChangeDecoder(UnaryOperator<byte[]> earlierChunks) {
        this.earlierChunks = earlierChunks;
    }

    public List<KeyChange> decodeEntry(long sequence, List<RowChange> changes) {
        NavigableMap<byte[], ChangedKey> keys = new TreeMap<>(Arrays::compareUnsigned);
        List<RowChange> pageChanges = new ArrayList<>();
        List<byte[]> formerFieldKeys = new ArrayList<>();
        List<RowChange> discards = changes.stream()
                .filter(change -> change.kind() == RowChange.Kind.DISCARD_RANGE)
                .toList();
        for (RowChange change : changes) {
            boolean hasValue = change.kind() != RowChange.Kind.DELETE && change.kind() != RowChange.Kind.DISCARD_RANGE;
            if (change.key()[0] == RowTables.HEADS
                    && change.kind() != RowChange.Kind.DISCARD_RANGE
                    && !KeyLock.isLockChange(change)) {
                ChangedKey changed = keys.computeIfAbsent(RowKeys.copyKeyName(change.key()), _ -> new ChangedKey());
                addFormerDeletions(changed, formerFieldKeys, discards);
                applyHeadChange(changed, change, pageChanges);
            } else if (change.key()[0] == RowTables.FORMAT_1_FIELDS && change.kind() == RowChange.Kind.DELETE) {
                formerFieldKeys.add(change.key());
            } else if (change.key()[0] == RowTables.PAGES && hasValue) {
                pageChanges.add(change);
            } else if (change.key()[0] == RowTables.CHUNKS && hasValue) {
                chunks.put(change.key(), change.value());
            }
        }
        List<KeyChange> results = new ArrayList<>();
        keys.forEach((key, changed) -> {
            if (changed.head == null) {
                results.add(new KeyChange.Deletion(key));
            } else if (changed.head.version() == sequence) {
                results.add(describeValue(key, changed.head, changed));
            }
        });
        changes.forEach(change -> releaseChunks(change, !keys.isEmpty()));
        return results;
    }

    /**
     * A step deletes the rows of format 1 before it changes the pages, which set a replaced field again, and then the head. The entry
     * lacks that head if a later step has replaced the key, but then it discards those rows too.
     */
    private static void addFormerDeletions(ChangedKey changed, List<byte[]> fieldKeys, List<RowChange> discards) {
        for (byte[] fieldKey : fieldKeys) {
            if (discards.stream().noneMatch(range -> isInRange(fieldKey, range))) {
                byte[] name = copyFormerFieldName(fieldKey);
                changed.fields.put(name, Field.createDeletion(name));
            }
        }
        fieldKeys.clear();
    }

    private static boolean isInRange(byte[] key, RowChange range) {
        return Arrays.compareUnsigned(range.key(), key) <= 0 && Arrays.compareUnsigned(key, range.value()) < 0;
    }

    /** The name follows the table, the object ID's sequence and index, and the field's position. */
    private static byte[] copyFormerFieldName(byte[] fieldKey) {
        ByteBuffer input = ByteBuffer.wrap(fieldKey).position(1 + Long.BYTES);
        long _ = RowNumbers.readNumber(input);
        return Arrays.copyOfRange(fieldKey, input.position() + Integer.BYTES, fieldKey.length);
    }

    /** The changes of a hash's pages precede the change of its head, which names their object. */
    private static void applyHeadChange(ChangedKey changed, RowChange change, List<RowChange> pageChanges) {
        if (change.kind() == RowChange.Kind.DELETE) {
            changed.head = null;
            return;
        }
        FieldRows.Fragment first = FieldRows.Fragment.parseFragment(change.value(), 0);
        if (first.headerStart() == first.headerEnd()) {
            changed.isWhole = true;
            changed.fields.clear();
        }
        KeyHead head = KeyHead.decodeHeader(FieldRecord.foldRow(change.value()));
        changed.head = head;
        changed.isReplaced |= change.kind() != RowChange.Kind.APPEND;
        if (head.encoding() == KeyHead.Encoding.PAGED_HASH) {
            ObjectId objectId = PagedFields.readObjectId(head);
            changed.valueRows = ValueRows.openRows(objectId, RowTables.getTagPrefix(change.key()));
            byte[] prefix = objectId.createKeyPrefix(RowTables.PAGES, RowTables.getTagPrefix(change.key()));
            Predicate<RowChange> isOwnPage = page -> page.isWithin(prefix, RowTables.createPrefixEnd(prefix));
            pageChanges.stream().filter(isOwnPage).forEach(page -> addChangedFields(changed, page.value()));
            pageChanges.removeIf(isOwnPage);
        } else {
            addChangedFields(changed, change.value());
        }
    }

    private static void addChangedFields(ChangedKey changed, byte[] fragments) {
        FieldRows.Fragment last = FieldRows.listFragments(fragments).getLast();
        Field.decodeEntries(ByteBuffer.wrap(fragments), last.bodyStart(), last.bodyEnd())
                .forEach(field -> changed.fields.put(field.name(), field));
    }

    private KeyChange describeValue(byte[] key, KeyHead head, ChangedKey changed) {
        if (!changed.isReplaced && changed.fields.isEmpty()) {
            return new KeyChange.Deadline(key, head.deadlineMillis());
        }
        return switch (head.encoding()) {
            case INLINE_STRING -> new KeyChange.StringValue(key, head.payload(), head.deadlineMillis());
            case CHUNKED_STRING -> new KeyChange.StringValue(key, takeLongValue(head.payload()), head.deadlineMillis());
            case INLINE_HASH, PAGED_HASH ->
                new KeyChange.HashFields(
                        key,
                        changed.isWhole,
                        changed.fields.values().stream()
                                .filter(field -> !changed.isWhole || field.kind() != Field.Kind.DELETION)
                                .map(field -> resolveReference(field, changed))
                                .toList(),
                        head.deadlineMillis());
        };
    }

    /** A value row is in the entry that sets its field. */
    private Field resolveReference(Field field, ChangedKey changed) {
        if (ValueRows.hasValueRow(field)) {
            byte[] key = Objects.requireNonNull(changed.valueRows).createKey(field.name());
            return Field.createValue(field.name(), Objects.requireNonNull(chunks.remove(key)));
        }
        return field.kind() == Field.Kind.REFERENCE
                ? Field.createValue(field.name(), takeLongValue(field.value()))
                : field;
    }

    private byte[] takeLongValue(byte[] reference) {
        LongValue value = LongValue.decodeReference(reference);
        return StoredString.joinChunks(IntStream.range(0, value.chunkCount())
                .mapToObj(index -> RowTables.extendKey(value.keyPrefix(), index))
                .map(key -> ByteBuffer.wrap(
                        Objects.requireNonNullElseGet(chunks.remove(key), () -> earlierChunks.apply(key))))
                .toList());
    }

    /** Only an entry without a head logs chunks for a later one. */
    private void releaseChunks(RowChange change, boolean hasHeadChange) {
        if (change.kind() == RowChange.Kind.DISCARD_RANGE) {
            chunks.subMap(change.key(), change.value()).clear();
        } else if (hasHeadChange) {
            chunks.remove(change.key());
        }
    }
}
