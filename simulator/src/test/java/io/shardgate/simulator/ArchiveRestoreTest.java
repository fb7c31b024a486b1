package io.shardgate.simulator;

import static io.shardgate.simulator.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminCommand.ResumeGroups;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.ClusterStatus;
import io.shardgate.core.message.BackupMessage.CutRequest;
import io.shardgate.core.message.BackupMessage.DiscardNotice;
import io.shardgate.core.message.BackupMessage.DownloadReply;
import io.shardgate.core.message.BackupMessage.DownloadRequest;
import io.shardgate.core.message.ControlMessage.Appoint;
import io.shardgate.core.message.ControlMessage.FenceReply;
import io.shardgate.core.message.Message;
import io.shardgate.core.topology.ClockSequences;
import io.shardgate.core.topology.RestoreSource;
import io.shardgate.simulator.archive.SimulatedArchive;
import io.shardgate.simulator.check.ConvergenceChecker;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.SeededRandom;
import io.shardgate.testing.ExpectedFailure;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveRestoreTest {
    private static final int SHARD_COUNT = 5;
    private static final int KEY_COUNT = 30;

    private final Scenario original = new Scenario(2, SHARD_COUNT);
    private AdminCommand.RestoreArchive earlierCommand;
    private AdminCommand.RestoreArchive command;
    private Scenario target;

    @BeforeEach
    void createArchive() throws IOException {
        writeFields("checkpointed");
        ArchiveFixture backup = new ArchiveFixture(original);
        earlierCommand = createCommand(backup);
        original.completeMove(0, 1);
        writeFields("logged");
        backup.waitForRestorePoint();
        command = createCommand(backup);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 6})
    void clusterOfAnyGroupCountServesTheArchiveUnderANewId(int groupCount) {
        startTarget(2, groupCount);
        long formerId = target.cluster.fetchStatus().clusterId();
        target.cluster.runCommand(command, AdminResult.Done.class);
        assertThat(target.cluster.getRouters())
                .noneMatch(host -> host.getRouter().getClusterId() == formerId);
        assertRestored("checkpointed", "logged");
        assertThat(target.cluster.fetchStatus().clusterId())
                .isNotIn(formerId, command.source().clusterId());
        assertThat(target.cluster.runCommand(command, AdminResult.Done.class).summary())
                .doesNotContain("changed");
        target.runCommand("SET", "later", "1");
        assertThat(target.cluster.runCommand(command, AdminResult.Done.class).summary())
                .contains("has changed since");
        assertThat(target.cluster
                        .runCommand(earlierCommand, AdminResult.Failed.class)
                        .reason())
                .contains("not empty");
        assertThat(target.runCommand("GET", "later").getText()).isEqualTo("1");
    }

    @Test
    void clusterBelowTheFormatLevelOfThePointRefusesIt() {
        startTarget(2, 2);
        int pointLevel = target.cluster.fetchStatus().formatLevel() + 1;

        AdminResult.Failed result = target.cluster.runCommand(
                new AdminCommand.RestoreArchive(command.source(), command.pools(), command.shardIds(), 0, pointLevel),
                AdminResult.Failed.class);

        assertThat(result.reason()).contains("formatLevel=" + pointLevel, "cluster upgrade");
    }

    @Test
    void restoreThatHasLostItsCoordinatorsNamesTheNextStep() {
        startTarget(2, 2);
        target.network.dropMessages(Scenario.hasType(DownloadReply.class));
        target.cluster.getAdmin().sendCommand(command, SECOND, _ -> {});
        target.runUntilSent(Scenario.hasType(DownloadReply.class));
        target.runForMillis(5_000);
        target.cluster.getCoordinators().forEach(Host::killProcess);
        target.cluster.getMetadata().restoreContents(Map.of());
        target.cluster.getCoordinators().forEach(Host::startProcess);
        target.runForMillis(20_000);

        assertThat(target.cluster.runCommand(command, AdminResult.Failed.class).reason())
                .contains("no group has a shard", "create the cluster again");
    }

    @Test
    void clockBehindTheArchiveReusesNoKeyVersionOfTheArchivedCluster() {
        startTarget(2, 2);
        long newestPointMillis =
                target.router.getWallClockMillis() + Duration.ofDays(30).toMillis();
        target.cluster.runCommand(
                new AdminCommand.RestoreArchive(
                        command.source(), command.pools(), command.shardIds(), newestPointMillis, 0),
                AdminResult.Done.class);
        assertRestored("checkpointed", "logged");

        target.runCommand("SET", "later", "1");
        assertThat(Long.parseLong(target.runCommand("KEYVERSION", "later").toString()))
                .isGreaterThan(ClockSequences.computeClockSequence(newestPointMillis));
    }

    @Test
    void restoredShardsMoveAndRebuild() {
        startTarget(2, 2);
        target.cluster.runCommand(command, AdminResult.Done.class);
        target.cluster.waitUntilHealthy();
        target.completeMove(0, 1);
        target.getPrimary(0).replaceImage(new DiskImage());
        assertRestored("checkpointed", "logged");
        target.cluster.getHosts().forEach(Host::cutPower);
        assertRestored("checkpointed", "logged");
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void restoreResumesAfterPowerLossesAndALostDisk(long seed) {
        startTarget(seed, 2);
        SeededRandom random = target.context.random();
        target.cluster.getArchive().setFailureProbability(0.05);
        target.cluster.getAdmin().sendCommand(command, 30 * SECOND, _ -> {});
        // A group with a lost disk and two restarted members needs an operator, so group 1 has only one kind of fault.
        int diskLossStep = seed % 2 == 0 ? random.nextInt(20) : -1;
        List<Host> restartedHosts = new ArrayList<>(target.cluster.getHosts());
        restartedHosts.removeAll(diskLossStep < 0 ? List.of() : target.cluster.getGroupHosts(1));
        boolean isPrimaryLost = false;
        long epochIdAtLoss = 0;
        for (int step = 0; step < 20; step++) {
            target.runForMillis(random.nextInt(600));
            // A group that has failed over confirms a later epoch without an operator.
            isPrimaryLost &= target.cluster.findPrimary(1) == null;
            if (step == diskLossStep) {
                StorageHost host = random.chooseElement(target.cluster.getGroupHosts(1));
                isPrimaryLost = host.equals(target.cluster.findPrimary(1));
                epochIdAtLoss = target.cluster.getMetadata().getEpochId();
                host.replaceImage(new DiskImage());
            } else {
                random.chooseElement(restartedHosts).cutPower();
            }
            target.cluster.getHosts().forEach(Host::startProcess);
        }
        if (isPrimaryLost) {
            resumeGroupIfBlockedByNewEpoch(epochIdAtLoss);
        }
        target.cluster.runCommand(command, AdminResult.Done.class);
        assertRestored("checkpointed", "logged");
    }

    /** The other two members keep running, but no term has verified their logs yet. */
    @Test
    @ExpectedFailure("the primary of the restored group")
    void groupStartsAfterADiskIsLostBeforeItsFirstAppointment() {
        StorageHost host = loseDiskBeforeFirstAppointment();

        assertThat(target.cluster.findPrimary(host.getGroupId()))
                .as("the primary of the restored group")
                .isNotNull();
    }

    @Test
    void operatorResumesAGroupThatHasLostADiskBeforeItsFirstAppointment() {
        StorageHost host = loseDiskBeforeFirstAppointment();

        target.cluster.runCommand(new ResumeGroups(List.of(host.getGroupId())), AdminResult.Done.class);

        target.cluster.runCommand(command, AdminResult.Done.class);
        assertRestored("checkpointed", "logged");
    }

    private StorageHost loseDiskBeforeFirstAppointment() {
        startTarget(2, 2);
        List<StorageHost> members = target.cluster.getGroupHosts(1);
        Predicate<Envelope> isFenceReply =
                Scenario.hasType(FenceReply.class).and(envelope -> members.contains(envelope.sender()));
        Fault replyLoss = target.network.dropMessages(isFenceReply);
        target.cluster.getAdmin().sendCommand(command, 30 * SECOND, _ -> {});
        target.runUntilSent(isFenceReply);
        StorageHost host = members.getLast();
        host.replaceImage(new DiskImage());
        host.startProcess();
        target.runForMillis(1_000);
        replyLoss.endFault();
        target.runForMillis(60_000);
        return host;
    }

    /** The group has no data that the archive lacks. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void downloadResumesAfterPowerLossesAndALostDiskInOneGroup(long seed) {
        startTarget(seed, 2);
        SeededRandom random = target.context.random();
        target.cluster.getArchive().setFailureProbability(0.05);
        target.cluster.getAdmin().sendCommand(command, 30 * SECOND, _ -> {});
        target.runUntilSent(Scenario.hasType(DownloadRequest.class));
        // The download lasts until these replies arrive.
        Fault loss = target.network.dropMessages(Scenario.hasType(DownloadReply.class));
        int diskLossStep = random.nextInt(8);
        for (int step = 0; step < 8; step++) {
            target.runForMillis(random.nextInt(600));
            StorageHost host = random.chooseElement(target.cluster.getGroupHosts(1));
            if (step == diskLossStep) {
                host.replaceImage(new DiskImage());
            } else {
                host.cutPower();
            }
            target.cluster.getHosts().forEach(Host::startProcess);
        }
        loss.endFault();
        target.cluster.runCommand(command, AdminResult.Done.class);
        assertRestored("checkpointed", "logged");
    }

    static LongStream listSeeds() {
        return LongStream.rangeClosed(2, 25);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void missingObjectIsNamedAndNothingServesUntilARepairOrAnotherRestore(boolean isRepaired) {
        startTarget(2, 2);
        NavigableMap<String, byte[]> objects = target.cluster.getArchive().getObjects();
        String name = objects.keySet().stream()
                .filter(key -> key.contains("/shards/1/segments/"))
                .findFirst()
                .orElseThrow();
        byte[] content = objects.remove(name);
        assertThat(target.cluster.runCommand(command, AdminResult.Failed.class).reason())
                .contains(name);
        assertThat(target.cluster.fetchStatus().groups()).noneMatch(ClusterStatus.GroupStatus::isServing);
        assertThat(target.runCommand("SET", "key0", "1")).asString().contains("CLUSTERDOWN");
        if (isRepaired) {
            objects.put(name, content);
            assertRestored("checkpointed", "logged");
        } else {
            target.cluster.runCommand(earlierCommand, AdminResult.Done.class);
            assertRestored("checkpointed");
        }
    }

    @Test
    void writeBeforeTheHoldKeepsItsCluster() {
        startTarget(2, 2);
        Predicate<Envelope> isHold = envelope ->
                envelope.message() instanceof CutRequest request && request.maxHoldNanos() == CutRequest.NO_TIMEOUT;
        Fault delay = target.network.holdMessages(isHold);
        List<AdminResult> results = new ArrayList<>();
        target.cluster.getAdmin().sendCommand(command, 30 * SECOND, results::add);
        target.runUntilSent(isHold);
        target.submitDeposit();
        delay.endFault();
        assertThat(target.awaitFirst(results)).asString().contains("not empty");
        target.checkRecovery();
    }

    @Test
    void discardedClusterAcknowledgesNoWrite() {
        startTarget(2, 2);
        Fault loss = target.network.dropMessages(Scenario.hasType(DiscardNotice.class));
        target.cluster.getAdmin().sendCommand(command, 30 * SECOND, _ -> {});
        target.runUntilSent(Scenario.hasType(DiscardNotice.class));
        target.runForMillis(5_000);
        List<Reply> replies = target.startWrite(target.createDeposit(target.player));
        target.runForMillis(5_000);
        assertThat(replies).allMatch(Reply::isError);
        loss.endFault();
        assertRestored("checkpointed", "logged");
    }

    /** Without replies the download does not end, and without appointments no group logs its restored shards. */
    @ParameterizedTest
    @ValueSource(classes = {DownloadReply.class, Appoint.class})
    void directoriesRestoreOnlyIfTheyWereCopiedAfterTheRestore(Class<? extends Message> droppedType) {
        startTarget(2, 2);
        Fault loss = target.network.dropMessages(Scenario.hasType(droppedType));
        target.cluster.getAdmin().sendCommand(command, SECOND, _ -> {});
        target.runUntilSent(Scenario.hasType(droppedType));
        Map<String, byte[]> unfinished = target.cluster.getMetadata().copyContents();
        loss.endFault();
        assertRestored("checkpointed", "logged");
        Map<String, byte[]> finished = target.cluster.getMetadata().copyContents();
        target.cluster.getHosts().forEach(Host::killProcess);
        target.cluster.getMetadata().restoreContents(Map.of());
        target.cluster.getCoordinators().forEach(Host::startProcess);

        assertThat(target.cluster
                        .runCommand(
                                AdminCommand.RestoreCluster.createCommand(1, unfinished, List.of(0)),
                                AdminResult.Failed.class)
                        .reason())
                .contains("unfinished 'backup restore'");
        target.cluster.runCommand(
                AdminCommand.RestoreCluster.createCommand(2, finished, List.of(0)), AdminResult.Restored.class);
    }

    /** Power losses of two coordinators begin a metadata epoch, which a group without its primary's disk cannot confirm. See docs/promises.md. */
    private void resumeGroupIfBlockedByNewEpoch(long formerEpochId) {
        target.runForMillis(10_000);
        if (target.cluster.getMetadata().getEpochId() != formerEpochId
                && target.fetchGroup(1).problem().contains("group resume")) {
            target.cluster.runCommand(new ResumeGroups(List.of(1)), AdminResult.Done.class);
        }
    }

    private void startTarget(long seed, int groupCount) {
        target = new Scenario(seed, ClusterSettings.createDefault(groupCount, 2, groupCount));
        target.cluster
                .getArchive()
                .getObjects()
                .putAll(original.cluster.getArchive().getObjects());
    }

    private void assertRestored(String... fieldNames) {
        target.cluster.getHosts().forEach(Host::startProcess);
        ConvergenceChecker.waitUntilConverged(target.cluster);
        assertThat(target.cluster.fetchStatus().shards()).hasSize(SHARD_COUNT);
        for (int index = 0; index < KEY_COUNT; index++) {
            List<String> read = List.of("HGETALL", "key" + index);
            assertThat(target.retryUntilSuccess(
                                    callback -> RouterConnection.sendSingleCommand(target.router, read, callback))
                            .getFields())
                    .containsOnlyKeys(fieldNames);
        }
    }

    private void writeFields(String fieldName) {
        for (int index = 0; index < KEY_COUNT; index++) {
            assertThat(original.runCommand("HSET", "key" + index, fieldName, "1")
                            .isError())
                    .isFalse();
        }
    }

    private static AdminCommand.RestoreArchive createCommand(ArchiveFixture backup) throws IOException {
        return new AdminCommand.RestoreArchive(
                new RestoreSource(
                        SimulatedArchive.URL,
                        backup.archive.clusterId(),
                        backup.archive.listPoints().getLast().formatName()),
                List.of(),
                backup.archive.readPoint(backup.archive.listPoints().getLast()).listShardIds());
    }
}
