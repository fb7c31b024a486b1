package io.shardgate.disk.transfer;

import io.shardgate.core.disk.VolumeSpace;
import io.shardgate.core.file.DurableFiles;
import io.shardgate.core.message.TransferMessage.CheckpointFile;
import io.shardgate.disk.file.FileDeleter;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The directories of the copies that the last process left. A new copy takes its files from them, and verifies them again. */
public final class InterruptedCopies {
    static final String COPY_PREFIX = "copy-";
    private static final String INTERRUPTED_PREFIX = "interrupted-";
    private static final Logger LOGGER = LoggerFactory.getLogger(InterruptedCopies.class);

    /** Allows for the node's recovery and its rejoining. */
    private static final long RETENTION_NANOS = TimeUnit.MINUTES.toNanos(2);

    private final FileDeleter deleter;
    private final long startNanos = System.nanoTime();
    private final List<Path> directories = new ArrayList<>();

    /** Deletes all other content of {@code temporaryDirectory}. */
    public InterruptedCopies(Path temporaryDirectory, FileDeleter deleter) throws IOException {

        this.deleter = deleter;
        VolumeSpace space = new VolumeSpace(
                temporaryDirectory.toFile().getUsableSpace(),
                temporaryDirectory.toFile().getTotalSpace());
        if (!DurableFiles.isPresent(temporaryDirectory) || isSpaceLow(space)) {
            deleter.deleteIfExists(temporaryDirectory);
            return;
        }
        for (Path path : DurableFiles.listDirectory(temporaryDirectory)) {
            String name = path.getFileName().toString();
            if (name.startsWith(COPY_PREFIX) || name.startsWith(INTERRUPTED_PREFIX)) {
                directories.add(Files.move(
                        path,
                        path.resolveSibling(INTERRUPTED_PREFIX + UUID.randomUUID()),
                        StandardCopyOption.ATOMIC_MOVE));
            } else {
                deleter.deleteIfExists(path);
            }
        }
    }

    /**
     * Moves the files with a name and a size of {@code files} into {@code targetDirectory}, syncs them and returns them. It deletes
     * the rest of each directory that had one.
     */
    synchronized Set<CheckpointFile> moveFiles(List<CheckpointFile> files, Path targetDirectory) throws IOException {
        Set<CheckpointFile> movedFiles = new HashSet<>();
        for (Path directory : List.copyOf(directories)) {
            long movedBytes = 0;
            for (CheckpointFile file : files) {
                Path path = directory.resolve(file.name());
                // Only a checksum of the whole file can show that it is not another store's file of the same name.
                if (file.hasChecksum() && path.toFile().length() == file.byteCount() && movedFiles.add(file)) {
                    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
                        channel.force(false);
                    }
                    Files.move(path, targetDirectory.resolve(file.name()), StandardCopyOption.ATOMIC_MOVE);
                    movedBytes += file.byteCount();
                }
            }
            if (movedBytes > 0) {
                LOGGER.info("resuming an interrupted copy with keptBytes={}", movedBytes);
                // A name that a power loss restored would let the deleter truncate the moved file.
                DurableFiles.syncDirectory(directory);
                directories.remove(directory);
                deleter.deleteIfExists(directory);
            }
        }
        return movedFiles;
    }

    /** Deletes the directories once they are old or the volume needs their space. Returns whether any remains. */
    synchronized boolean deleteExpiredDirectories(Supplier<VolumeSpace> volumeSpace) throws IOException {
        while (!directories.isEmpty()
                && (System.nanoTime() - startNanos > RETENTION_NANOS || isSpaceLow(volumeSpace.get()))) {
            deleter.deleteIfExists(directories.removeLast());
        }
        return !directories.isEmpty();
    }

    private static boolean isSpaceLow(VolumeSpace space) {
        return space.freeBytes() < space.getMinFreeBytes() * 3 / 2;
    }
}
