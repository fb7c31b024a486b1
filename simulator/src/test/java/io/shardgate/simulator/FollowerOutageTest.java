package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataRefusal;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.cluster.StorageLimits;
import io.shardgate.simulator.disk.DiskSettings;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.TimingSettings;
import java.util.List;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;

/** A primary without followers commits nothing, and its memory must stay bounded. */
class FollowerOutageTest {
    private static final int TAIL_BYTES = 16 << 10;
    private static final int RETRY_COUNT = 64;

    @Test
    void primaryWhoseFollowersAnswerAndCommitNothingRefusesRetriesAtTheLimit() {
        checkReplyLimit((scenario, followers) -> {
            List<Fault> stalls = followers.stream()
                    .map(follower -> follower.getProcess().stallLane(WorkerLane.LOG))
                    .toList();
            return () -> stalls.forEach(Fault::endFault);
        });
    }

    private static void checkReplyLimit(BiFunction<Scenario, List<StorageHost>, Fault> outageStarter) {
        StorageLimits limits = new StorageLimits(3_600_000, TAIL_BYTES, 1 << 20, 1 << 20, 1 << 24, 1 << 26);
        Scenario scenario = new Scenario(
                1,
                ClusterSettings.createDefault(1, 2, 1)
                        .withBehavior(TimingSettings.DEFAULT, DiskSettings.DEFAULT, limits));
        for (int index = 0; index < RETRY_COUNT; index++) {
            scenario.runCall("answered-" + index, "INCR", "count");
        }
        // A follower that lacked the last entry would be excluded, which ends the term.
        scenario.runForMillis(100);
        List<StorageHost> followers = List.of(scenario.getSyncFollower(0), scenario.getAsyncFollower(0));
        Fault outage = outageStarter.apply(scenario, followers);
        List<Envelope> refusals = scenario.recordMessages(envelope ->
                envelope.message() instanceof DataRefusal refusal && refusal.reason() == RefusalReason.OVERLOADED);
        String[] deposit = {"INCRBY", "gold", "100"};

        scenario.runCall("deposit-1", deposit);
        for (int retry = 0; retry < RETRY_COUNT; retry++) {
            scenario.runCall("deposit-1", deposit);
        }
        // The retries of an unanswered write wait for it until they expire, so only those of other writes add replies.
        assertThat(refusals).isEmpty();
        for (int index = 0; index < RETRY_COUNT; index++) {
            scenario.runCall("answered-" + index, "INCR", "count");
        }

        assertThat(refusals).isNotEmpty();
        outage.endFault();
        scenario.retryUntilSuccess(callback -> callback.accept(scenario.runCall("deposit-1", deposit)));
        assertThat(scenario.runCall("", "GET", "gold").getText()).isEqualTo("100");
        scenario.checkRecovery();
    }
}
