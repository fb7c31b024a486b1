package io.shardgate.disk.transfer;

import static io.shardgate.disk.DiskFixtures.findFile;
import static io.shardgate.disk.DiskFixtures.flipBits;
import static io.shardgate.disk.DiskFixtures.waitForState;
import static io.shardgate.disk.DiskFixtures.writeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.core.disk.CheckpointCopy;
import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.topology.CheckpointLocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamagedTransferTest {
    private static final StoreId STORE_ID = new StoreId(4, 9);

    @TempDir
    Path directory;

    private TransferNode source;
    private TransferNode target;
    private ShardStore store;
    private CheckpointLocation location;

    /** The first copy leaves the table's index and filter in the caches of both nodes, as an aborted move does. */
    @BeforeEach
    void copyAndCancel() {
        source = new TransferNode(directory.resolve("source"));
        target = new TransferNode(directory.resolve("target"));
        store = source.disk.openStore(STORE_ID);
        writeRows(store, 100);
        location = source.resolveLocation(store.createCheckpoint());
        CheckpointCopy copy = target.disk.startCopy(location, 0);
        waitForState(copy, CheckpointCopy.State.COMPLETED);
        copy.cancelCopy();
    }

    @AfterEach
    void closeNodes() {
        source.close();
        target.close();
        assertThat(source.failure).isNotDone();
        assertThat(target.failure).isNotDone();
    }

    /** The filter, the index and the other metadata are in the last 3 KB. */
    @Test
    void refusesTableWithDamagedBlockThatIsCached() throws IOException {
        Path table = findFile(source.directory.resolve("live/temporary"), ".sst");
        for (long offset = Files.size(table) - 3000; offset < Files.size(table); offset += 100) {
            flipBits(table, offset, 1);
            waitForState(target.disk.startCopy(location, 0), CheckpointCopy.State.FAILED);
            flipBits(table, offset, 1);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {".sst", "MANIFEST-", "CURRENT"})
    void reportsDamagedFileToSourceStore(String namePart) throws IOException {
        Path path = findFile(source.directory.resolve("live/temporary"), namePart);
        flipBits(path, Files.size(path) / 2, 1);
        waitForState(target.disk.startCopy(location, 0), CheckpointCopy.State.FAILED);
        await().untilAsserted(() -> assertThat(store.findDamage()).contains(namePart));
    }
}
