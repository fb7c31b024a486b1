package io.shardgate.disk;

import static io.shardgate.disk.DiskFixtures.encodeText;
import static io.shardgate.disk.DiskFixtures.getTotalBytes;
import static io.shardgate.disk.DiskFixtures.invertByte;
import static io.shardgate.disk.DiskFixtures.listFiles;
import static io.shardgate.disk.DiskFixtures.listKeys;
import static io.shardgate.disk.DiskFixtures.openDisk;
import static io.shardgate.disk.DiskFixtures.writeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.core.disk.CorruptionException;
import io.shardgate.core.disk.Quarantine;
import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.file.FileEnvelope;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
    @TempDir
    Path directory;

    private FileDisk openDisk() {
        return FileDisk.openDisk(new DiskSettings(directory, 16 << 20, "storage-0-0", "127.0.0.1:1"));
    }

    @Test
    void replacesStateFiles() {
        try (FileDisk disk = openDisk()) {
            assertThat(disk.readStateFile("member")).isNull();
            disk.writeStateFile("member", encodeText("first content"));
            disk.writeStateFile("member", encodeText("second"));
            assertThatThrownBy(() -> disk.writeStateFile("../member", new byte[1]))
                    .isInstanceOf(IllegalArgumentException.class);
        }
        try (FileDisk disk = openDisk()) {
            assertThat(disk.readStateFile("member")).isEqualTo(encodeText("second"));
        }
    }

    @Test
    void detectsDamageToEveryByteOfStateFile() throws IOException {
        try (FileDisk disk = openDisk()) {
            disk.writeStateFile("member", encodeText("content"));
            Path path = directory.resolve("live/state/member");
            for (int offset = 0; offset < Files.size(path); offset++) {
                invertByte(path, offset);
                assertThatThrownBy(() -> disk.readStateFile("member")).isInstanceOf(CorruptionException.class);
                invertByte(path, offset);
            }
            Files.write(path, new byte[0]);
            assertThatThrownBy(() -> disk.readStateFile("member")).isInstanceOf(CorruptionException.class);
        }
    }

    @Test
    void repairsEitherCopyOfADuplicatedStateFile() throws IOException {
        List<Path> copies =
                List.of(directory.resolve("live/state/member"), directory.resolve("live/state/member.copy"));
        try (FileDisk disk = openDisk()) {
            disk.writeStateFile("member", encodeText("first"));
            assertThat(copies.getLast()).doesNotExist();
            disk.duplicateStateFiles();
        }
        try (FileDisk disk = openDisk()) {
            disk.writeStateFile("member", encodeText("second"));
            for (Path path : copies) {
                for (int offset = 0; offset < Files.size(path); offset++) {
                    invertByte(path, offset);
                    assertThat(disk.readStateFile("member")).isEqualTo(encodeText("second"));
                }
                Files.delete(path);
                assertThat(disk.readStateFile("member")).isEqualTo(encodeText("second"));
            }
            for (Path path : copies) {
                invertByte(path, 0);
            }
            assertThatThrownBy(() -> disk.readStateFile("member")).isInstanceOf(CorruptionException.class);
        }
    }

    @Test
    void refusesOtherFormatVersionWithoutReportingCorruption() throws IOException {
        try (FileDisk disk = openDisk()) {
            new FileEnvelope(0x53475354, 3).writeFile(directory.resolve("live/state/member"), new byte[1]);
            assertThatThrownBy(() -> disk.readStateFile("member"))
                    .isInstanceOf(UncheckedIOException.class)
                    .hasMessageContaining("formatVersion=3");
        }
    }

    @Test
    void refusesLockedDirectory() {
        try (FileDisk _ = openDisk()) {
            assertThatThrownBy(this::openDisk)
                    .isInstanceOf(UncheckedIOException.class)
                    .hasMessageContaining("is in use");
        }
    }

    @Test
    void keepsEveryQuarantine() {
        Path first = fillAndQuarantine();
        Path second = fillAndQuarantine();
        openDisk().close();
        assertThat(first.resolve("state/member")).exists();
        assertThat(second.resolve("state/member")).exists();
    }

    @Test
    void listsQuarantinesWithTheirRowsUntilTheyAreDeleted() throws IOException {
        StoreId storeId = new StoreId(3, -2);
        fillAndQuarantine();
        try (FileDisk disk = openDisk()) {
            for (int rowCount : List.of(10, 20)) {
                ShardStore store = disk.openStore(storeId);
                writeRows(store, rowCount);
                store.flushStore();
                store.closeStore();
                disk.quarantineStore(storeId, "rowCount=" + rowCount);
            }
        }
        try (FileDisk disk = openDisk()) {
            assertThat(disk.listStores()).isEmpty();
            List<Quarantine> quarantines = disk.listQuarantines();
            assertThat(quarantines).map(Quarantine::storeId).containsExactly(null, storeId, storeId);
            assertThat(quarantines)
                    .map(Quarantine::reason)
                    .containsExactly("checksum mismatch", "rowCount=10", "rowCount=20");
            assertThat(quarantines.get(1).byteCount())
                    .isEqualTo(
                            getTotalBytes(directory.resolve(quarantines.get(1).name())));
            disk.deleteQuarantine(quarantines.get(2).name());
            disk.deleteQuarantine("live");
            assertThat(disk.listQuarantines()).isEqualTo(quarantines.subList(0, 2));
            Files.move(
                    directory.resolve(quarantines.get(1).name()),
                    directory.resolve("live/stores/shard-3-move--2-revision-0"));
        }
        try (FileDisk disk = openDisk()) {
            assertThat(listKeys(disk.openStore(storeId))).hasSize(10);
        }
    }

    private Path fillAndQuarantine() {
        try (FileDisk disk = openDisk()) {
            assertThat(disk.readStateFile("member")).isNull();
            assertThat(disk.listStores()).isEmpty();
            var log = disk.openLog();
            assertThat(log.getLastIndex()).isZero();
            log.appendEntries(List.of(new LogEntry(1, new byte[10])));
            disk.writeStateFile("member", new byte[1]);
            writeRows(disk.openStore(new StoreId(1, 0)), 10);
            return disk.quarantineFiles("checksum mismatch");
        }
    }

    @Test
    void deletesCheckpointsAtRestart() throws IOException {
        try (FileDisk disk = openDisk()) {
            ShardStore store = disk.openStore(new StoreId(1, 0));
            writeRows(store, 10);
            store.createCheckpoint();
            assertThat(listFiles(directory.resolve("live/temporary"), ".sst")).hasSize(1);
        }
        try (FileDisk disk = openDisk()) {
            assertThat(directory.resolve("live/temporary")).isEmptyDirectory();
            assertThat(listKeys(disk.openStore(new StoreId(1, 0)))).hasSize(10);
        }
    }
}
