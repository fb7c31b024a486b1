package io.shardgate.disk.log;

import io.shardgate.core.disk.CorruptionException;
import io.shardgate.disk.file.DirectIo;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Validates the segments of an existing log, rebuilds its index and repairs a torn tail. */
final class LogRecovery {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogRecovery.class);
    private static final int SCAN_THREAD_COUNT = 4;

    private LogRecovery() {}

    /**
     * @param invalidPaths spares without a valid header
     * @param mayLackSuccessor a block copy is of an absent segment, which is lost, or else released; after a power loss, both copies can be that old
     */
    private record ValidLog(
            List<SegmentScan> scans, List<Path> invalidPaths, int nextRecordNumber, boolean mayLackSuccessor) {}

    /** Fills {@code index} and {@code pool}, and returns the writer. No record of a corrupt log is erased. */
    static SegmentWriter recoverLog(SegmentIo io, SegmentPool pool, LogIndex index, long scannedBytes)
            throws IOException {
        ValidLog log = validateLog(io, pool.listSegmentFiles(), index, scannedBytes);
        List<SegmentScan> scans = log.scans();
        if (scans.isEmpty()) {
            return createWriter(io, pool.createFirstSegment(), Segment.FIRST_RECORD_OFFSET, 0, 0);
        }
        SegmentScan tail = scans.get(getTailIndex(scans));
        for (Path path : log.invalidPaths()) {
            LOGGER.warn("replacing spare segment={}, which has no valid header", path);
            pool.deleteSpareFile(path);
        }
        pool.restoreSegments(scans.stream().map(SegmentScan::segment).toList(), hasSpare(scans));

        if (tail.tornEndOffset() > tail.endOffset()) {
            LOGGER.info(
                    "erasing a torn batch: segment={} offset={} lastIndex={}",
                    tail.segment().path(),
                    tail.endOffset(),
                    index.getLastIndex());
        }
        return createWriter(io, tail.segment(), tail.endOffset(), tail.tornEndOffset(), log.nextRecordNumber());
    }

    /** Returns the index that a start would build from the segments at {@code paths}, and changes no file. */
    static LogIndex inspectLog(List<Path> paths) throws IOException {
        LogIndex index = new LogIndex();
        ValidLog log = validateLog(new InspectionIo(), paths, index, Long.MAX_VALUE);
        if (log.mayLackSuccessor()) {
            throw new CorruptionException("the log segments after segment="
                    + log.scans().getLast().segment().path() + " are missing");
        }
        return index;
    }

    /** Fills {@code index}, or throws a CorruptionException. It writes only through {@link SegmentIo#restoreBlock}. */
    private static ValidLog validateLog(SegmentIo io, List<Path> paths, LogIndex index, long scannedBytes)
            throws IOException {
        List<Path> invalidPaths = new ArrayList<>();
        List<Segment> segments = readHeaders(io, paths, invalidPaths);
        for (Segment segment : segments) {
            // A segment gets its name only after its whole capacity is durable.
            long fileBytes = Files.size(segment.path());
            if (fileBytes < segment.capacityBytes()) {
                throw new CorruptionException("segment=" + segment.path() + " is truncated: it has fileBytes="
                        + fileBytes + ", expected at least " + segment.capacityBytes());
            }
        }
        if (!segments.isEmpty()) {
            new BlockBackups(io, segments.getLast().getDirectory()).restoreBlocks(segments);
        }
        List<SegmentScan> scans = scanSegments(io, segments, scannedBytes);
        for (Path path : invalidPaths) {
            if (scans.isEmpty() || !isUnusedSpare(io, path, scans.getLast())) {
                throw new CorruptionException("segment=" + path + " has no valid header");
            }
        }
        int nextRecordNumber = replayScans(scans, getTailIndex(scans), index);
        boolean mayLackSuccessor = !scans.isEmpty()
                && checkLastBatches(
                        scans, new BlockBackups(io, segments.getLast().getDirectory()).readBackups());
        return new ValidLog(scans, invalidPaths, nextRecordNumber, mayLackSuccessor);
    }

    /** The block copies show where two recent batches have ended. Only the later one can be torn. Returns {@link ValidLog#mayLackSuccessor}. */
    private static boolean checkLastBatches(List<SegmentScan> scans, List<BlockBackups.Backup> backups) {
        int knownCount = 0;
        int incompleteCount = 0;
        for (BlockBackups.Backup backup : backups) {
            for (SegmentScan scan : scans) {
                if (scan.segment().salt() == backup.salt()) {
                    knownCount++;
                    incompleteCount += scan.endOffset() < backup.getEndOffset() ? 1 : 0;
                }
            }
        }
        if (incompleteCount > 1) {
            SegmentScan tail = scans.get(getTailIndex(scans));
            throw new CorruptionException(
                    "the records of segment=" + tail.segment().path() + " end at offset=" + tail.endOffset()
                            + ", before the end of a synced batch");
        }
        // No segment follows a spare.
        return knownCount < backups.size() && !hasSpare(scans);
    }

    private static int getTailIndex(List<SegmentScan> scans) {
        return scans.size() - (hasSpare(scans) ? 2 : 1);
    }

    /** The last segment is the spare, unless it is the only one or was written to. */
    private static boolean hasSpare(List<SegmentScan> scans) {
        return scans.size() > 1 && scans.getLast().tornEndOffset() == Segment.FIRST_RECORD_OFFSET;
    }

    private static SegmentWriter createWriter(
            SegmentIo io, Segment segment, long endOffset, long tornEndOffset, int nextRecordNumber)
            throws IOException {
        try (SegmentWriter writer = new SegmentWriter(io, segment, endOffset, nextRecordNumber)) {
            writer.eraseTail(tornEndOffset);
        }
        return new SegmentWriter(io, segment, endOffset, nextRecordNumber);
    }

    /**
     * Returns the segments with a valid header, and adds the other files to {@code invalidPaths}. The headers determine
     * the order, because format 1 wrote file names with the digits of the default locale.
     */
    static List<Segment> readHeaders(SegmentIo io, List<Path> paths, List<Path> invalidPaths) throws IOException {
        List<Segment> segments = new ArrayList<>();
        for (Path path : paths) {
            try (SegmentReader reader = new SegmentReader(io, path, DirectIo.BLOCK_BYTES)) {
                byte[] header = new byte[Segment.HEADER_BYTES];
                segments.add(Segment.decodeHeader(reader.readBytes(0, header) ? header : new byte[0], path));
            } catch (CorruptionException e) {
                invalidPaths.add(path);
            }
        }
        segments.sort(Comparator.comparingLong(Segment::number));
        return segments;
    }

    /**
     * Returns whether {@code path} directly follows a used segment, and does not continue its records. A recycled file
     * still holds older records, so only the record number tells.
     */
    private static boolean isUnusedSpare(SegmentIo io, Path path, SegmentScan previous) throws IOException {
        Integer firstRecordNumber = previous.firstRecordNumber();
        if (firstRecordNumber == null
                || !SegmentPool.hasNumber(path, previous.segment().number() + 1)) {
            return false;
        }
        try (SegmentReader reader = new SegmentReader(io, path, DirectIo.BLOCK_BYTES)) {
            ByteBuffer salt = ByteBuffer.allocate(Long.BYTES);
            LogRecord record = reader.readBytes(Segment.FIRST_RECORD_OFFSET, salt.array())
                    ? reader.readRecord(salt.getLong(), Segment.FIRST_RECORD_OFFSET)
                    : null;
            // Record numbers wrap around, so their difference is compared.
            return record == null || record.number() - (firstRecordNumber + previous.recordCount()) < 0;
        }
    }

    /** Returns the number of the next record. */
    private static int replayScans(List<SegmentScan> scans, int tailPosition, LogIndex index) {
        int nextRecordNumber = 0;
        for (int i = 0; i < scans.size(); i++) {
            SegmentScan scan = scans.get(i);
            Path path = scan.segment().path();
            long expectedNumber = scans.getFirst().segment().number() + i;
            if (scan.segment().number() != expectedNumber) {
                throw new CorruptionException(
                        "segment=" + path + " has number=" + scan.segment().number() + ", expected " + expectedNumber);
            }
            Integer firstRecordNumber = scan.firstRecordNumber();
            boolean isIncomplete = firstRecordNumber == null || scan.tornEndOffset() > scan.endOffset();
            if (i < tailPosition && isIncomplete) {
                throw new CorruptionException("segment=" + path + " has an invalid record at offset=" + scan.endOffset()
                        + ", and a later segment has records");
            }
            if (firstRecordNumber == null) {
                if (i == 0 && expectedNumber != SegmentPool.FIRST_SEGMENT_NUMBER) {
                    throw new CorruptionException("segment=" + path + " starts the log, but has no valid record");
                } else if (i < scans.size() - 1) {
                    throw new CorruptionException("segment=" + path + " has a successor, but no valid record");
                }
                continue;
            }
            if (i > 0 && firstRecordNumber != nextRecordNumber) {
                throw new CorruptionException("segment=" + path + " starts with recordNumber=" + firstRecordNumber
                        + ", expected " + nextRecordNumber + ": the end of the previous segment is damaged");
            }
            scan.indexUpdates().forEach(update -> update.accept(index));
            nextRecordNumber = firstRecordNumber + scan.recordCount();
        }
        return nextRecordNumber;
    }

    /** A segment that is not read here has its checksums verified by each later read of its entries. */
    private static SegmentScan indexSegment(SegmentIo io, Segment segment, @Nullable Segment summaryHolder)
            throws IOException {
        SegmentScan summary = summaryHolder == null ? null : SegmentSummary.readSummary(io, summaryHolder, segment);
        return summary != null ? summary : SegmentScan.scanSegment(io, segment);
    }

    private static List<SegmentScan> scanSegments(SegmentIo io, List<Segment> segments, long scannedBytes)
            throws IOException {
        try (ExecutorService executor = Executors.newFixedThreadPool(SCAN_THREAD_COUNT)) {
            List<Future<SegmentScan>> futures = new ArrayList<>();
            long laterBytes =
                    segments.stream().mapToLong(Segment::capacityBytes).sum();
            for (int i = 0; i < segments.size(); i++) {
                Segment segment = segments.get(i);
                laterBytes -= segment.capacityBytes();
                Segment summaryHolder =
                        laterBytes >= scannedBytes && i + 2 < segments.size() ? segments.get(i + 2) : null;
                futures.add(executor.submit(() -> indexSegment(io, segment, summaryHolder)));
            }
            List<SegmentScan> scans = new ArrayList<>();
            for (Future<SegmentScan> future : futures) {
                scans.add(future.get());
            }
            return scans;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("log recovery was interrupted");
        } catch (ExecutionException e) {
            switch (e.getCause()) {
                case IOException cause -> throw cause;
                case RuntimeException cause -> throw cause;
                case null, default -> throw new IllegalStateException("log recovery failed", e);
            }
        }
    }
}
