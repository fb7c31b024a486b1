package io.shardgate.commands.keyspace;

import static java.util.Objects.requireNonNull;

import io.shardgate.commands.keyspace.KeyHead.Encoding;
import io.shardgate.core.row.Field;
import io.shardgate.core.row.FieldRecord;
import io.shardgate.core.row.FieldRows;
import io.shardgate.core.row.RowChange;
import io.shardgate.protocol.Limits;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One hash, opened for one command or for consecutive steps; an absent key is an empty hash. A small hash is in its head. When
 * it outgrows that it gets {@link PagedFields}, and keeps them until it is deleted.
 *
 * <p>The methods that read all fields ignore unsaved changes.
 */
public final class StoredHash {
    private static final int MIN_PUT_VALUE_BYTES = 256;

    private final Keyspace keyspace;
    private final CommandBudget budget;
    private final KeyEntry entry;
    /** Null while the hash is in its head. */
    private final @Nullable PagedFields pagedFields;

    private @Nullable EditedFields headFields;
    private boolean isModified;

    /** Throws {@code WRONGTYPE} if the key is a string. */
    public StoredHash(Keyspace keyspace, KeyEntry entry) {
        entry.checkType(true);
        this.keyspace = keyspace;
        this.entry = entry;
        budget = keyspace.getRows().getBudget();
        KeyHead head = entry.head();
        pagedFields = head != null && head.encoding() == Encoding.PAGED_HASH ? new PagedFields(keyspace, entry) : null;
    }

    public boolean hasKey(byte[] otherKey) {
        return Arrays.equals(entry.key(), otherKey);
    }

    public boolean isPaged() {
        return pagedFields != null;
    }

    public long getFieldCount() {
        return pagedFields != null
                ? pagedFields.getFieldCount()
                : headFields != null
                        ? headFields.getFieldCount()
                        : entry.headRecord().getFieldCount();
    }

    public byte @Nullable [] getField(byte[] name) {
        budget.addExaminedRow(name.length);
        if (pagedFields != null) {
            return pagedFields.findValue(name);
        }
        Field field = getHeadFields().findField(name, true);
        return field == null ? null : field.value();
    }

    public boolean hasField(byte[] name) {
        budget.addExaminedRow(name.length);
        return pagedFields != null
                ? pagedFields.hasField(name)
                : getHeadFields().findField(name, false) != null;
    }

    /** Returns whether the field is new. */
    public boolean putField(byte[] name, byte[] value) {
        isModified = true;
        return pagedFields != null
                ? !pagedFields.replaceValue(name, value)
                : getHeadFields().replaceField(name, Field.createValue(name, value)) == null;
    }

    /** Returns whether the field existed. */
    public boolean removeField(byte[] name) {
        budget.addExaminedRow(name.length);
        boolean hasExisted = pagedFields != null
                ? pagedFields.replaceValue(name, null)
                : getHeadFields().replaceField(name, null) != null;
        isModified |= hasExisted;
        return hasExisted;
    }

    /** Converts and saves a hash of which only {@code lastFields}, or a small head, remain in the {@link FormerLayout}. */
    public void finishConversion(List<Field> lastFields) {
        if (pagedFields != null) {
            pagedFields.finishConversion(lastFields);
        }
        saveHead();
    }

    /** Saves the hash even if no field has changed. */
    void saveHead() {
        isModified = true;
        saveChanges();
    }

    /** Ends a command that called {@link #putField} or {@link #removeField}. A hash without fields is deleted. */
    public void saveChanges() {
        if (!isModified) {
            return;
        }
        if (getFieldCount() == 0) {
            if (pagedFields != null && pagedFields.hasNewPages()) {
                pagedFields.freeRows();
            }
            if (!keyspace.deleteKey(entry)) {
                // Earlier steps created the key without saving it, and WATCH must notice that.
                keyspace.recordDeletion(entry.key());
            }
        } else if (pagedFields != null) {
            pagedFields.saveChanges();
        } else {
            saveHeadFields(getHeadFields());
        }
    }

    /** Lets the reader load all pages. */
    public void prefetchPages() {
        if (pagedFields != null) {
            pagedFields.prefetchPages();
        }
    }

    /** Reads the rows that a write to any field needs. A hash of many pages gets those only if {@code mayLoadAllPages}. */
    public void prefetchForWrites(boolean mayLoadAllPages) {
        if (pagedFields != null) {
            pagedFields.prefetchForWrites(mayLoadAllPages);
        }
    }

