package io.shardgate.disk.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.disk.StoreSnapshot;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowTables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StorePurgerTest {
    private static final StoreId STORE_ID = new StoreId(0, 0);
    private static final byte[] KEY = {RowTables.PERMANENT_REQUESTS, 1};
    private static final String EMAIL = "a@example.test";

    @Test
    void purgeWaitsForOldSnapshotsAndRunsOnce(@TempDir Path directory) throws IOException {
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            RocksShardStore store = (RocksShardStore) fixture.catalog().openStore(STORE_ID);
            store.applyBatch(List.of(RowChange.createChange(KEY, EMAIL.getBytes(ISO_8859_1))), 1);
            store.flushStore();
            StoreSnapshot snapshot = store.openSnapshot();
            store.applyBatch(
                    List.of(
                            RowChange.createChange(KEY, null),
                            RowChange.createChange(new byte[] {RowTables.PURGE_REQUEST}, new byte[] {1})),
                    2);
            store.getPurger().purgeIfRequested();
            assertThat(snapshot.getRow(KEY)).asString().isEqualTo(EMAIL);
            snapshot.closeSnapshot();
            store.getPurger().purgeIfRequested();
        }
        Set<String> tables = purgeAndReadTables(directory);

        assertThat(tables).isNotEmpty().noneMatch(table -> table.contains(EMAIL));
        assertThat(purgeAndReadTables(directory)).isSubsetOf(tables);
    }

    @Test
    void discardedReceiptsLeaveTheTableFiles(@TempDir Path directory) throws IOException {
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            ShardStore store = fixture.catalog().openStore(STORE_ID);
            store.applyBatch(
                    List.of(RowChange.createChange(new byte[] {RowTables.RECEIPTS, 1}, EMAIL.getBytes(ISO_8859_1))), 1);
            store.flushStore();
            store.applyBatch(
                    List.of(
                            new RowChange(RowChange.Kind.DISCARD_RANGE, new byte[] {RowTables.RECEIPTS, 0}, new byte[] {
                                RowTables.RECEIPTS, 2
                            }),
                            RowChange.createChange(new byte[] {RowTables.TRANSACTIONS}, new byte[Long.BYTES])),
                    2);
            store.flushStore();
        }
        Set<String> tables = purgeAndReadTables(directory);

        assertThat(tables).isNotEmpty().noneMatch(table -> table.contains(EMAIL));
        assertThat(purgeAndReadTables(directory)).isSubsetOf(tables);
    }

    private static Set<String> purgeAndReadTables(Path directory) throws IOException {
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            ((RocksShardStore) fixture.catalog().openStore(STORE_ID))
                    .getPurger()
                    .purgeIfRequested();
        }
        Set<String> tables = new HashSet<>();
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path :
                    paths.filter(path -> path.toString().endsWith(".sst")).toList()) {
                tables.add(path.getFileName() + Files.readString(path, ISO_8859_1));
            }
        }
        return tables;
    }
}
