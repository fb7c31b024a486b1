package io.shardgate.disk.log;

import io.shardgate.core.disk.CorruptionException;
import io.shardgate.core.file.FileEnvelope;
import io.shardgate.disk.file.DirectIo;
import io.shardgate.disk.log.LogIndex.Extent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The index of a full segment, which spares recovery from reading that segment. It is stored in the header block of the
 * segment after the next, because that block is written and synced anyway. Without a valid one, recovery scans the segment.
 */
final class SegmentSummary {
    /** The position in the header block. */
    static final int OFFSET = 64;

    private static final int ENCODED_BYTES = Segment.FIRST_RECORD_OFFSET - OFFSET;
    private static final int EXTENT_BYTES = 2 * Integer.BYTES;
    private static final FileEnvelope ENVELOPE = new FileEnvelope(0x53474958, 1); // "SGIX"

    private final int firstRecordNumber;
    private final List<Extent> extents = new ArrayList<>();

    SegmentSummary(int firstRecordNumber) {
        this.firstRecordNumber = firstRecordNumber;
    }

    /** Adds entries that directly follow the earlier ones in the segment. */
    void addExtent(Extent extent) {
        extents.add(
                !extents.isEmpty() && extents.getLast().canAbsorb(extent)
                        ? extents.removeLast().absorbExtent(extent)
                        : extent);
    }

    /** Returns null if the segment has no extent, or has grown to more than the header block holds. */
    byte @Nullable [] encodeSummary(long endOffset) {
        if (extents.isEmpty()) {
            return null;
        }
        ByteBuffer content = ByteBuffer.allocate(ENCODED_BYTES - FileEnvelope.OVERHEAD_BYTES)
                .putLong(extents.getFirst().segment().salt())
                .putLong(extents.getFirst().firstIndex())
                .putInt(firstRecordNumber)
                .putInt((int) endOffset)
                .putInt(extents.size());
        if (extents.size() * EXTENT_BYTES > content.remaining()) {
            return null;
        }
        for (Extent extent : extents) {
            content.putInt((int) extent.offset()).putInt((int) (extent.lastIndex() + 1 - extent.firstIndex()));
        }
        return ENVELOPE.encodeContent(content.array());
    }

    /** Returns what a scan of an intact {@code segment} would, or null if {@code holder} has no valid summary of it. */
    static @Nullable SegmentScan readSummary(SegmentIo io, Segment holder, Segment segment) throws IOException {
        ByteBuffer content;
        try (SegmentReader reader = new SegmentReader(io, holder.path(), DirectIo.BLOCK_BYTES)) {
            byte[] encoded = new byte[ENCODED_BYTES];
            content = ByteBuffer.wrap(
                    ENVELOPE.decodeContent(reader.readBytes(OFFSET, encoded) ? encoded : new byte[0], holder.path()));
        } catch (CorruptionException e) {
            return null;
        }
        if (content.getLong() != segment.salt()) {
            return null;
        }
        long firstIndex = content.getLong();
        int firstRecordNumber = content.getInt();
        int endOffset = content.getInt();
        int extentCount = content.getInt();
        List<Consumer<LogIndex>> updates = new ArrayList<>();
        long nextIndex = firstIndex;
        for (int i = 0; i < extentCount; i++) {
            Extent extent = new Extent(segment, content.getInt(), nextIndex, nextIndex + content.getInt() - 1);
            updates.add(index -> index.addExtent(extent));
            nextIndex = extent.lastIndex() + 1;
        }
        return new SegmentScan(
                segment, firstRecordNumber, (int) (nextIndex - firstIndex), updates, endOffset, endOffset);
    }
}
