package io.shardgate.disk.transfer;

import static io.shardgate.disk.DiskFixtures.VALUE_BYTES;
import static io.shardgate.disk.DiskFixtures.createKey;
import static io.shardgate.disk.DiskFixtures.createRandomBytes;
import static io.shardgate.disk.DiskFixtures.invertByte;
import static io.shardgate.disk.DiskFixtures.listFiles;
import static io.shardgate.disk.DiskFixtures.listKeys;
import static io.shardgate.disk.DiskFixtures.readRow;
import static io.shardgate.disk.DiskFixtures.waitForState;
import static io.shardgate.disk.DiskFixtures.writeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.core.disk.CheckpointCopy;
import io.shardgate.core.disk.CheckpointCopy.State;
import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.TransferMessage.CheckpointFile;
import io.shardgate.core.message.TransferMessage.ChunkReply;
import io.shardgate.core.message.TransferMessage.ChunkRequest;
import io.shardgate.core.message.TransferMessage.FileListReply;
import io.shardgate.core.topology.CheckpointLocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Copies through relays, from changing senders and across restarts. */
class ResumedTransferTest {
    private static final int ROW_COUNT = 2000;
    private static final int PREFIX_BYTES = 1 << 20;
    private static final StoreId STORE_ID = new StoreId(4, 9);

    @TempDir
    Path directory;

    private final AtomicLong receivedTableBytes = new AtomicLong();
    private TransferNode source;
    private TransferNode relay;
    private TransferNode target;
    private ShardStore sourceStore;
    private CheckpointLocation location;

    @BeforeEach
    void createCheckpoint() {
        source = new TransferNode(directory.resolve("source"));
        relay = new TransferNode(directory.resolve("relay"));
        startTarget();
        sourceStore = source.disk.openStore(STORE_ID);
        writeRows(sourceStore, ROW_COUNT);
        location = source.resolveLocation(sourceStore.createCheckpoint());
    }

    @AfterEach
    void closeNodes() {
        for (TransferNode node : List.of(source, relay, target)) {
            node.close();
            assertThat(node.failure).isNotDone();
        }
    }

    @Test
    void relaysFileWhileReceivingIt() {
        limitSourceToPrefix();
        CheckpointCopy relayCopy = relay.disk.startCopy(location, 0);
        CheckpointCopy copy = copyPrefix(relay.resolveLocation(location));
        assertThat(relayCopy.getState()).isEqualTo(State.RUNNING);

        source.messageFilter = message -> message;
        waitForState(relayCopy.resumeCopy(location, 0), State.COMPLETED);

        assertInstalls(copy, ROW_COUNT);
    }

    @Test
    void relaysChunksFromMemory() throws Exception {
        CompletableFuture<Void> sourceRelease = new CompletableFuture<>();
        CompletableFuture<Void> targetRelease = new CompletableFuture<>();
        source.messageFilter = message -> {
            if (message instanceof ChunkRequest) {
                sourceRelease.join();
            }
            return message;
        };
        target.messageFilter = message -> {
            sourceRelease.complete(null);
            targetRelease.join();
            return message;
        };
        CheckpointCopy relayCopy = relay.disk.startCopy(location, 0);
        CheckpointCopy copy = target.disk.startCopy(relay.resolveLocation(location), 0);
        waitForState(relayCopy, State.COMPLETED);
        invertByte(findLargestTable(relay), PREFIX_BYTES);

        targetRelease.complete(null);

        assertInstalls(copy, ROW_COUNT);
    }

    @Test
    void keepsReceivedPrefixWhenRelayFails() throws IOException {
        limitSourceToPrefix();
        relay.disk.startCopy(location, 0);
        CheckpointCopy copy = copyPrefix(relay.resolveLocation(location));
        relay.environment.close();
        waitForState(copy, State.FAILED);

        source.messageFilter = message -> message;
        assertInstalls(copy.resumeCopy(location, 0), ROW_COUNT);

        assertThat(receivedTableBytes).hasValue(Files.size(findLargestTable(source)));
    }

