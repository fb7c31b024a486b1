package io.shardgate.core.row;

import io.shardgate.core.row.FieldRows.Fragment;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A head or a page in memory: its {@link FieldRows} fragments folded into one, and a directory of its fields. The body is the
 * reply of {@code HGETALL}, unless it has references. The buffer may be on or off the heap, and its limit is the record's size.
 *
 * <p>Layout: four integers, the header, the body in insertion order, and for each entry an integer with 12 bits of its name's
 * hash and its length. Unlike offsets, lengths stay valid when an earlier entry changes its size.
 */
public record FieldRecord(ByteBuffer bytes) {
    private static final int DELTA_BYTES_OFFSET = 0;
    private static final int BODY_START_OFFSET = 4;
    private static final int BODY_END_OFFSET = 8;
    private static final int FIELD_COUNT_OFFSET = 12;
    /** The offset of the header in {@link #bytes}. It ends at {@link #getBodyStart}. */
    public static final int HEADER_OFFSET = 16;

    private static final int LENGTH_MASK = (1 << 20) - 1;
    private static final int SMALL_ROW_BYTES = 2048;

    /** Merging and folding a fragment takes a read about as long as this many further bytes. */
    private static final int FRAGMENT_COST_BYTES = 48;

    private static final long NOT_FOUND = -1;

    /** Returns a record without a header and fields that can grow by {@code freeBytes}. */
    public static FieldRecord allocateRecord(int freeBytes) {
        return new FieldRecord(ByteBuffer.allocate(HEADER_OFFSET + freeBytes)
                .limit(HEADER_OFFSET)
                .putInt(BODY_START_OFFSET, HEADER_OFFSET)
                .putInt(BODY_END_OFFSET, HEADER_OFFSET));
    }

    public static FieldRecord foldRow(byte[] row) {
        return foldRow(row, row.length);
    }

    /** Returns a record that shares no memory with the row, which is the first {@code rowBytes} of {@code row}. */
    public static FieldRecord foldRow(byte[] row, int rowBytes) {
        FieldRecord record = allocateRecord(rowBytes + countEntries(row, rowBytes) * Integer.BYTES);
        record.applyFragments(row, rowBytes);
        // Callers count a record by its limit, and a row of many fragments needs far more capacity than that.
        int recordBytes = record.bytes.limit();
        return record.bytes.capacity() <= 2L * recordBytes + SMALL_ROW_BYTES
                ? record
                : new FieldRecord(ByteBuffer.allocate(recordBytes).put(0, record.bytes, 0, recordBytes));
    }

    /** Returns the free capacity that {@link #applyFragments} needs. */
    public static int getMaxGrowthBytes(byte[] fragments) {
        return fragments.length + fragments.length / Field.MIN_ENCODED_BYTES * Integer.BYTES;
    }

    public int getBodyStart() {
        return bytes.getInt(BODY_START_OFFSET);
    }

    public int getBodyBytes() {
        return getBodyEnd() - getBodyStart();
    }

    public int getFieldCount() {
        return bytes.getInt(FIELD_COUNT_OFFSET);
    }

    public @Nullable Field findField(byte[] name) {
        long entry = findEntry(name, 0, name.length, computeFingerprint(name, 0, name.length), getFieldCount());
        return entry == NOT_FOUND ? null : Field.decodeEntry(bytes, (int) entry);
    }

    public boolean hasReferences() {
        for (int index = 0, offset = getBodyStart(); index < getFieldCount(); offset += getEntryBytes(index++)) {
            if (bytes.get(offset + Field.getStringBytes(Field.decodeLength(bytes, offset)))
                    == Field.Kind.REFERENCE.code) {
                return true;
            }
        }
        return false;
    }

    public List<Field> listFields() {
        return Field.decodeEntries(bytes, getBodyStart(), getBodyEnd());
    }

    /** Returns whether the fragments that were appended to the stored row exceed a small row's content, or about half of a page's. */
    public boolean isRewriteDue() {
        return bytes.getInt(DELTA_BYTES_OFFSET) > Math.min(getBodyEnd(), (getBodyEnd() + SMALL_ROW_BYTES) / 2);
    }

    /** Returns the change that replaces the stored row of {@code key} by this record, which then has no appended fragments. */
    public RowChange createRewrite(byte[] key) {
        bytes.putInt(DELTA_BYTES_OFFSET, 0);
        return RowChange.createChange(key, encodeRow());
    }

    /** Returns the row as one fragment. Replicas that have applied the same writes get the same bytes. */
    public byte[] encodeRow() {
        int headerBytes = getBodyStart() - HEADER_OFFSET;
        ByteBuffer output = ByteBuffer.allocate(FieldRows.getFragmentBytes(headerBytes, getBodyBytes()));
        RowNumbers.writeNumber(output, headerBytes);
        output.put(output.position(), bytes, HEADER_OFFSET, headerBytes).position(output.position() + headerBytes);
        RowNumbers.writeNumber(output, getBodyBytes());
        output.put(output.position(), bytes, getBodyStart(), getBodyBytes());
        return output.array();
    }

