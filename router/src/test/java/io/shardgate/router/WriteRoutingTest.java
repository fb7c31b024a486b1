package io.shardgate.router;

import static io.shardgate.core.message.DataMessage.RefusalReason.DISK_BUSY;
import static io.shardgate.core.message.DataMessage.RefusalReason.OUTCOME_UNKNOWN;
import static io.shardgate.core.message.DataMessage.RefusalReason.STALE_ROUTE;
import static io.shardgate.core.message.DataMessage.RefusalReason.THROTTLED;
import static io.shardgate.core.message.DataMessage.RefusalReason.UNAVAILABLE;
import static io.shardgate.router.RouterFixture.CLUSTER_ID;
import static io.shardgate.router.RouterFixture.COORDINATORS;
import static io.shardgate.router.RouterFixture.HINTS;
import static io.shardgate.router.RouterFixture.createRoute;
import static io.shardgate.router.RouterFixture.formatCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.DataMessage.RouteReply;
import io.shardgate.core.message.DataMessage.RouteRequest;
import io.shardgate.core.message.DataMessage.RoutingHints;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.protocol.RequestIds;
import io.shardgate.router.dispatch.CallResult;
import io.shardgate.router.dispatch.CallResult.Status;
import io.shardgate.router.dispatch.RouterSettings;
import io.shardgate.testing.FakeEnvironment;
import io.shardgate.testing.FakeEnvironment.SentMessage;
import org.junit.jupiter.api.Test;

class WriteRoutingTest {
    private final RouterFixture fixture = new RouterFixture();
    private final FakeEnvironment environment = fixture.environment;

    @Test
    void retriesAtOnceWithTheRouteOfEachRefusalAndTheSameRequestId() {
        fixture.submitCommand("INCR b");
        fixture.submitCommand("INCR c");
        var originals = fixture.takeRequests();
        assertThat(originals).extracting(SentMessage::address).containsExactly("a0", "a0");
        for (var original : originals) {
            fixture.sendRefusal(original, STALE_ROUTE, new ShardRoute(0, 2, 7), createRoute(7, 4, "x0", "x1", "x2"));
            var retry = fixture.takeOnlyRequest();
            assertThat(retry.address()).isEqualTo("x0");
            assertThat(retry.message().generation()).isEqualTo(2);
            assertThat(retry.message().term()).isEqualTo(4);
            assertThat(retry.message().requestId())
                    .hasSize(36)
                    .isEqualTo(original.message().requestId());
            fixture.sendReply(retry, ":1\r\n", 3);
        }
        assertThat(fixture.listStatuses()).containsExactly(Status.EXECUTED, Status.EXECUTED);
        assertThat(environment.getCounter("shardgate_router_stale_route_retries_total"))
                .isEqualTo(2);
    }

    @Test
    void backsOffAndEndsInTryAgainIfEverySendWasRefused() {
        fixture.submitCommand("INCR b");
        int sendCount = refuseAllSendsUntilDeadline();
        assertThat(fixture.listStatuses()).containsExactly(Status.TRYAGAIN);
        assertThat(sendCount).isBetween(10, 80);
    }

    @Test
    void endsInTimeoutAfterDisconnectEvenIfLaterSendsAreRefused() {
        fixture.submitCommand("INCR b");
        fixture.takeOnlyRequest();
        fixture.disconnectPeer("a0");
        fixture.deliverMessage("a1", new RouteReply(CLUSTER_ID, createRoute(0, 2, "a1", "a2", "a0")));
        fixture.sendRefusal(fixture.takeOnlyRequest(), THROTTLED);
        refuseAllSendsUntilDeadline();
        assertThat(fixture.listStatuses()).containsExactly(Status.TIMEOUT);
    }

    @Test
    void endsInTimeoutAfterOutcomeUnknown() {
        fixture.submitCommand("INCR b");
        fixture.sendRefusal(fixture.takeOnlyRequest(), OUTCOME_UNKNOWN);
        refuseAllSendsUntilDeadline();
        assertThat(fixture.listStatuses()).containsExactly(Status.TIMEOUT);
    }

    @Test
    void endsInTimeoutWithinTheRequestTimeoutIfTheReplyIsLost() {
        fixture.submitCommand("INCR b");
        environment.advanceMillis(1_450);
        assertThat(fixture.results).isEmpty();
        environment.advanceMillis(50);
        assertThat(fixture.listStatuses()).containsExactly(Status.TIMEOUT);
    }

