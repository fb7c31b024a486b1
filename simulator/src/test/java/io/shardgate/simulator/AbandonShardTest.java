package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.RecoverGroup;
import io.shardgate.core.disk.Quarantine;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A forced recovery of a group with damaged stores. */
class AbandonShardTest extends RecoveryFixture {
    private final DamageScenario damage = new DamageScenario(scenario);
    private final List<StorageHost> members = scenario.cluster.getGroupHosts(0);

    AbandonShardTest() {
        super(1, 2);
    }

    @Test
    void shardWithoutAnIntactCopyIsEmptiedAndTheOtherIsUnchanged() {
        String lostToken = incrementCounter();
        String otherKey = scenario.players.getShardPlayers(1).getFirst().getProfileKey() + ":counter";
        scenario.runCommand("SET", otherKey, "7");
        long otherVersion =
                Long.parseLong(scenario.runCommand("KEYVERSION", otherKey).getText());
        RouterConnection connection = new RouterConnection(scenario.router);
        connection.sendCommand(List.of("WATCH", otherKey), _ -> {});
        damageCounterShard(members);

        assertThat(runRefusedRecovery(new RecoverGroup(0))).endsWith("--abandon-shard 0");
        assertThat(runRefusedRecovery(new RecoverGroup(0, List.of(), List.of(0, 1))))
                .contains("without an intact copy are [0]");
        runRecovery(new RecoverGroup(0, List.of(), List.of(0)));

        assertThat(readCounter(lostToken).getText()).startsWith("BADTOKEN");
        assertThat(readValue(incrementCounter())).isEqualTo("1");
        connection.sendCommand(List.of("MULTI"), _ -> {});
        connection.sendCommand(List.of("INCR", otherKey), _ -> {});
        connection.sendCommand(List.of("KEYVERSION", otherKey), _ -> {});
        Reply reply = scenario.awaitResult(callback -> connection.sendCommand(List.of("EXEC"), callback));
        assertThat(reply).hasToString("[8, " + (otherVersion + 1) + "]");
        scenario.checkRecovery();
        assertThat(members)
                .allSatisfy(
                        host -> assertThat(host.getImage().listQuarantines()).hasSize(1));
    }

    @Test
    void shardThatAMemberHasIntactCannotBeAbandoned() {
        incrementCounter();
        damage.damageShardAndHoldRepair(scenario.getSyncFollower(0), 0);
        damage.damageShardAndHoldRepair(scenario.getAsyncFollower(0), 0);

        assertThat(runRefusedRecovery(new RecoverGroup(0, List.of(), List.of(0))))
                .contains("needs no recovery");
    }

    @Test
    void absentMemberQuarantinesItsIntactCopyOfAnAbandonedShard() {
        incrementCounter();
        scenario.runForMillis(100);
        StorageHost absentHost = scenario.getAsyncFollower(0);
        absentHost.killProcess();
        damageCounterShard(members.stream().filter(Host::isRunning).toList());
        runRecovery(new RecoverGroup(0, List.of(absentHost.getNodeId()), List.of(0)));

        scenario.checkRecovery();

        assertThat(absentHost.getImage().listQuarantines()).singleElement().matches(Quarantine::hasDifferentContent);
        damage.waitForProblem(absentHost.getNodeId() + " can hold writes that no other copy has");
    }

    /** The member with the longer log has lost the shard, and the other one has it intact but is behind. */
    @Test
    void logOfADamagedMemberContinuesTheStoreOfAnother() {
        incrementCounter();
        StorageHost primary = scenario.getPrimary(0);
        StorageHost damagedHost = scenario.getSyncFollower(0);
        Fault lag = stopReplicationTo(scenario.getAsyncFollower(0));
        String token = incrementCounter();
        members.forEach(Host::killProcess);
        damagedHost.startProcess();
        scenario.runForMillis(1_000);
        Fault repairHold = damage.damageShardAndHoldRepair(damagedHost, 0);
        lag.endFault();
        members.stream().filter(host -> !host.equals(primary)).forEach(Host::startProcess);
        scenario.runForMillis(2_000);

        runRecovery(new RecoverGroup(0, List.of(primary.getNodeId()), List.of()));
        repairHold.endFault();

        scenario.checkRecovery();
        assertThat(readValue(token)).isEqualTo("2");
    }

    private void damageCounterShard(List<StorageHost> hosts) {
        scenario.runForMillis(100);
        hosts.stream()
                .map(host -> damage.damageShardAndHoldRepair(host, 0))
                .toList()
                .forEach(Fault::endFault);
        scenario.runForMillis(3_000);
    }
}
