package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasReceiver;
import static io.shardgate.simulator.Scenario.hasType;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.SwitchPrimary;
import io.shardgate.core.admin.AdminCommand.UpgradeCluster;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.AdminResult.Done;
import io.shardgate.core.admin.AdminResult.Failed;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.ControlMessage.Appoint;
import io.shardgate.core.message.ControlMessage.Fence;
import io.shardgate.core.message.ControlMessage.FormatNotice;
import io.shardgate.core.message.ControlMessage.JoinGrant;
import io.shardgate.core.message.ControlMessage.ListFence;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.RouterHost;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.SimulationContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rolling upgrades between this release and one that also supports the next format level. */
class FormatLevelTest {
    private static final int CURRENT_LEVEL = FormatLevels.MAX_SUPPORTED;
    private static final int NEXT_LEVEL = CURRENT_LEVEL + 1;

    private final Scenario scenario = new Scenario(2, 2);
    private final SimulatedCluster cluster = scenario.cluster;
    private final List<Host> servers = Stream.<Host>concat(
                    cluster.getCoordinators().stream(), cluster.listStorageHosts().stream())
            .toList();

    @Test
    void raisesLevelInEveryMemberAndKeepsItAcrossRestartsAndRebuilds() {
        scenario.submitDeposit();
        upgradeCluster();

        scenario.getAsyncFollower(0).killProcess();
        StorageHost rebuilt = scenario.getAsyncFollower(1);
        rebuilt.killProcess();
        rebuilt.replaceImage(new DiskImage());
        servers.forEach(Host::startProcess);
        cluster.waitUntilHealthy();
        // The status may still describe the former process, and a verified one may not have applied its log yet.
        scenario.runUntil(() -> rebuilt.isVerified()
                && rebuilt.getStatus().commitIndex() == rebuilt.getStatus().lastIndex());

        assertThat(cluster.fetchStatus().formatLevel()).isEqualTo(NEXT_LEVEL);
        assertThat(cluster.listStorageHosts()).allMatch(host -> host.getStatus().formatLevel() == NEXT_LEVEL);
        assertThat(requestUpgrade()).isEqualTo(new Done("The cluster is at format level " + NEXT_LEVEL));
        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
        scenario.checkRecovery();
    }

    @Test
    void succeedsWithoutChangeIfLevelIsCurrent() {
        assertThat(requestUpgrade()).isEqualTo(new Done("The cluster is at format level " + CURRENT_LEVEL));
    }

    @Test
    void namesEachKindOfProcessThatRunsEarlierRelease() {
        installOnAllHosts(NEXT_LEVEL);
        for (Host host : List.of(servers.getFirst(), servers.getLast(), scenario.router)) {
            restartWithLevel(host, CURRENT_LEVEL);

            assertThat(requestUpgrade())
                    .isEqualTo(new Failed("formatLevel=" + NEXT_LEVEL + " needs a later release on "
                            + (host instanceof RouterHost ? "the routers of 1 connections" : host.getNodeId())));

            assertThat(cluster.fetchStatus().formatLevel()).isEqualTo(CURRENT_LEVEL);
            restartWithLevel(host, NEXT_LEVEL);
        }
    }

    @Test
    void refusesBesideAnEarlierRouterThatIsPausedDuringAnElection() {
        servers.forEach(host -> restartWithLevel(host, NEXT_LEVEL));
        scenario.submitDeposit();
        cluster.getRouters().forEach(router -> router.setPaused(true));
        cluster.getCoordinators().forEach(host -> startWithLevel(host, NEXT_LEVEL));

        AdminResult result = requestUpgrade();
        cluster.getRouters().forEach(router -> router.setPaused(false));

        assertThat(result.toString()).contains("needs a later release on the routers that are connected to storage");
        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
    }

