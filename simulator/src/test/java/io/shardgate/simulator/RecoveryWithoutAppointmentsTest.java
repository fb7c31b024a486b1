package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.RecoverGroup;
import io.shardgate.core.admin.AdminCommand.SwitchPrimary;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.storage.runtime.ScrubSettings;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a rebuild of the coordinators, only the member with the shorter log has the last write of shard 0. */
class RecoveryWithoutAppointmentsTest extends RecoveryFixture {
    private final String token;

    RecoveryWithoutAppointmentsTest() {
        super(DamageScenario.createScenario(2, 4, ScrubSettings.DEFAULT));
        // No saved state may prove the write.
        scenario.runForMillis(1_000);
        token = incrementCounter();
        scenario.runForMillis(20);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void loggedWriteOfAMemberThatIsNotChosenIsKept(boolean hasMissedTerm) {
        StorageHost holder = scenario.getAsyncFollower(0);
        holder.cutPower();
        if (hasMissedTerm) {
            scenario.runForMillis(3_000);
            scenario.cluster.runCommand(new SwitchPrimary(0, ""), AdminResult.Done.class);
        }

        assertRecoveryKeepsOnlyTheAcknowledgedWrite(holder);
    }

    @Test
    void entryThatTheChosenLogReplacedIsDropped() {
        assertRecoveryKeepsOnlyTheAcknowledgedWrite(failOverFromUncommittedWrite());
    }

    /** The stored appointments end at the former primary's term, and no member knows a route of the later one. */
    @Test
    void entryThatAnUnrecordedTermReplacedIsDropped() {
        Map<String, byte[]> oldMetadata = scenario.cluster.getMetadata().copyContents();
        StorageHost holder = failOverFromUncommittedWrite();
        StorageHost emptied = scenario.cluster.getGroupHosts(0).stream()
                .filter(host -> !host.equals(holder) && !host.equals(scenario.getPrimary(0)))
                .findFirst()
                .orElseThrow();
        scenario.cluster.getHosts().forEach(Host::cutPower);
        emptied.replaceImage(new DiskImage());
        scenario.cluster.getMetadata().restoreContents(oldMetadata);
        scenario.cluster.getHosts().forEach(Host::startProcess);
        scenario.runForMillis(5_000);

        runRecovery(new RecoverGroup(0));

        assertThat(scenario.runCommand("GET", key)).hasToString("1");
        scenario.checkRecovery();
    }

    /** Returns the stopped former primary, whose log ends in a write that no follower has received. */
    private StorageHost failOverFromUncommittedWrite() {
        StorageHost holder = scenario.getPrimary(0);
        Fault appendLoss = scenario.network.dropMessages(Scenario.hasSender(holder));
        long lastIndex = holder.getImage().getLastLogIndex();
        RouterConnection.sendSingleCommand(
                scenario.router, List.of("SESSION", "NEW", "REQID", "replaced", "SET", key, "100"), _ -> {});
        scenario.runForMillis(50);
        holder.cutPower();
        assertThat(holder.getImage().getLastLogIndex()).isGreaterThan(lastIndex);
        scenario.router.killProcess();
        scenario.router.startProcess();
        appendLoss.endFault();
        scenario.awaitFailover(holder);
        return holder;
    }

    private void assertRecoveryKeepsOnlyTheAcknowledgedWrite(StorageHost holder) {
        scenario.runForMillis(3_000);
        StorageHost chosen = scenario.getPrimary(0);
        for (int index = 0; index < 100; index++) {
            scenario.completeWrite(
                    scenario.createDeposit(scenario.players.getShardPlayers(2).getFirst()));
        }
        scenario.runUntil(
                () -> chosen.getImage().getFirstLogIndex() > holder.getImage().getLastLogIndex() + 1);
        List<StorageHost> members = scenario.cluster.getGroupHosts(0);
        members.stream()
                .filter(host -> !host.equals(holder) && !host.equals(chosen))
                .forEach(host -> host.replaceImage(new DiskImage()));
        chosen.cutPower();
        chosen.getImage().deleteStore(DamageScenario.findStoreId(chosen, 0));
        rebuildCoordinators();
        members.forEach(Host::startProcess);
        scenario.runForMillis(5_000);

        runRecovery(new RecoverGroup(0));
        scenario.checkRecovery();

        assertThat(scenario.runCommand("GET", key)).hasToString("1");
        assertThat(readValue(token)).isEqualTo("1");
    }
}
