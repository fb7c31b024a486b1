package io.shardgate.transport;

import static io.shardgate.transport.TestNode.NODE_ID;
import static io.shardgate.transport.TestNode.createRequest;
import static io.shardgate.transport.TestNode.takeElement;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.MessageCodec;
import io.shardgate.core.message.TimingMessage.ConnectionProbe;
import io.shardgate.core.topology.CoordinatorAddresses;
import io.shardgate.transport.Greeting.ServerName;
import io.shardgate.transport.Handshake.Status;
import io.shardgate.transport.security.Secret;
import io.shardgate.transport.security.SecuritySettings;
import java.io.DataInputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@ExtendWith(LeakCheck.class)
class ServerIdentityTest {
    private final List<TestNode> nodes = new ArrayList<>();
    private SecuritySettings security = new SecuritySettings(null, null, new Secret("cluster", "test"), null);

    @AfterEach
    void closeNodes() {
        nodes.forEach(TestNode::close);
    }

    @ParameterizedTest
    @CsvSource({
        "true,  storage-1-0, STORAGE,     7, another node than the expected nodeId=storage-0-0",
        "false, storage-1-0, STORAGE,     7, another node than the expected nodeId=storage-0-0",
        "true,  storage-0-0, TRANSFER,    7, expected service=STORAGE",
        "false, storage-0-0, COORDINATOR, 7, expected service=STORAGE",
        "true,  storage-0-0, STORAGE,     8, expected clusterId=7"
    })
    void deliversNothingToAnotherServer(
            boolean hasSecret, String nodeId, Service service, long clusterId, String expectedReason) throws Exception {
        security = hasSecret ? security : SecuritySettings.NONE;
        TestNode server = createNode(nodeId, service);
        TestNode client = createNode("router-0", Service.STORAGE);
        server.clusterId = clusterId;
        client.clusterId = 7;
        client.sendMessage(server.startEchoServer(), createRequest(1, 1));
        assertThat(client.awaitConnectionFailure()).hasMessageContaining(expectedReason);
        assertThat(server.messages).isEmpty();
    }

    @Test
    void connectsOnlyToTheNodeThatReachedTheSameCoordinator() throws Exception {
        TestNode original = createNode(NODE_ID, Service.STORAGE);
        TestNode copy = createNode(NODE_ID, Service.STORAGE);
        TestNode startingNode = createNode(NODE_ID, Service.STORAGE);
        TestNode router = createNode("router-0", Service.STORAGE);
        connectToNewCoordinator(original);
        connectToNewCoordinator(copy, router);

        for (TestNode otherNode : List.of(original, startingNode)) {
            router.sendMessage(otherNode.startEchoServer(), createRequest(1, 1));
            assertThat(router.awaitConnectionFailure()).hasMessageContaining("no coordinator in common");
            assertThat(otherNode.messages).isEmpty();
        }
        router.sendMessage(copy.startEchoServer(), createRequest(1, 1));
        takeElement(router.messages);
    }

    @Test
    void remembersOneCoordinatorWhileAnotherRestartsRepeatedly() {
        ProcessIdentity identity = new ProcessIdentity(NODE_ID);
        identity.recordCoordinator("c0:1", createName(1));
        for (long incarnation = 100; incarnation <= 200; incarnation++) {
            identity.recordCoordinator("c1:1", createName(incarnation));
        }
        assertThat(List.of(1L, 100L, 199L, 200L))
                .map(incarnation -> identity.compareServer(Service.STORAGE, createName(incarnation)))
                .containsExactly(Status.ACCEPTED, Status.OTHER_COORDINATORS, Status.ACCEPTED, Status.ACCEPTED);
    }

