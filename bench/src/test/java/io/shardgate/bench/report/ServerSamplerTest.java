package io.shardgate.bench.report;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.shardgate.bench.ClusterControl.Role;
import io.shardgate.bench.ClusterControl.ServerProcess;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServerSamplerTest {
    private static final String PASSWORD = "test-password";
    private static final int MAX_ATTEMPT_COUNT = 10;

    @Test
    void readsMetricsThroughTls(@TempDir Path directory) throws Exception {
        SSLContext context = createSslContext(directory.resolve("store.p12"));
        HttpsServer server = HttpsServer.create(
                new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/metrics", exchange -> {
                    try (exchange) {
                        exchange.sendResponseHeaders(200, 0);
                        exchange.getResponseBody()
                                .write("reads{role=\"a\"} 3\nreads{role=\"b\"} 4\n".getBytes(US_ASCII));
                    }
                });
        server.setHttpsConfigurator(new HttpsConfigurator(context));
        server.start();
        try {
            ServerProcess process = new ServerProcess(
                    "node", Role.STORAGE, -1, "127.0.0.1:" + server.getAddress().getPort(), null);
            ServerSampler sampler = new ServerSampler(context);
            double readCount = 0;
            // On a loaded machine, a JVM's first handshake can exceed the sampler's timeout.
            for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && readCount == 0; attempt++) {
                readCount = sampler.takeSample(List.of(process)).getValue(process, "reads");
            }
            assertThat(readCount).isEqualTo(7);
        } finally {
            server.stop(0);
        }
    }

    private static SSLContext createSslContext(Path storeFile) throws Exception {
        ProcessBuilder keytool = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
        keytool.command()
                .addAll(List.of("-genkeypair", "-keyalg", "EC", "-dname", "CN=node", "-ext", "SAN=ip:127.0.0.1"));
        keytool.command().addAll(List.of("-keystore", storeFile.toString(), "-storepass", PASSWORD));
        assertThat(keytool.start().waitFor()).isZero();
        KeyStore store = KeyStore.getInstance(storeFile.toFile(), PASSWORD.toCharArray());
        KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(store, PASSWORD.toCharArray());
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(store);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
        return context;
    }
}
