package io.shardgate.simulator;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.protocol.RequestIds;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Request IDs under wrong wall clocks, with the default retention and confirmation period. */
@Tag("slow")
class WrongClockTest {
    private static final long MINUTE_MILLIS = 60_000;
    private static final long DAY_MILLIS = 24 * 60 * MINUTE_MILLIS;

    private Scenario scenario = new Scenario(1, 1);
    private final List<StorageHost> members = scenario.cluster.getGroupHosts(0);
    private final String key = scenario.player.getProfileKey() + ":counter";
    private int expectedCount;

    @ParameterizedTest
    @CsvSource({"31,0", "-31,0", "31,1", "-31,1", "31,2", "-31,2", "31,3", "-31,3"})
    void membersThatAreWrongForTenMinutesBlockNoWrite(int offsetDays, int restartCount) {
        setClocks(members, offsetDays * DAY_MILLIS);
        long correctionMillis = getTrueTimeMillis() + 10 * MINUTE_MILLIS;
        restartHosts(members.subList(0, restartCount));
        String firstId = createRequestId(0);
        assertIncrements(firstId);

        checkWritesUntil(correctionMillis);
        setClocks(members, 0);
        checkWritesUntil(correctionMillis + 12 * MINUTE_MILLIS);

        assertThat(sendIncrement(firstId)).isEqualTo("1");
        assertThat(sendIncrement(createRequestId(DAY_MILLIS))).contains("too far in the future");
    }

