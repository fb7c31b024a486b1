package io.shardgate.disk.store;

import static io.shardgate.disk.DiskFixtures.copyDirectory;
import static io.shardgate.disk.DiskFixtures.findFile;
import static io.shardgate.disk.DiskFixtures.invertByte;
import static io.shardgate.disk.DiskFixtures.listFiles;
import static io.shardgate.disk.DiskFixtures.listKeys;
import static io.shardgate.disk.DiskFixtures.writeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreDamageException;
import io.shardgate.core.disk.StoreId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreCatalogTest {
    private static final StoreId STORE_ID = new StoreId(1, 0);

    @TempDir
    Path directory;

    private Path storeDirectory;

    @BeforeEach
    void createStore() throws IOException {
        storeDirectory = directory.resolve("stores/shard-1-move-0-revision-0");
        addRows(10);
    }

    private void addRows(int rowCount) throws IOException {
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            ShardStore store = fixture.catalog().openStore(STORE_ID);
            writeRows(store, rowCount);
            store.flushStore();
        }
    }

    @Test
    void reopensStoreThatForcedRecoveryCreated() throws IOException {
        StoreId recoveredStoreId = new StoreId(2, -7);
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            fixture.catalog().openStore(recoveredStoreId);
        }
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            assertThat(fixture.catalog().listStores()).containsExactly(STORE_ID, recoveredStoreId);
        }
    }

    @Test
    void deletesOnlyNamedStore() throws IOException {
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            StoreId laterStoreId = new StoreId(1, 5);
            fixture.catalog().openStore(laterStoreId);
            assertThatThrownBy(() -> fixture.catalog().deleteStore(laterStoreId))
                    .hasMessageContaining("is open");
            fixture.catalog().deleteStore(STORE_ID);
            assertThat(fixture.catalog().listStores()).containsExactly(laterStoreId);
            await().until(() -> listFiles(directory, ".sst").isEmpty());
        }
    }

    @Test
    void selectsHigherRevisionAfterInterruptedReplacement(@TempDir Path replacement) throws IOException {
        copyDirectory(storeDirectory, replacement);
        addRows(20);
        copyDirectory(replacement, directory.resolve("stores/shard-1-move-0-revision-1"));
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            assertThat(listKeys(fixture.catalog().openStore(STORE_ID))).hasSize(10);
            assertThat(storeDirectory).doesNotExist();
        }
    }

    @Test
    void ignoresStoreWhoseCreationWasInterrupted() throws IOException {
        Files.createDirectories(directory.resolve("stores/shard-2-move-0-revision-0"));
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            assertThat(fixture.catalog().listStores()).containsExactly(STORE_ID);
            assertThat(fixture.catalog().openStore(new StoreId(2, 0)).getAppliedSequence())
                    .isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"CURRENT", "MANIFEST-", ".sst"})
    void reportsMissingFileAsCorruption(String namePart) throws IOException {
        Files.delete(findStoreFile(namePart));
        assertOpenReportsCorruption();
    }

    @ParameterizedTest
    @ValueSource(strings = {"CURRENT", "MANIFEST-", "FORMAT"})
    void reportsDamagedFileAsCorruption(String namePart) throws IOException {
        Path path = findStoreFile(namePart);
        invertByte(path, Files.size(path) / 2);
        assertOpenReportsCorruption();
    }

    /** RocksDB ignores an incomplete last record of the manifest. The storage node then compares the sequences. */
    @Test
    void reportsCorruptionOrEarlierSequenceAfterManifestTruncation(@TempDir Path imagesDirectory) throws IOException {
        Path manifestName = findStoreFile("MANIFEST-").getFileName();
        byte[] manifest = Files.readAllBytes(storeDirectory.resolve(manifestName));
        int openedCount = 0;
        for (int length = 0; length < manifest.length; length += 11) {
            Path image = imagesDirectory.resolve("length-" + length);
            Path imageStoreDirectory = image.resolve(directory.relativize(storeDirectory));
            copyDirectory(storeDirectory, imageStoreDirectory);
            Files.write(imageStoreDirectory.resolve(manifestName), Arrays.copyOf(manifest, length));
            try (CatalogFixture fixture = CatalogFixture.openCatalog(image)) {
                ShardStore store = fixture.catalog().openStore(STORE_ID);
                assertThat(listKeys(store)).hasSize(store.getAppliedSequence() == 0 ? 0 : 10);
                openedCount++;
            } catch (StoreDamageException e) {
                assertThat(e).hasMessageContaining(imageStoreDirectory.toString());
            }
        }
        assertThat(openedCount).isPositive();
    }

    private Path findStoreFile(String namePart) throws IOException {
        return findFile(storeDirectory, namePart);
    }

    private void assertOpenReportsCorruption() throws IOException {
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            assertThatThrownBy(() -> fixture.catalog().openStore(STORE_ID)).isInstanceOf(StoreDamageException.class);
        }
    }

    @Test
    void extractsNativeLibraryOnceIntoPrivateDirectory(@TempDir Path parent) throws IOException {
        Path libraryDirectory = NativeLibrary.ROCKSDB.extractLibrary(parent);
        Path library = listFiles(libraryDirectory, "").getFirst();
        Object inode = Files.getAttribute(library, "unix:ino");
        assertThat(NativeLibrary.ROCKSDB.extractLibrary(parent)).isEqualTo(libraryDirectory);
        assertThat(Files.getAttribute(library, "unix:ino")).isEqualTo(inode);
        Files.setPosixFilePermissions(libraryDirectory, PosixFilePermissions.fromString("rwxrwxrwx"));
        assertThatThrownBy(() -> NativeLibrary.ROCKSDB.extractLibrary(parent)).hasMessageContaining("mode 0700");
    }

    @Test
    void replacesNativeLibraryInGroupWritableDirectory(@TempDir Path parent) throws IOException {
        Path libraryDirectory = NativeLibrary.ROCKSDB.extractLibrary(parent);
        Path library = listFiles(libraryDirectory, "").getFirst();
        Path formerLibrary = Files.createLink(parent.resolve("former"), library);
        Files.setPosixFilePermissions(libraryDirectory, PosixFilePermissions.fromString("rwxrwx---"));

        assertThat(NativeLibrary.ROCKSDB.extractLibrary(parent)).isEqualTo(libraryDirectory);

        assertThat(Files.getPosixFilePermissions(libraryDirectory))
                .isEqualTo(PosixFilePermissions.fromString("rwx------"));
        assertThat(Files.isSameFile(library, formerLibrary)).isFalse();
        assertThat(Files.mismatch(library, formerLibrary)).isEqualTo(-1);
    }
}
