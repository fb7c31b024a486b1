package io.shardgate.disk.file;

import io.shardgate.core.file.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** A locked data directory. A storage node's live files are in one subdirectory, so one rename removes them. */
public final class DataDirectory implements AutoCloseable {
    private static final String LOCK_FILE_NAME = "lock";

    /** Closing any descriptor of a file releases the process's POSIX lock, so a second open must be prevented. */
    private static final Set<Path> LOCKED_ROOTS = ConcurrentHashMap.newKeySet();

    private final Path root;
    private final FileChannel lockChannel;

    private DataDirectory(Path root, FileChannel lockChannel) {
        this.root = root;
        this.lockChannel = lockChannel;
    }

    /** Creates the directory if it is absent, and locks it until {@link #close} or the end of the process. */
    public static DataDirectory lockDirectory(Path directory) throws IOException {
        Path root = DurableFiles.createDirectories(directory).toRealPath();
        if (!LOCKED_ROOTS.add(root)) {
            throw new IOException("dataDirectory=" + root + " is in use by another node in this process");
        }
        FileChannel channel = null;
        try {
            channel =
                    FileChannel.open(root.resolve(LOCK_FILE_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            if (channel.tryLock() == null) {
                throw new IOException("dataDirectory=" + root + " is in use by another process");
            }
            return new DataDirectory(root, channel);
        } catch (IOException e) {
            if (channel != null) {
                channel.close();
            }
            LOCKED_ROOTS.remove(root);
            throw e;
        }
    }

    public Path getRoot() {
        return root;
    }

    /**
     * Without a birth time, the JDK reports 0 or the modification time. The substitute is then the change time of the lock file, which is
     * never written, and which no copy keeps either.
     */
    public long readBirthTimeNanos() throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(root, BasicFileAttributes.class);
        FileTime birthTime = attributes.creationTime();
        if (birthTime.toMillis() == 0 || birthTime.equals(attributes.lastModifiedTime())) {
            birthTime = (FileTime) Files.getAttribute(root.resolve(LOCK_FILE_NAME), "unix:ctime");
        }
        return birthTime.to(TimeUnit.NANOSECONDS);
    }

    public Path getLiveDirectory() {
        return root.resolve("live");
    }

    public Path getTrashDirectory() {
        return root.resolve("trash");
    }

    /**
     * Creates the live and trash directories, and makes the changes durable that an earlier process performed but did
     * not sync. This must precede the deletion of the trash, or a power loss could restore a partly deleted file.
     */
    public void prepareDirectories() throws IOException {
        DurableFiles.createDirectories(getLiveDirectory());
        DurableFiles.syncDirectory(DurableFiles.createDirectories(getTrashDirectory()));
        DurableFiles.syncDirectory(root);
        DurableFiles.syncDirectory(getLiveDirectory());
        for (Path path : DurableFiles.listDirectory(getLiveDirectory())) {
            DurableFiles.syncDirectory(path);
        }
    }

    @Override
    public void close() throws IOException {
        try {
            lockChannel.close();
        } finally {
            LOCKED_ROOTS.remove(root);
        }
    }
}
