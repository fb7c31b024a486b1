package io.shardgate.disk.log;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.disk.CorruptionException;
import io.shardgate.core.disk.LogStore;
import io.shardgate.core.file.DurableFiles;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.disk.file.CloseGuard;
import io.shardgate.disk.file.DirectIo;
import io.shardgate.disk.file.FileDeleter;
import io.shardgate.disk.file.FileTask;
import io.shardgate.disk.log.LogIndex.Extent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The log, in segment files. After a failed write or sync the content of the file is unknown, and a repeated sync may
 * falsely succeed, so every later change fails too.
 */
public final class SegmentedLog implements LogStore, AutoCloseable {
    private static final int MAX_READ_BUFFER_BYTES = 1 << 20;
    private static final int MAX_BATCH_BYTES = Segment.MAX_END_OFFSET - Segment.FIRST_RECORD_OFFSET;
    private static final byte[] EMPTY_PAYLOAD = new byte[0];

    private final Path directory;
    private final SegmentIo io;
    private final SegmentPool pool;
    private final LogIndex logIndex = new LogIndex();
    private final SegmentWriter writer;
    private final CloseGuard guard = new CloseGuard("log");
    private @Nullable Exception writeFailure;
    private boolean isRotationRequested;

    /** Absent if an earlier process began the current segment, or that has a truncation or a reset. */
    private @Nullable SegmentSummary summary;

    SegmentedLog(Path directory, FileDeleter deleter, SegmentIo io, SegmentSizes sizes) throws IOException {
        this.directory = directory;
        this.io = io;
        pool = new SegmentPool(io, directory, deleter, sizes);
        writer = LogRecovery.recoverLog(io, pool, logIndex, sizes.scannedBytes());
        requestSpareIfDue();
    }

    /** {@code progressListener} runs, on any thread, for each segment that recovery or a read opens. */
    public static SegmentedLog openLog(
            Path directory, FileDeleter deleter, SegmentSizes sizes, Runnable progressListener) throws IOException {
        DurableFiles.createDirectories(directory);
        SegmentIo io = SegmentIo.createForDirectory(directory);
        io.setOpenListener(progressListener);
        return new SegmentedLog(directory, deleter, io, sizes);
    }

    @Override
    public long getFirstIndex() {
        return logIndex.getFirstIndex();
    }

    @Override
    public long getLastIndex() {
        return logIndex.getLastIndex();
    }

    @Override
    public void appendEntries(List<LogEntry> entries) {
        if (entries.isEmpty()) {
            return;
        }
        long batchBytes = 0;
        for (LogEntry entry : entries) {
            batchBytes += LogRecord.getEncodedBytes(entry.payload().length);
        }
        if (batchBytes > MAX_BATCH_BYTES) {
            throw new IllegalArgumentException("batchBytes=" + batchBytes + " must be at most " + MAX_BATCH_BYTES);
        }
        List<Extent> extents = new ArrayList<>(2);
        writeBatch(batchBytes, () -> addEntries(entries, extents));
        extents.forEach(logIndex::addExtent);
        if (summary != null) {
            extents.forEach(summary::addExtent);
        }
    }

    @Override
    public void truncateAfter(long index) {
        if (index < getFirstIndex() - 1) {
            throw new IllegalArgumentException(
                    "cannot truncate after index=" + index + ": firstIndex=" + getFirstIndex());
        }
        if (index < getLastIndex()) {
            removeEntries(LogRecord.Kind.TRUNCATE, index + 1);
        }
    }

    @Override
    public void resetLog(long nextIndex) {
        if (nextIndex < 1) {
            throw new IllegalArgumentException("nextIndex=" + nextIndex + " must be at least 1");
        }
        removeEntries(LogRecord.Kind.RESET, nextIndex);
        pool.releaseSegmentsBefore(writer.getSegment().number());
    }

    @Override
    public void discardBefore(long index) {
        pool.releaseSegmentsBefore(logIndex.discardSegmentsBefore(index));
    }

