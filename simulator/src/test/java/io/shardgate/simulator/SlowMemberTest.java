package io.shardgate.simulator;

import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.TimingMessage;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.RouterHost;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Fault;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One member of a group works, but slowly. */
class SlowMemberTest {
    private static final List<String> WRITE = List.of("SET", "key", "value");
    private static final List<String> READ = List.of("GET", "key");

    enum Slowness {
        LOG("syncs its log slowly"),
        TABLE_FILES("waits for its table files"),
        CPU("does not get enough CPU time"),
        NETWORK("answers its peers slowly"),
        ROUTER_LINKS("routers reach");

        final String expectedReason;

        Slowness(String expectedReason) {
            this.expectedReason = expectedReason;
        }
    }

    private final Scenario scenario = new Scenario(1, ClusterSettings.createDefault(1, 3, 1));

    @BeforeEach
    void startLoad() {
        runCommands(WRITE, 5_000);
    }

    @ParameterizedTest
    @EnumSource
    void slowPrimaryIsReplacedOnce(Slowness slowness) {
        StorageHost primary = scenario.getPrimary(0);
        injectSlowness(primary, slowness);

        runCommands(WRITE, 3_000);

        assertThat(scenario.getPrimary(0)).isNotEqualTo(primary);
        assertThat(scenario.cluster.fetchStatus().termChanges().getLast().reason())
                .contains(primary.getNodeId(), slowness.expectedReason);
        assertThat(runCommands(WRITE, 20_000)).allMatch(latencyMillis -> latencyMillis < 20);
        assertThat(getTerm()).isEqualTo(2);
    }

    @ParameterizedTest
    @EnumSource
    void slowFollowerCausesNoSwitchover(Slowness slowness) {
        injectSlowness(scenario.getSyncFollower(0), slowness);

        runCommands(WRITE, 10_000);

        assertThat(getTerm()).isEqualTo(1);
    }

    @ParameterizedTest
    @EnumSource
    void equallySlowMembersCauseNoSwitchover(Slowness slowness) {
        scenario.cluster.getGroupHosts(0).forEach(member -> injectSlowness(member, slowness));

        runCommands(WRITE, 10_000);

        assertThat(getTerm()).isEqualTo(1);
    }

    @Test
    void overloadedPrimaryStays() {
        scenario.getPrimary(0).getProcess().setUtilization(1);
        injectSlowness(scenario.getPrimary(0), Slowness.NETWORK);

        runCommands(WRITE, 10_000);

        assertThat(getTerm()).isEqualTo(1);
    }

    @Test
    void primaryWhoseOwnDiskTrafficSlowsItsLogStaysUntilThatEnds() {
        StorageHost primary = scenario.getPrimary(0);
        injectSlowness(primary, Slowness.LOG);
        for (int step = 0; step < 40; step++) {
            primary.getProcess().addDiskBytes(20 << 20);
            runCommands(WRITE, 240);
        }
        assertThat(getTerm()).isEqualTo(1);

        runCommands(WRITE, 5_000);

        assertThat(getTerm()).isEqualTo(2);
    }

    @Test
    void oneSlowRouterCausesNoSwitchover() {
        StorageHost primary = scenario.getPrimary(0);
        scenario.network.delayLinks(
                (sender, receiver) -> sender.equals(primary) && receiver.equals(scenario.router), 100 * MILLISECOND);

        runCommands(WRITE, 10_000);

        assertThat(getTerm()).isEqualTo(1);
    }

    @Test
    void shortStallsCauseNoSwitchover() {
        for (int stallCount = 0; stallCount < 10; stallCount++) {
            injectSlowness(scenario.getPrimary(0), Slowness.LOG);
            runCommands(WRITE, 300);
            scenario.getPrimary(0).injectLag(0, 0, 0);
            runCommands(WRITE, 3_000);
        }

        assertThat(getTerm()).isEqualTo(1);
    }

    @Test
    void slownessThatFollowsTheRoleCausesRareSwitchovers() {
        for (int second = 0; second < 60; second++) {
            scenario.cluster.getGroupHosts(0).forEach(member -> member.injectLag(0, 0, 0));
            injectSlowness(scenario.getPrimary(0), Slowness.LOG);
            runCommands(WRITE, 1_000);
        }

        assertThat(getTerm() - 1)
                .as("switchovers with intervals of 10 and 40 s")
                .isEqualTo(3);
    }

    @Test
    void slowFollowerLosesItsReadsUntilItRecovers() {
        StorageHost follower = scenario.getSyncFollower(0);
        runCommands(READ, 1_000);
        Fault delay = scenario.network.delayLinks((sender, _) -> sender.equals(follower), 25 * MILLISECOND);

        List<Long> latenciesMillis = runCommands(READ, 30_000);

        assertThat(latenciesMillis)
                .filteredOn(latencyMillis -> latencyMillis >= 25)
                .hasSizeBetween(1, latenciesMillis.size() / 100);
        delay.endFault();
        scenario.runForMillis(32_000);
        var requests = scenario.recordMessages(envelope ->
                envelope.sender() instanceof RouterHost && envelope.receiver().equals(follower));
        int readCount = runCommands(READ, 1_000).size();
        assertThat(requests).hasSizeGreaterThan(readCount / 4);
    }

    @Test
    void routersAvoidAFollowerThatTheCoordinatorFindsSlow() {
        injectSlowness(scenario.getSyncFollower(0), Slowness.TABLE_FILES);
        runCommands(WRITE, 3_000);
        var requests = scenario.recordMessages(
                Scenario.hasType(DataRequest.class).and(Scenario.hasReceiver(scenario.getSyncFollower(0))));

        assertThat(runCommands(READ, 10_000)).allMatch(latencyMillis -> latencyMillis < 20);

        assertThat(requests).isEmpty();
    }

    @Test
    void idleGroupSendsNoTimings() {
        scenario.runForMillis(15_000);
        var messages = scenario.recordMessages(Scenario.hasType(TimingMessage.class));

        scenario.runForMillis(5_000);

        assertThat(messages).isEmpty();
    }

    private void injectSlowness(StorageHost member, Slowness slowness) {
        switch (slowness) {
            case LOG -> member.injectLag(0, 0, 50 * MILLISECOND);
            case TABLE_FILES -> member.getProcess().stallLane(WorkerLane.READ);
            case CPU -> {
                member.getProcess().setUtilization(1);
                member.getProcess().setLostCpuFraction(0.33);
            }
            case NETWORK -> scenario.network.delayLinks((sender, _) -> sender.equals(member), 100 * MILLISECOND);
            case ROUTER_LINKS ->
                scenario.network.delayLinks(
                        (sender, receiver) -> sender.equals(member) && receiver instanceof RouterHost,
                        100 * MILLISECOND);
        }
    }

    /** Sends {@code command} through each router every 20 ms, and returns the latencies in milliseconds. */
    private List<Long> runCommands(List<String> command, long durationMillis) {
        List<Long> latenciesMillis = new ArrayList<>();
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 20) {
            long startNanos = scenario.context.scheduler().getNowNanos();
            for (RouterHost router : scenario.cluster.getRouters()) {
                RouterConnection.sendSingleCommand(
                        router,
                        command,
                        reply -> latenciesMillis.add(
                                reply.isError()
                                        ? Long.MAX_VALUE
                                        : (scenario.context.scheduler().getNowNanos() - startNanos) / MILLISECOND));
            }
            scenario.runForMillis(20);
        }
        assertThat(latenciesMillis).isNotEmpty();
        return latenciesMillis;
    }

    private long getTerm() {
        return scenario.getRoute(0).term();
    }
}
