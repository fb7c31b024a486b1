package io.shardgate.disk;

import static io.shardgate.disk.DiskFixtures.openDisk;
import static io.shardgate.disk.DiskFixtures.writeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.disk.VolumeSpace;
import io.shardgate.disk.fault.InterceptorTestBase;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CapacityMonitorTest extends InterceptorTestBase {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** Otherwise the space that a compaction has got from the reserve would admit further writes. */
    @Test
    void releasedPartOfTheReserveRaisesTheMargin() {
        try (FileDisk disk = openDisk(directory)) {
            ShardStore store = disk.openStore(new StoreId(0, 0));
            VolumeSpace intactSpace =
                    await().atMost(TIMEOUT).until(disk::getVolumeSpace, space -> space.reserveBytes() > 7 << 20);
            interceptor.hideFreeSpace(true);

            writeRows(store, 3_000);
            store.flushStore();

            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(disk.getVolumeSpace().getMinFreeBytes())
                            .isGreaterThan(intactSpace.getMinFreeBytes() + (3 << 20)));
        }
    }
}
