package io.shardgate.router.connection;

import static io.shardgate.router.RouterFixture.formatCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.message.DataMessage.RouteReply;
import io.shardgate.protocol.SessionToken;
import io.shardgate.router.RouterFixture;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The two ends of an ordered command's wait: a reported outage of its shard, and {@code --ordered-timeout}. */
class ShardOutageTest {
    private static final String SAVE = "SET {b}:save 1";
    private static final String UNLOCK = "DEL {b}:lock";
    private static final String FAILED_GUARD = "*2\r\n:0\r\n:0\r\n";

    private RouterFixture fixture = new RouterFixture();
    private RecordingClient client = new RecordingClient(fixture.router);

    @Test
    void refusesOnlyTheReportedShardUntilItAnswersAProbe() {
        fixture.reportOutageForMillis(2_000);
        fixture.takeRequests();

        assertThat(client.sendCommands(SAVE, "GET c", "SET a 1")).matches("(-CLUSTERDOWN\r\n){2}");
        assertThat(formatCommand(fixture.takeOnlyRequest())).isEqualTo("SET a 1");

        endOutage();
        client.sendCommands(SAVE);
        assertThat(formatCommand(fixture.takeOnlyRequest())).isEqualTo(SAVE);
    }

    @Test
    void endsTheWaitForASilentShardWithoutACoordinator() {
        client.sendCommands(SAVE, UNLOCK);
        fixture.environment.advanceMillis(16_000);
        assertThat(client.takeOutput()).isEmpty();

        fixture.environment.advanceMillis(1_000);

        assertThat(client.takeOutput()).matches("-TIMEOUT .*\r\n-CLUSTERDOWN\r\n");
    }

    @Test
    void waitsForASlowShardWhoseMembersAnswerWhileTheCoordinatorReportsNoOutage() {
        client.sendCommands(SAVE);
        for (int round = 0; round < 200; round++) {
            fixture.deliverMessage("c0", RouterFixture.INITIAL_MAP);
            markResponsive("a1");
            fixture.environment.advanceMillis(100);
        }
        assertThat(client.takeOutput()).isEmpty();

        fixture.sendReply(fixture.takeRequests().getFirst(), "+OK\r\n", 2);

        assertThat(client.takeOutput()).isEqualTo("+OK\r\n");
    }

    @Test
    void servesAReportedShardThatAnswersItsProbe() {
        fixture.reportOutageForMillis(1);
        fixture.sendReply(fixture.takeOnlyRequest(), "+none\r\n", 1);
        client.sendCommands(SAVE);
        fixture.sendReply(fixture.takeOnlyRequest(), "+OK\r\n", 2);

        assertThat(client.takeOutput()).isEqualTo("+OK\r\n");
    }

    @Test
    void sendsATokenReadToASurvivingMember() {
        fixture.reportOutageForMillis(2_000);
        markResponsive("a1");
        fixture.takeRequests();

        client.sendCommands(
                "SESSION " + SessionToken.createEmpty(RouterFixture.CLUSTER_ID).raiseEntry(0, 3) + " GET b");

        assertThat(formatCommand(fixture.takeOnlyRequest())).isEqualTo("GET b");
    }

    @Test
    void doesNotUnlockBehindATransactionWhoseWatchHasFailed() {
        fixture.reportOutageForMillis(2_000);
        client.sendCommands("WATCH {b}:lock");
        endOutage();

        assertThat(client.sendCommands("MULTI", SAVE, "EXEC", UNLOCK)).containsPattern("-EXECABORT .*\r\n-CLUSTERDOWN");
        assertThat(fixture.takeRequests()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"'', TXN 3 REQUIREVERSION", "'SESSION NEW REQID save-1 ', SET"})
    void blocksTheSlotOfASentWriteUntilItIsResolved(String prefix, String expectedResolution) {
        client.sendCommands(prefix + SAVE, UNLOCK);
        byte[] requestId = fixture.takeOnlyRequest().message().requestId();
        fixture.reportOutageForMillis(3_500);
        assertThat(client.takeOutput()).matches("-TIMEOUT .*\r\n-CLUSTERDOWN\r\n");

        var resolution = fixture.takeRequests().stream()
                .filter(request -> request.message().requestId() != null)
                .toList()
                .getLast();
        endOutage();
        assertThat(formatCommand(resolution)).startsWith(expectedResolution);
        assertThat(resolution.message().requestId()).isEqualTo(requestId);
        assertThat(client.sendCommands("SET {b}:save 2", "GET {b}:save", "SCAN 0"))
                .matches("(-CLUSTERDOWN\r\n){3}");
        assertThat(client.connection.hasFailedWrites()).isTrue();

        fixture.sendReply(resolution, FAILED_GUARD, 2);
        client.sendCommands("SET {b}:save 3");
        assertThat(formatCommand(fixture.takeOnlyRequest())).isEqualTo("SET {b}:save 3");
    }

