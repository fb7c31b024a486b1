package io.shardgate.router;

import static io.shardgate.router.RouterFixture.CLUSTER_ID;
import static io.shardgate.router.RouterFixture.COORDINATORS;
import static io.shardgate.router.RouterFixture.INITIAL_MAP;
import static io.shardgate.router.RouterFixture.createRoute;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataRefusal;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.message.DataMessage.RouteReply;
import io.shardgate.core.message.MapMessage.MapSubscribe;
import io.shardgate.core.message.MapMessage.MapUpdate;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.MapChecksums;
import io.shardgate.core.topology.PoolCatalog;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.router.dispatch.RequestTable;
import io.shardgate.router.dispatch.RouterSettings;
import io.shardgate.testing.FakeEnvironment;
import io.shardgate.testing.FakeEnvironment.SentMessage;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ShardMapTest {
    private final RouterFixture fixture = new RouterFixture();
    private final FakeEnvironment environment = fixture.environment;

    @Test
    void neverMovesARouteBackwards() {
        fixture.deliverMessage("c0", createMove(CLUSTER_ID, 10, 11));
        fixture.deliverMessage("b1", new RouteReply(CLUSTER_ID, createRoute(1, 2, "b1", "b2", "b0")));
        fixture.deliverMessage("c1", INITIAL_MAP);
        assertThat(findWriteAddress()).isEqualTo("b1");
    }

    @Test
    void ignoresAnotherCluster() {
        fixture.deliverMessage("c0", createMove(CLUSTER_ID + 1, 0, 11));
        fixture.deliverMessage("a1", new RouteReply(CLUSTER_ID + 1, createRoute(0, 9, "x0", "x1", "x2")));
        assertThat(findWriteAddress()).isEqualTo("a0");
        assertThat(fixture.router.getClusterId()).isEqualTo(CLUSTER_ID);
    }

    @Test
    void resubscribesAtTheRecordedVersionAfterALostUpdate() {
        fixture.deliverMessage("c0", createMove(CLUSTER_ID, 11, 12));
        environment.advanceMillis(150);
        assertThat(environment.takeMessages(MapSubscribe.class))
                .contains(new SentMessage<>("c0", createSubscription(2)));
    }

    @Test
    void catchesUpAfterIgnoringUpdates() {
        fixture.router.setIgnoringMapUpdates(true);
        fixture.deliverMessage("c0", createMove(CLUSTER_ID, 10, 11));
        assertThat(findWriteAddress()).isEqualTo("a0");
        fixture.router.setIgnoringMapUpdates(false);
        environment.advanceMillis(150);
        assertThat(environment.takeMessages(MapSubscribe.class))
                .contains(new SentMessage<>("c0", createSubscription(1)));
    }

    @Test
    void learnsFromARouteReplyWhileIgnoringUpdates() {
        fixture.router.setIgnoringMapUpdates(true);
        fixture.deliverMessage("a1", new RouteReply(CLUSTER_ID, createRoute(0, 2, "a1", "a2", "a0")));
        assertThat(findWriteAddress()).isEqualTo("a1");
    }

    @Test
    void learnsOnlyFromTheStaleRouteRefusalOfARequestWhileARefusalIsRequired() {
        GroupRoute route = createRoute(0, 2, "a1", "a2", "a0");
        fixture.router.setRefusalRequired(true);
        fixture.deliverMessage("a1", new RouteReply(CLUSTER_ID, route));
        fixture.deliverMessage(
                "a2",
                new DataRefusal(RequestTable.NO_CALL_ID, RefusalReason.STALE_ROUTE, null, route, RouterFixture.HINTS));
        fixture.submitCommand("INCR b");
        var firstSend = fixture.takeOnlyRequest();
        assertThat(firstSend.address()).isEqualTo("a0");

        fixture.sendRefusal(firstSend, RefusalReason.UNAVAILABLE, null, route);
        environment.advanceMillis(50);
        fixture.sendRefusal(firstSend, RefusalReason.STALE_ROUTE, null, route);
        var secondSend = fixture.takeOnlyRequest();
        assertThat(secondSend.address()).isEqualTo("a0");

        fixture.sendRefusal(secondSend, RefusalReason.STALE_ROUTE, null, route);
        assertThat(fixture.takeOnlyRequest().address()).isEqualTo("a1");
        assertThat(environment.getCounter("shardgate_router_stale_route_retries_total"))
                .isEqualTo(1);
    }

    @Test
    void backsOffWhileNoCoordinatorAnswers() {
        fixture.disconnectPeer("c0");
        environment.advanceMillis(60_000);
        assertThat(environment.takeMessages(MapSubscribe.class)).hasSizeBetween(3 * 12, 3 * 40);
        assertThat(findWriteAddress()).isEqualTo("a0");
    }

    @Test
    void keepsOnlyTheSubscriptionAndTickTimersWhenIdle() {
        findWriteAddress();
        environment.advanceMillis(200);
        assertThat(environment.getTimerCount()).isEqualTo(2);
    }

    @Test
    void spreadsTheFirstSubscriptionsOfManyRouters() {
        Set<Integer> subscriptionTimes = new HashSet<>();
        for (int seed = 0; seed < 200; seed++) {
            FakeEnvironment other = new FakeEnvironment(seed);
            new Router(other, RouterSettings.createDefault(COORDINATORS)).handleStart();
            int elapsedMillis = 0;
            for (; other.takeMessages(MapSubscribe.class).isEmpty() && elapsedMillis < 1_000; elapsedMillis++) {
                other.advanceMillis(1);
            }
            subscriptionTimes.add(elapsedMillis);
        }
        assertThat(subscriptionTimes).hasSizeGreaterThan(60).allMatch(elapsedMillis -> elapsedMillis <= 150);
    }

    private static MapSubscribe createSubscription(long firstShardGeneration) {
        MapChecksums checksums = new MapChecksums();
        checksums.replaceShard(null, new ShardRoute(0, firstShardGeneration, firstShardGeneration == 1 ? 0 : 1));
        checksums.replaceShard(null, new ShardRoute(1, 1, 1));
        INITIAL_MAP.groups().forEach(route -> checksums.replaceGroup(route.groupId(), null, route));
        return new MapSubscribe(5, 10, checksums.listChecksums());
    }

    private static MapUpdate createMove(long clusterId, long baseVersion, long version) {
        return new MapUpdate(
                clusterId,
                2,
                5,
                baseVersion,
                version,
                List.of(new ShardRoute(0, 2, 1)),
                List.of(),
                List.of(),
                PoolCatalog.EMPTY);
    }

    private String findWriteAddress() {
        fixture.submitCommand("INCR b");
        var request = fixture.takeOnlyRequest();
        fixture.sendReply(request, ":1\r\n", 1);
        return request.address();
    }
}
