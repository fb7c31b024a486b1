package io.shardgate.disk.file;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.file.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Deletes files in the background at a limited rate. A file system that is mounted with {@code discard} trims all
 * blocks freed since its last journal commit at once, which delays the syncs of the log.
 */
public final class FileDeleter implements AutoCloseable {
    public static final int STEP_BYTES = 1 << 20;
    public static final long BYTES_PER_SECOND = 160L << 20;

    private static final Duration STEP_PAUSE =
            Duration.ofSeconds(1).multipliedBy(STEP_BYTES).dividedBy(BYTES_PER_SECOND);

    /** Enough to open the stores and to prepare a log segment. */
    private static final long START_UP_FREE_BYTES = 64 << 20;

    private static final Duration FREE_SPACE_TIMEOUT = Duration.ofSeconds(10);

    private final Path trashDirectory;
    private final SpaceReserve reserve;
    private final BackgroundThread thread = new BackgroundThread("file-deleter", this::deleteTrash);

    /** Trash that must stay whole, because a power loss could still undo its rename. */
    private final Set<Path> unsyncedPaths = ConcurrentHashMap.newKeySet();

    private long unsyncedFreedBytes;

    /** Resumes the deletion of the content of {@code trashDirectory}. */
    public FileDeleter(Path trashDirectory) throws IOException {
        this(
                trashDirectory,
                new SpaceReserve(DurableFiles.createDirectories(
                        requireNonNull(trashDirectory.toAbsolutePath().getParent()))));
    }

    /** Uses {@code reserve} instead of one beside {@code trashDirectory}. */
    public FileDeleter(Path trashDirectory, SpaceReserve reserve) throws IOException {
        this.trashDirectory = DurableFiles.createDirectories(trashDirectory);
        this.reserve = reserve;
        if (!DurableFiles.listDirectory(trashDirectory).isEmpty()) {
            thread.requestRun();
        }
    }

    /** Returns the reserve, which frees space at once. */
    public SpaceReserve getReserve() {
        return reserve;
    }

    /** Removes a file or directory from its parent, atomically and durably. Its space is freed later. */
    public void deleteDurably(Path path) throws IOException {
        Path trashPath = createTrashPath();
        unsyncedPaths.add(trashPath);
        DurableFiles.renameFile(path, trashPath);
        unsyncedPaths.remove(trashPath);
        thread.requestRun();
    }

    /** Removes a file or directory, if it exists. A crash may restore it with part of its content. */
    public void deleteIfExists(Path path) throws IOException {
        if (DurableFiles.isPresent(path)) {
            Files.move(path, createTrashPath(), StandardCopyOption.ATOMIC_MOVE);
            thread.requestRun();
        }
    }

    /** Waits, for a limited time, until the volume has the space that a start needs or the trash is empty. */
    public void waitForFreeSpace() throws IOException {
        long deadlineNanos = System.nanoTime() + FREE_SPACE_TIMEOUT.toNanos();
        while (trashDirectory.toFile().getUsableSpace() < START_UP_FREE_BYTES
                && !DurableFiles.listDirectory(trashDirectory).isEmpty()
                && System.nanoTime() - deadlineNanos < 0) {
            thread.pauseThread(STEP_PAUSE);
        }
    }

    @Override
    public void close() {
        thread.close();
    }

    private Path createTrashPath() {
        return trashDirectory.resolve(UUID.randomUUID().toString());
    }

    private void deleteTrash() throws IOException {
        deleteChildren(trashDirectory);
    }

    /** Throws the last failure, after it has deleted all that it can. */
    private void deleteChildren(Path directory) throws IOException {
        IOException failure = null;
        for (Path path : DurableFiles.listDirectory(directory)) {
            try {
                if (!unsyncedPaths.contains(path) && !thread.isClosed()) {
                    deletePath(path);
                }
            } catch (IOException e) {
                failure = e;
            }
        }
        if (failure != null) {
            throw failure;
        }
    }

    private void deletePath(Path path) throws IOException {
        BasicFileAttributes attributes =
                Files.readAttributes(path, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
        if (attributes.isDirectory()) {
            deleteChildren(path);
        } else if (attributes.isRegularFile() && isLastLink(path)) {
            truncateInSteps(path);
        }
        if (!thread.isClosed()) {
            Files.deleteIfExists(path);
        }
    }

    /** A checkpoint shares its files with a store through hard links. Those files must not be truncated. */
    private static boolean isLastLink(Path path) throws IOException {
        return (int) Files.getAttribute(path, "unix:nlink") == 1;
    }

    private void truncateInSteps(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
            long size = channel.size();
            while (unsyncedFreedBytes + size >= STEP_BYTES && !thread.isClosed()) {
                size -= STEP_BYTES - unsyncedFreedBytes;
                unsyncedFreedBytes = 0;
                channel.truncate(size).force(true);
                thread.pauseThread(STEP_PAUSE);
            }
            unsyncedFreedBytes += size;
        }
    }
}
