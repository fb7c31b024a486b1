package io.shardgate.core.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * Each pair of a data directory's path and an owner, which is a disk ID or a coordinator's address, has its own {@link ContinuityFile}
 * here, so any number of clusters and of their copies can share the directory. Nothing that restores a data directory may restore this one.
 */
public record ContinuityDirectory(Path path) {
    /** On tmpfs, so its records last until the host reboots. */
    public static final ContinuityDirectory DEFAULT =
            new ContinuityDirectory(Path.of("/dev/shm/shardgate-" + System.getProperty("user.name")));

    /** An absent data directory may be on a volume that is being restored, so the newest records of such directories stay. */
    static final int MAX_UNUSED_FILE_COUNT = 128;

    private static final String FILE_SUFFIX = ".continuity";
    private static final String COORDINATOR_PREFIX = "coordinator-";
    /** Release 0.3.0 gives this owner to every coordinator. */
    private static final String FORMER_COORDINATOR_OWNER = "0";

    private static final Path PROCESS_DIRECTORY = Path.of("/proc/self/.");

    /** Opens the record of {@code diskId} in {@code dataDirectory}, which must exist. */
    public ContinuityFile openFile(Path dataDirectory, long diskId) throws IOException {
        Path realDataDirectory = dataDirectory.toRealPath();
        try {
            prepareDirectory(realDataDirectory);
            return openNamedFile(createName(Long.toString(diskId), realDataDirectory), realDataDirectory);
        } catch (IOException e) {
            throw createUnusableException(e);
        }
    }

    /** Returns the records that {@code diskId} has left at other paths than {@code dataDirectory}, whose own record is open. */
    public List<byte[]> readOtherRecords(Path dataDirectory, long diskId) throws IOException {
        String owner = Long.toString(diskId);
        List<byte[]> contents = new ArrayList<>();
        for (Path file : listOtherFiles(createName(owner, dataDirectory.toRealPath()))) {
            Path otherDirectory = ContinuityFile.readDataDirectory(file);
            if (otherDirectory != null && file.endsWith(createName(owner, otherDirectory))) {
                Optional.ofNullable(ContinuityFile.readContent(file)).ifPresent(contents::add);
            }
        }
        return contents;
    }

    /**
     * Opens the record of the coordinator at {@code address}. A record must name everything that its member has acknowledged, so this deletes
     * those that the new process outdates: the records of its address at other paths, and of its path at other addresses.
     */
    public ContinuityFile openCoordinatorFile(Path dataDirectory, String address) throws IOException {
        Path realDataDirectory = dataDirectory.toRealPath();
        String name = COORDINATOR_PREFIX + createName(address, realDataDirectory);
        try {
            prepareDirectory(realDataDirectory);
            Path formerFile = path.resolve(createName(FORMER_COORDINATOR_OWNER, realDataDirectory));
            if (ContinuityFile.isClosed(formerFile)) {
                // Release 0.3.0 has run here last, and has updated and deleted no other record.
                Files.deleteIfExists(path.resolve(name));
                Files.deleteIfExists(formerFile);
            }
            for (Path file : listOtherFiles(name)) {
                Path otherDirectory = ContinuityFile.readDataDirectory(file);
                if (otherDirectory != null
                        && file.getFileName().toString().startsWith(COORDINATOR_PREFIX)
                        && (otherDirectory.equals(realDataDirectory)
                                || file.endsWith(COORDINATOR_PREFIX + createName(address, otherDirectory)))
                        && ContinuityFile.isClosed(file)) {
                    Files.deleteIfExists(file);
                }
            }
            return openNamedFile(name, realDataDirectory);
        } catch (IOException e) {
            throw createUnusableException(e);
        }
    }

    private static String createName(String owner, Path realDataDirectory) {
        return UUID.nameUUIDFromBytes((owner + ":" + realDataDirectory).getBytes(UTF_8)) + FILE_SUFFIX;
    }

    private ContinuityFile openNamedFile(String name, Path realDataDirectory) throws IOException {
        deleteUnusedFiles(name);
        return ContinuityFile.openFile(path.toAbsolutePath().resolve(name), realDataDirectory);
    }

    private IOException createUnusableException(IOException cause) {
        String reason = cause.getClass() == IOException.class ? cause.getMessage() : cause.toString();
        return new IOException("--continuity-directory " + path + " is unusable: " + reason, cause);
    }

    private List<Path> listOtherFiles(String ownName) throws IOException {
        return DurableFiles.listDirectory(path).stream()
                .filter(file -> file.toString().endsWith(FILE_SUFFIX) && !file.endsWith(ownName))
                .filter(Files::isWritable)
                .toList();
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
        Map<Path, Long> modificationMillisByFile = listOtherFiles(keptName).stream()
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
        Path dataDirectory = ContinuityFile.readDataDirectory(file);
        return dataDirectory != null && !Files.notExists(dataDirectory) && usedDirectories.add(dataDirectory);
    }
}
