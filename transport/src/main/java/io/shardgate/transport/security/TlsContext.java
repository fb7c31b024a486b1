package io.shardgate.transport.security;

import static java.util.Objects.requireNonNullElse;

import io.netty.channel.Channel;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPublicKey;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The loaded TLS keys. A connecting side verifies the certificate chain and the host name. Thread-safe. */
public final class TlsContext {
    private final TlsSettings settings;
    private final SslContext clientContext;
    private final SslContext jdkClientContext;
    private final @Nullable SslContext serverContext;

    public TlsContext(TlsSettings settings) {
        this.settings = settings;
        jdkClientContext = buildClientContext(SslProvider.JDK);
        if (settings.certificateFile() == null || settings.keyFile() == null) {
            clientContext = jdkClientContext;
            serverContext = null;
        } else {
            List<X509Certificate> chain = PemFiles.readCertificates(settings.certificateFile());
            SslProvider provider = selectProvider(chain.getFirst().getPublicKey());
            clientContext = buildClientContext(provider);
            serverContext = buildContext(
                    SslContextBuilder.forServer(PemFiles.readKey(settings.keyFile(), chain.getFirst()), chain),
                    provider);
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

    public void addServerHandler(Channel channel) {
        channel.pipeline().addFirst(getServerContext().newHandler(channel.alloc()));
    }

    /** Only the JDK's provider connects to a server with a P-521 or Ed25519 key. Both providers verify the same. */
    public void addClientHandler(Channel channel, String host, int port, boolean requiresJdkProvider) {
        SslContext context = requiresJdkProvider ? jdkClientContext : clientContext;
        channel.pipeline().addFirst(context.newHandler(channel.alloc(), host, port));
    }
}
