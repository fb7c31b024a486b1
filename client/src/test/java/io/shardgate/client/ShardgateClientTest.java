package io.shardgate.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.client.FakeRouter.ReceivedCall;
import io.shardgate.client.Transaction.Comparison;
import io.shardgate.protocol.FoldedSequences;
import io.shardgate.protocol.InvalidTokenException;
import io.shardgate.protocol.RespReplyParser;
import io.shardgate.protocol.SessionToken;
import io.shardgate.protocol.Slots;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardgateClientTest extends FakeRouterFixture {
    @Test
    void raisesTheEntryAndCarriesItInAToken() throws Exception {
        ShardgateClient client = connectClient(createSettings(startRouter()));
        Session session = client.createSession();
        assertThat(answerCall(session, WRITE, 10).getSequence()).isEqualTo(-1);
        assertThat(answerCall(session, READ, 7).getSequence()).isEqualTo(10);
        ReceivedCall read = answerCall(client.resumeSession(session.exportToken()), READ.withFreshRead(), 10);
        assertThat(read.arguments().subList(2, 5)).containsExactly("10", "1", "");
        assertThat(answerCall(client.resumeSession("NEW"), READ, 10).getSequence())
                .isEqualTo(-1);
        assertThatThrownBy(
                        () -> client.resumeSession(SessionToken.createEmpty(78).toString()))
                .isInstanceOf(InvalidTokenException.class);
    }

    @Test
    void answersSmallCallsWhileALargeReplyArrivesAndIsDecoded() throws Exception {
        Session session = connectClient(createSettings(startRouter())).createSession();
        CompletableFuture<Boolean> decoderGate = new CompletableFuture<>();
        CompletableFuture<String> large = session.submitCommand(Command.createCommand(
                new byte[][] {"GET".getBytes(UTF_8), "{p1}:save".getBytes(UTF_8)},
                reply -> decoderGate.join() + reply.readString()));
        ReceivedCall largeCall = calls.take();
        largeCall.sendFragment(20, 5, "$6\r\nabc");
        answerCall(session, READ, 7);
        largeCall.sendFragment(20, 0, "def\r\n");
        assertThat(answerCall(session, READ, 7).getSequence()).isEqualTo(7);
        decoderGate.complete(true);
        assertThat(large.join()).isEqualTo("trueabcdef");
        assertThat(answerCall(session, READ, 20).getSequence()).isEqualTo(20);
    }

    @Test
    void answersCallsWhileTheLookupOfAnotherRouterBlocks() throws Exception {
        CompletableFuture<Boolean> lookupGate = new CompletableFuture<>();
        CountDownLatch lookupStart = new CountDownLatch(1);
        ClientSettings settings = new ClientSettings(List.of(startRouter().getAddress(), "router.invalid:7400"))
                .setCallTimeout(Duration.ofSeconds(30))
                .setRouterTimeout(Duration.ofSeconds(30));
        settings.hostResolver = address -> {
            if (!address.getHostString().equals("router.invalid")) {
                return HostLookups.resolveAddress(address);
            }
            lookupStart.countDown();
            lookupGate.completeOnTimeout(false, 40, TimeUnit.SECONDS).join();
            return address;
        };
        Session session = connectClient(settings).createSession();
        lookupStart.await();

        answerCall(session, READ, 7);

        assertThat(lookupGate.complete(true)).as("the lookup was still blocked").isTrue();
    }

    @Test
    void failsTheOtherCallsAfterACallbackThrowsAnError() throws Exception {
        ShardgateClient client = connectClient(createSettings(startRouter()));
        Session session = client.createSession();
        session.submitCommand(READ, new Callback<>() {
            @Override
            public void handleResult(Long result) {}

            @Override
            public void handleFailure(ShardgateException failure) {
                throw new AssertionError("thrown by the test's callback");
            }
        });
        CompletableFuture<Long> other = session.submitCommand(READ);
        calls.take();
        calls.take();

        client.close();

        assertThat(other).isCompletedExceptionally();
    }

    @Test
    void sendsLargeRequestOnItsOwnConnection() throws Exception {
        Session session = connectClient(createSettings(startRouter())).createSession();
        Command<Long> largeWrite = Command.createCommand(
                new byte[][] {"HSET".getBytes(UTF_8), "{p1}:save".getBytes(UTF_8), {'f'}, new byte[200_000]},
                RespReplyParser::readInteger);
        ReceivedCall largeCall = answerCall(session, largeWrite, 9);
        ReceivedCall smallCall = answerCall(session, READ, 9);
        assertThat(smallCall.socket()).isNotSameAs(largeCall.socket());
        assertThat(smallCall.getSequence()).isEqualTo(9);
    }

    @Test
    void readsFreshAfterADuplicateThatAnOlderReadOvertook() throws Exception {
        Session session = connectClient(createSettings(startRouter())).createSession();
        CompletableFuture<Long> read = session.submitCommand(READ);
        ReceivedCall readCall = calls.take();
        answerCall(session, WRITE, -1);
        readCall.sendReply(5, ":1");
        read.join();
        assertThat(answerCall(session, READ, 6).getSequence()).isEqualTo(FoldedSequences.foldSequence(5));
        assertThat(answerCall(session, READ, 6).getSequence()).isEqualTo(6);
    }

    @Test
    void retriesWithTheSameRequestIdWhenARouterIsKilled() throws Exception {
        Session session =
                connectClient(createSettings(startRouter(), startRouter())).createSession();
        CompletableFuture<Long> result = session.submitCommand(WRITE);
        ReceivedCall first = calls.take();
        first.router().close();
        ReceivedCall second = calls.take();
        second.sendReply(3, ":5");
        assertThat(result.join()).isEqualTo(5);
        assertThat(second.getRequestId()).isEqualTo(first.getRequestId()).matches("[0-9a-f]{8}-[0-9a-f]{4}-7.{21}");
    }

    @Test
    void sendsAShardToItsPartitionUnlessThatHasNoRouter() throws Exception {
        FakeRouter[] routers = {startRouter(), startRouter(), startRouter(), startRouter()};
        Session session = connectClient(
                        createSettings(routers).setConnectionsPerThread(2).setShardAffinityEnabled(true))
                .createSession();
        int partition = Slots.getShardId(Slots.computeSlot("p1".getBytes(UTF_8)), FakeRouter.SHARD_COUNT) % 2;
        List<FakeRouter> candidates = new ArrayList<>(List.of(routers[partition], routers[partition + 2]));
        while (!candidates.isEmpty()) {
            // Calls use the other partition until this one's connection is ready.
            FakeRouter router;
            do {
                router = answerCall(session, READ, 1).router();
            } while (!candidates.remove(router));
            for (int index = 0; index < 10; index++) {
                assertThat(answerCall(session, READ, 1).router()).isSameAs(router);
            }
            CompletableFuture<Long> result = session.submitCommand(READ);
            calls.take().router().close();
            ReceivedCall retry = calls.take();
            retry.sendReply(1, ":1");
            assertThat(result.join()).isEqualTo(1);
            assertThat(retry.router()).isNotSameAs(router);
        }
    }

    @Test
    void leavesARouterThatIsSilent() throws Exception {
        ClientSettings settings = createSettings(startRouter(), startRouter())
                .setConnectionsPerThread(1)
                .setRouterTimeout(Duration.ofMillis(500));
        CompletableFuture<Long> result =
                connectClient(settings).createSession().submitCommand(WRITE.withRequestId("order-7"));
        ReceivedCall first = calls.take();
        ReceivedCall second = calls.take();
        second.sendReply(3, ":5");
        assertThat(result.join()).isEqualTo(5);
        assertThat(second.router()).isNotSameAs(first.router());
        assertThat(second.getRequestId()).isEqualTo("order-7");
    }

    @Test
    void reportsNotAppliedOnlyWithoutAnUnknownAttempt() throws Exception {
        ShardgateClient client = connectClient(createSettings(startRouter()).setRefusalRetried(false));
        Session session = client.createSession();
        assertThat(failCall(session, WRITE, "-TRYAGAIN throttled")).isInstanceOf(NotAppliedException.class);
        assertThat(failCall(session, WRITE, "-TIMEOUT x", "-TRYAGAIN x", "-BADTOKEN x"))
                .isInstanceOf(OutcomeUnknownException.class);
        assertThat(failCall(session, WRITE, "-REQIDEXPIRED x")).isInstanceOf(OutcomeUnknownException.class);
        assertThat(failCall(session, WRITE, "+not a number")).isInstanceOf(OutcomeUnknownException.class);
        ShardgateException storedReply = failCall(session, WRITE, "-TIMEOUT x", "-WRONGTYPE x");
        assertThat(storedReply).isInstanceOf(NotAppliedException.class);
        assertThat(storedReply.getErrorCode()).isEqualTo("WRONGTYPE");
        assertThat(client.getRetryCounts()).containsEntry("TIMEOUT", 2L).containsEntry("TRYAGAIN", 1L);
    }

    @Test
    void failsAtTheCallTimeout() throws Exception {
        FakeRouter router = startRouter();
        Session session = connectClient(createSettings(router).setCallTimeout(Duration.ofSeconds(3)))
                .createSession();
        CompletableFuture<Long> sentWrite = session.submitCommand(WRITE);
        String requestId = calls.take().getRequestId();
        router.close();
        assertThatThrownBy(() -> session.executeCommand(READ)).isInstanceOf(NotAppliedException.class);
        assertThat(((OutcomeUnknownException) getFailure(sentWrite)).getRequestId())
                .isEqualTo(requestId);
        assertThatThrownBy(() -> session.executeCommand(WRITE))
                .isInstanceOf(NotAppliedException.class)
                .hasMessageContaining("UNAVAILABLE")
                .hasMessageContaining(router.getAddress());
    }

    @Test
    void boundsInFlightCallsAndFailsThemOnClose() throws Exception {
        ShardgateClient client = connectClient(createSettings(startRouter()).setMaxInFlightCount(1));
        Session session = client.createSession();
        CompletableFuture<Long> write = session.submitCommand(WRITE);
        calls.take();
        assertThat(getFailure(session.submitCommand(WRITE)).getErrorCode()).isEqualTo("OVERLOADED");
        client.close();
        assertThat(getFailure(write)).isInstanceOf(OutcomeUnknownException.class);
        assertThat(getFailure(session.submitCommand(WRITE)))
                .isInstanceOf(NotAppliedException.class)
                .hasMessageStartingWith("CLOSED");
    }

    @Test
    void matchesRepliesThatArriveInAnyOrder() throws Exception {
        Session session =
                connectClient(createSettings(startRouter()).setThreadCount(2)).createSession();
        List<CompletableFuture<Long>> results = IntStream.range(0, 3000)
                .parallel()
                .mapToObj(index -> session.submitCommand(Commands.incrementValue("key" + index, index)))
                .toList();
        List<ReceivedCall> receivedCalls = new ArrayList<>();
        while (receivedCalls.size() < results.size()) {
            receivedCalls.add(0, calls.take());
        }
        receivedCalls.forEach(call -> call.sendReply(1, ":" + call.arguments().get(8)));
        assertThat(results.stream().map(result -> result.join().intValue()))
                .containsExactlyElementsOf(IntStream.range(0, 3000).boxed().toList());
        assertThat(session.exportToken().length()).isLessThanOrEqualTo(SessionToken.MAX_TEXT_LENGTH);
    }

    @Test
    void encodesAndDecodesATransaction() throws Exception {
        Session session = connectClient(createSettings(startRouter())).createSession();
        Command<TransactionResult> purchase = new Transaction()
                .requireField("{p1}:profile", "gold", Comparison.GE, 100)
                .addCommand(WRITE)
                .buildCommand();
        CompletableFuture<TransactionResult> applied = session.submitCommand(purchase);
        ReceivedCall call = calls.take();
        assertThat(call.getCommand()).isEqualTo("TXN 5 REQUIRE {p1}:profile gold GE 100 4 HINCRBY {p1}:profile gold 5");
        call.sendReply(1, "*2\r\n:1\r\n*2\r\n+OK\r\n:105");
        assertThat(applied.join().getResult(WRITE)).isEqualTo(105);
        CompletableFuture<TransactionResult> refused = session.submitCommand(purchase);
        calls.take().sendReply(2, "*2\r\n:0\r\n:0");
        assertThat(refused.join().isApplied()).isFalse();
        assertThat(refused.join().getFailedGuardIndex()).isZero();
    }

    @Test
    void refusesInvalidCommandsBeforeSending() {
        assertThatThrownBy(() -> Commands.getValues("{a}", "{b}")).hasMessageStartingWith("CROSSSLOT");
        assertThatThrownBy(() -> Commands.setValue("k", new byte[9 << 20])).hasMessageStartingWith("TOOLARGE value");
        Command<Boolean> largeWrite = Commands.setValue("k", new byte[8 << 20]);
        assertThatThrownBy(() -> new Transaction()
                        .addCommand(largeWrite)
                        .addCommand(largeWrite)
                        .buildCommand())
                .hasMessageStartingWith("TOOLARGE request");
        assertThatThrownBy(() -> WRITE.withRequestId("")).hasMessageContaining("0 bytes");
        assertThatThrownBy(() -> new ClientSettings(List.of("host"))).hasMessageContaining("host:port");
    }

    @Test
    void refusesARouterOfAnotherCluster() throws Exception {
        ClusterIdentity identity = new ClusterIdentity();
        ClientSettings settings = createSettings(startRouter());
        identity.checkRouter(settings.getRouters().get(0), 1, 16);
        assertThatThrownBy(() -> identity.checkRouter(settings.getRouters().get(0), 2, 16))
                .hasMessageContaining("clusterId=2, expected clusterId=1");
    }
}
