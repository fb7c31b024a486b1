package io.shardgate.router.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.Member;
import io.shardgate.testing.FakeEnvironment;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoutingTableTest {
    private static final long UNDONE_TERM = 5;

    @ParameterizedTest
    @ValueSource(longs = {UNDONE_TERM - 1, UNDONE_TERM})
    void onlyALaterCoordinatorReplacesAnUndoneGroupRoute(long restoredTerm) {
        GroupRoute undone = createRoute(UNDONE_TERM, "a", "b");
        GroupRoute restored = createRoute(restoredTerm, "b", "a");
        RoutingTable table = new RoutingTable(new FakeEnvironment(1));
        table.setStreamId(1);
        table.updateGroup(undone, true);

        table.updateGroup(restored, true);
        assertThat(table.findGroup(0).route)
                .as("after a route of the same stream")
                .isEqualTo(undone);

        table.setStreamId(2);
        table.updateGroup(restored, false);
        assertThat(table.findGroup(0).route).as("after a storage node's route").isEqualTo(undone);

        table.updateGroup(restored, true);
        assertThat(table.findGroup(0).route)
                .as("after a route of the new stream")
                .isEqualTo(restored);
    }

    private static GroupRoute createRoute(long term, String primaryId, String followerId) {
        return new GroupRoute(0, term, 0, createMember(primaryId), createMember(followerId), createMember("c"), 7);
    }

    private static Member createMember(String nodeId) {
        return new Member(nodeId, nodeId + ":1");
    }
}
