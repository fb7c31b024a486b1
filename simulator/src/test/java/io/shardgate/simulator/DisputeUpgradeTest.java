package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasReceiver;
import static io.shardgate.simulator.Scenario.hasType;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.shardgate.core.message.RepairMessage.StoreReport;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.StateFileEditor;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.storage.runtime.ScrubSettings;
import io.shardgate.storage.state.GroupSnapshot;
import io.shardgate.storage.state.ScrubResult;
import io.shardgate.testing.ExpectedFailure;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Members start on a group state that commit 48bf49c7 has saved, which lacks the dispute of shard 0 or its disks. */
class DisputeUpgradeTest {
    private final Scenario scenario = DamageScenario.createScenario(2, 3, new ScrubSettings(2_000, 1_000));
    private final DamageScenario damage = new DamageScenario(scenario);
    private final List<StorageHost> members = scenario.cluster.getGroupHosts(0);

    @BeforeEach
    void depositGold() {
        damage.submitDeposits(30);
    }

    @Test
    void disputeSurvivesALostDiskAndTheRollbackOfAPeer() {
        StorageHost correctHost = damage.copyAlteredStore();
        damage.rebuildMember(correctHost);
        StorageHost primary = scenario.getPrimary(0);
        Fault reportLoss = scenario.network.dropMessages(hasType(StoreReport.class));
        damage.submitDeposits(2, 60);

        primary.killProcess();
        removeScrubResults(primary);
        primary.startProcess();
        reportLoss.endFault();
        scenario.runForMillis(30_000);

        damage.assertShardIsRefused();
    }

    @Test
    void disputeSurvivesTheRollbackOfAllMembers() {
        StorageHost correctHost = damage.copyAlteredStore();
        Fault reportLoss = scenario.network.dropMessages(hasType(StoreReport.class));
        damage.submitDeposits(2, 60);

        members.forEach(StorageHost::killProcess);
        members.forEach(DisputeUpgradeTest::removeScrubResults);
        members.forEach(StorageHost::startProcess);
        scenario.runUntil(() -> members.stream().allMatch(StorageHost::isVerified));

        damage.assertShardIsRefused();
        reportLoss.endFault();
        damage.rebuildPeersFrom(correctHost);
        assertThat(scenario.readGold(scenario.player)).isEqualTo(3_000);
    }

    @Test
    void upgradedFollowerLearnsTheDisputeWithoutAScrub() {
        damage.copyAlteredStore();
        StorageHost follower = scenario.getAsyncFollower(0);
        scenario.network.dropMessages(hasType(StoreReport.class).and(hasReceiver(scenario.getPrimary(0))));
        damage.submitDeposits(2, 60);

        follower.killProcess();
        removeScrubResults(follower);
        StateFileEditor.deleteStateFile(follower.getImage(), "lineage");
        follower.startProcess();
        scenario.runUntil(follower::isVerified);

        damage.assertShardIsRefused();
    }

    @Test
    void rebuildsCountBeforeTheFirstScrubAfterAnUpgrade() {
        StorageHost correctHost = damage.copyAlteredStore();
        Fault reportLoss = scenario.network.dropMessages(hasType(StoreReport.class));
        damage.submitDeposits(2, 60);

        members.forEach(StorageHost::killProcess);
        members.forEach(DisputeUpgradeTest::saveMismatchWithoutDisks);
        members.forEach(StorageHost::startProcess);
        Fault digestLoss = scenario.network.dropMessages(
                envelope -> envelope.message() instanceof StoreReport report && report.digest() != 0);
        reportLoss.endFault();
        scenario.runUntil(() -> members.stream().allMatch(StorageHost::isVerified));
        scenario.runForMillis(3_000);
        damage.assertShardIsRefused();

        digestLoss.endFault();
        damage.rebuildPeersFrom(correctHost);
        scenario.runForMillis(30_000);

        assertThat(damage.listProblems()).noneMatch(problem -> problem.contains("majority"));
        assertThat(scenario.readGold(scenario.player)).isEqualTo(3_000);
    }

    @Test
    void outdatedStateOfALaggingFollowerReopensNoDispute() {
        damage.rebuildPeersFrom(damage.copyAlteredStore());
        assertThat(scenario.readGold(scenario.player)).isEqualTo(3_000);
        damage.submitDeposits(2, 60);
        StorageHost follower = scenario.getAsyncFollower(0);

        follower.killProcess();
        saveMismatchWithoutDisks(follower);
        damage.submitDeposits(2, 1);
        damage.holdReplication(follower);
        follower.startProcess();
        scenario.runUntilSent(envelope -> envelope.message() instanceof StoreReport report
                && !report.disputes().isEmpty());
        scenario.runForMillis(5_000);

        assertThat(follower.getImage().readStateFile("lineage")).isNull();
        assertThat(scenario.readGold(scenario.player)).isEqualTo(3_000);
    }

    /** That release serves every store whose group state it can decode. The build lacks its code, so this runs only its check of the state. */
    @Test
    @ExpectedFailure("the earlier release's refusal")
    void earlierReleaseCannotStartOnADisputedStore() {
        DamageScenario level2Damage =
                new DamageScenario(DamageScenario.createScenario(1, 1, new ScrubSettings(2_000, 1_000), 2));
        level2Damage.submitDeposits(30);
        StorageHost member = level2Damage.copyAlteredStore();
        level2Damage.assertShardIsRefused();

        byte[] savedState = member.getImage().readStateFile(GroupSnapshot.FILE_NAME);

        assertThat(catchThrowable(() -> GroupSnapshot.decodeSnapshot(savedState, 2)))
                .as("the earlier release's refusal")
                .isNotNull();
    }

    private static void saveMismatchWithoutDisks(StorageHost host) {
        replaceScrubResults(host, Map.of(0, new ScrubResult(0, true, List.of(), 0, 0)));
        StateFileEditor.deleteStateFile(host.getImage(), "lineage");
    }

    private static void removeScrubResults(StorageHost host) {
        replaceScrubResults(host, Map.of());
    }

    private static void replaceScrubResults(StorageHost host, Map<Integer, ScrubResult> resultsByShardId) {
        StateFileEditor.updateStateFile(host.getImage(), GroupSnapshot.FILE_NAME, content -> {
            GroupSnapshot state = GroupSnapshot.decodeSnapshot(content, Integer.MAX_VALUE);
            return new GroupSnapshot(
                            state.index(),
                            state.termStarts(),
                            state.replayIndex(),
                            state.recoveryTerm(),
                            state.shards().stream()
                                    .map(shard -> replaceScrubResult(shard, resultsByShardId))
                                    .toList(),
                            state.recoveries(),
                            state.formatLevel(),
                            state.pools(),
                            state.exclusion())
                    .encodeSnapshot();
        });
    }

    private static GroupSnapshot.Shard replaceScrubResult(
            GroupSnapshot.Shard shard, Map<Integer, ScrubResult> resultsByShardId) {
        return new GroupSnapshot.Shard(
                shard.route(),
                shard.owner(),
                shard.phase(),
                shard.highestMoveId(),
                shard.storeMoveId(),
                shard.sequence(),
                shard.lostRanges(),
                shard.plan(),
                shard.pinIndex(),
                shard.finalWrites(),
                shard.lastMove(),
                resultsByShardId.get(shard.route().shardId()),
                shard.restartSequence());
    }
}
