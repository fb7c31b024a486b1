package io.shardgate.commands.keyspace;

import static java.util.Objects.requireNonNull;

import io.shardgate.commands.keyspace.KeyHead.Encoding;
import io.shardgate.core.row.Field;
import io.shardgate.core.row.FieldRecord;
import io.shardgate.core.row.RowNumbers;
import io.shardgate.core.row.RowTables;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a hash that has outgrown its head: its {@link HashPages}, its {@link ValueRows}, its long values, and whatever is still in the {@link
 * FormerLayout}.
 *
 * <p>The head's payload is the field count, the object ID, a byte of flags, and the bits of
 * the split nodes. The chunks of a long value lie under the hash's object ID, so that deleting the hash reads no page. A {@link
 * ChunkedValue} is logged before that ID is known, so the head lists its reference, as the name of a field.
 */
final class PagedFields {
    private static final long END_POSITION = 1L << Integer.SIZE;

    // Each says that the hash has ever had such rows.
    private static final int LONG_VALUES_FLAG = 1;
    private static final int DIRECTORY_FLAG = 2;
    private static final int VALUE_ROWS_FLAG = 4;

    /** Further values of one write go into pages, where those of a bulk load compress better and are read faster. */
    private static final int MAX_NEW_VALUE_ROWS = 4;

    private record PositionedField(long position, Field field) {}

    private final Keyspace keyspace;
    private final RowBuffer rows;
    private final KeyEntry entry;
    private final BitSet splitNodes;
    private long fieldCount;
    private boolean hasLongValues;
    private boolean hasDirectory;
    private boolean hasValueRows;
    private int newValueRowCount;
    private boolean hasFormerRows;
    /** Whether the stored head is that of these pages, so that a fragment can be appended to it. */
    private boolean isHeadStored;
    /** Null until the hash has a page. */
    private @Nullable ObjectId objectId;

    private @Nullable HashPages pages;
    private @Nullable EditedFields listedReferences;

    /** Opens the pages of {@code entry}, or starts without any if it is not a paged hash. */
    PagedFields(Keyspace keyspace, KeyEntry entry) {
        this.keyspace = keyspace;
        this.rows = keyspace.getRows();
        this.entry = entry;
        KeyHead head = entry.head();
        boolean isPaged = head != null && head.encoding() == Encoding.PAGED_HASH;
        ByteBuffer payload = ByteBuffer.wrap(head != null && isPaged ? head.payload() : KeyHead.NO_BYTES);
        hasFormerRows = isPaged && entry.hasFormerRows();
        fieldCount = isPaged ? RowNumbers.readNumber(payload) : 0;
        if (payload.hasRemaining()) {
            isHeadStored = true;
            objectId = ObjectId.readId(payload);
            int flags = payload.get();
            hasLongValues = (flags & LONG_VALUES_FLAG) != 0;
            hasValueRows = (flags & VALUE_ROWS_FLAG) != 0;
            hasDirectory = (flags & DIRECTORY_FLAG) != 0;
        }
        splitNodes = BitSet.valueOf(payload);
    }

    /** Returns the object that the stored {@code head} names. */
    static ObjectId readObjectId(KeyHead head) {
        ByteBuffer payload = ByteBuffer.wrap(head.payload());
        long _ = RowNumbers.readNumber(payload);
        return ObjectId.readId(payload);
    }

    long getFieldCount() {
        return fieldCount;
    }

    byte @Nullable [] findValue(byte[] name) {
        Field field = objectId == null ? null : getPages().openPage(name).findField(name, true);
        if (field != null) {
            return loadValue(field);
        }
        return hasFormerRows ? keyspace.getFormerLayout().findField(rows, entry.key(), name) : null;
    }

    boolean hasField(byte[] name) {
        return (objectId != null && getPages().openPage(name).findField(name, false) != null)
                || (hasFormerRows && keyspace.getFormerLayout().findField(rows, entry.key(), name) != null);
    }

    /** Sets the field {@code name}, or deletes it if {@code value} is null. Returns whether it existed. */
    boolean replaceValue(byte[] name, byte @Nullable [] value) {
        boolean hasExisted = (value != null || objectId != null) && replaceInPage(name, value);
        hasExisted = hasExisted
                || (hasFormerRows && keyspace.getFormerLayout().removeField(rows, entry.key(), name, value != null));
        fieldCount += (value == null ? 0 : 1) - (hasExisted ? 1 : 0);
        return hasExisted;
    }

    /** Moves the last {@code fields} of the former layout into pages, without deleting each of their rows. */
    void finishConversion(List<Field> fields) {
        if (objectId == null) {
            fieldCount = 0;
            createPages(fields, List.of());
        } else {
            fields.forEach(field -> replaceInPage(field.name(), field.value()));
        }
        keyspace.getFormerLayout().releaseKey(rows, entry.key());
        hasFormerRows = false;
    }

    /** Writes the first pages of the hash. */
    void createPages(List<Field> carriedFields, List<Field> changedFields) {
        objectId = keyspace.allocateObjectId();
        pages = openPages();
        fieldCount += carriedFields.size();
        for (Field field : changedFields) {
            fieldCount += field.kind() == Field.Kind.DELETION ? 0 : 1;
        }
        pages.writePages(HashPages.ROOT_NODE, saveLongValues(carriedFields), saveLongValues(changedFields));
    }

