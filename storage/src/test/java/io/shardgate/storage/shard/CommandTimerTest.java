package io.shardgate.storage.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.core.runtime.Environment;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommandTimerTest {
    private long nowNanos;
    private long cpuNanos;
    private int progressReportCount;
    private boolean isDelayingWrites;
    private boolean isStopped;

    @Test
    void commandThatDelaysWritesLeavesItsSizeClass() {
        CommandTimer timer = createTimer(Long.MAX_VALUE);
        isDelayingWrites = true;

        assertThatThrownBy(() -> timer.callTask(() -> runSteps(timer, 10)))
                .isInstanceOf(ReadLimitExceededException.class);

        assertThat(nowNanos).isBetween(MILLISECONDS.toNanos(700), MILLISECONDS.toNanos(800));
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 10})
    void commandOfTheLastSizeClassFinishesAndReportsProgress(int cpuMillisPerStep) {
        CommandTimer timer = createTimer(Long.MAX_VALUE);

        assertThat(timer.callTask(() -> runSteps(timer, cpuMillisPerStep))).isEqualTo(MILLISECONDS.toNanos(1_000_000));
        assertThat(progressReportCount).isEqualTo(100_000);
    }

    @Test
    void commandLeavesASizeClassWhoseCpuTimeItExceeds() {
        CommandTimer timer = createTimer(MILLISECONDS.toNanos(100));

        assertThatThrownBy(() -> timer.callTask(() -> runSteps(timer, 1)))
                .isInstanceOf(ReadLimitExceededException.class);

        assertThat(cpuNanos).isEqualTo(MILLISECONDS.toNanos(101));
    }

    @Test
    void commandEndsWhenItsNodeStops() {
        CommandTimer timer = createTimer(Long.MAX_VALUE);
        isStopped = true;

        assertThatThrownBy(() -> timer.callTask(() -> runSteps(timer, 10)))
                .isInstanceOf(ReadLimitExceededException.class);
    }

    /** Each step takes 10 ms. Returns the time at the end. */
    private long runSteps(CommandTimer timer, long cpuMillisPerStep) {
        for (int stepIndex = 0; stepIndex < 100_000; stepIndex++) {
            nowNanos += MILLISECONDS.toNanos(10);
            cpuNanos += MILLISECONDS.toNanos(cpuMillisPerStep);
            timer.checkTime(isDelayingWrites);
        }
        return nowNanos;
    }

    private CommandTimer createTimer(long maxCpuNanos) {
        Environment environment = (Environment) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Environment.class},
                (_, method, _) -> switch (method.getName()) {
                    case "getNanoTime" -> nowNanos;
                    case "isStopped" -> isStopped;
                    case "reportTaskProgress" -> ++progressReportCount;
                    default -> cpuNanos;
                });
        return new CommandTimer(environment, maxCpuNanos);
    }
}
