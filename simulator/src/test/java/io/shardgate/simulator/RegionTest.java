package io.shardgate.simulator;

import static io.shardgate.simulator.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminCommand.BindPool;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.MoveStatus.Initiator;
import io.shardgate.core.admin.PoolSpecification;
import io.shardgate.core.message.MapMessage.TrafficReport;
import io.shardgate.core.message.MoveMessage;
import io.shardgate.core.topology.Location;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.RouterHost;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.SeededRandom;
import io.shardgate.storage.log.ControlEntry;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Where the shards of bound and unbound pools may be. Groups 0 and 2 are in one region, and groups 1 and 3 in the other. */
class RegionTest extends PoolScenario {
    private static final PoolSpecification BOUND_POOL = new PoolSpecification("eu", 4, EVEN_REGION);
    private static final PoolSpecification UNBOUND_POOL = new PoolSpecification("roaming", 4, "");

    @Test
    void commandsThatWouldLeaveTheRegionChangeNothing() {
        createCluster(2, BOUND_POOL);
        StorageHost spare = cluster.addStorageHost(0);
        spare.setLocation(new Location(ODD_REGION, ""));
        spare.startProcess();

        assertThat(Stream.of(
                                new AdminCommand.MoveShard(2, 1),
                                new AdminCommand.DrainGroup(0),
                                new AdminCommand.ReplaceNode("storage-0-2", spare.getNodeId(), true, true))
                        .map(this::getFailure))
                .allSatisfy(
                        reason -> assertThat(reason).contains("pool 'eu', which is bound to region=" + EVEN_REGION));
        assertThat(scenario.fetchGroup(0).isDraining()).isFalse();
        assertThat(scenario.fetchGroup(0).memberIds()).doesNotContain(spare.getNodeId());
        assertThat(cluster.fetchStatus().moves()).isEmpty();
    }

    @Test
    void blankMemberInAnotherRegionIsRefused() {
        createCluster(2, BOUND_POOL);
        StorageHost member = scenario.getAsyncFollower(0);
        member.replaceImage(new DiskImage());
        member.setLocation(new Location(ODD_REGION, ""));
        member.startProcess();
        scenario.runForMillis(5_000);

        assertThat(member.getImage().listStores()).isEmpty();
        assertThat(scenario.fetchGroup(0).problem()).contains("start the node in the pool's region");
        completeCommand(new BindPool("eu", ""));
        scenario.checkRecovery();
    }

    @Test
    void drainKeepsEveryShardInItsRegion() {
        createCluster(4, BOUND_POOL, UNBOUND_POOL);
        completeCommand(new AdminCommand.DrainGroup(0));

        assertThat(cluster.fetchStatus().moves()).hasSize(4).allMatch(move -> move.targetGroupId() == 2);
    }

    @Test
    void bindingMovesThePoolUnderLoadThroughACoordinatorFailover() {
        createCluster(4, BOUND_POOL);
        scenario.workload.startLoad(SECOND / 100, 0);
        List<AdminResult> results = startCommand(new BindPool("eu", ODD_REGION), 50);
        scenario.runUntilSent(Scenario.hasType(ControlEntry.Handoff.class));
        scenario.getElectedCoordinator().killProcess();

        assertThat(scenario.awaitFirst(results)).isInstanceOf(AdminResult.Done.class);
        assertThat(listOwners("eu")).containsOnly(1, 3);
        scenario.checkRecovery();
    }

    @Test
    void bindingAbortsAMoveOutOfItsRegion() {
        createCluster(2, UNBOUND_POOL);
        Fault delay = scenario.network.holdMessages(Scenario.hasType(MoveMessage.class));
        long moveId = scenario.startMove(2, 1);
        List<AdminResult> results = startCommand(new BindPool("roaming", EVEN_REGION), 50);
        scenario.runForMillis(500);
        delay.endFault();

        assertThat(scenario.awaitMove(moveId).reason()).contains("bound to region");
        assertThat(scenario.awaitFirst(results)).isInstanceOf(AdminResult.Done.class);
        assertThat(listOwners("roaming")).containsOnly(0);
    }

    @Test
    void impossibleBindingChangesNothing() {
        createCluster(2, BOUND_POOL);
        completeCommand(new AdminCommand.PinShard(3));

        assertThat(getFailure(new BindPool("eu", ODD_REGION))).contains("pinned shards [3]");
        assertThat(getFailure(new BindPool("eu", "other"))).contains("region=other");
        assertThat(getFailure(new BindPool("ue", ODD_REGION))).contains("does not exist");
        assertThat(cluster.fetchStatus().pools().getLast().region()).isEqualTo(EVEN_REGION);
    }

    @Test
    void balancerSpreadsABoundPoolOverItsRegionOnly() {
        createCluster(4, BOUND_POOL);
        scenario.completeMove(3, 0);
        scenario.completeMove(5, 0);
        enableBalancer();
        runReads(90, 0, 200);

        assertThat(listOwners("eu")).containsExactlyInAnyOrder(0, 0, 2, 2);
    }

