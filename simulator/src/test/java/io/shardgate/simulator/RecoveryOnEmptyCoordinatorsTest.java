package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.shardgate.core.admin.AdminCommand.PreviewRecovery;
import io.shardgate.core.admin.AdminCommand.RecoverGroup;
import io.shardgate.core.admin.AdminCommand.SwitchPrimary;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.RecoveryPreview;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryOnEmptyCoordinatorsTest extends RecoveryFixture {
    RecoveryOnEmptyCoordinatorsTest() {
        super(1, 1);
    }

    @Test
    void onlySurvivingDiskOfAClusterIsRecovered() {
        String token = incrementCounter();
        for (StorageHost host : List.of(scenario.getSyncFollower(0), scenario.getAsyncFollower(0))) {
            host.replaceImage(new DiskImage());
            host.startProcess();
        }
        rebuildCoordinators();

        runRecovery(new RecoverGroup(0));

        assertThat(readValue(token)).isEqualTo("1");
        scenario.checkRecovery();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void firstPreviewListsTheOnlySurvivingDisk(boolean isRestarted) {
        String token = incrementCounter();
        StorageHost survivor = scenario.getPrimary(0);
        List.of(scenario.getSyncFollower(0), scenario.getAsyncFollower(0))
                .forEach(host -> host.replaceImage(new DiskImage()));
        if (isRestarted) {
            survivor.killProcess();
        }
        scenario.cluster.getGroupHosts(0).forEach(StorageHost::startProcess);
        rebuildCoordinators();

        RecoveryPreview preview = scenario.cluster
                .runCommand(new PreviewRecovery(0, true), AdminResult.Recovery.class)
                .preview();

        assertThat(preview.waitReasons()).isEmpty();
        assertThat(preview.candidates()).hasSize(3);
        assertThat(preview.shards()).map(RecoveryPreview.ShardOutcome::sequence).containsExactly(getSequence(token));
    }

    @Test
    void dryRunAdoptsNoCluster() {
        String token = incrementCounter();
        List.of(scenario.getSyncFollower(0), scenario.getAsyncFollower(0)).forEach(StorageHost::killProcess);
        rebuildCoordinators();

        RecoveryPreview preview = fetchPreview(0);
        scenario.runForMillis(5_000);

        assertThat(preview.waitReasons()).singleElement().asString().contains("the coordinators know no cluster");
        assertThat(preview.shards()).map(RecoveryPreview.ShardOutcome::sequence).containsExactly(getSequence(token));
        assertThat(preview.absentMemberIds()).hasSize(2);
        assertThat(scenario.cluster.fetchStatus().clusterId()).isZero();
        assertThat(scenario.cluster.fetchStatus().groups()).isEmpty();
    }

    @Test
    void dryRunShowsTheOnlySurvivingDisk() {
        List.of(scenario.getSyncFollower(0), scenario.getAsyncFollower(0)).forEach(StorageHost::killProcess);
        rebuildCoordinators();

        assertThatCode(() -> scenario.cluster.runCommand(new PreviewRecovery(0), AdminResult.Recovery.class))
                .as("the dry run")
                .doesNotThrowAnyException();
    }

    /** The survivor keeps running, so it stays verified, and no router remembers the later terms. */
    @Test
    void recoveryFromAnIsolatedMemberOutranksTheTermsThatItHasMissed() {
        StorageHost survivor = scenario.getPrimary(0);
        StorageHost abandoned = scenario.getSyncFollower(0);
        StorageHost emptied = scenario.getAsyncFollower(0);
        Fault partition =
                scenario.network.dropMessages(Scenario.hasSender(survivor).or(Scenario.hasReceiver(survivor)));
        scenario.awaitFailover(survivor);
        scenario.runForMillis(1_000);
        scenario.cluster.runCommand(new SwitchPrimary(0, ""), AdminResult.Done.class);
        long abandonedTerm = abandoned.getStatus().term();
        abandoned.killProcess();
        emptied.replaceImage(new DiskImage());
        scenario.cluster.getRouters().forEach(Host::killProcess);
        rebuildCoordinators();
        emptied.startProcess();
        partition.endFault();
        scenario.runForMillis(3_000);
        assertThat(survivor.isVerified()).isTrue();

        runRecovery(new RecoverGroup(0, List.of(abandoned.getNodeId()), List.of()));

        assertThat(survivor.getStatus().term()).isGreaterThan(abandonedTerm);
    }

    @Test
    void recoveredGroupOutranksTheTermOfAnAbandonedMember() {
        incrementCounter();
        StorageHost survivor = scenario.getPrimary(0);
        StorageHost abandoned = scenario.getSyncFollower(0);
        StorageHost emptied = scenario.getAsyncFollower(0);
        survivor.killProcess();
        scenario.awaitFailover(survivor);
        scenario.runForMillis(1_000);
        scenario.cluster.runCommand(new SwitchPrimary(0, ""), AdminResult.Done.class);
        incrementCounter();
        long abandonedTerm = abandoned.getStatus().term();
        abandoned.killProcess();
        emptied.replaceImage(new DiskImage());
        rebuildCoordinators();
        List.of(survivor, emptied).forEach(StorageHost::startProcess);
        scenario.runForMillis(3_000);

        runRecovery(new RecoverGroup(0, List.of(abandoned.getNodeId()), List.of()));

        assertThat(survivor.getStatus().term()).isGreaterThan(abandonedTerm);
        String token = incrementCounter();
        abandoned.startProcess();
        scenario.runForMillis(10_000);
        assertThat(readValue(token)).isEqualTo("2");
    }
}
