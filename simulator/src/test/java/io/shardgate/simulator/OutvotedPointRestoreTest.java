package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.backup.ArchiveVerifier;
import io.shardgate.backup.SuspectPoints;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint;
import io.shardgate.coordinator.metadata.BackupRecord;
import io.shardgate.coordinator.metadata.StoredMetadata;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.BackupMessage.CutRequest;
import io.shardgate.core.message.BackupMessage.LogContent;
import io.shardgate.core.message.BackupMessage.UploadReply;
import io.shardgate.core.message.BackupMessage.UploadRequest;
import io.shardgate.core.topology.BackupSettings;
import io.shardgate.simulator.archive.SimulatedArchive;
import io.shardgate.simulator.check.RestorePointChecker;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.storage.runtime.ScrubSettings;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first restore point has the unconfirmed checkpoint of a wrong store, which a scrub then outvotes. */
class OutvotedPointRestoreTest {
    private static final AdminCommand START =
            new AdminCommand.StartBackup(SimulatedArchive.URL, 1_000, 3_600_000, 1_000_000);

    private final Scenario scenario = DamageScenario.createScenario(
            2, 2, new ScrubSettings(2_000, 1_000), FormatLevels.CONFIRMED_CHECKPOINTS - 1);
    private final StorageHost follower = scenario.getAsyncFollower(0);
    private final ClusterArchive archive = new ClusterArchive(
            scenario.cluster.getArchive(), scenario.cluster.fetchStatus().clusterId());
    private PointName firstPoint;

    @BeforeEach
    void archiveAlteredStore() throws IOException {
        new DamageScenario(scenario).submitDeposits(5);
        follower.alterStore(DamageScenario.findStoreId(follower, 0), 0);
        scenario.cluster.runCommand(START, AdminResult.Done.class);
        scenario.runUntil(() -> scenario.cluster.getArchive().getObjects().keySet().stream()
                .anyMatch(name -> name.endsWith(".consistent")));
        firstPoint = archive.listPoints().getLast();
        assertThat(listReasons(firstPoint)).isEmpty();
        assertThat(follower.getImage().listQuarantines()).isEmpty();
    }

    @Test
    void pointWithTheCheckpointOfAnOutvotedStoreIsSuspect() throws IOException {
        waitForQuarantine();

        assertOnlyEarlierPointsAreSuspect();
    }

    @Test
    void differenceWhileTheBackupIsStoppedMakesItsPointsSuspect() throws IOException {
        scenario.cluster.runCommand(new AdminCommand.StopBackup(), AdminResult.Done.class);
        waitForQuarantine();
        scenario.cluster.runCommand(START, AdminResult.Done.class);

        assertOnlyEarlierPointsAreSuspect();
    }

    @Test
    void differenceAfterTheLastBackupHasStoppedMakesItsPointsSuspect() throws IOException {
        scenario.cluster.runCommand(new AdminCommand.StopBackup(), AdminResult.Done.class);
        waitForQuarantine();
        scenario.runForMillis(15_000);

        assertThat(listReasons(firstPoint))
                .as("the reasons to suspect the stopped backup's point")
                .isNotEmpty();
        assertThat(ArchiveVerifier.verifyArchive(archive, _ -> {}).problems())
                .singleElement()
                .asString()
                .contains("shardId=0", "wrong rows");
        assertThat(listStoppedBackupProblems()).isEmpty();

        scenario.cluster.runCommand(START, AdminResult.Done.class);
        assertOnlyEarlierPointsAreSuspect();
    }

    /** The stored settings are those that release 0.3.0 leaves: they lack the archive's URL. */
    @Test
    void backupStartMarksThePointsOfAnArchiveThatTheClusterHasNotListed() throws IOException {
        scenario.cluster.getCoordinators().forEach(Host::killProcess);
        Map<String, byte[]> contents =
                new TreeMap<>(scenario.cluster.getMetadata().copyContents());
        BackupSettings running = StoredMetadata.decodeEntries(contents).backup();
        BackupRecord stopped =
                new BackupRecord(running.createStopped(running.clusterId(), running.version() + 1, List.of()), 0);
        contents.put(stopped.getKey(), StoredMetadata.encodeEntry(stopped, FormatLevels.MIN_RUNNING));
        scenario.cluster.getMetadata().restoreContents(contents);
        scenario.cluster.getCoordinators().forEach(Host::startProcess);
        waitForQuarantine();
        scenario.runForMillis(15_000);

        scenario.cluster.runCommand(START, AdminResult.Done.class);

        assertOnlyEarlierPointsAreSuspect();
    }

    @Test
    void statusHasAProblemUntilTheStoppedArchiveHasTheDifferenceAlsoAfterAnElection() throws IOException {
        stopBackupAndFindDifferenceDuringAnOutage();
        scenario.cluster.getCoordinators().forEach(Host::killProcess);
        scenario.cluster.getCoordinators().forEach(Host::startProcess);
        scenario.runForMillis(30_000);
        assertThat(listStoppedBackupProblems()).hasSize(1);

        scenario.cluster.getArchive().setFailureProbability(0);
        scenario.runForMillis(10_000);

        assertThat(listReasons(firstPoint)).isNotEmpty();
        assertThat(listStoppedBackupProblems()).isEmpty();
    }

