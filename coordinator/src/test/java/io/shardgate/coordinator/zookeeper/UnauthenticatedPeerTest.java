package io.shardgate.coordinator.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.shardgate.transport.Ports;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLSocket;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.common.QuorumX509Util;
import org.apache.zookeeper.server.quorum.auth.QuorumAuth;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class UnauthenticatedPeerTest extends EnsembleTestBase {
    private static final String SECRET = "the cluster secret";
    private static final int CLIENT_PORT_OFFSET = 2;
    private static final int QUORUM_PORT_OFFSET = 3;
    private static final int FOLLOWER_INFO_TYPE = 11;

    private final List<Thread> idlePeers = new ArrayList<>();

    @AfterEach
    void stopIdlePeers() {
        idlePeers.forEach(Thread::interrupt);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5})
    void idleConnectionsDoNotKeepARestartedMemberOut(int portOffset) throws Exception {
        List<TestCandidate> members = startEnsemble(SECRET, null);
        writeEntries(3, Map.of("a", "1"));
        TestCandidate follower =
                members.stream().filter(member -> !isLeader(member)).findFirst().orElseThrow();
        stopCandidate(follower);
        for (TestCandidate member : running) {
            for (int i = 0; i < 100; i++) {
                idlePeers.add(
                        Thread.startVirtualThread(() -> holdConnections(member.settings.listenPort() + portOffset)));
            }
        }

        startCandidate(follower.settings);

        awaitElected(3);
    }

    @Test
    void leaderClosesAFollowerThatSkipsTheAuthentication() throws Exception {
        startEnsemble(SECRET, null);
        awaitElected(3);
        int port = running.stream()
                .filter(UnauthenticatedPeerTest::isLeader)
                .findFirst()
                .orElseThrow()
                .settings
                .listenPort();
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port + QUORUM_PORT_OFFSET)) {
            socket.getOutputStream()
                    .write(ByteBuffer.allocate(40)
                            .putInt(FOLLOWER_INFO_TYPE)
                            .putLong(0)
                            .putInt(20)
                            .putLong(9)
                            .putInt(0x10000)
                            .putLong(0)
                            .putInt(-1)
                            .array());
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void refusesALongTokenBeforeItIsAllocated() {
        byte[] header = ByteBuffer.allocate(16)
                .putLong(QuorumAuth.QUORUM_AUTH_MAGIC_NUMBER)
                .putInt(0)
                .putInt(1 << 20)
                .array();
        assertThatThrownBy(() -> new SaslPacketInput(new DataInputStream(new ByteArrayInputStream(header))).read())
                .hasMessageContaining("tokenBytes=1048576");
    }

    @Test
    void refusesDigestCredentials() throws IOException {
        startMember(0, 1, SECRET, null);
        awaitElected(1);
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), basePort + CLIENT_PORT_OFFSET)) {
            openSession(socket);
            ByteBuffer reply = exchangeFrame(
                    socket,
                    ByteBuffer.allocate(29)
                            .putInt(-4)
                            .putInt(100)
                            .putInt(0)
                            .putInt(6)
                            .put("digest".getBytes(UTF_8))
                            .putInt(3)
                            .put("a:b".getBytes(UTF_8)));
            assertThat(reply.getInt(12)).isEqualTo(KeeperException.Code.AUTHFAILED.intValue());
        }
    }

    @Test
    void clientPortIsNotBoundToTheWildcardAddress() {
        String address = HOST + ":" + basePort;
        startCandidate(
                new ZooKeeperSettings(directory, "0.0.0.0", basePort, address, List.of(address), null, SECRET, null));
        awaitElected(1);
        assertThatThrownBy(() -> new Socket(InetAddress.ofLiteral("127.0.0.2"), basePort + CLIENT_PORT_OFFSET).close())
                .isInstanceOf(ConnectException.class);
    }

    @Test
    void idleLocalConnectionsDoNotBlockTheClientPort() throws IOException {
        startMember(0, 1, SECRET, null);
        awaitElected(1);
        List<Socket> sockets = new ArrayList<>();
        try {
            assertThat(catchThrowable(() -> {
                        for (int i = 0; i < 200; i++) {
                            sockets.add(new Socket(InetAddress.getLoopbackAddress(), basePort + CLIENT_PORT_OFFSET));
                            Thread.sleep(5);
                        }
                        openSession(sockets.getLast());
                    }))
                    .as("failure of a session beside idle local connections")
                    .isNull();
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    @Test
    void clientPortLimitsUnfinishedTlsHandshakes() throws Exception {
        startMember(0, 1, SECRET, createTlsKeys());
        awaitElected(1);
        List<Socket> sockets = new ArrayList<>();
        try {
            for (int i = 0; i < 12; i++) {
                sockets.add(new Socket(InetAddress.getLoopbackAddress(), basePort + CLIENT_PORT_OFFSET));
            }
            sockets.getFirst().setSoTimeout(3_000);
            assertThat(catchThrowable(() -> sockets.getFirst().getInputStream().readAllBytes()))
                    .as("failure to read the end of the oldest connection")
                    .isNull();
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    @Test
    void clientPortDoesNotLoadTheKeyStoreForAConnection() throws Exception {
        ZooKeeperSettings settings = startMember(0, 1, SECRET, createTlsKeys()).settings;
        awaitElected(1);
        try (QuorumX509Util tlsFactory = new QuorumX509Util();
                SSLSocket socket = tlsFactory.createSSLSocket()) {
            Files.delete(ZooKeeperSecurity.getKeyStorePath(settings));

            socket.connect(new InetSocketAddress(InetAddress.ofLiteral(HOST), basePort + CLIENT_PORT_OFFSET));

            assertThat(socket.getSession().getPeerCertificates()).hasSize(1);
        }
    }

    private static void openSession(Socket socket) throws IOException {
        exchangeFrame(socket, ByteBuffer.allocate(45).putInt(12, 4_000).putInt(24, 16));
    }

    private static boolean isLeader(TestCandidate member) {
        return Ports.isListening(member.settings.listenPort() + QUORUM_PORT_OFFSET);
    }

    private static ByteBuffer exchangeFrame(Socket socket, ByteBuffer request) throws IOException {
        socket.getOutputStream()
                .write(ByteBuffer.allocate(4 + request.capacity())
                        .putInt(request.capacity())
                        .put(request.clear())
                        .array());
        DataInputStream input = new DataInputStream(socket.getInputStream());
        return ByteBuffer.wrap(input.readNBytes(input.readInt()));
    }

    private static void holdConnections(int port) {
        while (!Thread.currentThread().isInterrupted()) {
            try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
                socket.getInputStream().readAllBytes();
            } catch (IOException _) {
                // Only the leader listens on the quorum port.
            }
            LockSupport.parkNanos(50_000_000);
        }
    }
}
