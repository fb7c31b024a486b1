package io.shardgate.simulator;

import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static io.shardgate.simulator.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.message.MoveMessage.CopyRequest;
import io.shardgate.core.message.MoveMessage.ExportReply;
import io.shardgate.core.topology.MoveProgress;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Envelope;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The senders, the relays and the rate of the copy in a move of shard 0 from group 0 to group 1. */
class MoveCopyTest {
    private final Scenario scenario = new Scenario(2, 2);
    private final List<StorageHost> targetFollowers = Stream.of(
                    scenario.getSyncFollower(1), scenario.getAsyncFollower(1))
            .sorted(Comparator.comparing(StorageHost::getNodeId))
            .toList();
    private final List<Envelope> copyRequests = scenario.recordMessages(Scenario.hasType(CopyRequest.class));

    @BeforeEach
    void depositGold() {
        scenario.submitDeposit();
    }

    @AfterEach
    void checkRecovery() {
        scenario.checkRecovery();
    }

    @Test
    void copyCrossesBetweenTheGroupsOnce() {
        targetFollowers.forEach(host -> host.setSendDelayNanos(100 * MILLISECOND));

        scenario.completeMove(0, 1);

        assertThat(sumSourceSentBytes()).isEqualTo(getCheckpointBytes());
        assertThat(targetFollowers).map(StorageHost::getSentCheckpointBytes).containsOnly(getCheckpointBytes());
        assertThat(scenario.getPrimary(0).getSentCheckpointBytes()).isZero();
        assertThat(scenario.getPrimary(1).getSentCheckpointBytes()).isZero();
    }

    @Test
    void slowSenderIsReplacedByTheOtherFollower() {
        scenario.cluster.getGroupHosts(0).forEach(host -> host.setSendDelayNanos(60 * SECOND));
        long moveId = scenario.startMove(0, 1);
        scenario.awaitFirst(copyRequests);
        scenario.cluster.getGroupHosts(0).stream()
                .filter(host -> !host.getNodeId()
                        .equals(getRequest(copyRequests.getFirst()).checkpoint().nodeId()))
                .forEach(host -> host.setSendDelayNanos(0));

        assertCompletesWithin(moveId, 6_000);

        assertThat(sumSourceSentBytes()).isEqualTo(getCheckpointBytes());
        assertThat(scenario.getPrimary(0).getSentCheckpointBytes()).isZero();
    }

    @Test
    void slowLinkCausesOnlyOneChangeOfSender() {
        scenario.cluster.getGroupHosts(0).forEach(host -> host.setSendDelayNanos(60 * SECOND));
        List<Envelope> exports = scenario.recordMessages(Scenario.hasType(ExportReply.class));
        long moveId = scenario.startMove(0, 1);

        scenario.runForMillis(18_000);

        assertThat(exports.stream().map(Envelope::sender).distinct()).hasSize(2);
        assertThat(copyRequests.stream()
                        .map(envelope -> getRequest(envelope).checkpoint().checkpointId())
                        .distinct())
                .hasSize(2);
        scenario.cluster.getGroupHosts(0).forEach(host -> host.setSendDelayNanos(0));
        assertCompletesWithin(moveId, 1_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void slowRelayIsBypassed(int relayIndex) {
        targetFollowers.get(relayIndex).setSendDelayNanos(60 * SECOND);

        assertCompletesWithin(scenario.startMove(0, 1), 6_000);

        assertThat(sumSourceSentBytes()).isEqualTo((relayIndex == 0 ? 2 : 1) * getCheckpointBytes());
    }

    @Test
    void smallShardMovesWhileAllFollowersApplyLate() {
        List<StorageHost> followers = new ArrayList<>(targetFollowers);
        followers.addAll(List.of(scenario.getSyncFollower(0), scenario.getAsyncFollower(0)));
        followers.forEach(host -> host.injectLag(5 * SECOND, 0, 0));
        scenario.submitDeposit();

        assertCompletesWithin(scenario.startMove(0, 1), 150);

        assertThat(scenario.readGold(scenario.player)).isEqualTo(200);
        followers.forEach(host -> host.injectLag(0, 0, 0));
    }

    private void assertCompletesWithin(long moveId, long durationMillis) {
        scenario.runForMillis(durationMillis);
        assertThat(scenario.runMoveCommand(new AdminCommand.GetMove(moveId)).phase())
                .isEqualTo(MoveProgress.Phase.COMPLETED);
    }

    private long sumSourceSentBytes() {
        return scenario.cluster.getGroupHosts(0).stream()
                .mapToLong(StorageHost::getSentCheckpointBytes)
                .sum();
    }

    private long getCheckpointBytes() {
        return getRequest(copyRequests.getLast()).checkpoint().byteCount();
    }

    private static CopyRequest getRequest(Envelope envelope) {
        return (CopyRequest) envelope.message();
    }
}
