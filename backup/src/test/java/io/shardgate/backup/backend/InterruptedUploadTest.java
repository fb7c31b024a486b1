package io.shardgate.backup.backend;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.SegmentName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InterruptedUploadTest {
    @Test
    void temporaryFileExpiresWithItsObject(@TempDir Path directory) throws IOException {
        ClusterArchive archive = ClusterArchive.createArchive(new ObjectStores(), "file://" + directory, 1);
        SegmentName keptName = new SegmentName(0, 5, 9);
        archive.writeSegment(keptName, List.of());
        Path expiredFile = createTemporaryFile(directory, new SegmentName(0, 0, 5));
        Path runningFile = createTemporaryFile(directory, new SegmentName(0, 9, 12));

        archive.deleteShardObjectsBefore(0, 5);

        assertThat(expiredFile).doesNotExist();
        assertThat(runningFile).exists();
        assertThat(archive.listSegments(0, 0)).containsExactly(keptName);
    }

    private static Path createTemporaryFile(Path directory, SegmentName name) throws IOException {
        return Files.createFile(
                DirectoryStore.createTemporaryPath(directory.resolve("1").resolve(name.formatPath())));
    }
}
