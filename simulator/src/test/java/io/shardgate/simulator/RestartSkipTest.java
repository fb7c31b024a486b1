package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.MoveMessage.CopyRequest;
import io.shardgate.core.message.MoveMessage.ExportRequest;
import io.shardgate.core.message.MoveMessage.HandoffNotice;
import io.shardgate.core.message.MoveMessage.MoveOffer;
import io.shardgate.core.message.ReplicationMessage.Ack;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.storage.log.ControlEntry.Activate;
import io.shardgate.storage.log.ControlEntry.Handoff;
import io.shardgate.storage.log.ControlEntry.MoveInBegin;
import io.shardgate.storage.log.ControlEntry.MoveOutBegin;
import io.shardgate.storage.log.ControlEntry.MoveOutEnd;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Any restart of a whole group may be a restore that nobody has declared. */
class RestartSkipTest extends BackupFixture {
    private record Write(String value, String token, String version) {}

    private int writeCount;

    @Test
    void powerLossChangesNoTokenOrKeyVersion() {
        Write first = writeValue();
        for (int restartCount = 0; restartCount < 3; restartCount++) {
            Write last = writeValue();
            cluster.listStorageHosts().forEach(Host::cutPower);
            startServers();

            assertKept(last);
            assertThat(runCommand("SET", "{" + KEY + "}other", "1")).isEqualTo("OK");
            assertKept(last);
            assertKept(new Write(last.value(), first.token(), last.version()));
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {0, -86_400_000, 86_400_000})
    void restoreRefusesLostTokensWithAnyClockOffset(long clockOffsetMillis) {
        Write lost = writeValue();
        stopServers();
        cluster.getCoordinators().forEach(host -> host.setClockOffsetMillis(clockOffsetMillis));

        restoreBackup(backup);

        assertLost(lost);
    }

    @Test
    void restoresOfSequencesThatAreAheadOfTheClockDiffer() {
        stopServers();
        declareRestore();
        startServers();
        Backup recoveredBackup = takeBackup();
        startServers();
        Write lost = writeValue();

        restoreBackup(recoveredBackup);

        assertLost(lost);
    }

    @Test
    void writeWithALostTokenIsRefusedWhileTheSkipIsUncommitted() {
        Write lost = writeValue();
        restoreBackup(backup);
        runForSeconds(5);
        Fault commitDelay = cluster.getNetwork().holdMessages(envelope -> envelope.hasContent(Ack.class));
        List<Reply> replies = new ArrayList<>();
        RouterConnection.sendSingleCommand(router, List.of("SET", "{" + KEY + "}other", "1"), _ -> {});
        context.scheduler().runFor(20 * Durations.MILLISECOND);

        RouterConnection.sendSingleCommand(
                router, List.of("SESSION", lost.token(), "REQID", "late", "SET", KEY, "late"), replies::add);
        context.scheduler().runFor(20 * Durations.MILLISECOND);
        commitDelay.endFault();
        runForSeconds(1);

        assertThat(replies).singleElement().asString().contains("BADTOKEN");
    }

    @Test
    void skipSurvivesAChangeOfPrimaryBeforeTheFirstWrite() {
        assertRestoresDiffer(() -> cluster.runCommand(new AdminCommand.SwitchPrimary(0, ""), AdminResult.Done.class));
    }

    @Test
    void skipSurvivesAMoveBeforeTheFirstWrite() {
        assertRestoresDiffer(() -> moveShard(1));
    }

    /** A target of release 0.3.0 ignores {@link HandoffNotice#restartSequence}, and continues after the handoff's sequence. */
    @Test
    void sourceSkipsLostSequencesBeforeItsHandoff() {
        long lostSequence = RecoveryFixture.getSequence(writeValue().token());
        restoreBackup(backup);
        List<Long> handoffSequences = new ArrayList<>();
        cluster.getNetwork().addObserver(envelope -> {
            if (envelope.message() instanceof HandoffNotice notice) {
                handoffSequences.add(notice.sequence());
            }
        });

        moveShard(1);

        assertThat(handoffSequences).isNotEmpty().allMatch(sequence -> sequence > lostSequence);
    }

    @ParameterizedTest
    @ValueSource(
            classes = {
                MoveOutBegin.class,
                CopyRequest.class,
                MoveInBegin.class,
                Handoff.class,
                HandoffNotice.class,
                Activate.class,
                MoveOutEnd.class
            })
    void moveOfABackupCompletesAndRefusesLostTokens(Class<?> moveStep) {
        Write kept = writeValue();
        boolean[] isReached = {false};
        cluster.getNetwork().addObserver(envelope -> isReached[0] = isReached[0] || envelope.hasContent(moveStep));
        cluster.getAdmin().sendCommand(new AdminCommand.MoveShard(0, 1), Durations.SECOND, _ -> {});
        assertThat(context.scheduler().runUntil(() -> isReached[0], SimulatedCluster.LIVENESS_TIMEOUT_NANOS))
                .isTrue();
        Backup movingBackup = takeBackup();
        startServers();
        Write lost = writeValue();

        restoreBackup(movingBackup);
        runForSeconds(10);

        assertThat(cluster.fetchStatus().shards().getFirst().groupId()).isEqualTo(1);
        assertKept(kept);
        assertLost(lost);
    }

    @Test
    void targetRefusesARangeThatPrecedesItsCheckpoint() {
        Fault copyLoss = cluster.getNetwork().dropMessages(envelope -> envelope.hasContent(CopyRequest.class));
        Fault exportLoss = cluster.getNetwork()
                .dropMessages(envelope -> envelope.hasContent(ExportRequest.class)
                        || (envelope.message() instanceof MoveOffer offer && offer.checkpoint() != null));
        cluster.getAdmin().sendCommand(new AdminCommand.MoveShard(0, 1), Durations.SECOND, _ -> {});
        runForSeconds(1);
        Backup movingBackup = takeBackup();
        startProcesses();
        Write lost = writeValue();
        stopServers();
        copyFilesBack(movingBackup);
        startProcesses();

        List.of(copyLoss, exportLoss).forEach(Fault::endFault);
        runForSeconds(10);

        assertThat(cluster.fetchStatus().shards().getFirst().groupId()).isEqualTo(1);
        assertLost(lost);
    }

    /** Does not wait for the end of a move. */
    private void startProcesses() {
        cluster.getHosts().forEach(Host::startProcess);
        runForSeconds(4);
    }

    /** {@code action} runs between each restore and its first write. */
    private void assertRestoresDiffer(Runnable action) {
        restoreBackup(backup);
        action.run();
        Write lost = writeValue();

        restoreBackup(backup);
        action.run();

        assertLost(lost);
    }

    private void restoreBackup(Backup restored) {
        stopServers();
        copyFilesBack(restored);
        startServers();
    }

    private void assertKept(Write write) {
        assertThat(fetchReply("SESSION", write.token(), "GET", KEY)
                        .getElement(1)
                        .getText())
                .isEqualTo(write.value());
        assertThat(fetchReply("KEYVERSION", KEY).toString()).isEqualTo(write.version());
    }

    private void assertLost(Write write) {
        for (int index = 0; index < 5; index++) {
            assertThat(fetchReply("SESSION", write.token(), "GET", KEY).toString())
                    .contains("BADTOKEN");
            assertThat(writeValue().version()).isNotEqualTo(write.version());
        }
    }

    private Write writeValue() {
        String value = "write-" + writeCount++;
        String token = fetchReply("SESSION", "NEW", "REQID", value, "SET", KEY, value)
                .getElement(0)
                .getText();
        return new Write(value, token, fetchReply("KEYVERSION", KEY).toString());
    }
}
