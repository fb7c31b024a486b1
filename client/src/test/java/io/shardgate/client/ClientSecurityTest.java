package io.shardgate.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ClientSecurityTest {
    private static final String STORE_PASSWORD = "test-store";

    @TempDir
    Path directory;

    @Test
    void authenticatesOverTls() throws Exception {
        SSLContext context = createSslContext("ip:127.0.0.1");
        try (FakeRouter router = new FakeRouter(context.getServerSocketFactory(), call -> call.sendReply(1, ":4"))) {
            router.password = "correct";
            ClientSettings settings = new ClientSettings(List.of(router.getAddress())).setSslContext(context);
            assertThatThrownBy(() -> ShardgateClient.connectToCluster(settings)).hasMessageStartingWith("NOAUTH");
            assertThatThrownBy(() -> ShardgateClient.connectToCluster(settings.setPassword("incorrect")))
                    .hasMessageStartingWith("WRONGPASS")
                    .hasMessageNotContaining("incorrect");
            try (ShardgateClient client = ShardgateClient.connectToCluster(settings.setPassword("correct"))) {
                assertThat(client.createSession().executeCommand(Commands.countFields("k")))
                        .isEqualTo(4);
            }
        }
    }

    @Test
    void usesTheOnlyRouterThatAcceptsItsPassword() throws Exception {
        try (FakeRouter oldRouter = new FakeRouter(call -> {});
                FakeRouter newRouter = new FakeRouter(call -> call.sendReply(1, ":4"))) {
            oldRouter.password = "old";
            newRouter.password = "new";
            ClientSettings settings = new ClientSettings(List.of(oldRouter.getAddress(), newRouter.getAddress()));
            // A client tries its routers in a random order.
            for (int attempt = 0; attempt < 10; attempt++) {
                try (ShardgateClient client = ShardgateClient.connectToCluster(settings.setPassword("new"))) {
                    assertThat(client.createSession().executeCommand(Commands.countFields("k")))
                            .isEqualTo(4);
                }
            }
            assertThatThrownBy(() -> ShardgateClient.connectToCluster(settings.setPassword("neither")))
                    .hasMessageStartingWith("WRONGPASS");
        }
    }

    @Test
    void refusesACertificateOfAnotherHost() throws Exception {
        SSLContext context = createSslContext("dns:router.invalid");
        try (FakeRouter router = new FakeRouter(context.getServerSocketFactory(), call -> {})) {
            ClientSettings settings = new ClientSettings(List.of(router.getAddress()))
                    .setSslContext(context)
                    .setCallTimeout(Duration.ofSeconds(4));
            assertThatThrownBy(() -> ShardgateClient.connectToCluster(settings))
                    .isInstanceOf(NotAppliedException.class)
                    .hasMessageContaining("SSLHandshakeException");
        }
    }

    /** Returns a context that presents and trusts one new self-signed certificate. */
    private SSLContext createSslContext(String subjectAlternativeName) throws Exception {
        Path file = directory.resolve("router.p12");
        ProcessBuilder keytool = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
        keytool.command().addAll(List.of("-genkeypair", "-keyalg", "EC", "-dname", "CN=router"));
        keytool.command().addAll(List.of("-ext", "SAN=" + subjectAlternativeName));
        keytool.command().addAll(List.of("-keystore", file.toString(), "-storepass", STORE_PASSWORD));
        assertThat(keytool.start().waitFor()).isZero();
        KeyStore store = KeyStore.getInstance(file.toFile(), STORE_PASSWORD.toCharArray());
        KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(store, STORE_PASSWORD.toCharArray());
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(store);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
        return context;
    }
}