    @Test
    void refusesTheRouterOfACopyWithTheSameCoordinatorAddresses() {
        List<String> addresses = List.of("c0:1", "c1:1", "c2:1");
        ProcessIdentity originalNode = new ProcessIdentity(NODE_ID, CoordinatorDirectory.createInMemory(addresses));
        ProcessIdentity router = new ProcessIdentity("router-0", CoordinatorDirectory.createInMemory(addresses));
        router.recordCoordinator("c0:1", createName(1));
        originalNode.recordCoordinator("c0:1", createName(2));

        assertThat(originalNode.compareServer(
                        Service.STORAGE,
                        router.getExpectedServer(new OutboundPeer.Target(Service.STORAGE, NODE_ID, "s0:1"))))
                .isEqualTo(Status.OTHER_COORDINATORS);

        // A router of the original that has missed the restarts is accepted once it has reached any coordinator.
        router.recordCoordinator("c0:1", createName(2));
        assertThat(originalNode.compareServer(
                        Service.STORAGE,
                        router.getExpectedServer(new OutboundPeer.Target(Service.STORAGE, NODE_ID, "s0:1"))))
                .isEqualTo(Status.ACCEPTED);
    }

    @Test
    void probesTheConnectionOfAnEarlierRelease() throws Exception {
        security = SecuritySettings.NONE;
        TestNode server = createNode(NODE_ID, Service.STORAGE);
        HostPort address = HostPort.parseAddress(server.startEchoServer());
        ServerName expected = new ServerName(Service.STORAGE, NODE_ID, 0, List.of());
        try (Socket socket = new Socket(address.host(), address.port())) {
            socket.setSoTimeout(30_000);
            socket.getOutputStream()
                    .write(Handshake.encodeGreeting(new Greeting(
                            0,
                            false,
                            new byte[32],
                            FormatLevels.MIN_RUNNING,
                            FormatLevels.MAX_SUPPORTED - 1,
                            expected,
                            CoordinatorAddresses.NONE,
                            "")));
            DataInputStream input = new DataInputStream(socket.getInputStream());
            input.skipNBytes(Integer.BYTES + Short.BYTES);
            input.skipNBytes(input.readUnsignedShort());

            server.environment.execute(server.environment::probeOutdatedClients);

            assertThat(MessageCodec.readMessage(Unpooled.wrappedBuffer(input.readNBytes(input.readInt()))))
                    .isEqualTo(new ConnectionProbe());
        }
    }

    @Test
    void namesTheFormatOfAReleasedServer() throws Exception {
        byte[] greeting = ByteBuffer.allocate(40)
                .putInt(Handshake.MAGIC)
                .putShort((short) 1)
                .put((byte) 1)
                .array();
        assertThat(awaitFailure(greeting)).hasMessageContaining("formatVersion=1, expected 2; stop every process");
    }

    @Test
    void refusesAServerWithoutACommonFormatLevel() throws Exception {
        assertThat(awaitFailure(Handshake.encodeGreeting(
                        new Greeting(0, false, new byte[32], 90, 91, createName(1), CoordinatorAddresses.NONE, ""))))
                .hasMessageContaining("format levels 90 to 91");
    }

    @ParameterizedTest
    @CsvSource({"3, the greeting is malformed", "60000, greetingBytes=60008 exceeds"})
    void refusesAMalformedGreeting(int bodyBytes, String expectedReason) throws Exception {
        ByteBuffer greeting = ByteBuffer.allocate(12).putInt(Handshake.MAGIC).putShort(Handshake.VERSION);
        assertThat(awaitFailure(greeting.putShort((short) bodyBytes).putInt(-1).array()))
                .hasMessageContaining(expectedReason);
    }

    private static ServerName createName(long coordinatorIncarnation) {
        return new ServerName(Service.STORAGE, NODE_ID, 0, List.of(coordinatorIncarnation));
    }

    private Throwable awaitFailure(byte[] serverGreeting) throws Exception {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            TestNode client = createNode("router-0", Service.STORAGE);
            client.sendMessage("127.0.0.1:" + listener.getLocalPort(), createRequest(1, 1));
            try (Socket socket = listener.accept()) {
                socket.getOutputStream().write(serverGreeting);
                return client.awaitConnectionFailure();
            }
        }
    }

    private void connectToNewCoordinator(TestNode... clients) throws InterruptedException {
        String address = createNode("coordinator-0", Service.COORDINATOR).startEchoServer();
        for (TestNode client : clients) {
            client.environment.execute(
                    () -> client.environment.getCoordinatorPeer(address).sendMessage(createRequest(1, 1)));
            takeElement(client.messages);
        }
    }

    private TestNode createNode(String nodeId, Service service) {
        nodes.add(new TestNode(TransportSettings.createDefault(security), nodeId, service));
        return nodes.getLast();
    }
}
