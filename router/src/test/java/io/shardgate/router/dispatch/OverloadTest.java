package io.shardgate.router.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.message.DataMessage.RouteReply;
import io.shardgate.router.RouterFixture;
import io.shardgate.router.dispatch.CallResult.Status;
import io.shardgate.testing.FakeEnvironment.SentMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Two followers answer a fixed number of reads per simulated millisecond, in order. The primary refuses all reads. */
class OverloadTest {
    private static final int READS_PER_FOLLOWER_MILLI = 2;
    private static final int CAPACITY_PER_MILLI = 2 * READS_PER_FOLLOWER_MILLI;

    private final RouterFixture fixture = new RouterFixture();
    private final Map<String, ArrayDeque<SentMessage<DataRequest>>> queues =
            new TreeMap<>(Map.of("a1", new ArrayDeque<>(), "a2", new ArrayDeque<>()));
    private final ArrayDeque<SentMessage<DataRequest>> primaryQueue = new ArrayDeque<>();

    @Test
    void keepsGoodputUnderFivefoldLoadAndRecovers() {
        runLoad(5 * CAPACITY_PER_MILLI, 4_000, true);
        assertThat(runLoad(5 * CAPACITY_PER_MILLI, 2_000, true)).isGreaterThan(2_000 * CAPACITY_PER_MILLI * 9 / 10);
        assertThat(queues.get("a1")).hasSizeLessThan(500 * READS_PER_FOLLOWER_MILLI);
        runLoad(CAPACITY_PER_MILLI / 2, 500, true);
        runLoad(CAPACITY_PER_MILLI / 2, 500, true);
        assertThat(fixture.listStatuses()).containsOnly(Status.EXECUTED);
    }

    @Test
    void refusesNoReadBecauseOfAShortPause() {
        runLoad(CAPACITY_PER_MILLI / 2, 500, true);
        runLoad(CAPACITY_PER_MILLI / 2, 90, false);
        runLoad(CAPACITY_PER_MILLI / 2, 1_000, true);
        assertThat(fixture.listStatuses()).containsOnly(Status.EXECUTED);
    }

    @Test
    void keepsWritesFlowingUnderFivefoldLoad() {
        runWrites(20, 4, 3_000);
        runWrites(20, 4, 2_000);
        assertThat(Collections.frequency(fixture.listStatuses(), Status.EXECUTED))
                .isGreaterThan(2_000 * 4 * 9 / 10);
        assertThat(fixture.listStatuses()).containsOnly(Status.EXECUTED, Status.TRYAGAIN);
        runWrites(2, 4, 2_000);
        runWrites(2, 4, 500);
        assertThat(fixture.listStatuses()).containsOnly(Status.EXECUTED);
    }

    @Test
    void givesFreeSlotsToHeldWritesBeforeNewOnes() {
        runWrites(20, 4, 3_000);
        primaryQueue.addAll(fixture.takeRequests());

        primaryQueue.forEach(request -> fixture.sendReply(request, ":1\r\n", 1));
        assertThat(fixture.takeRequests()).isNotEmpty();

        fixture.submitCommand("INCR b");
        assertThat(fixture.takeRequests()).isEmpty();
    }

    @Test
    void answersReadsWhileTheGroupsWritesAreAtTheirLimit() {
        for (int i = 0; i < RouterSettings.DEFAULT_MAX_REQUEST_COUNT / 4; i++) {
            fixture.submitCommand("INCR b");
        }
        fixture.takeRequests();
        runLoad(1, 50, true);
        assertThat(fixture.listStatuses()).hasSize(50).containsOnly(Status.EXECUTED);
    }

