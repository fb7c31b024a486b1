package io.shardgate.coordinator.zookeeper;

import java.io.IOException;
import java.util.Objects;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.apache.zookeeper.common.ClientX509Util;
import org.apache.zookeeper.common.X509Exception;
import org.apache.zookeeper.common.ZKConfig;
import org.jspecify.annotations.Nullable;

/**
 * Supplies one TLS context for all connections of the client port. ZooKeeper, which instantiates this class by its name, would
 * otherwise decrypt the key store for each, on the threads that serve the sessions.
 */
public final class ClientPortTlsContext implements Supplier<SSLContext> {
    private static final String SUPPLIER_PROPERTY = "zookeeper.ssl.context.supplier.class";

    private static volatile @Nullable SSLContext context;

    /** Creates the context from ZooKeeper's system properties. */
    static void installContext() throws IOException {
        ZKConfig config = new ZKConfig();
        removeSupplier(config);
        try (ClientX509Util factory = new ClientX509Util()) {
            SSLContext created = factory.createSSLContext(config);
            // Unauthenticated peers could fill the cache, and a size of 0 means no limit.
            created.getServerSessionContext().setSessionCacheSize(1);
            context = created;
        } catch (X509Exception e) {
            throw new IOException("cannot create the TLS context of ZooKeeper's client port: " + e.getMessage(), e);
        }
        System.setProperty(SUPPLIER_PROPERTY, ClientPortTlsContext.class.getName());
    }

    /** Makes the user of {@code config} create its own context. */
    static void removeSupplier(ZKConfig config) {
        config.setProperty(SUPPLIER_PROPERTY, null);
    }

    @Override
    public SSLContext get() {
        return Objects.requireNonNull(context);
    }
}
