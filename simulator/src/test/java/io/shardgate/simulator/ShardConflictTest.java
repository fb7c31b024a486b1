package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.ClusterStatus.ShardStatus;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.MapMessage.OutageNotice;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Host;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Directories that are copied back without a restore can leave a shard with two owners. */
class ShardConflictTest extends AbandonedHistoryFixture {
    ShardConflictTest() {
        super(FormatLevels.MAX_SUPPORTED);
    }

    /** Group 1 receives the shard after the backup, keeps some of its directories, and starts last. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void laterDirectoriesOfAListedGroupStopOnlyTheShardThatTheyClaim(int laterMemberCount) {
        moveShard(1);
        copyFilesBackExcept(backup, cluster.getGroupHosts(1).subList(0, laterMemberCount));
        cluster.getCoordinators().forEach(Host::startProcess);
        cluster.getGroupHosts(0).forEach(Host::startProcess);
        runForSeconds(10);
        writeValue("new");

        // A later member list makes the other members exit once.
        for (int index = 0; index < 2; index++) {
            cluster.listStorageHosts().forEach(Host::startProcess);
            runForSeconds(10);
        }

        assertConflict();
        assertThat(cluster.fetchStatus().shards().getFirst().groupId()).isZero();
        assertThat(fetchReply("GET", KEY).getText()).startsWith("CLUSTERDOWN");
        assertThat(runCommand("SET", KEY_OF_SHARD_1, "1")).isEqualTo("OK");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void rebuiltCoordinatorsStopTheShardOrRefuseTheLaterGroup(int lastGroupId) {
        List<StorageHost> laterHosts = createSecondOwner();
        List<StorageHost> lastHosts = lastGroupId == 0 ? cluster.getGroupHosts(0) : laterHosts;
        rebuildCoordinatorsWithout(lastHosts);
        lastHosts.forEach(Host::startProcess);
        runForSeconds(10);

        if (lastGroupId == 0) {
            assertConflict();
        } else {
            assertThat(runCommand("GET", KEY)).isEqualTo("new");
        }
    }

    @Test
    void shardStaysStoppedAfterAnElectionUntilARebuildWithoutTheLaterGroup() {
        List<StorageHost> laterHosts = createSecondOwner();
        rebuildCoordinatorsWithout(List.of());
        assertConflict();

        laterHosts.forEach(Host::killProcess);
        cluster.getCoordinators().forEach(Host::killProcess);
        cluster.getCoordinators().forEach(Host::startProcess);
        runForSeconds(10);
        assertShardIsStopped();

        rebuildCoordinatorsWithout(laterHosts);
        assertThat(runCommand("GET", KEY)).isEqualTo("new");
    }

    /** The routers' refusal is only an optimization, so the members must stop the shard themselves. */
    @Test
    void membersKeepTheShardStoppedThroughAnElectionWithoutOutageNotices() {
        cluster.getNetwork().dropMessages(Scenario.hasType(OutageNotice.class));
        List<StorageHost> laterHosts = createSecondOwner();
        rebuildCoordinatorsWithout(List.of());
        assertConflict();

        // Only the group in the shard map reports to the next coordinator.
        boolean isMappedToLaterGroup = cluster.fetchStatus().shards().getFirst().groupId() != 0;
        (isMappedToLaterGroup ? cluster.getGroupHosts(0) : laterHosts).forEach(Host::killProcess);
        cluster.getCoordinators().forEach(Host::killProcess);
        cluster.getCoordinators().forEach(Host::startProcess);
        runForSeconds(10);

        assertShardIsStopped();
    }

    @Test
    void recoveryOfAnotherGroupDecidesNoConflict() {
        createSecondOwner();
        rebuildCoordinatorsWithout(List.of());

        recoverFromFirstMember(1);

        assertConflict();
    }

    @Test
    void formerOwnerOfAnAbandonedShardCausesNoConflict() {
        rebuildCoordinatorsWithout(cluster.getGroupHosts(0));
        cluster.runCommand(new AdminCommand.RecoverGroup(2, List.of(), List.of(0)), AdminResult.Done.class);
        runForSeconds(6);
        writeValue("new");

        rebuildCoordinatorsWithout(List.of());

        assertThat(cluster.fetchStatus().shards()).map(ShardStatus::groupId).containsExactly(2, 1, 2);
        assertThat(runCommand("GET", KEY)).isEqualTo("new");
    }

    /** Returns the stopped members of the second owner. */
    private List<StorageHost> createSecondOwner() {
        List<StorageHost> laterHosts = addGroup();
        moveShard(3);
        runUndeclaredRestore();
        writeValue("new");
        return laterHosts;
    }

    private void assertConflict() {
        assertThat(cluster.fetchStatus().problems()).anyMatch(problem -> problem.startsWith("shard 0 is stopped"));
        assertShardIsStopped();
    }
}
