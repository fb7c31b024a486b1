package io.shardgate.disk.fault;

import static io.shardgate.disk.DiskFixtures.listKeys;
import static io.shardgate.disk.DiskFixtures.scanRows;
import static io.shardgate.disk.DiskFixtures.writeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreId;
import io.shardgate.disk.fault.FileInterceptor.CallKind;
import io.shardgate.disk.transfer.TransferNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FullVolumeCloseTest extends InterceptorTestBase {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** The disk closes its stores in the order of their IDs, and a read of the second one delays that. */
    @Test
    void closeEndsIfASecondFlushFailsDuringIt() throws InterruptedException {
        TransferNode node = new TransferNode(directory);
        List<ShardStore> stores = IntStream.range(0, 3)
                .mapToObj(shardId -> node.disk.openStore(new StoreId(shardId, 0)))
                .toList();
        stores.forEach(store -> writeRows(store, 100));
        stores.get(1).flushStore();
        interceptor.failCalls(".sst", FileInterceptor.ENOSPC, CallKind.WRITE);
        interceptor.hideFreeSpace(true);
        assertThatThrownBy(stores.getFirst()::flushStore).hasStackTraceContaining("No space left");
        CompletableFuture<Boolean> readStart = new CompletableFuture<>();
        CompletableFuture<Boolean> readEnd = new CompletableFuture<>();
        Thread.ofPlatform()
                .daemon()
                .start(() -> scanRows(
                        stores.get(1),
                        new byte[0],
                        new byte[] {-1, -1},
                        (_, _) -> readStart.complete(true) && readEnd.join()));
        assertThat(readStart).succeedsWithin(TIMEOUT);
        Thread closeThread = Thread.ofPlatform().daemon().start(node::close);
        await().atMost(TIMEOUT)
                .untilAsserted(
                        () -> assertThatThrownBy(() -> listKeys(stores.get(1))).hasMessageContaining("is closed"));

        assertThat(CompletableFuture.runAsync(stores.getLast()::flushStore))
                .failsWithin(TIMEOUT)
                .withThrowableThat()
                .withStackTraceContaining("No space left");
        readEnd.complete(false);

        assertThat(closeThread.join(TIMEOUT)).isTrue();
    }
}
