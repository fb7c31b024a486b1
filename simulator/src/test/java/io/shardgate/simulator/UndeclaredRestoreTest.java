package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.ClusterStatus.GroupStatus;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Host;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Directories are copied back without a restore, and no host remembers their later state. Directories from after the backup then start. */
@ParameterizedClass
@ValueSource(ints = {2, FormatLevels.MAX_SUPPORTED})
class UndeclaredRestoreTest extends AbandonedHistoryFixture {
    private static final List<String> KEYS =
            IntStream.range(0, 100).mapToObj(index -> "key" + index).toList();

    UndeclaredRestoreTest(int formatLevel) {
        super(formatLevel);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void memberThatJoinedAfterTheBackupIsRefused(boolean startsFirst) {
        StorageHost laterMember = replaceMember(2);
        stopServers();
        copyFilesBack(backup);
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
        copyFilesBack(backup);
        cluster.getCoordinators().forEach(Host::startProcess);
        laterMembers.forEach(Host::startProcess);
        runForSeconds(5);
        startServers();

        assertHostsChangeNothing(laterMembers);
        assertThat(laterMembers).noneMatch(host -> host.getStatus().hasJoined());
    }

    @Test
    void groupThatWasAddedAfterTheBackupIsRefused() {
        List<StorageHost> laterHosts = addGroup();
        moveShard(3);
        runUndeclaredRestore();

        assertHostsChangeNothing(laterHosts);
        assertThat(cluster.fetchStatus().groups()).hasSize(3);
    }

    /** The later hosts have the longest logs, with values of every key that the restore has undone. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laterHostsUndoNoWriteOnAnyShard(boolean isGroup) {
        setKeys("saved");
        Backup keyBackup = takeBackup();
        startServers();
        List<StorageHost> laterHosts = isGroup ? addGroup() : List.of(replaceMember(2));
        if (isGroup) {
            moveShard(3);
        }
        setKeys("undone");
        setKeys("undone again");
        stopServers();
        copyFilesBack(keyBackup);
        startServers();
        assertThat(KEYS).allMatch(key -> runCommand("GET", key).equals("saved"));
        setKeys("new");

        laterHosts.forEach(Host::startProcess);
        runForSeconds(10);

        assertThat(cluster.listStorageHosts()).allMatch(Host::isRunning);
        assertThat(cluster.fetchStatus().groups()).allMatch(GroupStatus::isHealthy);
        assertThat(KEYS).allMatch(key -> runCommand("GET", key).equals("new"));
    }

    private void setKeys(String value) {
        assertThat(KEYS).allMatch(key -> runCommand("SET", key, value).equals("OK"));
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

    @Test
    void undeclaredRestoreIgnoresTheStoreOfADrainedLaterGroup() {
        List<StorageHost> laterHosts = addGroup();
        moveShard(3);
        laterHosts.getLast().killProcess();
        cluster.runCommand(new AdminCommand.DrainGroup(3), AdminResult.Done.class);
        runForSeconds(3);
        copyFilesBackExcept(backup, List.of());
        cluster.getCoordinators().forEach(Host::startProcess);
        laterHosts.forEach(Host::startProcess);
        runForSeconds(3);

        startServers();

        assertHostsChangeNothing(laterHosts);
    }

    @Test
    void undeclaredRestoreReusesNoKeyVersion() {
        String lostVersion = fetchVersion();
        runUndeclaredRestore();

        writeValue("new");

        assertThat(fetchVersion())
                .as("the key version after an undeclared restore")
                .isNotEqualTo(lostVersion);
    }

    @Test
    void rebuildDoesNotWaitForADrainedGroupWhoseThirdMemberMissedTheDrain() {
        addGroup();
        cluster.getGroupHosts(0).getLast().killProcess();
        cluster.runCommand(new AdminCommand.MoveShard(0, 3), AdminResult.Move.class);
        runForSeconds(15);

        rebuildCoordinatorsWithout(List.of());

        assertThat(cluster.fetchStatus().shards().getFirst().groupId()).isEqualTo(3);
    }

    /** Without a restore, the absent source is the only group that can confirm the move. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void addedGroupGetsItsShardOnceTheAbsentSourceStartsOrIsAbandoned(boolean isAbandoned) {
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

    /** Its later member list makes the other members exit once. */
    @Test
    void laterDirectoryOfAListedMemberUndoesNoWrite() {
        StorageHost member = cluster.getGroupHosts(0).getLast();
        stopServers();
        DiskImage laterImage = member.getImage().createCopy();
        runUndeclaredRestore();
        member.replaceImage(laterImage);
        runForSeconds(3);
        writeValue("new");

        for (int index = 0; index < 3; index++) {
            cluster.listStorageHosts().forEach(Host::startProcess);
            runForSeconds(10);
        }

        assertThat(runCommand("GET", KEY)).isEqualTo("new");
    }
}
