package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.MetadataEnsemble;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Each zone has a coordinator, a ZooKeeper server and a member of each group. No fault of one zone starts a metadata epoch or needs an operator. */
class ZoneFaultTest {
    private static final int GROUP_COUNT = 2;
    private static final int ZONE_COUNT = 3;

    enum ZoneFault {
        KILL,
        POWER_OFF,
        PAUSE,
        PARTITION,
        REBOOT,
        REBOOT_ON_EMPTY_DISKS,
        REBOOT_ON_OLD_DISKS
    }

    private Scenario scenario;
    private MetadataEnsemble metadata;

    static Stream<Arguments> listCases() {
        return Stream.of(ZoneFault.values())
                .flatMap(fault -> Stream.of(Arguments.of(fault, false), Arguments.of(fault, true)));
    }

    /** The zones fail in turn, so each fault also depends on the witness that has returned from the previous one. */
    @ParameterizedTest
    @MethodSource("listCases")
    void groupsServeInTheSameEpochThroughTheFaultOfEachZone(ZoneFault kind, boolean isExternal) {
        createCluster(isExternal);
        long epochId = metadata.getEpochId();
        for (int zoneIndex = 0; zoneIndex < ZONE_COUNT; zoneIndex++) {
            Fault fault = injectFault(kind, zoneIndex);

            submitDeposits();
            assertThat(metadata.getEpochId()).isEqualTo(epochId);

            fault.endFault();
            scenario.runForMillis(3_000);
            scenario.cluster.waitUntilHealthy();
        }
        assertThat(metadata.getEpochId()).isEqualTo(epochId);
        assertThat(scenario.readGold(scenario.player)).isEqualTo(100L * ZONE_COUNT);
        scenario.checkRecovery();
    }

    /** The second fault precedes the expiry of the rebooted coordinator's former session. */
    @Test
    void zoneCrashJustAfterTheRebootOfAnotherStartsNoEpoch() {
        createCluster(true);
        long epochId = metadata.getEpochId();
        Host elected = scenario.getElectedCoordinator();
        Host rebooted = scenario.getStandbyCoordinator();
        rebooted.cutPower();
        rebooted.startProcess();
        scenario.runForMillis(600);

        List.of(elected, scenario.getPrimary(0)).forEach(Host::cutPower);

        submitDeposits();
        assertThat(metadata.getEpochId()).isEqualTo(epochId);
    }

    /** The answers of the two processes at one address must not count as those of two coordinators. */
    @Test
    void electionWaitsForAPausedWitnessWhileAnotherRebootsTwice() {
        createCluster(true);
        long epochId = metadata.getEpochId();
        Host paused = scenario.getElectedCoordinator();
        Host rebooted = scenario.getStandbyCoordinator();
        rebooted.cutPower();
        paused.setPaused(true);
        scenario.runForMillis(2_000);
        for (int bootCount = 0; bootCount < 2; bootCount++) {
            rebooted.cutPower();
            rebooted.startProcess();
            scenario.runForMillis(500);
        }

        paused.setPaused(false);

        scenario.completeMove(0, 1);
        assertThat(metadata.getEpochId()).isEqualTo(epochId);
    }

    @Test
    void rollbackOfAnExternalEnsembleStartsAnEpochBesideRunningCoordinators() {
        createCluster(true);
        var oldContents = metadata.copyContents();
        long epochId = metadata.getEpochId();
        scenario.completeMove(0, 1);

        metadata.restoreContentsThrough(scenario.getElectedCoordinator(), oldContents);
        scenario.checkRecovery();

        assertThat(metadata.getEpochId()).isNotEqualTo(epochId);
    }

    @Test
    void externalEnsembleThatIsRestoredBackwardAndThenForwardStartsTwoEpochs() {
        createCluster(true);
        var oldContents = metadata.copyContents();
        submitDeposits();
        scenario.completeMove(0, 1);
        var laterContents = metadata.copyContents();
        List<Long> epochIds = new ArrayList<>(List.of(metadata.getEpochId()));

        for (var contents : List.of(oldContents, laterContents)) {
            metadata.restoreContentsThrough(scenario.getElectedCoordinator(), contents);
            scenario.runForMillis(3_000);
            scenario.getPrimary(0).killProcess();
            submitDeposits();
            scenario.checkRecovery();
            epochIds.add(metadata.getEpochId());
        }

        assertThat(epochIds).doesNotHaveDuplicates();
    }

