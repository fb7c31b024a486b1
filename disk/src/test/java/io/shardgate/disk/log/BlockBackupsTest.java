package io.shardgate.disk.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockBackupsTest {
    /** The longer copy reaches into the second block of its slot. */
    @ParameterizedTest
    @ValueSource(ints = {1_000, 4_088})
    void shortCopiesKeepNoBytesOfEarlierOnes(int earlierByteCount, @TempDir Path directory) throws IOException {

        try (BlockBackups backups = new BlockBackups(SegmentIo.createForDirectory(directory), directory)) {
            backups.resetBackups(createBackup("x".repeat(earlierByteCount)));

            backups.writeBackup(createBackup("first"));
            backups.writeBackup(createBackup("second"));
        }

        assertThat(Files.readString(directory.resolve(BlockBackups.FILE_NAME), ISO_8859_1))
                .contains("first", "second")
                .doesNotContain("xxxxxxxx");
    }

    private static BlockBackups.Backup createBackup(String text) {
        return new BlockBackups.Backup(1, 0, text.getBytes(ISO_8859_1));
    }
}
