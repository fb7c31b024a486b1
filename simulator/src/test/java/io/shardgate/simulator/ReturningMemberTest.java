package io.shardgate.simulator;

import static io.shardgate.simulator.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.RecoverGroup;
import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.Message;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.cluster.StorageLimits;
import io.shardgate.simulator.disk.DiskSettings;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.TimingSettings;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member returns with the only copy of an abandoned shard. Its tail holds a few writes, so its state can lag behind its log. */
class ReturningMemberTest extends RecoveryFixture {
    private static final StorageLimits LIMITS = new StorageLimits(3_600_000, 8_000, 1 << 20, 1 << 20, 1 << 24, 1 << 26);

    ReturningMemberTest() {
        super(new Scenario(
                1,
                ClusterSettings.createDefault(1, 2, 2)
                        .withBehavior(TimingSettings.DEFAULT, DiskSettings.DEFAULT, LIMITS)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void memberAnswersNoLostTokenBeforeItHasAppliedTheRecovery(boolean isRestarted) {
        String lostToken = incrementCounter();
        scenario.runForMillis(100);
        StorageHost absentHost = scenario.getAsyncFollower(0);
        Fault partition = scenario.network.isolateHosts(List.of(absentHost));
        if (isRestarted) {
            absentHost.killProcess();
        }
        String otherKey = scenario.players.getShardPlayers(1).getFirst().getProfileKey() + ":item";
        for (int index = 0; index < 20; index++) {
            scenario.runCommand("SET", otherKey + index, "x".repeat(1_000));
        }
        DamageScenario damage = new DamageScenario(scenario);
        scenario.cluster.getGroupHosts(0).stream()
                .filter(Host::isRunning)
                .map(host -> damage.damageShardAndHoldRepair(host, 0))
                .toList()
                .forEach(Fault::endFault);
        scenario.runForMillis(3_000);
        runRecovery(new RecoverGroup(0, List.of(absentHost.getNodeId()), List.of(0)));

        scenario.runForMillis(10_000);
        partition.endFault();
        absentHost.startProcess();
        absentHost.injectLag(10 * SECOND, 0, 0);

        for (int index = 0; index < 50; index++) {
            List<Message> answers = scenario.probeRead(absentHost, getSequence(lostToken));
            scenario.runForMillis(100);
            assertThat(answers).as("the answers to a lost token").noneMatch(DataReply.class::isInstance);
        }
    }
}
