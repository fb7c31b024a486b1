package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasReceiver;
import static io.shardgate.simulator.Scenario.hasType;
import static io.shardgate.simulator.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.ControlMessage.Appoint;
import io.shardgate.core.message.ControlMessage.Fence;
import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.ReplicationMessage.Ack;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.core.message.ReplicationMessage.FollowReply;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.cluster.StorageLimits;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.disk.DiskSettings;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.TimingSettings;
import io.shardgate.storage.log.ControlEntry.TermBegin;
import io.shardgate.storage.runtime.ScrubSettings;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults after which two members could serve, and therefore must. */
class FailoverLivenessTest {
    /** Each member keeps the log of about ten writes for nobody in particular, and 1 MiB for a follower. */
    private static final StorageLimits LIMITS =
            new StorageLimits(3_600_000, 1 << 24, 1 << 20, 1_000, 2_000, 1 << 20, ScrubSettings.DEFAULT);

    private final Scenario scenario = new Scenario(
            1,
            ClusterSettings.createDefault(1, 2, 1).withBehavior(TimingSettings.DEFAULT, DiskSettings.DEFAULT, LIMITS));
    private final StorageHost primary = scenario.getPrimary(0);
    private final StorageHost syncFollower = scenario.getSyncFollower(0);
    private final StorageHost asyncFollower = scenario.getAsyncFollower(0);

    @Test
    void successorHasKeptTheLogThatALaggingFollowerNeeds() {
        Fault lag = scenario.network.dropMessages(hasType(Append.class).and(hasReceiver(asyncFollower)));
        new DamageScenario(scenario).submitDeposits(100);
        List<Envelope> snapshots = scenario.recordMessages(
                envelope -> envelope.message() instanceof FollowReply reply && reply.snapshot() != null);

        primary.killProcess();
        lag.endFault();

        scenario.submitDeposit();
        assertThat(snapshots).isEmpty();
    }

    @Test
    void isolatedPrimaryIsReplacedBesideARestartedFollower() {
        excludeAsyncFollower();
        cutFromStorageNodes(primary);

        asyncFollower.startProcess();
        scenario.runForMillis(2_000);

        assertThat(scenario.cluster.findPrimary(0)).isEqualTo(syncFollower);
        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
    }

    @Test
    void slowSyncsOfBothFollowersCauseNoFailover() {
        long term = primary.getStatus().term();
        List.of(syncFollower, asyncFollower).forEach(follower -> follower.injectLag(0, 0, 3 * SECOND));

        for (int index = 0; index < 5; index++) {
            scenario.submitDeposit();
        }

        assertThat(primary.getStatus().term()).isEqualTo(term);
    }

    @Test
    void slowSyncsOfTwoMembersDoNotEndEveryNewTerm() {
        scenario.submitDeposit();
        List.of(syncFollower, asyncFollower).forEach(follower -> follower.injectLag(0, 0, 3 * SECOND));
        long term = primary.getStatus().term();
        scenario.workload.startLoad(SECOND / 10, 300);
        scenario.runForMillis(1_000);
        primary.killProcess();
        primary.startProcess();

        scenario.runForMillis(30_000);

        assertThat(primary.getStatus().term()).as("the term after one restart").isLessThanOrEqualTo(term + 3);
    }

    @Test
    void slowFollowerIsNotExcludedBesideAnotherSlowOne() {
        long term = primary.getStatus().term();
        syncFollower.injectLag(0, 0, 3 * SECOND / 2);
        asyncFollower.injectLag(0, 0, 12 * SECOND);

        new DamageScenario(scenario).submitDeposits(15);

        assertThat(primary.getStatus().term()).isEqualTo(term);
    }

    @Test
    void cleanStopKeepsTheExclusionOfADeadFollower() {
        excludeAsyncFollower();
        primary.beginShutdown();
        scenario.awaitFailover(primary);

        List.of(primary, syncFollower).forEach(Host::killProcess);
        List.of(primary, syncFollower).forEach(Host::startProcess);

        scenario.submitDeposit();
    }

    @ParameterizedTest
    @ValueSource(classes = {Fence.class, Appoint.class, TermBegin.class})
    void powerLossDuringASwitchoverKeepsTheExclusionOfADeadFollower(Class<?> lostType) {
        excludeAsyncFollower();
        for (int round = 0; round < 3; round++) {
            Fault loss = scenario.network.dropMessages(hasType(lostType));
            scenario.getPrimary(0).beginShutdown();
            scenario.runUntilSent(hasType(lostType));
            List.of(primary, syncFollower).forEach(Host::cutPower);
            loss.endFault();
            List.of(primary, syncFollower).forEach(Host::startProcess);
            scenario.submitDeposit();
        }

        assertThat(scenario.readGold(scenario.player)).isEqualTo(400);
    }

