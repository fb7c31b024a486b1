package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasType;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.ReceiptMessage.ReceiptExpiry;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Fault;
import org.junit.jupiter.api.Test;

/** The simulated store fails a run that closes it with an open snapshot. */
class ReceiptReadDamageTest {
    private final Scenario scenario = new Scenario(1, ClusterSettings.createDefault(1, 1, 1));

    @Test
    void closesTheSnapshotOfAStoreThatIsDamagedBeforeItsRead() {
        scenario.submitDeposit();
        // The coordinator of a new cluster sends its first expiry after 5 minutes.
        scenario.runForMillis(290_000);
        StorageHost primary = scenario.getPrimary(0);
        scenario.runUntilSent(hasType(ReceiptExpiry.class));
        Fault stall = primary.getProcess().stallLane(WorkerLane.READ);
        scenario.runForMillis(100);

        var storeId = DamageScenario.findStoreId(primary, 0);
        primary.damageStore(storeId);
        primary.revealDamage(storeId);
        scenario.runUntil(() -> DamageScenario.isDamaged(primary, 0));
        stall.endFault();

        scenario.runUntil(() -> !DamageScenario.isDamaged(primary, 0));
        assertThat(primary.getImage().hasUndetectedDamage()).isFalse();
        scenario.checkRecovery();
    }
}
