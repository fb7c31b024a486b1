package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.backup.ChainReader;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.BackupStatus;
import io.shardgate.core.message.BackupMessage.CheckpointContent;
import io.shardgate.core.message.BackupMessage.UploadRequest;
import io.shardgate.simulator.archive.SimulatedArchive;
import io.shardgate.simulator.check.RestorePointChecker;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.ArchiveReplay;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.storage.runtime.ScrubSettings;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No scrub is due, so only the backup compares the stores. */
class ConfirmedCheckpointTest {
    private final Scenario scenario = DamageScenario.createScenario(1, 1, new ScrubSettings(3_600_000, 1_000_000));
    private final SimulatedCluster cluster = scenario.cluster;
    private final RestorePointChecker checker = new RestorePointChecker(cluster, scenario.checkers.shards());

    @BeforeEach
    void writeRows() {
        new DamageScenario(scenario).submitDeposits(5);
        scenario.runForMillis(2_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void noPointHasTheRowsOfAnAlteredStore(int memberIndex) throws IOException {
        alterStore(cluster.getGroupHosts(0).get(memberIndex));

        startBackup();
        scenario.runUntil(() -> checker.getConsistentPointCount() > 0);

        ClusterArchive archive =
                new ClusterArchive(cluster.getArchive(), cluster.fetchStatus().clusterId());
        assertThat(archive.readPoint(archive.listPoints().getLast()).shards())
                .singleElement()
                .satisfies(chain -> assertThat(ArchiveReplay.hasAlteredCheckpoint(new ChainReader(archive, chain)))
                        .isFalse());
    }

    @Test
    void differingCheckpointsStartAScrub() {
        StorageHost follower = scenario.getAsyncFollower(0);
        alterStore(follower);

        startBackup();

        scenario.runUntil(() -> !follower.getImage().listQuarantines().isEmpty());
    }

    @Test
    void checkpointWaitsForTheThirdMemberIfTheOtherTwoDiffer() {
        StorageHost absentMember = scenario.getAsyncFollower(0);
        alterStore(scenario.getSyncFollower(0));
        absentMember.killProcess();

        startBackup();
        scenario.runForMillis(20_000);

        assertThat(checker.getConsistentPointCount()).isZero();
        assertThat(fetchBackup().problem()).contains("shardId=0", "different rows");
        absentMember.startProcess();
        scenario.runUntil(() -> checker.getConsistentPointCount() > 1);
    }

    @Test
    void twoMembersAtDifferentSequencesConfirmACheckpointUnderLoad() {
        scenario.getAsyncFollower(0).killProcess();
        scenario.runForMillis(5_000);
        StorageHost primary = scenario.getPrimary(0);
        startBackup();

        // A write follows the primary's request, and precedes the follower's.
        Predicate<Envelope> isCheckpointRequest = envelope ->
                envelope.message() instanceof UploadRequest request && request.content() instanceof CheckpointContent;
        Fault delay = scenario.network.holdMessages(
                isCheckpointRequest.and(Scenario.hasReceiver(primary).negate()));
        List<Envelope> requests = scenario.recordMessages(isCheckpointRequest.and(Scenario.hasReceiver(primary)));
        scenario.awaitFirst(requests);
        scenario.runForMillis(100);
        scenario.submitDeposit();
        scenario.runForMillis(200);
        delay.endFault();
        scenario.runUntil(() -> checker.getConsistentPointCount() > 0);

        assertThat(requests)
                .map(envelope -> ((UploadRequest) envelope.message()).uploadId())
                .containsOnly(((UploadRequest) requests.getFirst().message()).uploadId());
    }

    private static void alterStore(StorageHost member) {
        member.alterStore(DamageScenario.findStoreId(member, 0), 0);
    }

    private void startBackup() {
        cluster.runCommand(
                new AdminCommand.StartBackup(SimulatedArchive.URL, 1_000, 3_600_000, 1_000_000),
                AdminResult.Done.class);
    }

    private BackupStatus fetchBackup() {
        return cluster.runCommand(new AdminCommand.GetBackup(), AdminResult.Backup.class)
                .backup();
    }
}
