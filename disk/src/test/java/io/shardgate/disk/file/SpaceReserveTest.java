package io.shardgate.disk.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpaceReserveTest {
    @Test
    void growsDirectlyAfterAReleaseIfSpaceIsAmple(@TempDir Path directory) throws IOException {
        SpaceReserve reserve = new SpaceReserve(directory);
        reserve.resizeReserve(4 << 20, 0);
        long fullBytes = reserve.getSizeBytes();
        reserve.releaseForData(2 * reserve.getVolumeBytes());

        reserve.resizeReserve(4 << 20, 0);

        assertThat(reserve.getSizeBytes()).isEqualTo(fullBytes);
    }
}
