package io.shardgate.simulator;

import static io.shardgate.simulator.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.backup.ArchiveVerifier;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.BackupMessage;
import io.shardgate.core.message.BackupMessage.BackupReport;
import io.shardgate.core.message.BackupMessage.CutReply;
import io.shardgate.core.message.BackupMessage.LogContent;
import io.shardgate.core.message.BackupMessage.UploadReply;
import io.shardgate.core.message.BackupMessage.UploadRequest;
import io.shardgate.core.message.BackupMessage.UploadState;
import io.shardgate.core.message.ControlMessage;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.core.topology.BackupSettings;
import io.shardgate.simulator.archive.SimulatedArchive;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The backup keeps its settings and its chains, whatever the cluster or the archive loses. */
class BackupContinuityTest {
    private final Scenario scenario = new Scenario(2, 2);
    private final SimulatedCluster cluster = scenario.cluster;
    private final ArchiveFixture backup = new ArchiveFixture(scenario);
    private final NavigableMap<String, byte[]> objects = cluster.getArchive().getObjects();

    @Test
    void backupContinuesAfterTheMetadataIsLostAndEveryMemberRestarts() throws IOException {
        BackupSettings settings = backup.fetchStatus().settings();
        restartAll(Map.of());
        scenario.submitDeposit();
        backup.waitForRestorePoint();
        assertThat(backup.fetchStatus().settings()).isEqualTo(settings);
        assertThat(backup.readLastChain(0).sequence()).isEqualTo(scenario.getTokenSequence());
    }

    @Test
    void stoppedBackupStaysStoppedUnderOldMetadata() throws IOException {
        Map<String, byte[]> oldMetadata = cluster.getMetadata().copyContents();
        cluster.runCommand(new AdminCommand.StopBackup(), AdminResult.Done.class);
        scenario.runForMillis(500);
        List<PointName> points = backup.archive.listPoints();
        restartAll(oldMetadata);
        scenario.runForMillis(10_000);
        assertThat(backup.fetchStatus().settings().isRunning()).isFalse();
        assertThat(backup.archive.listPoints()).isEqualTo(points);
    }

    @Test
    void stopDirectlyAfterTheLossOfTheMetadataIsFinal() {
        Fault loss = scenario.network.dropMessages(Scenario.hasType(BackupMessage.class));
        restartAll(Map.of());
        List<AdminResult> results = new ArrayList<>();
        cluster.getAdmin().sendCommand(new AdminCommand.StopBackup(), 30 * Durations.SECOND, results::add);
        scenario.runForMillis(1_000);
        loss.endFault();
        assertThat(scenario.awaitFirst(results)).isInstanceOf(AdminResult.Done.class);

        scenario.runForMillis(10_000);
        assertThat(backup.fetchStatus().settings().isRunning()).isFalse();
    }

    @Test
    void optionsOutlastAStopAndTheLossOfTheMetadata() {
        long retentionMillis = backup.fetchStatus().settings().retentionMillis();
        cluster.runCommand(new AdminCommand.StopBackup(), AdminResult.Done.class);
        scenario.runForMillis(500);
        restartAll(Map.of());
        scenario.runForMillis(2_000);
        assertThat(backup.fetchStatus().settings().retentionMillis()).isEqualTo(retentionMillis);
    }

    @Test
    void oldMetadataExpiresNothingUnderItsRetention() throws IOException {
        startBackup(1_000);
        Map<String, byte[]> oldMetadata = cluster.getMetadata().copyContents();
        startBackup(3_600_000);
        scenario.runForMillis(10_000);
        List<PointName> points = backup.archive.listPoints();
        Fault loss = scenario.network.dropMessages(Scenario.hasType(BackupReport.class));
        restartAll(oldMetadata);
        scenario.runForMillis(10_000);
        assertThat(backup.archive.listPoints()).containsAll(points);

        startBackup(1_000);
        loss.endFault();
        scenario.runForMillis(3_000);
        assertThat(backup.archive.listPoints()).doesNotContainAnyElementsOf(points);
    }

    @Test
    void hungCallsOfAStoppedBackupDelayNoUploadOfTheNext() {
        cluster.listStorageHosts().forEach(host -> host.getProcess().stallLane(WorkerLane.ARCHIVE));
        scenario.submitDeposit();
        scenario.runUntilSent(Scenario.hasType(UploadReply.class));
        cluster.runCommand(new AdminCommand.StopBackup(), AdminResult.Done.class);
        List<Envelope> requests = scenario.recordMessages(Scenario.hasType(UploadRequest.class));
        List<Envelope> replies = scenario.recordMessages(Scenario.hasType(UploadReply.class));
        startBackup(3_600_000);
        scenario.runForMillis(500);
        scenario.submitDeposit();
        scenario.runForMillis(3_000);
        assertThat(requests).anyMatch(envelope -> ((UploadRequest) envelope.message()).content() instanceof LogContent);
        assertThat(replies.stream().map(envelope -> ((UploadReply) envelope.message()).uploadId()))
                .containsAll(requests.stream()
                        .map(envelope -> ((UploadRequest) envelope.message()).uploadId())
                        .toList());
    }

