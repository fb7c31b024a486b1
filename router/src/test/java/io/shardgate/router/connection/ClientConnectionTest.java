package io.shardgate.router.connection;

import static io.shardgate.core.message.DataMessage.RefusalReason.BAD_TOKEN;
import static io.shardgate.router.RouterFixture.CLUSTER_ID;
import static io.shardgate.router.RouterFixture.COORDINATORS;
import static io.shardgate.router.RouterFixture.formatCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.TimingMessage.Ping;
import io.shardgate.core.message.TimingMessage.PingReply;
import io.shardgate.protocol.FoldedSequences;
import io.shardgate.protocol.SessionToken;
import io.shardgate.router.Router;
import io.shardgate.router.RouterFixture;
import io.shardgate.router.dispatch.RouterSettings;
import io.shardgate.testing.FakeEnvironment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClientConnectionTest {
    private static final SessionToken EMPTY_TOKEN = SessionToken.createEmpty(CLUSTER_ID);

    private final RouterFixture fixture = new RouterFixture();
    private final RecordingClient client = new RecordingClient(fixture.router);

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            ping | +PONG
            SELECT 0 | +OK
            SELECT 1 | -ERR DB index is out of range
            ECHO | -ERR wrong number of arguments for 'echo' command
            FLUSHALL | -ERR unknown command 'FLUSHALL'
            SHARDWATCH b | -ERR unknown command
            HELLO | *14
            HELLO 3 | %7
            HELLO 4 | -NOPROTO
            CLIENT SETINFO lib-name x | +OK
            CLIENT GETNAME | $-1
            CONFIG GET save append* | *6
            CONFIG SET save x | -ERR unknown subcommand
            COMMAND INFO get | *1
            AUTH x | -ERR AUTH <password> called without
            DEL a b | -CROSSSLOT
            EXEC | -ERR EXEC without MULTI
            SESSION NEW SET b 1 | -REQIDREQUIRED
            SESSION NEW REQID  SET b 1 | -ERR request ID of 0 bytes
            SESSION NEW FRESH | -ERR wrong number of arguments
            SESSION NEW PING | -ERR unknown command
            SESSION garbage GET b | -BADTOKEN
            TOKENMERGE NEW garbage | -BADTOKEN
            CALL 1 -1 0  GET b | -ERR CALL needs MULTIPLEX
            FAULT HOLDMAP ON | -ERR FAULT needs
            """)
    void answersWithoutAStorageNode(String command, String expectedPrefix) {
        assertThat(client.sendCommands(command)).startsWith(expectedPrefix);
        assertThat(fixture.takeRequests()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INCR b",
                "INCRBY b 2",
                "DECR b",
                "DECRBY b 2",
                "HINCRBY b gold -100",
                "TXN 3 SET {b}x 1 2 INCR b",
                "MULTI,SET {b}x 1,INCR b,EXEC",
                "MULTI,TXN 2 DECR b,EXEC"
            })
    void refusesPlainIncrementByDefault(String commands) {
        RouterFixture defaultFixture = new RouterFixture(RouterSettings.createDefault(COORDINATORS));
        RecordingClient defaultClient = new RecordingClient(defaultFixture.router);
        assertThat(defaultClient
                        .sendCommands(commands.split(",", -1))
                        .lines()
                        .toList()
                        .getLast())
                .startsWith("-REQIDREQUIRED")
                .contains("SESSION NEW REQID <request-id>", "--allow-plain-increments");
        assertThat(defaultFixture.takeRequests()).isEmpty();

        defaultClient.sendCommands("SESSION NEW REQID order-1 INCR b", "SET a 1");
        assertThat(defaultFixture.takeRequests())
                .map(RouterFixture::formatCommand)
                .containsExactly("INCR b", "SET a 1");
    }

    @Test
    void refusesAWriteOfTooManyFieldsWithoutAStorageNode() {
        String step = " 200002 HSET b" + " f 1".repeat(100_000);
        assertThat(client.sendCommands("HSET b" + " f 1".repeat(300_000), "TXN" + step.repeat(3)))
                .matches("(-TOOLARGE .*\r\n){2}");
        assertThat(fixture.takeRequests()).isEmpty();
    }

    @Test
    void requiresThePassword() {
        RouterSettings settings = new RouterSettings(COORDINATORS, 1_500, "secret-1", false, false);
        Router router = new RouterFixture(settings).router;
        RecordingClient first = new RecordingClient(router);
        assertThat(first.sendCommands("GET b", "HELLO 3", "AUTH secret-", "AUTH other secret-1", "MULTIPLEX"))
                .matches("(-NOAUTH .*\r\n){2}(-WRONGPASS .*\r\n){2}-NOAUTH .*\r\n");
        assertThat(first.sendCommands("AUTH secret-1", "PING")).isEqualTo("+OK\r\n+PONG\r\n");
        assertThat(new RecordingClient(router).sendCommands("HELLO 3 AUTH default secret-1"))
                .startsWith("%7");
        assertThat(settings.toString()).doesNotContain("secret-1");
    }

    @Test
    void refusesDataCommandsBeforeTheFirstMap() {
        FakeEnvironment environment = new FakeEnvironment(1);
        Router router = new Router(environment, RouterSettings.createDefault(COORDINATORS));
        RecordingClient firstClient = new RecordingClient(router);
        firstClient.sendCommands("GET b", "PING");
        environment.advanceMillis(14_900);
        assertThat(firstClient.takeOutput()).isEmpty();
        environment.advanceMillis(200);

        assertThat(firstClient.takeOutput()).isEqualTo("-CLUSTERDOWN\r\n+PONG\r\n");
        assertThat(new RecordingClient(router).sendCommands("GET b", "PING")).isEqualTo("-CLUSTERDOWN\r\n+PONG\r\n");
    }

    @Test
    void convertsRepliesToTheProtocolOfTheirCommand() {
        String reply = "*3\r\n%1\r\n$3\r\n_\r\n\r\n$0\r\n\r\n_\r\n:-5\r\n";
        client.sendCommands("HGETALL b", "HELLO 3", "HGETALL c");
        fixture.takeRequests().forEach(request -> fixture.sendReply(request, reply, 1));
        assertThat(client.takeOutput())
                .startsWith("*3\r\n*2\r\n$3\r\n_\r\n\r\n$0\r\n\r\n$-1\r\n:-5\r\n%7")
                .endsWith(reply);
    }

    @Test
    void splitsMgetByShardAndRaisesBothEntries() {
        client.sendCommands("SESSION NEW MGET b a c");
        var requests = fixture.takeRequests();
        assertThat(requests).map(RouterFixture::formatCommand).containsExactly("MGET b c", "MGET a");
        fixture.sendReply(requests.get(1), "*1\r\n$1\r\nA\r\n", 20);
        fixture.sendReply(requests.get(0), "*2\r\n$1\r\nB\r\n_\r\n", 10);
        assertThat(client.takeOutput())
                .isEqualTo("*2\r\n" + encodeToken(EMPTY_TOKEN.raiseEntry(0, 10).raiseEntry(1, 20))
                        + "*3\r\n$1\r\nB\r\n$1\r\nA\r\n$-1\r\n");
    }

    @Test
    void sumsExistsAndReportsAnErrorOfAnyShard() {
        client.sendCommands("EXISTS a b");
        fixture.takeRequests().forEach(request -> fixture.sendReply(request, ":1\r\n", 1));
        assertThat(client.takeOutput()).isEqualTo(":2\r\n");
        client.sendCommands("SESSION " + EMPTY_TOKEN.raiseEntry(1, 99) + " EXISTS a b");
        var requests = fixture.takeRequests();
        fixture.sendRefusal(requests.get(1), BAD_TOKEN);
        fixture.sendReply(requests.get(0), ":1\r\n", 1);
        assertThat(client.takeOutput()).matches("-BADTOKEN .*\r\n");
        assertThat(client.connection.getBufferedBytes()).isZero();
    }

    @Test
    void appendsTheRaisedTokenToANodesError() {
        client.sendCommands("SESSION " + EMPTY_TOKEN.raiseEntry(0, 4) + " GET b", "SESSION NEW GET c");
        fixture.takeRequests().forEach(request -> fixture.sendReply(request, "-WRONGTYPE text\r\n", 9));
        var announcements = fixture.environment.takeMessages(Ping.class);
        assertThat(announcements).hasSize(3);
        for (var announcement : announcements) {
            assertThat(client.takeOutput()).isEmpty();
            fixture.deliverMessage(
                    announcement.address(), new PingReply(announcement.message().pingId()));
        }
        assertThat(client.takeOutput())
                .isEqualTo("-WRONGTYPE text token=" + EMPTY_TOKEN.raiseEntry(0, 9) + "\r\n-WRONGTYPE text\r\n");
    }

    @Test
    void mergesTokensAndRefusesThoseOfAnotherCluster() {
        SessionToken first = EMPTY_TOKEN.raiseEntry(0, 4).raiseEntry(1, 9);
        assertThat(client.sendCommands("TOKENMERGE " + first + " " + EMPTY_TOKEN.raiseEntry(0, 6)))
                .isEqualTo(encodeToken(EMPTY_TOKEN.raiseEntry(0, 6).raiseEntry(1, FoldedSequences.foldExactly(9))));
        assertThat(client.sendCommands("SESSION " + SessionToken.createEmpty(1) + " GET b"))
                .startsWith("-BADTOKEN");
    }

    @Test
    void sendsPipelinedExecWithTheSequenceOfItsWatch() {
        client.sendCommands("WATCH b", "MULTI", "PING", "INCR {b}x", "ECHO e", "EXEC");
        fixture.sendReply(fixture.takeOnlyRequest(), ":12\r\n", 12);
        var exec = fixture.takeOnlyRequest();
        assertThat(formatCommand(exec)).isEqualTo("SHARDEXEC 3 WATCHED b 12 2 INCR {b}x");
        fixture.sendReply(exec, "*1\r\n:1\r\n", 13);
        assertThat(client.takeOutput())
                .isEqualTo("+OK\r\n+OK\r\n" + "+QUEUED\r\n".repeat(3) + "*3\r\n+PONG\r\n:1\r\n$1\r\ne\r\n");
    }

    @Test
    void reportsAChangedWatchedKeyAsNullArray() {
        client.sendCommands("WATCH b", "MULTI", "EXEC");
        fixture.sendReply(fixture.takeOnlyRequest(), ":12\r\n", 12);
        fixture.sendReply(fixture.takeOnlyRequest(), "_\r\n", 13);
        assertThat(client.takeOutput()).endsWith("*-1\r\n");
    }

    @Test
    void doesNotRunExecWhoseWatchFailed() {
        client.sendCommands("WATCH b", "MULTI", "INCR b", "EXEC");
        fixture.reportOutageForMillis(1_500);

        assertThat(fixture.takeRequests()).allMatch(request -> request.message().requestId() == null);
        assertThat(client.takeOutput())
                .startsWith("-CLUSTERDOWN")
                .endsWith("-" + TransactionCommands.ABORT_ERROR + "\r\n");
    }

    @Test
    void abortsExecAfterAQueueErrorOrAcrossSlots() {
        assertThat(client.sendCommands("MULTI", "INCR b", "INCR", "EXEC")).contains("-EXECABORT");
        assertThat(client.sendCommands("MULTI", "INCR a", "INCR b", "EXEC")).contains("-CROSSSLOT");
        assertThat(client.sendCommands("MULTI", "MULTI", "EXEC")).endsWith("nested\r\n*0\r\n");
        String largeWrite = "SET b " + "x".repeat(6 << 20);
        assertThat(client.sendCommands("MULTI", largeWrite, largeWrite, largeWrite, "EXEC"))
                .contains("-TOOLARGE transaction", "-EXECABORT");
        assertThat(fixture.takeRequests()).isEmpty();
    }

    private static String encodeToken(SessionToken token) {
        return "$" + token.toString().length() + "\r\n" + token + "\r\n";
    }
}
