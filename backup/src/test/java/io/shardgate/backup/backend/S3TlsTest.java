package io.shardgate.backup.backend;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.shardgate.backup.store.ObjectStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class S3TlsTest {
    private static final String PASSWORD = "password";

    /** It exceeds the socket buffers. */
    private static final int OBJECT_BYTES = 32 << 20;

    @TempDir
    private Path directory;

    @Test
    void uploadThatTheServerStopsReadingEndsAtTheTimeout() throws Exception {
        SSLContext tls = createTlsContext();
        HttpsServer server = HttpsServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        server.setHttpsConfigurator(new HttpsConfigurator(tls));
        server.createContext("/", _ -> {});
        server.start();
        try {
            Path credentials = Files.writeString(
                    directory.resolve("keys"), "[default]\naws_access_key_id = test\naws_secret_access_key = test\n");
            URI endpoint = URI.create("https://127.0.0.1:" + server.getAddress().getPort());
            ObjectStore store = new S3Store(
                    new S3Location(endpoint, "us-east-1", "saves", "", credentials),
                    tls.getSocketFactory(),
                    Duration.ofSeconds(3));
            FutureTask<Boolean> upload = new FutureTask<>(() -> {
                store.putObject("d/a", new byte[OBJECT_BYTES]);
                return true;
            });
            Thread.ofPlatform().daemon().start(upload);
            assertThat(upload)
                    .failsWithin(Duration.ofSeconds(30))
                    .withThrowableOfType(ExecutionException.class)
                    .havingCause()
                    .isInstanceOf(IOException.class)
                    .withMessageContaining("timeout");
        } finally {
            server.stop(0);
        }
    }

    /** Returns a context that has and trusts one self-signed certificate. */
    private SSLContext createTlsContext() throws Exception {
        Path path = directory.resolve("keys.p12");
        Process keytool = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "keytool")
                                .toString(),
                        "-genkeypair",
                        "-keyalg",
                        "EC",
                        "-dname",
                        "CN=test",
                        "-ext",
                        "SAN=ip:127.0.0.1",
                        "-keystore",
                        path.toString(),
                        "-storepass",
                        PASSWORD)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        assertThat(keytool.waitFor()).isZero();
        KeyStore keys = KeyStore.getInstance(path.toFile(), PASSWORD.toCharArray());
        KeyManagerFactory keyManagers = KeyManagerFactory.getInstance("PKIX");
        keyManagers.init(keys, PASSWORD.toCharArray());
        TrustManagerFactory trustManagers = TrustManagerFactory.getInstance("PKIX");
        trustManagers.init(keys);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
        return context;
    }
}