    @Test
    void keepsTableThatLaterCheckpointShares() {
        CheckpointCopy copy = target.disk.startCopy(location, 0);
        waitForState(copy, State.COMPLETED);
        receivedTableBytes.set(0);
        writeRows(sourceStore, 1);

        assertInstalls(copy.resumeCopy(source.resolveLocation(sourceStore.createCheckpoint()), 0), ROW_COUNT);

        assertThat(receivedTableBytes).hasValue(0);
    }

    @Test
    void replacesTableOfSameNameFromAnotherStore() {
        limitSourceToPrefix();
        CheckpointCopy copy = copyPrefix(location);
        ShardStore otherStore = relay.disk.openStore(STORE_ID);
        writeRows(otherStore, 500);

        assertInstalls(copy.resumeCopy(relay.resolveLocation(otherStore.createCheckpoint()), 0), 500);
    }

    @Test
    void keepsCompleteTableAcrossRestarts() {
        waitForState(target.disk.startCopy(location, 0), State.COMPLETED);
        restartTarget();
        restartTarget();
        writeRows(sourceStore, 1);

        assertInstalls(target.disk.startCopy(source.resolveLocation(sourceStore.createCheckpoint()), 0), ROW_COUNT);

        assertThat(receivedTableBytes).hasValue(0);
        assertThat(target.directory.resolve("live/temporary")).isEmptyDirectory();
    }

    @Test
    void repeatsIncompleteTableAfterRestart() {
        limitSourceToPrefix();
        copyPrefix(location);
        restartTarget();
        source.messageFilter = message -> message;

        assertInstalls(target.disk.startCopy(location, 0), ROW_COUNT);
    }

    @Test
    void repeatsTableThatWasDamagedBeforeRestart() throws IOException {
        waitForState(target.disk.startCopy(location, 0), State.COMPLETED);
        invertByte(findLargestTable(target), PREFIX_BYTES);
        restartTarget();

        assertInstalls(target.disk.startCopy(location, 0), ROW_COUNT);

        assertThat(receivedTableBytes).hasValue(Files.size(findLargestTable(source)));
    }

    @Test
    void repeatsTableThatRelayDamaged() throws IOException {
        waitForState(relay.disk.startCopy(location, 0), State.COMPLETED);
        invertByte(findLargestTable(relay), PREFIX_BYTES);
        CheckpointCopy copy = target.disk.startCopy(relay.resolveLocation(location), 0);
        waitForState(copy, State.FAILED);

        assertInstalls(copy.resumeCopy(location, 0), ROW_COUNT);

        assertThat(sourceStore.findDamage()).isNull();
    }

    /** Counts the bytes of the table with the rows that the target receives from now on. */
    private void startTarget() {
        target = new TransferNode(directory.resolve("target"));
        receivedTableBytes.set(0);
        List<CheckpointFile> files = new ArrayList<>();
        target.messageFilter = message -> {
            if (message instanceof FileListReply reply) {
                files.clear();
                files.addAll(reply.files());
            } else if (message instanceof ChunkReply chunk
                    && files.get(chunk.fileIndex()).byteCount() > PREFIX_BYTES) {
                receivedTableBytes.addAndGet(chunk.data().remaining());
            }
            return message;
        };
    }

    private void restartTarget() {
        target.close();
        startTarget();
    }

    private void limitSourceToPrefix() {
        source.messageFilter =
                message -> message instanceof ChunkRequest request && request.offset() >= PREFIX_BYTES ? null : message;
    }

    private CheckpointCopy copyPrefix(CheckpointLocation sender) {
        CheckpointCopy copy = target.disk.startCopy(sender, 0);
        await().until(() -> copy.getCopiedBytes() >= PREFIX_BYTES);
        return copy;
    }

    private void assertInstalls(CheckpointCopy copy, int expectedRowCount) {
        waitForState(copy, State.COMPLETED);
        ShardStore store = target.disk.installCopy(copy, STORE_ID);
        assertThat(listKeys(store)).hasSize(expectedRowCount);
        assertThat(readRow(store, createKey(77))).isEqualTo(createRandomBytes(77, VALUE_BYTES));
    }

    private static Path findLargestTable(TransferNode node) throws IOException {
        return Collections.max(
                listFiles(node.directory.resolve("live"), ".sst"),
                Comparator.comparingLong(path -> path.toFile().length()));
    }
}
