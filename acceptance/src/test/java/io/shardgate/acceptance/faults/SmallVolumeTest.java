package io.shardgate.acceptance.faults;

import static io.shardgate.acceptance.faults.FullDiskTest.retryWrite;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisDataException;

/** The members of group 0 start on volumes of 64 MiB, which also makes their table files small. Every key is in shard 0. */
class SmallVolumeTest {
    private static final List<String> MEMBER_IDS = List.of("storage-0-0", "storage-0-1", "storage-0-2");

    private final List<Path> mountPoints = new ArrayList<>();
    private final Random random = new Random(1);
    private SmallVolumes volumes;
    private ClusterFixture cluster;
    private Jedis jedis;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        volumes = new SmallVolumes(directory);
        for (String _ : MEMBER_IDS) {
            mountPoints.add(volumes.mountVolume("size=64m"));
        }
        cluster = ClusterFixture.startCluster(2, 1, 2);
        cluster.waitUntilHealthy();
        for (int index = 0; index < MEMBER_IDS.size(); index++) {
            cluster.killNode(MEMBER_IDS.get(index));
            SmallVolumes.moveDataDirectory(cluster, MEMBER_IDS.get(index), mountPoints.get(index));
        }
        cluster.startAllNodes();
        jedis = cluster.connectJedis(0);
        retryWrite(() -> jedis.set("{b}:item", "sword"));
    }

    @AfterEach
    void stopCluster() {
        try (SmallVolumes _ = volumes;
                ClusterFixture _ = cluster;
                Jedis _ = jedis) {
            mountPoints.clear();
        }
    }

    @Test
    void membersStartOnFullVolumesThatHoldTheirEmptyTemporaryDirectories() throws IOException {
        mountPoints.forEach(mountPoint -> SmallVolumes.resizeVolume(mountPoint, 256 << 20));
        MEMBER_IDS.forEach(cluster::killNode);
        startMembersWithTemporaryDirectory("first");
        MEMBER_IDS.forEach(cluster::killNode);
        for (Path mountPoint : mountPoints) {
            // The start must write this file, as it does for a new coordinator address.
            Files.delete(mountPoint.resolve("data/coordinators"));
            SmallVolumes.fillVolume(mountPoint);
        }

        startMembersWithTemporaryDirectory("second");

        assertThat(jedis.get("{b}:item")).isEqualTo("sword");
    }

    /** As after an upgrade, no data directory has the native libraries. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void membersStartOnFullVolumesWithoutTheirLibraries(boolean isReserveLarge) throws IOException {
        MEMBER_IDS.forEach(cluster::killNode);
        for (Path mountPoint : mountPoints) {
            assertThat(countLibraries(mountPoint)).isZero();
            Files.write(mountPoint.resolve("data/reserve"), new byte[(isReserveLarge ? 30 : 4) << 20]);
            SmallVolumes.fillVolume(mountPoint);
        }

        startMembersWithTemporaryDirectory("temporary");

        assertThat(jedis.get("{b}:item")).isEqualTo("sword");
        assertThat(countLibraries(mountPoints.getFirst())).isEqualTo(isReserveLarge ? 2 : 0);
        assertThat(Files.readAllLines(Path.of("/proc/" + cluster.getPid(MEMBER_IDS.getFirst()) + "/maps")))
                .as("the mappings of a node, whose /dev/shm may allow no execution")
                .noneMatch(mapping -> mapping.matches(".* /dev/shm/shardgate-.*\\.so"));
    }

    private static long countLibraries(Path mountPoint) throws IOException {
        try (Stream<Path> files = Files.walk(mountPoint.resolve("data/native"))) {
            return files.filter(file -> file.toString().endsWith(".so")).count();
        }
    }

    @Test
    void moveOfManySmallFilesAbortsBeforeItsTargetLacksDescriptors() {
        mountPoints.forEach(mountPoint -> SmallVolumes.resizeVolume(mountPoint, 512 << 20));
        cluster.killNode("storage-1-1");
        HostLimitsTest.startNodeAfter(cluster, "ulimit -n 300", "storage-1-1").assertSuccess();
        cluster.waitUntilHealthy();
        writeTableFiles(300);

        cluster.runCommand("move", "--shard", 0, "--to-group", 1)
                .assertFailure("storage-1-1 needs", "file descriptors, but its limit is 300");

        assertThat(ClusterFixture.isProcessRunning(cluster.getPid("storage-1-1")))
                .isTrue();
        cluster.waitUntilHealthy();
    }

    @Test
    void onlyTwoFullVolumesRefuseWritesAndTheseResumeWithoutARestart() throws IOException {
        SmallVolumes.fillVolume(mountPoints.getFirst());
        cluster.waitForStatus(status -> status.get("problems").toString().contains("storage-0-0 needs"));
        await().during(Duration.ofSeconds(5))
                .atMost(ClusterFixture.WAIT_TIMEOUT)
                .untilAsserted(() -> writeValue("{b}:gold", 10));

        await().atMost(ClusterFixture.WAIT_TIMEOUT)
                .pollInterval(Duration.ofSeconds(1))
                .untilAsserted(() -> {
                    mountPoints.subList(0, 2).forEach(SmallVolumes::fillVolume);
                    assertThatThrownBy(() -> writeValue("{b}:gold", 10)).hasMessageStartingWith("NOSPACE");
                });
        retryWrite(() -> jedis.del("{b}:item"));

        for (Path mountPoint : mountPoints.subList(0, 2)) {
            Files.delete(mountPoint.resolve("filler"));
        }
        await().atMost(ClusterFixture.WAIT_TIMEOUT)
                .ignoreException(JedisDataException.class)
                .untilAsserted(() -> writeValue("{b}:gold", 10));
        cluster.waitUntilHealthy();
    }

    @Test
    void deletedFieldsOfAFullShardMakeSpaceForNewPlayers() {
        AtomicInteger playerCount = new AtomicInteger();
        await().during(Duration.ofSeconds(8))
                .atMost(ClusterFixture.WAIT_TIMEOUT)
                .until(() -> {
                    int formerCount = playerCount.get();
                    assertThatThrownBy(() -> writePlayersUpTo(playerCount, Integer.MAX_VALUE))
                            .hasMessageStartingWith("NOSPACE");
                    return playerCount.get() == formerCount;
                });
        int fullCount = playerCount.get();

        IntStream.range(0, fullCount)
                .forEach(index -> retryWrite(() -> jedis.hdel("{b}:" + index, "0", "1", "2", "3", "4", "5", "6", "7")));

        await().atMost(ClusterFixture.WAIT_TIMEOUT)
                .ignoreException(JedisDataException.class)
                .untilAsserted(() -> writePlayersUpTo(playerCount, fullCount + fullCount / 16));
        assertThat(IntStream.range(0, fullCount))
                .allMatch(index -> jedis.hgetAll("{b}:" + index).size() == 24);
    }

    private void writePlayersUpTo(AtomicInteger playerCount, int expectedCount) {
        for (; playerCount.get() < expectedCount; playerCount.incrementAndGet()) {
            IdentityHashMap<byte[], byte[]> fields = new IdentityHashMap<>();
            IntStream.range(0, 32)
                    .forEach(field -> fields.put(Integer.toString(field).getBytes(UTF_8), createValue(400)));
            retryWrite(() -> jedis.hset(("{b}:" + playerCount).getBytes(UTF_8), fields));
        }
    }

    private byte[] createValue(int valueBytes) {
        byte[] bytes = new byte[valueBytes];
        random.nextBytes(bytes);
        return bytes;
    }

    private void startMembersWithTemporaryDirectory(String name) throws IOException {
        for (int index = 0; index < MEMBER_IDS.size(); index++) {
            Path directory = Files.createDirectory(mountPoints.get(index).resolve(name));
            HostLimitsTest.startNodeAfter(
                            cluster,
                            "export SHARDGATE_JVM_OPTIONS=-Djava.io.tmpdir=" + directory,
                            MEMBER_IDS.get(index))
                    .assertSuccess();
        }
        cluster.waitUntilHealthy();
    }

    /** Writes until each member has more than {@code fileCount} table files. */
    private void writeTableFiles(int fileCount) {
        AtomicInteger nextIndex = new AtomicInteger();
        for (Path mountPoint : mountPoints) {
            // A compaction may delete a file while it is listed.
            await().atMost(ClusterFixture.WAIT_TIMEOUT)
                    .ignoreException(UncheckedIOException.class)
                    .until(() -> {
                        for (int count = 0; count < 100; count++) {
                            writeValue("{b}:" + nextIndex.getAndIncrement(), 50_000);
                        }
                        return new DataDirectory(mountPoint.resolve("data"))
                                        .listFiles("live/stores/*/{FORMAT,*.sst}")
                                        .size()
                                > fileCount;
                    });
        }
    }

    private void writeValue(String key, int valueBytes) {
        byte[] value = createValue(valueBytes);
        retryWrite(() -> jedis.set(key.getBytes(UTF_8), value));
    }
}
