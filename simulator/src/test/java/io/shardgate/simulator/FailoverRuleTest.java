package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasSender;
import static io.shardgate.simulator.Scenario.hasType;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.ControlMessage.Appoint;
import io.shardgate.core.message.ControlMessage.Fence;
import io.shardgate.core.message.ControlMessage.FenceRefusal;
import io.shardgate.core.message.ControlMessage.FenceReply;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.ReplicationMessage.Ack;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.core.message.TimingMessage.TimingReport;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.core.topology.ClockReading;
import io.shardgate.simulator.cluster.CoordinatorHost;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.disk.RecordLifetime;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.workload.Write;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripts for the failover rules whose violation needs several coinciding faults. */
class FailoverRuleTest {
    private final Scenario scenario = new Scenario(1, 1);
    private final StorageHost primary = scenario.getPrimary(0);
    private final StorageHost syncFollower = scenario.getSyncFollower(0);
    private final StorageHost asyncFollower = scenario.getAsyncFollower(0);
    private final long term = scenario.getRoute(0).term();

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
    void formerPrimaryDoesNotTakeTokenAsProofOfItsUncommittedWrite() {
        scenario.submitDeposit();
        Fault partition = scenario.network.isolateHosts(Set.of(primary));
        scenario.probeWrite(primary, 1, term);
        scenario.awaitFailover(primary);
        scenario.submitDeposit();

        List<Message> answers = scenario.probeRead(primary, scenario.getTokenSequence());

        assertThat(scenario.awaitFirst(answers)).isNotInstanceOf(DataReply.class);
        partition.endFault();
        scenario.checkRecovery();
    }

    @Test
    void ackWithoutSessionDoesNotCountAsTheClockOfAnotherFollower() {
        primary.killProcess();
        StorageHost newPrimary = scenario.awaitFailover(primary);
        StorageHost follower = newPrimary.equals(syncFollower) ? asyncFollower : syncFollower;
        follower.setClockOffsetMillis(Duration.ofDays(1).toMillis());
        scenario.submitDeposit();

        scenario.sendProbe(
                newPrimary,
                new Ack(
                        scenario.getRoute(0).term(),
                        0,
                        0,
                        0,
                        new ClockReading(follower.getWallClockMillis(), 0, true),
                        true,
                        false));
        scenario.runForMillis(10);

        scenario.completeWrite(scenario.players.createWrite(scenario.player, Write.Kind.DEPOSIT, 100, true));
        assertThat(scenario.readGold(scenario.player)).isEqualTo(200);
        scenario.checkRecovery();
    }

    @Test
    void memberAnswersOneFenceAttemptForEachTermEvenAfterRestart() {
        Fault loss = scenario.network.dropMessages(
                hasType(Fence.class).and(envelope -> !(envelope.sender() instanceof ProbeHost)));
        scenario.network.dropMessages(hasType(Heartbeat.class)
                .or(hasType(TimingReport.class))
                .and(envelope -> envelope.receiver() instanceof ProbeHost));
        // A coordinator that learned of the probe's term before the partition would allocate the next one.
        Fault heartbeatLoss =
                scenario.network.dropMessages(hasType(Heartbeat.class).and(Scenario.hasSender(asyncFollower)));
        scenario.context.scheduler().scheduleAction(Duration.ofSeconds(1).toNanos(), heartbeatLoss::endFault);
        List<Message> answers = scenario.sendProbe(asyncFollower, createFence(11));
        assertThat(scenario.awaitFirst(answers)).isInstanceOf(FenceReply.class);
        assertThat(scenario.awaitFirst(scenario.sendProbe(asyncFollower, createFence(22))))
                .isInstanceOf(FenceRefusal.class);

        Fault partition = scenario.network.isolateHosts(Set.of(primary, syncFollower));
        scenario.runForMillis(2_000);
        asyncFollower.killProcess();
        asyncFollower.startProcess();
        scenario.runUntil(() -> asyncFollower.getStatus().hasJoined());
        assertThat(asyncFollower.getStatus().term()).isEqualTo(term + 1);
        assertThat(scenario.awaitFirst(scenario.sendProbe(asyncFollower, createFence(22))))
                .isInstanceOf(FenceRefusal.class);

        loss.endFault();
        partition.endFault();
        scenario.checkRecovery();
    }

