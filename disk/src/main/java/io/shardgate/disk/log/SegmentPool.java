package io.shardgate.disk.log;

import io.shardgate.core.file.DurableFiles;
import io.shardgate.disk.file.BackgroundThread;
import io.shardgate.disk.file.DirectIo;
import io.shardgate.disk.file.FileAllocator;
import io.shardgate.disk.file.FileDeleter;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Creates, recycles and deletes segment files in the background. It keeps one spare segment whose blocks, header and
 * name are already durable, so that the writer changes segments without any file system metadata operation.
 */
final class SegmentPool implements AutoCloseable {
    static final long FIRST_SEGMENT_NUMBER = 1;

    static final String SEGMENT_SUFFIX = ".log";
    private static final String FREE_SUFFIX = ".free";
    private static final int MAX_FREE_FILE_COUNT = 32;
    /** With less free space, files are not kept for reuse, because the stores may need their space. */
    private static final long MIN_RECYCLING_FREE_BYTES = 4L << 30;

    private static final int GROWTH_FACTOR = 4;
    private static final int ZERO_FILL_BYTES = 128 << 10;
    /** A log sync waits for every write before it, so zero-filling leaves the disk idle most of the time. */
    private static final Duration ZERO_FILL_PAUSE = Duration.ofMillis(1);
    /**
     * There is no pause while the spare is less than this many times as full as the current segment. A segment that grows for lack
     * of a spare adds a commit of the file system's journal to each sync.
     */
    private static final double MIN_FILL_LEAD = 1.5;

    /**
     * From this rate of appends, a new segment is only allocated. Each sync then also writes metadata, which costs less than
     * writing every byte twice. See journal/log-format.md.
     */
    private static final long MIN_UNFILLED_BYTES_PER_SECOND = 16 << 20;

    private final SegmentIo io;
    private final Path directory;
    private final FileDeleter deleter;
    private final SegmentSizes sizes;
    private final SecureRandom random = new SecureRandom();
    private final BackgroundThread thread = new BackgroundThread("log-segments", this::updateFiles);

    /** Oldest first, including the spare. */
    private final Deque<Segment> segments = new ConcurrentLinkedDeque<>();

    private final AtomicLong firstRetainedNumber = new AtomicLong();
    private volatile @Nullable Segment spare;
    private volatile boolean isSpareRequested;
    private long deletedRetiredNumber;
    private volatile double usedFraction;
    private long segmentStartNanos;

    /** The rate at which the last full segment was written. */
    private volatile double appendedBytesPerSecond;
    /** The files of this and all earlier segments are not reused. */
    private volatile long lastRetiredNumber;

    private volatile byte @Nullable [] pendingSummary;

    SegmentPool(SegmentIo io, Path directory, FileDeleter deleter, SegmentSizes sizes) {
        this.io = io;
        this.directory = directory;
        this.deleter = deleter;
        this.sizes = sizes;
        this.segmentStartNanos = io.getNanoTime();
    }

    List<Path> listSegmentFiles() throws IOException {
        return listFiles(SEGMENT_SUFFIX);
    }

    static boolean hasNumber(Path path, long number) {
        return path.endsWith(formatName(number, SEGMENT_SUFFIX));
    }

    /** Deletes a spare that recovery cannot use. */
    void deleteSpareFile(Path path) throws IOException {
        deleter.deleteDurably(path);
    }

    Segment createFirstSegment() throws IOException {
        return createSegment(FIRST_SEGMENT_NUMBER, sizes.initialBytes());
    }

    void restoreSegments(List<Segment> existingSegments, boolean isLastSpare) {
        segments.addAll(existingSegments);
        spare = isLastSpare ? existingSegments.getLast() : null;
    }

    /** Starts to prepare a spare segment if there is none. The newest segment must already hold a durable record. */
    void requestSpare() {
        if (spare == null && !isSpareRequested) {
            isSpareRequested = true;
            thread.requestRun();
        }
    }

    /** Reports how much of the current segment is written. */
    void setUsedFraction(double fraction) {
        usedFraction = fraction;
    }

    /** Creates a requested spare segment on the calling thread, or waits for the thread that is creating it. */
    synchronized void prepareSpare() throws IOException {
        if (spare == null && isSpareRequested) {
            Segment newest = segments.getLast();
            // A nearly full volume gets small segments, which leave its space to the stores.
            long limitBytes = DirectIo.alignDown(directory.toFile().getUsableSpace() / 16);
            spare = createSegment(
                    newest.number() + 1,
                    Math.min(
                            Math.min(newest.capacityBytes() * GROWTH_FACTOR, sizes.maxBytes()),
                            Math.max(sizes.initialBytes(), limitBytes)));
        }
    }

    /** Returns the spare segment, or null if it is not ready. The current segment has {@code usedBytes}. */
    @Nullable
    Segment takeSpare(long usedBytes) {
        Segment segment = spare;
        if (segment != null) {
            long nowNanos = io.getNanoTime();
            // The first segments are so small that a short burst fills them.
            appendedBytesPerSecond =
                    usedBytes < sizes.maxBytes() / 2 ? 0 : usedBytes * 1e9 / (nowNanos - segmentStartNanos);
            segmentStartNanos = nowNanos;
            isSpareRequested = false;
            spare = null;
        }
        return segment;
    }

    /** Sets the encoded {@link SegmentSummary} for the header block of the next spare. */
    void setPendingSummary(byte @Nullable [] summary) {
        pendingSummary = summary;
    }

