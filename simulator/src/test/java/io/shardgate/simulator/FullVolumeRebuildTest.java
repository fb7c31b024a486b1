package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.ReplicationMessage.FollowReply;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.storage.runtime.ScrubSettings;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A follower returns behind the primary's log, on a volume that another program has filled. */
class FullVolumeRebuildTest {
    private static final int VOLUME_BYTES = 20_000_000;
    /** Below a quarter of the margin, and above the limit at which nothing is logged. */
    private static final int FREE_BYTES = 400_000;

    private static final int KEY_COUNT = 150;

    private final Scenario scenario = DamageScenario.createScenario(1, 1, ScrubSettings.DEFAULT);
    private final StorageHost follower = scenario.getAsyncFollower(0);

    @BeforeEach
    void stopFollowerUntilTheLogIsDiscarded() {
        for (int index = 0; index < KEY_COUNT; index++) {
            scenario.runCommand("SET", "key-" + index, "x".repeat(4_000));
        }
        scenario.runForMillis(3_000);
        follower.killProcess();
        new DamageScenario(scenario).submitDeposits(60);
    }

    @Test
    void followerOfAFullGroupIsRebuiltInTheSpaceOfItsStores() {
        scenario.cluster.getGroupHosts(0).forEach(FullVolumeRebuildTest::fillVolume);

        startFollower();

        assertThat(follower.getImage().listStores()).hasSize(1);
        scenario.cluster.waitUntilHealthy();
    }

    @Test
    void followerKeepsItsStoresWhileTheirCopiesWouldNotFit() {
        fillVolume(follower);

        startFollower();

        assertThat(follower.getImage().listStores()).hasSize(1);
        follower.setForeignBytes(0);
        scenario.checkRecovery();
    }

    @Test
    void quarantineThatTakesTheSpaceOfItsRepairMayBeDeleted() {
        startFollower();
        fillVolume(follower);
        DamageScenario damage = new DamageScenario(scenario);
        damage.damageShard(follower, 0);

        damage.waitForProblem(follower.getNodeId() + " may be deleted");
    }

    private void startFollower() {
        follower.startProcess();
        scenario.runUntilSent(envelope -> envelope.message() instanceof FollowReply reply && reply.snapshot() != null);
        scenario.runForMillis(20_000);
    }

    private static void fillVolume(StorageHost host) {
        host.setVolumeBytes(VOLUME_BYTES);
        host.setForeignBytes(VOLUME_BYTES - FREE_BYTES - host.getImage().getUsedBytes());
    }
}
