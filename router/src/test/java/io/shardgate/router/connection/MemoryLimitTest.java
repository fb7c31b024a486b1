package io.shardgate.router.connection;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.protocol.RespRequestException;
import io.shardgate.protocol.RespRequestParser;
import io.shardgate.protocol.RespWriter;
import io.shardgate.router.RouterFixture;
import io.shardgate.router.memory.CreditAccount;
import io.shardgate.router.memory.CreditPool;
import io.shardgate.router.memory.ManualOwner;
import io.shardgate.router.memory.Priority;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests and replies for which the router has no memory. */
class MemoryLimitTest {
    private static final String LARGE_REPLY = "$20000\r\n" + "x".repeat(20_000) + "\r\n";

    private final RouterFixture fixture = new RouterFixture();
    private final CreditPool pool = new CreditPool(16 << 20);
    private final RecordingClient client = new RecordingClient(fixture.router, pool);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "GET b",
                "SESSION NEW GET b",
                "TXN 2 INCR {b}c 2 GET b",
                "SESSION NEW REQID r TXN 2 INCR {b}c 2 GET b"
            })
    void requestsAReplyAgainWithTheSameIdOnceItHasCredit(String command) {
        CreditAccount holder = ManualOwner.exhaustPool(pool);
        client.sendCommands(command, "DEL b");
        var firstSend = fixture.takeOnlyRequest();
        fixture.sendReply(firstSend, LARGE_REPLY, 5);
        fixture.environment.advanceMillis(5_000);
        assertThat(fixture.takeRequests()).isEmpty();
        assertThat(client.takeOutput()).isEmpty();

        holder.closeAccount();
        client.serviceConnection();

        var secondSend = fixture.takeOnlyRequest();
        assertThat(secondSend.message().requestId())
                .isEqualTo(firstSend.message().requestId());
        fixture.sendReply(secondSend, LARGE_REPLY, 5);
        fixture.sendReply(fixture.takeOnlyRequest(), ":1\r\n", 6);
        assertThat(client.takeOutput()).endsWith(LARGE_REPLY + ":1\r\n");
        assertThat(client.connection.getBufferedBytes()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"WATCH", "EXISTS"})
    void submitsNoFurtherPartWhileOneWaitsForCredit(String name) {
        RouterFixture largeFixture = RouterFixture.createWithShardCount(4_096);
        RecordingClient reader = new RecordingClient(largeFixture.router, pool);
        CreditAccount holder = ManualOwner.exhaustPool(pool);
        reader.sendCommands(name
                + IntStream.range(0, 20_000).mapToObj(index -> " k" + index).collect(Collectors.joining()));

        // Each request that starts to wait reports progress.
        assertThat(reader.progressCount).isLessThan(5);

        holder.closeAccount();
        String output = "";
        for (int round = 0; round < 100 && output.isEmpty(); round++) {
            reader.serviceConnection();
            largeFixture.environment.advanceMillis(1);
            largeFixture.takeRequests().forEach(request -> largeFixture.sendReply(request, ":0\r\n", 1));
            output = reader.takeOutput();
        }
        assertThat(output).isEqualTo(name.equals("WATCH") ? "+OK\r\n" : ":0\r\n");
        assertThat(reader.owner.account.getCommandBytes()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsAnAnsweredRequestUntilItsOtherSendsAreEncoded(boolean isClosed) {
        int fieldCount = 100_000;
        client.sendCommands("HMGET b" + " f".repeat(fieldCount));
        var firstSend = fixture.takeOnlyRequest();
        fixture.disconnectPeer(firstSend.address());
        fixture.sendReply(fixture.takeOnlyRequest(), "*0\r\n", 5);
        client.serviceConnection();
        assertThat(client.takeOutput()).isEqualTo("*0\r\n");
        if (isClosed) {
            client.owner.account.closeAccount();
        }
        assertThat(pool.getGrantedBytes()).isGreaterThan(24L * fieldCount);

        fixture.environment.advanceMillis(1);
        if (!isClosed) {
            client.serviceConnection();
        }

        assertThat(pool.getGrantedBytes()).isZero();
    }

    /** A field of one byte is an array of 16 bytes, and each argument array has a reference of 8 bytes to it. */
    @ParameterizedTest
    @CsvSource({
        "TXN 100002 HMGET b FIELDS, 2",
        "SESSION NEW TXN 100002 HMGET b FIELDS, 2",
        "MULTI;HMGET b FIELDS;EXEC, 3",
        "MULTIPLEX;CALL 7 -1 0  TXN 100002 HMGET b FIELDS, 3"
    })
    void countsEachArgumentArrayOfAPendingRequest(String commands, int arrayCount) {
        int fieldCount = 100_000;
        client.sendCommands(commands.replace(" FIELDS", " f".repeat(fieldCount)).split(";", -1));
        var request = fixture.takeOnlyRequest();
        assertThat(client.connection.getBufferedBytes()).isGreaterThan(fieldCount * (16L + 8L * arrayCount));

        fixture.sendReply(request, "-ERR test\r\n", 5);
        assertThat(client.connection.getBufferedBytes()).isZero();
    }

    @Test
    void refusesAWatchWithAnOversizedKey() {
        assertThat(client.sendCommands("WATCH b " + "k".repeat(100_000))).startsWith("-TOOLARGE");
        assertThat(fixture.takeRequests()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neverReportsAnExecutedWriteAsNotApplied(boolean isDiscardedInTransport) {
        ManualOwner.exhaustPool(pool);
        client.sendCommands("TXN 2 INCR {b}c 2 GET b");
        if (isDiscardedInTransport) {
            fixture.router.handleDiscardedReply(
                    fixture.takeOnlyRequest().message().callId(), 1 << 20);
        } else {
            fixture.sendReply(fixture.takeOnlyRequest(), LARGE_REPLY, 5);
        }

        fixture.reportOutageForMillis(3_000);

        assertThat(client.takeOutput()).startsWith("-TIMEOUT");
    }

    /** The pool has credit for the reply, so the router resends the write. */
    @Test
    void neverReportsAnExecutedWriteAsNotAppliedIfItsResendIsRefused() {
        client.sendCommands("TXN 2 INCR {b}c 2 GET b");
        fixture.router.handleDiscardedReply(fixture.takeOnlyRequest().message().callId(), 1 << 20);
        fixture.environment.advanceMillis(100);

        fixture.sendRefusal(fixture.takeOnlyRequest(), RefusalReason.NO_SPACE);

        assertThat(client.takeOutput()).startsWith("-TIMEOUT");
    }

    @Test
    void readmittedRequestIgnoresALateReplyToAnotherRequest() {
        CreditAccount holder = ManualOwner.exhaustPool(pool);
        client.sendCommands("GET b");
        fixture.sendReply(fixture.takeOnlyRequest(), LARGE_REPLY, 5);
        new RecordingClient(fixture.router).sendCommands("HLEN c");
        var otherRequest = fixture.takeOnlyRequest();
        fixture.sendReply(otherRequest, ":1\r\n", 5);
        holder.closeAccount();
        client.serviceConnection();

        fixture.sendReply(otherRequest, ":1\r\n", 5);

        fixture.sendReply(fixture.takeOnlyRequest(), LARGE_REPLY, 5);
        assertThat(client.takeOutput()).isEqualTo(LARGE_REPLY);
    }

    /** Most replies are small, so the large ones are not predicted. */
    @Test
    void completesPipelinesWhoseRepliesArriveInAnyOrderInBoundedMemory() {
        CreditPool smallPool = new CreditPool(256 << 10);
        Random random = new Random(1);
        List<String> replies = IntStream.range(0, 200)
                .mapToObj(index -> "+" + index + "x".repeat(random.nextInt(10) == 0 ? 120_000 : 10) + "\r\n")
                .toList();
        List<RecordingClient> clients = Stream.generate(() -> new RecordingClient(fixture.router, smallPool))
                .limit(10)
                .toList();
        String[] commands = IntStream.range(0, replies.size())
                .mapToObj(index -> "GET " + index)
                .toArray(String[]::new);
        clients.forEach(reader -> reader.queueCommands(commands));

        for (int round = 0; round < 5_000; round++) {
            clients.forEach(RecordingClient::serviceConnection);
            var requests = new ArrayList<>(fixture.takeRequests());
            Collections.shuffle(requests, random);
            for (var request : requests) {
                fixture.sendReply(
                        request,
                        replies.get(Integer.parseInt(
                                RouterFixture.formatCommand(request).substring(4))),
                        1);
                assertThat(smallPool.getGrantedBytes()).isLessThan(3 * smallPool.getMaxBytes());
            }
        }

        String expectedOutput = String.join("", replies);
        assertThat(clients).allMatch(reader -> reader.takeOutput().equals(expectedOutput));
        assertThat(smallPool.getGrantedBytes()).isZero();
    }

    @Test
    void keepsOnlyOneOfTheRepliesThatArriveForARequest() {
        client.sendCommands("GET b");
        long firstCallId = fixture.takeOnlyRequest().message().callId();
        fixture.environment.advanceMillis(700);
        long secondCallId = fixture.takeRequests().getLast().message().callId();

        assertThat(fixture.router.reserveReplyFragment(firstCallId, 0, 65_536)).isTrue();
        assertThat(fixture.router.reserveReplyFragment(secondCallId, 0, 65_536)).isFalse();
        assertThat(fixture.router.reserveReplyFragment(firstCallId, 65_536, 65_536))
                .isTrue();
    }

    @Test
    void repliesThatAPausedGroupOwesLeaveCreditForAnotherGroup() {
        client.sendCommands("GET {a}:inventory");
        fixture.sendReply(fixture.takeOnlyRequest(), LARGE_REPLY, 1);
        for (int index = 0; index < 2_000; index++) {
            new RecordingClient(fixture.router, pool).sendCommands("GET {b}:inventory");
        }
        fixture.takeRequests();
        client.serviceConnection();

        client.sendCommands("GET {a}:inventory");

        assertThat(fixture.takeRequests()).hasSize(1);
    }

    @Test
    void writesThatWaitForAPausedGroupLeaveCreditForAnotherGroup() {
        client.sendCommands("GET {a}:inventory");
        fixture.sendReply(fixture.takeOnlyRequest(), LARGE_REPLY, 1);
        String save = "SET {b}:save " + "x".repeat(250_000);
        for (int index = 0; index < 100; index++) {
            RecordingClient writer = new RecordingClient(fixture.router, pool);
            if (writer.owner.account.ensureCredit(save.length(), Priority.REQUIRED)) {
                writer.sendCommands(save);
                writer.serviceConnection();
            }
        }
        fixture.takeRequests();
        client.serviceConnection();

        client.sendCommands("GET {a}:inventory");
        fixture.environment.advanceMillis(50);
        client.serviceConnection();

        assertThat(fixture.takeRequests())
                .as("the requests for the healthy group")
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"CALL 7 -1 0  GET b, -TRYAGAIN", "CALL 7 -1 0 r TXN 2 INCR {b}c 2 GET b, -TIMEOUT"})
    void answersMultiplexedCallWithItsError(String command, String expectedError) {
        ManualOwner.exhaustPool(pool);
        client.sendCommands("MULTIPLEX", command);
        fixture.sendReply(fixture.takeOnlyRequest(), LARGE_REPLY, 5);
        assertThat(client.takeOutput()).startsWith("*3\r\n:7\r\n:-1\r\n" + expectedError);
    }

    @Test
    void answersSmallCallBetweenTheFragmentsOfALargeReply() {
        client.sendCommands("MULTIPLEX FRAGMENTS", "CALL 7 -1 0  GET b");
        String reply = "$200000\r\n" + "x".repeat(200_000) + "\r\n";
        fixture.sendReply(fixture.takeOnlyRequest(), reply, 5);
        client.connection.writeFragment();
        assertThat(client.sendCommands("CALL 8 -1 0  GET c"))
                .isEqualTo(">4\r\n:7\r\n:5\r\n:68939\r\n$131072\r\n" + reply.substring(0, 131_072) + "\r\n");
        fixture.sendReply(fixture.takeOnlyRequest(), ":1\r\n", 6);
        client.connection.endInput();
        assertThat(client.takeOutput()).isEqualTo("*3\r\n:8\r\n:6\r\n:1\r\n");
        assertThat(client.isClosed).isFalse();

        client.connection.writeFragment();
        assertThat(client.takeOutput())
                .isEqualTo(">4\r\n:7\r\n:5\r\n:0\r\n$68939\r\n" + reply.substring(131_072) + "\r\n");
        assertThat(client.isClosed).isTrue();
        assertThat(client.connection.getBufferedBytes()).isZero();
    }

    @Test
    void keepsMultiplexedConnectionAfterADiscardedCall() throws RespRequestException {
        client.sendCommands("MULTIPLEX");
        discardRequest("*8\r\n$4\r\nCALL\r\n$1\r\n7\r\n$2\r\n-1\r\n");
        assertThat(client.sendCommands("PING")).isEqualTo("*3\r\n:7\r\n:-1\r\n-TOOLARGE\r\n+PONG\r\n");
        assertThat(client.isClosed).isFalse();
    }

    @Test
    void abortsTransactionAfterADiscardedWatch() throws RespRequestException {
        discardRequest("*3\r\n$5\r\nWATCH\r\n$1\r\nb\r\n");
        assertThat(client.sendCommands("MULTI", "SET b 1", "EXEC"))
                .startsWith("-TOOLARGE\r\n+OK\r\n+QUEUED\r\n-EXECABORT");
        assertThat(fixture.takeRequests()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"SET a, 1", "HSET b field, 0", "SESSION NEW FRESH REQID r TXN 3 SET a, 1", "TXN 3 SET b, 0"})
    void estimatesTheGroupOfAnIncompleteRequest(String arguments, int expectedGroupId) throws RespRequestException {
        RespWriter request = new RespWriter().writeArrayHeader(20);
        Stream.of(RouterFixture.splitArguments(arguments)).forEach(request::writeBulkString);
        RespRequestParser parser = new RespRequestParser();
        assertThat(parser.parseRequest(Unpooled.wrappedBuffer(request.toByteArray())))
                .isNull();

        assertThat(client.connection.estimateGroupId(parser)).hasValue(expectedGroupId);
    }

    private void discardRequest(String incompleteFrame) throws RespRequestException {
        RespRequestParser parser = new RespRequestParser();
        assertThat(parser.parseRequest(Unpooled.copiedBuffer(incompleteFrame, ISO_8859_1)))
                .isNull();
        client.connection.handleRefusedFrame(parser.discardRequest("TOOLARGE"));
    }
}