    void saveChanges() {
        getPages().saveChanges();
        hasDirectory = getPages().hasDirectory();
        byte[] splitBits = splitNodes.toByteArray();
        ByteBuffer payload = ByteBuffer.allocate(3 * RowNumbers.MAX_BYTES + 1 + splitBits.length);
        RowNumbers.writeNumber(payload, fieldCount);
        requireNonNull(objectId).writeId(payload);
        payload.put((byte) ((hasLongValues ? LONG_VALUES_FLAG : 0)
                        | (hasDirectory ? DIRECTORY_FLAG : 0)
                        | (hasValueRows ? VALUE_ROWS_FLAG : 0)))
                .put(splitBits);
        byte[] header =
                keyspace.encodeHeader(entry, Encoding.PAGED_HASH, hasFormerRows, RowNumbers.copyWrittenBytes(payload));
        List<Field> changes = listedReferences == null ? List.of() : listedReferences.listChanges();
        rows.changeFields(
                StoredHash.createHeadChange(entry, header, isHeadStored ? null : List.of(), changes), changes);
    }

    /** Frees the pages, their directory and the long values. It does not change the head or the former rows. */
    void freeRows() {
        if (objectId != null) {
            openPages().freeRows();
        }
        if (hasValueRows && !hasLongValues) {
            rows.discardDerivedRows(createKeyPrefix(RowTables.CHUNKS));
        } else if (hasLongValues) {
            rows.discardPrefix(createKeyPrefix(RowTables.CHUNKS));
            getListedReferences()
                    .listUnchangedFields()
                    .forEach(listed -> LongValue.decodeReference(listed.name()).freeChunks(rows));
        }
    }

    /** Returns whether this command has given the hash its pages, which its loaded head therefore does not name. */
    boolean hasNewPages() {
        return objectId != null && !isHeadStored;
    }

    void prefetchPages() {
        if (objectId != null) {
            getPages().prefetchPages(true);
        }
        if (hasValueRows && getPages().hasFewPages()) {
            rows.prefetchRows(openValueRows().keyPrefix(), true);
        }
    }

    void prefetchForWrites(boolean mayLoadAllPages) {
        if (objectId != null) {
            getPages().prefetchForWrites(mayLoadAllPages);
        }
    }

    /** Implements {@link StoredHash#visitPairs}. */
    void visitPairs(Consumer<FieldRecord> recordVisitor, BiConsumer<byte[], ByteBuffer> fieldVisitor) {
        if (hasFormerRows) {
            visitFields((name, value) -> fieldVisitor.accept(name, ByteBuffer.wrap(value.get())));
            return;
        }
        visitPages(page -> {
            if ((hasLongValues || hasValueRows) && page.hasReferences()) {
                page.listFields().forEach(field -> fieldVisitor.accept(field.name(), loadValueRecord(field)));
            } else {
                recordVisitor.accept(page);
            }
        });
    }

    private void visitPages(Consumer<FieldRecord> visitor) {
        prefetchPages();
        for (long position = 0; objectId != null && position < END_POSITION; ) {
            long node = getPages().findLeaf((int) position);
            FieldRecord page = getPages().loadPage(node);
            rows.getBudget().addExaminedBytes(page.getBodyBytes());
            visitor.accept(page);
            position = HashPages.getEndPosition(node);
        }
    }

    void visitFields(BiConsumer<byte[], Supplier<byte[]>> visitor) {
        visitPages(page -> page.listFields().forEach(field -> visitor.accept(field.name(), () -> loadValue(field))));
        if (hasFormerRows) {
            keyspace.getFormerLayout().scanFields(rows, entry.key(), 0, (_, name, value) -> {
                visitor.accept(name, value);
                return true;
            });
        }
    }

    /** Visits the fields from {@code firstPosition} on in the order of their positions. */
    void scanFields(long firstPosition, FieldVisitor visitor) {
        PageScan pageScan = new PageScan(firstPosition, visitor);
        if (hasFormerRows) {
            keyspace.getFormerLayout().scanFields(rows, entry.key(), firstPosition, (position, name, value) -> {
                pageScan.visitFieldsBefore(position);
                pageScan.isRunning = pageScan.isRunning && visitor.visitField(position, name, value);
                return pageScan.isRunning;
            });
        }
        pageScan.visitFieldsBefore(END_POSITION);
    }

    /** Returns whether the page had the field. */
    private boolean replaceInPage(byte[] name, byte @Nullable [] value) {
        EditedFields page = getPages().openPage(name);
        boolean usesValueRow = value != null && shouldUseValueRow(name, value);
        Field previous = page.replaceField(
                name,
                value == null
                        ? null
                        : usesValueRow ? saveValueRow(name, value) : saveLongValue(Field.createValue(name, value)));
        if (previous != null && ValueRows.hasValueRow(previous)) {
            if (!usesValueRow) {
                rows.deleteReplacedRow(openValueRows().createKey(name));
            }
        } else if (previous != null && previous.kind() == Field.Kind.REFERENCE) {
            LongValue.decodeReference(previous.value()).freeChunks(rows);
            getListedReferences().replaceField(previous.value(), null);
        }
        return previous != null;
    }

