package io.shardgate.transport;

import static io.shardgate.transport.TestNode.createRequest;
import static io.shardgate.transport.TestNode.takeElement;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class SlowReceiverTest {
    private static final int REQUEST_BYTES = 15 << 20;
    private static final int READ_BUFFER_BYTES = 256 << 10;

    private final AtomicInteger iterationCount = new AtomicInteger();

    @Test
    void readsSeveralBuffersOfALargeRequestInEachIteration() throws InterruptedException {
        try (TestNode server = new TestNode();
                TestNode client = new TestNode()) {
            String address = server.environment.startListener(TestNode.ANY_PORT).toString();
            client.sendMessage(address, createRequest(0, REQUEST_BYTES));
            takeElement(server.messages);
            server.environment.execute(() -> delayEachIteration(server.environment));

            client.sendMessage(address, createRequest(1, REQUEST_BYTES));
            takeElement(server.messages);

            assertThat(iterationCount).hasValueLessThan(REQUEST_BYTES / READ_BUFFER_BYTES);
        }
    }

    private void delayEachIteration(NettyEnvironment environment) {
        iterationCount.incrementAndGet();
        LockSupport.parkNanos(MILLISECONDS.toNanos(100));
        environment.scheduleTask(1, () -> delayEachIteration(environment));
    }
}
