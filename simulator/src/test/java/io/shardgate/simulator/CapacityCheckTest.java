package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.topology.MoveProgress.Phase;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Fault;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Copies of shards are checked against the disk space and the file descriptors of their destination. */
class CapacityCheckTest {
    /** Holds one of the two shards of group 0. */
    private static final int SMALL_VOLUME_BYTES = 400_000;

    private final Scenario scenario = new Scenario(3, 6);
    private final StorageHost smallHost = scenario.getAsyncFollower(1);
    private final List<Integer> shardIds = scenario.cluster.fetchStatus().shards().stream()
            .filter(shard -> shard.groupId() == 0)
            .map(shard -> shard.shardId())
            .toList();

    CapacityCheckTest() {
        for (int shardId : shardIds) {
            String prefix = scenario.players.getShardPlayers(shardId).getFirst().getProfileKey();
            for (int index = 0; index < 10; index++) {
                assertThat(scenario.runCommand("SET", prefix + index, "x".repeat(20_000))
                                .getText())
                        .isEqualTo("OK");
            }
        }
        smallHost.setVolumeBytes(SMALL_VOLUME_BYTES);
        scenario.runForMillis(2_000);
    }

    @Test
    void moveCountsTheMovesThatAreRunning() {
        Fault copyStall = smallHost.stallCopies();
        long moveId = scenario.startMove(shardIds.get(0), 1);

        assertThat(runRefusedCommand(new AdminCommand.MoveShard(shardIds.get(1), 1)))
                .contains(smallHost.getNodeId() + " needs", "of free disk space");

        copyStall.endFault();
        assertThat(scenario.awaitMove(moveId).phase()).isEqualTo(Phase.COMPLETED);
    }

    @Test
    void moveAbortsWhenItsTargetRunsOutOfSpace() {
        Fault _ = smallHost.stallCopies();
        long moveId = scenario.startMove(shardIds.get(0), 1);

        smallHost.setForeignBytes(SMALL_VOLUME_BYTES - 30_000);

        assertThat(scenario.awaitMove(moveId).reason())
                .contains(smallHost.getNodeId() + " needs", "of free disk space");
    }

    @Test
    void drainThatCannotFinishDoesNotStart() {
        scenario.getPrimary(2).setDescriptorLimit(100);
        scenario.runForMillis(500);

        assertThat(runRefusedCommand(new AdminCommand.DrainGroup(0)))
                .contains("file descriptors, but its limit is 100");

        assertThat(scenario.fetchGroup(0).isDraining()).isFalse();
        assertThat(scenario.cluster.fetchStatus().moves()).isEmpty();
    }

    @Test
    void splitIsRefusedWhileAMemberLacksDescriptors() {
        AdminCommand split = new AdminCommand.SplitShard(shardIds.getFirst());
        scenario.getAsyncFollower(0).setDescriptorLimit(100);
        scenario.runForMillis(500);

        assertThat(runRefusedCommand(split)).contains("file descriptors, but its limit is 100");

        scenario.getAsyncFollower(0).setDescriptorLimit(10_000);
        scenario.runForMillis(500);
        scenario.cluster.runCommand(split, AdminResult.Done.class);
    }

    @Test
    void drainUsesOnlyTargetsWithSpace() {
        smallHost.setForeignBytes(SMALL_VOLUME_BYTES / 2);
        scenario.runForMillis(500);

        scenario.cluster.runCommand(new AdminCommand.DrainGroup(0), AdminResult.Done.class);

        assertThat(scenario.fetchGroup(2).shardCount()).isEqualTo(4);
        assertThat(scenario.cluster.fetchStatus().moves()).hasSize(2);
    }

    @Test
    void rebuildWaitsForSpace() {
        // The log of group 2 lacks the rows of these shards, so the rebuild must copy them.
        scenario.completeMove(shardIds.get(0), 2);
        scenario.completeMove(shardIds.get(1), 2);
        StorageHost member = scenario.getAsyncFollower(2);
        member.replaceImage(new DiskImage());
        member.setVolumeBytes(300_000);
        member.startProcess();
        scenario.runForMillis(10_000);

        assertThat(member.isRunning()).isTrue();
        assertThat(member.getStatus().capacity().blockedCopyBytes()).isGreaterThan(200_000);

        member.setVolumeBytes(0);
        scenario.checkRecovery();
    }

    private String runRefusedCommand(AdminCommand command) {
        return scenario.cluster.runCommand(command, AdminResult.Failed.class).reason();
    }
}
