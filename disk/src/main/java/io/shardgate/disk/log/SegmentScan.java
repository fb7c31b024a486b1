package io.shardgate.disk.log;

import io.shardgate.core.disk.CorruptionException;
import io.shardgate.disk.log.LogIndex.Extent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What recovery found in one segment, independently of the others.
 *
 * @param firstRecordNumber null if the segment has no valid record at its start
 * @param indexUpdates the effects of the valid records, in order
 * @param endOffset the end of the valid records
 * @param tornEndOffset the end of the last record header of a torn batch; {@code endOffset} if there is none
 */
record SegmentScan(
        Segment segment,
        @Nullable Integer firstRecordNumber,
        int recordCount,
        List<Consumer<LogIndex>> indexUpdates,
        long endOffset,
        long tornEndOffset) {
    static final int BUFFER_BYTES = 1 << 20;

    static SegmentScan scanSegment(SegmentIo io, Segment segment) throws IOException {
        try (SegmentReader reader = new SegmentReader(io, segment.path(), BUFFER_BYTES)) {
            return scanRecords(reader, segment);
        }
    }

    private static SegmentScan scanRecords(SegmentReader reader, Segment segment) throws IOException {
        List<Consumer<LogIndex>> updates = new ArrayList<>();
        Integer firstRecordNumber = null;
        int recordCount = 0;
        long offset = Segment.FIRST_RECORD_OFFSET;
        Extent extent = null;
        for (LogRecord record; (record = reader.readRecord(segment.salt(), offset)) != null; recordCount++) {
            if (offset + LogRecord.getEncodedBytes(record.payload().length) > Segment.MAX_END_OFFSET) {
                // Format 1 wrote a part of such a batch before it failed, so the batch was never acknowledged.
                break;
            }
            if (firstRecordNumber == null) {
                firstRecordNumber = record.number();
            } else if (record.number() != firstRecordNumber + recordCount) {
                throw new CorruptionException("segment=" + segment.path() + " has recordNumber=" + record.number()
                        + " at offset=" + offset + ", expected " + (firstRecordNumber + recordCount));
            }
            LogRecord.Kind kind = record.kind();
            long index = record.index();
            if (extent != null && (kind != LogRecord.Kind.ENTRY || offset - extent.offset() >= LogIndex.EXTENT_BYTES)) {
                updates.add(createUpdate(extent));
                extent = null;
            }
            if (kind != LogRecord.Kind.ENTRY) {
                updates.add(logIndex -> logIndex.removeEntries(kind, index));
            } else if (extent == null) {
                extent = new Extent(segment, offset, index, index);
            } else {
                extent = new Extent(segment, extent.offset(), extent.firstIndex(), index);
            }
            offset += LogRecord.getEncodedBytes(record.payload().length);
        }
        if (extent != null) {
            updates.add(createUpdate(extent));
        }
        long tornEndOffset = findTornEnd(reader, segment, offset);
        return new SegmentScan(segment, firstRecordNumber, recordCount, updates, offset, tornEndOffset);
    }

    private static Consumer<LogIndex> createUpdate(Extent extent) {
        return logIndex -> logIndex.addExtent(extent);
    }

    /** Searches the rest of the file. A record of a later batch proves that the invalid bytes had been durable. */
    private static long findTornEnd(SegmentReader reader, Segment segment, long endOffset) throws IOException {
        long tornEndOffset = endOffset;
        for (long offset; (offset = reader.findSalt(segment.salt(), tornEndOffset)) >= 0; ) {
            LogRecord record = reader.readRecord(segment.salt(), offset);
            if (record != null && record.batchOffset() > endOffset) {
                throw new CorruptionException("segment=" + segment.path() + " has an invalid record at offset="
                        + endOffset + ", which was synced before the valid record at offset=" + offset);
            }
            tornEndOffset = offset + Long.BYTES;
        }
        return tornEndOffset;
    }
}
