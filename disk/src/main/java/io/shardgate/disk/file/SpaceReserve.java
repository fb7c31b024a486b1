package io.shardgate.disk.file;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A preallocated file without content, which keeps space from other programs. It shrinks just before a write that would not
 * fit, and only by the deficit, because a program that has filled the volume would take any surplus. Thread-safe.
 */
public final class SpaceReserve {
    /** The manifest and the options that opening a store, or creating its checkpoint, writes. */
    public static final long STORE_METADATA_BYTES = 64 << 10;

    private static final Logger LOGGER = LoggerFactory.getLogger(SpaceReserve.class);
    private static final boolean IS_SUPPORTED = System.getProperty("os.name").equals("Linux");

    /** Covers directory blocks and the small writes of other threads. */
    private static final long MARGIN_BYTES = 256 << 10;

    /** Only state files and a restart may use this last part. */
    private static final long METADATA_RESERVE_BYTES = 1 << 20;

    /** The writer that caused a release gets this long to use the space. */
    private static final long GROWTH_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Path path;
    private final FileStore fileStore;
    private final long volumeBytes;
    private volatile long sizeBytes;
    private volatile Runnable releaseListener = () -> {};
    private boolean mayBeSparse = true;
    private boolean hasGrowthFailed;
    private long nextGrowthNanos = System.nanoTime();

    /** Adopts the reserve in {@code dataDirectory} if it exists. {@link #resizeReserve} creates it. */
    public SpaceReserve(Path dataDirectory) throws IOException {
        path = dataDirectory.resolve("reserve");
        fileStore = Files.getFileStore(dataDirectory);
        volumeBytes = fileStore.getTotalSpace();
        sizeBytes = path.toFile().length();
    }

    /** {@code listener} runs after each release, on the thread of the write that needed it. */
    public void setReleaseListener(Runnable listener) {
        releaseListener = listener;
    }

    public FileStore getFileStore() {
        return fileStore;
    }

    /** Returns the size that the volume had at the start. */
    public long getVolumeBytes() {
        return volumeBytes;
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    /** Makes {@code byteCount} bytes free for the log or for table files, as far as the reserve allows. */
    public void releaseForData(long byteCount) {
        releaseDeficit(byteCount, METADATA_RESERVE_BYTES);
    }

    /** Like {@link #releaseForData}, but releases nothing and returns false if {@code byteCount} bytes would still not fit. */
    public boolean releaseIfSufficient(long byteCount) throws IOException {
        boolean isSufficient = computeDeficit(byteCount) <= Math.max(0, sizeBytes - METADATA_RESERVE_BYTES);
        if (isSufficient) {
            releaseForData(byteCount);
        }
        return isSufficient;
    }

    /** Like {@link #releaseForData}, but keeps {@code keptBytes}. */
    public void releaseUpTo(long byteCount, long keptBytes) {
        releaseDeficit(byteCount, Math.max(keptBytes, METADATA_RESERVE_BYTES));
    }

    /** Like {@link #releaseForData}, but may use the whole reserve. */
    public void releaseForMetadata(long byteCount) {
        releaseDeficit(byteCount, 0);
    }

    /** Returns by how much {@link #resizeReserve} would extend the reserve if there were space. */
    public long computeMissingBytes(long targetBytes) {
        long currentBytes = sizeBytes;
        return IS_SUPPORTED && currentBytes < targetBytes / 8 * 7 ? targetBytes - currentBytes : 0;
    }

    /** Changes the size toward {@code targetBytes}, unless it is near. Growth leaves {@code minFreeBytes} free. */
    public synchronized void resizeReserve(long targetBytes, long minFreeBytes) throws IOException {
        if (mayBeSparse && IS_SUPPORTED && sizeBytes > 0 && fileStore.getUsableSpace() > sizeBytes + minFreeBytes) {
            // Copying a data directory can replace the blocks with holes.
            mayBeSparse = false;
            boolean _ = FileAllocator.allocateBlocks(path, sizeBytes);
        }
        if (sizeBytes > 2 * targetBytes) {
            truncateFile(targetBytes);
        } else if (computeMissingBytes(targetBytes) > 0 && isGrowthDue(targetBytes, minFreeBytes)) {
            long newSizeBytes = Math.min(targetBytes, sizeBytes + fileStore.getUsableSpace() - minFreeBytes);
            if (newSizeBytes > sizeBytes) {
                boolean _ = path.toFile().createNewFile();
                hasGrowthFailed = !FileAllocator.allocateBlocks(path, newSizeBytes);
                if (hasGrowthFailed) {
                    LOGGER.warn("Cannot extend reserve={} to sizeBytes={}", path, newSizeBytes);
                    nextGrowthNanos = System.nanoTime() + GROWTH_DELAY_NANOS;
                }
                sizeBytes = Files.size(path);
            }
        }
    }

    /** With ample space, growth takes nothing from the writer that caused the last release. */
    private boolean isGrowthDue(long targetBytes, long minFreeBytes) throws IOException {
        return System.nanoTime() - nextGrowthNanos >= 0
                || (!hasGrowthFailed && fileStore.getUsableSpace() > minFreeBytes + 3 * targetBytes);
    }

    /** A failure is only logged, because the caller's write then reports whether it matters. */
    private void releaseDeficit(long byteCount, long minSizeBytes) {
        try {
            if (sizeBytes > minSizeBytes && computeDeficit(byteCount) > 0) {
                synchronized (this) {
                    long releasedBytes = Math.min(computeDeficit(byteCount), sizeBytes - minSizeBytes);
                    truncateFile(sizeBytes - Math.max(0, releasedBytes));
                    releaseListener.run();
                    nextGrowthNanos = System.nanoTime() + GROWTH_DELAY_NANOS;
                }
            }
        } catch (IOException e) {
            LOGGER.warn("Cannot release byteCount={} of reserve={}: {}", byteCount, path, e.toString());
        }
    }

    private long computeDeficit(long byteCount) throws IOException {
        return byteCount + MARGIN_BYTES - fileStore.getUsableSpace();
    }

    /** A journaling file system reuses the freed blocks only after the sync. */
    private void truncateFile(long newSizeBytes) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.getChannel().truncate(newSizeBytes).force(true);
            sizeBytes = file.length();
        }
    }
}
