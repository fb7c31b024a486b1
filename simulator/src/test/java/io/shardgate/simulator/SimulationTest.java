package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
    private static final int SEED_COUNT = 250;

    @Test
    void fixedSeedsPassAndReachTheRarePaths() {
        List<Simulation.Result> results = LongStream.rangeClosed(1, SEED_COUNT)
                .parallel()
                .mapToObj(seed -> Simulation.runSeed(seed, null))
                .toList();

        assertThat(results)
                .allSatisfy(result -> assertThat(result.failure())
                        .as("bin/simulate --seed %d --trace", result.seed())
                        .isNull());
        assertThat(results.stream()
                        .flatMap(result -> result.coverage().keySet().stream())
                        .distinct())
                .contains(
                        "move.handoff",
                        "move.abort",
                        "recovery.lostWrite",
                        "message.FetchStore",
                        "disk.TRUNCATE_LOG",
                        "disk.DISCARD_LOG",
                        "disk.corruptionDetected",
                        "process.stoppedInsideDiskCall",
                        "message.FollowReply.snapshot",
                        "message.FenceReply.unverified",
                        "message.DataReply.duplicate",
                        "message.DataRefusal.STALE_ROUTE",
                        "message.DataRefusal.THROTTLED",
                        "message.DataRefusal.OUTCOME_UNKNOWN",
                        "client.duplicate.REQIDEXPIRED",
                        "admin.ReplaceNode.Done",
                        "fault.OLD_DISK",
                        "fault.DUPLICATE_ON_CLONED_DISK",
                        "operator.mountReplacement",
                        "network.wrongNode",
                        "fault.ROLL_BACK_METADATA");
    }

    /** In these seeds a follower with a wrong clock acknowledges without a session, while the other follower is down. */
    @ParameterizedTest
    @ValueSource(longs = {2_048_480, 2_096_657})
    void clockOfOneFollowerDoesNotAdvanceTheWatermark(long seed) {
        assertThat(Simulation.runSeed(seed, null).failure()).isNull();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void seedReplaysExactly(long seed) {
        List<String> firstTrace = new ArrayList<>();
        List<String> secondTrace = new ArrayList<>();
        Simulation.Result traced = LogTrace.runSeed(seed, firstTrace::add);
        LogTrace.runSeed(seed, secondTrace::add);

        assertThat(firstTrace).hasSizeGreaterThan(1000).isEqualTo(secondTrace);
        assertThat(Simulation.runSeed(seed, null)).isEqualTo(traced);
    }
}
