package io.shardgate.client;

import static io.shardgate.client.RetryBudget.ANSWERS_PER_RETRY;
import static io.shardgate.client.RetryBudget.MAX_RETRY_COUNT;
import static io.shardgate.client.RetryBudget.MIN_RETRIES_PER_SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RetryBudgetTest {
    private final RetryBudget budget = new RetryBudget(0);

    @Test
    void allowsABurstAndThenAShareOfTheAnswers() {
        assertThat(acquireAllRetries(0)).isEqualTo(MAX_RETRY_COUNT);
        for (int i = 0; i < 10 * ANSWERS_PER_RETRY; i++) {
            budget.recordAnswer();
        }

        assertThat(acquireAllRetries(0)).isEqualTo(10);
    }

    @Test
    void refillsWithTimeUpToTheBurst() {
        acquireAllRetries(0);

        assertThat(acquireAllRetries(100_100_000)).isEqualTo(MIN_RETRIES_PER_SECOND / 10);
        assertThat(acquireAllRetries(TimeUnit.HOURS.toNanos(1))).isEqualTo(MAX_RETRY_COUNT);
    }

    @Test
    void exemptRetriesMayExceedTheBurst() {
        for (int i = 0; i < 10_000; i++) {
            budget.exemptRetry();
        }

        assertThat(acquireAllRetries(0)).isEqualTo(MAX_RETRY_COUNT + 10_000);
    }

    @Test
    void delaysNoRetryWhileEachIsAnswered() {
        for (int i = 0; i < 10 * MAX_RETRY_COUNT; i++) {
            assertThat(budget.tryAcquireRetry(0)).isTrue();
            budget.recordAnswer();
            budget.refundRetry();
        }
    }

    private int acquireAllRetries(long nowNanos) {
        int count = 0;
        while (budget.tryAcquireRetry(nowNanos)) {
            count++;
        }
        return count;
    }
}
