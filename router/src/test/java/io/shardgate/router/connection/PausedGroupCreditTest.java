package io.shardgate.router.connection;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.protocol.RespRequestException;
import io.shardgate.protocol.RespRequestParser;
import io.shardgate.router.RouterFixture;
import io.shardgate.router.memory.CreditAccount;
import io.shardgate.router.memory.CreditPool;
import io.shardgate.router.memory.Priority;
import io.shardgate.testing.ExpectedFailure;
import io.shardgate.testing.FakeEnvironment.SentMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Group 0, with the hash tag "b", is paused. Its waiting commands must leave memory for the reads of group 1. */
class PausedGroupCreditTest {
    private static final String READ_DESCRIPTION = "the answered reads of the healthy group";
    private static final String LOGIN = "GET {a}:inventory";
    private static final String LOGIN_REPLY = formatValue(50_000);

    private final RouterFixture fixture = new RouterFixture();
    private final CreditPool pool = new CreditPool(16 << 20);
    private final List<RecordingClient> clients = new ArrayList<>();
    private final List<SentMessage<DataRequest>> unansweredRequests = new ArrayList<>();
    private boolean isPaused = true;
    private String partValue = formatValue(200_000);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "MGET {a}:profiles {b}:profile",
                "TXN 2 GET {a}:profiles 2 GET {b}:profile",
                "TXN 2 GETDEL {b}:profile 2 GET {a}:profiles"
            })
    void finishedPartsOfWaitingCommandsLeaveCreditForAnotherGroup(String command) {
        List<RecordingClient> waiters = new ArrayList<>();
        for (int index = 0; index < 150; index++) {
            waiters.add(connectClient());
            waiters.getLast().queueCommands(command);
            serveGroups(2);
        }

        assertLoginsAreAnswered(1);
        assertThat(pool.getGrantedBytes()).isLessThan(pool.getMaxBytes() / 4);
        assertAnsweredAfterResume(waiters);
    }

    @Test
    void mgetThatExceedsThePoolAloneLeavesCreditForAnotherGroup() {
        partValue = formatValue(20_000_000);
        RecordingClient waiter = connectClient();
        waiter.queueCommands("MGET {a}:profiles {b}:profile");
        serveGroups(100);

        assertThat(pool.getGrantedBytes()).isLessThan(pool.getMaxBytes() / 4);
        assertAnsweredAfterResume(List.of(waiter));
    }

    /** The saves stay below the share of their group, but take the rest of the pool and the overdraft. */
    @Test
    void repliesBehindWaitingCommandsLeaveCreditForAnotherGroup() {
        for (int index = 0; index < 150; index++) {
            connectClient().queueCommands("GET {b}:profile", LOGIN, LOGIN, LOGIN);
            serveGroups(4);
        }
        sendSaves(7);

        assertLoginsAreAnswered(1);
    }

    @Test
    void unexpectedlyLargeRepliesBehindWaitingCommandsLeaveTheReserve() {
        partValue = formatValue(500_000);
        for (int index = 0; index < 15; index++) {
            connectClient().queueCommands("GET {b}:profile", "MGET {a}:profiles");
        }
        clients.forEach(RecordingClient::serviceConnection);
        assertThat(connectClient().owner.account.reserveBytes(7 << 20, Priority.REQUIRED))
                .isTrue();
        serveGroups(1);

        assertThat(pool.getGrantedBytes()).isLessThanOrEqualTo(pool.getMaxBytes() / 4 * 3);
    }

    @Test
    void evictionReleasesTheRepliesBehindACommandThatWaitsForItsPausedClient() {
        RecordingClient client = connectClient();
        client.unsentBytes = 20 << 20;
        client.sendCommands(LOGIN, "ECHO " + "x".repeat(1_000_000));
        serveGroups(2);
        assertThat(pool.getGrantedBytes()).isGreaterThan(1_000_000 - CreditAccount.ALLOWANCE_BYTES);

        client.connection.evictWaitingCommands();
        serveGroups(2);

        assertThat(client.takeOutput()).startsWith(LOGIN_REPLY + "$1000000");
        assertThat(pool.getGrantedBytes()).isZero();
    }

    private void sendSaves(int saveCount) {
        String save = "SET {b}:save " + "x".repeat(250_000);
        for (int index = 0; index < saveCount; index++) {
            RecordingClient writer = connectClient();
            if (writer.owner.account.ensureCredit(save.length(), Priority.REQUIRED)) {
                writer.sendCommands(save);
                writer.serviceConnection();
            }
        }
    }

    private void assertAnsweredAfterResume(List<RecordingClient> waiters) {
        assertThat(waiters).allMatch(waiter -> waiter.takeOutput().isEmpty());
        isPaused = false;
        serveGroups(500);

        assertThat(waiters).allMatch(waiter -> waiter.takeOutput().contains(partValue));
        assertThat(pool.getGrantedBytes()).isZero();
    }

    @Test
    void burstOfReadsThatExceedsTheReserveDoesNotWaitForThePausedGroup() {
        assertLoginsAreAnswered(1);
        sendSaves(100);
        assertLoginsAreAnswered(1);

        assertLoginsAreAnswered(100);
    }

    @Test
    void repliesAboveTheReserveDoNotWaitForThePausedGroup() {
        sendSaves(100);

        for (int index = 0; index < 10; index++) {
            assertLargeReadIsAnswered();
        }
        assertLoginsAreAnswered(1);

        isPaused = false;
        serveGroups(500);
        assertThat(pool.getGrantedBytes()).isZero();
    }

    @Test
    void readThatWaitsWhileItsOwnGroupIsFullGetsTheReserveAfterwards() {
        assertLoginsAreAnswered(1);
        sendSaves(100);
        assertThat(pool.reserveGroupBytes(1, 4 << 20, 3)).isTrue();
        RecordingClient reader = connectClient();
        reader.queueCommands(LOGIN);
        serveGroups(2);
        assertThat(reader.takeOutput()).isEmpty();

        pool.releaseGroupBytes(1, 4 << 20);
        serveGroups(2);

        assertThat(reader.takeOutput().length()).as(READ_DESCRIPTION).isEqualTo(LOGIN_REPLY.length());
    }

    @Test
    @ExpectedFailure(READ_DESCRIPTION)
    void writeAboveTheReserveLeavesTheOverdraftToAnotherGroup() {
        String value = "x".repeat(7_000_000);
        RecordingClient writer = connectClient();
        assertThat(writer.owner.account.ensureCredit(2L * value.length(), Priority.REQUIRED))
                .isTrue();
        writer.sendCommands("HSET {b}:save first " + value + " second " + value);

        assertLargeReadIsAnswered();
    }

    @Test
    @ExpectedFailure(READ_DESCRIPTION)
    void waitingCommandsThatBeginWithAHealthyKeyLeaveTheReserve() throws RespRequestException {
        sendSaves(100);
        sendLargeReads("{a}:profiles");

        assertLoginsAreAnswered(1);
    }

    @Test
    void waitingCommandsThatBeginWithAPausedKeyLeaveTheReserve() throws RespRequestException {
        sendSaves(100);
        sendLargeReads("{b}:profiles");

        assertLoginsAreAnswered(1);
    }

    /** Each MGET gets the credit for its input as in a server, when only {@code firstKey} has arrived. Its other keys are paused. */
    private void sendLargeReads(String firstKey) throws RespRequestException {
        partValue = formatValue(1);
        String command = "MGET " + firstKey + (" {b}:" + "x".repeat(500)).repeat(100);
        RespRequestParser parser = new RespRequestParser();
        String prefix = "*102\r\n$4\r\nMGET\r\n$" + firstKey.length() + "\r\n" + firstKey + "\r\n";
        assertThat(parser.parseRequest(Unpooled.copiedBuffer(prefix, US_ASCII))).isNull();
        for (int index = 0; index < 50; index++) {
            RecordingClient reader = connectClient();
            int groupId = reader.connection.estimateGroupId(parser).orElseThrow();
            if (reader.owner.account.ensureGroupCredit(command.length(), groupId)) {
                reader.sendCommands(command);
            }
            serveGroups(1);
        }
    }

    private void assertLargeReadIsAnswered() {
        partValue = formatValue(7_000_000);
        RecordingClient reader = connectClient();
        reader.queueCommands("MGET {a}:profiles");

        serveGroups(20);

        assertThat(reader.takeOutput().length()).as(READ_DESCRIPTION).isGreaterThan(partValue.length());
    }

    private void assertLoginsAreAnswered(int loginCount) {
        List<RecordingClient> readers =
                Stream.generate(this::connectClient).limit(loginCount).toList();
        readers.forEach(reader -> reader.queueCommands(LOGIN));

        serveGroups(200);

        assertThat(readers.stream()
                        .filter(reader -> reader.takeOutput().equals(LOGIN_REPLY))
                        .count())
                .as(READ_DESCRIPTION)
                .isEqualTo(loginCount);
    }

    private RecordingClient connectClient() {
        clients.add(new RecordingClient(fixture.router, pool));
        return clients.getLast();
    }

    /** Each round takes 10 ms. */
    private void serveGroups(int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            clients.forEach(RecordingClient::serviceConnection);
            unansweredRequests.addAll(fixture.takeRequests());
            unansweredRequests.removeIf(request -> {
                boolean isAnswered = !isPaused || request.message().shardId() == 1;
                if (isAnswered) {
                    fixture.sendReply(request, formatReply(request), 1);
                }
                return isAnswered;
            });
            fixture.environment.advanceMillis(10);
        }
    }

    private String formatReply(SentMessage<DataRequest> request) {
        String value = request.message().shardId() == 1 ? partValue : formatValue(1);
        return switch (new String(request.message().arguments()[0], US_ASCII)) {
            case "GET" -> LOGIN_REPLY;
            case "MGET" -> "*1\r\n" + value;
            case "TXN" -> "*2\r\n:1\r\n*1\r\n" + value;
            case "TXNPREPARE" -> "*1\r\n*2\r\n:1\r\n*1\r\n" + value;
            case "TXNDECIDE" -> "*1\r\n*2\r\n:1\r\n*2\r\n" + value + partValue;
            case "TXNRESOLVE" -> ":1\r\n";
            default -> "*0\r\n";
        };
    }

    private static String formatValue(int byteCount) {
        return "$" + byteCount + "\r\n" + "x".repeat(byteCount) + "\r\n";
    }
}
