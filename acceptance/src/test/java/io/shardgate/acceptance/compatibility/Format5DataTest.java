package io.shardgate.acceptance.compatibility;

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

    @Test
    void keepsWritesOfClusterAtLevel3() throws IOException {
        checkContentAcrossKill("level-3");
    }
}
