package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.ControlMessage.HeartbeatAck;
import io.shardgate.core.message.MapMessage.MapSubscribe;
import io.shardgate.core.message.SurveyMessage;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.RouterHost;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Routers cannot reach a primary that works for its followers and for the coordinators. */
class UnreachablePrimaryTest {
    private Scenario scenario;
    private StorageHost primary;
    private List<RouterHost> routers;
    private List<Envelope> surveyMessages;
    private long acknowledgedWriteCount;

    @ParameterizedTest
    @CsvSource({"1, 1, 1000", "2, 2, 1000", "2, 1, 1500", "3, 2, 1000", "20, 2, 1500", "200, 2, 1500", "200, 200, 1000"
    })
    void writesResumeAfterASwitchover(int routerCount, int cutCount, long maxOutageMillis) {
        startCluster(routerCount);
        cutLinks(primary, routers.subList(0, cutCount));
        runWrites(routers.subList(0, cutCount), maxOutageMillis);

        assertThat(acknowledgedWriteCount).isPositive();
        assertThat(scenario.cluster.fetchStatus().termChanges().getLast().reason())
                .isEqualTo(
                        "switchover to %s, because %d of %d routers cannot reach %s",
                        scenario.getPrimary(0).getNodeId(), cutCount, routerCount, primary.getNodeId());
    }

    @Test
    void primaryThatOnlyItsFollowersReachIsReplaced() {
        startCluster(2);
        cutLinks(primary, routers);
        scenario.cutFromCoordinators(primary);
        runWrites(routers, 3_000);
        assertThat(acknowledgedWriteCount).isPositive();
    }

    @Test
    void routersWithoutTrafficCount() {
        startCluster(5);
        cutLinks(primary, routers);
        runWrites(routers.subList(0, 1), 1_000);
        assertThat(acknowledgedWriteCount).isPositive();
    }

    @Test
    void successorIsAMemberThatTheRoutersReach() {
        startCluster(3);
        StorageHost reachableFollower = scenario.getAsyncFollower(0);
        cutLinks(scenario.getSyncFollower(0), routers);
        cutLinks(primary, routers);
        runWrites(routers, 1_000);
        assertThat(scenario.getPrimary(0)).isEqualTo(reachableFollower);
        assertThat(getTerm()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 200})
    void oneRouterAmongManyCausesNoSwitchover(int routerCount) {
        startCluster(routerCount);
        cutLinks(primary, routers.subList(0, 1));
        runWrites(routers.subList(0, 1), 10_000);
        assertThat(getTerm()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 29})
    void oneRouterCausesNoSwitchoverWhileOthersAlertBriefly(int alertingCount) {
        startCluster(30);
        cutLinks(primary, routers.subList(0, 1));
        List<RouterHost> alertingRouters = routers.subList(1, 1 + alertingCount);

        for (int round = 0; round < 20; round++) {
            Fault replyHold = scenario.network.holdMessages(
                    envelope -> envelope.sender().equals(primary) && alertingRouters.contains(envelope.receiver()));
            runWrites(alertingCount == 1 ? alertingRouters : routers, 400);
            replyHold.endFault();
            scenario.runForMillis(2_000);
        }

        assertThat(surveyMessages).anyMatch(Scenario.hasType(SurveyMessage.SurveyRequest.class));
        assertThat(getTerm())
                .as("%s", scenario.cluster.fetchStatus().termChanges())
                .isEqualTo(1);
    }

    @Test
    void firstRouterToFindANewCoordinatorCausesNoSwitchover() {
        startCluster(3);
        cutLinks(primary, routers.subList(0, 1));
        Fault lateSubscriptions = scenario.network.holdMessages(Scenario.hasType(MapSubscribe.class)
                .and(Scenario.hasSender(routers.getFirst()).negate()));
        scenario.getElectedCoordinator().killProcess();
        scenario.runUntilSent(Scenario.hasType(HeartbeatAck.class));
        runWrites(routers.subList(0, 1), 4_800);
        lateSubscriptions.endFault();
        runWrites(routers.subList(0, 1), 3_000);
        assertThat(getTerm()).isEqualTo(1);
    }

