package io.shardgate.router.connection;

import static io.shardgate.core.message.DataMessage.RefusalReason.DISK_BUSY;
import static io.shardgate.router.RouterFixture.formatCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.shardgate.router.RouterFixture;
import io.shardgate.router.dispatch.RouterSettings;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BackpressureTest {
    private final RouterFixture fixture = new RouterFixture();
    private final RecordingClient client = new RecordingClient(fixture.router);

    @Test
    void completesManyDeepPipelinesWithoutARefusal() {
        List<RecordingClient> clients = Stream.generate(() -> new RecordingClient(fixture.router))
                .limit(50)
                .toList();
        // These keys have distinct slots, so no commands share a request.
        String[] commands = IntStream.range(0, 1_000)
                .mapToObj(index -> "SET " + index + " 1")
                .toArray(String[]::new);
        clients.forEach(pipeliningClient -> pipeliningClient.queueCommands(commands));
        while (clients.stream().anyMatch(RecordingClient::hasUnparsedInput)) {
            clients.forEach(RecordingClient::parseQueuedCommands);
            var requests = fixture.takeRequests();
            assertThat(requests.size()).isBetween(1, 4_096);
            requests.forEach(request -> fixture.sendReply(request, "+OK\r\n", 1));
        }
        assertThat(clients).map(RecordingClient::takeOutput).containsOnly("+OK\r\n".repeat(1_000));
    }

    @Test
    void limitsTheLargeWritesInFlightToOnePrimary() {
        String value = "x".repeat(300_000);
        for (int index = 0; index < 400; index++) {
            new RecordingClient(fixture.router).sendCommands("SET b " + value);
        }
        var requests = fixture.takeRequests();
        assertThat(requests).hasSize(16);

        client.sendCommands("SET a " + value, "SET b 1");
        assertThat(fixture.takeRequests())
                .as("another group's write, and a small one")
                .hasSize(2);
        fixture.sendReply(requests.getFirst(), "+OK\r\n", 1);
        assertThat(fixture.takeRequests()).hasSize(1);
    }

    @Test
    void queuesTheCommandsAboveTheRequestLimit() {
        var limited = new RouterFixture(
                new RouterSettings(RouterFixture.COORDINATORS, 1_500, 0, null, false, false, 32, 100, false));
        List<RecordingClient> clients = Stream.generate(() -> new RecordingClient(limited.router))
                .limit(50)
                .toList();
        clients.forEach(writer -> writer.sendCommands("SET b 1"));
        for (int round = 0; round < 5; round++) {
            var requests = limited.takeRequests();
            assertThat(requests).hasSize(10);
            requests.forEach(request -> limited.sendReply(request, "+OK\r\n", 1));
            limited.environment.advanceMillis(500);
        }

        assertThat(clients).map(RecordingClient::takeOutput).containsOnly("+OK\r\n");
    }

    /** The primary completes 200 writes in a second, and each connection may start one. */
    @Test
    void slowsDownMorePipelinesOfLargeWritesThanAPrimaryAnswersInOneTimeout() {
        List<RecordingClient> clients = Stream.generate(() -> new RecordingClient(fixture.router))
                .limit(400)
                .toList();
        for (RecordingClient pipeliningClient : clients) {
            pipeliningClient.queueCommands("SET b " + "x".repeat(100_000), "PING");
        }
        var requests = new ArrayDeque<>(fixture.takeRequests());
        for (int index = 0; index < clients.size(); index++) {
            clients.forEach(RecordingClient::parseQueuedCommands);
            requests.addAll(fixture.takeRequests());
            fixture.environment.advanceMillis(5);
            fixture.sendReply(requests.remove(), "+OK\r\n", 1);
        }
        assertThat(clients.stream().map(RecordingClient::takeOutput).distinct())
                .as("the replies of the pipelines")
                .allMatch(output -> output.startsWith("+OK"));
    }

    @Test
    void answersAllWaitingLargeWritesOfAGroupThatIsDown() {
        List<RecordingClient> clients = Stream.generate(() -> new RecordingClient(fixture.router))
                .limit(400)
                .toList();
        clients.forEach(writer -> writer.sendCommands("SET b " + "x".repeat(100_000), "PING"));

        fixture.reportOutageForMillis(1_500);

        assertThat(clients).map(RecordingClient::takeOutput).allMatch(output -> output.endsWith("+PONG\r\n"));
    }

    @Test
    void retriesAPipelinedWriteThatABusyDiskRefused() {
        client.sendCommands("SET b 1", "SET c 1");
        fixture.sendRefusal(fixture.takeRequests().getFirst(), DISK_BUSY);
        fixture.environment.advanceMillis(5);
        assertThat(client.takeOutput()).isEmpty();
        assertThat(formatCommand(fixture.takeOnlyRequest())).isEqualTo("SET b 1");
    }

    @Test
    void allocatesLittleForAConnectionToManyShards() {
        RouterFixture largeFixture = RouterFixture.createWithShardCount(4_096);
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        int connectionCount = 9_800;
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        for (int i = 0; i < connectionCount; i++) {
            new RecordingClient(largeFixture.router).sendCommands("GET " + i);
            largeFixture.sendReply(largeFixture.takeRequests().getFirst(), "_\r\n", 1);
        }
        assertThat((threads.getCurrentThreadAllocatedBytes() - startBytes) / connectionCount)
                .isLessThan(12 << 10);
    }
}
