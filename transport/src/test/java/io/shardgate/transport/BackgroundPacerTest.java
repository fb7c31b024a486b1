package io.shardgate.transport;

import static io.shardgate.transport.BackgroundBudget.MAX_DEBT_NANOS;
import static io.shardgate.transport.BackgroundBudget.MIN_CORES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class BackgroundPacerTest {
    @Test
    void delaysButCompletesTasksWhileRequestThreadsAlwaysWait() throws Exception {
        int taskCount = 12;
        AtomicLong cpuNanos = new AtomicLong();
        long startNanos = System.nanoTime();
        BackgroundPacer pacer = new BackgroundPacer(
                new BackgroundBudget(() -> 1_000 * (System.nanoTime() - startNanos), startNanos), cpuNanos::get);

        for (int index = 1; index <= taskCount; index++) {
            assertThat(pacer.callTask(() -> cpuNanos.addAndGet(MAX_DEBT_NANOS))).isEqualTo(index * MAX_DEBT_NANOS);
        }

        assertThat(System.nanoTime() - startNanos).isGreaterThan((long) (MAX_DEBT_NANOS / MIN_CORES / 2));
    }

    @Test
    void meterCountsTheRunQueueWaitOfAddedThreadsOnly() {
        assumeTrue(Files.exists(Path.of("/proc/thread-self/schedstat")));
        RunQueueMeter meter = new RunQueueMeter();
        assertThat(meter.readWaitNanos()).isZero();

        meter.addCurrentThread();

        await().pollInSameThread().until(() -> meter.readWaitNanos() > 0);
    }
}