    private boolean shouldUseValueRow(byte[] name, byte[] value) {
        LayoutLimits limits = keyspace.getLimits();
        return limits.usesLevel6()
                && value.length >= limits.getMinValueRowBytes()
                && value.length <= limits.getMaxPageValueBytes()
                && name.length <= ValueRows.MAX_NAME_BYTES
                && newValueRowCount < MAX_NEW_VALUE_ROWS;
    }

    private Field saveValueRow(byte[] name, byte[] value) {
        hasValueRows = true;
        newValueRowCount++;
        rows.putValueRow(openValueRows().createKey(name), value);
        return ValueRows.createReference(name);
    }

    private ValueRows openValueRows() {
        return ValueRows.openRows(requireNonNull(objectId), entry.getTagPrefix());
    }

    private List<Field> saveLongValues(List<Field> fields) {
        List<Field> savedFields = new ArrayList<>(fields);
        savedFields.replaceAll(this::saveLongValue);
        return savedFields;
    }

    /** Returns {@code field}, or a reference to its chunks if it is too long for a page. */
    private Field saveLongValue(Field field) {
        if (field.value().length <= keyspace.getLimits().getMaxPageValueBytes()) {
            return field;
        }
        hasLongValues = true;
        LongValue reference = keyspace.claimLoggedValue(field.value());
        if (reference != null) {
            byte[] name = reference.encodeReference();
            getListedReferences().replaceField(name, Field.createValue(name, KeyHead.NO_BYTES));
        } else {
            ObjectId valueId = keyspace.allocateObjectId();
            byte[] keyPrefix = RowTables.extendKey(createKeyPrefix(RowTables.CHUNKS), valueId.sequence());
            reference = keyspace.saveLongValue(RowTables.extendKey(keyPrefix, valueId.index()), field.value());
        }
        return new Field(field.name(), Field.Kind.REFERENCE, reference.encodeReference());
    }

    private ByteBuffer loadValueRecord(Field field) {
        return ValueRows.hasValueRow(field)
                ? Keyspace.loadRequiredRecord(rows, openValueRows().createKey(field.name()))
                : ByteBuffer.wrap(loadValue(field));
    }

    private byte[] loadValue(Field field) {
        if (ValueRows.hasValueRow(field)) {
            return StoredString.joinChunks(List.of(loadValueRecord(field)));
        }
        return field.kind() == Field.Kind.REFERENCE
                ? StoredString.joinChunks(
                        LongValue.decodeReference(field.value()).loadChunks(rows))
                : field.value();
    }

    private HashPages getPages() {
        if (objectId == null) {
            createPages(List.of(), List.of());
        } else if (pages == null) {
            pages = openPages();
            pages.prefetchPages(false);
        }
        return requireNonNull(pages);
    }

    private HashPages openPages() {
        PageDirectory directory = new PageDirectory(keyspace, createKeyPrefix(RowTables.DIRECTORIES), hasDirectory);
        return new HashPages(keyspace, createKeyPrefix(RowTables.PAGES), splitNodes, directory);
    }

    private EditedFields getListedReferences() {
        if (listedReferences == null) {
            listedReferences = new EditedFields(() -> isHeadStored ? entry.headRecord() : Keyspace.EMPTY_RECORD);
        }
        return listedReferences;
    }

    private byte[] createKeyPrefix(byte table) {
        return requireNonNull(objectId).createKeyPrefix(table, entry.getTagPrefix());
    }

    /** Sorts one page at a time, because a page keeps its fields in insertion order. */
    private final class PageScan {
        private final FieldVisitor visitor;
        private final ArrayDeque<PositionedField> fields = new ArrayDeque<>();
        private long nextPosition;
        boolean isRunning = true;

        PageScan(long firstPosition, FieldVisitor visitor) {
            this.visitor = visitor;
            nextPosition = objectId == null ? END_POSITION : firstPosition;
        }

        void visitFieldsBefore(long endPosition) {
            while (isRunning
                    && (fields.isEmpty() ? nextPosition : fields.element().position()) < endPosition) {
                if (fields.isEmpty()) {
                    loadNextPage();
                } else {
                    PositionedField next = fields.remove();
                    rows.getBudget().addExaminedBytes(next.field().value().length);
                    isRunning = visitor.visitField(next.position(), next.field().name(), () -> loadValue(next.field()));
                }
            }
        }

        private void loadNextPage() {
            long firstPosition = nextPosition;
            long node = getPages().findLeaf((int) firstPosition);
            getPages().loadPage(node).listFields().stream()
                    .map(field -> new PositionedField(
                            Integer.toUnsignedLong(RowKeys.computeFieldPosition(field.name())), field))
                    .filter(field -> field.position() >= firstPosition)
                    .sorted(Comparator.comparingLong(PositionedField::position))
                    .forEachOrdered(fields::add);
            nextPosition = HashPages.getEndPosition(node);
        }
    }
}
