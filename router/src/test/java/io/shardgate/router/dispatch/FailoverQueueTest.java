package io.shardgate.router.dispatch;

import static io.shardgate.core.message.DataMessage.NO_SEQUENCE;
import static io.shardgate.router.RouterFixture.CLUSTER_ID;
import static io.shardgate.router.RouterFixture.createRoute;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.message.DataMessage.RouteReply;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.router.RouterFixture;
import io.shardgate.router.dispatch.CallResult.Status;
import io.shardgate.testing.FakeEnvironment.SentMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The primary a0 fails, while its followers a1 and a2 keep answering probes. */
class FailoverQueueTest {
    private static final GroupRoute OLD_ROUTE = createRoute(0, 1, "a0", "a1", "a2");
    private static final GroupRoute NEW_ROUTE = createRoute(0, 2, "a1", "a2", "a0");

    private final RouterFixture fixture = new RouterFixture();

    @Test
    void resendsWritesOldestFirstAtAMultipleOfTheirArrivalRate() {
        int writesPerMilli = 5;
        int outageMillis = 400;
        int writeCount = 0;
        for (int millis = 0; millis < outageMillis; millis++) {
            for (int i = 0; i < writesPerMilli; i++) {
                fixture.submitCommand("SET b " + writeCount++);
            }
            advanceMillis(1);
        }
        fixture.takeRequests();

        fixture.deliverMessage("a1", new RouteReply(CLUSTER_ID, NEW_ROUTE));
        List<SentMessage<DataRequest>> resends = new ArrayList<>(fixture.takeRequests());
        assertThat(resends).hasSize(FailoverQueue.MIN_REQUESTS_PER_INTERVAL);
        fixture.submitCommand("SET b new");
        assertThat(fixture.takeOnlyRequest().address()).isEqualTo("a1");

        for (int millis = 0; millis < outageMillis / FailoverQueue.ARRIVAL_RATE_FACTOR; millis++) {
            advanceMillis(1);
            List<SentMessage<DataRequest>> slice = fixture.takeRequests();
            assertThat(slice).hasSizeLessThanOrEqualTo((FailoverQueue.ARRIVAL_RATE_FACTOR + 1) * writesPerMilli);
            resends.addAll(slice);
        }
        assertThat(resends)
                .map(resend ->
                        Integer.parseInt(RouterFixture.formatCommand(resend).split(" ", -1)[2]) / writesPerMilli)
                .hasSize(writeCount)
                .isSorted();
    }

    @Test
    void holdsOnlyTheFreshReadsOfAStalledShardUntilTheFailover() {
        stallFreshReads();
        submitFreshReads(100);
        advanceMillis(200);
        assertThat(fixture.takeRequests()).isEmpty();

        fixture.submitCommand("GET b", 0, null);
        fixture.sendReply(fixture.takeOnlyRequest(), "+token\r\n", 0);
        fixture.submitCommand("GET a", NO_SEQUENCE, null);
        fixture.sendReply(fixture.takeOnlyRequest(), "+other\r\n", 0);

        fixture.deliverMessage("a1", new RouteReply(CLUSTER_ID, NEW_ROUTE));
        advanceMillis(20);
        assertThat(fixture.takeRequests())
                .map(RouterFixture::formatCommand)
                .containsExactlyElementsOf(
                        IntStream.range(0, 100).mapToObj(_ -> "GET c").toList());
    }

    @Test
    void sendsFreshReadsWhileTheFollowersReachAPrimaryThatTheRouterCannot() {
        SentMessage<DataRequest> overdueRead = stallFreshReads();
        submitFreshReads(1);
        fixture.sendReply(overdueRead, "+fresh\r\n", 0);
        advanceMillis(1);
        SentMessage<DataRequest> slowRead = fixture.takeOnlyRequest();

        for (int i = 0; i < 20; i++) {
            submitFreshReads(1);
            fixture.sendReply(fixture.takeOnlyRequest(), "+fresh\r\n", 0);
            advanceMillis(10);
        }
        fixture.sendReply(slowRead, "+fresh\r\n", 0);
        assertThat(fixture.listStatuses()).hasSize(22).containsOnly(Status.EXECUTED);
    }

    @Test
    void sendsHeldReadsToTheNewOwnerOfTheirShard() {
        SentMessage<DataRequest> overdueRead = stallFreshReads();
        submitFreshReads(10);
        fixture.sendRefusal(overdueRead, RefusalReason.STALE_ROUTE, new ShardRoute(0, 2, 1), null);
        advanceMillis(20);
        assertThat(fixture.takeRequests())
                .hasSize(11)
                .allMatch(read -> read.address().startsWith("b"));
    }

    @Test
    void expiresHeldReadsAndStopsItsTimerWithoutAFailover() {
        advanceMillis(200);
        int idleTimerCount = fixture.environment.getTimerCount();
        stallFreshReads();
        submitFreshReads(1_000);
        advanceMillis(2_000);
        assertThat(fixture.listStatuses()).hasSize(1_001).containsOnly(Status.TRYAGAIN);
        assertThat(fixture.environment.getTimerCount()).isEqualTo(idleTimerCount);
    }

    /** Returns the overdue read, which is in flight to a follower. */
    private SentMessage<DataRequest> stallFreshReads() {
        fixture.submitCommand("GET b", NO_SEQUENCE, null);
        SentMessage<DataRequest> read = fixture.takeOnlyRequest();
        fixture.disconnectPeer("a0");
        advanceMillis(80);
        return read;
    }

    private void submitFreshReads(int count) {
        for (int i = 0; i < count; i++) {
            fixture.submitCommand("GET c", NO_SEQUENCE, null);
        }
    }

    private void advanceMillis(int durationMillis) {
        for (int i = 0; i < durationMillis; i++) {
            fixture.deliverMessage("a1", new RouteReply(CLUSTER_ID, OLD_ROUTE));
            fixture.deliverMessage("a2", new RouteReply(CLUSTER_ID, OLD_ROUTE));
            fixture.environment.advanceMillis(1);
        }
    }
}
