package io.shardgate.core.row;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The stored form of heads and pages. A row is one or more <em>fragments</em>, each a header and a body of {@link Field}
 * entries, both after their length. A fragment replaces the header, and sets or deletes the fields that it names. So a write
 * appends a fragment, which no replica needs the row for.
 *
 * <p>The deletions of a fragment precede its other entries, and those have distinct names.
 */
public final class FieldRows {
    private FieldRows() {}

    /** The offsets of one fragment's parts in its row. */
    public record Fragment(int headerStart, int headerEnd, int bodyStart, int bodyEnd) {
        public static Fragment parseFragment(byte[] row, int offset) {
            ByteBuffer input = ByteBuffer.wrap(row).position(offset);
            int headerBytes = RowNumbers.readInt(input);
            int headerStart = input.position();
            int bodyBytes = RowNumbers.readInt(input.position(headerStart + headerBytes));
            return new Fragment(headerStart, headerStart + headerBytes, input.position(), input.position() + bodyBytes);
        }
    }

    public static List<Fragment> listFragments(byte[] row) {
        List<Fragment> fragments = new ArrayList<>();
        for (int offset = 0; offset < row.length; offset = fragments.getLast().bodyEnd()) {
            fragments.add(Fragment.parseFragment(row, offset));
        }
        return fragments;
    }

    public static byte[] encodeFragment(byte[] header, List<Field> fields) {
        int bodyBytes = computeBodyBytes(fields);
        byte[] row = new byte[getFragmentBytes(header.length, bodyBytes)];
        writeFragment(ByteBuffer.wrap(row), header, fields, bodyBytes);
        return row;
    }

    /**
     * Returns a whole row as a write logs it. The first fragment has the fields that the write only carries over from other
     * rows, and the second has its changes, so that a reader of the log can distinguish them.
     */
    public static byte[] encodeRow(
            byte[] carriedHeader, List<Field> carriedFields, byte[] header, List<Field> changedFields) {
        int carriedBytes = computeBodyBytes(carriedFields);
        int changedBytes = computeBodyBytes(changedFields);
        ByteBuffer output = ByteBuffer.allocate(
                getFragmentBytes(carriedHeader.length, carriedBytes) + getFragmentBytes(header.length, changedBytes));
        writeFragment(output, carriedHeader, carriedFields, carriedBytes);
        writeFragment(output, header, changedFields, changedBytes);
        return output.array();
    }

    public static int computeBodyBytes(List<Field> fields) {
        int byteCount = 0;
        for (int i = 0; i < fields.size(); i++) {
            byteCount += fields.get(i).getEncodedBytes();
        }
        return byteCount;
    }

    static int getFragmentBytes(int headerBytes, int bodyBytes) {
        return RowNumbers.getEncodedLength(headerBytes)
                + headerBytes
                + RowNumbers.getEncodedLength(bodyBytes)
                + bodyBytes;
    }

    private static void writeFragment(ByteBuffer output, byte[] header, List<Field> fields, int bodyBytes) {
        RowNumbers.writeNumber(output, header.length);
        RowNumbers.writeNumber(output.put(header), bodyBytes);
        int offset = output.arrayOffset() + output.position();
        for (int i = 0; i < fields.size(); i++) {
            offset = fields.get(i).encodeEntry(output.array(), offset);
        }
        output.position(output.position() + bodyBytes);
    }
}
