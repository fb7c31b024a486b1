package io.shardgate.backup.backend;

import static java.util.Objects.requireNonNull;

import io.shardgate.backup.store.ObjectStore;
import io.shardgate.core.file.DurableFiles;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Objects as files. Every process must see the same directory, and several may write one object at once. */
final class DirectoryStore implements ObjectStore {
    private static final String TEMPORARY_PREFIX = ".";
    /** Follows the object's name in that of its temporary file. */
    private static final String TEMPORARY_SEPARATOR = "+";

    private final Path root;

    DirectoryStore(Path root) {
        this.root = root;
    }

    @Override
    public void createDirectory(String name) throws IOException {
        try {
            DurableFiles.createDirectories(root.resolve(name));
        } catch (IOException e) {
            throw describeFailure("create", name, e);
        }
    }

    @Override
    public void putObject(String name, byte[] content) throws IOException {
        Path path = root.resolve(name);
        Path temporaryPath = createTemporaryPath(path);
        try {
            createSubdirectories(Path.of(name));
            try {
                DurableFiles.syncFile(Files.write(temporaryPath, content));
                DurableFiles.renameFile(temporaryPath, path);
            } finally {
                Files.deleteIfExists(temporaryPath);
            }
        } catch (IOException e) {
            throw describeFailure("write", name, e);
        }
    }

    @Override
    public byte @Nullable [] findObject(String name) throws IOException {
        try {
            return Files.readAllBytes(root.resolve(name));
        } catch (NoSuchFileException e) {
            return null;
        } catch (IOException e) {
            throw describeFailure("read", name, e);
        }
    }

    @Override
    public List<String> listObjects(String directory, String afterName, String beforeName) throws IOException {
        return listFileNames(directory).stream()
                .filter(name -> !name.startsWith(TEMPORARY_PREFIX) && isBetween(name, afterName, beforeName))
                .toList();
    }

    /** A listing would read the names of the whole retention. */
    @Override
    public boolean hasAllObjects(String directory, List<String> names) {
        return names.stream()
                .allMatch(name -> Files.exists(root.resolve(directory).resolve(name)));
    }

    @Override
    public void deleteObjects(String directory, String afterName, String beforeName) throws IOException {
        for (String fileName : listFileNames(directory)) {
            int separatorIndex = fileName.lastIndexOf(TEMPORARY_SEPARATOR);
            String name = fileName.startsWith(TEMPORARY_PREFIX) && separatorIndex > 0
                    ? fileName.substring(TEMPORARY_PREFIX.length(), separatorIndex)
                    : fileName;
            if (!name.startsWith(TEMPORARY_PREFIX) && isBetween(name, afterName, beforeName)) {
                deleteObject(directory + "/" + fileName);
            }
        }
    }

    @Override
    public void deleteObject(String name) throws IOException {
        try {
            Files.deleteIfExists(root.resolve(name));
        } catch (IOException e) {
            throw describeFailure("delete", name, e);
        }
    }

    static Path createTemporaryPath(Path path) {
        return path.resolveSibling(TEMPORARY_PREFIX + path.getFileName() + TEMPORARY_SEPARATOR + UUID.randomUUID());
    }

    private static boolean isBetween(String name, String afterName, String beforeName) {
        return name.compareTo(afterName) > 0 && name.compareTo(beforeName) < 0;
    }

    private List<String> listFileNames(String directory) throws IOException {
        try {
            return DurableFiles.listDirectory(root.resolve(directory)).stream()
                    .map(path -> path.getFileName().toString())
                    .toList();
        } catch (NoSuchFileException e) {
            return List.of();
        } catch (IOException e) {
            throw describeFailure("list", directory, e);
        }
    }

    /** Creates one level at a time, so that nothing is created once the top-level directory is absent. */
    private void createSubdirectories(Path name) throws IOException {
        for (int depth = 2; depth < name.getNameCount(); depth++) {
            Path directory = root.resolve(name.subpath(0, depth));
            if (!Files.isDirectory(directory)) {
                try {
                    Files.createDirectory(directory);
                } catch (FileAlreadyExistsException e) {
                    // Another thread or process has created it, and may not have synced it yet.
                }
                DurableFiles.syncDirectory(requireNonNull(directory.getParent()));
            }
        }
    }

    private IOException describeFailure(String action, String name, IOException cause) {
        return new IOException("cannot " + action + " path=" + root.resolve(name) + ": " + cause, cause);
    }
}
