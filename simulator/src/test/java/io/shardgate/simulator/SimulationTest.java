package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
    private static final int SEEDS_PER_BATCH = 250;
    private static final int MAX_SEED = 2_000;

    /** The rarest of these occurs in about 1% of the seeds, so the first batch can miss it. */
    private static final List<String> RARE_EVENTS = List.of(
            "move.handoff",
            "backup.point.CONSISTENT",
            "backup.point.INCONSISTENT",
            "archive.deletion",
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
            "admin.ResumeGroups.Done",
            "fault.OLD_DISK",
            "fault.SEVERAL_OLD_DISKS",
            "fault.DUPLICATE_ON_CLONED_DISK",
            "operator.mountReplacement",
            "network.wrongNode",
            "fault.ROLL_BACK_METADATA");

    @Test
    void fixedSeedsPassAndReachTheRarePaths() {
        Set<String> events = new HashSet<>();
        for (long firstSeed = 1;
                firstSeed < MAX_SEED && !events.containsAll(RARE_EVENTS);
                firstSeed += SEEDS_PER_BATCH) {
            List<Simulation.Result> results = LongStream.range(firstSeed, firstSeed + SEEDS_PER_BATCH)
                    .parallel()
                    .mapToObj(seed -> Simulation.runSeed(seed, null))
                    .toList();

            assertThat(results)
                    .allSatisfy(result -> assertThat(result.failure())
                            .as("bin/simulate --seed %d --trace", result.seed())
                            .isNull());
            results.forEach(result -> events.addAll(result.coverage().keySet()));
        }
        assertThat(events).containsAll(RARE_EVENTS);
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