    @Test
    void primaryStaysUnlessAnotherMemberIsBetter() {
        startCluster(6);
        List<StorageHost> members = scenario.cluster.getGroupHosts(0);
        for (int i = 0; i < members.size(); i++) {
            cutLinks(members.get(i), routers.subList(2 * i, 2 * i + 2));
        }
        runWrites(routers, 10_000);
        assertThat(getTerm()).isEqualTo(1);
    }

    @Test
    void primaryThatIsPausedDuringASurveyStays() {
        startCluster(2);
        Fault cut = cutLinks(primary, routers);
        sendWrite(routers.getFirst());
        scenario.runUntilSent(Scenario.hasType(SurveyMessage.SurveyRequest.class));
        primary.setPaused(true);
        cut.endFault();
        scenario.runForMillis(520);
        primary.setPaused(false);
        scenario.runForMillis(300);
        assertThat(getTerm()).isEqualTo(1);
    }

    @Test
    void faultThatFollowsThePrimaryRoleCausesRareSwitchovers() {
        startCluster(2);
        scenario.network.dropMessages(envelope ->
                envelope.sender() instanceof RouterHost && envelope.receiver().equals(scenario.cluster.findPrimary(0)));
        runWrites(routers, 60_000);
        assertThat(getTerm() - 1)
                .as("switchovers with intervals of 1, 2, 4, 8 and 16 s")
                .isEqualTo(6);
    }

    @Test
    void surveysEndWhenTheFormerPrimaryIsReachableAgain() {
        startCluster(2);
        Fault cut = cutLinks(primary, routers);
        runWrites(routers, 35_000);
        surveyMessages.clear();
        cut.endFault();
        runWrites(routers, 20_000);
        assertThat(surveyMessages).isNotEmpty();

        surveyMessages.clear();
        runWrites(routers, 20_000);
        assertThat(surveyMessages).isEmpty();
        scenario.checkRecovery();
    }

    @Test
    void largeFleetSendsNothingUntilAFaultAndIsThenSampled() {
        startCluster(2_000);
        runWrites(routers, 100);
        scenario.runForMillis(2_000);
        assertThat(acknowledgedWriteCount).isEqualTo(2_000);
        assertThat(surveyMessages).isEmpty();

        cutLinks(primary, routers);
        runWrites(routers, 100);
        scenario.runForMillis(1_400);
        assertThat(acknowledgedWriteCount).isEqualTo(4_000);
        assertThat(surveyMessages)
                .filteredOn(Scenario.hasType(SurveyMessage.SurveyRequest.class))
                .hasSizeBetween(1, 32);
        assertThat(surveyMessages.size()).isLessThan(4 * routers.size());
    }

    private void startCluster(int routerCount) {
        scenario = new Scenario(1, ClusterSettings.createDefault(1, routerCount, 1));
        scenario.runForMillis(5_000);
        primary = scenario.getPrimary(0);
        routers = scenario.cluster.getRouters();
        surveyMessages = scenario.recordMessages(Scenario.hasType(SurveyMessage.class));
    }

    private Fault cutLinks(StorageHost member, List<RouterHost> cutRouters) {
        Set<Host> hosts = Set.copyOf(cutRouters);
        return scenario.network.cutLinks((sender, receiver) -> (sender.equals(member) && hosts.contains(receiver))
                || (receiver.equals(member) && hosts.contains(sender)));
    }

    /** Sends a write through each of {@code writers} every 100 ms. */
    private void runWrites(List<RouterHost> writers, long durationMillis) {
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
            writers.forEach(this::sendWrite);
            scenario.runForMillis(100);
        }
    }

    private void sendWrite(RouterHost router) {
        RouterConnection.sendSingleCommand(
                router, List.of("SET", "key", "value"), reply -> acknowledgedWriteCount += reply.isError() ? 0 : 1);
    }

    private long getTerm() {
        return scenario.getRoute(0).term();
    }
}
