package io.shardgate.router.connection;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.DataMessage.RoutingHints;
import io.shardgate.router.RouterFixture;
import io.shardgate.testing.ExpectedFailure;
import io.shardgate.testing.FakeEnvironment.SentMessage;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The group answers at most {@link #CAPACITY_PER_MILLI} requests in each simulated millisecond, in order, and refuses none. */
class QueueDelayTest {
    private static final int CAPACITY_PER_MILLI = 10;
    private static final String WRITE = "500 INCR b";
    private static final String REFUSAL_DESCRIPTION = "the refusals after the end of the overload";

    /** Half of the timeout of {@link #WRITE}. */
    private static final int MAX_HOLD_MILLIS = 250;

    private record QueuedRequest(SentMessage<DataRequest> request, long sendMillis) {}

    private final RouterFixture fixture = RouterFixture.createWithShardCount(2);
    private final RecordingClient client = createClient("game");
    private final ArrayDeque<QueuedRequest> queue = new ArrayDeque<>();
    private final Map<Long, Long> arrivalMillisByCallId = new HashMap<>();
    private int utilizationPercent = 99;
    private int roundTripMillis = 1;
    private long nowMillis;
    private int nextCallId;
    private int answerCount;
    private long refusalCount;

    /** Includes the wait in the router. */
    private long maxLatencyMillis;

    @ParameterizedTest
    @CsvSource({"500 GET b, 65, 40", "500 INCR b, 147, 135"})
    void sendsOnlyTheCapacityOfAThreefoldLoadAndRecovers(
            String command, long expectedStartLatencyMillis, long expectedMaxLatencyMillis) {
        runLoad(command, 6, 500);
        runLoad(command, 30, 500);
        assertThat(maxLatencyMillis).as("while the limit detects the burst").isLessThan(expectedStartLatencyMillis);
        runLoad(command, 30, 2_000);
        assertThat(answerCount).isEqualTo(2_000 * CAPACITY_PER_MILLI);
        assertThat(maxLatencyMillis).isLessThan(expectedMaxLatencyMillis);

        assertThat(refusalCount).isCloseTo(2_000 * 2 * CAPACITY_PER_MILLI, withinPercentage(2));

        // The held calls use the spare capacity, or reach half of their timeout.
        runLoad(command, 6, 300);
        assertThat(maxLatencyMillis).isLessThan(MAX_HOLD_MILLIS + expectedMaxLatencyMillis);
        runLoad(command, 6, 400);
        assertThat(maxLatencyMillis).isLessThan(MAX_HOLD_MILLIS + expectedMaxLatencyMillis);
        assertThat(refusalCount).isZero();
        assertThat(queue).hasSizeLessThan(20);
    }

    @ParameterizedTest
    @ValueSource(strings = {"500 GET b", WRITE})
    @ExpectedFailure(REFUSAL_DESCRIPTION)
    void refusalsEndWithTheOverload(String command) {
        runLoad(command, 6, 500);
        runLoad(command, 30, 2_500);

        runLoad(command, 6, 400);

        assertThat(refusalCount).as(REFUSAL_DESCRIPTION).isZero();
        assertThat(queue).hasSizeLessThan(20);
    }

    @Test
    void queuesTheSameBurstOfAClientWithALongTimeout() {
        runLoad("10000 INCR b", 6, 500);
        runLoad("10000 INCR b", 30, 200);
        assertThat(refusalCount).isZero();
    }

    @Test
    void admitsOrderedCommandsAndAnotherClientDuringAnOverload() {
        runLoad(WRITE, 6, 500);
        runLoad(WRITE, 30, 500);
        fixture.takeRequests();
        client.sendCommands("CALL 0 1 0 r 400 INCR b");

        assertThat(new RecordingClient(fixture.router).sendCommands("SET c 1")).isEmpty();
        assertThat(createClient("shop").sendCommands("CALL 0 1 0 s 100 INCR c")).isEmpty();
        assertThat(fixture.takeRequests()).map(RouterFixture::formatCommand).containsExactly("SET c 1", "INCR c");
    }

    @Test
    void admitsAnotherShardOfTheGroupDuringAnOverload() {
        runLoad(WRITE, 6, 500);
        runLoad(WRITE, 30, 500);
        fixture.takeRequests();
        client.sendCommands("CALL 0 1 0 r 400 INCR b");
        client.sendCommands("CALL -1 1 0 s 400 INCR a");

        assertThat(fixture.takeRequests()).map(RouterFixture::formatCommand).containsExactly("INCR a");
    }

    @Test
    void refusesNothingOnABusyGroupInAnotherRegion() {
        roundTripMillis = 150;
        runLoad(WRITE, 9, 2_000);
        assertThat(refusalCount).isZero();
    }

    @Test
    void refusesNothingWhileCommitsAreSlowOnIdleEventLoops() {
        utilizationPercent = 30;
        runLoad(WRITE, 6, 500);
        roundTripMillis = 180;
        runLoad(WRITE, 6, 1_000);
        assertThat(refusalCount).isZero();
    }

    @Test
    void refusesNothingBesideCallsThatGetNoAnswer() {
        runLoad(WRITE, 6, 500);
        for (int index = 0; index < 2_000; index++) {
            client.sendCommands(createCall("500 INCR c"));
        }
        assertThat(fixture.takeRequests()).hasSize(2_000);
        runLoad(WRITE, 6, 300);
        assertThat(refusalCount).isZero();
    }

    /** The router itself is the bottleneck: it sends {@link #CAPACITY_PER_MILLI} calls in a millisecond, and each answer takes 10 ms. */
    @ParameterizedTest
    @ValueSource(ints = {100, 300, 500})
    void saturatedRouterSendsOnlyCallsThatCanEndInTime(int timeoutMillis) {
        ArrayDeque<Integer> arrivalTimes = new ArrayDeque<>();
        for (int timeMillis = 0; timeMillis < 2_000; timeMillis++) {
            arrivalTimes.addAll(Collections.nCopies(3 * CAPACITY_PER_MILLI, timeMillis));
            for (int sendCount = 0; sendCount < CAPACITY_PER_MILLI; ) {
                int ageMillis = timeMillis - arrivalTimes.remove();
                client.inputAgeNanos = TimeUnit.MILLISECONDS.toNanos(ageMillis);
                client.sendCommands(createCall(timeoutMillis + " INCR b"));
                for (SentMessage<DataRequest> request : fixture.takeRequests()) {
                    fixture.sendReply(request, ":1\r\n", 1);
                    answerCount += ageMillis + 10 < timeoutMillis ? 1 : 0;
                    sendCount++;
                }
            }
            fixture.environment.advanceMillis(1);
        }

        assertThat(answerCount).as("the calls that ended in time").isEqualTo(2_000 * CAPACITY_PER_MILLI);
    }

    private RecordingClient createClient(String name) {
        RecordingClient connection = new RecordingClient(fixture.router);
        connection.sendCommands("MULTIPLEX DEADLINES CLIENT " + name);
        return connection;
    }

    private String createCall(String command) {
        nextCallId++;
        arrivalMillisByCallId.put((long) nextCallId, nowMillis);
        // Distinct tokens keep the reads from joining each other.
        return "CALL " + nextCallId + " " + nextCallId + " 0 id-" + nextCallId + " " + command;
    }

    /** Resets the counts, and offers {@code command}, which begins with its timeout. */
    private void runLoad(String command, int offeredPerMilli, int durationMillis) {
        answerCount = 0;
        refusalCount = 0;
        maxLatencyMillis = 0;
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis++) {
            for (int index = 0; index < offeredPerMilli; index++) {
                countRefusals(client.sendCommands(createCall(command)));
            }
            List<SentMessage<DataRequest>> requests = fixture.takeRequests();
            requests.forEach(request -> queue.add(new QueuedRequest(request, nowMillis)));
            answerDueRequests();
            fixture.environment.advanceMillis(1);
            countRefusals(client.takeOutput());
        }
    }

    private void countRefusals(String output) {
        assertThat(output).doesNotContain("-TIMEOUT");
        refusalCount += output.split("-TRYAGAIN", -1).length - 1;
    }

    private void answerDueRequests() {
        RoutingHints hints = new RoutingHints(1, 0, 0, false, utilizationPercent, -1);
        for (int index = 0; index < CAPACITY_PER_MILLI && !queue.isEmpty(); index++) {
            if (nowMillis - queue.element().sendMillis() >= roundTripMillis) {
                SentMessage<DataRequest> request = queue.remove().request();
                fixture.sendReply(request, ":1\r\n", 1, false, hints);
                long callId = request.message().tokenSequence();
                long arrivalMillis = requireNonNull(arrivalMillisByCallId.get(callId));
                maxLatencyMillis = Math.max(maxLatencyMillis, nowMillis - arrivalMillis);
                answerCount++;
            }
        }
    }
}