    @ParameterizedTest
    @ValueSource(ints = {31, -31})
    void startOfAllMembersAndTheRouterWithOneWrongTimeBlocksNoWrite(int offsetDays) {
        assertIncrements(createRequestId(0));
        List<Host> hosts = new ArrayList<>(members);
        hosts.add(scenario.router);
        setClocks(hosts, offsetDays * DAY_MILLIS);
        long correctionMillis = getTrueTimeMillis() + 10 * MINUTE_MILLIS;
        restartHosts(hosts);

        checkWritesUntil(correctionMillis);
        setClocks(hosts, 0);
        checkWritesUntil(correctionMillis + 12 * MINUTE_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(ints = {31, -31})
    void routerThatStartsWithWrongClockExecutesEachPlainWriteOnce(int offsetDays) {
        assertIncrements(createRequestId(-59 * MINUTE_MILLIS));
        scenario.runForMillis(11 * MINUTE_MILLIS);
        scenario.router.setClockOffsetMillis(offsetDays * DAY_MILLIS);
        restartHosts(List.of(scenario.router));

        checkWritesUntil(getTrueTimeMillis() + MINUTE_MILLIS);
        assertThat(sendIncrement(createRequestId(31 * DAY_MILLIS))).contains("too far in the future");
    }

    @ParameterizedTest
    @CsvSource({"1,2", "1,660", "-1,660"})
    void stoppingOneOfTwoFollowersWithLastingWrongClocksRestoresWrites(int offsetDays, int stopDelaySeconds) {
        StorageHost stoppedFollower = scenario.getAsyncFollower(0);
        setClocks(List.of(stoppedFollower, scenario.getSyncFollower(0)), offsetDays * DAY_MILLIS);
        scenario.runForMillis(stopDelaySeconds * 1_000L);
        stoppedFollower.killProcess();
        scenario.runForMillis(5_000);
        checkWritesUntil(getTrueTimeMillis() + 15 * MINUTE_MILLIS);
    }

    @Test
    void membersThatStayAheadFreeNoCurrentRecord() {
        String firstId = createRequestId(0);
        assertIncrements(firstId);
        setClocks(members, DAY_MILLIS);

        checkWritesUntil(getTrueTimeMillis() + 12 * MINUTE_MILLIS);

        assertThat(sendIncrement(firstId)).isEqualTo("1");
    }

    @Test
    void futureRequestIdAndShortClockJumpBlockNoWrite() {
        String reply = sendIncrement(createRequestId(30 * DAY_MILLIS));
        setClocks(members, 31 * DAY_MILLIS);
        scenario.runForMillis(2_000);
        setClocks(members, 0);

        checkWritesUntil(getTrueTimeMillis() + 15 * MINUTE_MILLIS);
        assertThat(reply).startsWith("ERR the request ID is too far in the future");
    }

    @Test
    void recordsAreFreedAlthoughOneMemberStaysBehind() {
        members.getFirst().setClockOffsetMillis(-DAY_MILLIS);
        String oldId = createRequestId(-59 * MINUTE_MILLIS);
        assertIncrements(oldId);

        scenario.runForMillis(11 * MINUTE_MILLIS);

        assertThat(sendIncrement(oldId)).startsWith("REQIDEXPIRED ").contains("watermark");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void oneMemberThatIsBehindLetsNoExpiredIdExecute(int memberIndex) {
        scenario.runForMillis(11 * MINUTE_MILLIS);
        members.get(memberIndex).setClockOffsetMillis(-31 * DAY_MILLIS);
        for (long delayMillis : new long[] {5_000, 11 * MINUTE_MILLIS}) {
            scenario.runForMillis(delayMillis);

            assertThat(sendIncrement(createRequestId(-DAY_MILLIS + 10 * delayMillis)))
                    .startsWith("REQIDEXPIRED ");
            assertIncrements(createRequestId(0));
        }
    }

    @Test
    void idThatAgesWhileTheGroupIsDownExpiresOnceItsClocksAreConfirmed() {
        assertExpiryAfterReboot(members);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void idThatAgesWhileOnlyOneMemberRunsExpiresOnceItsClocksAreConfirmed(int memberIndex) {
        List<Host> hosts = new ArrayList<>(members);
        hosts.set(memberIndex, scenario.router);
        assertExpiryAfterReboot(hosts);
    }

    /** Until then, the group cannot distinguish this from {@link #startOfEveryHostWithOneWrongTimeBlocksNoWrite}. */
    @Test
    void idThatAgesWhileEveryHostRebootsExpiresOnceItsClocksAreConfirmed() {
        assertExpiryAfterReboot(scenario.cluster.getHosts());
    }

    @Test
    void confirmedCoordinatorExpiresNoIdOfAGroupAndRouterThatStartAhead() {
        scenario.runForMillis(11 * MINUTE_MILLIS);
        assertIncrements(createRequestId(0));
        List<Host> hosts = new ArrayList<>(members);
        hosts.add(scenario.router);
        setClocks(hosts, DAY_MILLIS);
        restartHosts(hosts);

        assertIncrements(createRequestId(0));
    }

    @Test
    void confirmedRouterDoesNotConfirmMembersThatStartBehind() {
        checkWritesUntil(getTrueTimeMillis() + 11 * MINUTE_MILLIS);
        setClocks(members, -DAY_MILLIS);
        restartHosts(members);

        assertIncrements(createRequestId(0));
    }

    @Test
    void startOfEveryHostWithOneWrongTimeBlocksNoWrite() {
        assertIncrements(createRequestId(0));
        setClocks(scenario.cluster.getHosts(), DAY_MILLIS);
        restartHosts(scenario.cluster.getHosts());

        checkWritesUntil(getTrueTimeMillis() + MINUTE_MILLIS);
    }

    @Test
    void serverHostsThatStayAheadRefuseNoIdOfARestartedRouter() {
        setClocks(members, DAY_MILLIS);
        setClocks(scenario.cluster.getCoordinators(), DAY_MILLIS);
        checkWritesUntil(getTrueTimeMillis() + 11 * MINUTE_MILLIS);
        restartHosts(List.of(scenario.router));

        assertIncrements(createRequestId(0));
    }

    /** The group cannot distinguish this from {@link #serverHostsThatStayAheadRefuseNoIdOfARestartedRouter}. */
    @Test
    void routerThatStartsBehindExecutesAnOldIdOnceAndNoIdBelowTheWatermark() {
        scenario.runForMillis(11 * MINUTE_MILLIS);
        assertThat(sendIncrement(createRequestId(-DAY_MILLIS))).startsWith("REQIDEXPIRED ");
        scenario.router.setClockOffsetMillis(-DAY_MILLIS - MINUTE_MILLIS);
        restartHosts(List.of(scenario.router));

        assertThat(sendIncrement(createRequestId(-DAY_MILLIS - MINUTE_MILLIS))).startsWith("REQIDEXPIRED ");
        String requestId = createRequestId(-DAY_MILLIS / 2);
        assertIncrements(requestId);
        assertThat(sendIncrement(requestId)).isEqualTo("1");
    }

    @Test
    void routerWhoseClockStepsBackLetsNoExpiredIdExecute() {
        assertIncrements(createRequestId(0));
        scenario.router.setClockOffsetMillis(-DAY_MILLIS);
        scenario.runForMillis(1_000);

        assertThat(sendIncrement(createRequestId(-DAY_MILLIS / 2))).startsWith("REQIDEXPIRED ");
    }

    @Test
    void routerThatStaysAheadAndTwoMembersThatStartAheadExpireNoCurrentId() {
        setClocks(List.of(scenario.router), DAY_MILLIS);
        restartHosts(List.of(scenario.router));
        checkWritesUntil(getTrueTimeMillis() + 11 * MINUTE_MILLIS);
        setClocks(members.subList(1, 3), DAY_MILLIS);
        members.subList(1, 3).forEach(member -> restartHosts(List.of(member)));

        assertIncrements(createRequestId(0));
    }

    @Test
    void routerWhoseClockStepsAheadLetsNoFutureIdExecute() {
        assertIncrements(createRequestId(0));
        scenario.router.setClockOffsetMillis(DAY_MILLIS);
        scenario.runForMillis(1_000);

        assertThat(sendIncrement(createRequestId(DAY_MILLIS)))
                .as("a future ID after the router's step")
                .startsWith("ERR");
    }

    private void assertExpiryAfterReboot(List<? extends Host> hosts) {
        assertIncrements(createRequestId(0));
        String requestId = createRequestId(0);
        String unusedId = createRequestId(0);
        String cancelledId = createRequestId(0);
        hosts.forEach(Host::killProcess);
        scenario.runForMillis(70 * MINUTE_MILLIS);
        hosts.forEach(Host::startProcess);
        scenario.runForMillis(5_000);
        scenario.cluster.waitUntilHealthy();

        assertIncrements(requestId);
        assertThat(sendIncrement(requestId)).isEqualTo("2");
        assertThat(scenario.runCommand("CANCELREQUEST", key, cancelledId).getText())
                .isEqualTo("1");
        sendIncrement(cancelledId);
        scenario.runForMillis(11 * MINUTE_MILLIS);

        assertThat(List.of(unusedId, requestId, cancelledId))
                .allSatisfy(expiredId -> assertThat(sendIncrement(expiredId)).startsWith("REQIDEXPIRED "));
        assertIncrements(createRequestId(0));
    }

    /** The coordinators' correct clocks admit the ID even before the correction, and the step of one clock must not end that. */
    @ParameterizedTest
    @CsvSource({"2,true", "2,false", "24,true", "24,false"})
    void correctingOnlyTheRouterRestoresWrites(long offsetHours, boolean isWrongAtCreation) {
        Consumer<SimulatedCluster> setWrongClocks = cluster -> {
            setClocks(cluster.listStorageHosts(), -offsetHours * 60 * MINUTE_MILLIS);
            setClocks(cluster.getRouters(), -offsetHours * 60 * MINUTE_MILLIS);
        };
        if (isWrongAtCreation) {
            scenario = new Scenario(1, ClusterSettings.createDefault(1, 1, 1), setWrongClocks);
        } else {
            setWrongClocks.accept(scenario.cluster);
            restartHosts(Stream.concat(members.stream(), scenario.cluster.getRouters().stream())
                    .toList());
        }
        assertIncrements(createRequestId(-offsetHours * 60 * MINUTE_MILLIS));
        assertIncrements("order-1");
        assertIncrements(createRequestId(0));

        setClocks(List.of(scenario.router), 0);

        for (int count = 0; count < 100; count++) {
            assertIncrements(createRequestId(0));
            scenario.runForMillis(100);
        }
    }

    @Test
    void refusalOfAnExpiredIdWithThePermanentPrefixSuggestsATime() {
        assertIncrements(createRequestId(0));
        String requestId = createRequestId(-DAY_MILLIS);
        assertThat(RequestIds.findSuggestedTime(sendIncrement(requestId))).isPresent();

        assertThat(RequestIds.findSuggestedTime(sendIncrement(RequestIds.PERMANENT_PREFIX + requestId)))
                .as("the refusal of the prefixed ID")
                .isPresent();
    }

    @Test
    void primaryThatReachesNoFollowerExecutesNoExpiredId() {
        assertIncrements(createRequestId(0));

        sendWhileFollowersAreDown(createRequestId(-DAY_MILLIS));

        assertIncrements(createRequestId(0));
    }

    @Test
    void primaryAndRouterThatStayAheadExpireNoCurrentIdWhileNoFollowerIsReachable() {
        assertIncrements(createRequestId(0));
        setClocks(List.of(scenario.getPrimary(0), scenario.router), DAY_MILLIS);
        restartHosts(List.of(scenario.router));
        scenario.runForMillis(61 * MINUTE_MILLIS);
        assertIncrements(createRequestId(0));
        String requestId = createRequestId(0);

        sendWhileFollowersAreDown(requestId);

        assertIncrements(requestId);
    }

    @Test
    void expiredRecordIsFreedWithoutRestarts() {
        checkExpiredRecordIsFreed(_ -> {});
    }

    @Test
    void expiredRecordIsFreedAlthoughEachMemberRestartsEverySixMinutes() {
        checkExpiredRecordIsFreed(round -> restartHosts(List.of(members.get(round % members.size()))));
    }

    @Test
    void expiredRecordIsFreedAlthoughEveryHostRestartsEveryTwoMinutes() {
        checkExpiredRecordIsFreed(_ -> restartHosts(scenario.cluster.getHosts()));
    }

    /** The error begins at different points of the first two confirmation periods. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5, 10, 15})
    void restartsDuringAShortErrorOfAllClocksFreeNoCurrentRecord(int startMinute) {
        String firstId = createRequestId(0);
        assertIncrements(firstId);
        checkWritesUntil(getTrueTimeMillis() + startMinute * MINUTE_MILLIS);
        List<? extends Host> hosts = scenario.cluster.getHosts();
        setClocks(hosts, DAY_MILLIS);
        long correctionMillis = getTrueTimeMillis() + 10 * MINUTE_MILLIS;

        while (getTrueTimeMillis() < correctionMillis) {
            restartHosts(hosts);
            checkWritesUntil(Math.min(correctionMillis, getTrueTimeMillis() + 3 * MINUTE_MILLIS));
        }
        setClocks(hosts, 0);
        checkWritesUntil(correctionMillis + 2 * MINUTE_MILLIS);

        assertThat(sendIncrement(firstId)).isEqualTo("1");
    }

    /** Runs for 24 minutes, of which the record's retention and batch cover at most 7. */
    private void checkExpiredRecordIsFreed(IntConsumer roundAction) {
        String requestId = createRequestId(-59 * MINUTE_MILLIS);
        assertIncrements(requestId);
        assertThat(scenario.runCommand("GETREPLY", key, requestId).getElement(0).getText())
                .isEqualTo("1");

        for (int round = 0; round < 12; round++) {
            checkWritesUntil(getTrueTimeMillis() + 2 * MINUTE_MILLIS);
            roundAction.accept(round);
        }

        assertThat(scenario.runCommand("GETREPLY", key, requestId).isNull())
                .as("the request record is freed after its retention")
                .isTrue();
    }

    private void sendWhileFollowersAreDown(String requestId) {
        List<StorageHost> followers = List.of(scenario.getSyncFollower(0), scenario.getAsyncFollower(0));
        followers.forEach(Host::killProcess);
        scenario.runForMillis(4_000);
        assertThat(scenario.runCall(requestId, "INCR", key).getText()).startsWith("TRYAGAIN ");
        followers.forEach(Host::startProcess);
        scenario.runForMillis(5_000);
        scenario.cluster.waitUntilHealthy();
    }

    /** Sends a write with a correct ID and a plain write every 30 seconds. */
    private void checkWritesUntil(long endMillis) {
        while (getTrueTimeMillis() < endMillis) {
            assertIncrements(createRequestId(0));
            assertThat(scenario.runCommand("INCR", key).getText()).isEqualTo(String.valueOf(++expectedCount));
            scenario.runForMillis(Math.clamp(endMillis - getTrueTimeMillis(), 0, 30_000));
        }
    }

    private void assertIncrements(String requestId) {
        assertThat(sendIncrement(requestId)).isEqualTo(String.valueOf(++expectedCount));
    }

    private String sendIncrement(String requestId) {
        Reply reply = scenario.runCommand("SESSION", "NEW", "REQID", requestId, "INCR", key);
        return (reply.isError() ? reply : reply.getElement(1)).getText();
    }

    private String createRequestId(long offsetMillis) {
        return new String(
                RequestIds.generateUuidV7(getTrueTimeMillis() + offsetMillis, scenario.context.random()), US_ASCII);
    }

    private long getTrueTimeMillis() {
        return Host.START_WALL_CLOCK_MILLIS + scenario.context.scheduler().getNowNanos() / Durations.MILLISECOND;
    }

    private void restartHosts(List<? extends Host> hosts) {
        hosts.forEach(Host::killProcess);
        hosts.forEach(Host::startProcess);
        scenario.runForMillis(5_000);
        scenario.cluster.waitUntilHealthy();
    }

    private static void setClocks(List<? extends Host> hosts, long offsetMillis) {
        hosts.forEach(host -> host.setClockOffsetMillis(offsetMillis));
    }
}