    @Test
    void ignoresTheConnectionsOfAnEarlierRouterWhoseHostHasLostPower() {
        servers.forEach(host -> restartWithLevel(host, NEXT_LEVEL));
        scenario.submitDeposit();
        cluster.getRouters().forEach(Host::cutPowerSilently);
        cluster.getRouters().forEach(router -> restartWithLevel(router, NEXT_LEVEL));

        assertThat(requestUpgrade()).isEqualTo(new Done("The cluster is at format level " + NEXT_LEVEL));
    }

    @Test
    void refusesBesideAnIdleEarlierRouterThatFindsTheElectedCoordinatorLate() {
        servers.forEach(host -> restartWithLevel(host, NEXT_LEVEL));
        cluster.getRouters().forEach(router -> restartWithLevel(router, CURRENT_LEVEL));
        Fault isolation = scenario.network.isolateHosts(cluster.getRouters());
        servers.forEach(host -> startWithLevel(host, NEXT_LEVEL));

        List<AdminResult> results = startUpgrade();
        scenario.runForMillis(3_000);
        isolation.endFault();

        assertThat(scenario.awaitFirst(results).toString()).contains("needs a later release on the routers");
        assertThat(cluster.fetchStatus().formatLevel()).isEqualTo(CURRENT_LEVEL);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsForStoppedProcess(boolean isCoordinator) {
        installOnAllHosts(NEXT_LEVEL);
        Host host = isCoordinator ? servers.getFirst() : servers.getLast();
        host.killProcess();
        scenario.runForMillis(3_000);

        List<AdminResult> results = startUpgrade();
        scenario.runForMillis(5_000);
        assertThat(results).isEmpty();
        assertThat(cluster.fetchStatus().formatLevel()).isEqualTo(CURRENT_LEVEL);

        host.startProcess();
        assertThat(scenario.awaitFirst(results)).isEqualTo(new Done("The cluster is at format level " + NEXT_LEVEL));
    }

    @Test
    void rebuildsLevelAfterLossOfMetadata() {
        upgradeCluster();

        cluster.getMetadata().restoreContents(Map.of());
        scenario.runForMillis(5_000);

        assertThat(cluster.fetchStatus().formatLevel()).isEqualTo(NEXT_LEVEL);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void coordinatorsOfEarlierReleaseStop(boolean isMetadataLost) {
        upgradeCluster();
        cluster.getCoordinators().forEach(Host::killProcess);
        if (isMetadataLost) {
            cluster.getMetadata().restoreContents(Map.of());
        } else {
            cluster.listStorageHosts().forEach(Host::killProcess);
        }

        cluster.getCoordinators().forEach(host -> startWithLevel(host, CURRENT_LEVEL));

        long unaidedCount = isMetadataLost ? 2 : 3;
        scenario.runUntil(() -> cluster.getCoordinators().stream()
                        .filter(host -> !host.isRunning())
                        .count()
                >= unaidedCount);
        List<Envelope> groupChanges = scenario.recordMessages(hasType(JoinGrant.class)
                .or(hasType(ListFence.class))
                .or(hasType(Fence.class))
                .or(hasType(Appoint.class)));
        scenario.runForMillis(20_000);
        // Without metadata, the last one hears the members only once it is elected, which needs a second witness.
        List<Host> remainingHosts = new ArrayList<>(cluster.getCoordinators());
        scenario.runUntil(() -> {
            remainingHosts.removeIf(host -> !host.isRunning());
            cluster.getCoordinators().forEach(Host::startProcess);
            return remainingHosts.isEmpty();
        });
        assertThat(groupChanges).as("the last coordinator's changes of groups").isEmpty();
    }

    @Test
    void earlierReleaseRefusesItsDataDirectoryWithoutAnyCoordinator() {
        upgradeCluster();
        StorageHost follower = scenario.getAsyncFollower(0);
        cluster.getCoordinators().forEach(Host::killProcess);

        startWithLevel(follower, CURRENT_LEVEL);

        assertThat(follower.isRunning()).isFalse();
        follower.setMaxFormatLevel(NEXT_LEVEL);
        scenario.checkRecovery();
    }

    @Test
    void blankMemberAndRouterOfEarlierReleaseStopWithoutJoining() {
        upgradeCluster();
        StorageHost follower = scenario.getAsyncFollower(0);
        follower.killProcess();
        follower.replaceImage(new DiskImage());
        List<Envelope> grants = scenario.recordMessages(hasType(JoinGrant.class).and(hasReceiver(follower)));
        Fault noticeDelay = scenario.network.holdMessages(hasType(FormatNotice.class));

        startWithLevel(follower, CURRENT_LEVEL);
        startWithLevel(scenario.router, CURRENT_LEVEL);
        scenario.runForMillis(5_000);
        noticeDelay.endFault();

        scenario.runUntil(() -> !follower.isRunning() && !scenario.router.isRunning());
        assertThat(grants).isEmpty();
    }

    @Test
    void followersOfEarlierReleaseStopAtTheLogEntry() {
        StorageHost primary = scenario.getAsyncFollower(0);
        restartWithLevel(primary, NEXT_LEVEL);
        cluster.runCommand(new SwitchPrimary(0, primary.getNodeId()), Done.class);
        cluster.waitUntilHealthy();
        cluster.getCoordinators().forEach(Host::killProcess);

        scenario.sendProbe(primary, new FormatNotice(NEXT_LEVEL));
        scenario.runForMillis(1_000);

        assertThat(cluster.getGroupHosts(0)).filteredOn(Host::isRunning).containsExactly(primary);
    }

    @Test
    void newClusterStartsAtHighestLevel() {
        SimulatedCluster newCluster =
                new SimulatedCluster(new SimulationContext(1, null), ClusterSettings.createDefault(1, 1, 1));
        newCluster.getHosts().forEach(host -> host.setMaxFormatLevel(NEXT_LEVEL));

        newCluster.createCluster();
        newCluster.waitUntilHealthy();

        assertThat(newCluster.fetchStatus().formatLevel()).isEqualTo(NEXT_LEVEL);
    }

    @Test
    void newClusterReachesHighestLevelOnceAMissingCoordinatorStarts() {
        SimulationContext context = new SimulationContext(1, null);
        SimulatedCluster newCluster = new SimulatedCluster(context, ClusterSettings.createDefault(1, 1, 1));
        Host missing = newCluster.getCoordinators().getFirst();
        context.scheduler().scheduleAction(Durations.SECOND, missing::killProcess);
        newCluster.createCluster();

        missing.startProcess();
        newCluster.waitUntilHealthy();

        assertThat(newCluster.fetchStatus().formatLevel())
                .as("the level of a new cluster")
                .isEqualTo(CURRENT_LEVEL);
    }

    private void upgradeCluster() {
        installOnAllHosts(NEXT_LEVEL);
        assertThat(cluster.fetchStatus().formatLevel()).isEqualTo(CURRENT_LEVEL);
        assertThat(requestUpgrade()).isInstanceOf(Done.class);
        scenario.runForMillis(2_000);
    }

    private AdminResult requestUpgrade() {
        return scenario.awaitFirst(startUpgrade());
    }

    private List<AdminResult> startUpgrade() {
        List<AdminResult> results = new ArrayList<>();
        cluster.getAdmin().sendCommand(new UpgradeCluster(), SimulatedCluster.LIVENESS_TIMEOUT_NANOS, results::add);
        return results;
    }

    private void installOnAllHosts(int maxFormatLevel) {
        servers.forEach(host -> restartWithLevel(host, maxFormatLevel));
        cluster.getRouters().forEach(host -> restartWithLevel(host, maxFormatLevel));
    }

    private void restartWithLevel(Host host, int maxFormatLevel) {
        startWithLevel(host, maxFormatLevel);
        scenario.runForMillis(3_000);
        cluster.waitUntilHealthy();
    }

    private static void startWithLevel(Host host, int maxFormatLevel) {
        host.killProcess();
        host.setMaxFormatLevel(maxFormatLevel);
        host.startProcess();
    }
}
