package io.shardgate.core.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ContinuityDirectoryTest {
    private static final long DISK_ID = 7;
    private static final byte[] CONTENT = {1, 2, 3};

    @TempDir
    private Path root;

    private Path dataDirectory;
    private ContinuityDirectory directory;

    @BeforeEach
    void createDirectories() throws IOException {
        dataDirectory = Files.createDirectory(root.resolve("data"));
        directory = new ContinuityDirectory(root.resolve("continuity"));
    }

    @Test
    void keepsOneRecordForEachDataDirectoryAndDisk() throws IOException {
        Path copy = Files.createDirectory(root.resolve("copy"));
        writeRecord(dataDirectory, DISK_ID);

        try (ContinuityFile original = directory.openFile(dataDirectory, DISK_ID)) {
            assertThat(readRecord(copy, DISK_ID)).isNull();
            assertThat(readRecord(dataDirectory, DISK_ID + 1)).isNull();
            assertThat(original.readContent()).isEqualTo(CONTENT);
        }
        assertThat(readRecord(Files.createSymbolicLink(root.resolve("link"), dataDirectory), DISK_ID))
                .isEqualTo(CONTENT);
    }

    @Test
    void findsTheRecordsOfADiskAtOtherPaths() throws IOException {
        Path movedDirectory = Files.createDirectory(root.resolve("moved"));
        writeRecord(dataDirectory, DISK_ID);
        writeRecord(movedDirectory, DISK_ID);
        writeRecord(dataDirectory, DISK_ID + 1);
        Files.delete(dataDirectory);

        assertThat(directory.readOtherRecords(movedDirectory, DISK_ID)).containsExactly(CONTENT);
        assertThat(directory.readOtherRecords(movedDirectory, DISK_ID + 2)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"data, c0:1, true", "other, c1:1, true", "other, c0:1, false", "data, c1:1, false"})
    void coordinatorDeletesTheRecordsThatItOutdates(String directoryName, String address, boolean isKept)
            throws IOException {
        writeCoordinatorRecord();
        writeRecord(dataDirectory, DISK_ID);

        directory
                .openCoordinatorFile(Files.createDirectories(root.resolve(directoryName)), address)
                .close();

        assertThat(readCoordinatorRecord()).isEqualTo(isKept ? CONTENT : null);
        assertThat(readRecord(dataDirectory, DISK_ID)).isEqualTo(CONTENT);
    }

    /** In two containers, one path names two directories. */
    @Test
    void runningCoordinatorsWithTheSamePathKeepTheirRecords() throws IOException {
        try (ContinuityFile file = directory.openCoordinatorFile(dataDirectory, "c0:1");
                ContinuityFile otherFile = directory.openCoordinatorFile(dataDirectory, "c1:1")) {
            file.writeContent(CONTENT);
            assertThat(otherFile.readContent()).isNull();
        }

        assertThat(readCoordinatorRecord()).isEqualTo(CONTENT);
    }

    @Test
    void coordinatorSharesNoProofWithThePreviousRelease() throws IOException {
        writeCoordinatorRecord();
        writeRecord(dataDirectory, 0);

        assertThat(readCoordinatorRecord()).isNull();
        assertThat(readRecord(dataDirectory, 0)).isNull();
    }

    @Test
    void returnsTheLastWriteAfterDamageToAnyByte() throws IOException {
        try (ContinuityFile file = directory.openFile(dataDirectory, DISK_ID)) {
            file.writeContent(new byte[20]);
            file.writeContent(CONTENT);
        }
        Path path = listFiles().getFirst();
        byte[] intactBytes = Files.readAllBytes(path);

        for (int offset = 0; offset < intactBytes.length; offset++) {
            if (offset % 1_024 < 24) {
                byte[] damagedBytes = intactBytes.clone();
                damagedBytes[offset] = (byte) ~damagedBytes[offset];
                Files.write(path, damagedBytes);
                assertThat(readRecord(dataDirectory, DISK_ID))
                        .as("offset=%d", offset)
                        .isEqualTo(CONTENT);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10, 5_000})
    void treatsAnOverwrittenFileAsMissing(int byteCount) throws IOException {
        writeRecord(dataDirectory, DISK_ID);
        byte[] randomBytes = new byte[byteCount];
        new Random(1).nextBytes(randomBytes);
        Files.write(listFiles().getFirst(), randomBytes);

        assertThat(readRecord(dataDirectory, DISK_ID + 1)).isNull();
        assertThat(readRecord(dataDirectory, DISK_ID)).isNull();
        writeRecord(dataDirectory, DISK_ID);
        assertThat(readRecord(dataDirectory, DISK_ID)).isEqualTo(CONTENT);
    }

    @Test
    void deletesOnlyTheOldestRecordsOfAbsentDirectoriesAndReplacedDisks() throws IOException {
        writeRecord(dataDirectory, DISK_ID);
        Path otherDirectory = Files.createDirectory(root.resolve("other"));
        for (int diskId = 1; diskId <= ContinuityDirectory.MAX_UNUSED_FILE_COUNT + 5; diskId++) {
            writeRecord(otherDirectory, diskId);
        }
        for (int index = 0; index < 5; index++) {
            Path deletedDirectory = Files.createDirectory(root.resolve("deleted-" + index));
            writeRecord(deletedDirectory, DISK_ID);
            Files.delete(deletedDirectory);
        }

        assertThat(readRecord(dataDirectory, DISK_ID)).isEqualTo(CONTENT);
        assertThat(listFiles()).hasSize(ContinuityDirectory.MAX_UNUSED_FILE_COUNT + 2);
        assertThat(readRecord(Files.createDirectory(root.resolve("deleted-4")), DISK_ID))
                .isEqualTo(CONTENT);
    }

    @Test
    void refusesADirectoryInsideTheDataDirectory() {
        directory = new ContinuityDirectory(dataDirectory.resolve("continuity"));

        assertThatThrownBy(() -> readRecord(dataDirectory, DISK_ID))
                .hasMessageContainingAll("--continuity-directory", "would be restored with it");
    }

    private void writeRecord(Path owner, long diskId) throws IOException {
        try (ContinuityFile file = directory.openFile(owner, diskId)) {
            file.writeContent(CONTENT);
        }
    }

    private byte[] readRecord(Path owner, long diskId) throws IOException {
        try (ContinuityFile file = directory.openFile(owner, diskId)) {
            return file.readContent();
        }
    }

    private void writeCoordinatorRecord() throws IOException {
        try (ContinuityFile file = directory.openCoordinatorFile(dataDirectory, "c0:1")) {
            file.writeContent(CONTENT);
        }
    }

    private byte[] readCoordinatorRecord() throws IOException {
        try (ContinuityFile file = directory.openCoordinatorFile(dataDirectory, "c0:1")) {
            return file.readContent();
        }
    }

    private List<Path> listFiles() throws IOException {
        return DurableFiles.listDirectory(directory.path());
    }
}
