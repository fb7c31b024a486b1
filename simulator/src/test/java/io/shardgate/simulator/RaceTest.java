package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasReceiver;
import static io.shardgate.simulator.Scenario.hasSender;
import static io.shardgate.simulator.Scenario.hasType;
import static io.shardgate.simulator.runtime.Durations.MICROSECOND;
import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.message.DataMessage.DataRefusal;
import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.MoveMessage;
import io.shardgate.core.message.MoveMessage.ActivationNotice;
import io.shardgate.core.message.MoveMessage.CopyReply;
import io.shardgate.core.message.MoveMessage.CopyRequest;
import io.shardgate.core.message.MoveMessage.ExportRequest;
import io.shardgate.core.message.MoveMessage.HandoffNotice;
import io.shardgate.core.message.MoveMessage.ImportStatus;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.core.topology.MoveProgress.Phase;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.cluster.StorageLimits;
import io.shardgate.simulator.disk.DiskObserver;
import io.shardgate.simulator.disk.DiskOperation;
import io.shardgate.simulator.disk.DiskSettings;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.TimingSettings;
import io.shardgate.simulator.workload.PlainClient;
import io.shardgate.simulator.workload.Player;
import io.shardgate.simulator.workload.Session;
import io.shardgate.simulator.workload.SessionWrite;
import io.shardgate.simulator.workload.Write;
import io.shardgate.storage.log.ControlEntry;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One script for each known race. The checks of the scenario see every reply, besides the assertions here. */
class RaceTest {
    /** Every row is read from the disk, and every disk call lets other threads run. */
    private static Scenario createUncachedScenario() {
        return new Scenario(
                1,
                ClusterSettings.createDefault(2, 2, 2)
                        .withBehavior(
                                new TimingSettings(100 * MICROSECOND, 300 * MICROSECOND, 1, 1, 1000),
                                new DiskSettings(1, 10 * MILLISECOND),
                                new StorageLimits(3_600_000, 1 << 24, 1, 1 << 20, 1 << 24, 1 << 26)));
    }

    private static Scenario createShortLogScenario() {
        StorageLimits limits = new StorageLimits(3_600_000, 1 << 24, 1 << 20, 1_000, 2_000, 1 << 26);
        return new Scenario(
                1,
                ClusterSettings.createDefault(2, 2, 4)
                        .withBehavior(TimingSettings.DEFAULT, DiskSettings.DEFAULT, limits));
    }

    @Test
    void shardReturnsWhileLaggingFollowerHoldsItsOldFiles() {
        Scenario scenario = new Scenario(2, 2);
        scenario.submitDeposit();
        StorageHost follower = scenario.getAsyncFollower(0);
        Fault lag = scenario.network.holdMessages(hasType(Append.class).and(hasReceiver(follower)));
        scenario.completeMove(0, 1);
        scenario.submitDeposit();

        long moveId = scenario.startMove(0, 0);
        scenario.runUntilSent(hasType(CopyRequest.class).and(hasReceiver(follower)));
        List<Message> tokenAnswers = scenario.probeRead(follower, scenario.getTokenSequence());
        List<Message> freshAnswers = scenario.probeFreshRead(follower);
        scenario.runForMillis(200);
        assertThat(tokenAnswers).noneMatch(DataReply.class::isInstance);
        assertThat(freshAnswers).noneMatch(DataReply.class::isInstance);
        lag.endFault();

        assertThat(scenario.awaitMove(moveId).phase()).isEqualTo(Phase.COMPLETED);
        scenario.submitDeposit();
        scenario.runForMillis(100);
        assertThat(readProfileText(scenario.awaitFirst(scenario.probeRead(follower, scenario.getTokenSequence()))))
                .contains("300");
        scenario.checkRecovery();
    }

    @Test
    void readThatWaitsForTheDiskDuringCleanupNeverFindsAnEmptyShard() {
        Scenario scenario = createUncachedScenario();
        scenario.submitDeposit();
        scenario.runForMillis(2_000);
        StorageHost follower = scenario.getSyncFollower(0);
        Fault stall = follower.getProcess().stallLane(WorkerLane.READ);
        List<Message> answers = scenario.probeRead(follower, scenario.getTokenSequence());

        scenario.completeMove(0, 1);
        scenario.runForMillis(300);
        assertThat(answers).isEmpty();
        stall.endFault();

        Message answer = scenario.awaitFirst(answers);
        assertThat(answer instanceof DataRefusal || readProfileText(answer).contains("100"))
                .as("answer=%s", answer)
                .isTrue();
        scenario.checkRecovery();
    }

