package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasReceiver;
import static io.shardgate.simulator.Scenario.hasSender;
import static io.shardgate.simulator.Scenario.hasType;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.SwitchPrimary;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.core.topology.Membership;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.disk.RecordLifetime;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.Network;
import io.shardgate.storage.log.ControlEntry.CommitSetChange;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripts for first-follower commits, and for the exclusion and readmission of a follower. */
class CommitSetTest {
    private final Scenario scenario = new Scenario(1, 1);
    private final Network network = scenario.network;
    private final StorageHost primary = scenario.getPrimary(0);
    private final StorageHost syncFollower = scenario.getSyncFollower(0);
    private final StorageHost asyncFollower = scenario.getAsyncFollower(0);

    @BeforeEach
    void dropCommitReports() {
        scenario.cluster.dropCommitReports();
    }

    /** These rules must hold without a continuity record. */
    @BeforeEach
    void eraseRecordsAtEachStart() {
        scenario.cluster.setRecordLifetime(RecordLifetime.PROCESS);
    }

    @Test
    void firstAcknowledgementCommitsAndThePublishedRolesFollowLater() {
        Fault stall = syncFollower.getProcess().stallLane(WorkerLane.LOG);
        List<Message> answers =
                scenario.probeWrite(primary, 1, primary.getStatus().term());

        assertThat(scenario.awaitFirst(answers)).isInstanceOf(DataReply.class);
        assertThat(scenario.getSyncFollower(0)).isEqualTo(syncFollower);
        scenario.runForMillis(40);
        assertThat(scenario.getSyncFollower(0)).isEqualTo(asyncFollower);
        stall.endFault();
        scenario.checkRecovery();
    }

