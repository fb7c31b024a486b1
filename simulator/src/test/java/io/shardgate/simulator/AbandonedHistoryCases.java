package io.shardgate.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.ClusterStatus.ShardStatus;
import io.shardgate.core.message.MoveMessage.HandoffNotice;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.storage.log.ControlEntry.Activate;
import io.shardgate.storage.log.ControlEntry.Handoff;
import io.shardgate.storage.log.ControlEntry.MoveInBegin;
import io.shardgate.storage.log.ControlEntry.MoveInPrepare;
import io.shardgate.storage.log.ControlEntry.MoveOutEnd;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The directories, tokens and key versions from between a backup and its restore have no effect on the restored cluster. */
abstract class AbandonedHistoryCases extends BackupFixture {
    private int writeCount;

    AbandonedHistoryCases(int formatLevel) {
        super(ClusterSettings.createDefault(3, 1, 3), formatLevel);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void memberThatJoinedAfterTheBackupIsRefused(boolean startsFirst) {
        StorageHost laterMember = replaceMember(2);
        stopServers();
        restoreFiles(backup);
        if (startsFirst) {
            cluster.getCoordinators().forEach(Host::startProcess);
            laterMember.startProcess();
            runForSeconds(5);
        }
        startServers();

        assertHostsChangeNothing(List.of(laterMember));
        assertThat(laterMember.getStatus().hasJoined()).isFalse();
    }

    @Test
    void twoLaterMembersThatConfirmEachOtherAreRefused() {
        List<StorageHost> laterMembers = List.of(replaceMember(1), replaceMember(2));
        stopServers();
        restoreFiles(backup);
        cluster.getCoordinators().forEach(Host::startProcess);
        laterMembers.forEach(Host::startProcess);
        runForSeconds(5);
        startServers();

        assertHostsChangeNothing(laterMembers);
        assertThat(laterMembers).noneMatch(host -> host.getStatus().hasJoined());
    }

    @Test
    void laterDirectoryOfAListedMemberIsRefused() {
        StorageHost member = cluster.getGroupHosts(0).getLast();
        stopServers();
        DiskImage laterImage = member.getImage().createCopy();
        restoreFiles(backup);
        startServers();
        member.replaceImage(laterImage);
        runForSeconds(3);

        assertHostsChangeNothing(List.of(member));
        assertThat(cluster.fetchStatus().groups().getFirst().problem()).contains("written after a restored backup");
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

    @Test
    void laterDirectoryThatStartsBeforeItsGroupUndoesNoWriteOfAnotherGroup() {
        List<StorageHost> members = cluster.getGroupHosts(1);
        StorageHost laterMember = members.getLast();

        assertUnrestoredMembersChangeNothing(List.of(laterMember));

        laterMember.replaceImage(
                requireNonNull(backup.imagesByHost().get(laterMember)).createCopy());
        laterMember.startProcess();
        cluster.waitUntilHealthy();
        assertThat(runCommand("GET", KEY)).isEqualTo("new");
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

        assertThat(runCommand("GET", KEY))
                .as("the value while only the later group runs")
                .isNotEqualTo("undone");
    }

    /** The restored owner starts last, and has not written to the shard since the restore. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laterGroupTakesNoWriteFromRebuiltCoordinators(boolean hasCoordinatorFailover) {
        cluster.runCommand(new AdminCommand.MoveShard(2, 0), AdminResult.Move.class);
        cluster.waitUntilHealthy();
        writeValue("saved");
        Backup laterBackup = takeBackup();
        startServers();
        addGroup();
        moveShard(3);
        writeValue("undone");
        stopServers();
        restoreFiles(laterBackup);
        startServers();
        assertThat(runCommand("GET", KEY)).isEqualTo("saved");
        rebuildCoordinatorsWithout(cluster.getGroupHosts(0));
        if (hasCoordinatorFailover) {
            cluster.getCoordinators().forEach(Host::killProcess);
            cluster.getCoordinators().forEach(Host::startProcess);
            runForSeconds(15);
        }

        assertThat(runCommand("SET", "{" + KEY + "}other", "lost")).isNotEqualTo("OK");
        assertThat(cluster.fetchStatus().problems()).anyMatch(problem -> problem.contains("until the groups [0]"));

        cluster.getGroupHosts(0).forEach(Host::startProcess);
        runForSeconds(10);
        assertThat(runCommand("GET", KEY)).isEqualTo("saved");
    }

    @Test
    void restoredOwnerThatStartsLastTakesItsOnlyShardBack() {
        rebuildWithoutDrainedOwner();

        cluster.getGroupHosts(0).forEach(Host::startProcess);
        runForSeconds(10);

        assertThat(runCommand("GET", KEY)).isEqualTo("new");
    }

    /** The later group claims every shard of the absent group 0, as it would if that group had been drained and removed. */
    final void rebuildWithoutDrainedOwner() {
        addGroup();
        List.of(1, 2, 3).forEach(this::moveShard);
        runDeclaredRestore(backup);
        writeValue("new");
        rebuildCoordinatorsWithout(cluster.getGroupHosts(0));
    }

    @Test
    void recoveryOfAnotherGroupGivesNoShardToALaterGroupAfterARebuild() {
        addGroup();
        moveShard(3);
        runUndeclaredRestore();
        rebuildCoordinatorsWithout(List.of());

        recoverFromFirstMember(1);

        assertThat(cluster.fetchStatus().shards().getFirst().groupId()).isZero();
        assertThat(cluster.fetchStatus().problems()).anyMatch(problem -> problem.contains("remove it"));
        cluster.runCommand(new AdminCommand.RemoveGroup(3), AdminResult.Done.class);
        assertThat(runCommand("GET", KEY)).isEqualTo("saved");
    }

    /** Without a restore, the absent source is the only group that can confirm the move. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void addedGroupGetsItsShardOnceTheAbsentSourceStartsOrIsAbandoned(boolean isAbandoned) {
        assertAddedGroupGetsItsShard(isAbandoned);
    }

    private void assertAddedGroupGetsItsShard(boolean isAbandoned) {
        cluster.runCommand(new AdminCommand.MoveShard(2, 0), AdminResult.Move.class);
        addGroup();
        moveShard(3);
        writeValue("new");
        rebuildCoordinatorsWithout(cluster.getGroupHosts(0));
        assertThat(cluster.fetchStatus().problems())
                .anyMatch(problem -> problem.startsWith("no known group owns the shards [2]"));

        if (isAbandoned) {
            cluster.runCommand(new AdminCommand.RecoverGroup(2, List.of(), List.of(2)), AdminResult.Done.class);
        } else {
            cluster.getGroupHosts(0).forEach(Host::startProcess);
        }
        runForSeconds(10);

        assertThat(cluster.fetchStatus().shards().getFirst().groupId()).isEqualTo(3);
        assertThat(runCommand("GET", KEY)).isEqualTo("new");
    }

    @Test
    void rebuildKeepsTheOwnerOfAnAbandonedShardAlthoughItsFormerGroupReturns() {
        assertAddedGroupGetsItsShard(true);

        rebuildCoordinatorsWithout(List.of());

        assertThat(cluster.fetchStatus().shards()).map(ShardStatus::groupId).containsExactly(3, 1, 2);
    }

    @Test
    void forcedRecoveryTakesNoCopyFromALaterMember() {
        StorageHost laterMember = replaceMember(2);
        runUndeclaredRestore();
        assertHostsChangeNothing(List.of(laterMember));

        for (StorageHost host : cluster.getGroupHosts(0).subList(0, 3)) {
            host.replaceImage(new DiskImage());
            host.startProcess();
        }
        runForSeconds(3);

        assertThat(cluster.runCommand(new AdminCommand.RecoverGroup(0), AdminResult.Failed.class)
                        .reason())
                .endsWith("--abandon-shard 0");
    }

    @Test
    void groupThatWasAddedAfterTheBackupIsRefused() {
        List<StorageHost> laterHosts = addGroup();
        moveShard(3);
        runUndeclaredRestore();

        assertHostsChangeNothing(laterHosts);
        assertThat(cluster.fetchStatus().groups()).hasSize(3);
    }

    @Test
    void emptyLaterGroupDoesNotRepeatTheUndoneMoves() {
        startDrainedLaterGroup();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void forcedRecoveryDoesNotRepeatTheUndoneMovesOfAnEmptyLaterGroup(int recoveredGroupId) {
        startDrainedLaterGroup();
        cluster.getGroupHosts(recoveredGroupId).getFirst().killProcess();
        cluster.getGroupHosts(recoveredGroupId).getFirst().startProcess();
        for (StorageHost host : cluster.getGroupHosts(recoveredGroupId).subList(1, 3)) {
            host.replaceImage(new DiskImage());
            host.startProcess();
        }
        runForSeconds(6);

        cluster.runCommand(new AdminCommand.RecoverGroup(recoveredGroupId), AdminResult.Done.class);

        cluster.waitUntilHealthy();
        assertThat(cluster.fetchStatus().shards().getFirst().groupId()).isZero();
        assertThat(runCommand("GET", KEY)).isEqualTo("new");
    }

    @Test
    void forcedRecoveryReplaysNoUndoneWriteOfAnEmptyLaterGroup() {
        runUndeclaredRestore();
        List<StorageHost> laterHosts = addGroup();
        moveShard(3);
        writeValue("undone");
        moveShard(1);
        runForSeconds(3);
        runUndeclaredRestore();
        laterHosts.forEach(Host::startProcess);
        runForSeconds(10);

        recoverFromFirstMember(0);

        assertThat(runCommand("GET", KEY)).isEqualTo("saved");
    }

    final void startDrainedLaterGroup() {
        List<StorageHost> laterHosts = addGroup();
        moveShard(3);
        moveShard(1);
        runForSeconds(3);
        runUndeclaredRestore();

        assertHostsChangeNothing(laterHosts);
    }

    @Test
    void declaredRestoreOutranksLaterDirectoriesWhenTheCoordinatorsAreRebuilt() {
        replaceMember(2);
        addGroup();
        List.of(1, 2, 3).forEach(this::moveShard);
        runDeclaredRestore(backup);

        assertRebuildKeepsNewWrite();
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
        restoreFilesExcept(backup, List.of());
        declareRestore();
        laterHosts.forEach(Host::startProcess);
        runForSeconds(3);

        startServers();

        assertHostsChangeNothing(laterHosts);
    }

    @Test
    void undeclaredRestoreIgnoresTheStoreOfADrainedLaterGroup() {
        List<StorageHost> laterHosts = addGroup();
        moveShard(3);
        laterHosts.getLast().killProcess();
        cluster.runCommand(new AdminCommand.DrainGroup(3), AdminResult.Done.class);
        runForSeconds(3);
        restoreFilesExcept(backup, List.of());
        cluster.getCoordinators().forEach(Host::startProcess);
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
        restoreFilesExcept(backup, List.of(laterMember));
        declareRestore();
        cluster.listStorageHosts().stream()
                .filter(host -> !host.equals(laterMember))
                .forEach(Host::startProcess);
        runForSeconds(3);
        cluster.runCommand(
                new AdminCommand.RecoverGroup(0, List.of(laterMember.getNodeId()), List.of()), AdminResult.Done.class);

        assertHostsChangeNothing(List.of(laterMember));

        assertThat(cluster.fetchStatus().groups().getFirst().problem()).contains("written after a restored backup");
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
    void declaredRestoreKeepsTheTokensAndKeyVersionsOfABackupFromDuringAMove(Class<?> moveStep) {
        String token = writeValue("kept");
        String version = fetchVersion();
        boolean[] isReached = {false};
        cluster.getNetwork().addObserver(envelope -> isReached[0] = isReached[0] || envelope.hasContent(moveStep));
        cluster.getAdmin().sendCommand(new AdminCommand.MoveShard(0, 1), Durations.SECOND, _ -> {});
        assertThat(context.scheduler().runUntil(() -> isReached[0], SimulatedCluster.LIVENESS_TIMEOUT_NANOS))
                .isTrue();

        runDeclaredRestore(takeBackup());

        assertThat(fetchReply("SESSION", token, "GET", KEY).getElement(1).getText())
                .isEqualTo("kept");
        assertThat(fetchVersion()).isEqualTo(version);
        moveShard(2);
    }

    @Test
    void restoreCannotBeDeclaredWhileAMemberRuns() {
        assertThat(cluster.runCommand(new AdminCommand.RestoreCluster(), AdminResult.Failed.class)
                        .reason())
                .contains("before any member starts");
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
        restoreFilesExcept(restored, List.of(laterMember));
        declareRestore();
        cluster.listStorageHosts().forEach(Host::startProcess);
        runForSeconds(10);

        assertThat(laterMember.getStatus().hasJoined()).isFalse();
        laterMember.replaceImage(new DiskImage());
        startServers();
        assertThat(runCommand("GET", KEY)).isEqualTo(expectedValue);
    }

    /** {@code laterMembers} belong to group 1, which receives shard 0 after the backup and starts last. */
    final void assertUnrestoredMembersChangeNothing(List<StorageHost> laterMembers) {
        moveShard(1);
        restoreFilesExcept(backup, laterMembers);
        cluster.getCoordinators().forEach(Host::startProcess);
        cluster.getGroupHosts(0).forEach(Host::startProcess);
        runForSeconds(10);
        assertThat(runCommand("SET", KEY, "new")).isEqualTo("OK");

        laterMembers.forEach(Host::startProcess);
        runForSeconds(3);
        cluster.listStorageHosts().forEach(Host::startProcess);

        for (int readCount = 0; readCount < 150; readCount++) {
            context.scheduler().runFor(Durations.SECOND / 10);
            assertThat(runCommand("GET", KEY))
                    .as("the value after the later directories start")
                    .isEqualTo("new");
        }
    }

    final void restoreFilesExcept(Backup restored, List<StorageHost> omittedHosts) {
        stopServers();
        Map<StorageHost, DiskImage> imagesByHost = new LinkedHashMap<>(restored.imagesByHost());
        omittedHosts.forEach(imagesByHost::remove);
        restoreFiles(new Backup(imagesByHost, restored.metadata()));
    }

    final void assertHostsChangeNothing(List<StorageHost> laterHosts) {
        assertThat(runCommand("GET", KEY)).isEqualTo("saved");
        assertThat(runCommand("SET", KEY, "new")).isEqualTo("OK");

        laterHosts.forEach(Host::startProcess);
        runForSeconds(10);

        assertThat(cluster.listStorageHosts()).allMatch(Host::isRunning);
        assertThat(cluster.fetchStatus().shards().getFirst().groupId()).isZero();
        assertThat(runCommand("GET", KEY)).isEqualTo("new");
    }

    /** Restarts every host, including those from after the backup, with empty coordinators. */
    final void assertRebuildKeepsNewWrite() {
        writeValue("new");
        stopServers();
        cluster.getMetadata().restoreContents(Map.of());
        cluster.getHosts().forEach(Host::startProcess);
        runForSeconds(10);

        assertThat(cluster.fetchStatus().shards().getFirst().groupId())
                .as("the owner after the rebuild")
                .isZero();
        assertThat(runCommand("GET", KEY)).isEqualTo("new");
    }

    /** Restarts every server except {@code absentHosts}, with empty coordinators. */
    final void rebuildCoordinatorsWithout(List<StorageHost> absentHosts) {
        stopServers();
        cluster.getMetadata().restoreContents(Map.of());
        cluster.getHosts().stream().filter(host -> !absentHosts.contains(host)).forEach(Host::startProcess);
        runForSeconds(20);
    }

    final void recoverFromFirstMember(int groupId) {
        List<StorageHost> members = cluster.getGroupHosts(groupId);
        members.getFirst().killProcess();
        members.subList(1, 3).forEach(host -> host.replaceImage(new DiskImage()));
        members.forEach(Host::startProcess);
        runForSeconds(6);
        cluster.runCommand(new AdminCommand.RecoverGroup(groupId), AdminResult.Done.class);
        runForSeconds(3);
    }

    final void runUndeclaredRestore() {
        stopServers();
        restoreFiles(backup);
        startServers();
    }

    private void runDeclaredRestore(Backup restored) {
        stopServers();
        restoreFiles(restored);
        declareRestore();
        startServers();
    }

    private StorageHost replaceMember(int hostIndex) {
        String formerId = cluster.getGroupHosts(0).get(hostIndex).getNodeId();
        StorageHost host = cluster.addStorageHost(0);
        host.startProcess();
        cluster.runCommand(new AdminCommand.ReplaceNode(formerId, host.getNodeId(), false), AdminResult.Done.class);
        return host;
    }

    final List<StorageHost> addGroup() {
        List<StorageHost> hosts =
                Stream.generate(() -> cluster.addStorageHost(2)).limit(3).toList();
        hosts.forEach(Host::startProcess);
        cluster.runCommand(
                new AdminCommand.AddGroup(hosts.stream().map(Host::getNodeId).toList(), false),
                AdminResult.GroupAdded.class);
        return hosts;
    }

    /** Returns the token of the write. */
    final String writeValue(String value) {
        return fetchReply("SESSION", "NEW", "REQID", "write-" + writeCount++, "SET", KEY, value)
                .getElement(0)
                .getText();
    }

    final String fetchVersion() {
        return fetchReply("KEYVERSION", KEY).toString();
    }
}