    @Test
    void refusesADelayedUnlockBehindACancelledSave() {
        client.sendCommands(SAVE);
        fixture.takeOnlyRequest();
        fixture.reportOutageForMillis(3_500);
        assertThat(client.takeOutput()).matches("-TIMEOUT .*\r\n");
        var cancellation = fixture.takeRequests().stream()
                .filter(request -> request.message().requestId() != null)
                .toList()
                .getLast();
        endOutage();
        fixture.sendReply(cancellation, FAILED_GUARD, 2);

        assertThat(client.sendCommands(UNLOCK)).isEqualTo("-CLUSTERDOWN\r\n");

        client.sendCommands(SAVE);
        assertThat(formatCommand(fixture.takeOnlyRequest())).isEqualTo(SAVE);
    }

    @Test
    void stopsResolvingAWriteAfterItsClientHasClosed() {
        client.sendCommands("SESSION NEW REQID save-1 " + SAVE);
        fixture.reportOutageForMillis(2_000);
        client.connection.handleClose();
        fixture.environment.advanceMillis(1_500);
        fixture.takeRequests();
        markResponsive("a0");
        fixture.environment.advanceMillis(3_000);

        assertThat(fixture.takeRequests())
                .noneMatch(request -> request.message().requestId() != null);
    }

    @Test
    void orderedTimeoutEndsARefusedWriteAndRunsTheNext() {
        enableOrderedTimeout();
        client.sendCommands(SAVE);
        fixture.environment.advanceMillis(270);
        client.sendCommands(UNLOCK);
        for (var request = fixture.takeOnlyRequest();
                formatCommand(request).equals(SAVE);
                request = fixture.takeOnlyRequest()) {
            fixture.sendRefusal(request, RefusalReason.THROTTLED);
            fixture.environment.advanceMillis(8);
        }

        assertThat(client.takeOutput())
                .matches("-TIMEOUT the request was not executed .*orderedTimeoutMillis=300.*\r\n");
    }

