package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Fault;
import org.junit.jupiter.api.Test;

class RouterClockRecoveryTest extends SplitFixture {
    @Test
    void clientWithoutSplitsIsRefusedAfterALostWriteThroughARouterWhoseClockIsAhead() {
        scenario.completeSplit(0);
        scenario.router.setClockOffsetMillis(300_000);
        StorageHost survivor = scenario.getAsyncFollower(0);
        Fault lag = stopReplicationTo(survivor);
        ReleasedSession session = new ReleasedSession();
        assertThat(session.runCall("INCR", UPPER_KEY)).hasToString("1");

        recoverFrom(survivor, lag);

        assertThat(session.runCall("GET", UPPER_KEY).toString())
                .as("the read after a lost write")
                .startsWith("-BADTOKEN");
    }

    @Test
    void clientWithoutSplitsIsAcceptedAfterARecoveryThroughARouterWhoseClockIsBehind() {
        scenario.completeSplit(0);
        scenario.router.setClockOffsetMillis(-300_000);
        recoverFrom(scenario.getAsyncFollower(0), () -> {});
        ReleasedSession session = new ReleasedSession();

        assertThat(session.runCall("INCR", UPPER_KEY)).hasToString("1");
        assertThat(session.runCall("GET", UPPER_KEY)).hasToString("1");
    }
}