    /** The excluded follower reaches no coordinator, so it answers no fence. */
    @Test
    void termThatThePrimaryRequestsEndsTheExclusion() {
        asyncFollower.setPaused(true);
        scenario.runForMillis(3_000);
        scenario.cutFromCoordinators(asyncFollower);
        cutFromStorageNodes(syncFollower);
        asyncFollower.setPaused(false);

        scenario.submitDeposit();
    }

    @Test
    void lostAppointmentIsRepeatedBesideAnExcludedMember() {
        excludeAsyncFollower();
        Fault loss = scenario.network.dropMessages(hasType(Appoint.class));
        primary.killProcess();
        primary.startProcess();
        scenario.runUntilSent(hasType(Appoint.class));

        scenario.getElectedCoordinator().killProcess();
        loss.endFault();

        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
    }

    @Test
    void primaryRestartsBesideAFollowerWhoseDiskHangs() {
        asyncFollower.getProcess().stallLane(WorkerLane.LOG);
        scenario.submitDeposit();
        scenario.runForMillis(11_000);

        primary.killProcess();
        primary.startProcess();

        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
    }

    @Test
    void primaryWhoseDiskHangsIsReplacedWhenAFollowerReturns() {
        excludeAsyncFollower();
        primary.getProcess().stallLane(WorkerLane.LOG);
        asyncFollower.startProcess();

        scenario.submitDeposit();

        assertThat(scenario.readGold(scenario.player)).isEqualTo(200);
    }

    @Test
    void appointeeWithSlowSyncsIsReplacedBesideARestartedFollower() {
        for (int index = 0; index < 2; index++) {
            StorageHost restarted = scenario.getPrimary(0);
            StorageHost slowFollower = index == 0 ? scenario.getSyncFollower(0) : scenario.getAsyncFollower(0);
            slowFollower.injectLag(0, 0, 20 * SECOND);
            scenario.submitDeposit();
            scenario.runForMillis(4_000);

            restarted.killProcess();
            restarted.startProcess();
            scenario.runForMillis(5_000);

            assertThat(List.of(primary, syncFollower, asyncFollower))
                    .as("a serving member")
                    .anyMatch(member -> member.getStatus().isServing());
            slowFollower.injectLag(0, 0, 0);
            scenario.runForMillis(25_000);
        }
    }

    @Test
    void coordinatorStaysElectedIfNoOtherReachesMoreStorageNodes() {
        Host elected = scenario.getElectedCoordinator();
        List<Host> coordinators = List.copyOf(scenario.cluster.getCoordinators());
        List<Host> members = List.of(primary, syncFollower, asyncFollower);
        scenario.network.cutLinks((sender, receiver) -> members.contains(sender)
                && coordinators.contains(receiver)
                && members.indexOf(sender) != coordinators.indexOf(receiver));

        assertStaysElected(elected);
    }

    @Test
    void coordinatorThatNoStorageNodeReachesResigns() {
        scenario.submitDeposit();
        cutFromStorageNodes(scenario.getElectedCoordinator());

        primary.killProcess();

        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
    }

    @Test
    void coordinatorThatMostStorageNodesReachStaysElected() {
        Host elected = scenario.getElectedCoordinator();
        scenario.network.cutLinks((sender, receiver) -> sender.equals(asyncFollower) && receiver.equals(elected));

        assertStaysElected(elected);
    }

    @Test
    void freshReadWaitsForASlowRoundTripToTheOnlyFollower() {
        excludeAsyncFollower();
        Fault delay =
                scenario.network.holdMessages(envelope -> envelope.message() instanceof Ack ack && ack.probeId() != 0);
        List<Message> answers = scenario.probeFreshRead(primary);
        scenario.runForMillis(600);

        delay.endFault();

        assertThat(scenario.awaitFirst(answers)).isInstanceOf(DataReply.class);
    }

    /** A write may have been only on the lost primary and on the restarted follower, whose continuity record proves its disk current. */
    @Test
    void followersResumeIfOneRestartsWhenThePrimaryIsLost() {
        primary.killProcess();
        syncFollower.killProcess();
        syncFollower.startProcess();

        scenario.submitDeposit();
    }

    @Test
    void emptyCoordinatorsRebuildAGroupThatHasLostADisk() {
        asyncFollower.replaceImage(new DiskImage());
        scenario.cluster.getMetadata().restoreContents(Map.of());
        scenario.runForMillis(1_000);

        scenario.checkRecovery();
    }

    private void assertStaysElected(Host elected) {
        assertThat(scenario.context
                        .scheduler()
                        .runUntil(() -> !scenario.cluster.getMetadata().isLeader(elected.getProcess()), 20 * SECOND))
                .as("a resignation")
                .isFalse();
    }

    private void excludeAsyncFollower() {
        asyncFollower.killProcess();
        scenario.runForMillis(3_000);
        scenario.submitDeposit();
    }

    private void cutFromStorageNodes(Host host) {
        scenario.network.cutLinks((sender, receiver) -> (sender.equals(host) && receiver instanceof StorageHost)
                || (receiver.equals(host) && sender instanceof StorageHost));
    }
}
