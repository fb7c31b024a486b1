package io.shardgate.bench.scenario;

import io.shardgate.bench.load.LatencyLog;
import io.shardgate.bench.load.LatencyLog.Interval;
import io.shardgate.bench.load.LoadContext;
import io.shardgate.bench.report.Check;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** Measures a capacity with a closed loop. An open loop then offers 60% of it, a multiple of it, and 60% again. */
final class LoadBurst {
    static final String CAPACITY_STREAM = "capacity";
    static final String BEFORE_PHASE = "before";
    static final String AFTER_PHASE = "after";
    /** A p99 up to this multiple of the one before the burst counts as normal. */
    static final double MAX_P99_RATIO = 2;

    private static final double NORMAL_LOAD = 0.6;
    private static final int GOODPUT_INTERVAL_COUNT = 5;
    private static final Duration RECOVERY_TIME = Duration.ofSeconds(2);

    private final String streamName;
    private final double burstLoad;
    private final List<Interval> burstIntervals = new ArrayList<>();
    private double capacity;

    /** The open loop {@code streamName} must have a rate of 1, so that its rate factor is its requests per second. */
    LoadBurst(String streamName, double burstLoad) {
        this.streamName = streamName;
        this.burstLoad = burstLoad;
    }

    void prepareStream(LoadContext context) {
        context.setRateFactor(streamName, 0);
        context.enableLatencyLogs(streamName);
    }

    /** The capacity is the rate at which {@code answerCount} rises. */
    void runPhases(BenchRun run, LongAdder answerCount) throws IOException, InterruptedException {
        LoadContext context = run.getContext();
        capacity = measureCapacity(run, answerCount);
        context.setRateFactor(CAPACITY_STREAM, 0);
        context.setRateFactor(streamName, NORMAL_LOAD * capacity);
        Thread.sleep(RECOVERY_TIME);
        run.runPhase(BEFORE_PHASE, false);

        run.beginPhase("burst");
        context.setRateFactor(streamName, burstLoad * capacity);
        for (int index = 0; index < GOODPUT_INTERVAL_COUNT; index++) {
            long startNanos = System.nanoTime();
            Thread.sleep(run.workloadOptions.getDuration().dividedBy(GOODPUT_INTERVAL_COUNT));
            burstIntervals.add(new Interval(startNanos, System.nanoTime()));
        }
        context.setRateFactor(streamName, NORMAL_LOAD * capacity);
        // Ending a phase samples the servers, which can take long under overload and is part of the recovery time.
        long recoveryEndNanos = System.nanoTime() + RECOVERY_TIME.toNanos();
        run.beginPhase("recovery");
        Thread.sleep(Duration.ofNanos(recoveryEndNanos - System.nanoTime()));
        run.runPhase(AFTER_PHASE, false);
    }

    /** Reports the capacity and the goodput of {@code logs} in {@code unit}. */
    Check checkGoodput(Figures figures, String unit, List<LatencyLog> logs) {
        List<Double> goodputs = burstIntervals.stream()
                .map(interval -> logs.stream()
                        .mapToDouble(log -> log.computeGoodput(interval))
                        .sum())
                .toList();
        figures.addValue("capacity (" + unit + ")", capacity);
        figures.addSeries("goodput in each fifth of the burst (" + unit + ")", goodputs);
        return Check.createMinimum(
                "lowest goodput in the burst (% of capacity)", true, 100 * Collections.min(goodputs) / capacity, 80);
    }

    private static double measureCapacity(BenchRun run, LongAdder answerCount)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        long startCount = answerCount.sum();
        run.runPhase(CAPACITY_STREAM, false);
        return Math.max(1, (answerCount.sum() - startCount) * 1e9 / (System.nanoTime() - startNanos));
    }
}
