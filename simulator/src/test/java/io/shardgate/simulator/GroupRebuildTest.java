package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasReceiver;
import static io.shardgate.simulator.Scenario.hasType;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.ControlMessage.MembershipUpdate;
import io.shardgate.core.message.ReplicationMessage.PrimaryAnnouncement;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.Network;
import io.shardgate.storage.log.ControlEntry.CommitSetChange;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Scripts in which the coordinators lose all their metadata. */
class GroupRebuildTest {
    private final Scenario scenario = new Scenario(1, 1);
    private final Network network = scenario.network;
    private final StorageHost primary = scenario.getPrimary(0);
    private final StorageHost syncFollower = scenario.getSyncFollower(0);
    private final StorageHost asyncFollower = scenario.getAsyncFollower(0);

    @Test
    void runningGroupIsRebuiltWithoutANewTermAndThenFailsOver() {
        long term = primary.getStatus().term();
        scenario.submitDeposit();
        eraseMetadata();
        assertThat(scenario.fetchGroup(0).isHealthy()).isTrue();
        assertThat(primary.getStatus().term()).isEqualTo(term);

        primary.killProcess();
        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
        scenario.checkRecovery();
    }

    @Test
    void restartedMembersAreRebuiltFromTheirLastJoinedIncarnations() {
        for (int round = 1; round <= 2; round++) {
            scenario.submitDeposit();
            scenario.cluster.getGroupHosts(0).forEach(Host::killProcess);
            eraseMetadata();
            scenario.checkRecovery();
        }
    }

    @Test
    void rebuildWaitsForTheThirdMemberWhileTheGroupServes() {
        asyncFollower.killProcess();
        eraseMetadata();
        scenario.router.killProcess();
        scenario.router.startProcess();
        scenario.submitDeposit();

        assertThat(scenario.fetchGroup(0).problem()).contains("rebuilding");
        scenario.checkRecovery();
    }

    @Test
    void twoMembersCompleteARebuildOnceBothExcludeTheBlankOne() {
        scenario.submitDeposit();
        Fault loss = network.dropMessages(hasType(CommitSetChange.class));
        asyncFollower.replaceImage(new DiskImage());
        eraseMetadata();
        asyncFollower.startProcess();
        scenario.runForMillis(5_000);
        assertThat(scenario.fetchGroup(0).problem()).contains("rebuilding");

        loss.endFault();
        scenario.cluster.waitUntilHealthy();
        primary.killProcess();

        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
        scenario.checkRecovery();
    }

    /** A later term needs no reply from a blank process, so its list rules none out. */
    @Test
    void listedBlankProcessDoesNotCompleteARebuild() {
        Fault loss = network.dropMessages(hasType(PrimaryAnnouncement.class).or(hasType(CommitSetChange.class)));
        asyncFollower.replaceImage(new DiskImage());
        asyncFollower.startProcess();
        scenario.runUntil(() -> asyncFollower.getStatus().hasJoined());
        eraseMetadata();
        assertThat(scenario.fetchGroup(0).problem()).contains("rebuilding");

        loss.endFault();
        scenario.checkRecovery();
    }

    @Test
    void supersededProcessDoesNotCompleteARebuild() {
        network.dropMessages(hasType(PrimaryAnnouncement.class).and(hasReceiver(asyncFollower)));
        Fault loss = scenario.cutFromCoordinators(asyncFollower);
        StorageHost clone =
                scenario.startDuplicate(asyncFollower, asyncFollower.getImage().createCopy(), false);
        scenario.runUntil(clone::isVerified);
        clone.killProcess();
        eraseMetadata();
        loss.endFault();
        scenario.runForMillis(3_000);

        assertThat(scenario.fetchGroup(0).problem()).contains("rebuilding");
        scenario.checkRecovery();
        assertThat(asyncFollower.isRunning()).isFalse();
    }

    @Test
    void nobodyAdoptsAListOfTheLostCoordinators() {
        Fault updateLoss = network.dropMessages(hasType(MembershipUpdate.class));
        Fault originalLoss = scenario.cutFromCoordinators(asyncFollower);
        StorageHost clone =
                scenario.startDuplicate(asyncFollower, asyncFollower.getImage().createCopy(), false);
        scenario.runUntil(() -> clone.getStatus().hasJoined());
        Heartbeat cloneStatus = clone.getStatus();
        Fault cloneLoss = scenario.cutFromCoordinators(clone);
        eraseMetadata();
        updateLoss.endFault();

        // The primary has reported its list, so the rebuild may already rely on it.
        scenario.sendProbe(primary, new MembershipUpdate(cloneStatus.clusterId(), 0, cloneStatus.membership()));
        scenario.runForMillis(100);
        assertThat(primary.getStatus().membership())
                .isEqualTo(syncFollower.getStatus().membership());

        originalLoss.endFault();
        scenario.cluster.waitUntilHealthy();
        cloneLoss.endFault();
        scenario.runForMillis(3_000);
        assertThat(clone.isRunning()).isFalse();
        assertThat(asyncFollower.isVerified()).isTrue();
    }

    private void eraseMetadata() {
        scenario.cluster.getMetadata().restoreContents(Map.of());
        scenario.runForMillis(4_000);
    }
}