    /** Changes the record in place. */
    public void applyFragments(byte[] fragments) {
        applyFragments(fragments, fragments.length);
    }

    private void applyFragments(byte[] fragments, int endOffset) {
        bytes.limit(bytes.capacity());
        for (int offset = 0; offset < endOffset; ) {
            Fragment fragment = Fragment.parseFragment(fragments, offset);
            boolean hasFirstFields = getFieldCount() == 0 && fragment.bodyEnd() > fragment.bodyStart();
            if (!hasFirstFields && getBodyEnd() > HEADER_OFFSET) {
                addDeltaBytes(FRAGMENT_COST_BYTES + fragment.bodyEnd() - offset);
            }
            int headerBytes = fragment.headerEnd() - fragment.headerStart();
            replaceBytes(HEADER_OFFSET, getBodyStart() - HEADER_OFFSET, fragments, fragment.headerStart(), headerBytes);
            bytes.putInt(BODY_START_OFFSET, HEADER_OFFSET + headerBytes);
            applyEntries(fragments, fragment.bodyStart(), fragment.bodyEnd());
            offset = fragment.bodyEnd();
        }
        bytes.limit(getDirectoryOffset(getFieldCount()));
    }

    private void applyEntries(byte[] source, int startOffset, int endOffset) {
        // The fields that this fragment adds have distinct names, so only the earlier ones are searched.
        int earlierCount = getFieldCount();
        int offset = startOffset;
        // Consecutive new fields are added together, because each addition moves the directory.
        int addedOffset = startOffset;
        while (offset < endOffset) {
            int nameLength = parseLength(source, offset);
            int nameStart = offset + Field.getStringHeaderBytes(nameLength);
            int valueOffset = nameStart + nameLength + Field.CRLF_BYTES;
            boolean isDeletion = source[valueOffset] == Field.Kind.DELETION.code;
            if (earlierCount == 0 && !isDeletion) {
                break;
            }
            int entryBytes = valueOffset + Field.getStringBytes(parseLength(source, valueOffset)) - offset;
            int fingerprint = computeFingerprint(source, nameStart, nameLength);
            long entry = findEntry(source, nameStart, nameLength, fingerprint, earlierCount);
            int index = (int) (entry >>> Integer.SIZE);
            if (entry != NOT_FOUND || isDeletion) {
                addEntries(source, addedOffset, offset);
                addedOffset = offset + entryBytes;
            }
            if (entry != NOT_FOUND && source[valueOffset] != Field.Kind.SPLICE.code) {
                // A small entry that replaces a large one leaves more garbage than its own size.
                addDeltaBytes(Math.max(0, getEntryBytes(index) - entryBytes));
            }
            if (entry != NOT_FOUND && isDeletion) {
                replaceBytes((int) entry, getEntryBytes(index), source, offset, 0);
                removeDirectoryEntry(index);
                earlierCount--;
            } else if (entry != NOT_FOUND && source[valueOffset] == Field.Kind.SPLICE.code) {
                int nameBytes = valueOffset - offset;
                putDirectoryEntry(
                        index, fingerprint, nameBytes + spliceValue((int) entry + nameBytes, source, valueOffset));
            } else if (entry != NOT_FOUND) {
                replaceBytes((int) entry, getEntryBytes(index), source, offset, entryBytes);
                putDirectoryEntry(index, fingerprint, entryBytes);
            }
            offset += entryBytes;
        }
        addEntries(source, addedOffset, endOffset);
    }

    private void addDeltaBytes(int byteCount) {
        bytes.putInt(DELTA_BYTES_OFFSET, bytes.getInt(DELTA_BYTES_OFFSET) + byteCount);
    }

    /** Changes the value at {@code valueOffset} by the {@link Field.Kind#SPLICE} in {@code source}, and returns its encoded size. */
    private int spliceValue(int valueOffset, byte[] source, int spliceOffset) {
        int spliceLength = parseLength(source, spliceOffset);
        ByteBuffer splice =
                ByteBuffer.wrap(source, spliceOffset + Field.getStringHeaderBytes(spliceLength), spliceLength);
        int prefixBytes = RowNumbers.readInt(splice);
        int keptBytes = prefixBytes + RowNumbers.readInt(splice);
        int oldLength = Field.decodeLength(bytes, valueOffset);
        int newLength = keptBytes + splice.remaining();
        int oldHeaderBytes = Field.getStringHeaderBytes(oldLength);
        replaceBytes(
                valueOffset + oldHeaderBytes + prefixBytes,
                oldLength - keptBytes,
                source,
                splice.position(),
                splice.remaining());
        if (newLength != oldLength) {
            byte[] header = new byte[Field.getStringHeaderBytes(newLength)];
            Field.encodeStringHeader(header, 0, Field.Kind.VALUE, newLength);
            replaceBytes(valueOffset, oldHeaderBytes, header, 0, header.length);
        }
        return Field.getStringBytes(newLength);
    }

