package io.shardgate.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.core.runtime.WorkerLane;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs the checks on a simulated clock, with simulated CPU times. */
class WatchdogTest {
    private static final int MAX_CHECK_COUNT = 2_000;

    private final List<RuntimeException> failures = new ArrayList<>();
    private long cpuNanos;
    private long progressCount;
    private long backgroundCount;
    private final Watchdog watchdog = new Watchdog((_, failure) -> failures.add(failure), _ -> cpuNanos);

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "blocked, 1000, 0, 0, 0, 60",
        "spinning, 1000, 1000, 0, 0, 60",
        "spinning beside compactions, 1000, 1000, 1, 0, 60",
        "waiting for compactions, 1000, 0, 1, 0, 600",
        "short of CPU, 1000, 5, 0, 0, 600",
        "paused, 3600000, 0, 0, 0, -1",
        "progressing, 1000, 1000, 0, 1, -1"
    })
    void taskIsJudgedByItsProgress(
            String description,
            long intervalMillis,
            long cpuMillis,
            long backgroundStep,
            long progressStep,
            int expectedCheckCount) {
        watchdog.addTaskSource(
                () -> List.of(new Watchdog.Task(description, List.of(Thread.currentThread()), progressCount)));
        watchdog.setBackgroundProgressCounter(() -> backgroundCount);

        int checkCount = countChecksUntilHang(intervalMillis, () -> {
            cpuNanos += TimeUnit.MILLISECONDS.toNanos(cpuMillis);
            backgroundCount += backgroundStep;
            progressCount += progressStep;
        });

        assertThat(checkCount).isEqualTo(expectedCheckCount);
    }

    @Test
    void blockedArchiveCallIsNoHangAndDelaysNoShutdown() throws Exception {
        WorkerPools pools = new WorkerPools("test", 1);
        watchdog.addTaskSource(() -> pools.streamRunningTasks().toList());
        CompletableFuture<Boolean> release = blockLane(pools, WorkerLane.ARCHIVE);

        assertThat(countChecksUntilHang(1_000, () -> {})).isEqualTo(-1);
        assertThat(pools.awaitShutdown(0)).isTrue();
        release.complete(true);
    }

    @ParameterizedTest
    @EnumSource(value = WorkerLane.class, mode = EnumSource.Mode.EXCLUDE, names = "ARCHIVE")
    void blockedLaneIsReportedWithItsStackAndAnIdleOneIsNot(WorkerLane lane) throws Exception {
        WorkerPools pools = new WorkerPools("test", 1);
        watchdog.addTaskSource(() -> pools.streamRunningTasks().toList());
        pools.getLane(lane).submit(() -> {}).get();
        await().until(() -> pools.streamRunningTasks().findAny().isEmpty());
        assertThat(countChecksUntilHang(1_000, () -> {})).isEqualTo(-1);

        CompletableFuture<Boolean> release = blockLane(pools, lane);
        int checkCount = countChecksUntilHang(1_000, () -> {});
        release.complete(true);

        assertThat(checkCount).isEqualTo(60);
        assertThat(failures.getFirst())
                .hasMessageStartingWith("thread " + lane.name().toLowerCase(Locale.ROOT) + "-test-")
                .hasStackTraceContaining("ThreadPoolExecutor.runWorker");
        assertThat(pools.awaitShutdown(TimeUnit.SECONDS.toNanos(30))).isTrue();
    }

    /** Occupies a thread of {@code lane} until the result is completed. */
    private static CompletableFuture<Boolean> blockLane(WorkerPools pools, WorkerLane lane) {
        CompletableFuture<Boolean> start = new CompletableFuture<>();
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        pools.getLane(lane).execute(() -> {
            start.complete(true);
            release.join();
        });
        start.join();
        return release;
    }

    /** Returns -1 if no hang is reported. */
    private int countChecksUntilHang(long intervalMillis, Runnable intervalAction) {
        for (int checkCount = 0; checkCount < MAX_CHECK_COUNT; checkCount++) {
            if (!watchdog.checkTasks(TimeUnit.MILLISECONDS.toNanos(intervalMillis))) {
                return checkCount;
            }
            intervalAction.run();
        }
        return -1;
    }
}
