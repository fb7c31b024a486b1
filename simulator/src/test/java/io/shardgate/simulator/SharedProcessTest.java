package io.shardgate.simulator;

import static io.shardgate.simulator.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.coordinator.runtime.PlacementSettings;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminCommand.AddGroup;
import io.shardgate.core.admin.AdminCommand.CheckStop;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.ClusterStatus.GroupStatus;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.topology.MemberIds;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.fault.RandomUpgrade;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.SimulationContext;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Groups whose members are in the same three processes. */
class SharedProcessTest extends PlacementScenario {
    private static final List<String> PROCESS_IDS = List.of("storage-0-0", "storage-0-1", "storage-0-2");

    @Test
    void groupAddCreatesAGroupForEachMemberAndSpreadsTheirPrimaries() {
        createSharedCluster(3, 3);

        assertThat(cluster.runCommand(new AddGroup(PROCESS_IDS, false), AdminResult.GroupAdded.class)
                        .listGroupIds())
                .containsExactly(0, 1, 2);
        assertThat(listPrimaryProcessIds()).containsExactlyInAnyOrderElementsOf(PROCESS_IDS);
        assertThat(cluster.fetchStatus().groups())
                .allSatisfy(group -> assertThat(group.shardCount()).isEqualTo(1));
    }

    @Test
    void noOptionPutsTwoMembersOfAGroupIntoOneProcess() {
        createSharedCluster(1, 1);
        List<StorageHost> spares = startProcess(0, 0, 0);

        assertThat(getFailure(new AddGroup(spares.stream().map(Host::getNodeId).toList(), true, true)))
                .contains("share process=storage-0-3");
    }

    @Test
    void spareDoesNotJoinAGroupThatHasAMemberInItsProcess() {
        createSharedCluster(1, 1);
        List<StorageHost> spares = startProcess(0, 0);
        stopProcess(getHost(0, 1));
        scenario.runForMillis(3 * DELAY_MILLIS);
        assertThat(isMember(spares.getFirst())).isTrue();

        stopProcess(getHost(0, 2));
        scenario.runForMillis(3 * DELAY_MILLIS);

        assertThat(isMember(spares.getLast())).isFalse();
        assertThat(fetchProblems()).contains("no spare is eligible", "share process=storage-0-3");
    }

    @Test
    void lossOfOneProcessIsNoMassOutageAndOneSpareProcessTakesAllOfItsMembers() {
        createSharedCluster(3, 3);
        List<StorageHost> spares = startProcess(0, 1, 2);
        startProcess(0, 1, 2);
        stopProcess(getHost(0, 0));
        // The next coordinator has heard none of the lost members.
        cluster.getMetadata().deposeLeader(SECOND);

        scenario.runForMillis(4 * DELAY_MILLIS);

        assertThat(spares).allMatch(this::isMember);
        scenario.submitDeposit();
    }

    @Test
    void stopCheckCoversEveryGroupOfTheProcess() {
        createSharedCluster(2, 2);
        cluster.runCommand(new CheckStop("storage-0-0"), AdminResult.Done.class);

        scenario.network.isolateHosts(List.of(getHost(1, 1)));
        scenario.runForMillis(3_000);

        assertThat(getFailure(new CheckStop("storage-0-0"))).contains("stopping storage-0-0/1 would leave groupId=1");
    }

    @Test
    void reservationOutlastsAnElectionAndEndsWithItsDuration() {
        createSharedCluster(2, 2);
        cluster.runCommand(new CheckStop("storage-0-0", 30_000), AdminResult.Done.class);
        cluster.getMetadata().deposeLeader(SECOND);
        scenario.runForMillis(10_000);

        assertThat(getFailure(new CheckStop("storage-0-1/1"))).contains("the stop of storage-0-0 is reserved");
        cluster.runCommand(new CheckStop("storage-0-0"), AdminResult.Done.class);

        scenario.runForMillis(20_000);
        cluster.runCommand(new CheckStop("storage-0-1"), AdminResult.Done.class);
    }

