package io.shardgate.router.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.protocol.SessionToken;
import io.shardgate.router.Router;
import io.shardgate.router.RouterFixture;
import io.shardgate.testing.ExpectedFailure;
import io.shardgate.testing.FakeEnvironment;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** When a router refuses a command that it could serve, and how it reports a refusal. */
class RefusalTest {
    private final RouterFixture fixture = new RouterFixture();
    private final RecordingClient client = new RecordingClient(fixture.router);

    @Test
    void slowsDownPipelinesOfReadsThatSpanManyShards() {
        RouterFixture manyShards = RouterFixture.createWithShardCount(128);
        for (int clientIndex = 0; clientIndex < 50; clientIndex++) {
            RecordingClient reader = new RecordingClient(manyShards.router);
            reader.queueCommands(IntStream.range(0, 20)
                    .mapToObj(index -> IntStream.range(100 * index, 100 * index + 100)
                            .mapToObj(Integer::toString)
                            .collect(Collectors.joining(" ", "MGET ", "")))
                    .toArray(String[]::new));
            reader.parseQueuedCommands();
        }
        assertThat(manyShards.environment.getCounter("shardgate_router_errors_total", "error", "tryagain"))
                .isZero();
    }

    /** The nodes answer one part in 200 ms, so all of them need twice the request timeout. */
    @Test
    void completesAReadOfAMillionKeysPartByPart() {
        RouterFixture manyShards = RouterFixture.createWithShardCount(16);
        RecordingClient reader = new RecordingClient(manyShards.router);
        reader.sendCommands(IntStream.range(0, 1_000_000)
                .mapToObj(Integer::toString)
                .collect(Collectors.joining(" ", "EXISTS ", "")));
        var requests = new ArrayDeque<>(manyShards.takeRequests());
        for (int partIndex = 0; partIndex < 16; partIndex++) {
            manyShards.environment.advanceMillis(200);
            var request = requests.remove();
            manyShards.sendReply(request, ":1\r\n", 1);
            requests.addAll(manyShards.takeRequests());
            requests.removeIf(
                    other -> other.message().shardId() == request.message().shardId());
        }
        assertThat(reader.takeOutput()).isEqualTo(":16\r\n");
    }

    @Test
    void countsRefusalsWithoutAShardMap() {
        FakeEnvironment environment = new FakeEnvironment(1);
        new RecordingClient(new Router(environment, fixture.router.getSettings())).sendCommands("GET b");
        environment.advanceMillis(1_500);
        assertThat(environment.getCounter("shardgate_router_errors_total", "error", "tryagain"))
                .isEqualTo(1);
    }

    @Test
    void keepsTheSuggestedTimeAtTheEndOfASessionError() {
        SessionToken token = SessionToken.createEmpty(RouterFixture.CLUSTER_ID).raiseEntry(0, 3);
        String error = "-REQIDEXPIRED the request ID is too old; generate new IDs with time=1800000000000\r\n";
        client.sendCommands("SESSION " + token + " REQID order-1 SET b 1");
        fixture.sendReply(fixture.takeOnlyRequest(), error, 40);
        assertThat(client.takeOutput()).isEqualTo(error);
    }

    @Test
    void holdsACommandUntilTheFirstShardMap() {
        Router startingRouter = new Router(new FakeEnvironment(1), fixture.router.getSettings());
        assertThat(new RecordingClient(startingRouter).sendCommands("GET b"))
                .as("the reply before the first map")
                .isEmpty();
    }

    @Test
    void runsTheHeldCommandsOnceTheShardMapArrives() {
        FakeEnvironment environment = new FakeEnvironment(1);
        Router startingRouter = new Router(environment, fixture.router.getSettings());
        new RecordingClient(startingRouter).sendCommands("GET b", "SET a 1");
        startingRouter.handleMessage(environment.getPeer("c0", "c0"), RouterFixture.INITIAL_MAP);
        environment.advanceMillis(30);
        assertThat(environment.takeMessages(DataRequest.class))
                .map(RouterFixture::formatCommand)
                .containsExactly("GET b", "SET a 1");
    }

    @Test
    void runsRetriesOnlyInTheirOrderWhileInputIsUnparsed() {
        String save = "SESSION NEW REQID save-1 SET {b}:save 1";
        String unlock = "SESSION NEW REQID unlock-1 DEL {b}:lock";
        client.sendCommands(save, unlock);
        client.queueCommands("PING");
        fixture.sendRefusal(fixture.takeOnlyRequest(), RefusalReason.THROTTLED);

        sendAheadOfUnparsedInput(unlock);
        assertThat(fixture.takeRequests()).isEmpty();
        for (String command : List.of(save, unlock, "GET {b}:save")) {
            sendAheadOfUnparsedInput(command);
            fixture.sendReply(fixture.takeOnlyRequest(), ":1\r\n", 1);
        }
    }

