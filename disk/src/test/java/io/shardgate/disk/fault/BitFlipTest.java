package io.shardgate.disk.fault;

import static io.shardgate.disk.DiskFixtures.copyDirectory;
import static io.shardgate.disk.DiskFixtures.deleteDirectory;
import static io.shardgate.disk.DiskFixtures.flipBits;
import static io.shardgate.disk.DiskFixtures.listFiles;
import static io.shardgate.disk.DiskFixtures.openDisk;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.disk.CorruptionException;
import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreDamageException;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.disk.FileDisk;
import io.shardgate.disk.fault.DiskContent.LogContent;
import io.shardgate.disk.fault.DiskContent.RowSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Damages each file of a disk. Only the part that owns the file may fail, and no part may return wrong data. */
@Tag("slow")
class BitFlipTest {
    private static final int FLIPS_PER_FILE = 12;
    private static final Pattern FULLY_CHECKSUMMED_NAME =
            Pattern.compile(".*\\.sst|MANIFEST-.*|CURRENT|FORMAT|group|member");

    @TempDir
    Path directory;

    private DiskContent expected;

    @Test
    @Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void confinesDamageAndReturnsNoWrongData() throws IOException {
        Random random = new Random(Long.getLong("shardgate.diskSeed", 1));
        Path original = directory.resolve("original");
        Path image = directory.resolve("image");
        fillDisk(original, random);
        for (Path originalFile : listFiles(original.resolve("live"), "")) {
            Path file = image.resolve(original.relativize(originalFile));
            for (int i = 0; i < FLIPS_PER_FILE && Files.size(originalFile) > 0; i++) {
                copyDirectory(original, image);
                long offset = random.nextLong(i < 2 ? Math.min(32, Files.size(file)) : Files.size(file));
                flipBits(file, offset, 1 << random.nextInt(8));
                List<String> damagedParts = listDamagedParts(image);
                boolean mustBeFound = FULLY_CHECKSUMMED_NAME
                        .matcher(file.getFileName().toString())
                        .matches();
                assertThat(damagedParts)
                        .as("the parts that report offset=%d of %s", offset, file)
                        .allMatch(part -> file.toString().contains(part))
                        .hasSizeBetween(mustBeFound ? 1 : 0, 1);
                if (!damagedParts.isEmpty()) {
                    assertThat(file).hasSize(Files.size(originalFile));
                }
                deleteDirectory(image);
            }
        }
    }

    /** Damage of the last batch looks like a torn append, so the expected entries are followed by one more. */
    private void fillDisk(Path root, Random random) {
        try (DiskWorkload workload = new DiskWorkload(root, random, AllowedContent.createForEmptyDisk(), _ -> {})) {
            for (int i = 0; i < 3; i++) {
                expected = workload.fillDisk();
            }
        }
        try (FileDisk disk = openDisk(root)) {
            disk.openLog(DiskContent.SEGMENT_SIZES).appendEntries(List.of(new LogEntry(1, new byte[1])));
        }
    }

    private List<String> listDamagedParts(Path root) {
        List<String> damagedParts = new ArrayList<>();
        try (FileDisk disk = openDisk(root)) {
            expected.stateFiles().forEach((name, content) -> {
                try {
                    assertThat(DiskContent.readStateFile(disk, name)).isEqualTo(content);
                } catch (CorruptionException e) {
                    damagedParts.add("/state/" + name);
                }
            });
            try {
                LogContent log = DiskContent.readLog(disk.openLog(DiskContent.SEGMENT_SIZES));
                assertThat(log.selectRange(1, expected.log().getLastIndex())).isEqualTo(expected.log());
            } catch (CorruptionException e) {
                damagedParts.add("/log/");
            }
            assertThat(disk.listStores()).isEqualTo(DiskContent.STORE_IDS);
            expected.stores().forEach((storeId, content) -> {
                try {
                    ShardStore store = disk.openStore(storeId);
                    assertThat(RowSet.readRows(store)).isEqualTo(content.rows());
                    assertThat(store.verifyNextFiles(Long.MAX_VALUE)).isZero();
                } catch (StoreDamageException e) {
                    damagedParts.add("/stores/shard-" + e.getStoreId().shardId());
                }
            });
        }
        return damagedParts;
    }
}
