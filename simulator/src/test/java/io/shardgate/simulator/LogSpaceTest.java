package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.RepairMessage.StoreReport;
import io.shardgate.core.message.ReplicationMessage.FollowReply;
import io.shardgate.core.topology.MoveProgress;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.storage.state.GroupSnapshot;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The log on volumes that are far smaller than its configured limits, and what a restart needs of it. */
class LogSpaceTest {
    private static final int VOLUME_BYTES = 1_200_000;
    private static final String VALUE = "x".repeat(4_000);

    private final Scenario scenario = new Scenario(2, 2);
    private final StorageHost primary = scenario.getPrimary(0);
    private final StorageHost follower = scenario.getAsyncFollower(0);
    private final List<StorageHost> members = scenario.cluster.getGroupHosts(0);
    private final String key = scenario.player.getProfileKey() + ":save";

    @Test
    void groupKeepsServingWhileAFollowerStaysDead() {
        limitVolumes(members);
        StorageHost deadFollower = scenario.getAsyncFollower(0);
        deadFollower.killProcess();

        writeBytes(3 * VOLUME_BYTES);

        assertThat(members)
                .filteredOn(Host::isRunning)
                .hasSize(2)
                .allSatisfy(
                        host -> assertThat(host.getVolumeSpace().freeBytes()).isGreaterThan(VOLUME_BYTES * 2 / 3));
        scenario.checkRecovery();
    }

    @Test
    void followerWithinTheLimitCatchesUpFromTheLog() {
        limitVolumes(members);
        List<Envelope> snapshots = scenario.recordMessages(
                envelope -> envelope.message() instanceof FollowReply reply && reply.snapshot() != null);
        scenario.getAsyncFollower(0).killProcess();

        writeBytes(VOLUME_BYTES / 3);

        scenario.checkRecovery();
        assertThat(snapshots).isEmpty();
    }

    @Test
    void nodeWhoseVolumeIsFullOfLogStartsAgain() {
        follower.killProcess();
        writeBytes(VOLUME_BYTES);
        flushStores(primary);
        primary.killProcess();
        primary.setVolumeBytes(primary.getImage().getUsedBytes());

        scenario.checkRecovery();

        assertThat(primary.getVolumeSpace().freeBytes()).isGreaterThan(VOLUME_BYTES / 2);
        assertThat(primary.getImageVersion()).isZero();
    }

    @Test
    void repairWhoseCopyIsDelayedDoesNotFillTheVolumeWithLog() {
        limitVolumes(List.of(follower));
        writeDistinctKeys(40);
        Fault repairHold = new DamageScenario(scenario).damageShardAndHoldRepair(follower, 0);
        writeBytes(3 * VOLUME_BYTES);

        repairHold.endFault();

        scenario.cluster.waitUntilHealthy();
        scenario.checkRecovery();
    }

    @Test
    void damagedMemberFreesItsFullLogOnceBothPeersReportIntactStores() {
        limitVolumes(List.of(follower));
        writeDistinctKeys(40);
        Fault reportLoss =
                scenario.network.holdMessages(Scenario.hasReceiver(follower).and(Scenario.hasType(StoreReport.class)));
        Fault repairHold = new DamageScenario(scenario).damageShardAndHoldRepair(follower, 0);
        writeBytes(3 * VOLUME_BYTES);

        reportLoss.endFault();
        repairHold.endFault();

        scenario.cluster.waitUntilHealthy();
        scenario.checkRecovery();
    }

    @Test
    void moveAbortsBeforeItsPinFillsTheVolume() {
        limitVolumes(members);
        Fault copyStall = scenario.getPrimary(1).stallCopies();
        long moveId = scenario.startMove(0, 1);

        writeBytes(2 * VOLUME_BYTES);

        assertThat(scenario.awaitMove(moveId).reason()).startsWith("the pinned log exceeds its limit");
        assertThat(members).allMatch(Host::isRunning);
        copyStall.endFault();
        scenario.checkRecovery();
    }

    @Test
    void followerWithLessSpaceDropsThePinOfAMoveAlone() {
        limitVolumes(List.of(follower));
        Fault copyStall = scenario.getPrimary(1).stallCopies();
        long moveId = scenario.startMove(0, 1);

        writeBytes(2 * VOLUME_BYTES);

        assertThat(follower.isRunning()).isTrue();
        copyStall.endFault();
        assertThat(scenario.awaitMove(moveId).phase()).isEqualTo(MoveProgress.Phase.COMPLETED);
        scenario.checkRecovery();
    }

    @Test
    void flushBeforeAnExitLeavesLittleToReplay() {
        writeBytes(3 * VOLUME_BYTES);
        long commitIndex = follower.getStatus().commitIndex();

        flushStores(follower);
        follower.killProcess();
        follower.startProcess();

        GroupSnapshot saved = GroupSnapshot.decodeSnapshot(
                follower.getDisk().readStateFile(GroupSnapshot.FILE_NAME), FormatLevels.MAX_SUPPORTED);
        assertThat((commitIndex - saved.replayIndex()) * VALUE.length()).isLessThan(1 << 20);
        scenario.checkRecovery();
    }

    private void limitVolumes(List<StorageHost> hosts) {
        for (StorageHost host : hosts) {
            host.killProcess();
            host.setVolumeBytes(VOLUME_BYTES);
            host.startProcess();
        }
        scenario.runUntil(() -> hosts.stream().allMatch(StorageHost::isVerified));
        scenario.cluster.waitUntilHealthy();
        scenario.submitDeposit();
    }

    private void flushStores(StorageHost host) {
        host.requestFlush();
        scenario.runUntil(host::isFlushComplete);
    }

    private void writeDistinctKeys(int keyCount) {
        for (int index = 0; index < keyCount; index++) {
            assertThat(scenario.runCommand("SET", key + index, VALUE).getText()).isEqualTo("OK");
        }
    }

    /** Overwrites one key at about 300 KB/s, so that only the log grows. No write may fail. */
    private void writeBytes(int byteCount) {
        for (int index = 0; index < byteCount / VALUE.length(); index++) {
            Reply reply = scenario.runCommand("SET", key, VALUE + index);
            assertThat(reply.isError()).as("reply=%s", reply).isFalse();
            scenario.runForMillis(10);
        }
    }
}
