package io.shardgate.storage.repair;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;
import static io.shardgate.storage.runtime.NodeContext.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.RepairMessage.StoreReport;
import io.shardgate.core.message.RepairMessage.StoreSize;
import io.shardgate.core.topology.RebuildProgress;
import io.shardgate.core.topology.SpaceLevel;
import io.shardgate.storage.runtime.CopyRateController;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RebuildTrackerTest {
    private static final long SHARD_BYTES = 94_000_000_000L;

    private final RebuildTracker tracker = new RebuildTracker(0);
    private long elapsedSeconds;
    private long copiedBytes;
    private long slowIntervalCount;

    @Test
    void progressCountsFinishedShardsAndTheRunningCopy() {
        tracker.setRemainingShards(Set.of(0, 1));
        assertThat(tracker.getProgress()).isEqualTo(new RebuildProgress(2, 0, 0, 0, -1));
        tracker.recordSizes(List.of(new StoreSize(0, SHARD_BYTES), new StoreSize(1, SHARD_BYTES), new StoreSize(2, 1)));
        tracker.setRemainingShards(Set.of(1));

        runCopy(10, 50_000_000, 0, 0);

        assertThat(tracker.getProgress())
                .isEqualTo(new RebuildProgress(1, SHARD_BYTES + 500_000_000, 2 * SHARD_BYTES, 50_000_000, 1_870));
    }

    @Test
    void rateFollowsTheCommitLatencyWithinItsBounds() {
        runCopy(15, Long.MAX_VALUE, 0, 0);
        assertThat(tracker.getRateLimit()).isEqualTo(CopyRateController.MAX_BYTES_PER_SECOND);

        runCopy(15, Long.MAX_VALUE, 10, 0);
        assertThat(tracker.getRateLimit()).isEqualTo(CopyRateController.MIN_BYTES_PER_SECOND);

        runCopy(20, Long.MAX_VALUE, 1, 0);
        assertThat(tracker.getRateLimit()).isEqualTo(CopyRateController.MAX_BYTES_PER_SECOND);
    }

    @Test
    void rateFallsWhileTheMemberLagsBehindTheLog() {
        runCopy(10, Long.MAX_VALUE, 0, 2);

        assertThat(tracker.getRateLimit()).isEqualTo(CopyRateController.MIN_BYTES_PER_SECOND);
    }

    @Test
    void limitStaysNearTheRateThatTheCopyReaches() {
        runCopy(60, 100_000_000, 0, 0);

        assertThat(tracker.getRateLimit()).isBetween(200_000_000L, 250_000_000L);
    }

    /** The group commits one entry each second. */
    private void runCopy(int durationSeconds, long maxBytesPerSecond, int slowIntervalsPerSecond, int lagSeconds) {
        for (int second = 0; second < durationSeconds; second++) {
            elapsedSeconds++;
            slowIntervalCount += slowIntervalsPerSecond;
            copiedBytes += Math.min(maxBytesPerSecond, tracker.getRateLimit());
            tracker.recordCopiedBytes(copiedBytes);
            StoreReport report = new StoreReport(
                    "primary",
                    false,
                    1,
                    elapsedSeconds,
                    List.of(),
                    0,
                    0,
                    0,
                    MILLISECOND,
                    false,
                    List.of(),
                    SpaceLevel.NORMAL,
                    slowIntervalCount,
                    0,
                    List.of(),
                    List.of(),
                    0,
                    List.of(),
                    false);
            tracker.updateRates(elapsedSeconds * SECOND, report, elapsedSeconds - lagSeconds);
        }
    }
}
