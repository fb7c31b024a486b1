package io.shardgate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.ControlMessage.Fence;
import io.shardgate.core.message.ControlMessage.StallReport;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The durations are simulated time. */
class FailureDetectionTest {
    private final FakeCluster cluster = FakeCluster.createRunning(1, 4);

    @Test
    void pausedPrimaryIsReplacedAfterTheSilenceTimeout() {
        cluster.getNode("a0").isStopped = true;
        cluster.advanceTime(800);
        assertThat(cluster.getGroup(0).term()).isEqualTo(1);

        cluster.advanceTime(500);

        assertReplaced();
    }

    @Test
    void shortPauseCausesNoFailover() {
        cluster.getNode("a0").isStopped = true;
        cluster.advanceTime(900);
        cluster.getNode("a0").isStopped = false;

        assertNoFailover();
    }

    @Test
    void slowPrimaryThatReportsItsStallStays() {
        cluster.getNode("a0").isStopped = true;
        reportStall("a0", 4_000);
        cluster.getNode("a0").isStopped = false;

        assertNoFailover();
    }

    @Test
    void primaryWhoseStallDoesNotEndIsReplaced() {
        cluster.getNode("a0").isStopped = true;
        reportStall("a0", 5_200);

        assertReplaced();
    }

    @Test
    void primaryThatIsPausedDuringAStallIsReplacedAfterTheSilenceTimeout() {
        cluster.getNode("a0").isStopped = true;
        reportStall("a0", 400);
        cluster.coordinator.handleMessage(new RecordingPeer(), new StallReport("a0", false, false));
        reportStall("b0", 800);

        assertReplaced();
    }

    @Test
    void primaryThatIsKilledDuringAStallIsReplacedAtOnce() {
        reportStall("a0", 200);
        cluster.killNode("a0");
        cluster.advanceTime(200);

        assertReplaced();
    }

    @Test
    void primaryCutOffFromOnlyTheCoordinatorStays() {
        cluster.getNode("a0").isCutOff = true;
        cluster.coordinator.handleDisconnect(cluster.getNode("a0"));

        assertNoFailover();
    }

    @Test
    void pauseOfTheCoordinatorCausesNoFailover() {
        List<FakeNode> nodes = Stream.of("c0", "b0", "a0").map(cluster::getNode).toList();
        nodes.forEach(node -> node.isCutOff = true);
        cluster.advanceTime(10_000);
        for (FakeNode node : nodes) {
            node.isCutOff = false;
            cluster.advanceTime(300);
        }

        assertNoFailover();
    }

    @Test
    void followersThatWerePausedCorrectTheirReportsInTime() {
        List<FakeNode> followers = Stream.of("b0", "c0").map(cluster::getNode).toList();
        followers.forEach(node -> node.isStopped = true);
        cluster.advanceTime(2_000);
        followers.forEach(node -> node.isStopped = false);
        followers.forEach(FakeNode::sendHeartbeat);

        assertNoFailover();
    }

    @Test
    void stalledPrimaryIsReplacedDespiteItsLongerLog() {
        FakeNode primary = cluster.getNode("a0");
        Stream.of("b0", "c0").forEach(nodeId -> cluster.getNode(nodeId).canCatchUp = false);
        primary.lastIndex = 9;
        primary.commitStallMillis = 3_000;
        cluster.advanceTime(400);

        assertReplaced();
    }

    @Test
    void primaryWhoseCommitWaitsForASlowFollowerStays() {
        reportStall("b0", 400);
        cluster.advanceTime(2_000);
        cluster.getNode("a0").commitStallMillis = 3_000;
        cluster.advanceTime(3_000);
        cluster.getNode("a0").commitStallMillis = 0;

        assertNoFailover();
    }

    @Test
    void primaryThatNeverCommitsIsReplacedDespiteAFollowersStalls() {
        cluster.getNode("a0").commitStallMillis = 3_000;
        reportStall("b0", 5_000);

        assertReplaced();
    }

    @Test
    void stalledPrimaryStaysWhenNoOtherPairExists() {
        cluster.killNode("c0");
        cluster.getNode("a0").commitStallMillis = 3_000;

        assertNoFailover();
    }

    @Test
    void termsAreAllocatedWithBackoffWhileNoAppointmentSucceeds() {
        Stream.of("b0", "c0").forEach(nodeId -> cluster.getNode(nodeId).ignoresAppointments = true);
        cluster.killNode("a0");
        cluster.advanceTime(60_000);

        assertThat(cluster.getNode("b0").term).isBetween(3L, 20L);
    }

    private void reportStall(String nodeId, long durationMillis) {
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 200) {
            cluster.coordinator.handleMessage(new RecordingPeer(), new StallReport(nodeId, true, false));
            cluster.advanceTime(200);
        }
    }

    private void assertReplaced() {
        assertThat(cluster.getGroup(0).isServing()).isTrue();
        assertThat(cluster.getGroup(0).primary()).isNotEqualTo("a0");
    }

    private void assertNoFailover() {
        cluster.advanceTime(10_000);
        assertThat(cluster.listMessages(Fence.class)).allMatch(fence -> fence.term() == 1);
    }
}
