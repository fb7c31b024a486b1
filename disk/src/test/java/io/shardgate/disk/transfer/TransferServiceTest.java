package io.shardgate.disk.transfer;

import static io.shardgate.disk.DiskFixtures.VALUE_BYTES;
import static io.shardgate.disk.DiskFixtures.createKey;
import static io.shardgate.disk.DiskFixtures.createPut;
import static io.shardgate.disk.DiskFixtures.createRandomBytes;
import static io.shardgate.disk.DiskFixtures.encodeText;
import static io.shardgate.disk.DiskFixtures.getTotalBytes;
import static io.shardgate.disk.DiskFixtures.listFiles;
import static io.shardgate.disk.DiskFixtures.listKeys;
import static io.shardgate.disk.DiskFixtures.readRow;
import static io.shardgate.disk.DiskFixtures.waitForState;
import static io.shardgate.disk.DiskFixtures.writeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.shardgate.core.disk.CheckpointCopy;
import io.shardgate.core.disk.CheckpointCopy.State;
import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreDamageException;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.TransferMessage.CheckpointFile;
import io.shardgate.core.message.TransferMessage.ChunkReply;
import io.shardgate.core.message.TransferMessage.ChunkRequest;
import io.shardgate.core.message.TransferMessage.FileListReply;
import io.shardgate.core.topology.CheckpointLocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransferServiceTest {
    private static final int ROW_COUNT = 6000;
    private static final long SLOW_BYTES_PER_SECOND = 100_000;
    private static final StoreId STORE_ID = new StoreId(4, 9);

    @TempDir
    Path directory;

    private TransferNode source;
    private TransferNode target;
    private CheckpointLocation location;

    @BeforeEach
    void createCheckpoint() {
        source = new TransferNode(directory.resolve("source"));
        target = new TransferNode(directory.resolve("target"));
        ShardStore store = source.disk.openStore(STORE_ID);
        writeRows(store, ROW_COUNT);
        store.flushStore();
        writeRows(store, 10);
        location = source.resolveLocation(store.createCheckpoint());
        store.closeStore();
    }

    @AfterEach
    void closeNodes() {
        source.close();
        target.close();
        assertThat(target.failure).isNotDone();
    }

    @Test
    void copiesToThreeReceiversAfterSourceStoreIsDeleted() {
        source.disk.deleteStore(STORE_ID);
        try (TransferNode second = new TransferNode(directory.resolve("second"));
                TransferNode third = new TransferNode(directory.resolve("third"))) {
            List<TransferNode> nodes = List.of(target, second, third);
            List<CheckpointCopy> copies =
                    nodes.stream().map(node -> node.disk.startCopy(location, 0)).toList();
            for (int i = 0; i < nodes.size(); i++) {
                waitForState(copies.get(i), State.COMPLETED);
                assertThat(copies.get(i).getCopiedBytes()).isEqualTo(location.byteCount());
                ShardStore store = nodes.get(i).disk.installCopy(copies.get(i), STORE_ID);
                assertThat(store.getAppliedSequence()).isEqualTo(2);
                assertThat(listKeys(store)).hasSize(ROW_COUNT);
                assertThat(readRow(store, createKey(77))).isEqualTo(createRandomBytes(77, VALUE_BYTES));
            }
        }
    }

    @Test
    void copiesEmptyStore() {
        location =
                source.resolveLocation(source.disk.openStore(new StoreId(5, 0)).createCheckpoint());
        assertThat(listKeys(copyAndInstall())).isEmpty();
    }

    /** At this rate, each file is verified before the next one arrives. */
    @Test
    void completesCopyWhoseFilesArriveOneAtATime() {
        location =
                source.resolveLocation(source.disk.openStore(new StoreId(5, 0)).createCheckpoint());
        waitForState(target.disk.startCopy(location, 100), State.COMPLETED);
    }

    @Test
    void replacesExistingStoreDurably() {
        ShardStore oldStore = target.disk.openStore(STORE_ID);
        oldStore.applyBatch(List.of(createPut(encodeText("old"), new byte[1])), 50);
        oldStore.flushStore();
        oldStore.closeStore();
        copyAndInstall();
        target.close();
        target = new TransferNode(target.directory);
        assertThat(target.disk.listStores()).containsExactly(STORE_ID);
        assertThat(listKeys(target.disk.openStore(STORE_ID))).hasSize(ROW_COUNT).doesNotContain("old");
    }

    /** An absent key is answered from the cache only if its filter partition is there. */
    @Test
    void loadsFiltersIntoCache() throws IOException {
        ShardStore sourceStore = source.disk.openStore(STORE_ID);
        for (int i = 0; i < 2; i++) {
            writeRows(sourceStore, 1);
            sourceStore.flushStore();
        }
        // RocksDB itself loads the filters of level 0. Wait until its four files are compacted into one of rows and one
        // with the sequence.
        await().until(() ->
                listFiles(source.directory.resolve("live/stores"), ".sst").size() == 2);
        location = source.resolveLocation(sourceStore.createCheckpoint());
        ShardStore store = copyAndInstall();
        // A lookup that needs the disk now fails.
        for (Path table : listFiles(target.directory.resolve("live/stores"), ".sst")) {
            Files.write(table, new byte[0]);
        }
        assertThat(IntStream.range(0, 600)
                        .filter(i -> isAbsent(store, encodeText(String.format("row-%07dx", i))))
                        .count())
                .isGreaterThan(570);
    }

    private static boolean isAbsent(ShardStore store, byte[] key) {
        try {
            return readRow(store, key) == null;
        } catch (StoreDamageException e) {
            return false;
        }
    }

    @Test
    void staysWithinRateLimit() {
        long startNanos = System.nanoTime();
        CheckpointCopy copy = target.disk.startCopy(location, SLOW_BYTES_PER_SECOND);
        await().until(() -> copy.getCopiedBytes() > SLOW_BYTES_PER_SECOND / 2);
        long copiedBytes = copy.getCopiedBytes();
        double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
        assertThat((double) copiedBytes).isLessThan((elapsedSeconds + 0.1) * SLOW_BYTES_PER_SECOND);
    }

    @Test
    void deletesFilesOfRunningCopyOnCancel() {
        CheckpointCopy copy = startSlowCopy();
        copy.cancelCopy();
        assertCopyFails(copy);
    }

    @Test
    void deletesFilesOfCompletedCopyOnCancel() {
        CheckpointCopy copy = target.disk.startCopy(location, 0);
        waitForState(copy, State.COMPLETED);
        copy.cancelCopy();
        assertCopyFails(copy);
    }

    @Test
    void failsWhenCheckpointIsDeleted() {
        CheckpointCopy copy = startSlowCopy();
        source.disk.deleteCheckpoint(location);
        assertCopyFails(copy);
        assertCopyFails(target.disk.startCopy(location, 0));
    }

    @Test
    void failsWhenSourceStops() {
        CheckpointCopy copy = startSlowCopy();
        source.environment.close();
        assertCopyFails(copy);
    }

    @Test
    void failsWhenSourceStalls() {
        source.messageFilter = message -> message instanceof ChunkRequest ? null : message;
        assertCopyFails(target.disk.startCopy(location, 0));
    }

    @Test
    void failsOnDamagedChunkWithoutStoppingSource() {
        target.messageFilter = message -> {
            if (message instanceof ChunkReply chunk && chunk.offset() > 0) {
                chunk.data().put(0, (byte) (chunk.data().get(0) ^ 1));
            }
            return message;
        };
        assertCopyFails(target.disk.startCopy(location, 0));
        target.messageFilter = message -> message;
        assertThat(listKeys(copyAndInstall())).hasSize(ROW_COUNT);
    }

    @Test
    void refusesFileNameOutsideDirectory() {
        target.messageFilter = message -> message instanceof FileListReply reply
                ? new FileListReply(reply.copyId(), List.of(new CheckpointFile("../1.sst", location.byteCount(), 1)))
                : message;
        CheckpointCopy copy = target.disk.startCopy(location, 0);
        assertCopyFails(copy);
        assertThat(copy.getCopiedBytes()).isZero();
    }

    @Test
    void refusesOversizedChunkRequest() {
        source.messageFilter = message -> message instanceof ChunkRequest request
                ? new ChunkRequest(request.copyId(), request.checkpointId(), 0, 0, Integer.MAX_VALUE)
                : message;
        assertCopyFails(target.disk.startCopy(location, 0));
        assertThat(source.failure).isNotDone();
    }

    @Test
    void failsOnUnexpectedSequence() {
        assertCopyFails(target.disk.startCopy(
                new CheckpointLocation(
                        location.address(), location.checkpointId(), 3, location.byteCount(), location.nodeId()),
                0));
    }

    private ShardStore copyAndInstall() {
        CheckpointCopy copy = target.disk.startCopy(location, 0);
        waitForState(copy, State.COMPLETED);
        return target.disk.installCopy(copy, STORE_ID);
    }

    private CheckpointCopy startSlowCopy() {
        CheckpointCopy copy = target.disk.startCopy(location, SLOW_BYTES_PER_SECOND);
        await().until(() -> copy.getCopiedBytes() > 0);
        return copy;
    }

    private void assertCopyFails(CheckpointCopy copy) {
        waitForState(copy, State.FAILED);
        assertThatThrownBy(() -> target.disk.installCopy(copy, STORE_ID)).isInstanceOf(IllegalStateException.class);
        copy.cancelCopy();
        await().untilAsserted(() -> assertThat(getTotalBytes(target.directory)).isZero());
    }
}