    @Test
    void orderedTimeoutKeepsTheNextWriteBehindASentOne() {
        enableOrderedTimeout();
        client.sendCommands(SAVE);
        fixture.takeOnlyRequest();
        fixture.environment.advanceMillis(300);
        assertThat(client.sendCommands("SET {b}:save 2"))
                .matches("-TIMEOUT the outcome of the write is unknown .*\r\n");
        fixture.environment.advanceMillis(100);

        fixture.sendReply(fixture.takeOnlyRequest(), FAILED_GUARD, 1);
        fixture.environment.advanceMillis(40);

        assertThat(formatCommand(fixture.takeOnlyRequest())).isEqualTo("SET {b}:save 2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "SESSION NEW REQID save-1 "})
    void tokenReadBehindAResolvedWriteSeesItsOutcome(String prefix) {
        enableOrderedTimeout();
        client.sendCommands(prefix + SAVE);
        fixture.takeOnlyRequest();
        fixture.environment.advanceMillis(400);
        fixture.sendReply(fixture.takeOnlyRequest(), FAILED_GUARD, 9);

        client.sendCommands(
                "SESSION " + SessionToken.createEmpty(RouterFixture.CLUSTER_ID).raiseEntry(0, 3) + " GET {b}:save");

        assertThat(fixture.takeOnlyRequest().message().floorSequence()).isEqualTo(9);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "SESSION NEW REQID save-1 "})
    void blocksTheSlotOfAWriteWhoseResendWaitsForAdmissionAtItsTimeout(String prefix) {
        fixture = new RouterFixture(fixture.router.getSettings().withOrderedTimeout(3_000));
        client = new RecordingClient(fixture.router);
        client.sendCommands(prefix + SAVE);
        var save = fixture.takeOnlyRequest();
        // The check for a close behind this input holds the resend.
        client.isInputPaused = true;
        fixture.environment.advanceMillis(2_400);
        fixture.sendRefusal(save, RefusalReason.OUTCOME_UNKNOWN);
        fixture.environment.advanceMillis(600);
        assertThat(client.takeOutput()).matches("-TIMEOUT the outcome of the write is unknown .*\r\n");

        client.isInputPaused = false;
        client.sendCommands("SET {b}:save 2");
        fixture.environment.advanceMillis(300);

        assertThat(fixture.takeOnlyRequest().message().requestId())
                .isEqualTo(save.message().requestId());
    }

    @ParameterizedTest
    @ValueSource(strings = {"MGET a b", "EXISTS a b", "SCAN 0"})
    void doesNotDeleteBehindAFailedReadOfItsSlot(String read) {
        fixture.reportOutageForMillis(2_000);
        fixture.takeRequests();
        client.queueCommands(read, "DEL a");
        client.parseQueuedCommands();
        fixture.takeRequests().forEach(request -> fixture.sendReply(request, ":1\r\n", 1));
        client.parseQueuedCommands();

        assertThat(fixture.takeRequests()).isEmpty();
        assertThat(client.takeOutput()).matches("(-CLUSTERDOWN\r\n){2}");
        client.sendCommands("DEL a");
        assertThat(formatCommand(fixture.takeOnlyRequest())).isEqualTo("DEL a");
    }

    /** go-redis resends a whole pipeline whose first reply starts with "CLUSTERDOWN ". It may share its connection. */
    @Test
    void clusterDownHasNoDescription() {
        fixture.reportOutageForMillis(2_000);

        assertThat(client.sendCommands("GET b")).isEqualTo("-CLUSTERDOWN\r\n");
        assertThat(client.sendCommands("GET b", "GET c")).matches("(-CLUSTERDOWN\r\n){2}");
    }

    @Test
    void overlappingErrorsOfADownShardStopNoOtherSlot() {
        fixture.reportOutageForMillis(2_000);
        fixture.takeRequests();
        client.sendCommands("GET a", SAVE);
        for (int round = 0; round < 20; round++) {
            var read = fixture.takeRequests().stream()
                    .filter(request -> request.message().shardId() == 1)
                    .toList()
                    .getLast();
            fixture.environment.advanceMillis(200);
            client.sendCommands("GET a", SAVE);
            fixture.sendReply(read, ":1\r\n", 1);
            assertThat(client.takeOutput()).matches(":1\r\n-CLUSTERDOWN\r\n");
        }
    }

    @Test
    void orderedTimeoutIncludesTheWaitInUnparsedInput() {
        enableOrderedTimeout();
        client.queueCommands(Collections.nCopies(1_000, "GET b").toArray(String[]::new));
        client.parseQueuedCommands();
        fixture.environment.advanceMillis(200);
        client.queueCommands("SET a 1");
        fixture.environment.advanceMillis(100);
        fixture.takeRequests();
        client.parseQueuedCommands();

        assertThat(client.takeOutput().lines()).hasSize(1_000).allMatch(reply -> reply.startsWith("-TIMEOUT"));
        assertThat(formatCommand(fixture.takeOnlyRequest())).isEqualTo("SET a 1");
    }

    @Test
    void doesNotUnlockWhileTheErrorOfASkippedSaveIsUnsent() {
        fixture.reportOutageForMillis(2_000);
        assertThat(client.sendCommands("SET {b}:position 1", "GET a", SAVE)).isEqualTo("-CLUSTERDOWN\r\n");
        markResponsive("a1");
        fixture.sendReply(
                fixture.takeRequests().stream()
                        .filter(request -> request.message().shardId() == 0)
                        .toList()
                        .getLast(),
                "+none\r\n",
                1);

        client.sendCommands(UNLOCK, "SET c 1");

        assertThat(formatCommand(fixture.takeOnlyRequest())).isEqualTo("SET c 1");
    }

    @Test
    void doesNotUnlockBehindASaveWhoseRequestIdExpiredWhileItWaited() {
        client.sendCommands("SESSION NEW REQID save-1 " + SAVE, UNLOCK);
        var save = fixture.takeOnlyRequest();
        fixture.answerProbesForMillis(45_000);
        fixture.sendReply(save, "-REQIDEXPIRED the request ID is too old\r\n", 1);

        assertThat(client.takeOutput()).matches("-REQIDEXPIRED .*\r\n-CLUSTERDOWN\r\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"NOSPACE", "CLUSTERDOWN"})
    void refusedTransactionOfSaveAndUnlockSendsNoUnlockAlone(String errorCode) {
        String transaction = "TXN 3 " + SAVE + " 2 " + UNLOCK;
        boolean isDown = errorCode.equals("CLUSTERDOWN");
        fixture.reportOutageForMillis(isDown ? 2_000 : 0);
        String output = client.sendCommands(transaction);
        if (isDown) {
            endOutage();
        } else {
            var request = fixture.takeOnlyRequest();
            assertThat(formatCommand(request)).isEqualTo(transaction);
            fixture.sendRefusal(request, RefusalReason.NO_SPACE);
        }
        fixture.environment.advanceMillis(5_000);

        assertThat(output + client.takeOutput()).matches(isDown ? "-CLUSTERDOWN\r\n" : "-NOSPACE .*\r\n");
        assertThat(fixture.takeRequests()).isEmpty();
    }

    private void enableOrderedTimeout() {
        fixture = new RouterFixture(fixture.router.getSettings().withOrderedTimeout(300));
        client = new RecordingClient(fixture.router);
    }

    private void endOutage() {
        markResponsive("a1");
        fixture.sendReply(fixture.takeRequests().getLast(), "+none\r\n", 1);
    }

    private void markResponsive(String address) {
        fixture.deliverMessage(
                address,
                new RouteReply(
                        RouterFixture.CLUSTER_ID,
                        RouterFixture.INITIAL_MAP.groups().getFirst()));
    }
}
