package io.shardgate.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SubmissionBacklogTest extends FakeRouterFixture {
    @Test
    void sendsABacklogOfManyBatchesWithoutWaitingForReplies() throws Exception {
        int callCount = 20_000;
        Session session = connectClient(createSettings(startRouter())).createSession();
        // The I/O thread runs this callback, so it finds the whole backlog at once.
        CompletableFuture<Void> submission = session.submitCommand(READ).thenRun(() -> {
            for (int index = 0; index < callCount; index++) {
                assertThat(session.submitCommand(READ)).isNotCompletedExceptionally();
            }
        });
        calls.take().sendReply(1, ":1");
        submission.join();

        for (int index = 0; index < callCount; index++) {
            assertThat(calls.take().getCommand()).isEqualTo("HLEN {p1}:profile");
        }
    }

    @Test
    void recordsAStackTraceOnlyOnTheApplicationsThread() throws Exception {
        FakeRouter router = new FakeRouter(call -> call.sendReply(-1, "-TRYAGAIN overloaded"));
        resources.add(router);
        Session session =
                connectClient(createSettings(router).setRefusalRetried(false)).createSession();

        assertThat(getFailure(session.submitCommand(READ)).getStackTrace()).isEmpty();
        assertThat(catchThrowable(() -> session.executeCommand(READ)).getStackTrace())
                .anyMatch(frame -> frame.getClassName().equals(getClass().getName()));
    }
}
