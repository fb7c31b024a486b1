package io.shardgate.commands.keyspace;

import io.shardgate.commands.keyspace.SortedEntries.Entry;
import io.shardgate.core.row.Field;
import io.shardgate.core.row.FieldRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a write needs to know of a page, in a few bytes for each field: a byte for its form, and {@link SortedEntries} with exactly one
 * entry for each field of the page. Immutable.
 *
 * <p>The keys are the names if those fit into a small share of the page's size, as numbered names do. Such a summary tells whether a field
 * exists, and has the values of counters. Otherwise the keys are 16 bits of each name's hash, which only prove that a field is absent,
 * and only counters keep their names.
 */
final class PageSummary {
    private static final byte NAMES_FORM = 0;
    private static final byte FINGERPRINTS_FORM = 1;
    private static final byte SPLIT_FORM = 2;

    /** Stands for a node that has children instead of a page. */
    static final PageSummary SPLIT_NODE = new PageSummary(new byte[] {SPLIT_FORM});

    /** A new summary takes at most this part of its page's size, which bounds what it adds to the tables and the cache. */
    private static final int PAGE_BYTES_PER_SUMMARY_BYTE = 12;

    /** It may take this much for each field instead, which is little more than fingerprints would take. */
    private static final int MIN_BYTES_PER_FIELD = 5;

    /** Allows for the first name, which shares no prefix. */
    private static final int FIRST_ENTRY_BYTES = 24;

    /** The descriptor of a field without its value is this plus the class of its size. There are four classes for each power of two. */
    private static final int FIRST_SIZE_DESCRIPTOR = 32;

    private static final int VALUE_ROW_DESCRIPTOR = FIRST_SIZE_DESCRIPTOR - 1;
    private static final int FINGERPRINT_BYTES = 2;
    private static final int SIZE_FRACTION_BITS = 2;
    private static final int REFERENCE_FLAG = 0x80;

    private final byte[] bytes;

    PageSummary(byte[] bytes) {
        this.bytes = bytes;
    }

    /** Returns the most exact summary of a page's {@code fields} that is small enough, or else their fingerprints. */
    static PageSummary summarizeFields(List<Field> fields) {
        int maxBytes = computeMaxBytes(new PageSize(FieldRows.computeBodyBytes(fields), fields.size()));
        PageSummary summary = encodeFields(NAMES_FORM, fields, true);
        if (summary.bytes.length > maxBytes && fields.stream().anyMatch(PageSummary::isCounter)) {
            summary = encodeFields(NAMES_FORM, fields, false);
        }
        if (summary.bytes.length > maxBytes) {
            summary = encodeFields(FINGERPRINTS_FORM, fields, true);
        }
        return summary.bytes.length > maxBytes ? encodeFields(FINGERPRINTS_FORM, fields, false) : summary;
    }

    byte[] getBytes() {
        return bytes;
    }

    boolean isSplitNode() {
        return bytes[0] == SPLIT_FORM;
    }

    boolean hasNames() {
        return bytes[0] == NAMES_FORM;
    }

    /**
     * Returns the field {@code name}, or null if the page lacks it. It calls {@code page} only if the summary cannot tell.
     *
     * @param needsValue if false, the result may have an empty value instead of its own, unless it is a reference
     */
    @Nullable
    Field findField(byte[] name, boolean needsValue, EditedFields.Base page) {
        SortedEntries entries = openEntries();
        if (!mayHaveName(bytes[0], name) || !entries.seekKey(name)) {
            return hasNames() || !openEntries().seekKey(computeFingerprint(name))
                    ? null
                    : page.getRecord().findField(name);
        }
        int descriptor = entries.getDescriptor();
        if (descriptor == VALUE_ROW_DESCRIPTOR) {
            return ValueRows.createReference(name);
        }
        boolean isKnown = needsValue ? descriptor <= SortedEntries.MAX_VALUE_BYTES : descriptor < REFERENCE_FLAG;
        return isKnown
                ? Field.createValue(name, entries.copyValue())
                : page.getRecord().findField(name);
    }

    /**
     * Returns the summary after one field has changed.
     *
     * @param hasExisted whether the page had the field {@code name}
     * @param field null if the field is deleted
     */
    PageSummary replaceField(byte[] name, boolean hasExisted, @Nullable Field field) {
        Entry entry = field == null ? null : createEntry(bytes[0], field, true);
        if (!hasExisted) {
            return entry == null ? this : replaceEntry(entry.key(), false, entry);
        }
        boolean isNamed =
                hasNames() || (mayHaveName(bytes[0], name) && openEntries().seekKey(name));
        byte[] key = isNamed ? name : computeFingerprint(name);
        return entry == null || Arrays.equals(entry.key(), key)
                ? replaceEntry(key, true, entry)
                : replaceEntry(key, true, null).replaceEntry(entry.key(), false, entry);
    }

