package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.coordinator.metadata.MetadataImport;
import io.shardgate.coordinator.metadata.StoredMetadata;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.MoveMessage.HandoffNotice;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.storage.log.ControlEntry.Activate;
import io.shardgate.storage.log.ControlEntry.Handoff;
import io.shardgate.storage.log.ControlEntry.MoveInBegin;
import io.shardgate.storage.log.ControlEntry.MoveInPrepare;
import io.shardgate.storage.log.ControlEntry.MoveOutEnd;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore creates a new cluster, on which the directories, tokens and later key versions of the original have no effect. */
@ParameterizedClass
@ValueSource(ints = {2, FormatLevels.MAX_SUPPORTED})
class DeclaredRestoreTest extends AbandonedHistoryFixture {
    DeclaredRestoreTest(int formatLevel) {
        super(formatLevel);
    }

    @Test
    void eachRestoreOfABackupHasItsOwnClusterId() {
        List<Long> clusterIds = new ArrayList<>(List.of(cluster.fetchStatus().clusterId()));
        for (int index = 0; index < 2; index++) {
            runDeclaredRestore(backup);
            clusterIds.add(cluster.fetchStatus().clusterId());
        }

        assertThat(clusterIds).doesNotHaveDuplicates();
    }

    /** The keys "a" and "b" are in different shards. */
    @Test
    void clientWithoutEntriesTradesInARestoredCluster() {
        runDeclaredRestore(backup);
        writeValue("new");
        List<Reply> replies = new ArrayList<>();

        RouterConnection.sendCall(
                router,
                List.of("POOLS", "TRANSACTIONS", "SPLITS"),
                -1,
                false,
                "",
                List.of("TXN", "2", "EXISTS", "a", "2", "EXISTS", "b"),
                replies::add,
                (_, _) -> {});
        runForSeconds(2);

        assertThat(replies).singleElement().hasToString("[1, [0, 1]]");
    }

    @Test
    void laterMembersAndGroupsAreRefused() {
        List<StorageHost> laterHosts = new ArrayList<>(List.of(replaceMember(1), replaceMember(2)));
        laterHosts.addAll(addGroup());
        List.of(1, 2, 3).forEach(this::moveShard);
        runDeclaredRestore(backup);

        assertHostsChangeNothing(laterHosts);
        assertThat(laterHosts).noneMatch(host -> host.getStatus().hasJoined());

        rebuildCoordinatorsWithout(laterHosts);
        laterHosts.forEach(Host::startProcess);
        runForSeconds(10);

        assertThat(laterHosts).noneMatch(host -> host.getStatus().hasJoined());
        assertThat(runCommand("GET", KEY)).isEqualTo("new");
    }