    @Override
    public void rotateFiles() {
        isRotationRequested = true;
        pool.retireFiles();
        requestSpareIfDue();
    }

    @Override
    public void raiseFormatLevel(int formatLevel) {
        if (formatLevel >= FormatLevels.SINGLE_WRITE_LOG_SYNCS && !writer.usesSingleWrites()) {
            changeFiles(() -> {
                pool.provideSpace(BlockBackups.getMaxFileBytes());
                writer.enableSingleWrites();
            });
        }
    }

    @Override
    public void reclaimSpace() {
        try {
            pool.reclaimSpace();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot delete segments of log=" + directory + ": " + e, e);
        }
    }

    @Override
    public long measureBytes(long fromIndex, long toIndex) {
        return logIndex.measureBytes(fromIndex, toIndex);
    }

    @Override
    public List<LogEntry> readEntries(long firstIndex, int maxBytes) {
        guard.beginCall();
        try {
            ReadOperation operation = new ReadOperation(firstIndex, maxBytes);
            operation.readSegments();
            return operation.entries;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read log=" + directory + " at index=" + firstIndex + ": " + e, e);
        } finally {
            guard.endCall();
        }
    }

    @Override
    public void close() throws IOException {
        if (guard.markClosed()) {
            guard.waitForCalls();
            pool.close();
            writer.close();
        }
    }

    private void writeBatch(long batchBytes, FileTask recordAdder) {
        changeFiles(() -> {
            selectSegment(batchBytes);
            if (writer.getEndOffset() + batchBytes > writer.getSegment().capacityBytes()) {
                pool.provideSpace(batchBytes);
            }
            writer.beginBatch(batchBytes);
            recordAdder.runTask();
            writer.syncBatch();
            requestSpareIfDue();
        });
    }

    private void changeFiles(FileTask change) {
        if (writeFailure != null) {
            throw new UncheckedIOException(new IOException(
                    "log=" + directory + " accepts no changes after a failed write: " + writeFailure, writeFailure));
        }
        guard.beginCall();
        try {
            change.runTask();
        } catch (IOException e) {
            writeFailure = e;
            throw new UncheckedIOException("cannot write log=" + directory + ": " + e, e);
        } catch (RuntimeException e) {
            writeFailure = e;
            throw e;
        } finally {
            guard.endCall();
        }
    }

    /**
     * Requests a spare right after the first batch of a segment, so that the last file is almost never one with records,
     * and recovery can replace it. The first segment is never taken for a spare, so an idle node needs no second one.
     */
    private void requestSpareIfDue() {
        Segment segment = writer.getSegment();
        pool.setUsedFraction((double) writer.getEndOffset() / segment.capacityBytes());
        long dueOffset = segment.number() == SegmentPool.FIRST_SEGMENT_NUMBER && !isRotationRequested
                ? segment.capacityBytes() / 4
                : 0;
        if (writer.getEndOffset() > Math.max(dueOffset, Segment.FIRST_RECORD_OFFSET)) {
            pool.requestSpare();
        }
    }

    /**
     * A batch never spans segments. If it does not fit and no spare is ready, the file grows instead of waiting, up to
     * {@link Segment#MAX_END_OFFSET}.
     */
    private void selectSegment(long batchBytes) throws IOException {
        long endOffset = writer.getEndOffset();
        if (endOffset + batchBytes > Segment.MAX_END_OFFSET) {
            pool.requestSpare();
            pool.prepareSpare();
        }
        if (endOffset > Segment.FIRST_RECORD_OFFSET
                && (isRotationRequested
                        || endOffset + batchBytes > writer.getSegment().capacityBytes())) {
            Segment spare = pool.takeSpare(endOffset);
            if (spare != null) {
                pool.setPendingSummary(summary == null ? null : summary.encodeSummary(endOffset));
                summary = new SegmentSummary(writer.getNextRecordNumber());
                writer.switchSegment(spare);
                isRotationRequested = false;
            }
        }
    }

