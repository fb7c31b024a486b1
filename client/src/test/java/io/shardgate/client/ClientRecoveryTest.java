package io.shardgate.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelException;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.shardgate.client.FakeRouter.ReceivedCall;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A temporary fault must leave no lasting failure in the client. */
class ClientRecoveryTest extends FakeRouterFixture {
    private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(20);

    @Test
    void connectsAfterSocketsCouldNotBeCreated() throws Exception {
        ClientSettings settings = createSettings(startRouter());
        AtomicInteger attemptCount = new AtomicInteger();
        settings.channelFactory = () -> {
            if (attemptCount.incrementAndGet() <= 3) {
                throw new ChannelException("Too many open files");
            }
            return new NioSocketChannel();
        };
        assertThat(answerCall(connectClient(settings).createSession(), READ, 1).getCommand())
                .startsWith("HLEN");
    }

    @Test
    void blockedCallbackDoesNotHideOtherExpiredCalls() throws Exception {
        FakeRouter router = startRouter();
        Session session = connectClient(createSettings(router).setCallTimeout(Duration.ofSeconds(3)))
                .createSession();
        router.close();
        CountDownLatch outcomes = new CountDownLatch(200);
        CompletableFuture<Long> testEnd = new CompletableFuture<>();
        try {
            for (long i = outcomes.getCount(); i > 0; i--) {
                assertThat(session.submitCommand(READ).exceptionally(failure -> {
                            outcomes.countDown();
                            return testEnd.join();
                        }))
                        .isNotDone();
            }
            assertThat(outcomes.await(WAIT_TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                    .isTrue();
        } finally {
            testEnd.complete(0L);
        }
    }

    @Test
    void leavesARouterThatRefusesEveryCall() throws Exception {
        AtomicReference<FakeRouter> isolatedRouter = new AtomicReference<>();
        FakeRouter[] routers = new FakeRouter[2];
        for (int index = 0; index < routers.length; index++) {
            routers[index] = new FakeRouter(call -> {
                isolatedRouter.compareAndSet(null, call.router());
                call.sendReply(-1, call.router().equals(isolatedRouter.get()) ? "-TRYAGAIN x" : ":1");
            });
        }
        resources.addAll(List.of(routers));
        for (boolean hasAffinity : List.of(false, true)) {
            isolatedRouter.set(null);
            Session session = connectClient(createSettings(routers)
                            .setConnectionsPerThread(1)
                            .setShardAffinityEnabled(hasAffinity)
                            .setRouterTimeout(Duration.ofSeconds(2)))
                    .createSession();
            assertThat(session.submitCommand(WRITE)).succeedsWithin(WAIT_TIMEOUT);
        }
    }

    @Test
    void repetitionFromACallbackAtTheInFlightLimitGetsItsResult() throws Exception {
        Session session = connectClient(createSettings(startRouter()).setMaxInFlightCount(1))
                .createSession();
        assertThat(session.submitCommand(READ)).isNotDone();
        CompletableFuture<Long> result = new CompletableFuture<>();
        session.submitCommand(WRITE, new Callback<>() {
            @Override
            public void handleResult(Long value) {
                result.complete(value);
            }

            @Override
            public void handleFailure(ShardgateException failure) {
                session.submitCommand(WRITE, this);
            }
        });
        calls.take().sendReply(1, ":1");

        ReceivedCall write = calls.poll(WAIT_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        assertThat(write).isNotNull();
        write.sendReply(2, ":5");
        assertThat(result.join()).isEqualTo(5);
    }

    @Test
    void repetitionThroughFuturesAtTheInFlightLimitGetsItsResult() throws Exception {
        Session session = connectClient(createSettings(startRouter()).setMaxInFlightCount(1))
                .createSession();
        assertThat(session.submitCommand(READ)).isNotDone();
        CompletableFuture<Long> result = repeatWrite(session);
        assertThat(result).isNotDone();
        calls.take().sendReply(1, ":1");
        calls.take().sendReply(2, ":5");
        assertThat(result.join()).isEqualTo(5);
    }

    private static CompletableFuture<Long> repeatWrite(Session session) {
        return session.submitCommand(WRITE).exceptionallyCompose(failure -> repeatWrite(session));
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "2, 0", "2, 1"})
    void avoidsARefusingRouterThatHasNoReplacement(int isolatedCount, int deadCount) throws Exception {
        AtomicInteger refusalCount = new AtomicInteger();
        FakeRouter[] routers = new FakeRouter[isolatedCount + 1];
        for (int index = 0; index < isolatedCount; index++) {
            routers[index] = new FakeRouter(call -> {
                refusalCount.incrementAndGet();
                call.sendReply(-1, "-TRYAGAIN x");
            });
        }
        routers[isolatedCount] = new FakeRouter(call -> call.sendReply(1, ":1"));
        resources.addAll(List.of(routers));
        List.of(routers).subList(0, deadCount).forEach(FakeRouter::close);
        Session session = connectClient(
                        createSettings(routers).setConnectionsPerThread(2).setRouterTimeout(Duration.ofSeconds(1)))
                .createSession();
        for (int directCount = 0; directCount < 50; ) {
            int formerCount = refusalCount.get();
            assertThat(formerCount).isLessThan(500);
            session.executeCommand(READ);
            directCount = refusalCount.get() == formerCount ? directCount + 1 : 0;
            Thread.sleep(20);
        }
    }

    @Test
    void laterWritesStartWithTheSuggestedTime() throws Exception {
        Session session = connectClient(createSettings(startRouter())).createSession();
        CompletableFuture<Long> first = session.submitCommand(WRITE);
        calls.take().sendReply(-1, "-REQIDEXPIRED x; generate new IDs with time=5000000");
        calls.take().sendReply(1, ":5");
        assertThat(first.join()).isEqualTo(5);

        assertThat(UUID.fromString(answerCall(session, WRITE, 2).getRequestId()).getMostSignificantBits() >>> 16)
                .isBetween(4_900_000L, 5_100_000L);
    }

    @Test
    void badTokenInvalidatesTheEntriesOfAllShards() throws Exception {
        Session session = connectClient(createSettings(startRouter())).createSession();
        Command<Long> otherRead = Commands.countFields("{p2}:profile");
        answerCall(session, READ, 5);
        answerCall(session, otherRead, 6);
        assertThat(failCall(session, READ, "-BADTOKEN x").getErrorCode()).isEqualTo("BADTOKEN");

        assertThat(answerCall(session, otherRead, 3).getSequence()).isEqualTo(-1);
        assertThat(answerCall(session, otherRead, 3).getSequence()).isEqualTo(3);
    }
}
