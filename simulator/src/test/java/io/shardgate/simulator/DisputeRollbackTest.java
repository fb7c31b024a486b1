package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.RepairMessage.StoreReport;
import io.shardgate.simulator.check.ConvergenceChecker;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.storage.runtime.ScrubSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Members with a disputed shard return to the release of the cluster's format level, and are then upgraded again. */
class DisputeRollbackTest {
    private final Scenario scenario;
    private final DamageScenario damage;
    private final List<StorageHost> members;
    private final StorageHost correctHost;

    DisputeRollbackTest() {
        scenario = DamageScenario.createScenario(1, 2, new ScrubSettings(2_000, 1_000), FormatLevels.MIN_RUNNING);
        damage = new DamageScenario(scenario);
        members = scenario.cluster.getGroupHosts(0);
        installThisRelease();
        damage.submitDeposits(30);
        correctHost = damage.copyAlteredStore();
    }

    @Test
    void disputeSurvivesTheRollbackOfAllMembers() {
        Fault reportLoss = discardLogWithoutReports();

        members.forEach(StorageHost::killProcess);
        members.forEach(this::startEarlierRelease);
        scenario.runUntil(() -> members.stream().allMatch(StorageHost::isVerified));

        damage.assertShardIsRefused();
        reportLoss.endFault();
        assertResolvedAfterUpgrade();
    }

    @Test
    void disputeSurvivesALostDiskAndTheRollbackOfAPeer() {
        damage.rebuildMember(members.stream()
                .filter(host -> !host.equals(correctHost))
                .findFirst()
                .orElseThrow());
        Fault reportLoss = discardLogWithoutReports();

        correctHost.killProcess();
        startEarlierRelease(correctHost);
        reportLoss.endFault();
        scenario.runForMillis(30_000);

        damage.assertShardIsRefused();
        assertResolvedAfterUpgrade();
    }

    /** Neither the log nor a peer can then tell a member of the dispute. */
    private Fault discardLogWithoutReports() {
        Fault reportLoss = scenario.network.dropMessages(Scenario.hasType(StoreReport.class));
        damage.submitDeposits(1, 60);
        return reportLoss;
    }

    private void startEarlierRelease(StorageHost host) {
        host.setMaxFormatLevel(FormatLevels.MIN_RUNNING);
        host.startProcess();
    }

    private void installThisRelease() {
        for (Host host : scenario.cluster.getHosts()) {
            host.killProcess();
            host.setMaxFormatLevel(FormatLevels.MAX_SUPPORTED);
            host.startProcess();
            scenario.runForMillis(3_000);
        }
    }

    private void assertResolvedAfterUpgrade() {
        installThisRelease();
        damage.assertShardIsRefused();
        scenario.cluster.runCommand(new AdminCommand.UpgradeCluster(), AdminResult.Done.class);
        damage.resolveDispute(correctHost);
        assertThat(scenario.readGold(scenario.player)).isEqualTo(3_000);
        ConvergenceChecker.waitUntilConverged(scenario.cluster);
    }
}
