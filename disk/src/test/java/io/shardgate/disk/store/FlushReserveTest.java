package io.shardgate.disk.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.disk.VolumeSpace;
import io.shardgate.disk.file.SpaceReserve;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FlushReserveTest {
    /** A deficit that no release reduces is what a flush sees while another program takes all released space. */
    @Test
    void flushOnAVolumeThatStaysFullLeavesTheReserveThatDeletionsNeed(@TempDir Path directory) throws IOException {
        SpaceReserve reserve = new SpaceReserve(directory);
        reserve.resizeReserve(12 << 20, 0);
        VolumeSpace fullVolume = new VolumeSpace(0, 1 << 30);
        try (RocksResources resources = new RocksResources(CatalogFixture.MEMORY_BYTES, reserve.getVolumeBytes());
                StoreMaintenance maintenance =
                        new StoreMaintenance(List.of(), resources, reserve, Duration.ofHours(1))) {
            maintenance.adaptToSpace(fullVolume);
            maintenance.addUnflushedBytes(2 * reserve.getVolumeBytes());

            maintenance.provideFlushSpace();
        }

        assertThat(reserve.getSizeBytes())
                .as("the reserve after the flush")
                .isGreaterThan(fullVolume.getMinAvailableBytes());
    }
}
