package io.shardgate.acceptance.compatibility;

import java.nio.file.Path;
import java.util.List;

/** Starts this build on data directories of release 0.3.0. */
class Format4DataTest extends ArchivedDataTestBase {
    Format4DataTest() {
        super(ReleasedFormat.FORMAT_4, Path.of("/tmp/shardgate-fixture-archive"));
    }

    @Override
    List<String> listArchivedFixtures() {
        return List.of("archived");
    }
}