    @Test
    void primaryThatNoCoordinatorReachesIsReplaced() throws IOException {
        Host primary = scenario.getPrimary(0);
        scenario.network.dropMessages(Scenario.hasType(ControlMessage.class)
                .or(Scenario.hasType(BackupMessage.class))
                .and(Scenario.hasSender(primary).or(Scenario.hasReceiver(primary))));
        scenario.submitDeposit();
        backup.waitForRestorePoint();
        assertThat(backup.readLastChain(0).sequence()).isEqualTo(scenario.getTokenSequence());
    }

    @Test
    void verifierNoticesTheDeletionOfTheNewestPointOfAStoppedBackup() throws IOException {
        cluster.runCommand(new AdminCommand.StopBackup(), AdminResult.Done.class);
        scenario.runForMillis(2_000);
        String lastName = backup.archive.listPoints().getLast().formatName();
        objects.keySet().removeIf(name -> name.endsWith(lastName));

        assertThat(ArchiveVerifier.verifyArchive(backup.archive, _ -> {}).problems())
                .containsExactly("the newest points are missing, up to " + lastName);
    }

    @Test
    void runningBackupDoesNotReuseTheNumbersOfDeletedPoints() throws IOException {
        backup.waitForRestorePoint();
        scenario.runForMillis(500);
        String lastName = backup.archive.listPoints().getLast().formatName();
        objects.keySet().removeIf(name -> name.endsWith(lastName));

        backup.waitForRestorePoint();

        assertThat(ArchiveVerifier.verifyArchive(backup.archive, _ -> {}).problems())
                .singleElement()
                .asString()
                .contains("the points between");
    }

    @Test
    void repeatedStartWritesNoMarker() {
        objects.clear();
        assertThat(cluster.runCommand(
                                new AdminCommand.StartBackup(SimulatedArchive.URL, 1_000, 3_600_000, 1_000_000),
                                AdminResult.Failed.class)
                        .reason())
                .contains("lacks object=clusters/");
        assertThat(objects).isEmpty();
    }

    /** The checker requires each new point to be restorable. */
    @Test
    void archiveThatReturnsToAnEarlierStateGetsRestorablePoints() {
        Map<String, byte[]> earlierObjects = new TreeMap<>(objects);
        scenario.submitDeposit();
        backup.waitForRestorePoint();
        objects.clear();
        objects.putAll(earlierObjects);
        backup.waitForRestorePoint();
        backup.checker.checkRemainingPoints();
    }

    @Test
    void backupStopsBehindANewPointOfAnotherCopy() throws IOException {
        PointName last = backup.archive.listPoints().getLast();
        RestorePoint point = backup.archive.readPoint(last);
        PointName foreign = new PointName(last.number() + 5, last.timeMillis(), PointName.Kind.INCOMPLETE);
        List<ShardChain> chains = List.of(new ShardChain(0, 1_000, 1_000, List.of(), null, 0));
        backup.archive.writePoint(
                foreign, new RestorePoint(point.backupId(), point.formatLevel(), List.of(), chains, List.of(), 0));
        scenario.runForMillis(10_000);
        assertThat(backup.archive.listPoints(last.number() + 2)).containsExactly(foreign);
        assertThat(backup.fetchStatus().problem()).contains("writes that this cluster has never had");
    }

