package io.shardgate.disk.store;

import com.github.luben.zstd.util.Native;
import com.github.luben.zstd.util.ZstdVersion;
import io.shardgate.core.file.DurableFiles;
import io.shardgate.disk.file.MemoryFiles;
import io.shardgate.disk.file.SpaceReserve;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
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
import java.util.Locale;
import java.util.Set;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.util.Environment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads a native library from one file that all processes of a user share. RocksDB's own loader extracts 17 MB
 * for each process, which share no pages and remain after a SIGKILL.
 */
public enum NativeLibrary {
    ROCKSDB(Environment.getJniLibraryFileName("rocksdb"), Environment.getJniLibraryFileName("rocksdbjni")),
    ZSTD(
            System.getProperty("os.name").toLowerCase(Locale.ROOT) + "/" + System.getProperty("os.arch") + "/"
                    + System.mapLibraryName("zstd-jni-" + ZstdVersion.VERSION),
            System.mapLibraryName("zstd-jni"));

    /** The subdirectory of a data directory that holds native libraries. */
    public static final String DIRECTORY_NAME = "native";

    private static final Logger LOGGER = LoggerFactory.getLogger(NativeLibrary.class);
    private static final Set<PosixFilePermission> OWNER_ONLY = PosixFilePermissions.fromString("rwx------");
    private static final long MIN_TEMPORARY_FREE_BYTES = 64 << 20;
    private static final Path SHARED_MEMORY_DIRECTORY = Path.of("/dev/shm");

    private interface Loader {
        void loadLibrary(NativeLibrary library) throws IOException;
    }

    private static boolean isLoaded;

    private final String resourceName;
    private final String fileName;

    NativeLibrary(String resourceName, String fileName) {
        this.resourceName = resourceName;
        this.fileName = fileName;
    }

    /**
     * Loads the libraries of a node, which must be able to start on a full volume. If java.io.tmpdir is on that volume, {@code
     * dataDirectory} keeps a copy of them, because the temporary directory may be emptied between two starts. If that copy does not fit either, they are loaded from memory.
     */
    public static void loadForNode(Path dataDirectory) {
        Path parent = getTemporaryDirectory();
        Path keptParent = dataDirectory.resolve(DIRECTORY_NAME);
        boolean isSpaceLow = parent.toFile().getUsableSpace() < MIN_TEMPORARY_FREE_BYTES;
        try {
            boolean needsCopy = isSpaceLow
                    || Files.getAttribute(parent, "unix:dev")
                            .equals(Files.getAttribute(DurableFiles.createDirectories(dataDirectory), "unix:dev"));
            SpaceReserve reserve = new SpaceReserve(DurableFiles.createDirectories(dataDirectory));
            for (NativeLibrary library : values()) {
                if (needsCopy) {
                    reserve.releaseForMetadata(0);
                    Path _ = library.extractLibrary(DurableFiles.createDirectories(keptParent), reserve);
                } else {
                    library.deleteCopies(keptParent);
                }
            }
            parent = isSpaceLow ? keptParent : parent;
        } catch (IOException e) {
            LOGGER.warn("cannot keep native libraries in directory={}: {}", keptParent, e.toString());
            if (isSpaceLow) {
                loadLibraries(NativeLibrary::loadFromMemory);
            }
        }
        loadFromDirectory(parent);
    }

    static void loadLibrary() {
        loadFromDirectory(getTemporaryDirectory());
    }

    private static void loadFromDirectory(Path parent) {
        loadLibraries(library -> {
            try {
                library.loadFile(library.extractLibrary(parent));
            } catch (IOException | UnsatisfiedLinkError e) {
                LOGGER.warn(
                        "cannot load library={} from directory={}, loading it from memory: {}",
                        library,
                        parent,
                        e.toString());
                library.loadFromMemory();
            }
        });
    }

    private static synchronized void loadLibraries(Loader loader) {
        if (isLoaded) {
            return;
        }
        try {
            loader.loadLibrary(ROCKSDB);
            if (!Native.isLoaded()) {
                loader.loadLibrary(ZSTD);
            }
        } catch (IOException | UnsatisfiedLinkError | UnsupportedOperationException e) {
            LOGGER.warn("cannot share a native library between processes, extracting a private copy: {}", e.toString());
            RocksDB.loadLibrary();
        }
        isLoaded = true;
    }