    @Test
    void readThatInterleavesWithApplyBatchesSeesWholePurchases() {
        Scenario scenario = createUncachedScenario();
        scenario.completeWrite(scenario.players.createWrite(scenario.player, Write.Kind.DEPOSIT, 1_000, false));
        List<Reply> replies = new ArrayList<>();
        for (int i = 0; i < 300; i++) {
            SessionWrite purchase = scenario.players.createWrite(scenario.player, Write.Kind.PURCHASE, 1, false);
            new Session(scenario.players).sendWrite(scenario.router, purchase, replies::add);
            scenario.session.createCopy().sendRead(scenario.router, scenario.player, true, false, replies::add);
            scenario.runForMillis(8);
        }
        scenario.runUntil(() -> replies.size() == 600);

        assertThat(replies).noneMatch(Reply::isError);
        assertThat(scenario.readGold(scenario.player)).isEqualTo(700);
    }

    @Test
    void writeThatWaitsForTheDiskAcrossTheFreezeIsLoggedOnTheTarget() {
        Scenario scenario = createUncachedScenario();
        Fault stall = scenario.getPrimary(0).getProcess().stallLane(WorkerLane.READ);
        List<Envelope> acknowledgements = scenario.recordMessages(hasType(DataReply.class));
        List<Reply> replies = scenario.startWrite(scenario.createDeposit(scenario.player));
        scenario.startMove(0, 1);
        scenario.runUntilSent(hasType(HandoffNotice.class));
        stall.endFault();

        assertThat(scenario.awaitFirst(replies).isError()).isFalse();
        assertThat(acknowledgements).singleElement().matches(hasSender(scenario.getPrimary(1)));
        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
        scenario.checkRecovery();
    }

    @Test
    void retryOfWriteWithLostReplyIsDuplicateOnTheTarget() {
        Scenario scenario = new Scenario(2, 2);
        SessionWrite write = scenario.createDeposit(scenario.player);
        Fault loss = scenario.network.dropMessages(hasType(DataReply.class));
        assertThat(scenario.awaitFirst(scenario.startWrite(write))).isEqualTo(Reply.DISCONNECTED);
        loss.endFault();
        scenario.completeMove(0, 1);

        List<Envelope> acknowledgements = scenario.recordMessages(hasType(DataReply.class));
        scenario.completeWrite(write);

        assertThat(acknowledgements)
                .singleElement()
                .matches(hasSender(scenario.getPrimary(1)))
                .matches(envelope -> ((DataReply) envelope.message()).isDuplicate());
        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
    }

    @Test
    void duplicateOfUncommittedWriteIsNotAcknowledged() {
        Scenario scenario = new Scenario(1, 1);
        StorageHost primary = scenario.getPrimary(0);
        SessionWrite write = scenario.createDeposit(scenario.player);
        Fault loss = scenario.network.dropMessages(hasType(Append.class));
        List<Reply> originalReplies = scenario.startWrite(write);
        scenario.runForMillis(50);
        List<Reply> duplicateReplies = scenario.startWrite(write);
        scenario.runForMillis(200);
        assertThat(originalReplies).isEmpty();
        assertThat(duplicateReplies).isEmpty();

        primary.killProcess();
        loss.endFault();
        scenario.completeWrite(write);

        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
        scenario.checkRecovery();
    }

    @Test
    void pausedPrimaryAnswersNothingAfterFailover() {
        Scenario scenario = new Scenario(1, 1);
        scenario.submitDeposit();
        StorageHost formerPrimary = scenario.getPrimary(0);
        long formerTerm = scenario.getRoute(0).term();
        formerPrimary.setPaused(true);
        Fault partition = scenario.network.cutLinks((_, receiver) -> receiver.equals(formerPrimary));
        scenario.awaitFailover(formerPrimary);
        scenario.submitDeposit();

        List<Message> readAnswers = scenario.probeFreshRead(formerPrimary);
        List<Message> writeAnswers = scenario.probeWrite(formerPrimary, 1, formerTerm);
        scenario.runForMillis(1);
        formerPrimary.setPaused(false);
        scenario.runForMillis(200);
        partition.endFault();

        assertThat(scenario.awaitFirst(readAnswers)).isInstanceOf(DataRefusal.class);
        assertThat(scenario.awaitFirst(writeAnswers)).isInstanceOf(DataRefusal.class);
        scenario.checkRecovery();
    }