    @Test
    void fenceReplyWaitsForPendingLogWritesAndReportsThem() {
        Fault stall = syncFollower.getProcess().stallLane(WorkerLane.LOG);
        scenario.probeWrite(primary, 1, term);
        scenario.runForMillis(5);
        long lastIndex = primary.getStatus().lastIndex();
        List<Envelope> replies =
                scenario.recordMessages(hasType(FenceReply.class).and(hasSender(syncFollower)));
        primary.killProcess();
        scenario.runForMillis(300);
        assertThat(replies).isEmpty();

        stall.endFault();

        assertThat(((FenceReply) scenario.awaitFirst(replies).message()).lastIndex())
                .isEqualTo(lastIndex);
        scenario.checkRecovery();
    }

    /** Either the member's disk or the coordinator's metadata forgets the fence; the other must remember it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartedMemberDoesNotHelpThePrimaryThatItWasFencedFrom(boolean isMetadataOld) {
        scenario.submitDeposit();
        scenario.runForMillis(100);
        Map<String, byte[]> oldMetadata = scenario.cluster.getMetadata().copyContents();
        Map<StorageHost, DiskImage> oldImages = Map.of(
                syncFollower, syncFollower.getImage().createCopy(),
                asyncFollower, asyncFollower.getImage().createCopy());
        Fault delay = scenario.network.holdMessages(hasType(Appoint.class));
        Fault primaryPartition = scenario.network.isolateHosts(Set.of(primary));
        Host appointee = scenario.runUntilSent(hasType(Appoint.class)).receiver();
        StorageHost member = appointee.equals(syncFollower) ? asyncFollower : syncFollower;
        Fault appointeePartition = scenario.network.isolateHosts(Set.of(appointee));
        Fault controlPartition = scenario.network.cutLinks(
                (sender, receiver) -> sender.equals(primary) && receiver instanceof CoordinatorHost);

        member.replaceImage(isMetadataOld ? member.getImage() : oldImages.get(member));
        if (isMetadataOld) {
            scenario.cluster.getMetadata().restoreContents(oldMetadata);
        }
        member.startProcess();
        primaryPartition.endFault();
        List<Message> answers = scenario.probeWrite(primary, 1, term);
        scenario.runForMillis(5_000);

        assertThat(member.getStatus().hasJoined()).isEqualTo(!isMetadataOld);
        assertThat(member.getStatus().term()).isGreaterThan(term);
        assertThat(answers).noneMatch(DataReply.class::isInstance);
        List.of(delay, appointeePartition, controlPartition).forEach(Fault::endFault);
        scenario.checkRecovery();
    }

    @Test
    void memberWithOldDiskDoesNotOutvoteTheOnlyCopyOfWrite() {
        DiskImage oldImage = syncFollower.getImage().createCopy();
        Fault loss = scenario.network.dropMessages(hasType(Append.class).and(Scenario.hasReceiver(asyncFollower)));
        scenario.submitDeposit();
        primary.killProcess();
        syncFollower.replaceImage(oldImage);
        syncFollower.startProcess();
        loss.endFault();

        scenario.runForMillis(5_000);

        assertThat(scenario.cluster.findPrimary(0)).isNull();
        primary.startProcess();
        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
        scenario.checkRecovery();
    }

    @Test
    void newPrimaryAnswersNoFreshReadBeforeEntryOfItsTermCommits() {
        // The followers log the write, and never receive its commit index.
        long commitIndex = primary.getStatus().commitIndex();
        scenario.network.dropMessages(hasSender(primary)
                .and(envelope -> envelope.message() instanceof Append append
                        && append.term() == term
                        && append.commitIndex() > commitIndex));
        scenario.submitDeposit();
        primary.killProcess();
        Host appointee = scenario.runUntilSent(hasType(Appoint.class)).receiver();
        Fault stall = appointee.getProcess().stallLane(WorkerLane.LOG);
        scenario.runForMillis(150);

        List<List<Message>> answers =
                List.of(scenario.probeFreshRead(syncFollower), scenario.probeFreshRead(asyncFollower));
        scenario.runForMillis(100);

        assertThat(answers).allSatisfy(messages -> assertThat(messages).noneMatch(DataReply.class::isInstance));
        stall.endFault();
        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
    }

    @Test
    void memberThatReportedItselfVerifiedIsNotBlankAfterCrash() {
        asyncFollower.replaceImage(new DiskImage());
        asyncFollower.setTaskDelayNanos(500 * Durations.MILLISECOND);
        asyncFollower.startProcess();
        scenario.runUntil(asyncFollower::isVerified);

        asyncFollower.killProcess();
        asyncFollower.startProcess();

        assertThat(asyncFollower.getStatus().isBlank()).isFalse();
    }

    private Fence createFence(long attemptId) {
        Heartbeat status = primary.getStatus();
        return new Fence(status.clusterId(), 0, term + 1, attemptId, status.membership());
    }
}
