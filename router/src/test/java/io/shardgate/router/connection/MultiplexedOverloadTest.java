package io.shardgate.router.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.router.RouterFixture;
import io.shardgate.router.memory.CreditPool;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MultiplexedOverloadTest {
    private final RouterFixture fixture = new RouterFixture();
    private final RecordingClient client = new RecordingClient(fixture.router, new CreditPool(85 << 20));

    @Test
    void passesTheRemainingTimeoutToTheNodeAndSendsNothingAfterIt() {
        client.sendCommands("MULTIPLEX DEADLINES", "CALL 7 -1 0 r 50 INCR b");
        var firstSend = fixture.takeOnlyRequest();
        assertThat(firstSend.message().timeoutMillis()).isEqualTo(50);
        fixture.environment.advanceMillis(29);
        fixture.sendRefusal(firstSend, RefusalReason.UNAVAILABLE);
        fixture.environment.advanceMillis(25);
        var secondSend = fixture.takeOnlyRequest();
        assertThat(secondSend.message().timeoutMillis()).isEqualTo(20);

        fixture.sendRefusal(secondSend, RefusalReason.UNAVAILABLE);
        fixture.environment.advanceMillis(10);
        assertThat(fixture.takeRequests()).isEmpty();
        assertThat(client.takeOutput()).startsWith("*3\r\n:7\r\n:-1\r\n-TRYAGAIN");
    }

    @Test
    void reportsAnUnknownOutcomeAtTheDeadlineAfterALostSend() {
        client.sendCommands("MULTIPLEX DEADLINES", "CALL 7 -1 0 r 50 INCR b");
        fixture.disconnectPeer("a0");
        fixture.environment.advanceMillis(100);
        assertThat(client.takeOutput()).startsWith("*3\r\n:7\r\n:-1\r\n-TIMEOUT");
    }

    @Test
    void reportsAnUnknownOutcomeIfOnlyTheResendExpired() {
        client.sendCommands("MULTIPLEX", "CALL 7 -1 0 r INCR b");
        var lostSend = fixture.takeOnlyRequest();
        fixture.disconnectPeer("a0");
        fixture.sendRefusal(lostSend, RefusalReason.OUTCOME_UNKNOWN);
        fixture.sendRefusal(fixture.takeOnlyRequest(), RefusalReason.EXPIRED);
        fixture.environment.advanceMillis(1_500);
        assertThat(client.takeOutput()).startsWith("*3\r\n:7\r\n:-1\r\n-TIMEOUT");
    }

    @ParameterizedTest
    @CsvSource({
        "0 INCR b, -TRYAGAIN",
        "-1 INCR b, -ERR timeout-ms=-1",
        "INCR b, -ERR timeout-ms",
        "5, -ERR wrong number"
    })
    void runsNoCallWithoutARemainingTimeout(String arguments, String expectedError) {
        client.sendCommands("MULTIPLEX DEADLINES");
        assertThat(client.sendCommands("CALL 7 -1 0 r " + arguments)).startsWith("*3\r\n:7\r\n:-1\r\n" + expectedError);
        assertThat(fixture.takeRequests()).isEmpty();
    }

    @Test
    void runsPurchasesBehindExcessLoginsAndRefusesThose() {
        client.sendCommands("MULTIPLEX", "CALL 0 -1 0  GET {b}:inventory");
        fixture.sendReply(fixture.takeOnlyRequest(), "$300000\r\n" + "x".repeat(300_000) + "\r\n", 1);
        client.takeOutput();
        for (int callId = 1; callId <= 1_000; callId++) {
            client.queueCommands("CALL " + callId + " -1 0  GET {b}:inventory");
        }
        client.queueCommands("CALL 1001 -1 0 r INCR {b}:gold");
        client.parseQueuedCommands();
        assertThat(fixture.takeRequests()).map(RouterFixture::formatCommand).contains("INCR {b}:gold");

        fixture.environment.advanceMillis(760);
        // The group has credit for 56 replies.
        assertThat(client.takeOutput().lines())
                .filteredOn(line -> line.startsWith("-TRYAGAIN"))
                .hasSize(1_000 - 56);
    }

    @Test
    void countsTheTimeoutFromTheArrivalAndRefusesCallsToCatchUp() {
        client.sendCommands("MULTIPLEX DEADLINES");
        client.inputAgeNanos = TimeUnit.MILLISECONDS.toNanos(200);
        client.sendCommands("CALL 7 -1 0 r 500 INCR b");
        assertThat(fixture.takeOnlyRequest().message().timeoutMillis()).isEqualTo(300);

        client.inputAgeNanos = TimeUnit.MILLISECONDS.toNanos(400);

        assertThat(client.sendCommands("CALL 8 -1 0 s 9000 INCR b")).startsWith("*3\r\n:8\r\n:-1\r\n-TRYAGAIN");
        assertThat(fixture.takeRequests()).isEmpty();
    }

    @Test
    void refusesCallsToCatchUpWithALargeBacklogThatItHasReadAhead() {
        client.sendCommands("MULTIPLEX");
        client.inputAgeNanos = TimeUnit.MILLISECONDS.toNanos(400);
        client.readAheadBytes = 1_000;
        client.sendCommands("CALL 7 -1 0 r INCR b");
        assertThat(fixture.takeRequests()).hasSize(1);

        client.readAheadBytes = 8 << 20;

        assertThat(client.sendCommands("CALL 8 -1 0 s INCR b")).startsWith("*3\r\n:8\r\n:-1\r\n-TRYAGAIN");
        assertThat(fixture.takeRequests()).isEmpty();
    }

    @Test
    void putsTheConnectionsOfOneClientInOneFlow() {
        int flowId = findFlowId("MULTIPLEX CLIENT job", "CALL 1 -1 0  GET b");
        assertThat(findFlowId("CLIENT SETNAME job", "GET a")).isEqualTo(flowId);
        assertThat(findFlowId("CLIENT SETNAME game", "GET a")).isNotEqualTo(flowId);
        assertThat(findFlowId("CLIENT SETNAME job", "SCAN 0")).isNotEqualTo(flowId);
    }

    @Test
    void runsALoginOfAHealthyGroupBehindThoseOfAPausedGroup() {
        client.sendCommands("MULTIPLEX", "CALL 0 -1 0  GET {a}:inventory");
        fixture.sendReply(fixture.takeOnlyRequest(), "$300000\r\n" + "x".repeat(300_000) + "\r\n", 1);
        for (int callId = 1; callId <= 100; callId++) {
            client.sendCommands("CALL " + callId + " -1 0  GET {b}:inventory");
        }
        client.sendCommands("CALL 101 -1 0  GET {a}:inventory");
        fixture.environment.advanceMillis(500);
        assertThat(fixture.takeRequests().stream()
                        .map(RouterFixture::formatCommand)
                        .distinct())
                .as("the logins that were sent")
                .contains("GET {a}:inventory");
    }

    @Test
    void readsAPurchaseOfAHealthyGroupBehindTheSavesOfAPausedGroup() {
        client.sendCommands("MULTIPLEX");
        for (int callId = 1; callId <= 400; callId++) {
            client.queueCommands("CALL " + callId + " -1 0 save-" + callId + " SET b " + "x".repeat(100_000));
        }
        client.queueCommands("CALL 401 -1 0 order-1 INCR a");
        client.parseQueuedCommands();
        assertThat(fixture.takeRequests().getLast().address()).isEqualTo("b0");
    }

    @ParameterizedTest
    @CsvSource({"MULTIPLEX POOLS, true", "MULTIPLEX, false"})
    void reportsTheProgressOfASlowUploadToAClientThatAcceptsPools(String handshake, boolean isPushExpected) {
        client.sendCommands(handshake);
        client.connection.handleInputArrival();
        client.hasIncompleteRequest = true;
        fixture.environment.advanceMillis(300);
        client.connection.handleInputArrival();
        assertThat(client.takeOutput()).isEqualTo(isPushExpected ? ">2\r\n$5\r\npools\r\n*0\r\n" : "");
    }

    private int findFlowId(String handshake, String command) {
        RecordingClient connection = new RecordingClient(fixture.router);
        connection.sendCommands(handshake);
        connection.sendCommands(command);
        return fixture.takeOnlyRequest().message().flowId();
    }
}
