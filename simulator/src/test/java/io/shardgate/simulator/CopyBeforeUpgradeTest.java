package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.PointName;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.testing.ExpectedFailure;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** At format level 4, a copy in other data directories writes to the original's archive. */
class CopyBeforeUpgradeTest extends ClusterCopyFixture {
    CopyBeforeUpgradeTest() {
        super(FormatLevels.TRANSACTIONS);
    }

    @Test
    @ExpectedFailure("the reasons to suspect the copy's restore point")
    void copyInOtherDirectoriesAddsNoPointThatCountsAsTheOriginals() throws IOException {
        assertThat(cluster.fetchStatus().formatLevel()).isEqualTo(FormatLevels.TRANSACTIONS);
        ClusterArchive archive = startBackup();
        Backup original = takeBackup();
        long lastOriginalNumber = archive.listPoints().getLast().number();

        cluster.listStorageHosts().forEach(StorageHost::recreateDataDirectory);
        runFromFiles(original, "copy");

        for (PointName point : archive.listPoints(lastOriginalNumber + 1)) {
            assertThat(listSuspectReasons(archive, point))
                    .as("the reasons to suspect the copy's restore point %s", point)
                    .isNotEmpty();
        }
    }
}
