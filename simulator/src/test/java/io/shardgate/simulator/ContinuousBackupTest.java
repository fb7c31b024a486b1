package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint.ArchivedCheckpoint;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.BackupMessage.CutReply;
import io.shardgate.core.message.BackupMessage.CutRequest;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageLimits;
import io.shardgate.simulator.disk.DiskSettings;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.TimingSettings;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ContinuousBackupTest {
    private static final int PINNED_LOG_BYTES = 200_000;
    private static final int VALUE_BYTES = 1_000;

    private final Scenario scenario = new Scenario(
            1,
            ClusterSettings.createDefault(2, 2, 2)
                    .withBehavior(TimingSettings.DEFAULT, DiskSettings.DEFAULT, createLimits()));
    private final SimulatedCluster cluster = scenario.cluster;
    private final ArchiveFixture backup = new ArchiveFixture(scenario);

    @AfterEach
    void checkPoints() {
        backup.checker.checkRemainingPoints();
    }

    @Test
    void holdThatTimesOutGivesNoRestorePoint() {
        List<Envelope> holds = scenario.recordMessages(
                envelope -> envelope.message() instanceof CutRequest request && request.maxHoldNanos() > 0);
        Predicate<Envelope> isLateRelease = Scenario.hasReceiver(scenario.getPrimary(1))
                .and(envelope -> !holds.isEmpty()
                        && envelope.message() instanceof CutRequest request
                        && request.maxHoldNanos() == 0);
        Fault delay = scenario.network.holdMessages(isLateRelease);
        scenario.runUntilSent(isLateRelease);
        scenario.runForMillis(20);
        writeValues(0, 1);
        writeValues(1, 1);
        long formerCount = backup.checker.getConsistentPointCount();
        delay.endFault();
        scenario.runUntil(() -> backup.checker.getConsistentPointCount() > formerCount);
        assertThat(holds).as("the requests of two attempts").hasSize(4);
    }

    @Test
    void primaryWithoutAConfirmingFollowerGivesNoRestorePoint() {
        Fault loss = scenario.network.dropMessages(envelope ->
                envelope.message() instanceof CutReply reply && reply.groupId() == 0 && reply.cut() == null);
        long formerCount = backup.checker.getConsistentPointCount();
        scenario.runForMillis(25_000);
        assertThat(backup.checker.getConsistentPointCount()).isEqualTo(formerCount);
        loss.endFault();
        backup.waitForRestorePoint();
    }

    @Test
    void chainContinuesThroughMovesAndFailovers() throws IOException {
        ArchivedCheckpoint checkpoint = backup.readLastChain(0).checkpoint();
        scenario.submitDeposit();
        scenario.completeMove(0, 1);
        scenario.submitDeposit();
        scenario.completeMove(0, 0);
        scenario.getPrimary(0).killProcess();
        scenario.submitDeposit();
        scenario.getElectedCoordinator().killProcess();
        scenario.submitDeposit();
        backup.waitForRestorePoint();
        assertThat(backup.readLastChain(0).checkpoint()).isEqualTo(checkpoint);
        assertThat(backup.readLastChain(0).sequence()).isGreaterThanOrEqualTo(scenario.getTokenSequence());
    }

    @ParameterizedTest
    @ValueSource(ints = {PINNED_LOG_BYTES / 2, PINNED_LOG_BYTES * 2})
    void failingArchiveIsReportedAndNeedsCheckpointsOnlyBeyondThePinnedLog(int writtenBytes) throws IOException {
        cluster.getArchive().setFailureProbability(1);
        writeValues(0, writtenBytes / VALUE_BYTES);
        scenario.runForMillis(22_000);
        assertThat(cluster.fetchStatus().problems())
                .singleElement()
                .asString()
                .contains("no restore point", "injected failure");
        long formerNumber = backup.archive.listPoints().getLast().number();
        cluster.getArchive().setFailureProbability(0);
        backup.waitForRestorePoint();
        assertThat(cluster.fetchStatus().problems()).isEmpty();
        assertThat(backup.archive.listPoints(formerNumber).stream()
                        .anyMatch(point -> point.kind() == PointName.Kind.INCOMPLETE))
                .isEqualTo(writtenBytes > PINNED_LOG_BYTES);
    }

    @Test
    void otherGroupsAreArchivedWithoutHoldsWhileOneIsDown() throws IOException {
        cluster.getGroupHosts(1).forEach(Host::killProcess);
        scenario.runForMillis(2_000);
        List<Envelope> holds = scenario.recordMessages(
                envelope -> envelope.message() instanceof CutRequest request && request.maxHoldNanos() > 0);
        scenario.submitDeposit();
        scenario.runForMillis(3_000);
        assertThat(holds).isEmpty();
        assertThat(backup.archive.listPoints().getLast().kind()).isEqualTo(PointName.Kind.INCONSISTENT);
        assertThat(backup.readLastChain(0).sequence()).isEqualTo(scenario.getTokenSequence());
    }

    @Test
    void stoppedBackupWritesNothing() {
        cluster.runCommand(new AdminCommand.StopBackup(), AdminResult.Done.class);
        scenario.runForMillis(1_000);
        int objectCount = cluster.getArchive().getObjects().size();
        scenario.submitDeposit();
        scenario.runForMillis(10_000);
        assertThat(cluster.getArchive().getObjects()).hasSize(objectCount);
        assertThat(backup.fetchStatus().settings().isRunning()).isFalse();
    }

    private void writeValues(int shardId, int writeCount) {
        String key = scenario.players.getShardPlayers(shardId).getFirst().getProfileKey() + ":value";
        for (int index = 0; index < writeCount; index++) {
            assertThat(scenario.runCommand("SET", key, index + "x".repeat(VALUE_BYTES))
                            .isError())
                    .isFalse();
        }
    }

    private static StorageLimits createLimits() {
        StorageLimits limits = StorageLimits.DEFAULT;
        return new StorageLimits(
                limits.requestIdRetentionMillis(),
                limits.tailBytes(),
                limits.rowCacheBytes(),
                64 << 10,
                8_000,
                PINNED_LOG_BYTES,
                limits.scrub());
    }
}
