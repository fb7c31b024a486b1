package io.shardgate.disk.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowTables;
import io.shardgate.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrimmedReplyPurgeTest {
    private static final byte[] KEY = {RowTables.PERMANENT_REQUESTS, 1};

    /** The trim after a split deletes the sibling's permanent request records in this way. */
    @Test
    @ExpectedFailure("the table files with bytes of the deleted reply")
    void purgeRemovesEveryPartOfADeletedRequestRecord(@TempDir Path directory) throws IOException {
        byte[] record = new byte[200_000];
        new Random(1).nextBytes(record);
        String marker = new String(record, 50_000, 32, ISO_8859_1);
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            fixture.catalog().setFormatLevelSource(() -> FormatLevels.MAX_SUPPORTED);
            RocksShardStore store = (RocksShardStore) fixture.catalog().openStore(new StoreId(0, 0));
            store.applyBatch(List.of(RowChange.createChange(KEY, record)), 1);
            store.flushStore();

            store.applyBatch(
                    List.of(
                            RowChange.createChange(KEY, null),
                            RowChange.createChange(new byte[] {RowTables.PURGE_REQUEST}, new byte[16])),
                    2);
            store.flushStore();
        }
        try (CatalogFixture fixture = CatalogFixture.openCatalog(directory)) {
            ((RocksShardStore) fixture.catalog().openStore(new StoreId(0, 0)))
                    .getPurger()
                    .purgeIfRequested();
        }

        assertThat(listTablesWith(directory, marker))
                .as("the table files with bytes of the deleted reply")
                .isEmpty();
    }

    private static List<Path> listTablesWith(Path directory, String marker) throws IOException {
        List<Path> matches = new ArrayList<>();
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path table :
                    paths.filter(path -> path.toString().endsWith(".sst")).toList()) {
                if (Files.readString(table, ISO_8859_1).contains(marker)) {
                    matches.add(table);
                }
            }
        }
        return matches;
    }
}