    /** Deletes the released segments and the free files at once. A rename to the trash can fail on a full volume. */
    synchronized void reclaimSpace() throws IOException {
        for (Path path : listFiles(FREE_SUFFIX)) {
            Files.delete(path);
        }
        while (isReleased(segments.getFirst())) {
            Files.deleteIfExists(segments.getFirst().path());
            DurableFiles.syncDirectory(directory);
            segments.removeFirst();
        }
        deleter.waitForFreeSpace();
    }

    /** Bounds the age of the discarded records that reused files retain. */
    void retireFiles() {
        lastRetiredNumber = segments.getLast().number();
        thread.requestRun();
    }

    /** Precedes a write that allocates {@code byteCount} bytes. */
    void provideSpace(long byteCount) {
        deleter.getReserve().releaseForData(byteCount);
    }

    /** Allows the segments with a lower number to be recycled or deleted. */
    void releaseSegmentsBefore(long number) {
        if (firstRetainedNumber.getAndAccumulate(number, Math::max) < number) {
            thread.requestRun();
        }
    }

    boolean isReleased(Segment segment) {
        return segment.number() < firstRetainedNumber.get();
    }

    @Override
    public void close() {
        thread.close();
    }

    private void updateFiles() throws IOException {
        while (!thread.isClosed()) {
            if (isReleased(segments.getFirst())) {
                removeOldestSegment();
            } else if (spare == null && isSpareRequested) {
                prepareSpare();
            } else {
                deleteRetiredFiles();
                return;
            }
        }
    }

    private synchronized void deleteRetiredFiles() throws IOException {
        long retiredNumber = lastRetiredNumber;
        if (retiredNumber == deletedRetiredNumber) {
            return;
        }
        for (Path path : listFiles(FREE_SUFFIX)) {
            if (path.compareTo(getPath(retiredNumber, FREE_SUFFIX)) <= 0) {
                deleter.deleteDurably(path);
            }
        }
        deletedRetiredNumber = retiredNumber;
    }

    /** Each removal is durable before the next, so that a crash cannot leave a gap. */
    private synchronized void removeOldestSegment() throws IOException {
        Segment segment = segments.getFirst();
        if (!isReleased(segment)) {
            return;
        } else if (!DurableFiles.isPresent(segment.path())) {
            DurableFiles.syncDirectory(directory); // An earlier attempt failed after its rename.
        } else if (segment.number() > lastRetiredNumber
                && isRecyclable(segment.path())
                && listFiles(FREE_SUFFIX).size() < computeFreeFileLimit()) {
            DurableFiles.renameFile(segment.path(), getPath(segment.number(), FREE_SUFFIX));
        } else {
            deleter.deleteDurably(segment.path());
        }
        segments.removeFirst();
    }

    private int computeFreeFileLimit() {
        return directory.toFile().getUsableSpace() < MIN_RECYCLING_FREE_BYTES ? 1 : MAX_FREE_FILE_COUNT;
    }

    private boolean isRecyclable(Path path) throws IOException {
        long fileBytes = Files.size(path);
        return fileBytes >= sizes.maxBytes() && fileBytes <= 2 * sizes.maxBytes();
    }

    private Segment createSegment(long number, long newFileBytes) throws IOException {
        List<Path> freeFiles = listFiles(FREE_SUFFIX);
        provideSpace(freeFiles.isEmpty() ? newFileBytes : 0);
        Path path = freeFiles.isEmpty() ? Files.write(directory.resolve("new.tmp"), new byte[0]) : freeFiles.getFirst();
        long capacityBytes = freeFiles.isEmpty() ? newFileBytes : DirectIo.alignDown(Files.size(path));
        Segment segment = new Segment(getPath(number, SEGMENT_SUFFIX), number, createSalt(), capacityBytes);
        try (Arena arena = Arena.ofConfined();
                FileChannel channel = io.openFile(path, StandardOpenOption.WRITE)) {
            ByteBuffer blocks = DirectIo.allocateBuffer(arena, ZERO_FILL_BYTES);
            long fillOffset = channel.size();
            if (fillOffset < capacityBytes
                    && appendedBytesPerSecond >= MIN_UNFILLED_BYTES_PER_SECOND
                    && FileAllocator.allocateBlocks(path, capacityBytes - DirectIo.BLOCK_BYTES)) {
                fillOffset = capacityBytes - DirectIo.BLOCK_BYTES;
            }
            for (long offset = fillOffset; offset < capacityBytes; offset += ZERO_FILL_BYTES) {
                io.writeBlocks(
                        channel, blocks.clear().limit((int) Math.min(ZERO_FILL_BYTES, capacityBytes - offset)), offset);
                if (number != FIRST_SEGMENT_NUMBER && offset >= MIN_FILL_LEAD * usedFraction * capacityBytes) {
                    thread.pauseThread(ZERO_FILL_PAUSE);
                }
            }
            byte[] summary = pendingSummary;
            if (summary != null) {
                blocks.clear().put(SegmentSummary.OFFSET, summary);
            }
            io.writeBlocks(
                    channel, blocks.clear().put(0, segment.encodeHeader()).limit(DirectIo.BLOCK_BYTES), 0);
            io.syncFile(channel);
        }
        DurableFiles.renameFile(path, segment.path());
        segments.addLast(segment);
        return segment;
    }

    /** The lowest bit is set so that zero-filled space never matches. */
    private long createSalt() {
        return random.nextLong() | 1;
    }

    private Path getPath(long number, String suffix) {
        return directory.resolve(formatName(number, suffix));
    }

    private static String formatName(long number, String suffix) {
        return String.format(Locale.ROOT, "%012d", number) + suffix;
    }

    private List<Path> listFiles(String suffix) throws IOException {
        return DurableFiles.listDirectory(directory).stream()
                .filter(path -> path.toString().endsWith(suffix))
                .toList();
    }
}
