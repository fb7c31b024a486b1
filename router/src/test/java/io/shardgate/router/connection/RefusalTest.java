package io.shardgate.router.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.protocol.SessionToken;
import io.shardgate.router.Router;
import io.shardgate.router.RouterFixture;
import io.shardgate.testing.FakeEnvironment;
import java.util.ArrayDeque;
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

    /** Each of the 16 parts has about 62,500 keys, so the second one reaches the limit of 100,000. */
    @Test
    void limitsTheKeysOfOneReadThatAreInFlight() {
        RouterFixture manyShards = RouterFixture.createWithShardCount(16);

        new RecordingClient(manyShards.router)
                .sendCommands(IntStream.range(0, 1_000_000)
                        .mapToObj(Integer::toString)
                        .collect(Collectors.joining(" ", "EXISTS ", "")));

        assertThat(manyShards.takeRequests().size()).isEqualTo(2);
    }

    @Test
    void countsRefusalsWithoutAShardMap() {
        FakeEnvironment environment = new FakeEnvironment(1);
        new RecordingClient(new Router(environment, fixture.router.getSettings())).sendCommands("GET b");
        environment.advanceMillis(15_100);

        assertThat(environment.getCounter("shardgate_router_errors_total", "error", "clusterdown"))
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
    void asksOtherGroupsForAShardWhoseGroupAndCoordinatorsAreGone() {
        Stream.of("c0", "c1", "c2", "a0", "a1", "a2").forEach(fixture::disconnectPeer);
        client.sendCommands("SET b 1");
        fixture.environment.advanceMillis(1_500);
        assertThat(fixture.environment.takeMessages(DataRequest.class))
                .as("the requests to other groups")
                .anyMatch(request -> request.address().startsWith("b"));
    }

    @Test
    void doesNotUnlockBehindASaveThatWasRefusedWithoutAShardMap() {
        FakeEnvironment environment = new FakeEnvironment(1);
        Router startingRouter = new Router(environment, fixture.router.getSettings());
        RecordingClient writer = new RecordingClient(startingRouter);
        writer.queueCommands("SET {b}:save 1", "DEL {b}:lock");
        writer.parseQueuedCommands();
        environment.advanceMillis(15_100);
        startingRouter.handleMessage(environment.getPeer("c0", "c0"), RouterFixture.INITIAL_MAP);
        writer.parseQueuedCommands();

        assertThat(writer.takeOutput()).matches("(-CLUSTERDOWN\r\n){2}");
        assertThat(environment.takeMessages(DataRequest.class)).isEmpty();
    }
}
