package io.shardgate.coordinator.zookeeper;

import io.shardgate.core.file.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;
import org.jspecify.annotations.Nullable;

/** The metadata in the files of a stopped ZooKeeper server, as of its transaction {@code zxid}. */
public record DatabaseContents(long zxid, Map<String, byte[]> metadata) {
    private static final String DATABASE_DIRECTORY = "version-2";

    /**
     * Reads the data directory of a coordinator or of an external server, and returns null if it has no metadata. ZooKeeper changes the files
     * that it loads, so it gets a temporary copy.
     */
    public static @Nullable DatabaseContents readDirectory(Path dataDirectory) throws IOException {
        Path embeddedDirectory = EnsembleFile.getDirectory(dataDirectory);
        Path source =
                (Files.isDirectory(embeddedDirectory) ? embeddedDirectory : dataDirectory).resolve(DATABASE_DIRECTORY);
        if (!Files.isDirectory(source)) {
            return null;
        }
        Path copy = Files.createTempDirectory("shardgate-metadata-");
        try {
            DatabaseRecovery recovery = new DatabaseRecovery(copy);
            for (Path file : DurableFiles.listDirectory(source)) {
                // A stream does not pass on the permissions of a read-only backup.
                try (InputStream content = Files.newInputStream(file)) {
                    Files.copy(content, copy.resolve(DATABASE_DIRECTORY).resolve(source.relativize(file)));
                }
            }
            DataTree tree = recovery.readDatabase().tree();
            return tree == null ? null : findMetadata(tree, "").orElse(null);
        } catch (IOException | RuntimeException e) {
            throw new IOException("cannot read the metadata in directory=" + source + ": " + e.getMessage(), e);
        } finally {
            PathUtils.deleteDirectory(copy);
        }
    }

    /** Searches below {@code chroot} too, because the connect string of an external ensemble may end in a path. */
    private static Optional<DatabaseContents> findMetadata(DataTree tree, String chroot) {
        String path = chroot + FencedSession.METADATA_PATH;
        DataNode parent = tree.getNode(path);
        Stream<DatabaseContents> own = Stream.ofNullable(parent)
                .map(node -> new DatabaseContents(
                        tree.lastProcessedZxid,
                        node.getChildren().stream()
                                .filter(key -> !key.equals(MemberReplacer.ENTRY_KEY))
                                .collect(Collectors.toMap(
                                        key -> key,
                                        key -> tree.getNode(path + "/" + key).getData()))));
        return Stream.concat(
                        own,
                        tree.getNode(chroot).getChildren().stream()
                                .flatMap(child -> findMetadata(tree, chroot + "/" + child).stream()))
                .reduce((_, _) -> {
                    throw new IllegalArgumentException("the ensemble holds the metadata of several clusters");
                });
    }
}
