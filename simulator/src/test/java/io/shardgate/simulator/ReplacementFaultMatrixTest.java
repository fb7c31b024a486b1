package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasReceiver;
import static io.shardgate.simulator.Scenario.hasSender;
import static io.shardgate.simulator.Scenario.hasType;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.ReplaceNode;
import io.shardgate.core.message.ControlMessage.Appoint;
import io.shardgate.core.message.ControlMessage.Fence;
import io.shardgate.core.message.ControlMessage.FenceReply;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.ControlMessage.JoinGrant;
import io.shardgate.core.message.ControlMessage.MembershipUpdate;
import io.shardgate.core.message.RepairMessage.StoreRequest;
import io.shardgate.core.message.ReplicationMessage.FollowRequest;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.storage.log.ControlEntry.CommitSetChange;
import io.shardgate.storage.log.ControlEntry.TermBegin;
import io.shardgate.storage.runtime.ScrubSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** One failure at any step of the replacement of a running member needs no operator. A failed host does not return. */
@Tag("slow")
class ReplacementFaultMatrixTest {
    enum Step {
        FENCE,
        FENCE_REPLY,
        APPOINTMENT,
        TERM_BEGIN,
        JOIN,
        SESSION,
        COPY,
        VERIFICATION,
        LISTING,
        READMISSION
    }

    enum Failure {
        FIRST_MEMBER,
        FIRST_MEMBER_AND_COORDINATOR,
        SECOND_MEMBER,
        SECOND_MEMBER_AND_COORDINATOR,
        SPARE_AND_COORDINATOR,
        POWER_LOSS
    }

    private final Scenario scenario = DamageScenario.createScenario(1, 1, ScrubSettings.DEFAULT);
    private final StorageHost spare = scenario.cluster.addStorageHost(0);

    static Stream<Arguments> listCases() {
        return Stream.of(Step.values())
                .flatMap(step -> Stream.of(Failure.values())
                        .flatMap(failure -> Stream.of(false, true)
                                .map(isPrimaryReplaced -> Arguments.of(step, failure, isPrimaryReplaced))));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void groupTakesWritesAgain(Step step, Failure failure, boolean isPrimaryReplaced) {
        List<StorageHost> keptMembers = new ArrayList<>(
                List.of(scenario.getPrimary(0), scenario.getSyncFollower(0), scenario.getAsyncFollower(0)));
        StorageHost replaced = isPrimaryReplaced ? keptMembers.removeFirst() : keptMembers.removeLast();
        spare.startProcess();
        new DamageScenario(scenario).submitDeposits(50);
        scenario.cluster
                .getAdmin()
                .sendCommand(
                        new ReplaceNode(replaced.getNodeId(), spare.getNodeId(), false), Durations.SECOND, _ -> {});
        scenario.runUntilSent(createFilter(step));

        injectFailure(failure, keptMembers);
        scenario.runForMillis(45_000);

        assertThat(scenario.runCommand("SET", "key", "1").toString())
                .as("the write after %s at %s", failure, step)
                .contains("OK");
        assertThat(scenario.readGold(scenario.player)).isEqualTo(5_000);
    }

    private Predicate<Envelope> createFilter(Step step) {
        return switch (step) {
            case FENCE -> hasType(Fence.class);
            case FENCE_REPLY -> hasType(FenceReply.class);
            case APPOINTMENT -> hasType(Appoint.class);
            case TERM_BEGIN -> hasType(TermBegin.class);
            case JOIN -> hasType(JoinGrant.class).and(hasReceiver(spare));
            case SESSION -> hasType(FollowRequest.class).and(hasSender(spare));
            case COPY -> hasType(StoreRequest.class).and(hasSender(spare));
            case VERIFICATION ->
                hasSender(spare).and(envelope -> envelope.message() instanceof Heartbeat status && status.isVerified());
            case LISTING ->
                envelope -> envelope.message() instanceof MembershipUpdate update
                        && spare.isRunning()
                        && update.membership()
                                .hasDisk(spare.getNodeId(), spare.getStatus().diskId());
            case READMISSION ->
                hasType(CommitSetChange.class)
                        .and(envelope -> envelope.sender() instanceof StorageHost sender
                                && sender.getStatus().excludedPosition() < 0);
        };
    }

    private void injectFailure(Failure failure, List<StorageHost> keptMembers) {
        Host coordinator = scenario.getElectedCoordinator();
        List<? extends Host> hosts = switch (failure) {
            case FIRST_MEMBER -> List.of(keptMembers.getFirst());
            case FIRST_MEMBER_AND_COORDINATOR -> List.of(keptMembers.getFirst(), coordinator);
            case SECOND_MEMBER -> List.of(keptMembers.getLast());
            case SECOND_MEMBER_AND_COORDINATOR -> List.of(keptMembers.getLast(), coordinator);
            case SPARE_AND_COORDINATOR -> List.of(spare, coordinator);
            case POWER_LOSS ->
                Stream.<Host>concat(
                                scenario.cluster.listStorageHosts().stream(),
                                scenario.cluster.getCoordinators().stream())
                        .toList();
        };
        hosts.forEach(Host::cutPower);
        if (failure == Failure.POWER_LOSS) {
            hosts.forEach(Host::startProcess);
        }
    }
}