    @SuppressWarnings("restricted")
    private void loadFile(Path directory) {
        if (this == ROCKSDB) {
            RocksDB.loadLibrary(List.of(directory.toString()));
        } else {
            System.load(directory.resolve(fileName).toString());
            Native.assumeLoaded();
        }
    }

    /** RocksDB loads only a fixed file name, which a symbolic link provides. The link's file system need not allow execution. */
    private void loadFromMemory() throws IOException {
        Path memoryFile = MemoryFiles.createFile(fileName);
        try (InputStream input = openResource().getInputStream();
                OutputStream output = Files.newOutputStream(memoryFile)) {
            input.transferTo(output);
        }
        Path directory = Files.createTempDirectory(SHARED_MEMORY_DIRECTORY, getDirectoryPrefix());
        try {
            Files.createSymbolicLink(directory.resolve(fileName), memoryFile);
            loadFile(directory);
        } finally {
            Files.deleteIfExists(directory.resolve(fileName));
            Files.delete(directory);
        }
    }

    private JarURLConnection openResource() throws IOException {
        URL resource = RocksDB.class.getResource("/" + resourceName);
        if (resource != null && resource.openConnection() instanceof JarURLConnection connection) {
            return connection;
        }
        throw new IOException("resource=" + resourceName + " is not in a jar file");
    }

    private static Path getTemporaryDirectory() {
        return Path.of(System.getProperty("java.io.tmpdir"));
    }

    private String getDirectoryPrefix() {
        return "shardgate-" + name().toLowerCase(Locale.ROOT) + "-";
    }

    private void deleteCopies(Path parent) throws IOException {
        for (Path directory : Files.isDirectory(parent) ? DurableFiles.listDirectory(parent) : List.<Path>of()) {
            if (directory.getFileName().toString().startsWith(getDirectoryPrefix())) {
                Files.deleteIfExists(directory.resolve(fileName));
            }
        }
    }

    /** Returns the subdirectory of {@code parent} that holds the library. */
    Path extractLibrary(Path parent) throws IOException {
        return extractLibrary(parent, null);
    }

    /** Takes the space for the library from {@code reserve}, but only if that suffices. */
    private Path extractLibrary(Path parent, @Nullable SpaceReserve reserve) throws IOException {
        JarURLConnection connection = openResource();
        long checksum = connection.getJarEntry().getCrc();
        Path directory = createPrivateDirectory(parent, getDirectoryPrefix() + Long.toHexString(checksum));
        Path library = directory.resolve(fileName);
        try (FileChannel lockChannel = FileChannel.open(
                        directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                FileLock _ = lockChannel.lock()) {
            if (Files.notExists(library) || computeChecksum(library) != checksum) {
                Path temporaryPath = directory.resolve("library.tmp");
                long sizeBytes = connection.getJarEntry().getSize();
                Files.deleteIfExists(temporaryPath);
                if (reserve != null && !reserve.releaseIfSufficient(sizeBytes)) {
                    throw new IOException("no space for library=" + library + " with sizeBytes=" + sizeBytes);
                }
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

    private static long computeChecksum(Path path) throws IOException {
        try (CheckedInputStream input = new CheckedInputStream(Files.newInputStream(path), new CRC32())) {
            input.transferTo(OutputStream.nullOutputStream());
            return input.getChecksum().getValue();
        }
    }

    /** Code must not be loaded from a directory that another user can modify. */
    private static Path createPrivateDirectory(Path parent, String prefix) throws IOException {
        Path probePath = Files.createTempFile(parent, prefix, null);
        UserPrincipal user = Files.getOwner(probePath);
        Files.delete(probePath);
        Path directory = parent.resolve(prefix + "-" + user.getName()).toAbsolutePath();
        if (isGroupAccessible(directory, user)) {
            for (Path file : DurableFiles.listDirectory(directory)) {
                Files.deleteIfExists(file);
            }
            Files.deleteIfExists(directory);
        }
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

    /** Kubernetes' {@code fsGroup} gives the group access to a whole volume at each mount. The files are then no longer trusted. */
    private static boolean isGroupAccessible(Path directory, UserPrincipal owner) throws IOException {
        if (!Files.isDirectory(directory, LinkOption.NOFOLLOW_LINKS)) {
            return false;
        }
        PosixFileAttributes attributes =
                Files.readAttributes(directory, PosixFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
        return attributes.owner().equals(owner)
                && attributes.permissions().contains(PosixFilePermission.GROUP_READ)
                && !attributes.permissions().contains(PosixFilePermission.OTHERS_WRITE);
    }
}