    /** Adds fields that the record lacks, with one copy. */
    private void addEntries(byte[] source, int startOffset, int endOffset) {
        if (startOffset == endOffset) {
            return;
        }
        replaceBytes(getBodyEnd(), 0, source, startOffset, endOffset - startOffset);
        int fieldCount = getFieldCount();
        for (int offset = startOffset; offset < endOffset; fieldCount++) {
            int nameLength = parseLength(source, offset);
            int nameStart = offset + Field.getStringHeaderBytes(nameLength);
            int valueOffset = nameStart + nameLength + Field.CRLF_BYTES;
            int entryBytes = valueOffset + Field.getStringBytes(parseLength(source, valueOffset)) - offset;
            putDirectoryEntry(fieldCount, computeFingerprint(source, nameStart, nameLength), entryBytes);
            offset += entryBytes;
        }
        bytes.putInt(FIELD_COUNT_OFFSET, fieldCount);
    }

    /** Searches the first {@code entryCount} entries. Returns the index in the high half and the offset in the low half. */
    private long findEntry(byte[] source, int nameStart, int nameLength, int fingerprint, int entryCount) {
        int directoryOffset = getBodyEnd();
        int offset = getBodyStart();
        for (int index = 0; index < entryCount; index++) {
            int element = bytes.getInt(directoryOffset + index * Integer.BYTES);
            if ((element & ~LENGTH_MASK) == fingerprint && hasName(offset, source, nameStart, nameLength)) {
                return (long) index << Integer.SIZE | offset;
            }
            offset += element & LENGTH_MASK;
        }
        return NOT_FOUND;
    }

    private boolean hasName(int entryOffset, byte[] source, int nameStart, int nameLength) {
        if (Field.decodeLength(bytes, entryOffset) != nameLength) {
            return false;
        }
        int offset = entryOffset + Field.getStringHeaderBytes(nameLength);
        for (int i = 0; i < nameLength; i++) {
            if (bytes.get(offset + i) != source[nameStart + i]) {
                return false;
            }
        }
        return true;
    }

    /** Replaces bytes of the header or the body, and moves the rest of the record. */
    private void replaceBytes(int offset, int oldLength, byte[] source, int sourceOffset, int newLength) {
        if (newLength != oldLength) {
            int movedBytes = getDirectoryOffset(getFieldCount()) - offset - oldLength;
            bytes.put(offset + newLength, bytes, offset + oldLength, movedBytes);
            bytes.putInt(BODY_END_OFFSET, getBodyEnd() + newLength - oldLength);
        }
        bytes.put(offset, source, sourceOffset, newLength);
    }

    private void putDirectoryEntry(int index, int fingerprint, int entryBytes) {
        if (entryBytes > LENGTH_MASK) {
            throw new IllegalArgumentException("entryBytes=" + entryBytes + " exceeds the limit of " + LENGTH_MASK);
        }
        bytes.putInt(getDirectoryOffset(index), fingerprint | entryBytes);
    }

    private void removeDirectoryEntry(int index) {
        int fieldCount = getFieldCount() - 1;
        bytes.put(
                getDirectoryOffset(index), bytes, getDirectoryOffset(index + 1), (fieldCount - index) * Integer.BYTES);
        bytes.putInt(FIELD_COUNT_OFFSET, fieldCount);
    }

    private int getBodyEnd() {
        return bytes.getInt(BODY_END_OFFSET);
    }

    private int getDirectoryOffset(int index) {
        return getBodyEnd() + index * Integer.BYTES;
    }

    private int getEntryBytes(int index) {
        return bytes.getInt(getDirectoryOffset(index)) & LENGTH_MASK;
    }

    private static int countEntries(byte[] fragments, int endOffset) {
        int stringCount = 0;
        for (int offset = 0; offset < endOffset; ) {
            Fragment fragment = Fragment.parseFragment(fragments, offset);
            for (offset = fragment.bodyStart(); offset < fragment.bodyEnd(); stringCount++) {
                offset += Field.getStringBytes(parseLength(fragments, offset));
            }
        }
        return stringCount / 2;
    }

    private static int computeFingerprint(byte[] source, int nameStart, int nameLength) {
        return (int) RowKey.computeHash(source, nameStart, nameStart + nameLength) & ~LENGTH_MASK;
    }

    private static int parseLength(byte[] source, int stringOffset) {
        int length = 0;
        for (int offset = stringOffset + 1; source[offset] != '\r'; offset++) {
            length = length * 10 + source[offset] - '0';
        }
        return length;
    }
}