    @Test
    void doesNotTakeARepeatedValueForARetry() {
        client.sendCommands("SET b online", "SET b offline");
        client.queueCommands("PING");
        fixture.sendRefusal(fixture.takeOnlyRequest(), RefusalReason.THROTTLED);

        sendAheadOfUnparsedInput("SET b online");

        assertThat(fixture.takeRequests()).isEmpty();
    }

    /** The client has read only the first error. */
    @Test
    void refusesANewWriteBetweenTwoRetries() {
        client.sendCommands("SESSION NEW REQID id1 SET b 1", "SESSION NEW REQID id2 SET b 2");
        client.queueCommands("PING");
        fixture.sendRefusal(fixture.takeOnlyRequest(), RefusalReason.THROTTLED);
        sendAheadOfUnparsedInput("SESSION NEW REQID id1 SET b 1");
        fixture.sendReply(fixture.takeOnlyRequest(), "+OK\r\n", 1);

        sendAheadOfUnparsedInput("SESSION NEW REQID id3 SET b 3");

        assertThat(fixture.takeRequests()).isEmpty();
    }

    /** The two saves have the same {@code Arrays.deepHashCode}. */
    @Test
    void doesNotTakeASimilarWriteForARetry() {
        sendAheadOfUnparsedInput("PING");
        sendAheadOfUnparsedInput("HSET b item1 20");
        fixture.sendRefusal(fixture.takeOnlyRequest(), RefusalReason.THROTTLED);
        sendAheadOfUnparsedInput("HSET b item2 10");
        assertThat(fixture.takeRequests()).isEmpty();
    }

    @Test
    void answersACommandForASilentGroupBeforeTheRouterStops() {
        client.connection.limitDeadlines(fixture.router.computeDeadlineNanos());
        fixture.environment.advanceMillis(1_000);
        client.sendCommands("GET b");
        fixture.environment.advanceMillis(500);
        assertThat(client.takeOutput()).startsWith("-TRYAGAIN");
    }

    @Test
    void refusesARetryThatWasReceivedBeforeTheErrorOfALaterWrite() {
        client.sendCommands("SESSION NEW REQID id1 SET b 1");
        client.queueCommands("SET b 2");
        fixture.sendRefusal(fixture.takeOnlyRequest(), RefusalReason.THROTTLED);
        client.sendCommands("SESSION NEW REQID id1 SET b 1");
        assertThat(fixture.takeRequests()).isEmpty();
    }

    @Test
    void refusesARepeatedWriteThatWasReceivedBeforeTheError() {
        client.sendCommands("SESSION NEW REQID order-1 SET b 1");
        client.queueCommands("SESSION NEW REQID order-1 SET b 1");
        fixture.sendRefusal(fixture.takeOnlyRequest(), RefusalReason.THROTTLED);
        client.parseQueuedCommands();
        assertThat(fixture.takeRequests()).isEmpty();
    }

    /** This input equals one long pipeline, whose later commands on the slot must not run. */
    @Test
    @ExpectedFailure("the sends of the later write")
    void runsALaterWriteWithoutARetryOnAConnectionThatAlwaysHasUnparsedInput() {
        sendAheadOfUnparsedInput("SET b 1");
        fixture.sendRefusal(fixture.takeOnlyRequest(), RefusalReason.THROTTLED);
        fixture.environment.advanceMillis(10_000);
        sendAheadOfUnparsedInput("SET b 2");
        assertThat(fixture.takeRequests()).as("the sends of the later write").hasSize(1);
    }

    private void sendAheadOfUnparsedInput(String command) {
        client.hasIncompleteRequest = true;
        client.sendCommands(command);
    }

    @Test
    void runsARetryOnAConnectionThatAlwaysHasUnparsedInput() {
        client.sendCommands("SESSION NEW REQID order-1 SET b 1");
        client.queueCommands("PING");
        fixture.sendRefusal(fixture.takeOnlyRequest(), RefusalReason.THROTTLED);
        fixture.environment.advanceMillis(10_000);
        client.sendCommands("SESSION NEW REQID order-1 SET b 1");
        assertThat(fixture.takeRequests()).as("the sends of the retry").hasSize(1);
    }

    @Test
    void asksOtherGroupsForAShardWhoseGroupAndCoordinatorsAreGone() {
        Stream.of("c0", "c1", "c2", "a0", "a1", "a2").forEach(fixture::disconnectPeer);
        client.sendCommands("SET b 1");
        fixture.environment.advanceMillis(1_500);
        assertThat(fixture.environment.takeMessages(DataRequest.class))
                .as("the requests to other groups")
                .anyMatch(request -> request.address().startsWith("b"));
    }
}