    /** Returns the page's field count, and its bytes rounded down by up to a fifth. */
    PageSize estimateSize() {
        int bodyBytes = 0;
        int fieldCount = 0;
        for (SortedEntries entries = openEntries(); entries.moveToNext(); fieldCount++) {
            int descriptor = entries.getDescriptor() & ~REFERENCE_FLAG;
            bodyBytes += descriptor < FIRST_SIZE_DESCRIPTOR
                    ? Field.MIN_ENCODED_BYTES + entries.getKeyBytes() + entries.getValueBytes()
                    : decodeSize(descriptor - FIRST_SIZE_DESCRIPTOR);
        }
        return new PageSize(bodyBytes, fieldCount);
    }

    /** Returns whether changes have made the summary so large that it should be built again from its page of {@code size}. */
    boolean isOversized(PageSize size) {
        return bytes.length > computeMaxBytes(size) * 3 / 2;
    }

    private SortedEntries openEntries() {
        return new SortedEntries(bytes, 1);
    }

    private PageSummary replaceEntry(byte[] key, boolean hasExisted, @Nullable Entry entry) {
        SortedEntries entries = openEntries();
        if (!entries.seekKey(key) && hasExisted) {
            throw new IllegalStateException("summary=" + HexFormat.of().formatHex(bytes) + " lacks the existing key="
                    + HexFormat.of().formatHex(key));
        }
        return new PageSummary(entries.replaceEntry(key, hasExisted, entry));
    }

    /** Among fingerprints, only a longer key is a name. */
    private static boolean mayHaveName(byte form, byte[] name) {
        return form == NAMES_FORM || name.length > FINGERPRINT_BYTES;
    }

    private static int computeMaxBytes(PageSize size) {
        return FIRST_ENTRY_BYTES
                + Math.max(size.bodyBytes() / PAGE_BYTES_PER_SUMMARY_BYTE, size.fieldCount() * MIN_BYTES_PER_FIELD);
    }

    private static PageSummary encodeFields(byte form, List<Field> fields, boolean keepsCounters) {
        List<Entry> entries = new ArrayList<>(fields.size());
        fields.forEach(field -> entries.add(createEntry(form, field, keepsCounters)));
        entries.sort((first, second) -> Arrays.compareUnsigned(first.key(), second.key()));
        return new PageSummary(SortedEntries.encodeEntries(form, entries));
    }

    private static Entry createEntry(byte form, Field field, boolean keepsCounters) {
        if (keepsCounters && isCounter(field) && mayHaveName(form, field.name())) {
            return new Entry(field.name(), field.value().length, field.value());
        }
        int flags = field.kind() == Field.Kind.REFERENCE ? REFERENCE_FLAG : 0;
        return new Entry(
                form == NAMES_FORM ? field.name() : computeFingerprint(field.name()),
                ValueRows.hasValueRow(field)
                        ? VALUE_ROW_DESCRIPTOR
                        : flags | (FIRST_SIZE_DESCRIPTOR + encodeSize(field.getEncodedBytes())),
                KeyHead.NO_BYTES);
    }

    /** The fields of a page have the same high bits of this hash, so the low ones are used. */
    private static byte[] computeFingerprint(byte[] name) {
        long hash = SipHash.computeHash(name);
        return new byte[] {(byte) (hash >>> Byte.SIZE), (byte) hash};
    }

    private static boolean isCounter(Field field) {
        boolean isNumeric = field.kind() == Field.Kind.VALUE && field.value().length <= SortedEntries.MAX_VALUE_BYTES;
        for (int i = 0; isNumeric && i < field.value().length; i++) {
            byte character = field.value()[i];
            isNumeric = (character >= '0' && character <= '9') || character == '-' || character == '.';
        }
        return isNumeric;
    }

    /** Returns the exponent and the leading fraction bits of {@code byteCount}. */
    private static int encodeSize(int byteCount) {
        int exponent = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(byteCount) - SIZE_FRACTION_BITS;
        return (exponent << SIZE_FRACTION_BITS) + (byteCount >>> exponent) - (1 << SIZE_FRACTION_BITS);
    }

    private static int decodeSize(int sizeClass) {
        int leadingBit = 1 << SIZE_FRACTION_BITS;
        return (leadingBit | (sizeClass & (leadingBit - 1))) << (sizeClass >>> SIZE_FRACTION_BITS);
    }
}
