package io.shardgate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.ClusterStatus;
import io.shardgate.core.admin.ClusterStatus.ShardStatus;
import io.shardgate.core.admin.MoveStatus;
import io.shardgate.core.topology.MoveProgress;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Elects a coordinator with the metadata that release 0.1.0 wrote. */
class MetadataMigrationTest {
    private final Map<String, byte[]> releasedContents = new TreeMap<>();
    private final FakeCluster cluster = new FakeCluster();

    @BeforeEach
    void readReleasedContents(@TempDir Path directory) throws IOException {
        Path databaseDirectory = Files.createDirectory(directory.resolve("version-2"));
        try (FileSystem archive = FileSystems.newFileSystem(Path.of("../fixtures/format-1/stopped.zip"));
                Stream<Path> files = Files.list(archive.getPath("data/coordinator-0/zookeeper/version-2"))) {
            for (Path file : files.toList()) {
                Files.copy(file, databaseDirectory.resolve(file.getFileName().toString()));
            }
        }
        DataTree tree = new DataTree();
        FileTxnSnapLog database = new FileTxnSnapLog(directory.toFile(), directory.toFile());
        database.restore(tree, new ConcurrentHashMap<>(), (_, _, _) -> {});
        database.close();
        for (String key : tree.getNode("/shardgate/metadata").getChildren()) {
            releasedContents.put(key, tree.getNode("/shardgate/metadata/" + key).getData());
        }
    }

    @Test
    void convertsEveryValueAfterInterruptionWithAnySubsetConverted() {
        ClusterStatus expected = electAndConvert(releasedContents);
        assertThat(expected.shards()).extracting(ShardStatus::groupId).containsExactly(1, 1, 0, 1);
        assertThat(expected.moves())
                .extracting(MoveStatus::phase)
                .containsExactly(MoveProgress.Phase.COMPLETED, MoveProgress.Phase.ABORTED);
        Map<String, byte[]> converted = new TreeMap<>(cluster.store.contents);
        List<String> keys = List.copyOf(releasedContents.keySet());

        for (int subset = 0; subset < 1 << keys.size(); subset++) {
            Map<String, byte[]> mixture = new TreeMap<>();
            for (int index = 0; index < keys.size(); index++) {
                mixture.put(
                        keys.get(index),
                        ((subset & (1 << index)) == 0 ? releasedContents : converted).get(keys.get(index)));
            }

            assertThat(electAndConvert(mixture)).isEqualTo(expected);
        }
    }

    private ClusterStatus electAndConvert(Map<String, byte[]> contents) {
        cluster.store.reelectWith(contents);
        cluster.advanceTime(10);
        assertThat(cluster.store.contents)
                .allSatisfy((key, value) -> assertThat(value[0]).as(key).isEqualTo((byte) 2));
        return cluster.getStatus();
    }
}
