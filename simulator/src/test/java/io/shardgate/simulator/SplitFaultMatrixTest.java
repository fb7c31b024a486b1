package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasType;
import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.ClusterStatus;
import io.shardgate.core.message.ControlMessage;
import io.shardgate.protocol.ShardIds;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.storage.log.ControlEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Hits each step of a split with each failure on each kind of process, under load. */
class SplitFaultMatrixTest {
    enum Step {
        CLONING(hasType(ControlMessage.SplitReply.class)),
        PREPARED(envelope -> envelope.message() instanceof ControlMessage.SplitReply reply && reply.isReady()),
        APPENDED(hasType(ControlEntry.Split.class)),
        COMMITTED(envelope -> envelope.message() instanceof ControlMessage.Heartbeat heartbeat
                && heartbeat.shards() != null
                && heartbeat.shards().stream()
                        .anyMatch(report -> !ShardIds.isRoot(report.route().shardId())));

        @SuppressWarnings("ImmutableEnumChecker")
        final Predicate<Envelope> trigger;

        Step(Predicate<Envelope> trigger) {
            this.trigger = trigger;
        }
    }

    enum FaultyRole {
        PRIMARY,
        FOLLOWER,
        COORDINATOR,
        ROUTER
    }

    static List<Arguments> listCases() {
        List<Arguments> cases = new ArrayList<>();
        for (Step step : Step.values()) {
            for (FaultyRole role : FaultyRole.values()) {
                for (HostFailure failure : HostFailure.values()) {
                    cases.add(Arguments.of(step, role, failure, cases.size()));
                }
            }
        }
        return cases;
    }

    static Stream<Step> listSteps() {
        return Stream.of(Step.values());
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void splitCompletesAndKeepsEveryWrite(Step step, FaultyRole role, HostFailure failure, int seed) {
        Scenario scenario = new Scenario(seed, ClusterSettings.createDefault(1, 2, 1));
        Host host = switch (role) {
            case PRIMARY -> scenario.getPrimary(0);
            case FOLLOWER -> scenario.getSyncFollower(0);
            case COORDINATOR -> scenario.getElectedCoordinator();
            case ROUTER -> scenario.router;
        };
        List<AdminResult> results = runSplitUntil(scenario, step);
        Fault fault = failure.injectFailure(scenario, host);
        scenario.runForMillis(2_000);
        fault.endFault();
        checkCompletion(scenario, results);
    }

    @ParameterizedTest
    @MethodSource("listSteps")
    void splitSurvivesTheRestartOfEveryMember(Step step) {
        Scenario scenario = new Scenario(1, 1);
        List<AdminResult> results = runSplitUntil(scenario, step);
        scenario.cluster.listStorageHosts().forEach(Host::killProcess);
        scenario.cluster.listStorageHosts().forEach(Host::startProcess);
        checkCompletion(scenario, results);
    }

    private static List<AdminResult> runSplitUntil(Scenario scenario, Step step) {
        List<AdminResult> results = new ArrayList<>();
        List<Envelope> triggers = scenario.recordMessages(step.trigger);
        scenario.workload.startLoad(15 * MILLISECOND, 0);
        scenario.runForMillis(200);
        scenario.cluster
                .getAdmin()
                .sendCommand(new AdminCommand.SplitShard(0), SimulatedCluster.LIVENESS_TIMEOUT_NANOS, results::add);
        scenario.awaitFirst(triggers);
        return results;
    }

    private static void checkCompletion(Scenario scenario, List<AdminResult> results) {
        assertThat(scenario.awaitFirst(results)).isInstanceOf(AdminResult.Done.class);
        scenario.checkRecovery();
        assertThat(scenario.cluster.fetchStatus().shards())
                .map(ClusterStatus.ShardStatus::shardId)
                .isEqualTo(ShardIds.listChildIds(0));
    }
}
