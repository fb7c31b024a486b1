package io.shardgate.transport;

import static io.shardgate.transport.TestNode.createRequest;
import static io.shardgate.transport.TestNode.takeElement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.transport.metrics.MetricRegistry;
import io.shardgate.transport.security.SecuritySettings;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(LeakCheck.class)
class NettyEnvironmentTest {
    private final TestNode node = new TestNode();
    private final NettyEnvironment environment = node.environment;
    private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();

    @AfterEach
    void closeNode() {
        node.close();
    }

    @Test
    void runsDeferredTasksAfterReadyEventsAndBeforeFlush() throws Exception {
        try (TestNode server = new TestNode()) {
            String address = server.startEchoServer();
            node.sendMessage(address, createRequest(0, 1));
            takeElement(node.messages);
            server.messages.clear();
            environment.execute(() -> {
                environment.getPeer(TestNode.NODE_ID, address).sendMessage(createRequest(1, 1));
                environment.deferTask(() -> environment.deferTask(() -> {
                    await().during(Duration.ofMillis(100)).until(server.messages::isEmpty);
                    events.add("deferred");
                }));
                environment.execute(() -> events.add("ready"));
            });
            takeElement(node.messages);
            assertThat(events).containsExactly("ready", "deferred");
        }
    }

    @Test
    void runsTimersWhileTaskDefersItself() throws Exception {
        long startNanos = System.nanoTime();
        environment.execute(() -> {
            environment.scheduleTask(5_000_000, () -> events.add(System.nanoTime() - startNanos));
            deferIndefinitely();
        });
        assertThat((Long) takeElement(events)).isGreaterThanOrEqualTo(5_000_000);
    }

    private void deferIndefinitely() {
        environment.deferTask(this::deferIndefinitely);
    }

    @Test
    void reportsUtilization() {
        environment.execute(this::sleepRepeatedly);
        await().until(() -> environment.getUtilization() > 0.5);
        events.add("stop");
        await().until(() -> environment.callAsync(environment::getUtilization).join() < 0.5);
    }

    private void sleepRepeatedly() {
        await().pollDelay(Duration.ofMillis(20)).until(() -> true);
        if (events.isEmpty()) {
            environment.scheduleTask(1000, this::sleepRepeatedly);
        }
    }

    @Test
    void keepsOrderOfSerialLane() throws Exception {
        environment.execute(() -> {
            for (int i = 0; i < 1000; i++) {
                int index = i;
                environment.runBlocking(WorkerLane.LOG, () -> index, events::add);
            }
        });
        for (int i = 0; i < 1000; i++) {
            assertThat(takeElement(events)).isEqualTo(i);
        }
    }

    @Test
    void runsReadsConcurrently() throws Exception {
        CyclicBarrier barrier = new CyclicBarrier(2);
        environment.execute(() -> {
            environment.runBlocking(WorkerLane.READ, () -> barrier.await(30, TimeUnit.SECONDS), events::add);
            environment.runBlocking(WorkerLane.READ, () -> barrier.await(30, TimeUnit.SECONDS), events::add);
        });
        assertThat(new Object[] {takeElement(events), takeElement(events)}).containsExactlyInAnyOrder(0, 1);
    }

    @Test
    void runsNothingAfterFailedBlockingTask() throws Exception {
        IOException failure = new IOException("fsync failed");
        environment.execute(() -> {
            environment.runBlocking(
                    WorkerLane.LOG,
                    () -> {
                        throw failure;
                    },
                    events::add);
            environment.runBlocking(WorkerLane.LOG, () -> events.add("next task"), events::add);
        });
        assertThat(takeElement(node.failures)).isSameAs(failure);
        environment.execute(() -> events.add("later event"));
        environment.close();
        assertThat(events).isEmpty();
    }

    @Test
    void dropsBufferedRepliesAndDisconnectsAfterException() throws Exception {
        try (TestNode client = new TestNode()) {
            String address = environment.startListener(TestNode.ANY_PORT).toString();
            node.messageHandler = (sender, message) -> {
                events.add(message);
                sender.sendMessage(message);
                throw new IllegalStateException("broken invariant");
            };
            client.sendMessage(address, createRequest(1, 1));
            client.sendMessage(address, createRequest(2, 1));
            assertThat(takeElement(node.failures)).hasMessage("broken invariant");
            takeElement(client.disconnects);
            assertThat(client.messages).isEmpty();
            assertThat(events).hasSize(1);
            assertThat(node.disconnects).isEmpty();
        }
    }

    @Test
    void closeWaitsForRunningBlockingTask() throws Exception {
        CountDownLatch hasStarted = new CountDownLatch(1);
        environment.execute(() -> environment.runBlocking(
                WorkerLane.APPLY,
                () -> {
                    hasStarted.countDown();
                    Thread.sleep(200);
                    return events.add("task");
                },
                _ -> events.add("callback")));
        hasStarted.await();
        environment.close();
        assertThat(events).first().isEqualTo("task");
    }

    @Test
    void throwsAndReportsFailureOfStart() {
        RuntimeException failure = new IllegalStateException("cannot open");
        try (NettyEnvironment failing = new NettyEnvironment(
                "failing",
                new ProcessIdentity(TestNode.NODE_ID),
                Service.STORAGE,
                TransportSettings.createDefault(SecuritySettings.NONE),
                new MetricRegistry(),
                events::add)) {
            assertThatThrownBy(() -> failing.startStateMachine(() -> {
                        throw failure;
                    }))
                    .isSameAs(failure);
            assertThat(events).containsExactly(failure);
        }
    }

    @Test
    void namesAddressThatIsInUse() {
        HostPort address = environment.startListener(TestNode.ANY_PORT);
        assertThatThrownBy(() -> environment.startListener(address)).hasMessageContaining("address=" + address);
    }
}