    @Test
    void alternatingShortStallsSwapTheRolesAtMostOnceASecond() {
        int firstRoleVersion = scenario.getRoute(0).roleVersion();
        for (int round = 0; round < 15; round++) {
            Fault stall = scenario.getSyncFollower(0).getProcess().stallLane(WorkerLane.LOG);
            scenario.submitDeposit();
            scenario.runForMillis(35);
            stall.endFault();
            scenario.runForMillis(10);
        }

        assertThat(scenario.getRoute(0).roleVersion()).isEqualTo(firstRoleVersion + 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void groupServesWithinTwoSecondsOfEachRestartOfItsPrimaryWhileAFollowerIsDead(boolean isSyncFollowerDead) {
        (isSyncFollowerDead ? syncFollower : asyncFollower).killProcess();
        for (int round = 0; round < 3; round++) {
            scenario.runForMillis(3_000);
            scenario.submitDeposit();
            StorageHost restarted = scenario.getPrimary(0);
            restarted.killProcess();
            scenario.runForMillis(1_000);
            restarted.startProcess();
            long startNanos = scenario.context.scheduler().getNowNanos();
            scenario.submitDeposit();
            assertThat(scenario.context.scheduler().getNowNanos() - startNanos).isLessThan(2 * Durations.SECOND);
        }

        assertThat(scenario.readGold(scenario.player)).isEqualTo(600);
        scenario.checkRecovery();
    }

    @Test
    void remainingFollowerIsAppointedWithTheReplyOfTheExcludedMemberButNotOfABlankOne() {
        excludeAsyncFollower();
        scenario.submitDeposit();
        primary.replaceImage(new DiskImage());
        primary.startProcess();
        scenario.runForMillis(5_000);
        assertThat(scenario.cluster.findPrimary(0)).isNull();
        asyncFollower.startProcess();

        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
        assertThat(scenario.getPrimary(0)).isEqualTo(syncFollower);
    }

    @Test
    void remainingFollowerKnowsTheExclusionAfterItsOwnRestart() {
        excludeAsyncFollower();
        syncFollower.killProcess();
        syncFollower.startProcess();
        scenario.submitDeposit();
        primary.killProcess();
        asyncFollower.startProcess();

        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
        scenario.checkRecovery();
    }

    @Test
    void followerIsNotCountedFromTheAppendOfItsExclusion() {
        List<Envelope> exclusions = scenario.recordMessages(hasType(CommitSetChange.class));
        network.dropMessages(hasReceiver(syncFollower)
                .and(envelope -> envelope.hasContent(CommitSetChange.class) || !exclusions.isEmpty()));
        asyncFollower.setPaused(true);
        scenario.awaitFirst(exclusions);
        scenario.cutFromCoordinators(primary);
        asyncFollower.setPaused(false);
        scenario.runForMillis(500);

        scenario.assertNotCounted(primary, asyncFollower);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void processInAnExcludedPositionIsNotCountedUntilItsReadmissionCommits(boolean isOnNewMachine) {
        excludeAsyncFollower();
        Fault loss = network.dropMessages(
                envelope -> envelope.message() instanceof Heartbeat heartbeat && heartbeat.needsNewTerm());
        syncFollower.killProcess();
        StorageHost returned = isOnNewMachine
                ? scenario.startDuplicate(asyncFollower, asyncFollower.getImage(), false)
                : asyncFollower;
        returned.startProcess();
        scenario.runUntil(() -> primary.getStatus().excludedPosition() == Membership.NO_POSITION);

        scenario.assertNotCounted(primary, returned);
        loss.endFault();
        scenario.checkRecovery();
    }

    @Test
    void followerThatAnswersNoFenceIsNotCountedInTheNextTerm() {
        asyncFollower.setPaused(true);
        scenario.runForMillis(3_000);
        scenario.cluster.runCommand(new SwitchPrimary(0, syncFollower.getNodeId()), AdminResult.Done.class);
        primary.killProcess();
        scenario.cutFromCoordinators(syncFollower);
        asyncFollower.setPaused(false);
        scenario.runForMillis(500);

        scenario.assertNotCounted(syncFollower, asyncFollower);
    }

    @Test
    void readmittedFollowerCommitsInTheSameTerm() {
        long term = primary.getStatus().term();
        excludeAsyncFollower();
        asyncFollower.startProcess();
        scenario.cluster.waitUntilHealthy();
        syncFollower.killProcess();
        scenario.submitDeposit();

        assertThat(primary.getStatus().term()).isEqualTo(term);
    }

    @Test
    void primaryGetsANewTermWhenOnlyTheExcludedFollowerRemains() {
        long term = primary.getStatus().term();
        excludeAsyncFollower();
        scenario.submitDeposit();
        syncFollower.killProcess();
        asyncFollower.startProcess();
        scenario.submitDeposit();

        assertThat(scenario.getPrimary(0)).isEqualTo(primary);
        assertThat(primary.getStatus().term()).isEqualTo(term + 1);
        assertThat(scenario.readGold(scenario.player)).isEqualTo(200);
        scenario.checkRecovery();
    }

    @Test
    void exclusionDoesNotAppointAFollowerThatMissedALaterTerm() {
        excludeAsyncFollower();
        Fault loss = network.dropMessages(hasSender(syncFollower).or(hasReceiver(syncFollower)));
        DiskImage oldImage = asyncFollower.getImage().createCopy();
        long term = primary.getStatus().term();
        // The commit floor would otherwise refuse the appointment too.
        Fault commitFloorDelay = network.dropMessages(
                envelope -> envelope.message() instanceof Heartbeat status && status.lastTerm() > term);
        asyncFollower.startProcess();
        scenario.submitDeposit();
        primary.killProcess();
        asyncFollower.killProcess();
        commitFloorDelay.endFault();
        asyncFollower.replaceImage(oldImage);
        asyncFollower.startProcess();
        loss.endFault();

        assertWaitsForThePrimary();
    }

    @Test
    void exclusionEndsWithItsTerm() {
        excludeAsyncFollower();
        scenario.cluster.runCommand(new SwitchPrimary(0, syncFollower.getNodeId()), AdminResult.Done.class);
        asyncFollower.startProcess();
        scenario.runUntil(asyncFollower::isVerified);
        scenario.cluster.runCommand(new SwitchPrimary(0, primary.getNodeId()), AdminResult.Done.class);
        scenario.runForMillis(100);
        Fault loss = network.dropMessages(hasType(Append.class).and(hasReceiver(syncFollower)));
        scenario.submitDeposit();
        primary.killProcess();
        asyncFollower.killProcess();
        asyncFollower.startProcess();
        loss.endFault();

        assertWaitsForThePrimary();
    }

    @Test
    void exclusionThatAFollowerReceivesInALaterTermDoesNotAppointIt() {
        Fault exclusionLoss = network.dropMessages(hasType(CommitSetChange.class));
        asyncFollower.killProcess();
        scenario.runUntilSent(hasType(CommitSetChange.class));
        scenario.runForMillis(50);
        primary.killProcess();
        exclusionLoss.endFault();
        primary.startProcess();
        asyncFollower.startProcess();
        scenario.runUntil(() -> primary.isVerified() && asyncFollower.isVerified());
        scenario.cluster.waitUntilHealthy();
        assertThat(scenario.getPrimary(0)).isEqualTo(primary);

        Fault loss = network.dropMessages(hasType(Append.class).and(hasReceiver(syncFollower)));
        scenario.submitDeposit();
        primary.killProcess();
        asyncFollower.killProcess();
        asyncFollower.startProcess();
        loss.endFault();

        assertWaitsForThePrimary();
    }

    @Test
    void primaryWithoutACoordinatorExcludesNobody() {
        scenario.cluster.getCoordinators().forEach(Host::killProcess);
        asyncFollower.setPaused(true);
        scenario.runForMillis(5_000);
        syncFollower.killProcess();
        asyncFollower.setPaused(false);
        scenario.submitDeposit();

        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
    }

    private void excludeAsyncFollower() {
        asyncFollower.killProcess();
        scenario.runUntil(() -> syncFollower.getStatus().excludedPosition() != Membership.NO_POSITION);
        scenario.runForMillis(200);
    }

    private void assertWaitsForThePrimary() {
        scenario.runForMillis(5_000);
        assertThat(scenario.cluster.findPrimary(0)).isNull();
        primary.startProcess();
        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
        scenario.checkRecovery();
    }
}