    /** Nobody has acted in an epoch that no majority has witnessed, so the former one may continue. */
    @Test
    void epochThatOneCoordinatorBeginsAloneLeavesTheFormerOneIntact() {
        createCluster(false);
        long epochId = metadata.getEpochId();
        Host alone = scenario.getElectedCoordinator();
        scenario.cluster.getCoordinators().forEach(Host::killProcess);
        var currentContents = metadata.copyContents();
        metadata.restoreContentsThrough(alone, new TreeMap<>(currentContents));
        alone.startProcess();
        scenario.runForMillis(2_000);
        assertThat(metadata.getEpochId()).isNotEqualTo(epochId);

        metadata.restoreContentsThrough(alone, currentContents);
        scenario.checkRecovery();

        assertThat(metadata.getEpochId()).isEqualTo(epochId);
    }

    @Test
    void oneCoordinatorOfAnExternalEnsembleAllocatesNoTermAlone() {
        createCluster(true);
        Host elected = scenario.getElectedCoordinator();
        List<Host> others = scenario.cluster.getCoordinators().stream()
                .filter(host -> !host.equals(elected))
                .map(Host.class::cast)
                .toList();
        long epochId = metadata.getEpochId();
        others.forEach(Host::killProcess);
        scenario.getPrimary(0).killProcess();
        scenario.runForMillis(30_000);
        assertThat(scenario.cluster.findPrimary(0)).isNull();

        others.getFirst().startProcess();

        submitDeposits();
        assertThat(metadata.getEpochId()).isEqualTo(epochId);
    }

    private void createCluster(boolean isExternal) {
        scenario = new Scenario(
                1,
                ClusterSettings.createDefault(GROUP_COUNT, 2, GROUP_COUNT),
                cluster -> cluster.getMetadata().setExternal(isExternal));
        metadata = scenario.cluster.getMetadata();
    }

    private void submitDeposits() {
        for (int shardId = 0; shardId < GROUP_COUNT; shardId++) {
            scenario.completeWrite(scenario.createDeposit(
                    scenario.players.getShardPlayers(shardId).getFirst()));
        }
    }

    /** The zone has ZooKeeper's leader, whose loss closes every connection. A rebooted zone is back before the next election. */
    private Fault injectFault(ZoneFault kind, int zoneIndex) {
        List<StorageHost> members = scenario.cluster.listStorageHosts().stream()
                .filter(host ->
                        scenario.cluster.getGroupHosts(host.getGroupId()).indexOf(host) == zoneIndex)
                .toList();
        Host coordinator = scenario.cluster.getCoordinators().get(zoneIndex);
        List<Host> hosts =
                Stream.concat(Stream.of(coordinator), members.stream()).toList();
        List<DiskImage> oldImages =
                members.stream().map(host -> host.getImage().createCopy()).toList();
        scenario.runCommand("SET", "key", "value-" + zoneIndex);
        metadata.setAvailable(false);
        Fault partition = scenario.network.isolateHosts(kind == ZoneFault.PARTITION ? hosts : List.of());
        switch (kind) {
            case KILL -> hosts.forEach(Host::killProcess);
            case PAUSE -> hosts.forEach(host -> host.setPaused(true));
            // The simulated store is outside the network, so only a pause cuts a coordinator off from it.
            case PARTITION -> coordinator.setPaused(true);
            case POWER_OFF, REBOOT, REBOOT_ON_EMPTY_DISKS, REBOOT_ON_OLD_DISKS -> hosts.forEach(Host::cutPower);
        }
        if (kind == ZoneFault.REBOOT_ON_EMPTY_DISKS || kind == ZoneFault.REBOOT_ON_OLD_DISKS) {
            members.forEach(host -> host.replaceImage(
                    kind == ZoneFault.REBOOT_ON_OLD_DISKS ? oldImages.get(members.indexOf(host)) : new DiskImage()));
        }
        scenario.runForMillis(1_000);
        if (kind.compareTo(ZoneFault.REBOOT) >= 0) {
            hosts.forEach(Host::startProcess);
        }
        scenario.runForMillis(1_000);
        metadata.setAvailable(true);
        scenario.runForMillis(2_000);
        return () -> {
            partition.endFault();
            hosts.forEach(host -> host.setPaused(false));
            hosts.forEach(Host::startProcess);
        };
    }
}
