package io.shardgate.acceptance.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.exceptions.JedisDataException;

/** The members of group 0 have volumes of 80 MiB. Every key is in one of its shards. */
class FullDiskTest {
    private static final int VOLUME_BYTES = 80 << 20;
    private static final int VALUE_BYTES = 50_000;
    private static final List<String> MEMBER_IDS = List.of("storage-0-0", "storage-0-1", "storage-0-2");

    private final List<Path> mountPoints = new ArrayList<>();
    private ClusterFixture cluster;
    private Jedis jedis;

    /** The keys from this index up to {@link #nextIndex}, exclusive, exist. */
    private int firstIndex;

    private int nextIndex;

    @Test
    void fullGroupReadsDeletesRestartsAndMovesItsShardAway(@TempDir Path directory) throws IOException {
        try (SmallVolumes volumes = new SmallVolumes(directory)) {
            for (String _ : MEMBER_IDS) {
                mountPoints.add(volumes.mountVolume("size=" + VOLUME_BYTES));
            }
            try (ClusterFixture startedCluster = ClusterFixture.startCluster(2, 1, 2);
                    Jedis connection = startedCluster.connectJedis(0)) {
                cluster = startedCluster;
                jedis = connection;
                cluster.waitUntilHealthy();
                for (int index = 0; index < MEMBER_IDS.size(); index++) {
                    cluster.killNode(MEMBER_IDS.get(index));
                    SmallVolumes.moveDataDirectory(cluster, MEMBER_IDS.get(index), mountPoints.get(index));
                }
                cluster.startAllNodes();
                assertThat(cluster.locateKey("{b}").get("group").asInt()).isZero();

                checkVolumesFullOfData();
                checkVolumesFilledDuringCompactions();
                checkVolumesFilledByAnotherProgram();
                checkDrainIntoSmallVolumes();
            }
        }
    }

    private void checkVolumesFullOfData() {
        writeUntilRefused();
        assertThat((long) nextIndex * VALUE_BYTES).isGreaterThan(VOLUME_BYTES / 2);
        restartMembers();
        assertStoredValues();

        deleteKeys(nextIndex / 3);

        waitForWritesUpTo(nextIndex + nextIndex / 10);
    }

    private void waitForWritesUpTo(int endIndex) {
        await().atMost(ClusterFixture.WAIT_TIMEOUT)
                .ignoreException(JedisDataException.class)
                .untilAsserted(() -> writeKeysUpTo(endIndex));
        assertMembersRun();
    }

    /** A compaction that ends may free the margin again, so each write may succeed or be refused. */
    private void checkVolumesFilledDuringCompactions() throws IOException {
        resizeVolumes(2 * VOLUME_BYTES);
        waitForWritesUpTo(nextIndex + VOLUME_BYTES / 8 / VALUE_BYTES);
        mountPoints.forEach(SmallVolumes::fillVolume);

        try {
            writeKeysUpTo(nextIndex + 10);
        } catch (JedisDataException error) {
            assertThat(error).hasMessageStartingWith("NOSPACE");
        }
        assertStoredValues();
        deleteFillers();
        waitForWritesUpTo(nextIndex + 10);
        cluster.waitUntilHealthy();
    }

    private void checkVolumesFilledByAnotherProgram() {
        // The margin must exceed the garbage that compactions can still free.
        resizeVolumes(4 * VOLUME_BYTES);
        fillVolumes();
        writeUntilRefused();
        cluster.waitForStatus(status -> status.get("problems").toString().contains("group 0 is out of disk space"));
        assertThat(cluster.readMetric(MEMBER_IDS.getFirst(), "shardgate_disk_space_low"))
                .isOne();
        deleteKeys(10);
        fillVolumes();
        try (ScheduledExecutorService filler = Executors.newSingleThreadScheduledExecutor()) {
            Future<?> filling =
                    filler.scheduleWithFixedDelay(this::keepVolumesBelowMargin, 0, 10, TimeUnit.MILLISECONDS);
            restartMembers();
            assertOnlyDeletionsRun();
            assertThat(filling).isNotDone();
        }
        cluster.moveShard(0, 1);

        assertStoredValues();
        assertMembersRun();
    }

    private void assertOnlyDeletionsRun() {
        try (Pipeline pipeline = jedis.pipelined()) {
            // The second deletion shares a batch with the refused write.
            var earlierReplies = List.of(pipeline.del(getKey(firstIndex++)), pipeline.del(getKey(firstIndex++)));
            var writeReply = pipeline.set(getKey(nextIndex), new byte[1]);
            var laterReply = pipeline.del(getKey(firstIndex));
            pipeline.sync();
            assertThatThrownBy(writeReply::get).hasMessageStartingWith("NOSPACE");
            assertThat(earlierReplies)
                    .allSatisfy(reply -> assertThat(reply.get()).isOne());
            assertThatThrownBy(laterReply::get).hasMessageStartingWith("NOSPACE not executed");
        }
    }

