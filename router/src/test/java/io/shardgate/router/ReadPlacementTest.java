package io.shardgate.router;

import static io.shardgate.core.message.DataMessage.RefusalReason.BEHIND;
import static io.shardgate.core.message.DataMessage.RefusalReason.DISK_BUSY;
import static io.shardgate.core.message.DataMessage.RefusalReason.OVERLOADED;
import static io.shardgate.router.RouterFixture.CLUSTER_ID;
import static io.shardgate.router.RouterFixture.COORDINATORS;
import static io.shardgate.router.RouterFixture.HINTS;
import static io.shardgate.router.RouterFixture.INITIAL_MAP;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.DataMessage.RouteReply;
import io.shardgate.core.message.DataMessage.RouteRequest;
import io.shardgate.core.message.DataMessage.RoutingHints;
import io.shardgate.router.dispatch.CallResult.Status;
import io.shardgate.router.dispatch.RouterSettings;
import io.shardgate.testing.FakeEnvironment.SentMessage;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ReadPlacementTest {
    /** From this utilization, the followers share the reads. */
    private static final int BUSY_PERCENT = 60;

    private static final RoutingHints LAG_HINTS = new RoutingHints(1, 0, 500, true, BUSY_PERCENT, -1);
    private static final RoutingHints BUSY_HINTS = new RoutingHints(1, 0, 0, false, BUSY_PERCENT, -1);

    private RouterFixture fixture = new RouterFixture();

    @Test
    void spreadsTokenReadsAndFreshReadsOverBothBusyFollowers() {
        for (long tokenSequence : new long[] {-1, 5}) {
            Map<String, Integer> readCounts = runReads(400, tokenSequence, Map.of());
            assertThat(readCounts).containsOnlyKeys("a1", "a2");
            assertThat(readCounts.get("a1")).isBetween(150, 250);
        }
    }

    @Test
    void concentratesReadsOnTheSyncFollowerUntilThatIsBusy() {
        assertThat(runReads(400, 5, Map.of("a1", new RoutingHints(1, 0, 5, false, 30, -1))))
                .containsOnlyKeys("a1");
        var readCounts = runReads(400, 5, Map.of("a1", new RoutingHints(1, 0, 5, false, 45, -1)));
        assertThat(readCounts.get("a2")).isBetween(50, 130);
    }

    @Test
    void prefersTheLessUtilizedFollower() {
        var readCounts = runReads(400, 5, Map.of("a1", new RoutingHints(1, 0, 5, false, 95, -1), "a2", HINTS));
        assertThat(readCounts.get("a1")).isBetween(10, 100);
    }

    @Test
    void sendsLaggingFollowerOnlyReadsThatItHasReached() {
        var hints = Map.of("a1", LAG_HINTS, "a2", new RoutingHints(1, 0, 100, false, BUSY_PERCENT, -1));
        runReads(200, 50, hints);
        assertThat(runReads(100, 100, hints)).containsOnlyKeys("a1", "a2");
        assertThat(runReads(100, 101, hints).getOrDefault("a2", 0)).isLessThanOrEqualTo(1);
        assertThat(runReads(100, -1, hints)).containsOnlyKeys("a1");
        assertThat(runReads(100, 101, Map.of())).containsOnlyKeys("a1", "a2");
    }

    @Test
    void samplesLaggingFollowerWithLessThanOnePercentOfInfrequentReads() {
        var hints = Map.of("a1", LAG_HINTS, "a2", new RoutingHints(1, 0, 100, false, BUSY_PERCENT, -1));
        runReads(20, 50, hints);
        int sampleCount = 0;
        for (int i = 0; i < 1_000; i++) {
            fixture.environment.advanceMillis(500);
            sampleCount += runReads(1, 101, hints).getOrDefault("a2", 0);
        }
        assertThat(sampleCount).isBetween(1, 9);
    }

    @Test
    void retriesBehindOnSyncFollowerAndThenOnPrimary() {
        fixture.sendRefusal(submitReadTo("a2"), BEHIND);
        var secondSend = fixture.takeOnlyRequest();
        assertThat(secondSend.address()).isEqualTo("a1");
        fixture.sendRefusal(secondSend, BEHIND);
        assertThat(fixture.takeOnlyRequest().address()).isEqualTo("a0");
        assertThat(fixture.environment.getCounter("shardgate_router_second_hop_reads_total"))
                .isEqualTo(1);
    }

    @Test
    void avoidsSilentFollowerUntilItAnswers() {
        submitReadTo("a2");
        fixture.environment.advanceMillis(130);
        var retry = fixture.takeOnlyRequest();
        assertThat(retry.address()).isEqualTo("a1");
        fixture.sendReply(retry, "_\r\n", 5);
        assertThat(runReads(50, 5, Map.of())).containsOnlyKeys("a1");
        assertThat(fixture.environment.takeMessages(RouteRequest.class))
                .extracting(SentMessage::address)
                .containsExactly("a2");
        fixture.deliverMessage(
                "a2", new RouteReply(CLUSTER_ID, INITIAL_MAP.groups().getFirst()));
        assertThat(runReads(50, 5, Map.of())).containsOnlyKeys("a1", "a2");
    }

    @Test
    void endsUnansweredReadInTryAgain() {
        fixture.submitCommand("GET b");
        fixture.environment.advanceMillis(1_500);
        assertThat(fixture.listStatuses()).containsExactly(Status.TRYAGAIN);
    }

    @Test
    void refusesExcessReadsAtOnceAndRecoversAtOnce() {
        fixture = new RouterFixture(new RouterSettings(COORDINATORS, 1_500, 0, null, false, false, 1_000, 8, false));
        for (int i = 0; i < 100; i++) {
            fixture.submitCommand("GET b");
        }
        var admitted = fixture.takeRequests();
        assertThat(admitted).hasSize(8 + 8 + 2);
        assertThat(admitted.subList(16, 18)).extracting(SentMessage::address).containsOnly("a0");
        assertThat(fixture.listStatuses()).hasSize(82).containsOnly(Status.TRYAGAIN);
        fixture.submitCommand("INCR b");
        assertThat(fixture.takeOnlyRequest().address()).isEqualTo("a0");
        admitted.forEach(request -> fixture.sendReply(request, "_\r\n", 1));
        assertThat(runReads(50, 5, Map.of())).containsOnlyKeys("a1", "a2");
    }

    @Test
    void endsAReadThatBothFollowersDisksRefuseAndKeepsSendingOthers() {
        fixture.submitCommand("GET b");
        var first = fixture.takeOnlyRequest();
        fixture.sendRefusal(first, DISK_BUSY);
        var second = fixture.takeOnlyRequest();
        fixture.sendRefusal(second, DISK_BUSY);

        assertThat(first.address() + second.address()).isIn("a1a2", "a2a1");
        assertThat(fixture.listStatuses()).containsExactly(Status.TRYAGAIN);
        fixture.submitCommand("GET b");
        assertThat(fixture.takeOnlyRequest().address()).isIn("a1", "a2");
    }

    @Test
    void holdsASingleReadWhileEveryMemberIsOverloaded() {
        fixture.submitCommand("GET b");
        for (int i = 0; i < 3; i++) {
            fixture.sendRefusal(fixture.takeOnlyRequest(), OVERLOADED);
        }
        assertThat(fixture.listStatuses()).isEmpty();
        fixture.environment.advanceMillis(10);
        fixture.sendReply(fixture.takeOnlyRequest(), "_\r\n", 1);
        assertThat(fixture.listStatuses()).containsExactly(Status.EXECUTED);
    }

    private SentMessage<DataRequest> submitReadTo(String address) {
        for (int i = 0; i < 100; i++) {
            fixture.submitCommand("GET b", 5, null);
            var request = fixture.takeOnlyRequest();
            if (request.address().equals(address)) {
                return request;
            }
            fixture.sendReply(request, "_\r\n", 5, false, BUSY_HINTS);
        }
        throw new AssertionError("no read was sent to address=" + address);
    }

    /** Answers each read at once, and returns the read count of each address. */
    private Map<String, Integer> runReads(int readCount, long tokenSequence, Map<String, RoutingHints> hintsByAddress) {
        Map<String, Integer> readCounts = new TreeMap<>();
        for (int i = 0; i < readCount; i++) {
            fixture.submitCommand("GET b", tokenSequence, null);
            var request = fixture.takeOnlyRequest();
            readCounts.merge(request.address(), 1, Integer::sum);
            fixture.sendReply(request, "_\r\n", 5, false, hintsByAddress.getOrDefault(request.address(), BUSY_HINTS));
        }
        return readCounts;
    }
}
