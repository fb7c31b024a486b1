package io.shardgate.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.Message;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.StateMachine;
import io.shardgate.transport.metrics.MetricRegistry;
import io.shardgate.transport.security.SecuritySettings;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/** An environment whose state machine records its events. */
final class TestNode implements StateMachine, AutoCloseable {
    static final String NODE_ID = "storage-0-0";
    static final HostPort ANY_PORT = new HostPort("127.0.0.1", 0);

    final BlockingQueue<Message> messages = new LinkedBlockingQueue<>();
    final BlockingQueue<Peer> disconnects = new LinkedBlockingQueue<>();
    final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
    final NettyEnvironment environment;
    volatile long clusterId;
    volatile BiConsumer<Peer, Message> messageHandler = (_, message) -> messages.add(message);

    TestNode() {
        this(SecuritySettings.NONE);
    }

    TestNode(SecuritySettings security) {
        this(TransportSettings.createDefault(security));
    }

    TestNode(TransportSettings settings) {
        this(settings, NODE_ID, Service.STORAGE);
    }

    TestNode(TransportSettings settings, String nodeId, Service service) {
        environment = new NettyEnvironment(
                "test", new ProcessIdentity(nodeId), service, settings, new MetricRegistry(), failures::add);
        environment.startStateMachine(() -> this);
    }

    static DataRequest createRequest(long callId, int payloadBytes) {
        byte[] payload = new byte[payloadBytes];
        Arrays.fill(payload, (byte) callId);
        return new DataRequest(callId, 1, 2, 3, 4, 5, false, null, new byte[][] {payload});
    }

    static <T> T takeElement(BlockingQueue<T> queue) throws InterruptedException {
        T element = queue.poll(30, TimeUnit.SECONDS);
        assertThat(element).as("next event").isNotNull();
        return element;
    }

    /** Listens for both roles, sends every message back, and returns the address. */
    String startEchoServer() {
        messageHandler = (sender, message) -> {
            messages.add(message);
            sender.sendMessage(message);
        };
        return environment
                .startListener(ANY_PORT, Set.of(ConnectionRole.values()))
                .toString();
    }

    void sendMessage(String address, Message message) {
        environment.execute(() -> environment.getPeer(NODE_ID, address).sendMessage(message));
    }

    Throwable awaitConnectionFailure() throws InterruptedException {
        OutboundPeer peer = (OutboundPeer) takeElement(disconnects);
        return environment.callAsync(peer::getLastFailure).join();
    }

    @Override
    public long getClusterId() {
        return clusterId;
    }

    @Override
    public void handleStart() {}

    @Override
    public void handleMessage(Peer sender, Message message) {
        messageHandler.accept(sender, message);
    }

    @Override
    public void handleDisconnect(Peer peer) {
        disconnects.add(peer);
    }

    @Override
    public void close() {
        environment.close();
        assertThat(failures).as("unexpected failures").isEmpty();
    }
}
