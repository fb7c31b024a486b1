package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasReceiver;
import static io.shardgate.simulator.Scenario.hasSender;
import static io.shardgate.simulator.Scenario.hasType;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.core.topology.Membership;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.storage.log.ControlEntry.CommitSetChange;
import java.util.List;
import org.junit.jupiter.api.Test;

class BlankFollowerExclusionTest {
    private final Scenario scenario = new Scenario(1, 1);
    private final StorageHost primary = scenario.getPrimary(0);
    private final StorageHost follower = scenario.getAsyncFollower(0);

    @Test
    void primaryWithoutACoordinatorExcludesABlankFollowerBeforeItsOwnRestart() {
        scenario.submitDeposit();
        Fault partition = scenario.cutFromCoordinators(primary);
        scenario.runForMillis(2_000);
        Fault copyLoss = scenario.network.dropMessages(hasType(Append.class).and(hasReceiver(follower)));
        follower.replaceImage(new DiskImage());
        follower.startProcess();
        scenario.runForMillis(1_500);

        primary.killProcess();
        partition.endFault();
        copyLoss.endFault();
        primary.startProcess();

        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
        scenario.checkRecovery();
    }

    /** A power loss ends the continuity record, so only the exclusion proves that the remaining follower's log is complete. */
    @Test
    void primaryWithoutACoordinatorExcludesABlankFollowerBeforeItsOwnPowerLoss() {
        scenario.submitDeposit();
        Fault partition = scenario.cutFromCoordinators(primary);
        scenario.runForMillis(2_000);
        Fault copyLoss = scenario.network.dropMessages(hasType(Append.class).and(hasReceiver(follower)));
        follower.replaceImage(new DiskImage());
        follower.startProcess();
        scenario.runForMillis(1_500);
        assertThat(primary.getStatus().excludedPosition()).isNotEqualTo(Membership.NO_POSITION);

        primary.cutPower();
        partition.endFault();
        copyLoss.endFault();
        primary.startProcess();

        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
        scenario.checkRecovery();
    }

    @Test
    void verifiedFollowerStaysExcludedUntilItsDiskIsListed() {
        scenario.submitDeposit();
        startUnlistedFollower();

        primary.killProcess();
        primary.startProcess();

        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
    }

    @Test
    void blankFollowerDoesNotCommitTheStartOfATerm() {
        startUnlistedFollower();
        scenario.network.dropMessages(
                hasType(Append.class).and(hasReceiver(follower).negate()));
        long term = primary.getStatus().term();

        primary.killProcess();
        primary.startProcess();
        scenario.runUntil(() -> follower.getStatus().lastTerm() > term);
        scenario.runForMillis(200);

        assertThat(scenario.cluster.findPrimary(0)).isNull();
    }

    @Test
    void failoverFollowsASecondRebuildThatThePrimaryHasNotReported() {
        scenario.submitDeposit();
        Fault copyLoss = scenario.network.dropMessages(hasType(Append.class).and(hasReceiver(follower)));
        follower.replaceImage(new DiskImage());
        follower.startProcess();
        scenario.runForMillis(1_000);
        scenario.cutFromCoordinators(primary);
        follower.replaceImage(new DiskImage());
        copyLoss.endFault();
        follower.startProcess();
        scenario.runUntil(follower::isVerified);

        primary.killProcess();

        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
    }

    /** The follower reports that it is blank until it has stored the list. */
    @Test
    void listedFollowerWithAStalledDiskIsNotExcludedAsBlank() {
        scenario.submitDeposit();
        follower.replaceImage(new DiskImage());
        follower.startProcess();
        scenario.runUntil(() -> follower.getStatus().isVerified());
        Fault stall = follower.getProcess().stallLane(WorkerLane.LOG);

        scenario.runForMillis(3_000);

        assertThat(follower.getStatus().isBlank()).isTrue();
        assertThat(primary.getStatus().excludedPosition()).isEqualTo(Membership.NO_POSITION);
        primary.killProcess();
        stall.endFault();
        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
    }

    private void startUnlistedFollower() {
        scenario.network.dropMessages(hasSender(follower)
                .and(envelope -> envelope.message() instanceof Heartbeat status && status.isVerified()));
        follower.replaceImage(new DiskImage());
        follower.startProcess();
        scenario.runUntil(() -> follower.getStatus().isVerified());
        List<Envelope> changes =
                scenario.recordMessages(hasType(CommitSetChange.class).and(hasReceiver(follower)));
        scenario.runForMillis(2_000);
        assertThat(changes).as("the changes of the commit set").hasSize(1);
    }
}
