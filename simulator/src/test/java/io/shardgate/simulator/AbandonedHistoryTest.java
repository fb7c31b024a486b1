package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.testing.ExpectedFailure;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Adds the cases that need restart skips. */
class AbandonedHistoryTest extends AbandonedHistoryCases {
    AbandonedHistoryTest() {
        super(FormatLevels.MAX_SUPPORTED);
    }

    /** The two directories agree, as they would if only the coordinators were outdated. */
    @Test
    void twoLaterDirectoriesOfAGroupUndoNoWriteAfterAnUndeclaredRestore() {
        assertUnrestoredMembersChangeNothing(cluster.getGroupHosts(1).subList(1, 3));
    }

    @Test
    void emptyLaterGroupReceivesTheShardOfItsUndoneMoves() {
        startDrainedLaterGroup();

        cluster.getAdmin().sendCommand(new AdminCommand.MoveShard(0, 3), Durations.SECOND, _ -> {});
        runForSeconds(20);

        assertThat(runCommand("GET", KEY)).isEqualTo("new");
        assertThat(cluster.fetchStatus().shards().getFirst().groupId())
                .as("the owner after the move")
                .isEqualTo(3);
    }

    /** The restored files equal those of a cluster that was only stopped. */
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
    void laterGroupIsRefusedAfterAnUndeclaredRestoreAndARebuildOfTheCoordinators() {
        addGroup();
        moveShard(3);
        runUndeclaredRestore();

        assertRebuildKeepsNewWrite();
    }

    /** The two owners' ranges equal those after one restore of the earlier backup, with their roles exchanged. */
    @Test
    void rebuiltCoordinatorsChooseTheOwnerOfTheLastOfTwoRestores() {
        assertRebuildAfterTwoRestoresKeepsNewWrite();
    }

    private void assertRebuildAfterTwoRestoresKeepsNewWrite() {
        Backup laterBackup = takeBackup();
        runUndeclaredRestore();
        addGroup();
        moveShard(3);
        stopServers();
        restoreFiles(laterBackup);
        startServers();

        assertRebuildKeepsNewWrite();
    }

    @Test
    @ExpectedFailure("the value while the restored owner is absent")
    void laterGroupWithEveryShardOfAnAbsentGroupServesNothing() {
        rebuildWithoutDrainedOwner();

        assertThat(runCommand("GET", KEY))
                .as("the value while the restored owner is absent")
                .isNotEqualTo("undone");
    }

    /** Group 0 keeps shard 2, so a later group that had restarted would wait for its report. */
    @Test
    @ExpectedFailure("the value before the restored owner reports")
    void laterGroupThatKeepsRunningThroughARebuildServesNothing() {
        cluster.runCommand(new AdminCommand.MoveShard(2, 0), AdminResult.Move.class);
        cluster.waitUntilHealthy();
        writeValue("saved");
        Backup laterBackup = takeBackup();
        startServers();
        List<StorageHost> laterHosts = addGroup();
        moveShard(3);
        writeValue("undone");
        List<Host> restoredHosts = cluster.getHosts().stream()
                .filter(host -> !laterHosts.contains(host))
                .toList();
        restoredHosts.forEach(Host::killProcess);
        restoreFiles(laterBackup);
        restoredHosts.forEach(Host::startProcess);
        runForSeconds(10);
        writeValue("new");
        assertThat(runCommand("GET", KEY)).isEqualTo("new");

        restoredHosts.forEach(Host::killProcess);
        cluster.getMetadata().restoreContents(Map.of());
        restoredHosts.stream()
                .filter(host -> !cluster.getGroupHosts(0).contains(host))
                .forEach(Host::startProcess);
        runForSeconds(20);

        assertThat(runCommand("GET", KEY))
                .as("the value before the restored owner reports")
                .isNotEqualTo("undone");
    }

    /** Groups that keep running through a rebuild report in any order. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void secondRebuildKeepsTheOwnerOfTheLastOfTwoRestores(int delayedGroupId) {
        assertRebuildAfterTwoRestoresKeepsNewWrite();
        cluster.getCoordinators().forEach(Host::killProcess);
        cluster.getMetadata().restoreContents(Map.of());
        Fault reportLoss = cluster.getNetwork()
                .dropMessages(envelope -> envelope.message() instanceof Heartbeat heartbeat
                        && heartbeat.groupId() == delayedGroupId
                        && heartbeat.isServing());
        cluster.getCoordinators().forEach(Host::startProcess);
        runForSeconds(10);

        reportLoss.endFault();
        runForSeconds(10);

        assertThat(runCommand("GET", KEY)).isEqualTo("new");
    }

    @Test
    void restoredOwnerThatNeedsARecoveryKeepsItsShardAfterARebuild() {
        addGroup();
        moveShard(3);
        runUndeclaredRestore();
        writeValue("new");
        runForSeconds(1);
        rebuildCoordinatorsWithout(cluster.getGroupHosts(0).subList(1, 3));

        recoverFromFirstMember(0);

        assertThat(runCommand("GET", KEY)).isEqualTo("new");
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laterGroupStaysRefusedAfterAMoveCommandOrAnElection(boolean isMoveRequested) {
        addGroup();
        moveShard(3);
        runUndeclaredRestore();
        rebuildCoordinatorsWithout(List.of());

        if (isMoveRequested) {
            cluster.getAdmin().sendCommand(new AdminCommand.MoveShard(1, 3), 5 * Durations.SECOND, _ -> {});
        } else {
            cluster.getCoordinators().forEach(Host::killProcess);
            cluster.getGroupHosts(0).forEach(Host::killProcess);
            cluster.getCoordinators().forEach(Host::startProcess);
        }
        runForSeconds(10);

        assertThat(cluster.fetchStatus().shards().getFirst().groupId()).isZero();
    }

    @Test
    void restoredOwnerKeepsItsShardAlthoughItsClockIsBehind() {
        moveShard(1);
        List<StorageHost> laterMembers = cluster.getGroupHosts(1);
        restoreFilesExcept(backup, laterMembers);
        cluster.getCoordinators().forEach(host -> host.setClockOffsetMillis(-300_000));
        cluster.getCoordinators().forEach(Host::startProcess);
        List.of(0, 2).forEach(groupId -> cluster.getGroupHosts(groupId).forEach(Host::startProcess));
        runForSeconds(10);

        assertHostsChangeNothing(laterMembers);
    }
}
