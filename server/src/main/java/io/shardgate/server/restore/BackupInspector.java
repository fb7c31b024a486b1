package io.shardgate.server.restore;

import io.shardgate.coordinator.zookeeper.DatabaseContents;
import io.shardgate.core.file.DurableFiles;
import io.shardgate.server.MemberDirectories;
import io.shardgate.storage.state.MemberIdentity;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Builds the manifest of data directories, and changes nothing in them. */
public final class BackupInspector {
    private BackupInspector() {}

    /** {@code path} is a data directory, a directory of data directories, or a manifest. */
    public static BackupManifest inspectPath(Path path) throws IOException {
        if (Files.isRegularFile(path)) {
            return BackupManifest.readFile(path);
        }
        List<BackupManifest> parts = new ArrayList<>();
        for (Path directory : isDataDirectory(path) || Files.isDirectory(path.resolve("members"))
                ? List.of(path)
                : DurableFiles.listDirectory(path)) {
            for (Path memberDirectory : MemberDirectories.listDirectories(directory)) {
                if (isDataDirectory(memberDirectory)) {
                    parts.add(inspectDirectory(memberDirectory));
                }
            }
        }
        if (parts.isEmpty()) {
            throw new IOException("path=" + path + " has no data directory of a storage node or a coordinator");
        }
        return BackupManifest.mergeManifests(parts);
    }

    private static boolean isDataDirectory(Path path) {
        return Stream.of("live", "zookeeper/version-2", "version-2")
                .anyMatch(name -> Files.isDirectory(path.resolve(name)));
    }

    private static BackupManifest inspectDirectory(Path directory) throws IOException {
        Path lockFile = directory.resolve("lock");
        if (!Files.exists(lockFile)) {
            return readDirectory(directory);
        }
        try (FileChannel channel = FileChannel.open(lockFile)) {
            if (channel.tryLock(0, Long.MAX_VALUE, true) == null) {
                throw new IOException("dataDirectory=" + directory + " is in use; a backup needs a stopped cluster");
            }
            return readDirectory(directory);
        }
    }

    private static BackupManifest readDirectory(Path directory) throws IOException {
        MemberIdentity member = MemberDirectories.readMember(directory);
        if (member != null) {
            SortedMap<String, String> files = FileChecksums.computeChecksums(directory);
            return new BackupManifest(
                    List.of(new BackupManifest.StorageCopy(
                            member, files, DirectoryDefects.listDefects(directory, files.keySet()))),
                    List.of());
        }
        DatabaseContents database = DatabaseContents.readDirectory(directory);
        if (database == null) {
            return new BackupManifest(List.of(), List.of());
        }
        SortedMap<String, String> metadata = new TreeMap<>();
        database.metadata()
                .forEach((key, value) -> metadata.put(key, Base64.getEncoder().encodeToString(value)));
        String name = String.valueOf(directory.toAbsolutePath().normalize().getFileName());
        return new BackupManifest(
                List.of(),
                List.of(new BackupManifest.CoordinatorCopy(
                        name, database.zxid(), FileChecksums.computeChecksums(directory), metadata)));
    }
}
