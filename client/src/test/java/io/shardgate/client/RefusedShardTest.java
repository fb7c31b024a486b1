package io.shardgate.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.client.FakeRouter.ReceivedCall;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The router holds each login of one shard for 300 ms, and then refuses it. */
class RefusedShardTest extends FakeRouterFixture {
    private static final String SAVE_GAME = "x".repeat(100_000);
    private static final Command<Optional<String>> REFUSED_LOGIN = Commands.getValue("{a}:save");
    private static final Command<Optional<String>> HEALTHY_LOGIN = Commands.getValue("{b}:save");
    private static final Command<Optional<String>> SAME_SHARD_LOGIN = Commands.getValue("{a}:inventory");
    private static final Duration LONG_TIMEOUT = Duration.ofSeconds(30);

    private final Semaphore refusedAttempts = new Semaphore(0);
    private volatile boolean isRefusing = true;
    private ShardgateClient client;

    @Test
    void servesOtherShardsAndResumesAfterTheOutage() throws IOException {
        List<CompletableFuture<Optional<String>>> logins = submitRefusedLogins(LONG_TIMEOUT);
        assertThat(client.createSession().executeCommand(HEALTHY_LOGIN)).contains(SAVE_GAME);
        assertThat(logins.stream().filter(CompletableFuture::isDone).count()).isZero();

        isRefusing = false;
        assertThat(logins).allMatch(login -> login.join().orElseThrow().equals(SAVE_GAME));
    }

    @Test
    void failsEveryWaitingLoginWithinItsTimeout() throws IOException {
        assertThat(submitRefusedLogins(Duration.ofSeconds(5)))
                .map(login -> getFailure(login).getErrorCode())
                .isSubsetOf(RetryPolicy.TRYAGAIN, RetryPolicy.TIMEOUT);
    }

    @Test
    void failsEveryWaitingLoginWhenTheClientCloses() throws IOException {
        List<CompletableFuture<Optional<String>>> logins = submitRefusedLogins(LONG_TIMEOUT);
        assertThat(client.createSession().executeCommand(HEALTHY_LOGIN)).contains(SAVE_GAME);

        client.close();
        assertThat(logins).map(login -> getFailure(login).getErrorCode()).containsOnly(ShardgateException.CLOSED);
    }

    @Test
    void keyThatIsAlwaysRefusedBlocksNoOtherKeyOfItsShard() throws IOException, InterruptedException {
        connectAndLearnReplySize(LONG_TIMEOUT);
        assertThat(client.createSession().executeCommand(SAME_SHARD_LOGIN)).contains(SAVE_GAME);
        var refusedLogins = Stream.generate(() -> client.createSession().submitCommand(REFUSED_LOGIN))
                .limit(10)
                .toList();
        // The last two of these attempts are probes.
        refusedAttempts.acquire(12);

        assertThat(client.createSession().executeCommand(SAME_SHARD_LOGIN)).contains(SAVE_GAME);
        assertThat(refusedLogins).noneMatch(CompletableFuture::isDone);
    }

    private void connectAndLearnReplySize(Duration callTimeout) throws IOException {
        FakeRouter router = new FakeRouter(this::answerLogin);
        resources.add(router);
        client = connectClient(createSettings(router).setCallTimeout(callTimeout));
        assertThat(client.createSession().executeCommand(HEALTHY_LOGIN)).contains(SAVE_GAME);
    }

    private List<CompletableFuture<Optional<String>>> submitRefusedLogins(Duration callTimeout) throws IOException {
        connectAndLearnReplySize(callTimeout);
        return Stream.generate(() -> client.createSession().submitCommand(REFUSED_LOGIN))
                .limit(1_000)
                .toList();
    }

    private void answerLogin(ReceivedCall call) {
        if (isRefusing && call.getCommand().equals("GET {a}:save")) {
            refusedAttempts.release();
            CompletableFuture.delayedExecutor(300, MILLISECONDS, Runnable::run)
                    .execute(() -> call.sendReply(-1, "-TRYAGAIN the group is unavailable"));
        } else {
            call.sendReply(1, "$" + SAVE_GAME.length() + "\r\n" + SAVE_GAME);
        }
    }
}
