package io.shardgate.transport;

import static io.shardgate.transport.TestNode.createRequest;
import static io.shardgate.transport.TestNode.takeElement;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.transport.security.SecuritySettings;
import java.time.Duration;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(120)
class RequestBatcherTest {
    @ParameterizedTest
    @EnumSource
    void deliversHeldRequestsInOrderAlthoughNoFurtherRequestFollows(IoBackend ioBackend) throws Exception {
        TransportSettings settings = new TransportSettings(
                SecuritySettings.NONE, ioBackend, TransportSettings.DEFAULT_SEND_BUFFER_LIMIT_BYTES);
        try (TestNode server = new TestNode();
                TestNode client = new TestNode(settings)) {
            String address = server.environment.startListener(TestNode.ANY_PORT).toString();
            client.environment.setBatchInterval(Duration.ofMillis(5));
            long sentCount = 0;
            for (int heldRoundCount = 0; heldRoundCount < 10; ) {
                long batchNumber = client.environment
                        .callAsync(client.environment::getRequestBatchNumber)
                        .join();
                heldRoundCount += batchNumber == 0 ? 0 : 1;
                for (int index = 0; index < 10; index++) {
                    client.sendMessage(address, createRequest(sentCount++, 1));
                }
                Thread.sleep(2);
            }
            for (long callId = 0; callId < sentCount; callId++) {
                assertThat(((DataRequest) takeElement(server.messages)).callId())
                        .isEqualTo(callId);
            }
        }
    }
}
