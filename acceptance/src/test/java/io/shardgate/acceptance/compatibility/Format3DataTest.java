package io.shardgate.acceptance.compatibility;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts this build on data directories of release 0.2.0. */
class Format3DataTest extends ReleasedDataTestBase {
    Format3DataTest() {
        super(ReleasedFormat.FORMAT_3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"killed-under-load", "restarted", "pools"})
    void keepsWritesOfKilledCluster(String fixtureName) throws IOException {
        checkContentAcrossKill(fixtureName);
    }
}