    private void addEntries(List<LogEntry> entries, List<Extent> extents) throws IOException {
        long index = getLastIndex();
        long lastIndex = index + entries.size();
        long extentFirstIndex = index + 1;
        long extentOffset = writer.getEndOffset();
        for (LogEntry entry : entries) {
            writer.addRecord(LogRecord.Kind.ENTRY, ++index, entry.term(), entry.payload());
            if (index == lastIndex || writer.getEndOffset() - extentOffset >= LogIndex.EXTENT_BYTES) {
                extents.add(new Extent(writer.getSegment(), extentOffset, extentFirstIndex, index));
                extentFirstIndex = index + 1;
                extentOffset = writer.getEndOffset();
            }
        }
    }

    private void removeEntries(LogRecord.Kind kind, long nextIndex) {
        writeBatch(LogRecord.HEADER_BYTES, () -> writer.addRecord(kind, nextIndex, 0, EMPTY_PAYLOAD));
        logIndex.removeEntries(kind, nextIndex);
        summary = null;
    }

    /** One call of {@link #readEntries}. It ends early if entries are removed meanwhile, so it never mixes two histories. */
    private final class ReadOperation {
        private final List<LogEntry> entries = new ArrayList<>();
        private final long removalCount = logIndex.getRemovalCount();

        /** Later entries may have been written after the reader buffered their block. */
        private final long lastIndex = logIndex.getLastIndex();

        /** Read after {@link #lastIndex}, so each entry up to that is in these bytes or in its segment. */
        private final BlockBackups.@Nullable Backup unwrittenBytes = writer.findUnwrittenBytes();

        private long nextIndex;
        private long remainingBytes;

        ReadOperation(long firstIndex, int maxBytes) {
            nextIndex = firstIndex;
            remainingBytes = Math.max(maxBytes, 1);
        }

        void readSegments() throws IOException {
            for (Extent extent; (extent = findNextExtent()) != null; ) {
                try {
                    readSegment(extent);
                } catch (CorruptionException | NoSuchFileException e) {
                    if (pool.isReleased(extent.segment())) {
                        return;
                    }
                    throw e;
                }
            }
        }

        private @Nullable Extent findNextExtent() {
            return remainingBytes > 0 && nextIndex <= lastIndex ? logIndex.findExtent(nextIndex, removalCount) : null;
        }

        private void readSegment(Extent firstExtent) throws IOException {
            Segment segment = firstExtent.segment();
            long bufferBytes =
                    Math.min(DirectIo.alignUp(remainingBytes + LogIndex.EXTENT_BYTES), MAX_READ_BUFFER_BYTES);
            try (SegmentReader reader = new SegmentReader(io, segment.path(), (int) bufferBytes)) {
                if (unwrittenBytes != null && unwrittenBytes.salt() == segment.salt()) {
                    reader.setOverlay(unwrittenBytes);
                }
                Extent extent = firstExtent;
                while (extent != null && extent.segment().number() == segment.number()) {
                    readExtent(reader, extent);
                    extent = findNextExtent();
                }
            }
        }

        private void readExtent(SegmentReader reader, Extent extent) throws IOException {
            long offset = extent.offset();
            long endIndex = Math.min(extent.lastIndex(), lastIndex);
            for (long index = extent.firstIndex(); index <= endIndex && remainingBytes > 0; index++) {
                LogRecord record = reader.readRecord(extent.segment().salt(), offset);
                if (record == null || record.kind() != LogRecord.Kind.ENTRY || record.index() != index) {
                    throw new CorruptionException("segment=" + extent.segment().path()
                            + " has no valid record for index=" + index + " at offset=" + offset);
                }
                long encodedBytes = LogRecord.getEncodedBytes(record.payload().length);
                if (index == nextIndex) {
                    entries.add(new LogEntry(record.term(), record.payload()));
                    remainingBytes -= encodedBytes;
                    nextIndex++;
                }
                offset += encodedBytes;
            }
        }
    }
}
