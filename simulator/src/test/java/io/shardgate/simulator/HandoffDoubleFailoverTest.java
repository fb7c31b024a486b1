package io.shardgate.simulator;

import static io.shardgate.simulator.runtime.Durations.MICROSECOND;
import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static io.shardgate.simulator.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.message.MoveMessage;
import io.shardgate.core.message.MoveMessage.HandoffNotice;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Fails both primaries near the commit of a Handoff that writes follow, and then moves the shard back. */
@Tag("slow")
class HandoffDoubleFailoverTest {
    private static final int SEED_COUNT = Integer.getInteger("simulator.handoffSeedCount", 150);

    @Test
    void keepsPromisesForRandomFaultTimes() {
        int differingNoticeCount = 0;
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            try {
                differingNoticeCount += runSeed(seed) ? 1 : 0;
            } catch (RuntimeException | Error failure) {
                throw new AssertionError("seed=" + seed, failure);
            }
        }
        assertThat(differingNoticeCount)
                .as("seeds in which two primaries sent different notices")
                .isPositive();
    }

    /** Returns whether the notices of move 1 named different sequences. */
    private static boolean runSeed(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Scenario scenario = new Scenario(seed, ClusterSettings.createDefault(2, 2, 2));
        StorageHost source = scenario.getPrimary(0);
        StorageHost target = scenario.getPrimary(1);
        scenario.submitDeposit();
        List<Envelope> notices = scenario.recordMessages(
                envelope -> envelope.message() instanceof HandoffNotice notice && notice.moveId() == 1);
        Fault commitDelay = scenario.appendUncommittedHandoff();
        List<Fault> faults = new ArrayList<>();
        for (StorageHost primary : List.of(source, target)) {
            for (StorageHost member : scenario.cluster.getGroupHosts(primary.getGroupId())) {
                faults.add(scenario.network.dropMessages(Scenario.hasSender(primary)
                        .and(Scenario.hasReceiver(member))
                        .and(Scenario.hasEntryAfter(primary.getStatus().lastIndex() + random.nextInt(12)))));
            }
        }
        if (random.nextBoolean()) {
            faults.add(
                    scenario.network.holdMessages(Scenario.hasSender(source).and(Scenario.hasType(MoveMessage.class))));
        }
        for (int count = random.nextInt(1, 8); count > 0; count--) {
            scenario.startWrite(
                    scenario.createDeposit(scenario.players.getShardPlayers(0).get(count % 2)));
            scenario.runForMillis(1);
        }
        scenario.workload.startLoad(50 * MILLISECOND, 0);
        commitDelay.endFault();
        for (StorageHost primary : random.nextBoolean() ? List.of(source, target) : List.of(target, source)) {
            scenario.context.scheduler().runFor(random.nextInt(2_000) * MICROSECOND);
            faults.add(injectFault(scenario, primary, random.nextInt(3)));
        }
        for (Fault fault : faults) {
            scenario.context.scheduler().scheduleAction(random.nextInt(4_000) * MILLISECOND, fault::endFault);
        }
        scenario.runForMillis(5_000);
        scenario.cluster.getAdmin().sendCommand(new AdminCommand.MoveShard(0, 0), SECOND, _ -> {});
        scenario.runForMillis(1_000);
        scenario.checkRecovery();
        return notices.stream()
                        .map(notice -> ((HandoffNotice) notice.message()).sequence())
                        .distinct()
                        .count()
                > 1;
    }

    private static Fault injectFault(Scenario scenario, StorageHost host, int faultIndex) {
        if (faultIndex == 0) {
            host.cutPower();
            return host::startProcess;
        } else if (faultIndex == 1) {
            host.setPaused(true);
            return () -> host.setPaused(false);
        }
        return scenario.network.isolateHosts(Set.of(host));
    }
}