    @Test
    void unboundShardsFollowTheirTrafficOnce() {
        createCluster(2, UNBOUND_POOL);
        enableBalancer();
        runReads(120, 30, 120);

        assertThat(listOwners("roaming")).containsOnly(1);
        assertThat(cluster.fetchStatus().moves()).hasSize(2);
    }

    /** The uneven load counts as sustained 8 s before the other region's majority does. */
    @Test
    void shardsThatAreAboutToLeaveAreNotBalancedFirst() {
        createCluster(4, UNBOUND_POOL);
        List.of(2, 3, 5).forEach(shardId -> scenario.completeMove(shardId, 0));
        runReads(8, 200, 0);
        runReads(10, 0, 200);
        enableBalancer();
        runReads(60, 0, 200);

        assertThat(listOwners("roaming")).containsExactlyInAnyOrder(1, 1, 3, 3);
        assertThat(cluster.fetchStatus().moves())
                .filteredOn(move -> move.initiator() == Initiator.BALANCER && move.shardId() >= 2)
                .hasSize(4);
    }

    @ParameterizedTest
    @CsvSource({"55, 45", "1, 1"})
    void dividedTrafficMovesNothing(int evenRate, int oddRate) {
        createCluster(2, UNBOUND_POOL);
        enableBalancer();
        runReads(300, evenRate, oddRate);

        assertThat(cluster.fetchStatus().moves()).isEmpty();
    }

    @Test
    void burstFromAnotherRegionMovesNothing() {
        createCluster(2, UNBOUND_POOL);
        enableBalancer();
        runReads(30, 20, 20);
        runReads(8, 20, 500);
        runReads(30, 20, 20);

        assertThat(cluster.fetchStatus().moves()).isEmpty();
    }

    @Test
    void missingReportsDoNotMakeAMinorityAMajority() {
        createCluster(2, new PoolSpecification("roaming", 4, EVEN_REGION));
        completeCommand(new BindPool("roaming", ""));
        scenario.network.dropMessages(Scenario.hasType(TrafficReport.class).and(Scenario.hasSender(scenario.router)));
        enableBalancer();
        runReads(60, 100, 40);

        assertThat(cluster.fetchStatus().moves()).isEmpty();
    }

    @Test
    void bothSidesOfAPartitionServeTheirOwnPools() {
        createCluster(2, BOUND_POOL, new PoolSpecification("us", 2, ODD_REGION));
        RouterHost oddRouter = cluster.getRouters().getLast();
        Fault partition =
                scenario.network.isolateHosts(Stream.concat(cluster.getGroupHosts(1).stream(), Stream.of(oddRouter))
                        .toList());
        scenario.runForMillis(30_000);

        assertThat(scenario.runCommand("SET", "{@eu:1}", "1").getText()).isEqualTo("OK");
        Reply reply = scenario.awaitResult(
                callback -> RouterConnection.sendSingleCommand(oddRouter, List.of("SET", "{@us:1}", "1"), callback));
        assertThat(reply.getText()).isEqualTo("OK");
        partition.endFault();
        scenario.checkRecovery();
        assertThat(cluster.fetchStatus().termChanges()).isEmpty();
    }

    @Test
    void exportFromAnotherRegionMovesNothing() {
        createCluster(2, new PoolSpecification("roaming", 1, ODD_REGION));
        completeCommand(new BindPool("roaming", ""));
        for (int index = 0; index < 4_000; index++) {
            scenario.runCommand("SET", "{@roaming:" + index + "}", "value");
        }
        scenario.runForMillis(120_000);
        enableBalancer();
        scenario.runForMillis(30_000);
        assertThat(cluster.fetchStatus().moves()).isEmpty();

        String cursor = "0";
        do {
            Reply page = scenario.runCommand("SCAN", cursor, "COUNT", "100");
            cursor = page.getElement(0).getText();
            for (Reply key : page.getElement(1).getElements()) {
                assertThat(scenario.runCommand("GET", key.getText()).getText()).isEqualTo("value");
                scenario.runForMillis(10);
            }
        } while (!cursor.equals("0"));

        assertThat(cluster.fetchStatus().moves())
                .as("the moves during an export")
                .isEmpty();
    }

    private void enableBalancer() {
        cluster.runCommand(new AdminCommand.SetBalancer(true), AdminResult.Balancer.class);
    }

    /** Reads random shards of the first named pool, at a rate per second through each region's router. */
    private void runReads(int durationSeconds, int evenRate, int oddRate) {
        SeededRandom random = scenario.context.random();
        for (int index = 0; index < durationSeconds * (evenRate + oddRate); index++) {
            RouterHost router = cluster.getRouters().get(index < durationSeconds * evenRate ? 0 : 1);
            String key = scenario.players
                    .getShardPlayers(random.nextInt(2, 6))
                    .getFirst()
                    .getProfileKey();
            scenario.context
                    .scheduler()
                    .scheduleAction(
                            random.nextLong(durationSeconds * SECOND),
                            () -> RouterConnection.sendSingleCommand(router, List.of("HLEN", key), _ -> {}));
        }
        scenario.runForMillis(1_000L * durationSeconds);
    }
}