    /** Visits all fields in order: as records whose bodies are their pairs of {@code HGETALL}, or else singly. */
    public void visitPairs(Consumer<FieldRecord> recordVisitor, BiConsumer<byte[], ByteBuffer> fieldVisitor) {
        if (pagedFields == null) {
            recordVisitor.accept(entry.headRecord());
        } else {
            checkListable();
            pagedFields.visitPairs(recordVisitor, fieldVisitor);
        }
    }

    /** Visits each name with its value, which is read only on demand. */
    public void visitFields(BiConsumer<byte[], Supplier<byte[]>> visitor) {
        if (pagedFields == null) {
            entry.headRecord().listFields().forEach(field -> visitor.accept(field.name(), field::value));
        } else {
            checkListable();
            pagedFields.visitFields(visitor);
        }
    }

    /** Visits the fields of a hash that {@link #isPaged}, from the unsigned {@code cursor} on. */
    public void scanFields(long cursor, FieldVisitor visitor) {
        if (cursor >>> Integer.SIZE == 0) {
            requireNonNull(pagedFields).scanFields(cursor, (position, name, value) -> {
                budget.addExaminedRow(name.length);
                return visitor.visitField(position, name, value);
            });
        }
    }

    /**
     * Returns the change of a hash's head. In a whole row, the first header is empty if the key is new.
     *
     * @param carriedFields null to append to the stored row
     */
    static RowChange createHeadChange(
            KeyEntry entry, byte[] header, @Nullable List<Field> carriedFields, List<Field> changedFields) {
        if (carriedFields == null) {
            return new RowChange(
                    RowChange.Kind.APPEND, entry.headKey(), FieldRows.encodeFragment(header, changedFields));
        }
        byte[] carriedHeader = entry.head() == null ? KeyHead.NO_BYTES : header;
        return RowChange.createChange(
                entry.headKey(), FieldRows.encodeRow(carriedHeader, carriedFields, header, changedFields));
    }

    private void saveHeadFields(EditedFields fields) {
        RowBuffer rows = keyspace.getRows();
        List<Field> changes = fields.listChanges();
        if (entry.hasFormerRows()) {
            keyspace.getFormerLayout().releaseKey(rows, entry.key());
        }
        if (fields.getFieldCount() > LayoutLimits.MAX_HEAD_FIELDS
                || fields.getBodyBytes() > keyspace.getLimits().pageBytes()) {
            PagedFields pages = new PagedFields(keyspace, entry);
            pages.createPages(carryFields(fields), changes);
            pages.saveChanges();
            return;
        }
        byte[] header = keyspace.encodeHeader(entry, Encoding.INLINE_HASH, false, KeyHead.NO_BYTES);
        boolean isHeadStored = entry.head() != null && !entry.hasFormerRows();
        boolean isAppend = isHeadStored && !isSingleValueReplaced(fields, changes);
        rows.changeFields(createHeadChange(entry, header, isAppend ? null : carryFields(fields), changes), changes);
    }

    /** Such a write, as of a saved game, puts the row. A store that does not cache it would otherwise keep each version until a fold. */
    private static boolean isSingleValueReplaced(EditedFields fields, List<Field> changes) {
        return fields.getFieldCount() == 1
                && changes.size() == 1
                && changes.getFirst().value().length >= MIN_PUT_VALUE_BYTES;
    }

    /** Unlike the split of a page, this cannot be left to a later write. */
    private List<Field> carryFields(EditedFields fields) {
        List<Field> carriedFields = fields.listUnchangedFields();
        int byteCount = FieldRows.computeBodyBytes(carriedFields);
        if (!budget.reserveCarriedBytes(byteCount)) {
            budget.addChangedBytes(byteCount);
        }
        return carriedFields;
    }

    private void checkListable() {
        if (getFieldCount() > Limits.MAX_LISTED_FIELDS) {
            throw new LimitExceededException("TOOLARGE hash of " + getFieldCount() + " fields exceeds the limit of "
                    + Limits.MAX_LISTED_FIELDS + " fields in one reply; use HSCAN");
        }
    }

    private EditedFields getHeadFields() {
        if (headFields == null) {
            headFields = new EditedFields(entry::headRecord);
        }
        return headFields;
    }
}
