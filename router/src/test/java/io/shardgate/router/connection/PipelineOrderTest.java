package io.shardgate.router.connection;

import static io.shardgate.core.message.DataMessage.RefusalReason.STALE_ROUTE;
import static io.shardgate.router.RouterFixture.CLUSTER_ID;
import static io.shardgate.router.RouterFixture.HINTS;
import static io.shardgate.router.RouterFixture.formatCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.protocol.FoldedSequences;
import io.shardgate.protocol.SessionToken;
import io.shardgate.router.RouterFixture;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PipelineOrderTest {
    private final RouterFixture fixture = new RouterFixture();
    private final RecordingClient client = new RecordingClient(fixture.router);

    @Test
    void runsDifferentKeysConcurrentlyAndRepliesInOrder() {
        client.sendCommands("INCR b", "PING", "INCR c");
        var requests = fixture.takeRequests();
        fixture.sendReply(requests.get(1), ":2\r\n", 1);
        assertThat(client.takeOutput()).isEmpty();
        fixture.sendReply(requests.get(0), ":1\r\n", 2);
        assertThat(client.takeOutput()).isEqualTo(":1\r\n+PONG\r\n:2\r\n");
        assertThat(client.connection.getBufferedBytes()).isZero();
    }

    @Test
    void answersALargeHgetallInResp2WithoutAWorker() {
        String pairs = ("$1\r\nf\r\n$60000\r\n" + "x".repeat(60_000) + "\r\n").repeat(5);
        client.sendCommands("HGETALL b");
        fixture.sendReply(fixture.takeOnlyRequest(), "%5\r\n" + pairs, 1);
        assertThat(client.takeOutput().equals("*10\r\n" + pairs)).isTrue();
        assertThat(client.connection.getBufferedBytes()).isZero();
    }

    @Test
    void keepsTheOrderOfRepliesWhileAWorkerConvertsALargeOne() {
        String value = "$300000\r\n" + "x".repeat(300_000) + "\r\n";
        client.sendCommands("HMGET b f g", "PING");
        fixture.sendReply(fixture.takeOnlyRequest(), "*2\r\n_\r\n" + value, 1);
        assertThat(client.sendCommands("PING")).isEmpty();
        fixture.environment.advanceMillis(1);
        assertThat(client.takeOutput().equals("*2\r\n$-1\r\n" + value + "+PONG\r\n+PONG\r\n"))
                .isTrue();
        assertThat(client.connection.getBufferedBytes()).isZero();
    }

    @Test
    void keepsTheOrderOfOneKeyAcrossARetry() {
        client.sendCommands("SET b 1", "SET b 2", "GET b");
        fixture.sendRefusal(fixture.takeOnlyRequest(), STALE_ROUTE, new ShardRoute(0, 2, 1), null);
        for (String expectedCommand : List.of("SET b 1", "SET b 2", "GET b")) {
            var request = fixture.takeOnlyRequest();
            assertThat(formatCommand(request)).isEqualTo(expectedCommand);
            fixture.sendReply(request, "+OK\r\n", 1);
        }
    }

    @Test
    void batchesTheWritesAndTheReadsThatWaitOnOneKey() {
        client.sendCommands("INCR b", "INCR b", "INCR c", "HDEL b f", "GET b", "HGETALL b", "DEL b");
        fixture.takeRequests().forEach(request -> fixture.sendReply(request, ":1\r\n", 1));
        var writes = fixture.takeOnlyRequest();
        assertThat(formatCommand(writes)).isEqualTo("SHARDEXEC 2 INCR b 3 HDEL b f");
        fixture.sendReply(writes, "*2\r\n:2\r\n-WRONGTYPE\r\n", 2);
        var reads = fixture.takeOnlyRequest();
        assertThat(formatCommand(reads)).isEqualTo("SHARDEXEC 2 GET b 2 HGETALL b");
        fixture.sendReply(reads, "*2\r\n_\r\n%0\r\n", 2);
        fixture.sendReply(fixture.takeOnlyRequest(), ":0\r\n", 3);
        assertThat(client.takeOutput()).isEqualTo(":1\r\n:2\r\n:1\r\n-WRONGTYPE\r\n$-1\r\n*0\r\n:0\r\n");
        assertThat(client.connection.getBufferedBytes()).isZero();
    }

    @Test
    void batchesSessionWritesAndRepeatsThemSinglyIfTheNodeRefusesThat() {
        client.sendCommands(
                "SESSION NEW REQID a INCR b", "SESSION NEW REQID c INCR b", "SESSION NEW REQID d DEL b", "INCR b");
        fixture.sendReply(fixture.takeOnlyRequest(), ":1\r\n", 1);
        var batch = fixture.takeOnlyRequest();
        assertThat(formatCommand(batch)).isEqualTo("SHARDEXEC 3 REQUESTID b c 3 REQUESTID b d 2 INCR b 2 DEL b");
        fixture.sendReply(batch, "-UNBATCH\r\n", 2);
        for (String expectedRequestId : List.of("c", "d")) {
            var request = fixture.takeOnlyRequest();
            assertThat(request.message().requestId()).asString().isEqualTo(expectedRequestId);
            fixture.sendReply(request, ":1\r\n", 3);
        }
        assertThat(formatCommand(fixture.takeOnlyRequest())).isEqualTo("INCR b");
    }

    @Test
    void answersBatchedSessionWritesLikeSingleOnes() {
        client.sendCommands("SESSION NEW REQID a INCR b");
        var first = fixture.takeOnlyRequest();
        client.sendCommands("SESSION NEW REQID c HDEL b f", "SESSION NEW REQID d INCR b");
        fixture.sendReply(first, ":1\r\n", 7);
        String singleReply = client.takeOutput();
        fixture.sendReply(fixture.takeOnlyRequest(), "*2\r\n-WRONGTYPE\r\n:1\r\n", 7);
        assertThat(client.takeOutput()).isEqualTo("-WRONGTYPE\r\n" + singleReply);
    }

    @Test
    void keepsTheOrderOfOneKeyWhileAWorkerBuildsALongExec() {
        client.sendCommands("MULTI");
        client.sendCommands(Collections.nCopies(2_000, "INCR b").toArray(String[]::new));
        client.sendCommands("EXEC", "GET b");
        assertThat(fixture.takeRequests()).isEmpty();
        fixture.environment.advanceMillis(1);
        var exec = fixture.takeOnlyRequest();
        assertThat(formatCommand(exec)).isEqualTo("SHARDEXEC" + " 2 INCR b".repeat(2_000));
        fixture.sendReply(exec, "*2000\r\n" + ":1\r\n".repeat(2_000), 1);
        assertThat(formatCommand(fixture.takeOnlyRequest())).isEqualTo("GET b");
    }

    @Test
    void batchesShortTransactionsUnlessTheyReadAVersion() {
        String transaction = "TXN 2 INCR b 2 INCR {b}c";
        client.sendCommands(transaction, transaction, transaction, "TXN 2 INCR b 2 KEYVERSION b");
        fixture.sendReply(fixture.takeOnlyRequest(), ":1\r\n", 1);
        var batch = fixture.takeOnlyRequest();
        assertThat(formatCommand(batch)).isEqualTo("SHARDEXEC 7 " + transaction + " 7 " + transaction);
        fixture.sendReply(batch, "*2\r\n*2\r\n:0\r\n:0\r\n-TXNABORT\r\n", 2);
        assertThat(formatCommand(fixture.takeOnlyRequest())).isEqualTo("TXN 2 INCR b 2 KEYVERSION b");
        assertThat(client.takeOutput()).isEqualTo(":1\r\n*2\r\n:0\r\n:0\r\n-TXNABORT\r\n");
    }

    @Test
    void doesNotBatchATransactionBehindAWriteThatEndedInTimeout() {
        client.sendCommands("INCR {b}c");
        fixture.takeOnlyRequest();
        fixture.environment.advanceMillis(1_000);
        client.sendCommands("INCR b", "INCR b", "TXN 2 INCR b 2 INCR {b}c");
        fixture.reportOutageForMillis(500);
        assertThat(fixture.takeRequests())
                .map(RouterFixture::formatCommand)
                .allMatch(command -> command.matches("TYPE probe|TXN 3 REQUIREVERSION .*"));
        assertThat(client.takeOutput()).matches("-TIMEOUT .*\r\n(-CLUSTERDOWN\r\n){3}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            HSET {p}:save r 1,SET {p}:revision 7 | SET {p}:revision 7
            GET {p}:revision,GET {p}:save | GET {p}:save
            WATCH {p}:revision,HGET {p}:profile gold | HGET {p}:profile gold
            SET {b}x 1,MULTI,GET {b}y,SCAN 0 MATCH {b}*,EXEC | SHARDEXEC 2 GET {b}y 4 SCAN 0 MATCH {b}*
            SET {b}x 1,MGET c {b}y | MGET c {b}y
            """)
    void keepsTheOrderOfOneHashTag(String commands, String expectedSecondRequest) {
        client.sendCommands(commands.split(",", -1));
        fixture.sendReply(fixture.takeOnlyRequest(), ":1\r\n", 1);
        assertThat(formatCommand(fixture.takeOnlyRequest())).isEqualTo(expectedSecondRequest);
    }

    @Test
    void runsTheQueuedWritesOfAClosedConnection() {
        client.sendCommands("SET b 1", "GET b", "SET b 2");
        client.isWritable = false;
        client.connection.handleClose();
        client.sendCommands("GET b", "MULTI", "SET b 3", "EXEC");
        for (String expectedCommand : List.of("SET b 1", "GET b", "SET b 2", "SHARDEXEC 3 SET b 3")) {
            var request = fixture.takeOnlyRequest();
            assertThat(formatCommand(request)).isEqualTo(expectedCommand);
            fixture.sendReply(request, "+OK\r\n", 1);
        }
        assertThat(client.takeOutput()).isEmpty();
        assertThat(client.connection.getBufferedBytes()).isZero();
    }

    @Test
    void startsTheTimeoutOfACommandWhenItsPredecessorSucceeds() {
        client.sendCommands("SET b 1", "MULTI", "SET b 2", "EXEC");
        for (String reply : List.of("+OK\r\n", "*1\r\n+OK\r\n")) {
            var request = fixture.takeOnlyRequest();
            fixture.environment.advanceMillis(1_000);
            fixture.sendReply(request, reply, 1);
            assertThat(client.takeOutput()).startsWith(reply);
        }
    }

    @Test
    void runsATooLargeBatchOneCommandAtATime() {
        client.sendCommands("TYPE b", "HGET b f", "HGET b g");
        fixture.sendReply(fixture.takeOnlyRequest(), "+hash\r\n", 1);
        fixture.sendReply(fixture.takeOnlyRequest(), "-TOOLARGE reply\r\n", 1);
        for (String expectedCommand : List.of("HGET b f", "HGET b g")) {
            var request = fixture.takeOnlyRequest();
            assertThat(formatCommand(request)).isEqualTo(expectedCommand);
            fixture.sendReply(request, "_\r\n", 1);
        }
        assertThat(client.takeOutput()).isEqualTo("+hash\r\n$-1\r\n$-1\r\n");
    }

    @Test
    void reportsTimeoutForEveryWriteOfABatch() {
        client.sendCommands("INCR b", "INCR b", "INCR b", "GET b");
        fixture.sendReply(fixture.takeOnlyRequest(), ":1\r\n", 1);
        fixture.reportOutageForMillis(1_500);
        assertThat(client.takeOutput()).matches(":1\r\n-TIMEOUT .*\r\n-TIMEOUT .*\r\n-CLUSTERDOWN\r\n");
    }

    @Test
    void doesNotRunCommandsBehindAWriteThatEndedInTimeout() {
        client.sendCommands("SET b 1");
        fixture.takeOnlyRequest();
        fixture.environment.advanceMillis(1_000);
        client.sendCommands("SET b 2", "GET b");
        fixture.reportOutageForMillis(500);
        assertThat(fixture.takeRequests())
                .map(RouterFixture::formatCommand)
                .allMatch(command -> command.matches("TYPE probe|TXN 3 REQUIREVERSION .*"));
        assertThat(client.takeOutput()).matches("-TIMEOUT .*\r\n-CLUSTERDOWN\r\n-CLUSTERDOWN\r\n");
        assertThat(client.sendCommands("SET b 3")).startsWith("-CLUSTERDOWN");
    }

    @Test
    void addsAFloorToAReadThatWasPipelinedBehindAWrite() {
        SessionToken token = SessionToken.createEmpty(CLUSTER_ID).raiseEntry(0, 3);
        client.sendCommands("SESSION " + token + " REQID r1 SET b 1", "SESSION " + token + " GET b");
        fixture.sendReply(fixture.takeOnlyRequest(), "+OK\r\n", 40);
        assertThat(fixture.takeOnlyRequest().message())
                .extracting(DataRequest::tokenSequence, DataRequest::floorSequence)
                .containsExactly(3L, 40L);
        client.sendCommands("SESSION " + token + " GET c");
        assertThat(fixture.takeOnlyRequest().message())
                .extracting(DataRequest::tokenSequence, DataRequest::floorSequence)
                .containsExactly(3L, 0L);
    }

    @Test
    void addsAFloorToAReadThatWasPipelinedBehindAScanOfAllKeys() {
        SessionToken token = SessionToken.createEmpty(CLUSTER_ID).raiseEntry(0, 3);
        client.sendCommands("SESSION " + token + " SCAN 0", "SESSION " + token + " GET b");
        fixture.sendReply(fixture.takeOnlyRequest(), "*2\r\n$1\r\n0\r\n*1\r\n$1\r\nb\r\n", 40);
        assertThat(fixture.takeOnlyRequest().message().floorSequence()).isEqualTo(40);
    }

    @Test
    void addsAFloorToAReadOfAnotherConnectionAfterASessionError() {
        SessionToken token = SessionToken.createEmpty(CLUSTER_ID).raiseEntry(0, 3);
        client.sendCommands("SESSION " + token + " GET b");
        fixture.sendReply(fixture.takeOnlyRequest(), "-WRONGTYPE\r\n", 40);
        new RecordingClient(fixture.router).sendCommands("SESSION " + token + " GET b");
        assertThat(fixture.takeOnlyRequest().message().floorSequence()).isEqualTo(40);
    }

    @Test
    void runsScanAfterEarlierCommands() {
        client.sendCommands("SET b 1", "SCAN 0");
        assertThat(client.connection.isAcceptingCommands()).isFalse();
        fixture.sendReply(fixture.takeOnlyRequest(), "+OK\r\n", 1);
        var scan = fixture.takeOnlyRequest();
        assertThat(formatCommand(scan)).isEqualTo("SHARDSCAN 8191 0");
        fixture.sendReply(scan, "*2\r\n$1\r\n0\r\n*0\r\n", 1);
        assertThat(client.connection.isAcceptingCommands()).isTrue();
    }

    @Test
    void stopsAcceptingCommandsWhenOneKeyHasALongQueue() {
        int commandCount = 0;
        for (; commandCount < 1_000 && client.connection.isAcceptingCommands(); commandCount++) {
            client.sendCommands("INCR b");
        }
        assertThat(commandCount).isLessThan(100);
    }

    @Test
    void waitsForASlowReaderWithoutTimingOut() {
        client.sendCommands("GET b", "GET b");
        client.isWritable = false;
        fixture.sendReply(fixture.takeOnlyRequest(), "_\r\n", 1);
        fixture.environment.advanceMillis(5_000);
        assertThat(fixture.takeRequests()).isEmpty();
        client.isWritable = true;
        client.connection.handleWritable();
        fixture.sendReply(fixture.takeOnlyRequest(), "_\r\n", 1);
        assertThat(client.takeOutput()).isEqualTo("$-1\r\n$-1\r\n");
    }

    @Test
    void closesAfterTheRepliesThatPrecedeQuit() {
        client.sendCommands("INCR b", "QUIT", "INCR c");
        assertThat(client.isClosed).isFalse();
        fixture.sendReply(fixture.takeOnlyRequest(), ":1\r\n", 1);
        assertThat(client.takeOutput()).isEqualTo(":1\r\n+OK\r\n");
        assertThat(client.isClosed).isTrue();
    }

    @Test
    void answersMultiplexedCallsInCompletionOrder() {
        assertThat(client.sendCommands("MULTIPLEX")).isEqualTo("*2\r\n:77\r\n:2\r\n");
        assertThat(client.sendCommands("CALL 1 -1 0 r1 INCR b", "CALL 2 8 1  GET b", "CALL 3 -1 0  MGET a b"))
                .startsWith("*3\r\n:3\r\n:-1\r\n-CROSSSLOT");
        var requests = fixture.takeRequests();
        assertThat(requests.get(1).message().isFresh()).isTrue();
        fixture.sendReply(requests.get(1), "_\r\n", 5);
        fixture.sendReply(requests.get(0), ":1\r\n", 9, true, HINTS);
        assertThat(client.takeOutput())
                .isEqualTo("*3\r\n:2\r\n:8\r\n_\r\n*3\r\n:1\r\n:" + FoldedSequences.foldSequence(9) + "\r\n:1\r\n");
    }
}
