package io.shardgate.router;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.RouteReply;
import io.shardgate.core.message.DataMessage.RoutingHints;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.Location;
import io.shardgate.core.topology.Member;
import io.shardgate.router.dispatch.RouterSettings;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The primary is a0, and the followers are a1 and a2. */
class NearReadTest {
    private static final Location OWN_ZONE = new Location("eu", "a");
    private static final Location OTHER_ZONE = new Location("eu", "b");
    private static final Location OTHER_REGION = new Location("us", "a");

    private RouterFixture fixture = new RouterFixture();

    @Test
    void prefersTheFollowerInItsZoneLessAsItsUtilizationRises() {
        setLocations(OTHER_ZONE, OTHER_ZONE, OWN_ZONE);
        assertThat(runReads("a2", 50)).containsOnlyKeys("a2");
        assertThat(runReads("a2", 65).get("a2")).isBetween(550, 750);
        assertThat(runReads("a2", 95).get("a2")).isBetween(50, 200);
        assertThat(runReads("a2", 10).get("a2")).isGreaterThan(950);
    }

    @Test
    void limitsTheQueueOfANearFollowerThatDoesNotAnswer() {
        setLocations(OTHER_ZONE, OWN_ZONE, OTHER_ZONE);
        for (int index = 0; index < 100; index++) {
            fixture.submitCommand("GET b");
        }
        assertThat(fixture.takeRequests())
                .hasSize(100)
                .filteredOn(sent -> sent.address().equals("a1"))
                .hasSizeBetween(50, 70);
    }

    @Test
    void sendsNoReadToAPrimaryThatIsOnlyAZoneNearer() {
        setLocations(OWN_ZONE, OTHER_ZONE, OTHER_ZONE);
        assertThat(runReads("a0", 0)).doesNotContainKey("a0");
        assertThat(runReads("a1", 60)).containsOnlyKeys("a1", "a2");
    }

    @Test
    void leavesItsRegionOnlyWhenTheNearFollowerIsDownAndThePrimaryIsBusy() {
        setLocations(OTHER_ZONE, OTHER_ZONE, OTHER_REGION);
        assertThat(runReads("a0", 0)).containsOnlyKeys("a1");
        fixture.disconnectPeer("a1");
        assertThat(runReads("a0", 30)).containsOnlyKeys("a0");
        assertThat(runReads("a0", 60).get("a0")).isBetween(2, 25);
        assertThat(runReads("a0", 0).get("a0")).isGreaterThan(500);
    }

    @Test
    void preferredPrimaryGivesItsReadsToFollowersWhileItIsBusy() {
        preferPrimaryReads();
        assertThat(runReads("a0", 40)).containsOnlyKeys("a0");
        assertThat(runReads("a0", 70).get("a0")).isBetween(2, 25);
        assertThat(runReads("a0", 0).get("a0")).isGreaterThan(500);
    }

    @Test
    void limitsTheQueueOfAPreferredPrimaryThatDoesNotAnswer() {
        preferPrimaryReads();
        for (int index = 0; index < 33; index++) {
            fixture.submitCommand("GET b");
            assertThat(fixture.takeOnlyRequest().address()).isEqualTo("a0");
        }
        assertThat(runReads("a0", 0)).doesNotContainKey("a0");
        assertThat(runReads("a1", 60)).containsOnlyKeys("a1", "a2");
    }

    @Test
    void doesNotPreferAPrimaryInAnotherRegion() {
        preferPrimaryReads();
        setLocations(OTHER_REGION, OTHER_ZONE, OTHER_ZONE);
        assertThat(runReads("a0", 0)).doesNotContainKey("a0");
        assertThat(runReads("a1", 60)).containsOnlyKeys("a1", "a2");
    }

    private void preferPrimaryReads() {
        fixture = new RouterFixture(
                RouterSettings.createDefault(RouterFixture.COORDINATORS).withPrimaryReads(true));
    }

    private void setLocations(Location primary, Location syncFollower, Location asyncFollower) {
        fixture.environment.setLocation(OWN_ZONE);
        GroupRoute route = new GroupRoute(
                0,
                1,
                1,
                new Member("a0", "a0", primary),
                new Member("a1", "a1", syncFollower),
                new Member("a2", "a2", asyncFollower),
                0);
        fixture.deliverMessage("a0", new RouteReply(RouterFixture.CLUSTER_ID, route));
    }

    /** Returns how many of 1,000 reads each node got. The nodes other than {@code busyNodeId} report no utilization. */
    private Map<String, Integer> runReads(String busyNodeId, int utilizationPercent) {
        Map<String, Integer> readCounts = new HashMap<>();
        for (int index = 0; index < 1_000; index++) {
            fixture.submitCommand("GET b");
            var sent = fixture.takeOnlyRequest();
            readCounts.merge(sent.address(), 1, Integer::sum);
            int reportedPercent = sent.address().equals(busyNodeId) ? utilizationPercent : 0;
            fixture.sendReply(sent, "_\r\n", 5, false, new RoutingHints(1, 1, 5, false, reportedPercent, -1));
        }
        return readCounts;
    }
}
