package io.shardgate.storage.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.shardgate.core.row.TimeLimitExceededException;
import io.shardgate.core.runtime.Environment;
import io.shardgate.testing.ExpectedFailure;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

class CommandTimerTest {
    private static final long TIMEOUT_MILLIS = 1_500;

    private long nowNanos;
    private long cpuNanos;
    private boolean isDelayingWrites;

    @Test
    void commandThatDelaysWritesExpiresEarly() {
        CommandTimer timer = createTimer(Long.MAX_VALUE);
        isDelayingWrites = true;

        assertThatThrownBy(() -> timer.callTask(() -> runSteps(timer, 10)))
                .isInstanceOf(ReadLimitExceededException.class);

        assertThat(nowNanos).isBetween(MILLISECONDS.toNanos(700), MILLISECONDS.toNanos(800));
        assertThat(timer.isExpired()).isTrue();
    }

    @Test
    void commandThatComputesForTooLongFailsBeforeItsTimeout() {
        CommandTimer timer = createTimer(Long.MAX_VALUE);

        Throwable failure = timer.callTask(() -> catchThrowable(() -> runSteps(timer, 10)));

        assertThat(failure).isInstanceOf(TimeLimitExceededException.class).hasMessageStartingWith("TOOLARGE");
        assertThat(nowNanos).isBetween(MILLISECONDS.toNanos(1_100), MILLISECONDS.toNanos(1_200));
        assertThat(timer.isExpired()).isFalse();
    }

    @Test
    void commandThatMostlyWaitsExpires() {
        CommandTimer timer = createTimer(Long.MAX_VALUE);

        assertThatThrownBy(() -> timer.callTask(() -> runSteps(timer, 4)))
                .isInstanceOf(ReadLimitExceededException.class);

        assertThat(nowNanos).isGreaterThan(MILLISECONDS.toNanos(TIMEOUT_MILLIS));
        assertThat(timer.isExpired()).isTrue();
    }

    @Test
    void commandLeavesASizeClassWhoseCpuTimeItExceeds() {
        CommandTimer timer = createTimer(MILLISECONDS.toNanos(100));

        assertThatThrownBy(() -> timer.callTask(() -> runSteps(timer, 10)))
                .isInstanceOf(ReadLimitExceededException.class);

        assertThat(timer.isExpired()).isFalse();
    }

    /** Other writes fill the tail during each attempt. An expired attempt tells the client to retry. */
    @Test
    @ExpectedFailure("an attempt with a final outcome")
    void longWriteBesideOtherWritesGetsAFinalOutcome() {
        isDelayingWrites = true;
        boolean hasOutcome = false;
        for (int attemptIndex = 0; attemptIndex < 10 && !hasOutcome; attemptIndex++) {
            nowNanos = 0;
            CommandTimer timer = createTimer(Long.MAX_VALUE);
            Throwable _ = timer.callTask(() -> catchThrowable(() -> runSteps(timer, 10)));
            hasOutcome = !timer.isExpired();
        }

        assertThat(hasOutcome).as("an attempt with a final outcome").isTrue();
    }

    /** Each step takes 10 ms. Returns the time at the end. */
    private long runSteps(CommandTimer timer, long cpuMillisPerStep) {
        for (int stepIndex = 0; stepIndex < 1_000; stepIndex++) {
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
                (_, method, _) -> method.getName().equals("getNanoTime") ? nowNanos : cpuNanos);
        return new CommandTimer(environment, 0, TIMEOUT_MILLIS, maxCpuNanos);
    }
}