    @Test
    void reservationEndsWhenItsProcessHasRestarted() {
        createSharedCluster(2, 2);
        cluster.runCommand(new CheckStop("storage-0-0", 3_600_000), AdminResult.Done.class);
        getHost(0, 0).killProcess();
        getHost(0, 0).startProcess();
        scenario.runForMillis(5_000);

        cluster.runCommand(new CheckStop("storage-0-1"), AdminResult.Done.class);
    }

    @Test
    void restartedProcessRegainsAPrimaryWithoutZones() {
        createSharedCluster(3, 3);
        stopProcess(getHost(0, 0));
        scenario.runForMillis(3_000);
        assertThat(listPrimaryProcessIds()).doesNotContain("storage-0-0");

        getHost(0, 0).listProcessMembers().forEach(Host::startProcess);
        scenario.runForMillis(10 * DELAY_MILLIS);

        assertThat(listPrimaryProcessIds()).containsExactlyInAnyOrderElementsOf(PROCESS_IDS);
        assertThat(fetchActions()).singleElement().asString().contains("host=storage-0-0 has 0");
    }

    @Test
    void furtherMembersJoinNoGroupBeforeTheUpgrade() {
        cluster = new SimulatedCluster(new SimulationContext(1, null), ClusterSettings.createDefault(1, 1, 1));
        new RandomUpgrade(cluster).createCluster(FormatLevels.SHARED_PROCESSES - 1);
        List<String> processIds = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            processIds.add(startProcess(0, 0).getFirst().getNodeId());
        }
        assertThat(getFailure(new AddGroup(processIds, false))).contains("run 'cluster upgrade'");
        assertThat(cluster.fetchStatus().placement().spareIds()).isEqualTo(processIds);

        cluster.runCommand(new AdminCommand.UpgradeCluster(), AdminResult.Done.class);

        assertThat(cluster.runCommand(new AddGroup(processIds, false), AdminResult.GroupAdded.class)
                        .listGroupIds())
                .containsExactly(1, 2);
        cluster.waitUntilHealthy();
    }

    @Test
    void movesIntoTwoGroupsDoNotCountTheSameFreeSpace() {
        scenario = new Scenario(1, ClusterSettings.createDefault(3, 1, 6).withMembersPerProcess(2));
        cluster = scenario.cluster;
        List<Integer> shardIds = cluster.fetchStatus().shards().stream()
                .filter(shard -> shard.groupId() == 2)
                .map(shard -> shard.shardId())
                .toList();
        cluster.getGroupHosts(2).forEach(host -> host.setStorePaddingBytes(6_000_000));
        getHost(0, 0).setVolumeBytes(12_000_000);
        getHost(0, 0).stallCopies();
        scenario.runForMillis(3_000);
        scenario.startMove(shardIds.getFirst(), 0);

        assertThat(getFailure(new AdminCommand.MoveShard(shardIds.getLast(), 1)))
                .contains("storage-0-0/1 needs");
    }

    private void createSharedCluster(int groupCount, int membersPerProcess) {
        scenario = new Scenario(
                1,
                ClusterSettings.createDefault(groupCount, 1, groupCount)
                        .withMembersPerProcess(membersPerProcess)
                        .withPlacement(new PlacementSettings(DELAY_MILLIS, DELAY_MILLIS)));
        cluster = scenario.cluster;
        scenario.submitDeposit();
    }

    /** Starts a process with an empty member for each of {@code groupIds}, which the checkers expect it to join. */
    private List<StorageHost> startProcess(int... groupIds) {
        List<StorageHost> members = new ArrayList<>(List.of(cluster.addStorageHost(groupIds[0])));
        for (int index = 1; index < groupIds.length; index++) {
            members.add(cluster.addSibling(groupIds[index], members.getFirst()));
        }
        members.forEach(Host::startProcess);
        return members;
    }

    private static void stopProcess(StorageHost member) {
        member.listProcessMembers().forEach(Host::cutPower);
    }

    private String getFailure(AdminCommand command) {
        return cluster.runCommand(command, AdminResult.Failed.class).reason();
    }

    private List<String> listPrimaryProcessIds() {
        return cluster.fetchStatus().groups().stream()
                .map(GroupStatus::primary)
                .map(MemberIds::guessProcessId)
                .toList();
    }
}