    /** The later group claims every shard of the absent group 0. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laterGroupServesNothingAfterARebuildOfTheCoordinators(boolean keepsRunning) {
        List<StorageHost> laterHosts = addGroup();
        List.of(1, 2, 3).forEach(this::moveShard);
        List<Host> stoppedHosts = cluster.getHosts().stream()
                .filter(host -> !host.equals(router) && !(keepsRunning && laterHosts.contains(host)))
                .toList();
        stoppedHosts.forEach(Host::killProcess);
        copyFilesBack(backup);
        // The empty coordinators would otherwise adopt the original cluster, and refuse the restore.
        Fault partition = cluster.getNetwork().isolateHosts(List.copyOf(laterHosts));
        declareRestore();
        partition.endFault();
        backup.imagesByHost().keySet().forEach(Host::startProcess);
        runForSeconds(10);
        writeValue("new");

        stoppedHosts.forEach(Host::killProcess);
        cluster.getMetadata().restoreContents(Map.of());
        stoppedHosts.stream()
                .filter(host -> !cluster.getGroupHosts(0).contains(host))
                .forEach(Host::startProcess);
        runForSeconds(20);

        assertShardIsStopped();
    }

    @Test
    void emptyCoordinatorsAdoptNeitherClusterWhileBothReport() {
        List<StorageHost> laterHosts = addGroup();
        moveShard(3);
        runDeclaredRestore(backup);
        writeValue("new");
        router.killProcess();

        rebuildCoordinatorsWithout(List.of());

        assertThat(cluster.fetchStatus().clusterId()).isZero();
        laterHosts.forEach(Host::killProcess);
        runForSeconds(10);
        assertThat(runCommand("GET", KEY)).isEqualTo("new");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leftoverDirectoriesFormNoClusterBesideCoordinatorsThatAwaitARestore(boolean keepRunning) {
        if (keepRunning) {
            cluster.getCoordinators().forEach(Host::killProcess);
            runForSeconds(3);
        } else {
            stopServers();
        }
        router.killProcess();
        cluster.getMetadata().restoreContents(Map.of());
        cluster.getCoordinators().forEach(coordinator -> coordinator.setAwaitsRestore(true));
        cluster.getHosts().stream().filter(host -> !host.isRunning()).forEach(Host::startProcess);
        runForSeconds(10);

        assertThat(cluster.fetchStatus().clusterId()).isZero();
        assertThat(cluster.fetchStatus().problems())
                .anyMatch(problem -> problem.contains("wait for 'cluster restore'"));
        assertRefused(new AdminCommand.RecoverGroup(0), "--await-restore");

        runDeclaredRestore(backup);
        assertThat(runCommand("GET", KEY)).isEqualTo("saved");
    }

    @Test
    void routerOfTheOriginalClusterServesNothing() {
        copyFilesBackExcept(backup, List.of());
        long clusterId =
                cluster.runCommand(prepareRestore(), AdminResult.Restored.class).clusterId();
        cluster.listStorageHosts().forEach(host -> host.getImage().assignClusterId(clusterId));
        startServers();

        assertShardIsStopped();
    }

    @Test
    void coordinatorsOfAClusterRefuseARestore() {
        assertRefused(
                AdminCommand.RestoreCluster.createCommand(1, backup.metadata(), List.of()), "needs empty coordinators");
        assertThat(runCommand("GET", KEY)).isEqualTo("undone");
    }

    @Test
    void groupThatHasServedAcceptsNoFurtherDirectoryOfTheBackup() {
        runDeclaredRestore(backup);

        assertRefused(
                AdminCommand.RestoreCluster.createCommand(1, backup.metadata(), List.of(0)),
                "needs empty coordinators");
    }

    @Test
    void invalidMetadataIsRefused() {
        stopServers();
        AdminCommand valid = prepareRestore();

        assertRefused(AdminCommand.RestoreCluster.createCommand(1, Map.of(), List.of()), "clusterId=0");
        assertRefused(
                AdminCommand.RestoreCluster.createCommand(1, Map.of("cluster", new byte[] {9}), List.of()),
                "formatVersion=9");
        cluster.runCommand(valid, AdminResult.Restored.class);
    }

    @Test
    void restoreResumesAfterACrashDuringTheImportAndBetweenTwoDirectories() {
        copyFilesBackExcept(backup, List.of());
        AdminCommand command = prepareRestore();
        cluster.getAdmin().sendCommand(command, 5 * Durations.SECOND, _ -> {});
        assertThat(context.scheduler()
                        .runUntil(
                                () -> MetadataImport.isInterrupted(StoredMetadata.decodeEntries(
                                        cluster.getMetadata().copyContents())),
                                5 * Durations.SECOND))
                .isTrue();

        for (StorageHost host : cluster.listStorageHosts()) {
            cluster.getCoordinators().forEach(Host::killProcess);
            cluster.getCoordinators().forEach(Host::startProcess);
            host.getImage()
                    .assignClusterId(cluster.runCommand(command, AdminResult.Restored.class)
                            .clusterId());
        }
        router.killProcess();
        router.startProcess();
        startServers();

        assertThat(runCommand("GET", KEY)).isEqualTo("saved");
    }

    @Test
    void declaredRestoreRefusesALaterDirectoryAfterAFastClock() {
        stopServers();
        cluster.getCoordinators().forEach(host -> host.setClockOffsetMillis(86_400_000));
        startServers();
        cluster.getCoordinators().forEach(host -> host.setClockOffsetMillis(0));
        Backup laterBackup = takeBackup();

        assertDeclaredRestoreRefusesLaterDirectory(laterBackup, "undone");
        assertDeclaredRestoreRefusesLaterDirectory(backup, "saved");
    }

    /** Format 1 stored no appointments. */
    @Test
    void declaredRestoreOfABackupWithoutAppointmentsRefusesALaterDirectory() {
        Map<String, byte[]> metadata = new TreeMap<>(backup.metadata());
        assertThat(metadata.keySet().removeIf(key -> key.startsWith("appointments-")))
                .isTrue();

        assertDeclaredRestoreRefusesLaterDirectory(new Backup(backup.imagesByHost(), metadata), "saved");
    }

    /** No running server has any record of the restore. */
    @Test
    void laterGroupThatStartsAloneWithEmptyCoordinatorsServesNothing() {
        List<StorageHost> laterHosts = addGroup();
        moveShard(3);
        runDeclaredRestore(backup);
        stopServers();
        cluster.getMetadata().restoreContents(Map.of());
        cluster.getCoordinators().forEach(Host::startProcess);
        laterHosts.forEach(Host::startProcess);
        runForSeconds(20);

        assertShardIsStopped();
    }

