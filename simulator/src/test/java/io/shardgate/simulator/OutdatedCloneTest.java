package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.ControlMessage.DeletionGrant;
import io.shardgate.core.message.ControlMessage.SplitRequest;
import io.shardgate.core.message.RepairMessage.StoreRequest;
import io.shardgate.core.message.ReplicationMessage.Ack;
import io.shardgate.protocol.ShardIds;
import io.shardgate.simulator.check.ConvergenceChecker;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.cluster.StorageLimits;
import io.shardgate.simulator.disk.DiskSettings;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.TimingSettings;
import io.shardgate.storage.log.ControlEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member prepares a split, installs a snapshot without the parent's store, and then applies the split. Its log does not continue its clones. */
class OutdatedCloneTest extends RecoveryFixture {
    private static final StoreId CLONE_ID = new StoreId(ShardIds.getChildId(0, 0), 0);

    private final StorageHost member = scenario.getAsyncFollower(0);
    private String clonedToken;
    private Fault copyDelay;
    private Fault grantLoss;

    OutdatedCloneTest() {
        super(new Scenario(
                1,
                ClusterSettings.createDefault(1, 2, 1)
                        .withBehavior(
                                TimingSettings.DEFAULT,
                                DiskSettings.DEFAULT,
                                new StorageLimits(3_600_000, 1 << 24, 1 << 20, 4_000, 5_000, 10_000))));
    }

    @BeforeEach
    void splitAfterSnapshot() {
        Predicate<Envelope> isSwitchRequest =
                envelope -> envelope.message() instanceof SplitRequest request && request.isSwitchDue();
        clonedToken = incrementCounter();
        Fault switchDelay = scenario.network.dropMessages(isSwitchRequest);
        List<AdminResult> results = new ArrayList<>();
        scenario.cluster
                .getAdmin()
                .sendCommand(new AdminCommand.SplitShard(0), SimulatedCluster.LIVENESS_TIMEOUT_NANOS, results::add);
        scenario.runUntilSent(isSwitchRequest);
        // Without a grant, the member keeps its unused clones.
        grantLoss = scenario.network.dropMessages(Scenario.hasType(DeletionGrant.class));
        copyDelay = scenario.network.dropMessages(
                Scenario.hasType(StoreRequest.class).and(Scenario.hasSender(member)));

        Fault lag = stopReplicationTo(member);
        long memberEndIndex = member.getImage().getLastLogIndex();
        while (scenario.cluster.getGroupHosts(0).stream()
                .anyMatch(host -> !host.equals(member) && host.getImage().getFirstLogIndex() <= memberEndIndex + 1)) {
            incrementCounter();
            scenario.runForMillis(5);
        }
        List<Envelope> splits = scenario.recordMessages(Scenario.hasType(ControlEntry.Split.class));
        Fault commitDelay =
                scenario.network.holdMessages(Scenario.hasType(Ack.class).and(_ -> !splits.isEmpty()));
        switchDelay.endFault();
        scenario.awaitFirst(splits);
        lag.endFault();
        scenario.runUntil(() -> member.getImage().getFirstLogIndex() > memberEndIndex + 1);
        commitDelay.endFault();
        assertThat(scenario.awaitFirst(results)).isInstanceOf(AdminResult.Done.class);
        scenario.runForMillis(2_000);
        assertThat(member.getImage().getStoreSequence(CLONE_ID)).isEqualTo(getSequence(clonedToken));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cloneIsReplacedWithoutQuarantine(boolean isRestarted) {
        if (isRestarted) {
            member.killProcess();
            member.startProcess();
            scenario.runForMillis(2_000);
        }
        assertThat(member.getImage().listStores()).contains(CLONE_ID);
        copyDelay.endFault();
        scenario.cluster.waitUntilHealthy();

        assertThat(member.getImage().listQuarantines()).isEmpty();
        grantLoss.endFault();
        ConvergenceChecker.waitUntilConverged(scenario.cluster);
    }

    @Test
    void forcedRecoveryKeepsTheWritesOfTheCloneAndRefusesLaterTokens() {
        String lostToken = incrementCounter();

        recoverFrom(member, copyDelay);

        assertThat(readValue(clonedToken)).isEqualTo("1");
        assertThat(readCounter(lostToken).toString()).startsWith("-BADTOKEN");
    }
}