    @Test
    void pipelineKeepsItsOrderWhenItsFirstWriteIsRetried() {
        Scenario scenario = new Scenario(1, 1);
        List<PlainClient.Step> steps = List.of(true, false, true, true, false).stream()
                .map(isWrite -> new PlainClient.Step(scenario.player, isWrite))
                .toList();
        AtomicInteger requestCount = new AtomicInteger();
        scenario.network.dropMessages(hasType(DataRequest.class).and(_ -> requestCount.incrementAndGet() == 1));
        List<List<Reply>> results = new ArrayList<>();
        new PlainClient(scenario.players).sendPipeline(scenario.router, steps, results::add);
        scenario.runForMillis(20);
        scenario.network.resetConnections(scenario.router, StorageHost.class::isInstance);

        List<Reply> replies = scenario.awaitFirst(results);
        assertThat(replies.get(1).getFields()).containsOnlyKeys("w0");
        assertThat(replies.get(4).getFields()).containsOnlyKeys("w0", "w1", "w2");
    }

    @Test
    void followerRefusesATokenReadUntilItHasReachedTheConnectionFloor() {
        Scenario scenario = new Scenario(1, 1);
        scenario.submitDeposit();
        scenario.runForMillis(100);
        long tokenSequence = scenario.getTokenSequence();
        StorageHost follower = scenario.getAsyncFollower(0);
        Fault lag = scenario.network.holdMessages(hasType(Append.class).and(hasReceiver(follower)));
        scenario.submitDeposit();
        Message staleAnswer = scenario.awaitFirst(scenario.probeRead(follower, tokenSequence));
        assertThat(readProfileText(staleAnswer)).contains("100");

        long floorSequence = scenario.getTokenSequence();
        Message laggingAnswer = scenario.awaitFirst(scenario.probeRead(follower, tokenSequence, floorSequence));
        assertThat(laggingAnswer).isInstanceOf(DataRefusal.class);

        lag.endFault();
        scenario.runForMillis(100);
        Message currentAnswer = scenario.awaitFirst(scenario.probeRead(follower, tokenSequence, floorSequence));
        assertThat(readProfileText(currentAnswer)).contains("200");
    }

    @ParameterizedTest
    @ValueSource(
            classes = {
                ExportRequest.class,
                CopyRequest.class,
                ControlEntry.MoveInBegin.class,
                ControlEntry.Handoff.class,
                HandoffNotice.class,
                ActivationNotice.class
            })
    void messagesOfAbortedMoveDoNotAffectTheNextMove(Class<?> replayTrigger) {
        Scenario scenario = new Scenario(2, 2);
        scenario.workload.startLoad(2 * MILLISECOND, 0);
        Fault recording = scenario.network.replayMessages(
                envelope -> envelope.message() instanceof MoveMessage message && message.moveId() == 1);
        Fault slowTarget = scenario.network.dropMessages(
                envelope -> envelope.message() instanceof ImportStatus status && status.committedSequence() >= 0);
        long abortedMoveId = scenario.startMove(0, 1);
        scenario.runForMillis(200);
        assertThat(scenario.runMoveCommand(new AdminCommand.CancelMove(abortedMoveId))
                        .phase())
                .isEqualTo(Phase.ABORTED);
        slowTarget.endFault();
        scenario.runForMillis(50);

        List<Envelope> triggers = scenario.recordMessages(hasType(replayTrigger));
        scenario.cluster.getAdmin().sendCommand(new AdminCommand.MoveShard(0, 1), Long.MAX_VALUE / 2, _ -> {});
        scenario.awaitFirst(triggers);
        recording.endFault();

        assertThat(scenario.awaitMove(abortedMoveId + 1).phase()).isEqualTo(Phase.COMPLETED);
        scenario.checkRecovery();
    }

