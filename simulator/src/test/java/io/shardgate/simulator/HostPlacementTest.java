package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.coordinator.runtime.PlacementSettings;
import io.shardgate.core.admin.ClusterStatus;
import io.shardgate.core.message.ReplicationMessage;
import io.shardgate.core.topology.Location;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Fault;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Hosts with several nodes. Three hosts have the members of the same groups. */
class HostPlacementTest extends PlacementScenario {
    private static final int NODES_PER_HOST = 4;

    @ParameterizedTest
    @CsvSource({"8, 8", "1, 2"})
    void lostRackIsRebuiltAtOnceWithinTheLimitOfEachHost(int maxCopiesPerHost, int expectedRebuildCount) {
        createHosts(56, maxCopiesPerHost);
        List<Fault> stalls = new ArrayList<>();
        for (int groupId = 0; groupId < 2 * NODES_PER_HOST; groupId++) {
            getHost(groupId, 2).killProcess();
            StorageHost spare = startSpare(groupId, createLocation(groupId, "spare"));
            stalls.add(scenario.network.holdMessages(
                    Scenario.hasType(ReplicationMessage.class).and(Scenario.hasReceiver(spare))));
        }

        scenario.runForMillis(DELAY_MILLIS + 3_000);
        assertThat(fetchActions()).hasSize(expectedRebuildCount);
        assertThat(fetchProblems().contains("has 1 copies, and --max-copies-per-host is 1"))
                .isEqualTo(maxCopiesPerHost == 1);

        stalls.forEach(Fault::endFault);
        scenario.runForMillis(5_000);
        assertThat(cluster.fetchStatus().groups()).allMatch(ClusterStatus.GroupStatus::isHealthy);
    }

    @Test
    void spareOnTheHostOfAnotherMemberIsNotEligible() {
        createHosts(1, 8);
        startSpare(0, createLocation(0, "position0"));
        getHost(0, 2).killProcess();
        scenario.runForMillis(2 * DELAY_MILLIS);

        assertThat(fetchProblems()).contains("no spare is eligible", "share host=position0-0");
    }

    private void createHosts(int groupCount, int maxCopiesPerHost) {
        createCluster(
                groupCount,
                new PlacementSettings(DELAY_MILLIS, DELAY_MILLIS, maxCopiesPerHost),
                IntStream.range(0, 3 * groupCount)
                        .mapToObj(index -> createLocation(index / 3, "position" + index % 3))
                        .toList());
    }

    /** A region for each group makes a spare join the group that the checkers expect. */
    private static Location createLocation(int groupId, String rackName) {
        return new Location("region-" + groupId, "", rackName + "-" + groupId / NODES_PER_HOST);
    }
}
