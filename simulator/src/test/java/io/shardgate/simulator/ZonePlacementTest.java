package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.AddGroup;
import io.shardgate.core.admin.AdminCommand.ReplaceNode;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.topology.Location;
import io.shardgate.simulator.cluster.StorageHost;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ZonePlacementTest extends PlacementScenario {
    @Test
    void groupInASharedZoneNeedsTheOption() {
        createCluster(1, THREE_ZONES);
        List<String> nodeIds = Stream.of("a", "b", "a")
                .map(zone -> startSpare(0, zone).getNodeId())
                .toList();
        assertThat(cluster.runCommand(new AddGroup(nodeIds, true), AdminResult.Failed.class)
                        .toString())
                .contains("storage-0-3 and storage-0-5 share zone=a", "--allow-shared-zone");
    }

    @Test
    void replacementInASharedOrUnknownZoneNeedsTheOption() {
        createCluster(1, THREE_ZONES);
        String sharingId = startSpare(0, "a").getNodeId();
        String unknownId = startSpare(0, "").getNodeId();
        assertThat(cluster.runCommand(new ReplaceNode("storage-0-2", sharingId, false), AdminResult.Failed.class)
                        .toString())
                .contains("share zone=a");
        assertThat(cluster.runCommand(new ReplaceNode("storage-0-2", unknownId, false), AdminResult.Failed.class)
                        .toString())
                .contains(unknownId + " has no --zone");

        cluster.runCommand(new ReplaceNode("storage-0-2", sharingId, false, true), AdminResult.Done.class);
        assertThat(fetchProblems()).contains("storage-0-0 and storage-0-3 share zone=a");
    }

    @Test
    void memberThatMovesToASharedZoneWaitsForTheOperator() {
        StorageHost moved = moveToSharedZone();
        cluster.runCommand(new ReplaceNode(moved.getNodeId(), moved.getNodeId(), false, true), AdminResult.Done.class);
        scenario.checkRecovery();
    }

    @Test
    void memberThatMovesToASharedZoneJoinsWhenTheGroupNeedsIt() {
        moveToSharedZone();
        getHost(0, 1).cutPower();
        scenario.submitDeposit();
        scenario.checkRecovery();
        assertThat(fetchProblems()).contains("share zone=a");
    }

    @Test
    void rollingRestartAddsLocationsToTheStatusAndTheRoute() {
        createCluster(1, NO_ZONES);
        for (int position = 0; position < 3; position++) {
            assertThat(scenario.fetchGroup(0).region()).isNull();
            restartInLocation(getHost(0, position), new Location("eu", THREE_ZONES.get(position)));
            cluster.waitUntilHealthy();
        }
        assertThat(scenario.fetchGroup(0).region()).isEqualTo("eu");
        assertThat(scenario.getRoute(0).listMembers())
                .extracting(member -> member.getLocation().formatName())
                .containsExactlyInAnyOrder("eu/a", "eu/b", "eu/c");
    }

    private StorageHost moveToSharedZone() {
        createCluster(1, THREE_ZONES);
        StorageHost moved = getHost(0, 2);
        restartInLocation(moved, new Location("", "a"));
        assertThat(moved.getStatus().hasJoined()).isFalse();
        assertThat(fetchProblems()).contains("share zone=a", "--with storage-0-2 --allow-shared-zone");
        return moved;
    }

    private void restartInLocation(StorageHost host, Location location) {
        host.changeAddress(scenario.network.allocateAddress());
        host.setLocation(location);
        host.startProcess();
        scenario.runForMillis(6_000);
    }
}
