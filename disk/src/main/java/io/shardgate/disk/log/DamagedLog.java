package io.shardgate.disk.log;

import io.shardgate.core.disk.CorruptionException;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;

/** Reads what remains of a log that a start refuses, and changes no file. */
public final class DamagedLog {
    private DamagedLog() {}

    /** Visits each entry with a valid checksum and its index, in the order of their appends. Those include truncated entries. */
    public static void visitEntries(Path directory, ObjLongConsumer<LogEntry> visitor) throws IOException {
        SegmentIo io = new InspectionIo();
        List<Segment> segments = LogRecovery.readHeaders(io, LogRange.listSegmentPaths(directory), new ArrayList<>());
        try {
            if (!segments.isEmpty()) {
                new BlockBackups(io, directory).restoreBlocks(segments);
            }
        } catch (CorruptionException _) {
            // The records outside the last block are still readable.
        }
        for (Segment segment : segments) {
            try (SegmentReader reader = new SegmentReader(io, segment.path(), SegmentScan.BUFFER_BYTES)) {
                long offset = reader.findSalt(segment.salt(), Segment.FIRST_RECORD_OFFSET);
                while (offset >= 0) {
                    LogRecord record = reader.readRecord(segment.salt(), offset);
                    if (record != null && record.kind() == LogRecord.Kind.ENTRY) {
                        visitor.accept(new LogEntry(record.term(), record.payload()), record.index());
                    }
                    long skippedBytes =
                            record == null ? Long.BYTES : LogRecord.getEncodedBytes(record.payload().length);
                    offset = reader.findSalt(segment.salt(), offset + skippedBytes);
                }
            }
        }
    }
}
