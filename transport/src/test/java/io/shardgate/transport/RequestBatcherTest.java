package io.shardgate.transport;

import static io.shardgate.transport.TestNode.createRequest;
import static io.shardgate.transport.TestNode.takeElement;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.transport.security.SecuritySettings;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(120)
class RequestBatcherTest {
    /** The most in one iteration that {@link BatchingPolicy} holds. */
    private static final int REQUESTS_PER_ROUND = 8;

    @ParameterizedTest
    @EnumSource
    void deliversHeldRequestsInOrderAlthoughNoFurtherRequestFollows(IoBackend ioBackend) throws Exception {
        TransportSettings settings = new TransportSettings(
                SecuritySettings.NONE, ioBackend, TransportSettings.DEFAULT_SEND_BUFFER_LIMIT_BYTES);
        try (TestNode server = new TestNode();
                TestNode client = new TestNode(settings)) {
            String address = server.environment.startListener(TestNode.ANY_PORT).toString();
            client.environment.setBatchInterval(Duration.ofMillis(5));
            CompletableFuture<Long> totalCount = new CompletableFuture<>();
            client.environment.execute(() -> sendRounds(client.environment, address, 0, 10, totalCount));
            long sentCount = totalCount.get();
            for (long callId = 0; callId < sentCount; callId++) {
                assertThat(((DataRequest) takeElement(server.messages)).callId())
                        .isEqualTo(callId);
            }
        }
    }

    /** Runs on the event loop, because the rounds of another thread could fall into one iteration, which turns batching off. */
    private static void sendRounds(
            NettyEnvironment environment,
            String address,
            long firstCallId,
            int heldRoundCount,
            CompletableFuture<Long> totalCount) {
        int remainingCount = heldRoundCount - (environment.getBatchingEventLoop().getRequestBatcher().isBatching() ? 1 : 0);
        long nextCallId = firstCallId + REQUESTS_PER_ROUND;
        for (long callId = firstCallId; callId < nextCallId; callId++) {
            environment.getPeer(TestNode.NODE_ID, address).sendMessage(createRequest(callId, 1));
        }
        if (remainingCount == 0) {
            totalCount.complete(nextCallId);
        } else {
            environment.scheduleTask(
                    Duration.ofMillis(2).toNanos(),
                    () -> sendRounds(environment, address, nextCallId, remainingCount, totalCount));
        }
    }
}