    @Test
    void idleShardSurvivesCrashAfterTheLogIsDiscarded() {
        Scenario scenario = createShortLogScenario();
        scenario.submitDeposit();
        long idleIndex = scenario.getPrimary(0).getStatus().lastIndex();
        Player busyPlayer = findOtherPlayerInGroup0(scenario);
        for (int i = 0; i < 200; i++) {
            scenario.completeWrite(scenario.createDeposit(busyPlayer));
            scenario.runForMillis(10);
        }
        List<StorageHost> members = scenario.cluster.getGroupHosts(0);
        assertThat(members).allMatch(host -> host.getImage().getFirstLogIndex() > idleIndex);

        members.forEach(Host::cutPower);
        members.forEach(Host::startProcess);

        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
        scenario.checkRecovery();
    }

    @Test
    void logThatMovePinsSurvivesDiscardAndFailover() {
        Scenario scenario = createShortLogScenario();
        Fault loss = scenario.network.dropMessages(hasType(CopyReply.class));
        long moveId = scenario.startMove(0, 1);
        scenario.runUntilSent(hasType(CopyReply.class));
        for (int i = 0; i < 200; i++) {
            scenario.submitDeposit();
            scenario.runForMillis(10);
        }
        StorageHost primary = scenario.getPrimary(0);
        primary.killProcess();
        scenario.awaitFailover(primary);
        loss.endFault();

        assertThat(scenario.awaitMove(moveId).phase()).isEqualTo(Phase.COMPLETED);
        assertThat(scenario.readGold(scenario.player)).isEqualTo(20_000);
        scenario.checkRecovery();
    }

    /** The disk module's tests cover how recovery distinguishes these two cases. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tornAppendKeepsTheDiskAndCorruptionRebuildsIt(boolean isCorrupt) {
        Scenario scenario = new Scenario(1, 1);
        StorageHost follower = scenario.getSyncFollower(0);
        scenario.workload.startLoad(MILLISECOND, 0);
        scenario.runForMillis(100);
        AtomicInteger failurePointCount = new AtomicInteger();
        scenario.cluster.addDiskObserver(new DiskObserver() {
            @Override
            public void handleWrite(Host host, DiskOperation operation) {
                // The second failure point of an append lies between two of its entries.
                if (host.equals(follower)
                        && operation == DiskOperation.APPEND_LOG
                        && failurePointCount.incrementAndGet() == 2) {
                    host.killProcess();
                }
            }
        });
        scenario.runUntil(() -> !follower.isRunning());
        follower.setCorrupt(isCorrupt);
        do {
            follower.startProcess();
            scenario.runForMillis(50);
            follower.killProcess();
        } while (follower.isCorrupt());

        scenario.checkRecovery();
        assertThat(follower.getImageVersion()).isEqualTo(isCorrupt ? 1 : 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeWhoseSyncFailsStopsAndAcknowledgesNothing(boolean isPrimary) {
        Scenario scenario = new Scenario(1, 1);
        scenario.submitDeposit();
        StorageHost faultyHost = isPrimary ? scenario.getPrimary(0) : scenario.getSyncFollower(0);
        Fault partition = scenario.network.isolateHosts(Set.of(scenario.getAsyncFollower(0)));
        faultyHost.setWriteFailureProbability(1);
        SessionWrite write = scenario.createDeposit(scenario.player);

        assertThat(scenario.awaitFirst(scenario.startWrite(write))).isEqualTo(Reply.DISCONNECTED);
        assertThat(faultyHost.isRunning()).isFalse();

        partition.endFault();
        scenario.completeWrite(write);
        assertThat(scenario.readGold(scenario.player)).isEqualTo(200);
        faultyHost.setWriteFailureProbability(0);
        scenario.checkRecovery();
    }

    private static Player findOtherPlayerInGroup0(Scenario scenario) {
        return scenario.players.getAllPlayers().stream()
                .filter(other -> other.getShardId() != 0
                        && scenario.fetchShard(other.getShardId()).groupId() == 0)
                .findFirst()
                .orElseThrow();
    }

    private static String readProfileText(Message answer) {
        assertThat(answer).isInstanceOf(DataReply.class);
        return new String(((DataReply) answer).reply(), StandardCharsets.UTF_8);
    }
}
