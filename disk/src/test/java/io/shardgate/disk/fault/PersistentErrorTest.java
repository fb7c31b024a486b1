package io.shardgate.disk.fault;

import static io.shardgate.disk.DiskFixtures.createKey;
import static io.shardgate.disk.DiskFixtures.listFiles;
import static io.shardgate.disk.DiskFixtures.listKeys;
import static io.shardgate.disk.DiskFixtures.readRow;
import static io.shardgate.disk.DiskFixtures.waitForState;
import static io.shardgate.disk.DiskFixtures.writeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.shardgate.core.disk.CheckpointCopy;
import io.shardgate.core.disk.CheckpointFailedException;
import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreDamageException;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.topology.CheckpointLocation;
import io.shardgate.disk.fault.FileInterceptor.CallKind;
import io.shardgate.disk.transfer.TransferNode;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Errors that last are damage only if they are confined to a store. */
class PersistentErrorTest extends InterceptorTestBase {
    private static final StoreId STORE_ID = new StoreId(1, 0);
    private static final StoreId OTHER_STORE_ID = new StoreId(2, 0);
    private static final String STORE_PATH_PART = "/stores/shard-1-";
    private static final CallKind[] READS = {CallKind.BUFFERED_READ, CallKind.DIRECT_READ};
    private static final int ROW_COUNT = 100;

    private TransferNode node;
    private ShardStore store;

    @BeforeEach
    void fillStores() {
        node = new TransferNode(directory);
        node.disk.writeStateFile("member", new byte[1]);
        for (StoreId storeId : List.of(STORE_ID, OTHER_STORE_ID)) {
            ShardStore newStore = node.disk.openStore(storeId);
            writeRows(newStore, ROW_COUNT);
            newStore.flushStore();
            newStore.closeStore();
        }
        store = node.disk.openStore(STORE_ID);
    }

    @AfterEach
    void closeNode() {
        if (node != null) {
            interceptor.clearFault();
            node.close();
            assertThat(node.failure).isNotDone();
        }
    }

    @Test
    void reportsUnreadableStoreAsDamagedAndQuarantinesIt() {
        interceptor.failCalls(STORE_PATH_PART, FileInterceptor.EIO, READS);
        assertThatThrownBy(() -> readRow(store, createKey(50))).isInstanceOf(StoreDamageException.class);
        store.closeStore();
        assertThatThrownBy(() -> node.disk.openStore(STORE_ID)).isInstanceOf(StoreDamageException.class);
        assertThat(listKeys(node.disk.openStore(OTHER_STORE_ID))).hasSize(ROW_COUNT);
        node.disk.quarantineStore(STORE_ID, "unreadable");
        assertThat(node.disk.listStores()).containsExactly(OTHER_STORE_ID);
    }

    @Test
    void startsWithStoreDirectoryThatCannotBeListed() {
        node.close();
        interceptor.failCalls(STORE_PATH_PART, FileInterceptor.EIO, CallKind.values());
        node = new TransferNode(directory);
        assertThatThrownBy(() -> node.disk.openStore(STORE_ID)).isInstanceOf(StoreDamageException.class);
        assertThat(listKeys(node.disk.openStore(OTHER_STORE_ID))).hasSize(ROW_COUNT);
    }

    @Test
    void reportsNoDamageIfWholeDeviceFails() {
        interceptor.failCalls("", FileInterceptor.EIO, READS);
        assertThatThrownBy(() -> readRow(store, createKey(50))).isInstanceOf(UncheckedIOException.class);
        assertFailsWithoutDamage();
    }

    @Test
    void reportsNoDamageWithoutFileDescriptors() {
        interceptor.failCalls("", FileInterceptor.EMFILE, CallKind.OPEN);
        assertFailsWithoutDamage();
    }

    @Test
    void reportsNoDamageWithoutPermission() {
        interceptor.failCalls(".sst", FileInterceptor.EACCES, CallKind.OPEN);
        assertFailsWithoutDamage();
    }

    @Test
    void reportsFileThatTransferCannotReadAsDamage() {
        CheckpointLocation location = node.resolveLocation(store.createCheckpoint());
        interceptor.failCalls(".sst", FileInterceptor.EIO, READS);
        waitForState(node.disk.startCopy(location, 0), CheckpointCopy.State.FAILED);
        await().untilAsserted(() -> assertThat(store.findDamage()).contains(".sst"));
    }

    @Test
    void verifiesStoreWithoutPageCache() {
        interceptor.failCalls("", FileInterceptor.EIO, CallKind.BUFFERED_READ);
        assertThat(store.verifyNextFiles(Long.MAX_VALUE)).isZero();
        assertThat(interceptor.clearFault()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"0", "MANIFEST-", "CURRENT"})
    void failsCopyThatOnlyPageCacheHolds(String namePrefix) {
        CheckpointLocation location = node.resolveLocation(store.createCheckpoint());
        interceptor.failCalls("/copy-1/" + namePrefix, FileInterceptor.EIO, CallKind.DIRECT_READ);
        waitForState(node.disk.startCopy(location, 0), CheckpointCopy.State.FAILED);
        waitForState(node.disk.startCopy(location, 0), CheckpointCopy.State.COMPLETED);
        assertThat(store.findDamage()).isNull();
    }

    @Test
    void keepsStoreUsableIfHardLinksAreRefused() {
        interceptor.failCalls("", FileInterceptor.EPERM, CallKind.LINK);
        assertThatThrownBy(store::createCheckpoint).isInstanceOf(CheckpointFailedException.class);
        assertThat(directory.resolve("live/temporary")).isEmptyDirectory();
        writeRows(store, 2 * ROW_COUNT);
        store.flushStore();
        assertThat(listKeys(store)).hasSize(2 * ROW_COUNT);
    }

    /** A power loss can undo the rename, and would then restore a store that lacks files. */
    @Test
    void keepsTrashWhoseRenameWasNotSynced() {
        store.closeStore();
        interceptor.failCalls("", FileInterceptor.EIO, CallKind.SYNC);
        assertThatThrownBy(() -> node.disk.deleteStore(STORE_ID)).isInstanceOf(UncheckedIOException.class);
        interceptor.clearFault();
        node.disk.deleteStore(OTHER_STORE_ID);
        await().during(Duration.ofMillis(500))
                .until(() -> listFiles(directory.resolve("trash"), ".sst").size() == 1);
    }

    private void assertFailsWithoutDamage() {
        assertThatThrownBy(() -> store.verifyNextFiles(Long.MAX_VALUE)).isInstanceOf(UncheckedIOException.class);
        assertThat(store.findDamage()).isNull();
        store.closeStore();
        assertThatThrownBy(() -> node.disk.openStore(STORE_ID)).isInstanceOf(UncheckedIOException.class);
        interceptor.clearFault();
        assertThat(listKeys(node.disk.openStore(STORE_ID))).hasSize(ROW_COUNT);
    }
}
