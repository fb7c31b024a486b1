package io.shardgate.core.file;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** File operations that include the directory syncs which make them durable. */
public final class DurableFiles {
    private DurableFiles() {}

    public static void syncDirectory(Path directory) throws IOException {
        syncFile(directory);
    }

    /** An interrupt, which ZooKeeper's shutdown sends to its threads, would fail the sync of a {@link FileChannel}. */
    public static void syncFile(Path path) throws IOException {
        try (AsynchronousFileChannel channel = AsynchronousFileChannel.open(path)) {
            channel.force(true);
        }
    }

    /** Unlike {@link Files#exists}, this throws an I/O error instead of reporting a missing file. */
    public static boolean isPresent(Path path) throws IOException {
        return findAttributes(path, LinkOption.NOFOLLOW_LINKS).isPresent();
    }

    /** Creates {@code directory} and its missing ancestors, and returns it. */
    public static Path createDirectories(Path directory) throws IOException {
        if (findAttributes(directory).filter(BasicFileAttributes::isDirectory).isEmpty()) {
            Path parent = createDirectories(getParent(directory));
            Files.createDirectories(directory);
            syncDirectory(parent);
        }
        return directory;
    }

    /** Renames atomically, replacing a file at {@code target}. */
    public static void renameFile(Path source, Path target) throws IOException {
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
        syncDirectory(getParent(target));
        if (!getParent(source).equals(getParent(target))) {
            syncDirectory(getParent(source));
        }
    }

    /** Replaces the file atomically and durably. Calls for the same path must not overlap. */
    public static void replaceFile(Path path, byte[] content) throws IOException {
        Files.move(writeReplacement(path, content), path, StandardCopyOption.ATOMIC_MOVE);
        syncDirectory(getParent(path));
    }

    /** Writes and syncs a temporary file that can be renamed to {@code path}, and returns it. */
    public static Path writeReplacement(Path path, byte[] content) throws IOException {
        Path temporaryPath = Files.write(path.resolveSibling("." + path.getFileName() + ".tmp"), content);
        syncFile(temporaryPath);
        return temporaryPath;
    }

    /** Returns the entries of {@code directory}, sorted by name. */
    public static List<Path> listDirectory(Path directory) throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.sorted().toList();
        } catch (UncheckedIOException e) {
            throw new IOException("cannot list directory=" + directory, e);
        }
    }

    /** Writes all remaining bytes of {@code buffer} at {@code offset}, without a sync. */
    public static void writeFully(FileChannel channel, ByteBuffer buffer, long offset) throws IOException {
        long nextOffset = offset;
        while (buffer.hasRemaining()) {
            nextOffset += channel.write(buffer, nextOffset);
        }
    }

    private static Optional<BasicFileAttributes> findAttributes(Path path, LinkOption... options) throws IOException {
        try {
            return Optional.of(Files.readAttributes(path, BasicFileAttributes.class, options));
        } catch (NoSuchFileException e) {
            return Optional.empty();
        }
    }

    private static Path getParent(Path path) throws IOException {
        Path parent = path.toAbsolutePath().getParent();
        if (parent == null) {
            throw new IOException("path=" + path + " has no parent directory");
        }
        return parent;
    }
}
