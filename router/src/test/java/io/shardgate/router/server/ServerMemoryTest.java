package io.shardgate.router.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.protocol.RespValues;
import io.shardgate.protocol.RespWriter;
import io.shardgate.router.memory.CreditAccount;
import io.shardgate.router.memory.ManualOwner;
import io.shardgate.router.memory.Priority;
import io.shardgate.transport.NettyEnvironment;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Neither storage nodes nor clients, with or without the password, take a router beyond its memory budget. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ServerMemoryTest {
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(10);
    private static final int BUDGET_BYTES = 4 << 20;
    private static final String PASSWORD = "secret-1";

    private final CompletableFuture<Boolean> decoderRelease = new CompletableFuture<>();
    private ServerFixture fixture;

    @AfterEach
    void stopServer() throws IOException {
        decoderRelease.complete(true);
        fixture.close();
    }

    /** No decoder runs, so a command waits for credit only if the transport has discarded its reply. */
    @Test
    void discardsAnOrderedReplyWithoutCreditBeforeDecodingIt() throws Exception {
        startServer(10, null);
        fixture.publishReplyingGroup(
                new RespWriter().writeBulkString(new byte[BUDGET_BYTES]).takeBytes());
        blockDecoders();
        CreditAccount holder = ManualOwner.exhaustPool(fixture.server.getPool());

        sendText(fixture.connectClient(), "GET key\r\n");
        sendText(fixture.connectClient(), "TXN 2 GET key 2 DEL key\r\n");

        while (fixture.server.getPool().getWaiterCount() < 2) {
            Thread.sleep(1);
        }
        assertThat(fixture.server.getUsedBytes()).isEqualTo(holder.getGrantedBytes());
    }

    @Test
    void refusesCallsWithoutCreditAndKeepsReading() throws IOException {
        startServer(10, null);
        fixture.publishReplyingGroup(
                new RespWriter().writeBulkString(new byte[BUDGET_BYTES]).takeBytes());
        blockDecoders();
        Socket client = fixture.connectClient();
        assertThat(sendText(client, "MULTIPLEX\r\n").lines().limit(3)).startsWith("*2");
        String largeCall = new String(
                RespValues.joinArray(Stream.of("CALL", "3", "-1", "0", "r", "SET", "key", "x".repeat(BUDGET_BYTES))
                        .map(argument ->
                                new RespWriter().writeBulkString(argument).toByteArray())
                        .toList()),
                ISO_8859_1);

        assertThat(sendCall(client, "CALL 1 -1 0 r GET key\r\n")).matches("-TRYAGAIN .* no free memory for its reply");
        assertThat(sendCall(client, "CALL 2 -1 0 r TXN 2 GET key 2 DEL key\r\n"))
                .matches("-TIMEOUT .* no free memory for its reply");
        assertThat(sendCall(client, largeCall)).matches("-TRYAGAIN .* no free memory for a large request");
        assertThat(sendText(client, "PING\r\n").readLine()).isEqualTo("+PONG");
    }

    @Test
    void releasesTheMemoryOfEachLargeReply() throws IOException {
        startServer(10, null);
        byte[] reply =
                new RespWriter().writeBulkString(new byte[BUDGET_BYTES / 5]).takeBytes();
        fixture.publishReplyingGroup(reply);
        Socket client = fixture.connectClient();
        for (int index = 0; index < 10; index++) {
            sendText(client, "GET key\r\n");
            assertThat(client.getInputStream().readNBytes(reply.length)).isEqualTo(reply);
        }
    }

    @Test
    void answersAReadWhoseRequestAndReplyExceedThePool() throws IOException {
        startServer(10, null);
        byte[] reply =
                new RespWriter().writeBulkString(new byte[BUDGET_BYTES * 2]).takeBytes();
        fixture.publishReplyingGroup(reply);
        Socket client = fixture.connectClient();
        String request = "*251\r\n$4\r\nMGET\r\n" + ("$4000\r\n" + "x".repeat(4_000) + "\r\n").repeat(250);
        assertThat(sendText(client, request).readLine()).isEqualTo("$" + BUDGET_BYTES * 2);
    }

    @Test
    void keepsNoErrorRepliesForARefusedPipeline() throws Exception {
        startServer(10, null);
        Socket client = fixture.connectClient();
        // This exceeds the buffers of both kernels, so it returns only after the router has begun to refuse it.
        sendText(client, ("ECHO " + "x".repeat(100) + "\r\n").repeat(500_000));
        BufferedReader replies = sendText(client, "");
        assertThat(replies.lines().filter(line -> line.startsWith("-")).findFirst())
                .isPresent();
        // The router fills the socket again, and parses the remaining input.
        do {
            Thread.sleep(500);
        } while (fixture.server.getUsedBytes() > 16 << 10);
    }

    /** A worker parses the first request, so the later input waits. */
    @Test
    void leavesTheRestOfAClosedConnectionInItsSocketUntilItHasMemory() throws Exception {
        startServer(10, null);
        fixture.publishSilentGroup();
        blockDecoders();
        Socket client = fixture.connectClient();
        assertThat(sendText(client, "MULTIPLEX\r\n").lines().limit(3)).startsWith("*2");
        CreditAccount holder = new ManualOwner(fixture.server.getPool()).account;
        holder.addBytes(2L * BUDGET_BYTES);
        holder.settleCredit();
        sendText(client, "INFO" + " x".repeat(8_200) + "\r\nPING\r\n");
        while (fixture.server.getUsedBytes() < holder.getGrantedBytes() + 190_000) {
            Thread.sleep(1);
        }
        BufferedReader replies = sendText(client, "PING\r\n".repeat(7_000));
        long usedBytes = fixture.server.getUsedBytes();
        client.shutdownOutput();
        Thread.sleep(200);
        assertThat(fixture.server.getUsedBytes()).isLessThanOrEqualTo(usedBytes + (16 << 10));

        holder.closeAccount();
        decoderRelease.complete(true);

        assertThat(replies.lines().filter("+PONG"::equals)).hasSize(7_001);
    }

    @Test
    void runsTheWritesInTheSocketOfAPausedConnectionThatIsReset() throws Exception {
        startServer(10, null);
        fixture.publishReplyingGroup("+OK\r\n".getBytes(ISO_8859_1));
        blockDecoders();
        Socket client = fixture.connectClient();
        CreditAccount holder = new ManualOwner(fixture.server.getPool()).account;
        assertThat(holder.reserveBytes(BUDGET_BYTES / 2, Priority.REQUIRED)).isTrue();
        sendText(client, "INFO" + " x".repeat(8_200) + "\r\nPING\r\n");
        while (fixture.server.getUsedBytes() < holder.getGrantedBytes() + 190_000) {
            Thread.sleep(1);
        }
        sendText(client, "PING\r\n".repeat(3_000) + "SESSION NEW REQID save-1 SET save 1\r\n");
        Thread.sleep(100);
        client.setSoLinger(true, 0);
        client.close();
        Thread.sleep(100);

        decoderRelease.complete(true);

        while (fixture.server.getRegistry().getConnectionCount() > 0) {
            Thread.sleep(1);
        }
        assertThat(fixture.answeredWriteCount).hasValue(1);
    }

    @Test
    void acceptsAPasswordAfterTheResetOfAUsedConnection() throws IOException {
        startServer(10, PASSWORD);
        String input = "AUTH " + PASSWORD + "\r\n" + "PING\r\n".repeat(7_000) + "RESET\r\n";
        assertThat(sendText(fixture.connectClient(), input + "AUTH " + PASSWORD + "\r\nQUIT\r\n")
                        .lines())
                .endsWith("+RESET", "+OK", "+OK");
    }

    @Test
    void countsAConnectionAsUnauthenticatedAfterItsReset() throws IOException {
        startServer(1, PASSWORD);
        Socket client = fixture.connectClient();
        assertThat(sendText(client, "AUTH " + PASSWORD + "\r\n").readLine()).isEqualTo("+OK");
        assertThat(sendText(client, "RESET\r\n").readLine()).isEqualTo("+RESET");
        assertThat(sendText(client, "PING\r\n").readLine()).startsWith("-NOAUTH");

        assertThat(sendText(fixture.connectClient(), "AUTH " + PASSWORD + "\r\n")
                        .readLine())
                .isEqualTo("+OK");
    }

    /** A worker parses the first request, so the router pauses its input for longer than the request timeout. */
    @Test
    void drainAnswersTheInputThatWaitsInTheSocket() throws Exception {
        fixture = new ServerFixture(new RespServerSettings(10, BUDGET_BYTES, LONG_TIMEOUT), null, 100);
        blockDecoders();
        Socket client = fixture.connectClient();
        CreditAccount holder = new ManualOwner(fixture.server.getPool()).account;
        assertThat(holder.reserveBytes(BUDGET_BYTES / 2, Priority.REQUIRED)).isTrue();
        sendText(client, "INFO" + " x".repeat(8_200) + "\r\nPING\r\n");
        while (fixture.server.getUsedBytes() < holder.getGrantedBytes() + 190_000) {
            Thread.sleep(1);
        }
        BufferedReader replies = sendText(client, "PING\r\n".repeat(7_000));
        FutureTask<Boolean> drain = new FutureTask<>(() -> fixture.server.drainConnections(LONG_TIMEOUT));
        Thread.startVirtualThread(drain);
        Thread.sleep(400);

        decoderRelease.complete(true);

        assertThat(replies.lines().filter("+PONG"::equals)).hasSize(7_001);
        assertThat(drain.get()).isTrue();
    }

    @Test
    void closesAnUnauthenticatedPipeline() throws IOException {
        startServer(10, PASSWORD);
        assertThat(sendText(fixture.connectClient(), "PING\r\n".repeat(1_000) + "QUIT\r\n")
                        .lines())
                .hasSize(65)
                .endsWith("-ERR Protocol error: too much input before authentication");
    }

    @Test
    void closesTheOldestUnauthenticatedConnectionAtTheConnectionLimit() throws IOException {
        startServer(2, PASSWORD);
        Socket authenticated = fixture.connectClient();
        assertThat(sendText(authenticated, "AUTH " + PASSWORD + "\r\n").readLine())
                .isEqualTo("+OK");
        Socket anonymous = fixture.connectClient();
        assertThat(sendText(anonymous, "PING\r\n").readLine()).startsWith("-NOAUTH");

        assertThat(sendText(fixture.connectClient(), "AUTH " + PASSWORD + "\r\n")
                        .readLine())
                .isEqualTo("+OK");
        assertThat(anonymous.getInputStream().read()).isEqualTo(-1);
        assertThat(sendText(authenticated, "PING\r\n").readLine()).isEqualTo("+PONG");
    }

    @Test
    void servesALargeRequestBesideIncompleteUnauthenticatedRequests() throws IOException {
        startServer(1_000, PASSWORD);
        for (int index = 0; index < 300; index++) {
            String input = "PING\r\n*2\r\n$4\r\nAUTH\r\n$16000\r\n" + "x".repeat(15_000);
            assertThat(sendText(fixture.connectClient(), input).readLine()).startsWith("-NOAUTH");
        }
        String input = "AUTH " + PASSWORD + "\r\n*2\r\n$4\r\nECHO\r\n$500000\r\n" + "x".repeat(500_000) + "\r\n";
        assertThat(sendText(fixture.connectClient(), input).lines().limit(2)).containsExactly("+OK", "$500000");
    }

    private void blockDecoders() {
        for (int loopIndex = 0; loopIndex < 2; loopIndex++) {
            NettyEnvironment environment =
                    fixture.server.selectLoop(loopIndex, false).environment();
            environment.execute(() -> environment.runBlocking(WorkerLane.CODEC, decoderRelease::join, _ -> {}));
        }
    }

    private void startServer(int maxConnectionCount, String password) throws IOException {
        fixture = new ServerFixture(
                new RespServerSettings(maxConnectionCount, BUDGET_BYTES, LONG_TIMEOUT), password, 20_000);
    }

    private static String sendCall(Socket client, String text) throws IOException {
        return sendText(client, text).lines().skip(3).findFirst().orElseThrow();
    }

    /** Returns a reader of the replies. */
    private static BufferedReader sendText(Socket client, String text) throws IOException {
        client.getOutputStream().write(text.getBytes(ISO_8859_1));
        return new BufferedReader(new InputStreamReader(client.getInputStream(), ISO_8859_1));
    }
}
