package io.shardgate.router.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.router.memory.CreditAccount;
import io.shardgate.router.memory.ManualOwner;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Uses only commands that a router answers without a shard map. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RespServerTest {
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(10);
    private static final String ECHO_REPLY = "$100000\r\n" + "x".repeat(100_000) + "\r\n";
    private static final String ECHO_REQUEST = "*2\r\n$4\r\nECHO\r\n" + ECHO_REPLY;

    private ServerFixture fixture;
    private RespServer server;

    @AfterEach
    void closeResources() throws IOException {
        fixture.close();
    }

    @Test
    void answersPipelineOfHalfClosedConnection() throws IOException {
        startServer(new RespServerSettings(10, 1L << 30, LONG_TIMEOUT), null);
        Socket client = connectClient();
        writeText(client, ECHO_REQUEST.repeat(100) + "PING\r\n");
        client.shutdownOutput();
        assertThat(readUntilClosed(client).equals(ECHO_REPLY.repeat(100) + "+PONG\r\n"))
                .isTrue();
    }

    /** The requests are so short that the router reads the end of input before its writes block. */
    @Test
    void answersHalfClosedClientThatReadsSlowly() throws IOException, InterruptedException {
        startServer(new RespServerSettings(10, 1L << 30, LONG_TIMEOUT), null);
        Socket client = connectClient();
        writeText(client, "COMMAND\r\n".repeat(5_000) + "PING\r\n");
        client.shutdownOutput();
        ByteArrayOutputStream replies = new ByteArrayOutputStream();
        byte[] chunk;
        do {
            Thread.sleep(15);
            chunk = client.getInputStream().readNBytes(500_000);
            replies.write(chunk);
        } while (chunk.length > 0);
        assertThat(replies.toString(ISO_8859_1).endsWith("+PONG\r\n"))
                .as("the last of %d bytes are the reply of PING", replies.size())
                .isTrue();
    }

    @Test
    void answersRequestsThatAWorkerParsesInOrder() throws IOException {
        startServer(RespServerSettings.createDefault(), null);
        Socket client = connectClient();
        String keys = encodeValue(20).repeat(10_000);
        String validRequest = "*10001\r\n$4\r\nMGET\r\n" + keys;
        String invalidRequest = "*10001\r\n$4\r\nHSET\r\n" + keys;
        writeText(client, validRequest + "PING\r\n" + invalidRequest);
        client.shutdownOutput();
        assertThat(readUntilClosed(client).lines())
                .containsExactly(
                        "-ERR not executed, because the client closed the connection during a stall",
                        "+PONG",
                        "-ERR wrong number of arguments for 'hset' command");
    }

    @Test
    void deliversProtocolErrorAlthoughInputRemains() throws IOException {
        startServer(RespServerSettings.createDefault(), null);
        Socket client = connectClient();
        writeText(client, "PING\r\n*1\r\n!" + "x".repeat(200_000));
        assertThat(readUntilClosed(client)).isEqualTo("+PONG\r\n-ERR Protocol error: expected '$', got '!'\r\n");
    }

    @Test
    void disconnectsClientThatNeverReads() throws IOException {
        startServer(new RespServerSettings(10, 1L << 30, Duration.ofMillis(200)), null);
        Socket client = connectClient();
        assertThatThrownBy(() -> writeRepeatedly(client, ECHO_REQUEST)).isInstanceOf(IOException.class);
        assertPingSucceeds(connectClient());
    }

    @Test
    void answersALargePipelineOfAClientThatWritesBeforeItReads() throws IOException {
        startServer(new RespServerSettings(10, 160 << 20, LONG_TIMEOUT), null);
        Socket client = connectClient();
        for (int i = 0; i < 1_000; i++) {
            writeText(client, ECHO_REQUEST);
        }
        for (int i = 0; i < 1_000; i++) {
            assertThat(client.getInputStream().readNBytes(ECHO_REPLY.length()))
                    .isEqualTo(ECHO_REPLY.getBytes(ISO_8859_1));
        }
    }

    @Test
    void answersEveryCommandOfAPipelineAboveTheLimit() throws IOException {
        startServer(new RespServerSettings(10, 24 << 20, LONG_TIMEOUT), null);
        Socket client = connectClient();
        writeText(client, ECHO_REQUEST.repeat(1_000));
        List<String> headers = readUntilClosed(client)
                .lines()
                .filter(line -> !line.startsWith("x"))
                .toList();
        assertThat(headers).hasSize(1_000);
        assertThat(headers.stream().distinct())
                .containsExactly(
                        "$100000",
                        "-TOOLARGE the pipeline exceeds the limit of 16777216 bytes; read its replies while sending");
    }

    @Test
    void answersARequestAboveThePool() throws IOException {
        startServer(new RespServerSettings(10, 4 << 20, LONG_TIMEOUT), null);
        Socket smallClient = connectClient();
        writeText(smallClient, ECHO_REQUEST.substring(0, 50_000));
        Socket largeClient = connectClient();
        writeText(largeClient, "*2\r\n$4\r\nECHO\r\n" + encodeValue(8 << 20) + "PING\r\nQUIT\r\n");
        assertThat(readUntilClosed(largeClient)).isEqualTo(encodeValue(8 << 20) + "+PONG\r\n+OK\r\n");
        writeText(smallClient, ECHO_REQUEST.substring(50_000) + "QUIT\r\n");
        assertThat(readUntilClosed(smallClient)).isEqualTo(ECHO_REPLY + "+OK\r\n");
    }

    @Test
    void runsATransactionAboveThePool() throws IOException {
        startServer(new RespServerSettings(10, 4 << 20, LONG_TIMEOUT), null);
        Socket client = connectClient();
        writeText(client, "MULTI\r\n" + ECHO_REQUEST.repeat(100) + "EXEC\r\nQUIT\r\n");
        assertThat(readUntilClosed(client)).endsWith("*100\r\n" + ECHO_REPLY.repeat(100) + "+OK\r\n");
    }

    @Test
    void deliversLargeReplyBeforeClosing() throws IOException {
        startServer(new RespServerSettings(10, 1L << 30, LONG_TIMEOUT), null);
        Socket client = connectClient();
        String value = encodeValue(8 << 20);
        writeText(client, "*2\r\n$4\r\nECHO\r\n" + value + "QUIT\r\n");
        assertThat(readUntilClosed(client).equals(value + "+OK\r\n")).isTrue();
    }

    @Test
    void largeRequestWaitsForCreditWhileSmallOnesRun() throws Exception {
        startServer(new RespServerSettings(10, 32 << 20, LONG_TIMEOUT), null);
        CreditAccount holder = ManualOwner.exhaustPool(server.getPool());
        Socket client = connectClient();
        writeText(client, "ECHO " + "x".repeat(20_000) + "\r\nQUIT\r\n");
        while (server.getPool().getWaiterCount() == 0) {
            Thread.sleep(1);
        }
        assertPingSucceeds(connectClient());
        assertThat(client.getInputStream().available()).isZero();

        holder.closeAccount();

        assertThat(readUntilClosed(client)).isEqualTo(encodeValue(20_000) + "+OK\r\n");
    }

    @Test
    void disconnectsAClientWithAStalledRequestOnlyOnceAnotherWaits() throws Exception {
        startServer(new RespServerSettings(10, 1 << 20, LONG_TIMEOUT), null);
        String value = encodeValue(4 << 20);
        Socket stalledClient = connectClient();
        writeText(stalledClient, "*2\r\n$4\r\nECHO\r\n" + value.substring(0, 3 << 20));
        Thread.sleep(1_500);
        while (server.getPool().getGrantedBytes() < 3 << 20) {
            Thread.sleep(1);
        }

        Socket client = connectClient();
        writeText(client, "*2\r\n$4\r\nECHO\r\n" + value + "QUIT\r\n");

        assertThat(readUntilClosed(client).equals(value + "+OK\r\n")).isTrue();
        assertThat(readUntilClosed(stalledClient)).isEmpty();
    }

    @Test
    void refusesConnectionsAboveTheLimit() throws IOException {
        startServer(new RespServerSettings(1, 1L << 30, LONG_TIMEOUT), null);
        Socket first = connectClient();
        assertPingSucceeds(first);
        assertThat(readUntilClosed(connectClient())).isEqualTo("-ERR max number of clients reached\r\n");
        assertPingSucceeds(first);
    }

    @Test
    void liftsSmallLimitsOnlyAfterAuthentication() throws IOException {
        startServer(RespServerSettings.createDefault(), "secret-1");
        Socket anonymous = connectClient();
        writeText(anonymous, ECHO_REQUEST);
        assertThat(readUntilClosed(anonymous)).isEqualTo("-ERR Protocol error: unauthenticated bulk length\r\n");
        Socket authenticated = connectClient();
        writeText(authenticated, "AUTH secret-1\r\n" + ECHO_REQUEST + "QUIT\r\n");
        assertThat(readUntilClosed(authenticated)).isEqualTo("+OK\r\n" + ECHO_REPLY + "+OK\r\n");
    }

    @Test
    void movesUnpipelinedConnectionsToOneLoopWithTheirState() throws Exception {
        startServer(RespServerSettings.createDefault(), "secret-1");
        List<Socket> clients = new ArrayList<>();
        for (int index = 0; index < LoopScaler.MIN_CONNECTION_COUNT; index++) {
            clients.add(connectClient());
            assertReply(clients.getLast(), "AUTH secret-1", "+OK");
            assertReply(clients.getLast(), "CLIENT SETNAME game", "+OK");
            assertReply(clients.getLast(), "WATCH", "-ERR wrong number of arguments for 'watch' command");
        }
        while (!server.hasInactiveLoops()) {
            Thread.sleep(10);
        }
        for (int round = 0; round < 4 * ConnectionMigration.MIN_SEQUENTIAL_COMMAND_COUNT; round++) {
            for (Socket client : clients) {
                assertPingSucceeds(client);
            }
            // The pause keeps the first loop's utilization low.
            Thread.sleep(20);
        }
        CompletableFuture<Boolean> secondLoopRelease = new CompletableFuture<>();
        server.selectLoop(1, false).environment().execute(secondLoopRelease::join);
        try {
            for (Socket client : clients) {
                assertReply(client, "CLIENT GETNAME", "$4\r\ngame");
                assertReply(client, "MULTI", "+OK");
                assertReply(client, "EXEC", "-EXECABORT Transaction discarded because of previous errors.");
            }
        } finally {
            secondLoopRelease.complete(true);
        }

        // With one connection fewer, the next reply starts a migration back, which overlaps the following input and its
        // end.
        clients.removeLast().close();
        while (server.hasInactiveLoops()) {
            Thread.sleep(10);
        }
        for (Socket client : clients) {
            assertPingSucceeds(client);
            writeText(client, "PING\r\n");
            client.shutdownOutput();
            assertThat(readUntilClosed(client)).isEqualTo("+PONG\r\n");
        }
        assertThat(server.drainConnections(Duration.ofSeconds(30))).isTrue();
    }

    @Test
    void drainClosesIdleConnections() throws Exception {
        startServer(RespServerSettings.createDefault(), null);
        Socket client = connectClient();
        assertPingSucceeds(client);
        assertThat(server.drainConnections(Duration.ofSeconds(30))).isTrue();
        assertThat(readUntilClosed(client)).isEmpty();
    }

    @Test
    void drainCompletesAPipelineThatIsStillArriving() throws Exception {
        startServer(RespServerSettings.createDefault(), null);
        Socket client = connectClient();
        writeText(client, "PING\r\nPI");
        assertThat(client.getInputStream().readNBytes(7)).asString(ISO_8859_1).isEqualTo("+PONG\r\n");
        List<Socket> idleClients = List.of(connectClient(), connectClient());
        for (Socket idleClient : idleClients) {
            assertPingSucceeds(idleClient);
        }
        FutureTask<Boolean> drain = new FutureTask<>(() -> server.drainConnections(LONG_TIMEOUT));
        Thread.startVirtualThread(drain);
        for (Socket idleClient : idleClients) {
            assertThat(readUntilClosed(idleClient)).isEmpty();
        }
        writeText(client, "NG\r\nPING\r\n");
        assertThat(readUntilClosed(client)).isEqualTo("+PONG\r\n+PONG\r\n");
        assertThat(drain.get()).isTrue();
    }

    private void startServer(RespServerSettings settings, String password) throws IOException {
        fixture = new ServerFixture(settings, password, 1_500);
        server = fixture.server;
    }

    private Socket connectClient() throws IOException {
        return fixture.connectClient();
    }

    private static String encodeValue(int length) {
        return "$" + length + "\r\n" + "x".repeat(length) + "\r\n";
    }

    private static void assertPingSucceeds(Socket client) throws IOException {
        assertReply(client, "PING", "+PONG");
    }

    private static void assertReply(Socket client, String command, String expectedReply) throws IOException {
        writeText(client, command + "\r\n");
        assertThat(client.getInputStream().readNBytes(expectedReply.length() + 2))
                .asString(ISO_8859_1)
                .isEqualTo(expectedReply + "\r\n");
    }

    private static void writeText(Socket client, String text) throws IOException {
        client.getOutputStream().write(text.getBytes(ISO_8859_1));
    }

    private static void writeRepeatedly(Socket client, String text) throws IOException {
        for (int i = 0; i < 1_000_000; i++) {
            writeText(client, text);
        }
    }

    private static String readUntilClosed(Socket client) throws IOException {
        return new String(client.getInputStream().readAllBytes(), ISO_8859_1);
    }
}