    @Test
    void secondStopEndsTheProblemOfAnUnreachableArchive() {
        stopBackupAndFindDifferenceDuringAnOutage();

        AdminResult.Done result = scenario.cluster.runCommand(new AdminCommand.StopBackup(), AdminResult.Done.class);
        scenario.runForMillis(10_000);

        assertThat(result.toString()).contains(SimulatedArchive.URL, "wrong rows");
        assertThat(listStoppedBackupProblems()).isEmpty();
    }

    @Test
    void differenceIsRecordedAgainAfterALateWriteOfTheStoppedBackup() throws IOException {
        scenario.cluster.runCommand(new AdminCommand.StopBackup(), AdminResult.Done.class);
        waitForQuarantine();
        scenario.runForMillis(15_000);

        archive.recordLastPoint(archive.listPoints().getLast(), List.of());
        scenario.runForMillis(120_000);

        assertThat(listReasons(firstPoint)).isNotEmpty();
    }

    @Test
    void stopAfterTwoArchivedDifferencesChangesNoObject() throws IOException {
        waitForQuarantine();
        scenario.runForMillis(15_000);
        RestorePoint earlierPoint = archive.readPoint(archive.listPoints().getLast());
        follower.alterStore(DamageScenario.findStoreId(follower, 0), 0);
        scenario.runForMillis(30_000);
        assertThat(archive.readPoint(archive.listPoints().getLast()).listDifferencesSince(earlierPoint))
                .hasSize(1);
        scenario.cluster.runCommand(new AdminCommand.StopBackup(), AdminResult.Done.class);
        Map<String, byte[]> objects =
                new TreeMap<>(scenario.cluster.getArchive().getObjects());

        scenario.runForMillis(15_000);

        assertThat(scenario.cluster.getArchive().getObjects()).isEqualTo(objects);
        assertThat(listStoppedBackupProblems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void differenceOfAShardThatMovesOrSplitsBeforeTheNextPointIsKept(boolean isSplit) throws IOException {
        Fault loss = scenario.network.dropMessages(Scenario.hasType(CutRequest.class));
        waitForQuarantine();
        scenario.runForMillis(5_000);
        if (isSplit) {
            scenario.cluster.runCommand(new AdminCommand.SplitShard(0), AdminResult.Done.class);
        } else {
            scenario.completeMove(0, 1);
        }
        scenario.runForMillis(5_000);
        loss.endFault();

        assertOnlyEarlierPointsAreSuspect();
    }

    @Test
    void differenceOfAShardThatMovesAwayAndBackBeforeTheNextPointIsKept() throws IOException {
        Fault loss = scenario.network.dropMessages(Scenario.hasType(CutRequest.class));
        waitForQuarantine();
        scenario.runForMillis(5_000);
        scenario.completeMove(0, 1);
        scenario.runForMillis(5_000);
        scenario.completeMove(0, 0);
        loss.endFault();

        assertOnlyEarlierPointsAreSuspect();
    }

    @Test
    void backupContinuesIfTheShardMovesToAShorterLogDuringTheRoundThatLearnsOfTheDifference() throws IOException {
        Fault loss = scenario.network.dropMessages(Scenario.hasType(CutRequest.class));
        new DamageScenario(scenario).submitDeposits(200);
        waitForQuarantine();
        scenario.runForMillis(5_000);
        Fault hold = scenario.network.holdMessages(Scenario.hasType(UploadReply.class));
        loss.endFault();
        scenario.runUntilSent(envelope ->
                envelope.message() instanceof UploadRequest request && request.content() instanceof LogContent);
        scenario.completeMove(0, 1);
        hold.endFault();

        assertOnlyEarlierPointsAreSuspect();
    }

    private void stopBackupAndFindDifferenceDuringAnOutage() {
        scenario.cluster.runCommand(new AdminCommand.StopBackup(), AdminResult.Done.class);
        scenario.cluster.getArchive().setFailureProbability(1);
        waitForQuarantine();
        scenario.runForMillis(15_000);
        assertThat(listStoppedBackupProblems()).singleElement().asString().contains("injected failure");
    }

    private List<String> listStoppedBackupProblems() {
        return scenario.cluster.fetchStatus().problems().stream()
                .filter(problem -> problem.contains("stopped backup"))
                .toList();
    }

    private void waitForQuarantine() {
        scenario.runUntil(() -> !follower.getImage().listQuarantines().isEmpty());
    }

    private void assertOnlyEarlierPointsAreSuspect() throws IOException {
        scenario.runForMillis(15_000);
        assertThat(ArchiveVerifier.verifyArchive(archive, _ -> {}).problems())
                .anyMatch(problem -> problem.contains("wrong rows"));
        assertThat(listReasons(firstPoint)).singleElement().asString().contains("shardId=0", "wrong rows");
        assertThat(listReasons(archive.listPoints().getLast())).isEmpty();
        RestorePointChecker checker = new RestorePointChecker(scenario.cluster, scenario.checkers.shards());
        scenario.submitDeposit();
        scenario.runUntil(() -> checker.getConsistentPointCount() > 1);
    }

    private List<String> listReasons(PointName name) throws IOException {
        return SuspectPoints.listReasons(archive, name, archive.readPoint(name).shards());
    }
}
