package io.shardgate.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.topology.LinkFaults;
import io.shardgate.transport.security.SecuritySettings;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinkFaultTest {
    private static final String ROUTER_ID = "router-0";

    private final TestNode server = new TestNode();
    private final TestNode client = createClient(ROUTER_ID);
    private final TestNode otherClient = createClient("router-1");
    private final String address = server.startEchoServer();

    @BeforeEach
    void openConnection() throws InterruptedException {
        Stream.of(server, client, otherClient)
                .forEach(node -> node.environment.refreshIdentity().enableLinkFaults());
        assertEcho(client, 1);
    }

    @AfterEach
    void closeNodes() {
        Stream.of(server, client, otherClient).forEach(TestNode::close);
    }

    @Test
    void delaysBothDirectionsAndKeepsTheOrder() throws InterruptedException {
        long delayNanos = MILLISECONDS.toNanos(100);
        setFault(delayNanos, false, server, client);
        long startNanos = System.nanoTime();
        for (int callId = 0; callId < 100; callId++) {
            client.sendMessage(address, TestNode.createRequest(callId, 10_000));
        }
        for (int callId = 0; callId < 100; callId++) {
            assertThat(takeCallId(client)).isEqualTo(callId);
            assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(2 * delayNanos);
        }
    }

    @Test
    void clearingADelayDeliversTheDelayedMessages() throws InterruptedException {
        setFault(SECONDS.toNanos(60), false, server, client);
        assertNoEcho();
        setFault(0, false, server, client);
        assertThat(takeCallId(client)).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eitherEndDropsSilentlyUntilTheFaultIsCleared(boolean isServerDropping) throws InterruptedException {
        setFault(0, true, isServerDropping ? server : client);
        assertNoEcho();
        assertEcho(otherClient, 3);

        setFault(0, false, server, client);
        client.awaitConnectionFailure();
        assertEcho(client, 4);
        assertThat(server.messages)
                .map(message -> ((DataRequest) message).callId())
                .containsExactly(1L, 3L, 4L);
    }

    private void assertNoEcho() throws InterruptedException {
        client.sendMessage(address, TestNode.createRequest(2, 10));
        assertThat(client.messages.poll(300, MILLISECONDS)).isNull();
        assertThat(client.disconnects).isEmpty();
    }

    private void assertEcho(TestNode sender, long callId) throws InterruptedException {
        sender.sendMessage(address, TestNode.createRequest(callId, 10));
        assertThat(takeCallId(sender)).isEqualTo(callId);
    }

    private static long takeCallId(TestNode node) throws InterruptedException {
        return ((DataRequest) TestNode.takeElement(node.messages)).callId();
    }

    private static TestNode createClient(String nodeId) {
        return new TestNode(TransportSettings.createDefault(SecuritySettings.NONE), nodeId, Service.STORAGE);
    }

    private static void setFault(long delayNanos, boolean isDropping, TestNode... nodes) {
        LinkFaults faults =
                LinkFaults.NONE.replaceFaults(List.of(ROUTER_ID), List.of(TestNode.NODE_ID), delayNanos, isDropping);
        for (TestNode node : nodes) {
            ProcessIdentity identity = node.environment.refreshIdentity();
            identity.setLinkFaults(faults.selectFaults(identity.getLinkFaultNodeId()));
        }
    }
}
