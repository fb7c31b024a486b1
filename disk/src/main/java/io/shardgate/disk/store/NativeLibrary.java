package io.shardgate.disk.store;

import io.shardgate.core.file.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.net.JarURLConnection;
import java.net.URL;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.util.List;
import java.util.Set;
import org.rocksdb.RocksDB;
import org.rocksdb.util.Environment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads RocksDB's native library from one file that all processes of a user share. RocksDB's own loader extracts 17 MB
 * for each process, which share no pages and remain after a SIGKILL.
 */
final class NativeLibrary {
    private static final Logger LOGGER = LoggerFactory.getLogger(NativeLibrary.class);
    private static final Set<PosixFilePermission> OWNER_ONLY = PosixFilePermissions.fromString("rwx------");

    private static boolean isLoaded;

    private NativeLibrary() {}

    static synchronized void loadLibrary() {
        if (isLoaded) {
            return;
        }
        try {
            Path directory = extractLibrary(Path.of(System.getProperty("java.io.tmpdir")));
            RocksDB.loadLibrary(List.of(directory.toString()));
        } catch (IOException | UnsatisfiedLinkError | UnsupportedOperationException e) {
            LOGGER.warn(
                    "cannot share the RocksDB library between processes, extracting a private copy: {}", e.toString());
            RocksDB.loadLibrary();
        }
        isLoaded = true;
    }

    /** Returns the subdirectory of {@code parent} that holds the library. */
    static Path extractLibrary(Path parent) throws IOException {
        String resourceName = Environment.getJniLibraryFileName("rocksdb");
        URL resource = RocksDB.class.getResource("/" + resourceName);
        if (resource == null || !(resource.openConnection() instanceof JarURLConnection connection)) {
            throw new IOException("resource=" + resourceName + " is not in a jar file");
        }
        String version = Long.toHexString(connection.getJarEntry().getCrc());
        Path directory = createPrivateDirectory(parent, "shardgate-rocksdb-" + version);
        Path library = directory.resolve(Environment.getJniLibraryFileName("rocksdbjni"));
        try (FileChannel lockChannel = FileChannel.open(
                        directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                FileLock _ = lockChannel.lock()) {
            if (Files.notExists(library)) {
                Path temporaryPath = directory.resolve("library.tmp");
                try (InputStream input = connection.getInputStream()) {
                    Files.copy(input, temporaryPath, StandardCopyOption.REPLACE_EXISTING);
                }
                try (FileChannel channel = FileChannel.open(temporaryPath, StandardOpenOption.WRITE)) {
                    channel.force(true);
                }
                DurableFiles.renameFile(temporaryPath, library);
            }
        }
        return directory;
    }

    /** Code must not be loaded from a directory that another user can modify. */
    private static Path createPrivateDirectory(Path parent, String prefix) throws IOException {
        Path probePath = Files.createTempFile(parent, prefix, null);
        UserPrincipal user = Files.getOwner(probePath);
        Files.delete(probePath);
        Path directory = parent.resolve(prefix + "-" + user.getName()).toAbsolutePath();
        Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
        PosixFileAttributes attributes =
                Files.readAttributes(directory, PosixFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
        if (!attributes.isDirectory()
                || !attributes.owner().equals(user)
                || !attributes.permissions().equals(OWNER_ONLY)) {
            throw new IOException(
                    "directory=" + directory + " must belong to user=" + user.getName() + " with mode 0700");
        }
        return directory;
    }
}
