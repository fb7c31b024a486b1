package io.shardgate.commands.keyspace;

import io.shardgate.core.row.Field;
import io.shardgate.core.row.FieldRecord;
import io.shardgate.core.row.RowKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The fields of one head or page, with the changes that a command has not saved yet. */
final class EditedFields {
    /** Up to this many changes, a linear search is cheaper than an index. */
    private static final int MAX_UNINDEXED_COUNT = 8;

    /** The fields before the changes. */
    interface Base {
        /** The implementation need not keep the record in memory. */
        FieldRecord getRecord();

        /** Without {@code needsValue}, the result may have an empty value instead of its own, unless it is a reference. */
        default @Nullable Field findField(byte[] name, boolean needsValue) {
            return getRecord().findField(name);
        }
    }

    /** The present state of a changed field. */
    private static final class Edit {
        final byte[] name;
        final boolean isInBase;
        /** Whether the entry in the base is deleted, so that a new value comes last in the order. */
        boolean isBaseDeleted;

        @Nullable
        Field field;

        Edit(byte[] name, boolean isInBase) {
            this.name = name;
            this.isInBase = isInBase;
        }
    }

    private final Base base;
    /** In insertion order. A field that is deleted and set again has a second element, which hides the first. */
    private final List<Edit> edits = new ArrayList<>();

    private @Nullable Map<RowKey, Edit> editsByName;
    private int addedFieldCount;
    private int addedBytes;
    /** The result of the last lookup in the base. A write to a field usually follows a read of it. */
    private @Nullable Field lastBaseField;

    EditedFields(Base base) {
        this.base = base;
    }

    int getFieldCount() {
        return base.getRecord().getFieldCount() + addedFieldCount;
    }

    /** Requires a base that omits no value. */
    int getBodyBytes() {
        return base.getRecord().getBodyBytes() + addedBytes;
    }

    /** Releases what this object has copied from the base. */
    void releaseBase() {
        lastBaseField = null;
    }

    boolean isModified() {
        return !edits.isEmpty();
    }

    /** See {@link Base#findField}. */
    @Nullable
    Field findField(byte[] name, boolean needsValue) {
        Edit edit = findEdit(name);
        return edit != null ? edit.field : findBaseField(name, needsValue);
    }

    /** Sets the field {@code name}, or deletes it if {@code field} is null. Returns its previous entry, perhaps without the value. */
    @Nullable
    Field replaceField(byte[] name, @Nullable Field field) {
        Edit edit = findEdit(name);
        Field previous = edit != null ? edit.field : findBaseField(name, false);
        if (previous == null && field == null) {
            return null;
        } else if (edit == null || previous == null) {
            edit = addEdit(new Edit(name, previous != null));
        }
        edit.field = field;
        edit.isBaseDeleted = field == null && edit.isInBase;
        addedFieldCount += (field == null ? 0 : 1) - (previous == null ? 0 : 1);
        addedBytes +=
                (field == null ? 0 : field.getEncodedBytes()) - (previous == null ? 0 : previous.getEncodedBytes());
        return previous;
    }

    /** Returns the entries of the fragment that turns the base into the present fields. */
    List<Field> listChanges() {
        List<Field> changes = new ArrayList<>(edits.size());
        for (int i = 0; i < edits.size(); i++) {
            if (edits.get(i).isBaseDeleted) {
                changes.add(Field.createDeletion(edits.get(i).name));
            }
        }
        for (int i = 0; i < edits.size(); i++) {
            Field field = edits.get(i).field;
            if (field != null) {
                changes.add(field);
            }
        }
        return changes;
    }

    /** Returns {@code summary}, which describes the base, after the changes. */
    PageSummary updateSummary(PageSummary summary) {
        PageSummary updated = summary;
        for (int i = 0; i < edits.size(); i++) {
            Edit edit = edits.get(i);
            updated = updated.replaceField(edit.name, edit.isInBase, edit.field);
        }
        return updated;
    }

    List<Field> listUnchangedFields() {
        List<Field> fields = base.getRecord().listFields();
        fields.removeIf(field -> findEdit(field.name()) != null);
        return fields;
    }

    private @Nullable Field findBaseField(byte[] name, boolean needsValue) {
        if (lastBaseField != null && Arrays.equals(lastBaseField.name(), name)) {
            return lastBaseField;
        }
        Field field = base.findField(name, needsValue);
        lastBaseField = needsValue ? field : null;
        return field;
    }

    private @Nullable Edit findEdit(byte[] name) {
        if (editsByName != null) {
            return editsByName.get(new RowKey(name));
        }
        for (int i = edits.size() - 1; i >= 0; i--) {
            if (Arrays.equals(edits.get(i).name, name)) {
                return edits.get(i);
            }
        }
        return null;
    }

    private Edit addEdit(Edit edit) {
        edits.add(edit);
        if (editsByName != null) {
            editsByName.put(new RowKey(edit.name), edit);
        } else if (edits.size() > MAX_UNINDEXED_COUNT) {
            editsByName = new HashMap<>();
            for (Edit earlier : edits) {
                editsByName.put(new RowKey(earlier.name), earlier);
            }
        }
        return edit;
    }
}
