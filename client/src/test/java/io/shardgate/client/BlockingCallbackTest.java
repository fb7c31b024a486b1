package io.shardgate.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.client.FakeRouter.ReceivedCall;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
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
}
