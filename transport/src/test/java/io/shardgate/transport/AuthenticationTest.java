package io.shardgate.transport;

import static io.shardgate.transport.TestNode.createRequest;
import static io.shardgate.transport.TestNode.takeElement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.message.AdminMessage;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.Message;
import io.shardgate.transport.security.Secret;
import io.shardgate.transport.security.SecuritySettings;
import io.shardgate.transport.security.TlsContext;
import io.shardgate.transport.security.TlsSettings;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(LeakCheck.class)
@Tag("slow")
class AuthenticationTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final AdminMessage ADMIN_REQUEST = new AdminMessage.AdminRequest(7, new AdminCommand.InitCluster(8));

    @TempDir
    Path directory;

    private static SecuritySettings createSecurity(String adminSecret, String clusterSecret, TlsSettings tls) {
        return new SecuritySettings(
                null,
                adminSecret == null ? null : new Secret(adminSecret, "test"),
                clusterSecret == null ? null : new Secret(clusterSecret, "test"),
                tls == null ? null : new TlsContext(tls));
    }

    private static Throwable awaitRefusal(
            SecuritySettings serverSecurity, SecuritySettings clientSecurity, Message message)
            throws InterruptedException {
        try (TestNode server = new TestNode(serverSecurity);
                TestNode client = new TestNode(clientSecurity)) {
            client.sendMessage(server.startEchoServer(), message);
            Throwable failure = client.awaitConnectionFailure();
            assertThat(server.messages).isEmpty();
            return failure;
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"Ed25519", "EC -groupname secp521r1"})
    void processWithAP256KeyConnectsToOneWithAnotherKeyType(String keyAlgorithm) throws Exception {
        TlsSettings serverTls = TestCertificates.createSettings(directory, "127.0.0.1", keyAlgorithm);
        TlsSettings clientTls = TestCertificates.createSettings(directory, "127.0.0.1", "EC -groupname secp256r1");
        try (TestNode server = new TestNode(createSecurity(null, "cluster", serverTls));
                TestNode client = new TestNode(createSecurity(
                        null,
                        "cluster",
                        new TlsSettings(clientTls.certificateFile(), clientTls.keyFile(), serverTls.caFile())))) {
            client.sendMessage(server.startEchoServer(), createRequest(1, 1));
            assertThat(client.messages.poll(5, TimeUnit.SECONDS))
                    .as("connection to the server with keyAlgorithm=%s", keyAlgorithm)
                    .isNotNull();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"EC", "Ed25519"})
    void eitherRootOfACrossSignedIntermediateCertificateSuffices(String keyAlgorithm) throws Exception {
        for (TlsSettings tls : TestCertificates.createCrossSignedSettings(directory, "127.0.0.1", keyAlgorithm)) {
            try (TestNode server = new TestNode(createSecurity("admin", "cluster", tls));
                    TestNode client = new TestNode(createSecurity(null, "cluster", tls));
                    AdminClient admin =
                            new AdminClient(createSecurity("admin", null, new TlsSettings(null, null, tls.caFile())))) {
                String address = server.startEchoServer();
                assertThat(admin.sendRequest(address, ADMIN_REQUEST, TIMEOUT)).isEqualTo(ADMIN_REQUEST);
                client.sendMessage(address, createRequest(1, 1));
                assertThat(takeElement(client.messages)).isInstanceOf(DataRequest.class);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"EC", "RSA", "Ed25519", "EC -groupname secp521r1"})
    void acceptsBothRolesWithSecretsOverTls(String keyAlgorithm) throws Exception {
        TlsSettings tls = TestCertificates.createSettings(directory, "127.0.0.1", keyAlgorithm);
        try (TestNode server = new TestNode(createSecurity("admin", "cluster", tls));
                TestNode client = new TestNode(createSecurity(null, "cluster", tls));
                AdminClient admin =
                        new AdminClient(createSecurity("admin", null, new TlsSettings(null, null, tls.caFile())))) {
            String address = server.startEchoServer();
            DataRequest request = createRequest(1, 5 << 20);
            client.sendMessage(address, request);
            assertThat(((DataRequest) takeElement(client.messages)).arguments()[0])
                    .isEqualTo(request.arguments()[0]);
            assertThat(admin.sendRequest(address, ADMIN_REQUEST, TIMEOUT)).isEqualTo(ADMIN_REQUEST);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "admin, cluster, other, cluster secret differs",
        "admin, cluster, admin, cluster secret differs",
        "admin, cluster,      , requires the cluster secret",
        "     ,        , other, has no cluster secret",
        "admin,        ,      , has no cluster secret"
    })
    void refusesProcess(String serverAdminSecret, String serverSecret, String clientSecret, String expectedReason)
            throws Exception {
        assertThat(awaitRefusal(
                        createSecurity(serverAdminSecret, serverSecret, null),
                        createSecurity(null, clientSecret, null),
                        createRequest(1, 1)))
                .isInstanceOf(HandshakeException.class)
                .hasMessageContaining(expectedReason);
    }

    @ParameterizedTest
    @CsvSource({
        "admin, cluster, administrator secret differs",
        "admin,        , requires the administrator secret",
        "     ,        , has no administrator secret"
    })
    void refusesAdministrator(String serverSecret, String clientSecret, String expectedReason) {
        try (TestNode server = new TestNode(createSecurity(serverSecret, "cluster", null));
                AdminClient admin = new AdminClient(createSecurity(clientSecret, null, null))) {
            assertThatThrownBy(() -> admin.sendRequest(server.startEchoServer(), ADMIN_REQUEST, TIMEOUT))
                    .isInstanceOf(HandshakeException.class)
                    .hasMessageContaining(expectedReason);
            assertThat(server.messages).isEmpty();
        }
    }

    @Test
    void refusesAdministratorOnPortForProcesses() {
        try (TestNode server = new TestNode();
                AdminClient admin = new AdminClient(SecuritySettings.NONE)) {
            String address = server.environment.startListener(TestNode.ANY_PORT).toString();
            assertThatThrownBy(() -> admin.sendRequest(address, ADMIN_REQUEST, TIMEOUT))
                    .hasMessageContaining("role=ADMINISTRATOR");
        }
    }

    @Test
    void refusesMessageOfOtherRole() throws Exception {
        SecuritySettings security = createSecurity("admin", "cluster", null);
        awaitRefusal(security, security, ADMIN_REQUEST);
        try (TestNode server = new TestNode(security);
                TestNode client = new TestNode(security)) {
            String address = server.startEchoServer();
            client.environment.execute(() -> client.environment
                    .getOutboundPeer(OutboundPeer.Target.createForCoordinator(address), ConnectionRole.ADMINISTRATOR)
                    .sendMessage(createRequest(1, 1)));
            takeElement(client.disconnects);
            assertThat(server.messages).isEmpty();
        }
    }

    @Test
    void sendsNothingToServerThatEchoesHandshake() throws Exception {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                TestNode client = new TestNode(createSecurity(null, "cluster", null))) {
            client.sendMessage("127.0.0.1:" + listener.getLocalPort(), createRequest(1, 1));
            try (Socket socket = listener.accept()) {
                assertThat(socket.getInputStream().transferTo(socket.getOutputStream()))
                        .as("greeting and proof")
                        .isEqualTo(ConnectionTest.encodeGreeting(TestNode.NODE_ID, true).length + 33);
            }
            assertThat(client.awaitConnectionFailure()).hasMessageContaining("cluster secret differs");
        }
    }

    @Test
    void refusesUntrustedCertificateOtherHostAndPlainText() throws Exception {
        SecuritySettings loopback = createSecurity(null, null, TestCertificates.createSettings(directory, "127.0.0.1"));
        SecuritySettings otherHost =
                createSecurity(null, null, TestCertificates.createSettings(directory, "127.0.0.2"));
        Message message = createRequest(1, 1);
        assertThat(awaitRefusal(loopback, otherHost, message)).isInstanceOf(SSLHandshakeException.class);
        assertThat(awaitRefusal(otherHost, otherHost, message)).hasMessageContaining("127.0.0.1");
        assertThat(awaitRefusal(loopback, SecuritySettings.NONE, message)).hasMessageContaining("TLS");
        assertThat(awaitRefusal(SecuritySettings.NONE, loopback, message)).hasMessageContaining("TLS");
    }

    @Test
    void adminClientClosesConnectionAfterTimeout() throws Exception {
        try (TestNode server = new TestNode();
                AdminClient admin = new AdminClient(SecuritySettings.NONE)) {
            String address = server.startEchoServer();
            admin.sendRequest(address, ADMIN_REQUEST, TIMEOUT);
            server.messageHandler = (_, _) -> {};
            assertThatThrownBy(() -> admin.sendRequest(address, ADMIN_REQUEST, Duration.ofMillis(50)))
                    .isInstanceOf(SocketTimeoutException.class);
            takeElement(server.disconnects);
        }
    }
}