    @Test
    void memberUploadsOnlyBesideTheLastPoint() {
        Fault delay = scenario.network.holdMessages(Scenario.hasType(UploadRequest.class));
        scenario.submitDeposit();
        scenario.runUntilSent(envelope ->
                envelope.message() instanceof UploadRequest request && request.content() instanceof LogContent);
        objects.keySet().removeIf(name -> name.contains("/points/"));
        List<Envelope> completions = scenario.recordMessages(
                envelope -> envelope.message() instanceof UploadReply reply && reply.state() == UploadState.COMPLETED);
        delay.endFault();
        scenario.runForMillis(1_000);
        assertThat(completions).isEmpty();
        backup.waitForRestorePoint();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void groupIsRemovedOnlyAfterItsWritesAreArchived(int restartedMemberCount) throws IOException {
        cluster.getArchive().setFailureProbability(1);
        ShardChain formerChain = backup.readLastChain(0);
        scenario.submitDeposit();
        scenario.completeMove(0, 1);
        List<AdminResult> results = new ArrayList<>();
        cluster.getAdmin().sendCommand(new AdminCommand.RemoveGroup(0), 60 * SECOND, results::add);
        scenario.runForMillis(8_000);
        Stream.concat(Stream.of(scenario.getPrimary(0)), cluster.getGroupHosts(0).stream())
                .distinct()
                .limit(restartedMemberCount)
                .forEach(Host::killProcess);
        scenario.runForMillis(5_000);
        assertThat(results).isEmpty();
        cluster.getArchive().setFailureProbability(0);
        // The other group's points must not end the wait either.
        scenario.runForMillis(10_000);
        cluster.getGroupHosts(0).forEach(Host::startProcess);
        assertThat(scenario.awaitFirst(results)).isInstanceOf(AdminResult.Done.class);
        cluster.getGroupHosts(0).forEach(Host::killProcess);
        backup.waitForRestorePoint();
        assertThat(backup.readLastChain(0).checkpoint()).isEqualTo(formerChain.checkpoint());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostGroupIsRemovedOnceItsWritesAreArchivedOrTheBackupHasStopped(boolean isArchived) {
        cluster.getArchive().setFailureProbability(isArchived ? 0 : 1);
        scenario.submitDeposit();
        scenario.completeMove(0, 1);
        scenario.runForMillis(5_000);
        cluster.getGroupHosts(0).forEach(Host::killProcess);
        cluster.getArchive().setFailureProbability(0);
        List<AdminResult> results = new ArrayList<>();
        cluster.getAdmin().sendCommand(new AdminCommand.RemoveGroup(0), 60 * SECOND, results::add);

        if (!isArchived) {
            scenario.runForMillis(30_000);
            assertThat(results).isEmpty();
            cluster.runCommand(new AdminCommand.StopBackup(), AdminResult.Done.class);
        }

        assertThat(scenario.awaitFirst(results)).isInstanceOf(AdminResult.Done.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pointsThatAnOutdatedArchiveLacksStayMissing(boolean restartsCluster) throws IOException {
        Map<String, byte[]> outdatedObjects = Map.copyOf(objects);
        scenario.submitDeposit();
        scenario.runForMillis(5_000);
        objects.clear();
        objects.putAll(outdatedObjects);
        if (restartsCluster) {
            restartAll(cluster.getMetadata().copyContents());
        }

        backup.waitForRestorePoint();

        assertThat(ArchiveVerifier.verifyArchive(backup.archive, _ -> {}).problems())
                .as("the verifier's problems")
                .anyMatch(problem -> problem.contains("the points between"));
    }

    @Test
    void backupContinuesAfterTheReplacementOfTheOnlyMemberThatHasAnswered() throws IOException {
        cluster.runCommand(new AdminCommand.StopBackup(), AdminResult.Done.class);
        scenario.runForMillis(1_000);
        objects.clear();
        StorageHost primary = scenario.getPrimary(0);
        Fault loss = scenario.network.dropMessages(
                Scenario.hasType(CutReply.class).and(Scenario.hasSender(primary).negate()));
        startBackup(3_600_000);
        // A round ends only after all of its attempts at a consistent cut.
        scenario.runForMillis(30_000);
        assertThat(backup.archive.listPoints()).isEmpty();
        assertThat(backup.fetchStatus().problem()).isEqualTo("only one member has answered");
        cluster.getArchive().setFailureProbability(1);
        StorageHost spare = cluster.addStorageHost(0);
        spare.startProcess();
        primary.setExitListener(() -> {});
        cluster.runCommand(
                new AdminCommand.ReplaceNode(primary.getNodeId(), spare.getNodeId(), false), AdminResult.Done.class);
        primary.killProcess();
        cluster.getArchive().setFailureProbability(0);
        cluster.getCoordinators().forEach(Host::killProcess);
        loss.endFault();
        cluster.getCoordinators().forEach(Host::startProcess);

        backup.waitForRestorePoint();

        assertThat(backup.fetchStatus().problem()).isEmpty();
    }

    private void startBackup(long retentionMillis) {
        cluster.runCommand(
                new AdminCommand.StartBackup(SimulatedArchive.URL, 1_000, retentionMillis, 1_000_000),
                AdminResult.Done.class);
    }

    private void restartAll(Map<String, byte[]> metadata) {
        cluster.getCoordinators().forEach(Host::killProcess);
        cluster.listStorageHosts().forEach(Host::killProcess);
        cluster.getMetadata().restoreContents(metadata);
        cluster.getHosts().forEach(Host::startProcess);
        cluster.waitUntilHealthy();
    }
}
