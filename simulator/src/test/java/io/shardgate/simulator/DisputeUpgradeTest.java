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
import io.shardgate.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Members start on a group state that commit 48bf49c7 has saved, which lacks the dispute of shard 0. */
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

    private static void removeScrubResults(StorageHost host) {
        StateFileEditor.updateStateFile(host.getImage(), GroupSnapshot.FILE_NAME, content -> {
            GroupSnapshot state = GroupSnapshot.decodeSnapshot(content, Integer.MAX_VALUE);
            return new GroupSnapshot(
                            state.index(),
                            state.termStarts(),
                            state.replayIndex(),
                            state.recoveryTerm(),
                            state.shards().stream()
                                    .map(DisputeUpgradeTest::removeScrubResult)
                                    .toList(),
                            state.recoveries(),
                            state.formatLevel(),
                            state.pools(),
                            state.exclusion())
                    .encodeSnapshot();
        });
    }

    private static GroupSnapshot.Shard removeScrubResult(GroupSnapshot.Shard shard) {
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
                null,
                shard.restartSequence());
    }
}
