package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasType;
import static io.shardgate.simulator.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.MoveMessage.ExportReply;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Moves shard 0 from group 0 to group 1, which is in the same three processes. */
class LocalMoveTest {
    private final Scenario scenario =
            new Scenario(1, ClusterSettings.createDefault(2, 1, 4).withMembersPerProcess(2));
    private final SimulatedCluster cluster = scenario.cluster;

    @Test
    void linksOnEveryMemberUnderLoad() {
        scenario.submitDeposit();
        HotShardLoad load = new HotShardLoad(scenario, 0, 2_000);

        scenario.completeMove(0, 1);
        scenario.completeMove(0, 0);

        load.stopLoad();
        assertThat(countEvents("disk.linkCompleted")).isEqualTo(6);
        assertThat(cluster.listStorageHosts()).allMatch(host -> host.getSentCheckpointBytes() == 0);
        scenario.checkRecovery();
    }

    @Test
    void needsNoSpaceForTheLinkedBytes() {
        scenario.submitDeposit();
        cluster.getGroupHosts(0).forEach(host -> host.setStorePaddingBytes(1L << 30));
        cluster.getGroupHosts(0).forEach(host -> host.setVolumeBytes(100_000_000));
        scenario.runForMillis(3_000);

        scenario.completeMove(0, 1);

        assertThat(countEvents("disk.linkCompleted")).isEqualTo(3);
    }

    @Test
    void memberBesideALaggingFollowerLinksOnceThatHasReachedTheMove() {
        StorageHost lagging = scenario.getAsyncFollower(0);
        lagging.injectLag(0, 5 * SECOND, 0);
        // A large shard's copy would outlast the lag.
        cluster.getGroupHosts(0).forEach(host -> host.setStorePaddingBytes(4L << 30));
        HotShardLoad load = new HotShardLoad(scenario, 0, 200);
        scenario.runForMillis(1_000);

        scenario.completeMove(0, 1);

        load.stopLoad();
        assertThat(countEvents("disk.linkCompleted")).isEqualTo(3);
        assertThat(countEvents("disk.copyCompleted")).isZero();
        lagging.injectLag(0, 0, 0);
        scenario.checkRecovery();
    }

    @Test
    void smallShardDoesNotWaitForALaggingFollower() {
        scenario.getAsyncFollower(0).injectLag(5 * SECOND, 5 * SECOND, 0);
        scenario.submitDeposit();

        assertThat(scenario.awaitMove(scenario.startMove(0, 1)).durationMillis())
                .isLessThan(2_000);

        assertThat(countEvents("disk.linkCompleted")).isEqualTo(2);
        assertThat(countEvents("disk.copyCompleted")).isEqualTo(1);
    }

    @Test
    void replacedMemberCopiesWhileTheOthersLink() {
        scenario.submitDeposit();
        StorageHost spare = cluster.addStorageHost(1);
        spare.startProcess();
        cluster.runCommand(
                new AdminCommand.ReplaceNode(scenario.getAsyncFollower(1).getNodeId(), spare.getNodeId(), false),
                AdminResult.Done.class);
        long copyCount = countEvents("disk.copyCompleted");

        scenario.completeMove(0, 1);

        assertThat(countEvents("disk.linkCompleted")).isEqualTo(2);
        assertThat(countEvents("disk.copyCompleted")).isEqualTo(copyCount + 1);
        scenario.checkRecovery();
    }

    @Test
    void damagedStoreIsNotLinked() {
        scenario.submitDeposit();
        StorageHost damaged = scenario.getAsyncFollower(0);
        Fault repairDelay = damaged.stallCopies();
        damaged.damageStore(damaged.getImage().listStores().getFirst());
        damaged.revealDamage(damaged.getImage().listStores().getFirst());
        scenario.runForMillis(200);

        scenario.completeMove(0, 1);

        assertThat(countEvents("disk.linkCompleted")).isEqualTo(2);
        assertThat(cluster.getGroupHosts(1))
                .allMatch(host -> host.getImage().listDamagedShardIds().isEmpty());
        repairDelay.endFault();
        scenario.checkRecovery();
    }

    @Test
    void storeOfAnUnverifiedMemberIsNotLinked() {
        scenario.submitDeposit();
        StorageHost restarted = scenario.getAsyncFollower(0);
        // The member follows the log, but stays unverified while it cannot repair its other store.
        Fault repairDelay = restarted.stallCopies();
        restarted.killProcess();
        restarted.getImage().deleteStore(restarted.getImage().listStores().getLast());
        restarted.listProcessMembers().forEach(Host::startProcess);
        scenario.runForMillis(3_000);
        List<Envelope> replies =
                scenario.recordMessages(hasType(ExportReply.class).and(Scenario.hasSender(restarted)));

        scenario.completeMove(0, 1);

        assertThat(restarted.isVerified()).isFalse();
        assertThat(replies).isNotEmpty();
        assertThat(countEvents("disk.linkCompleted")).isEqualTo(2);
        repairDelay.endFault();
        scenario.checkRecovery();
    }

    private long countEvents(String name) {
        return scenario.context.coverage().getCounts().getOrDefault(name, 0L);
    }
}
