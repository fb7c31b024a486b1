package io.shardgate.acceptance.compatibility;

import io.shardgate.acceptance.fixture.ClusterFixture;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts this build on data directories of commit 48bf49c7. */
class Format2DataTest extends ReleasedDataTestBase {
    Format2DataTest() {
        super(ReleasedFormat.FORMAT_2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"killed-under-load", "converting", "pools"})
    void keepsWritesOfKilledCluster(String fixtureName) throws IOException {
        checkContentAcrossKill(fixtureName);
    }

    /** The first election begins a metadata epoch, in which an empty disk confirms nothing. No forced recovery is needed. */
    @Override
    void resumeGroupWithBlankMember(ClusterFixture cluster) {
        cluster.waitForStatus(status -> status.get("problems").toString().contains("start each member"));
        cluster.runCommand("group", "resume", "--group", 0).assertSuccess();
        cluster.waitForStatus(status -> status.at("/groups/0/healthy").asBoolean());
    }
}
