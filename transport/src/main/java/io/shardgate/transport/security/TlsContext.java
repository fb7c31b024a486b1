package io.shardgate.transport.security;

import static java.util.Objects.requireNonNullElse;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPublicKey;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** The loaded TLS keys. A connecting side verifies the certificate chain and the host name. Thread-safe. */
public final class TlsContext {
    /** PKCS12 refuses a chain with alternative issuers, such as cross-signed ones. */
    private static final String KEY_STORE_TYPE = "JKS";

    private final TlsSettings settings;
    private final SslContext clientContext;
    private final SslContext jdkClientContext;
    private final @Nullable SslContext serverContext;
    private final @Nullable CertificatePath certificatePath;

    public TlsContext(TlsSettings settings) {
        this.settings = settings;
        jdkClientContext = buildClientContext(SslProvider.JDK);
        if (settings.certificateFile() == null || settings.keyFile() == null) {
            clientContext = jdkClientContext;
            serverContext = null;
            certificatePath = null;
        } else {
            List<X509Certificate> chain = PemFiles.readChain(settings.certificateFile());
            certificatePath = new CertificatePath(
                    chain,
                    settings.caFile() == null
                            ? listDefaultTrustAnchors()
                            : PemFiles.readCertificates(settings.caFile()));
            Instant now = Instant.now();
            certificatePath.findValidityProblem(now).ifPresent(problem -> {
                throw new IllegalArgumentException(
                        "TLS file " + settings.certificateFile() + ": " + problem + "; this host's time is " + now);
            });
            SslProvider provider = selectProvider(chain.getFirst().getPublicKey());
            clientContext = buildClientContext(provider);
            PrivateKey key = PemFiles.readKey(settings.keyFile(), chain.getFirst());
            serverContext = buildContext(createServerBuilder(key, chain, provider), provider);
        }
    }

    private SslContextBuilder createServerBuilder(PrivateKey key, List<X509Certificate> chain, SslProvider provider) {
        if (provider == SslProvider.OPENSSL) {
            return SslContextBuilder.forServer(key, chain).keyStoreType(KEY_STORE_TYPE);
        }
        // Netty ignores keyStoreType for the JDK's provider.
        try {
            char[] password = {};
            KeyStore store = KeyStore.getInstance(KEY_STORE_TYPE);
            store.load(null, null);
            store.setKeyEntry("key", key, password, chain.toArray(X509Certificate[]::new));
            KeyManagerFactory factory = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            factory.init(store, password);
            return SslContextBuilder.forServer(factory);
        } catch (GeneralSecurityException | IOException e) {
            throw new IllegalArgumentException("cannot use " + settings + ": " + e, e);
        }
    }

    /**
     * Prefers BoringSSL. The JDK's TLS is slow until the JIT compiler has reached it, so that a new process under load
     * misses its request timeouts; but only the JDK's accepts other kinds of key.
     */
    private static SslProvider selectProvider(PublicKey key) {
        boolean isSupportedKey = key.getAlgorithm().equals("RSA")
                || (key instanceof ECPublicKey curveKey
                        && curveKey.getParams().getCurve().getField().getFieldSize() <= 384);
        return isSupportedKey && OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK;
    }

    private static List<X509Certificate> listDefaultTrustAnchors() {
        try {
            TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init((KeyStore) null);
            return List.of(((X509TrustManager) factory.getTrustManagers()[0]).getAcceptedIssuers());
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException("cannot read the JDK's trust store: " + e, e);
        }
    }

    private SslContext buildClientContext(SslProvider provider) {
        SslContextBuilder builder = SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
        if (settings.caFile() != null) {
            builder.trustManager(PemFiles.readCertificates(settings.caFile()));
        }
        return buildContext(builder, provider);
    }

    private SslContext buildContext(SslContextBuilder builder, SslProvider provider) {
        try {
            return builder.sslProvider(provider).protocols("TLSv1.3", "TLSv1.2").build();
        } catch (SSLException e) {
            throw new IllegalArgumentException(
                    "cannot use " + settings + ": " + requireNonNullElse(e.getCause(), e), e);
        }
    }

    public TlsSettings getSettings() {
        return settings;
    }

    /** Returns null if the settings have no certificate. */
    public @Nullable CertificatePath findCertificatePath() {
        return certificatePath;
    }

    /** Returns the context for accepted connections, or throws if the settings have no certificate. */
    public SslContext getServerContext() {
        if (serverContext == null) {
            throw new IllegalArgumentException("listening with TLS needs a certificate file and a key file");
        }
        return serverContext;
    }

    /** Returns the trust settings for JDK clients, such as {@code java.net.http.HttpClient}. */
    public SSLContext getJdkClientContext() {
        return ((JdkSslContext) jdkClientContext).context();
    }

    /** Throws if a peer that trusts the certificate would refuse it for {@code host}. A handshake in memory applies the peer's rules. */
    public void checkHostName(String host) {
        Path file = settings.certificateFile();
        if (file == null) {
            return;
        }
        X509Certificate certificate = PemFiles.readChain(file).getFirst();
        SslContext context = buildContext(
                SslContextBuilder.forClient()
                        .endpointIdentificationAlgorithm("HTTPS")
                        .trustManager(certificate),
                selectProvider(certificate.getPublicKey()));
        EmbeddedChannel server = new EmbeddedChannel();
        EmbeddedChannel client = new EmbeddedChannel();
        try {
            addHandlerWithoutTimeout(server, getServerContext().newHandler(server.alloc()));
            addHandlerWithoutTimeout(client, context.newHandler(client.alloc(), host, 0));
            while (!client.outboundMessages().isEmpty()) {
                server.writeInbound(client.<Object>readOutbound());
                while (!server.outboundMessages().isEmpty()) {
                    client.writeInbound(server.<Object>readOutbound());
                }
            }
        } catch (RuntimeException e) {
            Throwable cause = e;
            while (cause.getCause() != null) {
                cause = cause.getCause();
            }
            throw new IllegalArgumentException(
                    "TLS file " + file + " is not valid for the advertised host=" + host + ": " + cause.getMessage(),
                    e);
        } finally {
            for (EmbeddedChannel channel : List.of(client, server)) {
                var _ = channel.close();
                channel.releaseOutbound();
            }
        }
    }

    private static void addHandlerWithoutTimeout(Channel channel, SslHandler handler) {
        handler.setHandshakeTimeoutMillis(0);
        channel.pipeline().addFirst(handler);
    }

    public void addServerHandler(Channel channel) {
        channel.pipeline().addFirst(getServerContext().newHandler(channel.alloc()));
    }

    /** Only the JDK's provider connects to a server with a P-521 or Ed25519 key. Both providers verify the same. */
    public void addClientHandler(Channel channel, String host, int port, boolean requiresJdkProvider) {
        SslContext context = requiresJdkProvider ? jdkClientContext : clientContext;
        channel.pipeline().addFirst(context.newHandler(channel.alloc(), host, port));
    }
}
