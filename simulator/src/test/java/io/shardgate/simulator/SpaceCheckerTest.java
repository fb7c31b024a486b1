package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasReceiver;
import static io.shardgate.simulator.Scenario.hasSender;
import static io.shardgate.simulator.Scenario.hasType;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.RepairMessage.StoreReport;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.core.topology.SpaceLevel;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class SpaceCheckerTest {
    @Test
    void acceptsAMeasurementThatAMemberAdoptsAfterItsLimitHasEnded() {
        Scenario scenario = new Scenario(1, 1);
        StorageHost follower = scenario.getAsyncFollower(0);
        scenario.submitDeposit();
        Fault copyStall = follower.stallCopies();
        new DamageScenario(scenario).damageShard(follower, 0);
        Fault installationDelay = follower.getProcess().stallLane(WorkerLane.MAINTENANCE);
        copyStall.endFault();
        Predicate<Envelope> isReport = hasType(StoreReport.class).and(hasSender(follower));
        scenario.runForMillis(250);
        scenario.runUntilSent(hasType(Heartbeat.class).and(hasSender(follower)));
        // The member adopts its disk's last measurement at each tick, of which the next follows in 45 ms.
        scenario.runForMillis(55);
        follower.setVolumeBytes(1 << 20);
        follower.setForeignBytes(1 << 20);
        follower.getDisk().getVolumeSpace();
        follower.setVolumeBytes(0);
        List<Envelope> reports = scenario.recordMessages(isReport.and(hasReceiver(scenario.getPrimary(0))));

        // The end of a repair is reported at once.
        installationDelay.endFault();
        scenario.runForMillis(500);

        assertThat(reports)
                .extracting(envelope -> ((StoreReport) envelope.message()).spaceLevel())
                .containsSubsequence(SpaceLevel.NORMAL, SpaceLevel.FULL, SpaceLevel.NORMAL);
    }
}
