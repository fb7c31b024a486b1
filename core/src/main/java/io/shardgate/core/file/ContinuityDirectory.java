package io.shardgate.core.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * Each pair of a data directory's path and a disk ID has its own {@link ContinuityFile} here, so any number of clusters and of their
 * copies can share the directory. Nothing that restores a data directory may restore this one.
 */
public record ContinuityDirectory(Path path) {
    /** On tmpfs, so its records last until the host reboots. */
    public static final ContinuityDirectory DEFAULT =
            new ContinuityDirectory(Path.of("/dev/shm/shardgate-" + System.getProperty("user.name")));

    /** An absent data directory may be on a volume that is being restored, so the newest records of such directories stay. */
    static final int MAX_UNUSED_FILE_COUNT = 128;

    private static final String FILE_SUFFIX = ".continuity";
    private static final Path PROCESS_DIRECTORY = Path.of("/proc/self/.");

    /** Opens the record of {@code diskId} in {@code dataDirectory}, which must exist. */
    public ContinuityFile openFile(Path dataDirectory, long diskId) throws IOException {
        Path realDataDirectory = dataDirectory.toRealPath();
        String name = UUID.nameUUIDFromBytes((diskId + ":" + realDataDirectory).getBytes(UTF_8)) + FILE_SUFFIX;
        try {
            prepareDirectory(realDataDirectory);
            deleteUnusedFiles(name);
            return ContinuityFile.openFile(path.toAbsolutePath().resolve(name), realDataDirectory);
        } catch (IOException e) {
            String reason = e.getClass() == IOException.class ? e.getMessage() : e.toString();
            throw new IOException("--continuity-directory " + path + " is unusable: " + reason, e);
        }
    }

    private void prepareDirectory(Path dataDirectory) throws IOException {
        if (!DurableFiles.isPresent(path)) {
            Files.setPosixFilePermissions(
                    DurableFiles.createDirectories(path), PosixFilePermissions.fromString("rwx------"));
        }
        int ownerId = readOwnerId(path);
        if (ownerId != 0 && ownerId != readOwnerId(PROCESS_DIRECTORY)) {
            throw new IOException("it belongs to another user, uid=" + ownerId);
        } else if (path.toRealPath().startsWith(dataDirectory)) {
            throw new IOException("it is inside dataDirectory=" + dataDirectory + ", and would be restored with it");
        }
    }

    private static int readOwnerId(Path file) throws IOException {
        return (Integer) Files.getAttribute(file, "unix:uid", LinkOption.NOFOLLOW_LINKS);
    }

    /** A file is unused if its data directory is absent, or has a newer file. */
    private void deleteUnusedFiles(String keptName) throws IOException {
        Map<Path, Long> modificationMillisByFile = DurableFiles.listDirectory(path).stream()
                .filter(file -> file.toString().endsWith(FILE_SUFFIX) && !file.endsWith(keptName))
                .filter(Files::isWritable)
                .collect(Collectors.toMap(file -> file, file -> file.toFile().lastModified()));
        List<Path> files = modificationMillisByFile.keySet().stream()
                .sorted(Comparator.comparing(file -> requireNonNull(modificationMillisByFile.get(file))))
                .toList();
        Set<Path> usedDirectories = new HashSet<>();
        int unusedCount = 0;
        for (Path file : files.reversed()) {
            if (!isUsed(file, usedDirectories) && ++unusedCount > MAX_UNUSED_FILE_COUNT) {
                Files.deleteIfExists(file);
            }
        }
    }

    private static boolean isUsed(Path file, Set<Path> usedDirectories) throws IOException {
        try {
            Path dataDirectory = ContinuityFile.readDataDirectory(file);
            return dataDirectory != null && !Files.notExists(dataDirectory) && usedDirectories.add(dataDirectory);
        } catch (NoSuchFileException e) {
            // Another starting process has deleted the file.
            return false;
        }
    }
}