    @Test
    void declaredRestoreRefusesLostTokensAndReusesNoKeyVersion() {
        assertRestoreSkipsLostWrite(backup);
    }

    @Test
    void declaredRestoreIgnoresTheStoreOfADrainedLaterGroup() {
        List<StorageHost> laterHosts = addGroup();
        moveShard(3);
        laterHosts.getLast().killProcess();
        cluster.runCommand(new AdminCommand.DrainGroup(3), AdminResult.Done.class);
        runForSeconds(3);
        copyFilesBackExcept(backup, List.of());
        declareRestore();
        laterHosts.forEach(Host::startProcess);
        runForSeconds(3);

        startServers();

        assertHostsChangeNothing(laterHosts);
    }

    @Test
    void absentDirectoryWithTheTermOfAFastClockIsRefusedAfterADeclaredRestore() {
        stopServers();
        cluster.getCoordinators().forEach(host -> host.setClockOffsetMillis(86_400_000));
        startServers();
        cluster.getCoordinators().forEach(host -> host.setClockOffsetMillis(0));
        StorageHost laterMember = cluster.getGroupHosts(0).getLast();
        copyFilesBackExcept(backup, List.of(laterMember));
        declareRestore(listHostsExcept(laterMember));
        listHostsExcept(laterMember).forEach(Host::startProcess);
        runForSeconds(3);
        cluster.runCommand(
                new AdminCommand.RecoverGroup(0, List.of(laterMember.getNodeId()), List.of()), AdminResult.Done.class);

        assertHostsChangeNothing(List.of(laterMember));

        assertThat(cluster.fetchStatus().groups().getFirst().problem()).contains("has a data directory of clusterId=");
    }

    @Test
    void repeatedRestoresOfARecoveredClusterReuseNoKeyVersion() {
        runDeclaredRestore(backup);
        Backup recoveredBackup = takeBackup();
        runDeclaredRestore(recoveredBackup);

        assertRestoreSkipsLostWrite(recoveredBackup);
    }

    @ParameterizedTest
    @ValueSource(
            classes = {
                MoveInPrepare.class,
                MoveInBegin.class,
                Handoff.class,
                HandoffNotice.class,
                Activate.class,
                MoveOutEnd.class
            })
    void declaredRestoreKeepsTheValuesAndKeyVersionsOfABackupFromDuringAMove(Class<?> moveStep) {
        String token = writeValue("kept");
        String version = fetchVersion();
        boolean[] isReached = {false};
        cluster.getNetwork().addObserver(envelope -> isReached[0] = isReached[0] || envelope.hasContent(moveStep));
        cluster.getAdmin().sendCommand(new AdminCommand.MoveShard(0, 1), Durations.SECOND, _ -> {});
        assertThat(context.scheduler().runUntil(() -> isReached[0], SimulatedCluster.LIVENESS_TIMEOUT_NANOS))
                .isTrue();

        runDeclaredRestore(takeBackup());

        assertThat(fetchReply("SESSION", token, "GET", KEY).toString()).contains("BADTOKEN");
        assertThat(runCommand("GET", KEY)).isEqualTo("kept");
        assertThat(fetchVersion()).isEqualTo(version);
        moveShard(2);
    }

    private void assertRestoreSkipsLostWrite(Backup restored) {
        String lostToken = writeValue("lost");
        String lostVersion = fetchVersion();

        runDeclaredRestore(restored);

        assertThat(runCommand("GET", KEY)).isEqualTo("saved");
        for (int index = 0; index < 5; index++) {
            writeValue("new");
            assertThat(fetchVersion()).isNotEqualTo(lostVersion);
            assertThat(fetchReply("SESSION", lostToken, "GET", KEY).toString()).contains("BADTOKEN");
        }
    }

    private void assertDeclaredRestoreRefusesLaterDirectory(Backup restored, String expectedValue) {
        startServers();
        writeValue("later");
        StorageHost laterMember = cluster.getGroupHosts(0).getLast();
        copyFilesBackExcept(restored, List.of(laterMember));
        declareRestore(listHostsExcept(laterMember));
        cluster.listStorageHosts().forEach(Host::startProcess);
        runForSeconds(10);

        assertThat(laterMember.getStatus().hasJoined()).isFalse();
        laterMember.replaceImage(new DiskImage());
        startServers();
        assertThat(runCommand("GET", KEY)).isEqualTo(expectedValue);
    }

    private void assertRefused(AdminCommand command, String expectedReason) {
        assertThat(cluster.runCommand(command, AdminResult.Failed.class).reason())
                .contains(expectedReason);
    }
}
