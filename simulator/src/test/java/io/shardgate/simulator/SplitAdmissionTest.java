package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.ControlMessage;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A split cannot be undone, so it must not take place against a pin or without the space for its compactions. */
class SplitAdmissionTest extends SplitFixture {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pinPreventsAnAutomaticSplitUntilItsSwitchAndThenFails(boolean isSwitchDue) {
        Predicate<Envelope> isSplitRequest =
                envelope -> envelope.message() instanceof ControlMessage.SplitRequest request
                        && request.isSwitchDue() == isSwitchDue;
        Fault preparationDelay = scenario.network.holdMessages(isSplitRequest);
        scenario.cluster.runCommand(new AdminCommand.SetBalancer(true), AdminResult.Balancer.class);
        scenario.runUntilSent(isSplitRequest);

        List<AdminResult> results = new ArrayList<>();
        scenario.cluster.getAdmin().sendCommand(new AdminCommand.PinShard(0), 30 * Durations.SECOND, results::add);
        scenario.runForMillis(1_000);
        preparationDelay.endFault();
        scenario.runForMillis(30_000);

        assertThat(scenario.awaitFirst(results))
                .isInstanceOf(isSwitchDue ? AdminResult.Failed.class : AdminResult.Done.class);
        assertThat(fetchShardIds()).isEqualTo(isSwitchDue ? List.of(LOWER_ID, UPPER_ID) : List.of(0));
    }

    @Test
    void pinPreventsTheSplitWhoseSwitchAFormerCoordinatorHasRequested() {
        pinShardAfterSwitchRequestOfFormerCoordinator();

        assertThat(fetchShardIds()).containsExactly(0);
        assertThat(scenario.cluster.getMetadata().copyContents()).doesNotContainKey("split-switch-0");
    }

    /** The simulated stores have no compactions, whose output takes the shard's size until the parent's files are deleted. */
    @Test
    void splitIsRefusedIfItsCompactionsWouldMakeTheGroupRefuseWrites() {
        long volumeBytes = 1L << 30;
        for (StorageHost member : scenario.cluster.getGroupHosts(0)) {
            member.setVolumeBytes(volumeBytes);
            long marginBytes = member.getVolumeSpace().getMinFreeBytes();
            member.setStorePaddingBytes(marginBytes);
            member.setForeignBytes(volumeBytes - marginBytes * 3 / 2);
        }
        incrementKey("NEW", LOWER_KEY);
        scenario.runForMillis(10_000);
        assertThat(scenario.cluster.fetchStatus().problems()).isEmpty();

        AdminResult result = scenario.awaitResult(callback -> scenario.cluster
                .getAdmin()
                .sendCommand(new AdminCommand.SplitShard(0), 30 * Durations.SECOND, callback));

        assertThat(result.toString())
                .as("the result of a split that would use the margin of free space")
                .contains("free disk space");
        assertThat(fetchShardIds()).containsExactly(0);
    }
}
