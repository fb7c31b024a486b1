package io.shardgate.peers;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.bench.driver.Outcome;
import io.shardgate.bench.driver.Request;
import io.shardgate.bench.driver.Request.Answer;
import io.shardgate.bench.driver.Request.RequestType;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class BlockingExecutorTest {
    @Test
    void retriesUntilAnAttemptAnswers() {
        BlockingExecutor executor = new BlockingExecutor(1, Duration.ofMinutes(1));
        AtomicInteger attemptCount = new AtomicInteger();
        Supplier<Answer> attempt =
                () -> attemptCount.incrementAndGet() < 3 ? failAttempt() : Request.Answer.createState(0, 0, 0);
        assertThat(runRequest(executor, RequestType.CREATE, attempt)).isEqualTo(Request.Answer.createState(0, 0, 0));
        assertThat(executor.getRetryCounts()).isEqualTo(Map.of("IllegalStateException", 2L));
    }

    @Test
    void reportsOnlyFailedWritesAsUnknown() {
        BlockingExecutor executor = new BlockingExecutor(1, Duration.ofSeconds(1));
        Answer write = runRequest(executor, RequestType.CREATE, BlockingExecutorTest::failAttempt);
        Answer read = runRequest(executor, RequestType.READ_PROFILE, BlockingExecutorTest::failAttempt);
        assertThat(write.outcome()).isEqualTo(Outcome.UNKNOWN);
        assertThat(read.outcome()).isEqualTo(Outcome.NOT_APPLIED);
        assertThat(read.errorText()).isEqualTo("IllegalStateException connection reset");
    }

    private static Answer failAttempt() {
        throw new IllegalStateException("connection reset");
    }

    private static Answer runRequest(BlockingExecutor executor, RequestType type, Supplier<Answer> attempt) {
        CompletableFuture<Answer> future = new CompletableFuture<>();
        Request request = new Request(type, 0, false, null) {
            @Override
            public void completeRequest(Answer answer) {
                future.complete(answer);
            }
        };
        executor.submitRequest(request, attempt);
        return future.join();
    }
}
