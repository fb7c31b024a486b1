package io.shardgate.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.client.FakeRouter.ReceivedCall;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class BlockingCallbackTest extends FakeRouterFixture {
    private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(20);

    /** Callbacks block on it, as on a lock of the application. */
    private final CompletableFuture<Long> testEnd = new CompletableFuture<>();

    @AfterEach
    void unblockCallbacks() {
        testEnd.complete(0L);
    }

    @Test
    void joinInsideCallbackFailsOnlyThatCallback() throws Exception {
        Session session = connectClient(createSettings(startRouter())).createSession();
        CompletableFuture<Long> outer = session.submitCommand(READ)
                .thenApply(count -> session.submitCommand(READ)
                        .applyToEither(testEnd, value -> value)
                        .join());
        calls.take().sendReply(1, ":1");

        assertThat(outer)
                .failsWithin(WAIT_TIMEOUT)
                .withThrowableThat()
                .withCauseInstanceOf(IllegalStateException.class);
        calls.take().sendReply(1, ":1");
        answerCall(session, READ, 1);
    }

    @Test
    void callsEndAtTheirTimeoutWhileCallbacksBlock() throws Exception {
        Session session = connectClient(createSettings(startRouter()).setCallTimeout(Duration.ofSeconds(3)))
                .createSession();
        CountDownLatch blockStart = new CountDownLatch(1);
        CompletableFuture<Long> blocking = session.submitCommand(READ).handle((count, failure) -> {
            blockStart.countDown();
            return testEnd.join();
        });
        ReceivedCall blockingCall = calls.take();
        CompletableFuture<Long> blockingOnFailure =
                session.submitCommand(READ).exceptionally(failure -> testEnd.join());
        CompletableFuture<Long> sentWrite = session.submitCommand(WRITE);
        calls.take();
        calls.take();
        blockingCall.sendReply(1, ":1");
        blockStart.await();
        CompletableFuture<Long> unsentWrite = session.submitCommand(WRITE);

        for (CompletableFuture<Long> write : List.of(sentWrite, unsentWrite)) {
            assertThat(write)
                    .failsWithin(WAIT_TIMEOUT)
                    .withThrowableThat()
                    .withCauseInstanceOf(OutcomeUnknownException.class);
        }

        unblockCallbacks();
        assertThat(CompletableFuture.allOf(blocking, blockingOnFailure)).succeedsWithin(WAIT_TIMEOUT);
        assertThat(answerCall(session, READ, 1).getCommand()).startsWith("HLEN");
    }

    @Test
    void blockingCallEndsBeforeThousandsOfBlockedCallbacks() throws Exception {
        Session session = connectClient(createSettings(startRouter()).setCallTimeout(Duration.ofSeconds(3)))
                .createSession();
        AtomicInteger blockedCount = new AtomicInteger();
        List<CompletableFuture<Long>> reads = Stream.generate(
                        () -> session.submitCommand(READ).exceptionally(failure -> {
                            blockedCount.incrementAndGet();
                            return testEnd.join();
                        }))
                .limit(2_000)
                .toList();

        assertThatThrownBy(() -> session.executeCommand(WRITE)).isInstanceOf(OutcomeUnknownException.class);
        assertThat(blockedCount).hasValueLessThan(reads.size());
    }

    @Test
    void refusalNeedsNoThreadOfTheCommonPool() throws Exception {
        ShardgateClient client = connectClient(createSettings(startRouter()));
        client.close();
        // Unlike a future's join, a semaphore does not make the pool add a thread.
        Semaphore permits = new Semaphore(0);
        int threadCount = 2 * ForkJoinPool.getCommonPoolParallelism()
                + ForkJoinPool.commonPool().getPoolSize();
        resources.add(() -> permits.release(threadCount));
        CountDownLatch blockStart = new CountDownLatch(ForkJoinPool.getCommonPoolParallelism());
        for (int index = 0; index < threadCount; index++) {
            ForkJoinPool.commonPool().execute(() -> {
                blockStart.countDown();
                permits.acquireUninterruptibly();
            });
        }
        blockStart.await();

        assertThat(client.createSession().submitCommand(READ))
                .failsWithin(WAIT_TIMEOUT)
                .withThrowableThat()
                .withCauseInstanceOf(NotAppliedException.class);
        assertThatThrownBy(() -> client.createSession().executeCommand(READ)).hasMessageStartingWith("CLOSED");
    }

    @Test
    void closeWaitsForTheCallbacksOfUnsentCalls() throws Exception {
        FakeRouter router = startRouter();
        ShardgateClient client = connectClient(createSettings(router));
        CompletableFuture<Long> sentRead = client.createSession().submitCommand(READ);
        calls.take();
        router.close();
        while (client.getRetryCounts().getOrDefault(RetryPolicy.DISCONNECTED, 0L) == 0) {
            Thread.sleep(1);
        }
        List<CompletableFuture<Long>> writes = Stream.generate(() -> client.createSession()
                        .submitCommand(WRITE)
                        .whenComplete((result, failure) -> LockSupport.parkNanos(5_000_000)))
                .limit(200)
                .toList();

        client.close();
        assertThat(writes.stream().filter(CompletableFuture::isDone).count()).isEqualTo(200);
        assertThat(sentRead).isCompletedExceptionally();
    }
}
