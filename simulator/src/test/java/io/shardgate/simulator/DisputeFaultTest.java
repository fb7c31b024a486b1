package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.ControlMessage.DecisionNotice;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.fault.FaultInjector;
import io.shardgate.storage.runtime.ScrubSettings;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

class DisputeFaultTest {
    @RepeatedTest(10)
    void decisionTakesEffectDespiteRandomFaults(RepetitionInfo repetition) {
        Scenario scenario = DamageScenario.createScenario(1, 2, new ScrubSettings(2_000, 1_000));
        DamageScenario damage = new DamageScenario(scenario);
        // Each repetition draws other faults.
        for (int index = 0; index < repetition.getCurrentRepetition(); index++) {
            scenario.context.random().nextLong();
        }
        FaultInjector faults = FaultInjector.createWithoutDataLoss(scenario.cluster);
        damage.submitDeposits(30);
        StorageHost correctHost = damage.copyAlteredStore();
        List<AdminResult> results = damage.startResolution(correctHost.getNodeId());
        scenario.runUntilSent(Scenario.hasType(DecisionNotice.class));

        faults.startInjection();
        scenario.runForMillis(15_000);
        faults.stopInjection();

        assertThat(scenario.awaitFirst(results)).isInstanceOf(AdminResult.Done.class);
        scenario.checkRecovery();
        assertThat(scenario.cluster.getGroupHosts(0))
                .allSatisfy(
                        host -> assertThat(host.getImage().listAlteredStores()).isEmpty());
        assertThat(correctHost.getImage().listQuarantines()).isEmpty();
    }
}
