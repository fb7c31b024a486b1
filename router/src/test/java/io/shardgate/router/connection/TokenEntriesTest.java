package io.shardgate.router.connection;

import static io.shardgate.protocol.FoldedSequences.encodeForNode;
import static io.shardgate.protocol.FoldedSequences.foldSequence;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.protocol.Limits;
import io.shardgate.protocol.RespValues;
import io.shardgate.protocol.SessionToken;
import io.shardgate.protocol.ShardIds;
import io.shardgate.router.RouterFixture;
import io.shardgate.testing.FakeEnvironment.SentMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules for entries that no client library shares with the router. */
class TokenEntriesTest {
    private static final SessionToken EMPTY_TOKEN = SessionToken.createEmpty(RouterFixture.CLUSTER_ID);

    private final RouterFixture fixture = new RouterFixture();
    private final RecordingClient client = new RecordingClient(fixture.router);

    @ParameterizedTest
    @CsvSource({
        "MULTIPLEX TRANSACTIONS SPLITS ENTRIES, GET b, false",
        "MULTIPLEX TRANSACTIONS SPLITS ENTRIES, MGET b {b}:other, false",
        "MULTIPLEX TRANSACTIONS SPLITS ENTRIES, MGET b c, true",
        "MULTIPLEX TRANSACTIONS SPLITS ENTRIES, SCAN 0, true",
        "MULTIPLEX TRANSACTIONS SPLITS, GET b, true",
        "MULTIPLEX SPLITS ENTRIES, GET b, true"
    })
    void callIsFreshUnlessItsEntryCoversIt(String handshake, String command, boolean expectedFresh) {
        client.sendCommands(handshake, "CALL 1 5 0  " + command);

        assertThat(fixture.takeOnlyRequest().message().isFresh()).isEqualTo(expectedFresh);
    }

    @Test
    void callOnSeveralSlotsFoldsTheOtherEntries() {
        client.sendCommands("MULTIPLEX TRANSACTIONS SPLITS", "CALL 1 5 0  EXISTS b c");
        fixture.sendReply(fixture.takeOnlyRequest(), ":2\r\n", 7);

        assertThat(client.takeOutput()).isEqualTo("*3\r\n:1\r\n:-10\r\n:2\r\n");
    }

    @ParameterizedTest
    @CsvSource({"0, true", "5, true", "6, false"})
    void callOnSeveralSlotsFoldsExactlyUnlessItMayShowATransaction(long transactionSequence, boolean expectedExact) {
        client.sendCommands("MULTIPLEX TRANSACTIONS SPLITS ENTRIES", "CALL 1 5 0  EXISTS b c");
        SentMessage<DataRequest> sent = fixture.takeOnlyRequest();
        fixture.deliverMessage(
                sent.address(),
                new DataReply(
                        sent.message().callId(), RespValues.OK, 7, false, RouterFixture.HINTS, transactionSequence));

        assertThat(client.takeOutput().replace("\r\n", " "))
                .isEqualTo((expectedExact ? ">2 $12 participants *3 $1 1 $2 -1 $1 0 " : "") + "*3 :1 :-10 +OK ");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, true"})
    void sessionReadOfSeveralSlotsIsFreshOnAParent(boolean hasChildren, boolean expectedFresh) {
        SessionToken token = hasChildren
                ? EMPTY_TOKEN
                        .raiseEntry(0, foldSequence(1))
                        .raiseEntry(ShardIds.getChildId(0, 0), foldSequence(4))
                        .raiseEntry(ShardIds.getChildId(0, 1), 2)
                : EMPTY_TOKEN.raiseEntry(0, 2);
        client.sendCommands("SESSION " + token + " MGET b c");

        assertThat(fixture.takeOnlyRequest().message().isFresh()).isEqualTo(expectedFresh);
    }

    @Test
    void unfoldedEntryOfAParentAllowsNoTokenReadBesideThatOfAChild() {
        SessionToken token = EMPTY_TOKEN
                .raiseEntry(0, 1)
                .raiseEntry(ShardIds.getChildId(0, 0), foldSequence(4))
                .raiseEntry(ShardIds.getChildId(0, 1), 2);
        client.sendCommands("SESSION " + token + " MGET b c");

        assertThat(fixture.takeOnlyRequest().message().isFresh()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"true, GET a", "false, GET a", "true, DEL a", "false, DEL a"})
    void participantGetsTheEntryOfItsSlot(boolean isCall, String step) {
        String command = "order-7 TXN 2 GET b 2 " + step;
        if (isCall) {
            client.sendCommands(
                    "MULTIPLEX TRANSACTIONS ENTRIES",
                    "CALL 1 5,1=" + foldSequence(7) + " 0 "
                            + (step.startsWith("GET") ? command.replace("order-7", "") : command));
        } else {
            client.sendCommands(
                    "SESSION " + EMPTY_TOKEN.raiseEntry(0, 5).raiseEntry(1, foldSequence(7)) + " REQID " + command);
        }

        assertThat(fixture.takeRequests())
                .filteredOn(sent -> sent.message().shardId() == 1)
                .extracting(sent -> sent.message().tokenSequence())
                .containsExactly(encodeForNode(foldSequence(7)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"5,", ",1=2", "5,1", "5,1=2=3", "5,-1=2", "5,1=-2", "5,1=x", "5,536854528=1", "-2,1=1"})
    void malformedEntriesFailOnlyTheirCall(String entries) {
        client.sendCommands("MULTIPLEX ENTRIES");

        assertThat(client.sendCommands("CALL 1 " + entries + " 0  GET b")).startsWith("*3\r\n:1\r\n:-1\r\n-ERR ");
    }

    @Test
    void syntaxErrorReturnsTheEntryOfItsCall() {
        client.sendCommands("MULTIPLEX TRANSACTIONS");

        assertThat(client.sendCommands("CALL 1 5 0  GET b c")).startsWith("*3\r\n:1\r\n:5\r\n-ERR ");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void syntaxErrorReturnsNoFoldedEntry(boolean supportsEntries) {
        client.sendCommands("MULTIPLEX TRANSACTIONS" + (supportsEntries ? " ENTRIES" : ""));

        assertThat(client.sendCommands("CALL 1 " + foldSequence(5) + " 0  GET b c"))
                .startsWith("*3\r\n:1\r\n:-1\r\n-ERR ");
    }

    @ParameterizedTest
    @CsvSource({
        "MULTIPLEX TRANSACTIONS, >2 $12 participants *3 $1 1 $1 0 $1 5 *3 :1 :-2 -TOOLARGE",
        "MULTIPLEX, *3 :1 :5 -TOOLARGE"
    })
    void refusedTransactionKeepsTheEntryOfItsCall(String handshake, String expectedOutput) {
        client.sendCommands(handshake);
        StringBuilder call = new StringBuilder("CALL 1 5 0  TXN 2 GET b");
        for (int index = 0; index < Limits.MAX_TXN_SLOTS; index++) {
            call.append(" 2 GET key").append(index);
        }

        assertThat(client.sendCommands(call.toString()).replace("\r\n", " ")).startsWith(expectedOutput);
    }

    @Test
    void mergeOfTooManyTokensIsRefused() {
        String command = "TOKENMERGE" + " NEW".repeat(Limits.MAX_MERGED_TOKEN_COUNT);

        assertThat(client.sendCommands(command)).contains(EMPTY_TOKEN.toString());
        assertThat(client.sendCommands(command + " NEW")).startsWith("-TOOLARGE TOKENMERGE has 257 tokens");
    }
}