    @Test
    void doesNotTakeARepeatedRefusalForTheOutcomeOfALaterSend() {
        fixture.submitCommand("INCR b");
        var original = fixture.takeOnlyRequest();
        fixture.sendRefusal(original, STALE_ROUTE, new ShardRoute(0, 2, 1), null);
        fixture.sendRefusal(original, THROTTLED);
        environment.advanceMillis(1_500);
        assertThat(fixture.listStatuses()).containsExactly(Status.TIMEOUT);
    }

    @Test
    void doesNotTakeALateReplyForTheResultOfANewCall() {
        fixture.submitCommand("INCR b");
        var expired = fixture.takeOnlyRequest();
        environment.advanceMillis(1_500);
        fixture.submitCommand("INCR c");
        fixture.sendReply(expired, ":1\r\n", 1);
        assertThat(fixture.listStatuses()).containsExactly(Status.TIMEOUT);
    }

    @Test
    void answersThrottledWriteAtOnce() {
        fixture.submitCommand("INCR b");
        fixture.sendRefusal(fixture.takeOnlyRequest(), THROTTLED);
        assertThat(fixture.listStatuses()).containsExactly(Status.TRYAGAIN);
    }

    @Test
    void answersAWriteThatABusyDiskRefusesAtOnce() {
        fixture.submitCommand("INCR b");
        fixture.sendRefusal(fixture.takeOnlyRequest(), DISK_BUSY);
        assertThat(fixture.listStatuses()).containsExactly(Status.TRYAGAIN);
    }

    @Test
    void endsInTimeoutIfABusyDiskRefusesAWriteWithAnUnknownOutcome() {
        fixture.submitCommand("INCR b");
        fixture.sendRefusal(fixture.takeOnlyRequest(), OUTCOME_UNKNOWN);
        environment.advanceMillis(10);
        fixture.sendRefusal(fixture.takeOnlyRequest(), DISK_BUSY);
        refuseAllSendsUntilDeadline();
        assertThat(fixture.listStatuses()).containsExactly(Status.TIMEOUT);
    }

    @Test
    void holdsWritesForADisconnectedPrimaryAndEndsInTryAgain() {
        fixture.disconnectPeer("a0");
        fixture.submitCommand("INCR b");
        environment.advanceMillis(1_500);
        assertThat(fixture.takeRequests()).isEmpty();
        assertThat(fixture.listStatuses()).containsExactly(Status.TRYAGAIN);
    }

    @Test
    void learnsFailoverOfSilentPrimaryFromAFollower() {
        fixture.submitCommand("INCR b");
        fixture.takeOnlyRequest();
        environment.advanceMillis(130);
        assertThat(environment.takeMessages(RouteRequest.class))
                .extracting(SentMessage::address)
                .contains("a1", "a2");
        fixture.deliverMessage("a2", new RouteReply(CLUSTER_ID, createRoute(0, 2, "a1", "a2", "a0")));
        var retry = fixture.takeOnlyRequest();
        assertThat(retry.address()).isEqualTo("a1");
        fixture.sendReply(retry, ":1\r\n", 9, true, HINTS);
        assertThat(fixture.listStatuses()).containsExactly(Status.EXECUTED);
    }

    @Test
    void learnsMoveFromAFollowerWhenTheSourcePrimaryIsDown() {
        fixture.disconnectPeer("a0");
        fixture.submitCommand("INCR b");
        var probe = environment.takeMessages(DataRequest.class).getFirst();
        assertThat(probe.message().requestId()).isNull();
        fixture.sendRefusal(probe, STALE_ROUTE, new ShardRoute(0, 2, 1), null);
        assertThat(fixture.takeOnlyRequest().address()).isEqualTo("b0");
    }

    @Test
    void duplicateOfClientRequestIdLeavesMissingEntryMissing() {
        fixture.submitCommand("INCR b", -1, "order-1");
        fixture.sendReply(fixture.takeOnlyRequest(), ":1\r\n", 9, true, HINTS);
        CallResult result = fixture.results.getFirst();
        assertThat(result.computeTokenEntry(-1)).isEqualTo(-1);
        assertThat(result.computeTokenEntry(4)).isEqualTo(9);
        assertThat(result.computeTokenEntry(12)).isEqualTo(12);
    }

