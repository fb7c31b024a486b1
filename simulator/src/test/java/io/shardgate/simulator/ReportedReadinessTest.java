package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The cluster is ready exactly if every shard takes writes, and a process is ready once a rolling restart may continue. */
class ReportedReadinessTest {
    private static final String STATUS_DESCRIPTION = "isReady while shard 0 takes no write";

    private final Scenario scenario = new Scenario(1, 1);

    @Test
    void idleGroupThatCannotCommitIsNotReady() {
        List<Host> remaining = List.of(scenario.getPrimary(0), scenario.getSyncFollower(0));
        scenario.getAsyncFollower(0).killProcess();
        scenario.runForMillis(5_000);
        scenario.network.cutLinks((sender, receiver) -> remaining.contains(sender) && remaining.contains(receiver));
        scenario.runForMillis(40_000);

        assertReadinessMatchesWrite();
    }

    @Test
    void groupWithoutDiskSpaceIsNotReady() {
        int volumeBytes = 2_000_000;
        for (StorageHost member : scenario.cluster.getGroupHosts(0)) {
            member.setVolumeBytes(volumeBytes);
            member.setReserveBytes(volumeBytes / 16);
            member.setForeignBytes(volumeBytes - member.getImage().getUsedBytes());
        }
        scenario.runForMillis(20_000);

        assertReadinessMatchesWrite();
        assertThat(scenario.runCommand("SET", "sword", "bought")).asString().contains("NOSPACE");
        assertThat(scenario.runCommand("GET", "sword").isNull()).isTrue();
    }

    @Test
    void shardWithoutAnIntactCopyIsNotReady() {
        DamageScenario damage = new DamageScenario(scenario);
        scenario.submitDeposit();
        List<StorageHost> members = scenario.cluster.getGroupHosts(0);
        List<Fault> repairHolds = members.stream()
                .map(host -> damage.damageShardAndHoldRepair(host, 0))
                .toList();
        repairHolds.forEach(Fault::endFault);
        scenario.runForMillis(30_000);
        assertThat(members).allMatch(host -> DamageScenario.isDamaged(host, 0));

        assertReadinessMatchesWrite();
    }

    @Test
    void registeredSpareIsReady() {
        StorageHost spare = scenario.cluster.addStorageHost(0);
        spare.startProcess();
        scenario.runForMillis(30_000);
        assertThat(scenario.cluster.fetchStatus().nodes())
                .anyMatch(node -> node.nodeId().equals(spare.getNodeId()) && node.isRunning());

        assertThat(spare.isReady()).as("the readiness of a registered spare").isTrue();
    }

    @Test
    void spareThatReachesNoCoordinatorIsNotReady() {
        StorageHost spare = scenario.cluster.addStorageHost(0);
        spare.startProcess();
        scenario.runForMillis(5_000);
        assertThat(spare.isReady()).isTrue();

        scenario.network.cutLinks((sender, receiver) -> sender.equals(spare) || receiver.equals(spare));
        scenario.runForMillis(5_000);

        assertThat(spare.isReady()).isFalse();
    }

    private void assertReadinessMatchesWrite() {
        boolean isReady = scenario.cluster.fetchStatus().isReady();
        assertThat(scenario.runCommand("SET", "sword", "bought")).matches(Reply::isError);
        assertThat(isReady).as(STATUS_DESCRIPTION).isFalse();
    }
}