    private void checkDrainIntoSmallVolumes() throws IOException {
        deleteFillers();
        resizeVolumes(VOLUME_BYTES);
        writeKeysUpTo(firstIndex + VOLUME_BYTES / VALUE_BYTES);
        cluster.waitForStatus(
                status -> status.get("shards").get(0).get("sizeBytes").asLong() > VOLUME_BYTES * 0.9);

        cluster.runCommand("group", "drain", "--group", 1).assertFailure("storage-0-0 needs", "of free disk space");
        cluster.runCommand("move", "--shard", 0, "--to-group", 0).assertFailure("of free disk space");
        assertMembersRun();
    }

    private void deleteFillers() throws IOException {
        for (Path mountPoint : mountPoints) {
            Files.delete(mountPoint.resolve("filler"));
        }
    }

    /** Takes what compactions free beyond half of the margin, and so nothing that a node has released from its reserve. */
    private void keepVolumesBelowMargin() {
        for (Path mountPoint : mountPoints) {
            long excessBytes =
                    mountPoint.toFile().getUsableSpace() - mountPoint.toFile().getTotalSpace() / 20;
            if (excessBytes > 0) {
                try {
                    Files.write(mountPoint.resolve("filler"), new byte[(int) excessBytes], StandardOpenOption.APPEND);
                } catch (IOException error) {
                    throw new UncheckedIOException(error);
                }
            }
        }
    }

    private void resizeVolumes(int sizeBytes) {
        mountPoints.forEach(mountPoint -> SmallVolumes.resizeVolume(mountPoint, sizeBytes));
    }

    /** A running compaction holds its input and its output. If it then freed more than the margin, the volume would not be full. */
    private void fillVolumes() {
        long maxTableBytes = (long) (nextIndex - firstIndex) * VALUE_BYTES + VOLUME_BYTES / 4;
        await().atMost(ClusterFixture.WAIT_TIMEOUT)
                .ignoreException(UncheckedIOException.class)
                .untilAsserted(() -> {
                    for (Path mountPoint : mountPoints) {
                        long tableBytes = sumTableBytes(mountPoint);
                        SmallVolumes.fillVolume(mountPoint);
                        tableBytes = Math.max(tableBytes, sumTableBytes(mountPoint));
                        assertThat(tableBytes).isLessThan(maxTableBytes);
                    }
                });
    }

    private static long sumTableBytes(Path mountPoint) throws IOException {
        try (Stream<Path> files = Files.walk(mountPoint)) {
            return files.filter(file -> file.toString().endsWith(".sst"))
                    .mapToLong(file -> file.toFile().length())
                    .sum();
        }
    }

    private void restartMembers() {
        assertMembersRun();
        MEMBER_IDS.forEach(cluster::killNode);
        cluster.startAllNodes();
    }

    private void writeUntilRefused() {
        assertThatThrownBy(() -> writeKeysUpTo(Integer.MAX_VALUE)).hasMessageStartingWith("NOSPACE");
    }

    private void writeKeysUpTo(int endIndex) {
        for (; nextIndex < endIndex; nextIndex++) {
            retryWrite(() -> jedis.set(getKey(nextIndex), createValue(nextIndex)));
        }
    }

    private void deleteKeys(int keyCount) {
        for (int endIndex = firstIndex + keyCount; firstIndex < endIndex; firstIndex++) {
            retryWrite(() -> jedis.del(getKey(firstIndex)));
        }
    }

    /** A loaded machine can cause the errors that a client must retry. */
    static void retryWrite(Runnable write) {
        boolean hasTimedOut = false;
        for (int attempt = 1; ; attempt++) {
            try {
                write.run();
                return;
            } catch (JedisDataException error) {
                // After the TIMEOUT of a plain write, the protocol refuses its slot at least once.
                boolean isSlotFenced = hasTimedOut && error.getMessage().equals("CLUSTERDOWN");
                if (attempt == 10 || !(isSlotFenced || error.getMessage().matches("(TRYAGAIN|TIMEOUT) .*"))) {
                    throw error;
                }
                hasTimedOut |= error.getMessage().startsWith("TIMEOUT");
                LockSupport.parkNanos(isSlotFenced ? TimeUnit.MILLISECONDS.toNanos(300) : 0);
            }
        }
    }

    private void assertStoredValues() {
        for (int index = 0; index < nextIndex; index++) {
            assertThat(jedis.get(getKey(index)))
                    .as("value of index=%d", index)
                    .isEqualTo(index < firstIndex ? null : createValue(index));
        }
    }

    private void assertMembersRun() {
        assertThat(MEMBER_IDS).allMatch(nodeId -> ClusterFixture.isProcessRunning(cluster.getPid(nodeId)));
    }

    private static byte[] getKey(int index) {
        return ("{b}:" + index).getBytes(UTF_8);
    }

    private static byte[] createValue(int index) {
        byte[] value = new byte[VALUE_BYTES];
        new Random(index).nextBytes(value);
        return value;
    }
}
