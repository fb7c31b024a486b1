package io.shardgate.commands.keyspace;

import io.shardgate.core.row.Field;
import io.shardgate.core.row.FieldRecord;
import io.shardgate.core.row.RowNumbers;
import io.shardgate.core.row.RowReader;
import io.shardgate.core.row.RowTables;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Checks the invariant of the {@link PageDirectory} in stored rows. */
public final class DirectoryAudit {
    private DirectoryAudit() {}

    /** Returns how the summary of the page at {@code pageKey} differs from that page, which may be absent. */
    public static Optional<String> findDifference(RowReader rows, byte[] pageKey) {
        ByteBuffer key = ByteBuffer.wrap(pageKey).position(RowReader.SCAN_PREFIX_BYTES + Integer.BYTES);
        long _ = RowNumbers.readNumber(key);
        byte[] directoryPrefix = Arrays.copyOf(pageKey, key.position());
        directoryPrefix[0] = RowTables.DIRECTORIES;
        long node = RowNumbers.readNumber(key);
        byte[] directoryRow = rows.getRow(RowTables.extendKey(directoryPrefix, PageDirectory.getRowIndex(node)));
        Field summary = directoryRow == null
                ? null
                : FieldRecord.foldRow(directoryRow).findField(PageDirectory.createName(node));
        byte[] pageRow = rows.getRow(pageKey);
        if (summary == null
                || (pageRow != null && describesPage(new PageSummary(summary.value()), FieldRecord.foldRow(pageRow)))) {
            return Optional.empty();
        }
        HexFormat hex = HexFormat.of();
        return Optional.of("summary=" + hex.formatHex(summary.value()) + " does not describe the page of key="
                + hex.formatHex(pageKey) + " at sequence=" + rows.getSequence());
    }

    private static boolean describesPage(PageSummary summary, FieldRecord page) {
        return summary.isSplitNode() == HashPages.isMarker(page)
                && summary.estimateSize().fieldCount() == page.getFieldCount()
                && page.listFields().stream().allMatch(field -> describesField(summary, page, field));
    }

    private static boolean describesField(PageSummary summary, FieldRecord page, Field field) {
        Field withValue = summary.findField(field.name(), true, () -> page);
        return hasKind(withValue, field.kind())
                && Arrays.equals(withValue == null ? null : withValue.value(), field.value())
                && hasKind(summary.findField(field.name(), false, () -> page), field.kind());
    }

    private static boolean hasKind(@Nullable Field field, Field.Kind kind) {
        return field != null && field.kind() == kind;
    }
}
