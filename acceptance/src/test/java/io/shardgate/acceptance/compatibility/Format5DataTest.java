package io.shardgate.acceptance.compatibility;

import io.shardgate.acceptance.fixture.ClusterFixture;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Starts this build on data directories that release 0.4.0 wrote at format levels 3, 4 and 5. */
class Format5DataTest extends ArchivedDataTestBase {
    Format5DataTest() {
        super(ReleasedFormat.FORMAT_5, Path.of("/tmp/shardgate-fixture-archive-5"));
    }

    @Override
    List<String> listArchivedFixtures() {
        return List.of("archived", "level-4");
    }

    /** The archive's points identify the original data directories, of which the extracted ones are copies. */
    @Override
    void adoptArchive(ClusterFixture cluster, String archiveUrl) {
        cluster.waitForStatus(status -> status.get("problems").toString().contains("may be a copy"));
        cluster.runCommand("backup", "stop").assertSuccess();
        cluster.runCommand("backup", "start", "--to", archiveUrl, "--interval", "2s", "--retention", "18000d")
                .assertSuccess();
    }

    @Test
    void keepsWritesOfClusterAtLevel3() throws IOException {
        checkContentAcrossKill("level-3");
    }
}