    @Test
    void reportsExpiryOfItsOwnRetriedRequestIdAsTimeout() {
        fixture.submitCommand("INCR b");
        fixture.sendRefusal(fixture.takeOnlyRequest(), OUTCOME_UNKNOWN, null, createRoute(0, 2, "a1", "a2", "a0"));
        fixture.sendReply(fixture.takeOnlyRequest(), "-REQIDEXPIRED too old\r\n", 9);
        assertThat(fixture.listStatuses()).containsExactly(Status.TIMEOUT);
    }

    @Test
    void replacesItsOwnRequestIdOnceForADuplicatedRefusal() {
        String refusal = "-REQIDEXPIRED too old; generate new IDs with time=5000\r\n";
        fixture.submitCommand("INCR b");
        var refusedRequest = fixture.takeOnlyRequest();
        fixture.sendReply(refusedRequest, refusal, 9);
        var repeatedRequest = fixture.takeOnlyRequest();

        fixture.sendReply(refusedRequest, refusal, 9);

        assertThat(fixture.takeRequests()).isEmpty();
        fixture.sendReply(repeatedRequest, ":1\r\n", 10);
        assertThat(fixture.listStatuses()).containsExactly(Status.EXECUTED);
    }

    @Test
    void replacesEachRequestIdThatExpiresDuringAWait() {
        fixture.submitCommand("INCR b");
        for (int generation = 2; generation <= RequestIds.MAX_REPLACEMENT_COUNT + 2; generation++) {
            fixture.sendRefusal(fixture.takeOnlyRequest(), STALE_ROUTE, new ShardRoute(0, generation, 0), null);
            fixture.sendReply(
                    fixture.takeOnlyRequest(), "-REQIDEXPIRED too old; generate new IDs with time=5000\r\n", 9);
        }

        assertThat(fixture.listStatuses()).isEmpty();
        fixture.sendReply(fixture.takeOnlyRequest(), ":1\r\n", 10);
        assertThat(fixture.listStatuses()).containsExactly(Status.EXECUTED);
    }

    @Test
    void followsHintsAboutTermsAndMoves() {
        fixture.submitCommand("INCR b");
        fixture.sendReply(fixture.takeOnlyRequest(), ":1\r\n", 1, false, new RoutingHints(1, 1, 1, false, 0, 1));
        assertThat(environment.takeMessages(RouteRequest.class))
                .extracting(SentMessage::address)
                .containsExactly("a0", "b0", "b1", "b2");
    }

    @Test
    void withholdsOnlyLargeWritesFromACongestedConnection() {
        environment.setPeersWritable(false);
        fixture.submitCommand("SET b " + "x".repeat(100_000));
        fixture.submitCommand("INCR c");
        assertThat(formatCommand(fixture.takeOnlyRequest())).isEqualTo("INCR c");
        environment.setPeersWritable(true);
        environment.advanceMillis(2);
        assertThat(formatCommand(fixture.takeOnlyRequest())).startsWith("SET b");
    }

    @Test
    void limitsCallsOfAStalledGroupAndAdmitsWritesBeforeReads() {
        var limited = new RouterFixture(new RouterSettings(COORDINATORS, 1_500, 0, null, false, false, 32, 100, false));
        for (int i = 0; i < 5; i++) {
            limited.submitCommand("GET b");
        }
        assertThat(limited.takeRequests()).hasSize(4);
        for (int i = 0; i < 5; i++) {
            limited.submitCommand("INCR b");
        }
        assertThat(limited.takeRequests()).hasSize(4);
        assertThat(limited.listStatuses()).containsExactly(Status.TRYAGAIN, Status.TRYAGAIN);
        limited.submitCommand("GET a");
        assertThat(limited.takeOnlyRequest().address()).startsWith("b");
    }

    private int refuseAllSendsUntilDeadline() {
        int sendCount = 0;
        for (int elapsedMillis = 0; elapsedMillis < 1_500; elapsedMillis++) {
            for (var request : fixture.takeRequests()) {
                fixture.sendRefusal(request, UNAVAILABLE);
                sendCount++;
            }
            environment.advanceMillis(1);
        }
        return sendCount;
    }
}
