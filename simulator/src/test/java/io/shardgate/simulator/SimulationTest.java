package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
    private static final int MIN_SEED_COUNT = 250;
    private static final int SEEDS_PER_BATCH = 50;
    private static final int MAX_SEED = 2_000;

    /** Each pair of these must occur in one seed: a trade, a split, an expired key, an erasure, and so on. */
    private static final List<String> FEATURE_EVENTS = List.of(
            "client.trade",
            "admin.SplitShard.Done",
            "client.expiry.FRESH_READ.absent",
            "client.erasure",
            "shardgate_filter_scanned_keys_total",
            "backup.point.CONSISTENT",
            "recovery.lostWrite",
            "restore.clusterCreated",
            "restore.archiveRestored",
            "balancer.started",
            "store.directoryChange",
            "shardgate_pipelined_batches_total",
            "shardgate_late_acks_total",
            "process.yield",
            "admin.UpgradeCluster.Done");

    /** The rarest of these occurs in about 1% of the seeds, so the first ones can miss it. */
    private static final List<String> RARE_EVENTS = List.of(
            "move.handoff",
            "message.RequestSamples",
            "shardgate_move_copy_rounds_total",
            "shardgate_router_transaction_queries_total",
            "recovery.halfDoneTrade",
            "client.slotRead",
            "client.multiSlotRead",
            "client.splitRead",
            "client.halfTradeRetry",
            "client.merge",
            "client.replyRead",
            "client.cancellation",
            "client.erasure.cancelledRequest",
            "client.evictedEntry",
            "upgrade.fromLevel5",
            "admin.RebalanceGroups.Done",
            "admin.RemoveGroup.Done",
            "balancer.split",
            "archive.lateWrite",
            "archive.unmountedCall",
            "feed.comparedTag",
            "feed.resumption",
            "feed.checkedPosition",
            "message.MarkRequest",
            "feed.gap",
            "feed.loss",
            "playerRestore.success",
            "playerRestore.laterGap",
            "verifier.harmlessDamage",
            "verifier.reportedDamage",
            "fault.CLOCK_JUMP",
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
        Set<List<String>> missingEvents = new HashSet<>();
        RARE_EVENTS.forEach(event -> missingEvents.add(List.of(event)));
        FEATURE_EVENTS.forEach(first -> FEATURE_EVENTS.forEach(second -> missingEvents.add(List.of(first, second))));
        // The further members of a process join no group before the upgrade; SharedProcessTest adds them after it.
        FEATURE_EVENTS.stream()
                .filter(event -> !event.equals("admin.UpgradeCluster.Done"))
                .forEach(event -> Stream.of("process.lostSeveralMembers", "disk.linkCompleted")
                        .forEach(sharedEvent -> missingEvents.add(List.of(event, sharedEvent))));
        for (long seedCount = 0; seedCount < MAX_SEED && !missingEvents.isEmpty(); ) {
            long firstSeed = seedCount + 1;
            seedCount = Math.max(MIN_SEED_COUNT, seedCount + SEEDS_PER_BATCH);
            List<Simulation.Result> results = LongStream.rangeClosed(firstSeed, seedCount)
                    .parallel()
                    .mapToObj(seed -> Simulation.runSeed(seed, null))
                    .toList();

            assertThat(results)
                    .allSatisfy(result -> assertThat(result.failure())
                            .as("bin/simulate --seed %d --trace", result.seed())
                            .isNull());
            results.forEach(result -> missingEvents.removeIf(result.coverage().keySet()::containsAll));
        }

        assertThat(missingEvents).as("the events that no seed has had together").isEmpty();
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
