package io.shardgate.router.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.message.DataMessage.RoutingHints;
import io.shardgate.protocol.CallSequences;
import io.shardgate.protocol.FoldedSequences;
import io.shardgate.protocol.RespValues;
import io.shardgate.router.RouterFixture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(booleans = {false, true})
class DuplicateCallsTest {
    private final RouterFixture fixture = new RouterFixture();
    private final RecordingClient client = new RecordingClient(fixture.router);
    private final boolean supportsTransactions;

    DuplicateCallsTest(boolean supportsTransactions) {
        this.supportsTransactions = supportsTransactions;
    }

    @Test
    void duplicatesShareOnlyAReplyThatWasRequestedAfterTheirArrival() {
        sendCalls("5 0 r INCR b", "5 0 r INCR b");
        client.sendCommands("CALL 3 5 0 r INCR b");
        fixture.sendReply(fixture.takeOnlyRequest(), ":4\r\n", 9);
        assertThat(client.takeOutput()).isEqualTo("*3\r\n:1\r\n:9\r\n:4\r\n");

        fixture.sendReply(fixture.takeOnlyRequest(), ":4\r\n", 9);
        assertThat(client.takeOutput()).isEqualTo("*3\r\n:2\r\n:9\r\n:4\r\n*3\r\n:3\r\n:9\r\n:4\r\n");
    }

    /** Without the options TRANSACTIONS and ENTRIES, every read is fresh. */
    @Test
    void duplicateReadGetsTheReplyOfItsOriginalUnlessItIsFresh() {
        sendCalls("5 0  HLEN b", "5 0  HLEN b");
        if (supportsTransactions) {
            assertOneRequestAnswersBothCalls();
        } else {
            assertThat(fixture.takeRequests())
                    .hasSize(2)
                    .allMatch(request -> request.message().isFresh());
        }
    }

    @Test
    void duplicateWithoutAnEntryGetsOnlyAFoldedOne() {
        sendCallsBehindRefusedOriginal("-1 0 r INCR b");
        fixture.sendReply(fixture.takeOnlyRequest(), ":4\r\n", 9);

        assertThat(client.takeOutput().replace("\r\n", " "))
                .isEqualTo(
                        supportsTransactions
                                ? "*3 :2 :9 :4 >2 $12 participants *3 $1 3 $2 -1 $1 0 *3 :3 :"
                                        + CallSequences.encodeSequence(FoldedSequences.foldExactly(9), true) + " :4 "
                                : "*3 :2 :9 :4 *3 :3 :" + FoldedSequences.foldSequence(9) + " :4 ");
    }

    @ParameterizedTest
    @CsvSource({
        "5 0 r INCR b, 5 0 r DECR b",
        "5 0  SET b 1, 5 0  SET b 1",
        "5 0  GET b, 6 0  GET b",
        "5 0  GET b, 5 1  GET b",
        "5 1  GET b, 5 1  GET b",
        "-1 0  GET b, -1 0  GET b"
    })
    void callThatMayNeedAnotherReplyIsSent(String firstCall, String secondCall) {
        sendCalls(firstCall, secondCall);
        assertThat(fixture.takeRequests()).hasSize(2);
    }

    @Test
    void duplicateAlsoDropsTheEntriesOfOtherShards() {
        client.sendCommands("MULTIPLEX TRANSACTIONS ENTRIES");
        sendCallsBehindRefusedOriginal("5 0 r INCR b");
        var request = fixture.takeOnlyRequest();

        fixture.deliverMessage(
                request.address(),
                new DataReply(
                        request.message().callId(),
                        RespValues.OK,
                        9,
                        false,
                        new RoutingHints(1, 0, 9, false, 0, -1),
                        7));

        assertThat(client.takeOutput()).isEqualTo("*3\r\n:2\r\n:-12\r\n+OK\r\n*3\r\n:3\r\n:-12\r\n+OK\r\n");
    }

    @Test
    void equalDrawsAreBothSent() {
        sendCalls("5 0  HRANDFIELD b", "5 0  HRANDFIELD b");

        assertThat(fixture.takeRequests()).hasSize(2);
    }

    @Test
    void oneDuplicateIsSentOnceItsOriginalIsRefused() {
        sendCallsBehindRefusedOriginal("5 0 r INCR b");

        fixture.sendReply(fixture.takeOnlyRequest(), ":4\r\n", 9);
        assertThat(client.takeOutput()).isEqualTo("*3\r\n:2\r\n:9\r\n:4\r\n*3\r\n:3\r\n:9\r\n:4\r\n");
    }

    /** Leaves the calls 2 and 3 unanswered. */
    private void sendCallsBehindRefusedOriginal(String call) {
        sendCalls(call, call);
        client.sendCommands("CALL 3 " + call);
        fixture.sendRefusal(fixture.takeOnlyRequest(), RefusalReason.EXPIRED);
        assertThat(client.takeOutput()).startsWith("*3\r\n:1\r\n:-1\r\n-TRYAGAIN");
    }

    private void assertOneRequestAnswersBothCalls() {
        fixture.sendReply(fixture.takeOnlyRequest(), ":4\r\n", 9);
        assertThat(client.takeOutput()).isEqualTo("*3\r\n:1\r\n:9\r\n:4\r\n*3\r\n:2\r\n:9\r\n:4\r\n");
    }

    private void sendCalls(String firstCall, String secondCall) {
        client.sendCommands(
                supportsTransactions ? "MULTIPLEX TRANSACTIONS ENTRIES" : "MULTIPLEX", "CALL 1 " + firstCall);
        fixture.environment.advanceMillis(60);
        client.sendCommands("CALL 2 " + secondCall);
    }
}