    @Test
    void resendsTheWritesOfAFailoverInSlicesAndSendsOtherRequestsAtOnce() {
        for (int i = 0; i < 1_000; i++) {
            fixture.submitCommand("INCR b");
        }
        fixture.takeRequests();
        fixture.deliverMessage(
                "a1", new RouteReply(RouterFixture.CLUSTER_ID, RouterFixture.createRoute(0, 2, "a1", "a2", "a0")));
        var resends = new ArrayList<>(fixture.takeRequests());
        assertThat(resends).hasSize(DeferredRequests.RESENDS_PER_INTERVAL);

        fixture.submitCommand("INCR a");
        assertThat(fixture.takeOnlyRequest().address()).isEqualTo("b0");

        fixture.environment.advanceMillis(20);
        resends.addAll(fixture.takeRequests());
        assertThat(resends).hasSize(1_000).allMatch(resend -> resend.address().equals("a1"));
    }

    @Test
    void admitsAnotherClientWhileAJobIsAtTheLimits() {
        runWrites(20, 4, 3_000);
        for (int i = 0; i < RouterSettings.DEFAULT_MAX_REQUEST_COUNT; i++) {
            fixture.submitCommand(i % 2 == 0 ? "GET b" : "INCR b", 1, null);
        }
        fixture.takeRequests();

        fixture.clientHash = 1;
        fixture.submitCommand("GET c", 1, null);
        fixture.submitCommand("INCR c");
        assertThat(fixture.takeRequests()).map(RouterFixture::formatCommand).containsExactly("GET c", "INCR c");
    }

    @Test
    void sendsBulkReadsInAWindowThatSmallReadsBypassAndClientsShare() {
        String inventory = "$300000\r\n" + "x".repeat(300_000) + "\r\n";
        fixture.submitCommand("GET {b}:inventory");
        fixture.sendReply(fixture.takeOnlyRequest(), inventory, 1);
        for (int i = 0; i < 100; i++) {
            fixture.submitCommand("GET {b}:inventory");
        }
        var window = fixture.takeRequests();
        assertThat(window).hasSize(4);
        fixture.submitCommand("GET {b}:profile");
        assertThat(fixture.takeOnlyRequest().message().flowId())
                .isNotEqualTo(window.getFirst().message().flowId());

        fixture.clientHash = 1;
        fixture.submitCommand("GET {c}:inventory");
        window.subList(0, 2).forEach(request -> fixture.sendReply(request, inventory, 1));
        assertThat(fixture.takeRequests())
                .map(RouterFixture::formatCommand)
                .containsExactly("GET {b}:inventory", "GET {c}:inventory");

        // A distant node does not close the window.
        fixture.environment.advanceMillis(60);
        assertThat(fixture.takeRequests()).hasSize(40);
    }

    private void runWrites(int offeredPerMilli, int answeredPerMilli, int durationMillis) {
        fixture.results.clear();
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis++) {
            for (int i = 0; i < offeredPerMilli; i++) {
                fixture.submitCommand("INCR b");
            }
            primaryQueue.addAll(fixture.takeRequests());
            for (int i = 0; i < answeredPerMilli && !primaryQueue.isEmpty(); i++) {
                fixture.sendReply(primaryQueue.remove(), ":1\r\n", 1);
            }
            fixture.environment.advanceMillis(1);
        }
    }

    /** Returns the number of reads that succeeded in this interval. */
    private int runLoad(int readsPerMilli, int durationMillis, boolean areFollowersRunning) {
        fixture.results.clear();
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis++) {
            for (int i = 0; i < readsPerMilli; i++) {
                fixture.submitCommand("GET b", 1, null);
            }
            for (var request : fixture.takeRequests()) {
                if (queues.containsKey(request.address())) {
                    queues.get(request.address()).add(request);
                } else {
                    fixture.sendRefusal(request, RefusalReason.OVERLOADED);
                }
            }
            for (var queue : queues.values()) {
                for (int i = 0; areFollowersRunning && i < READS_PER_FOLLOWER_MILLI && !queue.isEmpty(); i++) {
                    fixture.sendReply(queue.remove(), "_\r\n", 1);
                }
            }
            fixture.environment.advanceMillis(1);
        }
        return Collections.frequency(fixture.listStatuses(), Status.EXECUTED);
    }
}
