package io.shardgate.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.client.FakeRouter.ReceivedCall;
import io.shardgate.protocol.FoldedSequences;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a failed call reports, and what it leaves in its session. */
class CallOutcomeTest extends FakeRouterFixture {
    private static final Command<Long> REPEATED_WRITE = WRITE.withRequestId("order-7");
    private static final String EXPIRED_ERROR = "-REQIDEXPIRED x; generate new IDs with time=5000";
    private static final String FUTURE_ERROR =
            "-ERR the request ID is too far in the future; generate new IDs with time=5000";

    @ParameterizedTest
    @ValueSource(strings = {"-TRYAGAIN x", "-BADTOKEN x", "-NOAUTH x", "-UNFAMILIAR x"})
    void refusalBeforeTheLookupOfTheCallersIdHasUnknownOutcome(String error) throws Exception {
        Session session = connectClient(createSettings(startRouter()).setRefusalRetried(false))
                .createSession();
        assertThat(failCall(session, REPEATED_WRITE, error)).isInstanceOf(OutcomeUnknownException.class);
        assertThat(failCall(session, REPEATED_WRITE, "-WRONGTYPE x")).isInstanceOf(NotAppliedException.class);
    }

    @Test
    void badTokenOfACancelledFutureLeavesTheRefusedEntry() throws Exception {
        ShardgateClient client =
                connectClient(createSettings(startRouter()).setThreadCount(1).setConnectionsPerThread(1));
        Session session = client.createSession();
        answerCall(session, WRITE, 7);
        CompletableFuture<Long> read = session.submitCommand(READ);
        ReceivedCall refusedCall = calls.take();

        read.cancel(false);
        refusedCall.sendReply(-1, "-BADTOKEN lost");
        // This reply follows the refusal on the only connection.
        answerCall(client.createSession(), READ, 1);

        assertThat(answerCall(session, READ, 7).arguments().get(2)).isEqualTo("7");
    }

    @Test
    void unsentCallWithTheCallersIdHasUnknownOutcome() throws Exception {
        FakeRouter router = startRouter();
        ShardgateClient client =
                connectClient(createSettings(router).setMaxInFlightCount(1).setCallTimeout(Duration.ofSeconds(3)));
        Session session = client.createSession();
        CompletableFuture<Long> read = session.submitCommand(READ);
        assertUnknownOutcome(session, "OVERLOADED");

        router.close();
        assertThat(getFailure(read)).isInstanceOf(NotAppliedException.class);
        assertUnknownOutcome(session, "UNAVAILABLE");

        client.close();
        assertUnknownOutcome(session, "CLOSED");
    }

    @ParameterizedTest
    @ValueSource(strings = {"-WRONGTYPE x", "-TXNABORT 0 x", "+not a number"})
    void errorRaisesTheEntryOrMakesTheNextReadFresh(String reply) throws Exception {
        Session session = connectClient(createSettings(startRouter())).createSession();
        answerCall(session, READ, 5);
        CompletableFuture<Long> failing = session.submitCommand(READ);
        calls.take().sendReply(9, reply);
        assertThat(getFailure(failing)).isInstanceOf(NotAppliedException.class);
        assertThat(answerCall(session, READ, 9).getSequence()).isEqualTo(9);

        assertThat(failCall(session, READ, reply)).isInstanceOf(NotAppliedException.class);
        assertThat(answerCall(session, READ, 12).getSequence()).isEqualTo(FoldedSequences.foldSequence(9));
    }

    @ParameterizedTest
    @ValueSource(strings = {EXPIRED_ERROR, FUTURE_ERROR})
    void generatedIdIsReplacedWithOneOfTheSuggestedTime(String error) throws Exception {
        Session session = connectClient(createSettings(startRouter())).createSession();
        CompletableFuture<Long> result = session.submitCommand(WRITE);
        calls.take().sendReply(-1, error);
        ReceivedCall retry = calls.take();
        retry.sendReply(1, ":5");

        assertThat(UUID.fromString(retry.getRequestId()).getMostSignificantBits() >>> 16)
                .isEqualTo(5000);
        assertThat(result.join()).isEqualTo(5);
    }

    @ParameterizedTest
    @ValueSource(strings = {EXPIRED_ERROR, FUTURE_ERROR})
    void idThatMayHaveBeenAppliedIsNotReplaced(String error) throws Exception {
        Session session = connectClient(createSettings(startRouter())).createSession();
        assertThat(failCall(session, WRITE, "-TIMEOUT x", error))
                .isInstanceOf(OutcomeUnknownException.class)
                .hasMessageStartingWith(error.substring(1));
        assertThat(failCall(session, REPEATED_WRITE, error)).hasMessageStartingWith(error.substring(1));
        assertThat(calls).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {FUTURE_ERROR, "-ERR unknown pool 'asia'"})
    void temporaryRefusalDoesNotExcludeADelayedEarlierAttempt(String error) throws Exception {
        Session session = connectClient(createSettings(startRouter())).createSession();
        assertThat(failCall(session, REPEATED_WRITE, error)).isInstanceOf(OutcomeUnknownException.class);
        assertThat(failCall(session, WRITE, "-TIMEOUT x", error)).isInstanceOf(OutcomeUnknownException.class);
    }

    @Test
    void unknownPoolInTheOnlyAttemptIsNotApplied() throws Exception {
        Session session = connectClient(createSettings(startRouter())).createSession();
        assertThat(failCall(session, WRITE, "-ERR unknown pool 'asia'")).isInstanceOf(NotAppliedException.class);
    }

    private static void assertUnknownOutcome(Session session, String errorCode) {
        assertThat(getFailure(session.submitCommand(REPEATED_WRITE)))
                .isInstanceOf(OutcomeUnknownException.class)
                .hasMessageStartingWith(errorCode)
                .hasMessageContaining("requestId=order-7");
    }
}
