package io.shardgate.simulator;

import static io.shardgate.simulator.runtime.Durations.MICROSECOND;
import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.message.MoveMessage.CopyRequest;
import io.shardgate.core.topology.MoveProgress;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.cluster.StorageLimits;
import io.shardgate.simulator.disk.DiskSettings;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.TimingSettings;
import io.shardgate.storage.runtime.CopyRateController;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rate of the copy in a move of shard 0 from group 0 to group 1. */
class MoveCopyRateTest {
    /** No task takes long enough to make a commit slow by chance. */
    private static final TimingSettings EVEN_TIMING =
            new TimingSettings(100 * MICROSECOND, 5 * MICROSECOND, 0.1, 1, 1000);

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void rateFallsWhileTheLogSyncsOfEitherGroupAreSlow(int groupId) {
        ClusterSettings settings = ClusterSettings.createDefault(2, 2, 2);
        Scenario scenario =
                new Scenario(1, settings.withBehavior(EVEN_TIMING, DiskSettings.DEFAULT, StorageLimits.DEFAULT));

        assertThat(runMove(scenario, groupId)).isEqualTo(CopyRateController.INITIAL_BYTES_PER_SECOND);
    }

    /** A stalled copy never raises its rate, so the rate of one run depends on how many tasks were slow by chance. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void randomDelaysLowerTheRateOnlyALittle(int groupId) {
        long[] rates = LongStream.rangeClosed(1, 10)
                .map(seed -> runMove(new Scenario(seed, ClusterSettings.createDefault(2, 2, 2)), groupId))
                .sorted()
                .toArray();
        assertThat(rates[1]).as("the second lowest of ten rates").isGreaterThan(100_000_000);
    }

    /** Asserts the rate with slow syncs, and returns the one before them. */
    private static long runMove(Scenario scenario, int groupId) {
        List<Envelope> copyRequests = scenario.recordMessages(Scenario.hasType(CopyRequest.class));
        scenario.submitDeposit();
        submitDeposits(scenario, groupId, 200);
        Fault copyStall = Stream.of(scenario.getSyncFollower(1), scenario.getAsyncFollower(1))
                .max(Comparator.comparing(StorageHost::getNodeId))
                .orElseThrow()
                .stallCopies();
        long moveId = scenario.startMove(0, 1);
        submitDeposits(scenario, groupId, 100);
        long normalRate = getLastRate(copyRequests);

        scenario.cluster.getGroupHosts(groupId).forEach(host -> host.injectLag(0, 0, 10 * MILLISECOND));
        submitDeposits(scenario, groupId, 100);
        assertThat(getLastRate(copyRequests)).isEqualTo(32_000_000);
        assertThat(streamLastRates(copyRequests).max().orElseThrow())
                .as("the highest rate of a relay")
                .isLessThanOrEqualTo(40_000_000);

        scenario.cluster.getGroupHosts(groupId).forEach(host -> host.injectLag(0, 0, 0));
        copyStall.endFault();
        scenario.runForMillis(5_000);
        assertThat(scenario.runMoveCommand(new AdminCommand.GetMove(moveId)).phase())
                .isEqualTo(MoveProgress.Phase.COMPLETED);
        scenario.checkRecovery();
        return normalRate;
    }

    /** Returns the limit of the first of the three members in the chain. */
    private static long getLastRate(List<Envelope> copyRequests) {
        return streamLastRates(copyRequests).min().orElseThrow();
    }

    private static LongStream streamLastRates(List<Envelope> copyRequests) {
        return copyRequests.reversed().stream()
                .limit(3)
                .mapToLong(envelope -> ((CopyRequest) envelope.message()).bytesPerSecond());
    }

    private static void submitDeposits(Scenario scenario, int shardId, int depositCount) {
        for (int index = 0; index < depositCount; index++) {
            scenario.completeWrite(scenario.createDeposit(
                    scenario.players.getShardPlayers(shardId).getFirst()));
            scenario.runForMillis(10);
        }
    }
}
