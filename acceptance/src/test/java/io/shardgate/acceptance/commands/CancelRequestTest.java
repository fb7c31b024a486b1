package io.shardgate.acceptance.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.client.ClientSettings;
import io.shardgate.client.Command;
import io.shardgate.client.Commands;
import io.shardgate.client.Commands.StoredReply;
import io.shardgate.client.NotAppliedException;
import io.shardgate.client.Session;
import io.shardgate.client.ShardgateClient;
import io.shardgate.protocol.RequestIds;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code CANCELREQUEST} and {@code GETREPLY} on a real cluster. */
@Tag("quick")
class CancelRequestTest {
    private final int port = ClusterFixture.getSharedCluster().getRouterPort(0);
    private final String key = "{" + UUID.randomUUID() + "}:gold";

    @AutoClose
    private final ShardgateClient client = ShardgateClient.connectToCluster(
            new ClientSettings(List.of(ClusterFixture.HOST + ":" + port)).setCallTimeout(ClusterFixture.WAIT_TIMEOUT));

    private final Session session = client.createSession();

    @ParameterizedTest
    @ValueSource(strings = {"", "permanent:", "receipt:"})
    void eitherTheWriteOrItsConcurrentCancellationTakesEffect(String idPrefix) {
        Command<Long> increment = Commands.incrementValue(key, 1);
        long expectedValue = 0;
        for (int round = 0; round < 50; round++) {
            String requestId = idPrefix
                    + new String(
                            RequestIds.generateUuidV7(System.currentTimeMillis(), ThreadLocalRandom.current()),
                            StandardCharsets.US_ASCII);
            Command<Boolean> cancellation = Commands.cancelRequest(key, requestId);
            CompletableFuture<Boolean> earlierCancellation =
                    round % 2 == 0 ? session.submitCommand(cancellation) : null;
            CompletableFuture<Long> write = session.submitCommand(increment.withRequestId(requestId));

            boolean isCancelled =
                    earlierCancellation != null ? earlierCancellation.join() : session.executeCommand(cancellation);

            Optional<StoredReply<Long>> stored = session.executeCommand(Commands.getStoredReply(increment, requestId));
            if (isCancelled) {
                assertThatThrownBy(write::join)
                        .cause()
                        .isInstanceOf(NotAppliedException.class)
                        .hasMessageContaining("cancelled");
                assertThat(stored).isEmpty();
            } else {
                assertThat(write.join()).isEqualTo(++expectedValue);
                assertThat(stored).contains(new StoredReply<>(expectedValue, null));
            }
            assertThat(session.executeCommand(cancellation)).isEqualTo(isCancelled);
        }
        assertThat(session.executeCommand(increment)).isEqualTo(expectedValue + 1);
    }

    @Test
    void storedErrorIsAResult() {
        session.executeCommand(Commands.setField(key, "field", "1"));
        Command<Long> increment = Commands.incrementValue(key, 1).withRequestId("order-1");
        assertThatThrownBy(() -> session.executeCommand(increment)).hasMessageStartingWith("WRONGTYPE");

        assertThat(session.executeCommand(Commands.getStoredReply(increment, "order-1"))
                        .orElseThrow()
                        .errorText())
                .startsWith("WRONGTYPE");
    }

    @Test
    void pipelinedCommandsKeepTheirOrder() throws IOException {
        try (RespConnection connection = new RespConnection(port)) {
            List<String> replies = connection.sendLines(
                    "SET " + key + " 5",
                    "SET " + key + " 10",
                    "CANCELREQUEST " + key + " a",
                    "SESSION NEW CANCELREQUEST " + key + " b",
                    "SESSION NEW REQID a INCR " + key,
                    "SESSION NEW REQID b INCR " + key,
                    "SESSION NEW REQID c INCR " + key,
                    "CANCELREQUEST " + key + " c",
                    "GET " + key);

            assertThat(replies.get(2)).isEqualTo(":1");
            assertThat(replies.subList(4, 6)).allMatch(reply -> reply.startsWith("-REQIDREUSED"));
            assertThat(replies.subList(7, 9)).containsExactly(":0", "$11");
            connection.writeCommands(RespConnection.splitLines("GETREPLY " + key + " c"));
            assertThat(connection.readValue().elements())
                    .map(RespConnection.RespValue::text)
                    .containsExactly(":11");
        }
    }
}
